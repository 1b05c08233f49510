package builds

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// convergenceTimeout exceeds every delay of the scheduler several times.
	convergenceTimeout      = 3 * time.Minute
	convergencePollInterval = 100 * time.Millisecond
)

// waitUntil runs the fleet until findObstacle returns "". It reports a violation of check with the last obstacle after convergenceTimeout.
func (f *fleet) waitUntil(check string, findObstacle func() string) {
	obstacle := findObstacle()
	for deadline := f.Now() + convergenceTimeout; obstacle != "" && f.Err() == nil && f.Now() < deadline; {
		f.runStep(convergencePollInterval, func() { obstacle = findObstacle() })
	}
	if obstacle != "" {
		f.reportViolation(check, "%s", obstacle)
	}
}

// runStep runs the fleet for delay, and then action.
func (f *fleet) runStep(delay time.Duration, action func()) {
	isDone := false
	f.after(delay, func() {
		action()
		isDone = true
	})
	f.RunUntil(delay, func() bool { return isDone })
}

// requireConvergence verifies that, without faults, every wanted partition comes to equal a build from scratch.
func (f *fleet) requireConvergence() {
	f.runStep(0, f.stopFaults)
	f.waitUntil("liveness_requests", f.findOpenWork)
	f.requireAgreement(false)
	f.repairJobsAndSources()
	if f.hasHadClockError {
		f.requireClockRepair()
	}
	// Nothing repeats a run that has failed by chance, or that a taint has told not to be repeated, and no further want may be needed.
	for range len(f.jobs) + 1 {
		var blockers []partitionName
		f.waitUntil("liveness_rebuild", func() string {
			var obstacle string
			obstacle, blockers = f.findUnbuiltPartition()
			return obstacle
		})
		if len(blockers) == 0 {
			break
		}
		f.requireAgreement(false)
		f.requireBuilds(blockers)
	}
	f.requireBuilds(f.partitions[len(f.partitions)-1-f.Random.IntN(min(4, len(f.partitions))):])
	f.waitUntil("liveness_rebuild", func() string {
		obstacle, _ := f.findUnbuiltPartition()
		return obstacle
	})
	f.requireAgreement(true)
}

// findOpenWork describes a request or run that has not ended, or returns "".
func (f *fleet) findOpenWork() string {
	if len(f.calls) > 0 {
		return "a client's request has no answer"
	}
	for _, r := range f.realms {
		if r.openWantCount > 0 {
			for _, id := range slices.Sorted(maps.Keys(r.wants)) {
				if open := r.wants[id]; open.endPosition == 0 {
					return fmt.Sprintf("want %s/%s for %s is open", r.name, id, open.partition)
				}
			}
		}
		for _, m := range r.mirrors {
			if m.history != m.origin.history || len(m.history.slicePrefix(m.readPosition())) < len(m.history.facts) {
				return fmt.Sprintf("the mirror of %s in %s is behind", m.origin.name, r.name)
			}
		}
		for _, name := range r.partitions {
			facts := snapshot{r.name: r.history.facts}
			if last := facts.findLastRun(name, factRunScheduled); last != nil && facts.findEnd(last) == nil {
				return fmt.Sprintf("%s is live", last)
			}
		}
	}
	return ""
}

// repairJobsAndSources does what an operator would: it corrects malformed events, and rolls out the last version of each job.
func (f *fleet) repairJobsAndSources() {
	pendingCount := 0
	f.runStep(0, func() {
		for _, name := range f.partitions {
			local, _, day := name.split()
			for _, declared := range f.findJob(name).sources {
				for _, origin := range f.takeGlobalSnapshot().listRealms(declared.realms, local) {
					ofOrigin := snapshot{origin: f.findRealm(origin).history.facts}
					if hasUncorrectedEvent(ofOrigin.listSourceEvents(f.findJob(name), name)) {
						f.findRealm(origin).appendSourceEvent(declared, day, false)
					}
				}
			}
		}
		if !f.isActive(featureJobChanges) {
			return
		}
		pendingCount = len(f.jobs)
		f.applyJobs(func() {
			for _, definition := range f.jobs {
				if len(f.listDefinitions(definition.name)) == 1 {
					pendingCount--
				} else {
					f.rebuildJob(definition.name, func() { pendingCount-- })
				}
			}
		})
	})
	f.waitUntil("job_import", func() string {
		if pendingCount > 0 {
			return "the jobs are not applied and rebuilt"
		}
		return f.findOutdatedJob()
	})
}

// isWanted reports whether a partition has been built, or a client's want for it has failed and would be resumed.
func (f *fleet) isWanted(facts snapshot, name partitionName) bool {
	if facts.findInstance(name) != nil {
		return true
	}
	for _, request := range f.wantRequests {
		isResumed := request.outcome != nil && request.outcome.State == api.WantFailed && request.TTL == 0 && !request.isCanceled
		if isResumed && request.Partition == string(name) && !f.mayRefuseRequests() && !f.hasDroppedInput(facts, name, request.outcome.FailedInput) {
			return true
		}
	}
	return false
}

// hasDroppedInput reports whether the partition name no longer needs input, whose build alone would resume the want that it has failed.
func (f *fleet) hasDroppedInput(facts snapshot, name partitionName, input string) bool {
	listCurrent := func(jobName string) []*job { return []*job{f.findJob(formatPartition(headquarters, jobName, ""))} }
	return slices.Contains(f.partitions, partitionName(input)) && !slices.Contains(facts.listRequiredAncestors(name, listCurrent), partitionName(input))
}

