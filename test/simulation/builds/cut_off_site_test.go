package builds

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/test/simulation"
)

func TestCutOffSiteBuildsFromWhatItHolds(t *testing.T) {
	simulation.RunSeeds(t, 60, func(t *testing.T, seed uint64) { runFleet(t, seed, (*fleet).runWithFinalCut) })
}

// In seed 207, a want has lost its stale flag because the cut ended during its run. In seed 2385, a want of an early tick
// has failed on a hidden input, and was repeated before that tick was due. In seed 3622, a site has tainted an optional input.
// In seed 8003265, a want has waited behind a rebuild that awaited an undelivered input.
// In seed 9300761, a step back of the clock has delayed the poll of a requested input. In seed 9301645, a run reads a held instance without a cut.
// In seed 9302152, such a run has satisfied a want that follows a late event of that instance.
func TestCutOffSiteSeedsThatHaveFailed(t *testing.T) {
	for _, seed := range []uint64{207, 2385, 3622, 8003265, 9300761, 9301645, 9302152} {
		runFleet(t, seed, (*fleet).runWithFinalCut)
	}
}

func TestSeedsReachHeldInstances(t *testing.T) {
	missing := []string{"cut_off_wants", "input/undelivered_successor", "input/failed_rebuild"}
	for seed := uint64(1); seed <= 1000 && len(missing) > 0 && !t.Failed(); seed++ {
		counts := runFleet(t, seed, (*fleet).runWithFinalCut).counts
		missing = slices.DeleteFunc(missing, func(name string) bool { return counts[name] > 0 })
	}
	require.Empty(t, missing)
}

func (f *fleet) runWithFinalCut() {
	f.drawFeatures()
	// The oracle does not model a restore of chunks, or an optional input that is omitted for lack of them.
	f.features = slices.DeleteFunc(f.features, func(drawn feature) bool { return drawn == featureRestores })
	f.features = append(f.features, featureSites, featureSources, featureFinalCut)
	if !f.isActive(featureOptionalInputs) {
		f.features = append(f.features, featureLargeOutputs)
	}
	f.runPipeline()
}

// describeOutput makes the outputs of headquarters chunked with featureLargeOutputs.
func (r *realm) describeOutput(output *api.Output) *api.Output {
	if r.isHeadquarters() && r.isActive(featureLargeOutputs) {
		output.URI = formatChunkedURI(output.SHA256)
	}
	return output
}

func formatChunkedURI(digest string) string {
	return api.ChunkTree{Root: strings.Repeat("0", 64)}.FormatURI(digest)
}

func (r *realm) lacksOutput(input model.Input) bool {
	return input.Output.IsChunked() && !r.isHeadquarters() && !r.fetchedRunIDs[input.RunID]
}

// fetchOutputs delivers the chunks of current instances. Those of a replacement take longer, so that a cut often interrupts them.
func (r *realm) fetchOutputs() {
	if r.isHeadquarters() || !r.isActive(featureLargeOutputs) {
		return
	}
	facts := r.takeSnapshot()
	for _, recorded := range facts[headquarters] {
		instance := recorded.run
		if recorded.kind != factRunSucceeded || r.fetchedRunIDs[instance.id] || facts.findInstance(instance.partition) != instance {
			continue
		}
		if !r.hasFaults || r.DrawBool(0.02) || instance.scheduled.Replaces == nil && r.DrawBool(0.5) {
			r.fetchedRunIDs[instance.id], r.fetchTimes[instance.id] = true, r.Now()
		}
	}
}

func (r *realm) holdsOutput(instance *run) bool {
	return r.isHeadquarters() || instance.partition.realm() == r.name || !r.isActive(featureLargeOutputs) || r.fetchedRunIDs[instance.id]
}

// findHeldInstance returns the last instance in facts whose output the realm has, or nil.
func (r *realm) findHeldInstance(facts snapshot, name partitionName) *run {
	if found := facts.findLast(name.realm(), func(f *fact) bool {
		return f.kind == factRunSucceeded && f.run.partition == name && r.holdsOutput(f.run)
	}); found != nil {
		return found.run
	}
	return nil
}

// checkInputInstance verifies that started reads the latest instance that the realm holds, and an earlier one only in a cut or after it has waited for that.
func (r *realm) checkInputInstance(started, used *run) {
	planned := started.planned
	if !r.holdsOutput(used) {
		r.reportViolation("run_undelivered_input", "%s reads %s, whose output has not arrived", started, used)
	}
	if failed := planned.findLastRun(used.partition, factRunFailed); failed != nil && failed == planned.findLastRun(used.partition, factRunScheduled) {
		r.counts["input/failed_rebuild"]++
	}
	current, mayReadHeld := planned.findInstance(used.partition), r.hasHadCut || r.hasAwaitedTransfer(started, used)
	if current != used && planned.hasRunFact(used, factRunSucceeded) && !r.hasHadCut {
		started.awaitedInput = used
	}
	switch {
	case current == used || !planned.hasRunFact(used, factRunSucceeded):
	case !r.holdsOutput(current) && mayReadHeld && r.findHeldInstance(planned, used.partition) == used:
		r.counts["input/undelivered_successor"]++
		started.hasHeldInput = true
	case r.isActive(featureLargeOutputs) && mayReadHeld && r.wasLatestHeldAtLastPoll(planned, used):
		// The chunks of a later instance have arrived since the last poll.
	default:
		r.reportViolation("run_replaced_input", "%s reads %s, but the current instance is %v", started, used, current)
	}
}

