package builds

import (
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// A realm decides from its own log and its mirrors. So each answer must be at least as severe as the oracle's verdict
// on the facts that the realm could read, and at most as severe as upperBound's on all facts.

var ignoredChecks = flag.String("builds.ignore", "", "comma-separated checks whose violations are only counted, to find further ones")

// reportViolation ends the run, unless the check is ignored.
func (f *fleet) reportViolation(check, format string, arguments ...any) {
	if slices.Contains(strings.Split(*ignoredChecks, ","), check) {
		f.counts["ignored/"+check]++
		return
	}
	if f.Err() != nil {
		return
	}
	f.Failf(check+": "+format, arguments...)
	for _, r := range f.realms {
		list, err := query(r, r.node.ListPartitions, api.BuildListRequest{Realm: api.AllRealms})
		if err != nil {
			f.logf("%s: ListPartitions: %v", r.name, err)
		}
		for _, answer := range list.Partitions {
			f.logf("  %s: %s is %s, run %s: %s", r.name, answer.Partition, answer.State, answer.RunID, answer.Message)
		}
	}
}

// newOracle returns the oracle for what the realm knows in facts. Another realm's taint counts once its owner has applied
// it, which precedes the answer to its client. Of headquarters, a site sees only the records of the partitions that are readable.
func (r *realm) newOracle(facts snapshot, readable map[partitionName]bool) oracle {
	known := oracle{local: r.name, mirrored: r.takeSnapshot(), facts: facts.omitFacts(func(realm string, f *fact) bool {
		if realm != r.name {
			return f.kind == factTaint || realm == headquarters && !r.seesFactOfHeadquarters(f)
		}
		// A restore of the owner can lose a taint that it has applied, until it imports that again.
		return f.kind == factTaint && f.taint.partition.realm() != r.name && r.hasRestoredSince(f.taint.partition.realm(), f.serial)
	})}
	known.mayBeInvalid = func(instance *run) bool { return r.newUpperBound().computeRunState(instance) == stateInvalid }
	if !r.isHeadquarters() {
		known.canFollow = r.isInputNamed
		known.canRead = func(name partitionName) bool { return name.realm() == r.name || readable[name] }
	}
	return known
}

func (r *realm) seesFactOfHeadquarters(f *fact) bool {
	if f.kind == factStalePublished {
		return !r.mirrors[0].isFiltered
	}
	return f.run != nil || f.taint != nil || f.kind == factRestored
}

// newOracleAt returns the oracle at the position of a want.
func (r *realm) newOracleAt(created *want) oracle {
	current := r.takeGlobalSnapshot()
	facts := created.known.omitLostFacts(current).omitLostFacts(r.takeSnapshot())
	for _, later := range current[headquarters] {
		// A run for the want need not wait for a site that is retired meanwhile.
		if later.kind == factRetired && later.serial > created.serial {
			facts[headquarters] = append(slices.Clip(facts[headquarters]), later)
		}
	}
	atWant := r.newOracle(facts, created.readable)
	for _, later := range current[r.name] {
		if later.job != nil && later.serial > created.serial {
			atWant.laterJobs = append(atWant.laterJobs, later.job)
		}
	}
	return atWant
}

func (r *realm) newCurrentOracle() oracle {
	return r.newOracle(r.takeSnapshot(), r.mapReadablePartitions())
}

func (f *fleet) newUpperBound() upperBound {
	return upperBound{histories: append(slices.Clip(f.replacedHistories), f.takeGlobalSnapshot()), states: map[*run]state{}}
}

// checkScheduledRun verifies which instances a run reads, and that it is needed.
func (r *realm) checkScheduledRun(started *run) {
	planned, upper := started.planned, r.newUpperBound()
	lower := r.newOracle(planned, r.mapReadablePartitions())
	if active := planned.findJob(started.partition); active == nil || !active.job.hasVersionOf(started.job) {
		r.reportViolation("run_job", "%s does not have the current version of its job", started)
	}
	for _, used := range started.inputs {
		if verdict := lower.computeRunState(used); verdict.state == stateInvalid {
			r.reportViolation("run_invalid_input", "%s reads %s, which is %s", started, used, verdict)
		}
		r.checkInputInstance(started, used)
	}
	r.checkInputNames(started, lower, upper)
	if previous := r.takeSnapshot().findInstance(started.partition); previous != nil && upper.computeRunState(previous) == stateFresh {
		r.reportViolation("run_needless", "%s replaces run %s, which is fresh", started, previous.id)
	}
}

func (r *realm) checkInputNames(started *run, lower oracle, upper upperBound) {
	dependencies := started.planned.listDependencies(started.job, started.partition)
	for _, needed := range dependencies {
		isOmitted, current := slices.Contains(started.omitted, needed.partition), started.planned.findInstance(needed.partition)
		switch {
		case started.findInput(needed.partition) != nil || needed.kind == inputDiscovered || r.hasEverBeenRetired(needed.partition.realm()):
		case needed.kind == inputRequired || !isOmitted:
			r.reportViolation("run_missing_input", "%s lacks its input %s", started, needed.partition)
		case needed.partition.realm() != r.name && !r.isHeadquarters() && r.Now() < r.lastExportTime+maxPollDelay:
			// The export of an earlier instance has arrived since the last poll.
		case current != nil && (lower.canRead == nil || lower.canRead(needed.partition)) && upper.computeRunState(current) == stateFresh:
			r.reportViolation("run_omitted_input", "%s omits %s, which is fresh", started, current)
		}
	}
	for _, used := range started.inputs {
		if !slices.ContainsFunc(dependencies, func(needed dependency) bool { return needed.partition == used.partition }) {
			r.reportViolation("run_extra_input", "%s reads %s, which its job does not need", started, used)
		}
	}
}

// checkRunEnd verifies that only a taint cancels a run, and that it does so before its client is told that it is applied.
func (r *realm) checkRunEnd(ended *run, outcome model.RunOutcome) {
	switch {
	case outcome.Reason == model.ReasonTainted:
		// A taint of a partition names its live run too.
		upper, replaced := r.newUpperBound(), ended.planned.findInstance(ended.partition)
		if upper.computeRunState(ended) != stateInvalid && (replaced == nil || upper.computeRunState(replaced) != stateInvalid) {
			r.reportViolation("run_canceled", "%s is canceled, but no taint reaches it: %s", ended, outcome.Message)
		}
	case outcome.State == api.RunSucceeded:
		lower := r.newCurrentOracle()
		lower.facts = lower.facts.omitFacts(func(realm string, f *fact) bool { return realm != r.name || f.kind == factTaint })
		// The run may be canceled only later if the lineage leaves the realm.
		lower.canRead = func(name partitionName) bool { return name.realm() == r.name }
		if verdict := lower.computeRunState(ended); verdict.state == stateInvalid {
			r.reportViolation("run_published", "%s has succeeded, although it is %s", ended, verdict)
		}
	}
}

// checkEndedWants compares the outcomes that have been committed since the last call with the oracle.
func (r *realm) checkEndedWants() {
	for _, ended := range r.endedWants {
		answer, err := query(r, r.node.GetWant, api.GetRequest{ID: ended.id})
		switch {
		case err != nil:
			r.logf("%s: GetWant(%s): %v", r.name, ended.id, err)
		case answer.State == api.WantSatisfied:
			r.checkSatisfiedWant(ended, answer)
		case answer.State != api.WantExpired && r.needsCanceledRun(ended):
		case answer.State == api.WantFailed:
			r.checkFailedWant(ended, answer)
		case ended.request == nil:
		case answer.State == api.WantExpired:
			r.checkExpiredWant(ended)
		case r.restoreSerial > 0 && r.hasEverBeenRetired(ended.partition.realm()):
			// The restore may have lost the failure that has canceled the want at its retired owner.
		case !ended.request.isCanceled && !r.hasEverBeenRetired(r.name):
			r.reportViolation("want_canceled", "want %s/%s is %s without a request: %s", r.name, ended.id, answer.State, answer.Message)
		}
	}
	r.endedWants = nil
}

// checkSatisfiedWant evaluates the instance at the position of the want. A requester checks what it knew, and the owner what it knew at the import.
func (r *realm) checkSatisfiedWant(ended *want, answer api.Want) {
	instance := r.runs[answer.RunID]
	if instance == nil || instance.partition != ended.partition || instance.output == "" {
		r.reportViolation("want_instance", "want %s/%s for %s is satisfied by %q, which is no instance of it", r.name, ended.id, ended.partition, answer.RunID)
		return
	}
	lower := r.newOracleAt(ended)
	if !r.isHeadquarters() && ended.partition.realm() == headquarters {
		// Headquarters decides, and can read every lineage.
		lower.canRead, lower.canFollow = nil, nil
	}
	verdict := lower.computeRunState(instance)
	switch {
	case answer.Unconfirmed && r.hasHadRestore():
		// The lineage can lead through a mirror that is being filled.
	case verdict.state == stateInvalid && (ended.request != nil || ended.partition.realm() == r.name):
		r.reportViolation("want_invalid", "want %s/%s is satisfied by %s, which is %s", r.name, ended.id, instance, verdict)
	case ended.partition.realm() != r.name:
		// The owner has decided whether the instance is stale.
	case verdict.state == stateStale && ended.request != nil && !answer.Stale:
		r.reportViolation("want_stale", "want %s/%s is satisfied by %s, and does not say that it is %s", r.name, ended.id, instance, verdict)
	case answer.Stale && r.newUpperBound().computeRunState(instance) == stateFresh:
		r.reportViolation("want_stale_flag", "want %s/%s says that %s is stale, but it is fresh", r.name, ended.id, instance)
	case answer.Stale:
		r.counts["want/stale"]++
		r.checkStaleOutcomeIsNeeded(ended, instance, lower)
	}
	r.checkAwaitedInputFlag(ended, instance, answer)
	if ended.knownByRealm != nil && !answer.Stale && !answer.Unconfirmed && !r.hasHadRestore() {
		r.checkCausesInOtherRealms(ended, instance)
		r.checkCutOffRealms(ended, instance)
	}
	if ended.partition.realm() == r.name && !r.isHeadquarters() {
		r.checkHiddenLineage(ended, instance, answer, lower.facts)
	}
}

// checkCausesInOtherRealms verifies an outcome without flags against what the owner of each ancestor knew when the want was
// created: the events of its sources, and for a site's partition every cause at headquarters.
func (r *realm) checkCausesInOtherRealms(ended *want, instance *run) {
	for _, ancestor := range listLineage(instance) {
		owner := r.findRealm(ancestor.partition.realm())
		atOwner := owner.newOracleAt(&want{known: ended.knownByRealm[owner.name], serial: ended.serial})
		verdict := atOwner.compareSources(ancestor)
		if ended.partition.realm() != headquarters && owner.isHeadquarters() {
			verdict = atOwner.computeRunState(ancestor)
		}
		if verdict.state != stateFresh {
			r.reportViolation("want_foreign_cause", "want %s/%s is satisfied by %s without a flag, but realm %s knew that %s is %s",
				r.name, ended.id, instance, owner.name, ancestor, verdict)
		}
	}
}

// checkStaleOutcomeIsNeeded verifies that a client's want waits for the rebuilds that are possible. It need
// not wait for an optional input, or for a site, which can be unaware that an instance of headquarters is stale.
func (r *realm) checkStaleOutcomeIsNeeded(ended *want, instance *run, lower oracle) {
	mayProceed := slices.ContainsFunc(listLineage(instance), func(ancestor *run) bool {
		return slices.ContainsFunc(ancestor.job.inputs, func(declared input) bool {
			return declared.kind == inputOptional || declared.realms == headquarters && r.findRealm(ancestor.partition.realm()).mirrors[0].isFiltered
		})
	})
	// A definition that follows the want can withdraw a request to rebuild, or drop the stale input.
	mayProceed = mayProceed || slices.ContainsFunc(listLineage(instance), func(ancestor *run) bool {
		return slices.ContainsFunc(lower.laterJobs, func(later *job) bool { return later.name == ancestor.job.name })
	})
	if ended.request == nil || r.hasHadCut || len(r.retiredSites) > 0 || mayProceed {
		return
	}
	lower.awaitsRebuildRequest = true
	if verdict := lower.computeRunState(instance); verdict.state == stateStale {
		r.reportViolation("want_no_rebuild", "want %s/%s has not waited for the rebuild of %s, which is %s", r.name, ended.id, instance, verdict)
	}
}

// checkHiddenLineage verifies that an outcome says so if the site's own earlier taint reaches it through partitions that the site cannot read.
func (r *realm) checkHiddenLineage(ended *want, instance *run, answer api.Want, known snapshot) {
	if answer.Unconfirmed {
		r.counts["want/unconfirmed"]++
		return
	}
	ownTaints := oracle{facts: known.omitFacts(func(realm string, f *fact) bool { return realm != r.name || f.taint == nil })}
	if verdict := ownTaints.computeRunState(instance); verdict.state == stateInvalid {
		r.reportViolation("want_unconfirmed", "want %s/%s is satisfied by %s, and does not say that it may be %s", r.name, ended.id, instance, verdict)
	}
}

// listLineage returns instance and its ancestors, some of them several times.
func listLineage(instance *run) []*run {
	lineage := []*run{instance}
	for _, used := range instance.inputs {
		lineage = append(lineage, listLineage(used)...)
	}
	return lineage
}

// checkFailedWant requires a cause: a failure in the partition or its inputs whose trace matched when the want was made, or a refusal.
func (r *realm) checkFailedWant(ended *want, answer api.Want) {
	if ended.request == nil || ended.partition.realm() != r.name || r.mayRefuseRequests() {
		return
	}
	lower := r.newOracleAt(ended)
	facts := r.takeGlobalSnapshot()
	for _, name := range facts.listRequiredAncestors(ended.partition, r.listDefinitions) {
		if facts.findLast(name.realm(), func(f *fact) bool {
			if f.kind != factRunFailed || f.run.partition != name {
				return false
			}
			// A new want starts at attempt 1, but can join the attempts that another realm has yet to report.
			isLater := f.serial > ended.serial || name != ended.partition
			return isLater && (name.realm() != r.name || lower.compareTrace(f.run).state == stateFresh || f.run.hasHeldInput)
		}) != nil {
			return
		}
	}
	r.reportViolation("want_failed", "want %s/%s for %s has failed without a current failure: %s", r.name, ended.id, ended.partition, answer.Message)
}

// listRequiredAncestors returns name and the partitions that it needs under any of the definitions of their jobs.
func (s snapshot) listRequiredAncestors(name partitionName, listDefinitions func(jobName string) []*job) []partitionName {
	names := []partitionName{name}
	for index := 0; index < len(names); index++ {
		_, jobName, _ := names[index].split()
		for _, definition := range listDefinitions(jobName) {
			for _, needed := range s.listDependencies(definition, names[index]) {
				if needed.kind != inputOptional && !slices.Contains(names, needed.partition) {
					names = append(names, needed.partition)
				}
			}
		}
	}
	return names
}

// expiryMargin exceeds the time in which a scheduler ends a want whose partition is built.
const expiryMargin = 4 * time.Second

// checkExpiredWant verifies that a want expires neither early nor while its partition is fresh.
func (r *realm) checkExpiredWant(ended *want) {
	deadline := ended.request.sentAt + time.Duration(ended.request.TTL)
	if r.Now() < deadline {
		r.counts["want/expired_early"]++
	}
	if ended.request.TTL == 0 || r.Now() < deadline && !r.hasHadRestore() {
		r.reportViolation("want_expired_early", "want %s/%s has expired before %v", r.name, ended.id, deadline)
	}
	instance := ended.known.findInstance(ended.partition)
	isDecidedHere := ended.partition.realm() == r.name && ended.createdAt+expiryMargin < deadline
	if isDecidedHere && instance != nil && !r.hasHadCut && r.newUpperBound().computeRunState(instance) == stateFresh {
		r.reportViolation("want_expired_built", "want %s/%s has expired, although %s has always been fresh", r.name, ended.id, instance)
	}
}

// query calls a method that appends nothing.
func query[Request, Answer any](r *realm, method func(context.Context, Request) (Answer, error), request Request) (Answer, error) {
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	return method(ctx, request)
}

// checkPartition compares GetPartition and GetOutput with the oracle.
func (r *realm) checkPartition(name partitionName) {
	answer, err := query(r, r.node.GetPartition, api.PartitionRequest{Partition: string(name)})
	if err != nil {
		r.logf("%s: GetPartition(%s): %v", r.name, name, err)
		return
	}
	r.checkPartitionState(answer)
	output, err := query(r, r.node.GetOutput, api.PartitionRequest{Partition: string(name)})
	if err != nil {
		if api.CodeOf(err) == api.CodeNotFound && (answer.State == api.PartitionBuilt || answer.State == api.PartitionStale) {
			r.reportViolation("output_missing", "%s has no output of %s, which is %s: %v", r.name, name, answer.State, err)
		}
		return
	}
	lower := r.newCurrentOracle()
	instance := lower.facts.findInstance(name)
	if instance == nil || output.RunID != instance.id || !r.isOutputOf(instance, output) {
		r.reportViolation("output_instance", "%s returns the output of run %s for %s, whose instance is %v", r.name, output.RunID, name, instance)
	} else if verdict := lower.computeRunState(instance); verdict.state == stateInvalid || verdict.state == stateStale && output.Outdated == "" {
		r.reportViolation("output_"+verdict.state.String(), "%s returns the output of %s, and does not say that it is %s", r.name, instance, verdict)
	}
}

// isOutputOf reports whether actual has the data of instance, or else the digest and URI of its chunked output.
func (r *realm) isOutputOf(instance *run, actual api.OutputContent) bool {
	if instance.partition.realm() != headquarters || !r.isActive(featureLargeOutputs) {
		return actual.URI == "" && string(actual.Data) == instance.output
	}
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(instance.output)))
	return len(actual.Data) == 0 && actual.SHA256 == digest && actual.URI == formatChunkedURI(digest)
}