// findUnbuiltPartition describes a wanted partition that is not current although nothing prevents its rebuild, or returns "".
// The blockers are the partitions that prevent the rebuild of others, and that only a new want builds.
func (f *fleet) findUnbuiltPartition() (obstacle string, blockers []partitionName) {
	if obstacle := f.findOpenWork(); obstacle != "" {
		return obstacle, nil
	}
	rule := oracle{facts: f.takeGlobalSnapshot()}
	for _, name := range f.partitions {
		if !f.isWanted(rule.facts, name) {
			continue
		}
		causes := f.listBlockers(rule, name, false)
		if len(causes) > 0 {
			blockers = append(blockers, causes...)
			continue
		}
		if verdict := rule.computePartitionState(name); verdict.state != stateFresh {
			return fmt.Sprintf("%s is %s", name, verdict), nil
		}
		if instance := rule.facts.findInstance(name); instance.output != rule.facts.buildFromScratch(name) {
			return fmt.Sprintf("%s differs from a build from scratch", instance), nil
		}
	}
	slices.Sort(blockers)
	return "", slices.Compact(blockers)
}

// listBlockers returns those of a partition and its ancestors that have failed by chance, or that a taint or a cancel has left unbuilt.
func (f *fleet) listBlockers(rule oracle, name partitionName, isOptional bool) (blockers []partitionName) {
	verdict := rule.computePartitionState(name)
	lastRun := rule.facts.findLastRun(name, factRunScheduled)
	instance := rule.facts.findInstance(name)
	switch {
	case f.mayStayTainted(cmp.Or(instance, lastRun), map[*run]bool{}):
		return []partitionName{name}
	case verdict.state == stateFresh && !slices.ContainsFunc(listLineage(instance), func(ancestor *run) bool { return len(ancestor.omitted) > 0 }):
		return nil
	case lastRun != nil && lastRun.isCanceled && lastRun != instance && (lastRun.scheduled.Replaces == nil || f.hasHadRestore()):
		return []partitionName{name}
	case verdict.state == stateFailed && rule.facts.findLastRun(name, factRunFailed).hasRandomFailure:
		return []partitionName{name}
	case verdict.state == stateMissing && isOptional && f.mayRefuseRequests() && !f.isWanted(rule.facts, name):
		return []partitionName{name} // The want for an omitted input is not repeated after a refusal.
	}
	for _, needed := range rule.facts.listDependencies(f.findJob(name), name) {
		blockers = append(blockers, f.listBlockers(rule, needed.partition, needed.kind == inputOptional)...)
	}
	return blockers
}

// mayStayTainted reports whether a taint without a rebuild has reached checked, which may be nil,
// or a later run of its partition. A restore can lose the taint but not its effect. It memoizes in results.
func (f *fleet) mayStayTainted(checked *run, results map[*run]bool) bool {
	if _, found := results[checked]; !found && checked != nil && len(f.taintsWithoutRebuild) > 0 {
		isNamed := slices.ContainsFunc(f.taintsWithoutRebuild, func(recorded *taint) bool { return recorded.names(checked) })
		results[checked] = isNamed ||
			slices.ContainsFunc(slices.Concat(checked.inputs, checked.successors), func(other *run) bool { return f.mayStayTainted(other, results) })
	}
	return results[checked]
}

// requireBuilds wants partitions, and requires that those wants are satisfied.
func (f *fleet) requireBuilds(names []partitionName) {
	var requests []*wantRequest
	f.runStep(0, func() {
		for _, name := range names {
			requester, _ := f.drawRequest([]partitionName{name})
			requests = append(requests, requester.createWant(name, 0))
		}
	})
	f.waitUntil("liveness_want", func() string {
		for _, request := range requests {
			if request.outcome == nil {
				return fmt.Sprintf("want %s for %s is open", request.ID, request.Partition)
			}
			if request.outcome.State != api.WantSatisfied {
				f.reportViolation("liveness_failed", "want %s for %s is %s: %s", request.ID, request.Partition, request.outcome.State, request.outcome.Message)
			}
		}
		return ""
	})
}

// requireAgreement verifies that every realm that can read a partition comes to report it as built only if it is fresh by
// the global facts. With isExact, a fresh one must be built too. That can take a rebuild, if a later fact has undone an earlier one.
func (f *fleet) requireAgreement(isExact bool) {
	f.waitUntil("liveness_state", func() string {
		rule := oracle{facts: f.takeGlobalSnapshot()}
		for _, r := range f.realms {
			list, err := query(r, r.node.ListPartitions, api.BuildListRequest{Realm: api.AllRealms})
			if err != nil {
				return fmt.Sprintf("%s lists no partitions: %v", r.name, err)
			}
			for _, answer := range list.Partitions {
				name := partitionName(answer.Partition)
				if !slices.Contains(f.partitions, name) {
					continue
				}
				verdict, isBuilt := rule.computePartitionState(name), answer.State == api.PartitionBuilt
				// See TestKnownIssueSiteSeesThatAnInstanceOfHeadquartersIsStale.
				if verdict.state == stateStale && !r.isHeadquarters() {
					verdict = r.newCurrentOracle().computePartitionState(name)
				}
				if isBuilt != (verdict.state == stateFresh) && (isBuilt || isExact && rule.computePartitionState(name).state == stateFresh) {
					return fmt.Sprintf("%s says that %s is %s (%s), but it is %s", r.name, name, answer.State, answer.Message, verdict)
				}
			}
		}
		return ""
	})
}