// hasAwaitedTransfer reports whether the output of used has arrived after a want of started was created.
func (r *realm) hasAwaitedTransfer(started, used *run) bool {
	return slices.ContainsFunc(started.scheduled.WantIDs, func(id string) bool {
		return r.wants[id] != nil && r.wants[id].createdAt <= r.fetchTimes[used.id]
	})
}

// wasLatestHeldAtLastPoll reports whether no successor of used in facts has been held for maxPollDelay or longer.
func (r *realm) wasLatestHeldAtLastPoll(facts snapshot, used *run) bool {
	return facts.findLast(used.partition.realm(), func(f *fact) bool {
		return f.kind == factRunSucceeded && f.run.partition == used.partition &&
			(f.run == used || r.holdsOutput(f.run) && r.fetchTimes[f.run.id]+maxPollDelay <= r.Now())
	}).run == used
}

// checkAwaitedInputFlag verifies that a want says stale if a run in its lineage has read a replaced instance without a cut.
// The oracle at the position of the want cannot tell, because the successor can follow that position.
func (r *realm) checkAwaitedInputFlag(ended *want, instance *run, answer api.Want) {
	if answer.Stale || ended.partition.realm() != r.name {
		return
	}
	for _, ancestor := range listLineage(instance) {
		if ancestor.awaitedInput != nil && ancestor.partition.realm() == r.name {
			r.reportViolation("want_held_input", "want %s/%s is satisfied by %s without the flag stale, but %s has read %s, whose successor was known",
				r.name, ended.id, instance, ancestor, ancestor.awaitedInput)
		}
	}
}

// requireBuildsInACut cuts one link, and requires an outcome for each partition whose inputs its site holds or can build.
func (f *fleet) requireBuildsInACut() {
	var requests []*wantRequest
	cut := f.drawLink()
	f.runStep(0, func() {
		f.hasHadCut = true
		cut.setState(false)
		cut.ageContacts()
	})
	f.runStep(time.Second, func() {
		for _, name := range f.partitions {
			if site := cut.site(); name.realm() == site.name && site.canBuildWithoutUplink(name) {
				requests = append(requests, site.createWant(name, 0))
				f.counts["cut_off_wants"]++
			}
		}
	})
	f.waitUntil("liveness_cut_off", func() string {
		if len(f.calls) > 0 {
			return "a client's request has no answer"
		}
		for _, request := range requests {
			// A fault can lose the append of a want.
			if request.outcome == nil && cut.site().wants[request.ID] != nil {
				return fmt.Sprintf("want %s for %s is open, although its site holds every input", request.ID, request.Partition)
			}
		}
		return ""
	})
}

func (r *realm) canBuildWithoutUplink(name partitionName) bool {
	facts := r.takeSnapshot()
	if name.realm() != r.name {
		held, upper := r.findHeldInstance(facts, name), r.newUpperBound()
		return held != nil && r.mapReadablePartitions()[name] && upper.computeRunState(held) != stateInvalid
	}
	return !slices.ContainsFunc(facts.listDependencies(facts.findJob(name).job, name), func(needed dependency) bool {
		return needed.kind != inputOptional && !r.canBuildWithoutUplink(needed.partition)
	})
}

// checkCutOffRealms verifies that an outcome without flags depends neither on an input of headquarters nor on a source of a site that has been cut off since the want.
func (r *realm) checkCutOffRealms(ended *want, instance *run) {
	if ended.partition.realm() != r.name || r.hasHadClockError {
		return
	}
	for _, m := range r.mirrors {
		if m.cutOffAt == 0 || ended.createdAt < m.cutOffAt+maxPollDelay || r.hasEverBeenRetired(m.origin.name) {
			continue
		}
		if slices.ContainsFunc(listLineage(instance), func(ancestor *run) bool {
			if ancestor.partition.realm() != r.name {
				return m.origin.isHeadquarters()
			}
			return slices.ContainsFunc(ancestor.job.sources, func(declared source) bool { return matchesRealm(declared.realms, m.origin.name) })
		}) {
			r.reportViolation("want_cut_off", "want %s/%s is satisfied by %s without a flag, although realm %s is cut off", r.name, ended.id, instance, m.origin.name)
		}
	}
}