// checkPartitionState compares one answer of GetPartition or ListPartitions with the oracle.
func (r *realm) checkPartitionState(answer api.Partition) {
	name, lower := partitionName(answer.Partition), r.newCurrentOracle()
	if !slices.Contains(r.partitions, name) {
		return
	}
	r.counts["partition/"+string(answer.State)]++
	allowed, verdict := listAllowedStates(name, lower, r.newUpperBound())
	if !slices.Contains(allowed, answer.State) {
		r.reportViolation("state_"+string(answer.State)+"_is_"+verdict.state.String(), "%s says that %s is %s (%s), but expected is one of %v, because it is %s",
			r.name, name, answer.State, answer.Message, allowed, verdict)
	}
	if instance := r.runs[answer.RunID]; answer.State == api.PartitionBuilt && !answer.Unconfirmed && !r.isHeadquarters() &&
		slices.ContainsFunc(listLineage(instance), func(ancestor *run) bool { return ancestor.partition.realm() == headquarters }) {
		r.reportViolation("state_unconfirmed", "%s says that %s is built, and not that only headquarters can tell", r.name, instance)
	}
	if instance := lower.facts.findInstance(name); answer.State == api.PartitionBuilt && instance != nil && instance.id != answer.RunID {
		r.reportViolation("state_instance", "%s says that %s is built by run %s instead of %s", r.name, name, answer.RunID, instance.id)
	}
}

