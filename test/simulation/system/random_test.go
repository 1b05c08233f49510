package system

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/test/simulation"
)

// deliveryTimeout covers many turns of rotateUplinks: a build may cross several links in each direction.
const deliveryTimeout = 15 * time.Minute

func TestFleetSurvivesRandomFaults(t *testing.T) {
	simulation.RunSeeds(t, 12, func(t *testing.T, seed uint64) { runRandomFaults(t, seed) })
}

func TestRandomFaultsCombineRollbacksWithFullDisks(t *testing.T) {
	simulation.RunSeeds(t, 4, func(t *testing.T, seed uint64) {
		f := newFleet(t, seed)
		f.drawTopology()
		for _, r := range f.realms {
			r.faults.FillsDisksDuringRollbacks = true
		}
		f.runFaultPhases()
	})
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	simulation.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
		first, second := runRandomFaults(t, seed), runRandomFaults(t, seed)
		require.Equal(t, first.counts, second.counts)
		require.Equal(t, first.trace.Sum64(), second.trace.Sum64())
		require.Equal(t, first.EventCount(), second.EventCount())
	})
}

func TestRandomRunsReachEveryMechanism(t *testing.T) {
	missing := []string{
		"append/ok", "append/duplicate", "append/event_id_conflict", "append/wrong_expected_version", "append/stream_sealed",
		"append/unavailable", "append/outcome_unknown", "forwarded_append/ok", "forwarded_append/duplicate", "forwarded_append/owner_unreachable",
		"read/stale=false/remote=false", "read/stale=false/remote=true", "read/stale=true/remote=false", "read/stale=true/remote=true",
		"run/succeeded", "run/" + model.ReasonLeaseExpired, "run/" + model.ReasonNotStarted, "run/" + model.ReasonRequested, "run/" + model.ReasonExitStatus,
		"run/replaced_a_stale_instance", "blocked_operations", "index_steps", "installed_snapshots", "opened_links", "repaired_ranges", "transferred_block_bytes", "verified_watermarks",
		"verified_plans", "further_groups", "refused_fetches", "journal/syncs", "journal/checkpointed_logs",
	}
	for seed := uint64(1); seed <= 100 && len(missing) > 0; seed++ {
		counts := runRandomFaults(t, seed).counts
		missing = slices.DeleteFunc(missing, func(name string) bool { return counts[name] > 0 })
	}
	require.Empty(t, missing)
}

func runRandomFaults(t *testing.T, seed uint64) *fleet {
	f := newFleet(t, seed)
	f.drawTopology()
	f.runFaultPhases()
	return f
}

// runFaultPhases runs load under faults, and then requires progress from a
// majority of each realm, and delivery over a network that is never whole.
func (f *fleet) runFaultPhases() {
	stopUplinkFaults := f.disturbUplinks()
	f.bootstrapRealms()
	f.answerLossProbability = simulation.DrawItem(f.Scheduler, 0, 0.02)
	stopLoad := f.startInEachRealm(func(r *realm) func() { return f.Repeat(100*time.Millisecond, r.sendRequest) })
	stopBuilds := f.startInEachRealm(func(r *realm) func() {
		r.builds.defineJobs()
		return f.Repeat(time.Second, r.builds.sendRequest)
	})
	f.RunFor(3 * time.Second)
	stopNodeFaults := f.startInEachRealm((*realm).disturbNodes)
	f.RunFor(10*time.Second + f.DrawDuration(30*time.Second))
	stopNodeFaults()
	stopUplinkFaults()
	stopBuilds()
	f.requireProgressOfMajorities()
	stopLoad()
	f.requireConvergence()
	f.logger.Info("the run has ended", "counts", f.counts)
}

// drawTopology links each site to headquarters, and some to each other. Some mirror third realms, over one route or two.
func (f *fleet) drawTopology() {
	names := []string{"hq", "east", "west", "north"}[:simulation.DrawItem(f.Scheduler, 3, 3, 4)]
	for index, name := range names {
		r := f.addRealm(name, simulation.DrawItem(f.Scheduler, 1, 3, 3, 3, 4, 5, 5, 5))
		r.Network.DrawConditions()
		isRelayed := f.DrawBool(0.5)
		for _, acceptor := range f.realms[:index] {
			if acceptor == f.realms[0] || f.DrawBool(0.3) {
				f.addUplink(r, acceptor, slices.DeleteFunc(slices.Clone(names), func(other string) bool { return !isRelayed || other == name || other == acceptor.name })...)
			}
		}
	}
}

func (f *fleet) startInEachRealm(start func(*realm) (stop func())) (stop func()) {
	var stops []func()
	for _, r := range f.realms {
		stops = append(stops, start(r))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// requireProgressOfMajorities cuts all uplinks and repairs a bare majority of each
// realm. The other nodes are stopped or keep their faults. The majority must accept
// appends, and replay all that the realm has ever shown, its mirrors included.
func (f *fleet) requireProgressOfMajorities() {
	for _, u := range f.uplinks {
		u.cut()
	}
	f.RunFor(simulation.MaxFaultDelay)
	for _, r := range f.realms {
		if r.hasRollbacks {
			// An undetected rollback and an absent minority together would exceed the bound of simulation.Faults.
			r.repairNodes()
		}
	}
	majorities := map[*realm][]*simulation.Node{}
	defer f.startInEachRealm(func(r *realm) func() {
		majorities[r] = r.faults.RepairMajority(r.Nodes)
		if f.DrawBool(0.5) {
			simulation.CutPower(simulation.ExcludeNodes(r.Nodes, majorities[r]...)...)
		}
		// A process that has seen a disk error may exit later. Its supervisor restarts it.
		return f.Repeat(time.Second, func() { simulation.StartNodes(majorities[r]...) })
	})()
	for _, r := range f.realms {
		r.requireAppend(simulation.SmallMessageBytes)
		r.requireReplay(recoveryTimeout, f.mapEnds(r.findVisibleEnd), majorities[r]...)
		if slices.ContainsFunc(simulation.ExcludeNodes(r.Nodes, majorities[r]...), (*simulation.Node).IsRunning) {
			// The leader may be in the minority, and cut off from a repaired node.
			continue
		}
		for _, node := range majorities[r] {
			r.requireReplay(recoveryTimeout, f.mapEnds(r.findVisibleEnd), node)
		}
	}
}

// requireConvergence repairs all nodes. Every want and run must end, and every node must replay every event.
func (f *fleet) requireConvergence() {
	f.answerLossProbability = 0
	f.startInEachRealm(func(r *realm) func() { return f.Repeat(time.Second, r.faults.RepairAll) })
	if len(f.uplinks) > 0 {
		f.rotateUplinks(0)
	}
	f.realms[0].waitWithTimeout(deliveryTimeout, "one run outcome: every want, run and taint ends", func() bool {
		return !slices.ContainsFunc(f.realms, func(r *realm) bool { return !r.builds.isIdle() })
	})
	ends := map[*realm]map[string]api.Position{}
	for _, r := range f.realms {
		ends[r] = f.mapEnds(r.findCommittedEnd)
	}
	for _, r := range f.realms {
		r.repairNodes()
		for _, node := range r.Nodes {
			r.requireReplay(deliveryTimeout, ends[r], node)
		}
	}
}