var partitionStates = [...]api.PartitionState{stateFresh: api.PartitionBuilt, stateStale: api.PartitionStale, stateInvalid: api.PartitionTainted}

func listAllowedStates(name partitionName, lower oracle, upper upperBound) (allowed []api.PartitionState, _ verdict) {
	verdict, lastRun := lower.computePartitionState(name), lower.facts.findLastRun(name, factRunScheduled)
	if lastRun == nil {
		return []api.PartitionState{api.PartitionMissing}, verdict
	}
	end, worst := lower.facts.findEnd(lastRun), upper.computeRunState(lastRun)
	if instance := lower.facts.findInstance(name); instance != nil && (end == nil || end.kind != factRunSucceeded) {
		worst = max(worst, upper.computeRunState(instance))
		if lower.computeRunState(instance).state != stateInvalid && end != nil && (verdict.state != stateFailed || end.kind == factRunAborted) {
			allowed = append(allowed, api.PartitionStale)
		}
	}
	// A taint that reaches an earlier run also names the last one if that has left no instance.
	isReached := end != nil && end.kind == factRunAborted && lower.facts.findLast(name.realm(), func(f *fact) bool {
		return f.kind == factRunScheduled && f.run.partition == name && upper.computeRunState(f.run) == stateInvalid
	}) != nil
	if worst == stateInvalid || isReached && lower.facts.findInstance(name) == nil {
		allowed = append(allowed, api.PartitionTainted)
	}
	switch {
	case end == nil:
		return append(allowed, api.PartitionBuilding), verdict
	case end.kind == factRunSucceeded:
		return partitionStates[verdict.state : max(verdict.state, worst)+1], verdict
	case end.kind == factRunAborted && lastRun.hasFailed:
		allowed = append(allowed, api.PartitionFailed)
	case end.kind == factRunFailed && verdict.state == stateFailed:
		allowed = append(allowed, api.PartitionFailed)
		if upper.computeRunState(lastRun) == stateFresh {
			return allowed, verdict
		}
	}
	return append(allowed, api.PartitionMissing), verdict
}

// checkPartitionList compares a list with the oracle, and requires that it is complete.
func (r *realm) checkPartitionList(owner string, selected api.PartitionState) {
	request := api.BuildListRequest{Realm: owner, State: string(selected), Limit: 5}
	var listed []partitionName
	for {
		page, err := query(r, r.node.ListPartitions, request)
		if err != nil {
			r.logf("%s: ListPartitions(%+v): %v", r.name, request, err)
			return
		}
		for _, answer := range page.Partitions {
			r.checkPartitionState(answer)
			listed = append(listed, partitionName(answer.Partition))
			if selected != "" && answer.State != selected {
				r.reportViolation("list_filter", "%s lists %s as %s, but it is %s", r.name, answer.Partition, selected, answer.State)
			}
		}
		if request.After = page.Next; page.Next == "" {
			break
		}
	}
	lower, upper := r.newCurrentOracle(), r.newUpperBound()
	for _, name := range r.partitions {
		isReadable := name.realm() == owner && (lower.canRead == nil || lower.canRead(name))
		if !isReadable || slices.Contains(listed, name) || lower.facts.findLastRun(name, factRunScheduled) == nil {
			continue
		}
		if allowed, verdict := listAllowedStates(name, lower, upper); selected == "" || slices.Equal(allowed, []api.PartitionState{selected}) {
			r.reportViolation("list_incomplete", "the list of %s with state %q lacks %s, which is %s", r.name, selected, name, verdict)
		}
	}
}
