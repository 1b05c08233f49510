package simulation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/realmclock"
	"github.com/kolvana/realmlog/test/simulation"
)

// epochOffset sets a simulated clock to 1970.
const epochOffset = -57 * year

// requireCommitTimeOffset commits an entry, whose time must differ by expected from the correct time.
func (r *realmTest) requireCommitTimeOffset(expected time.Duration) {
	r.t.Helper()
	r.waitUntilServing(r.realm.Nodes...)
	r.commit(r.realm.Nodes[0])
	require.WithinDuration(r.t, r.WallTime().Add(expected), r.history[len(r.history)-1].time, api.ClockTolerance)
}

func (r *realmTest) readLeaderClock() (status api.ClockStatus) {
	r.waitUntilServing(r.realm.Nodes...)
	r.realm.FindLeader().Step(func(c *core.Core) { status = c.ClockStatus() })
	return status
}

func (r *realmTest) restartAllNodes(outage time.Duration) {
	simulation.CutPower(r.realm.Nodes...)
	r.RunFor(outage)
	simulation.StartNodes(r.realm.Nodes...)
}

// linkClock reports a linked realm's clock, which has the given offset, to one follower.
func (r *realmTest) linkClock(realm string, offset time.Duration) (stop func()) {
	follower := simulation.ExcludeNodes(r.realm.Nodes, r.realm.FindLeader())[0]
	return r.Repeat(time.Second, func() {
		follower.Step(func(c *core.Core) { c.ObserveLinkedClock(realm, r.WallTime().Add(offset)) })
	})
}

func TestBriefErrorOfAllClocksStaysOutOfCommitTimes(t *testing.T) {
	for _, offset := range []time.Duration{time.Minute, 8 * time.Hour, -8 * time.Hour, 30 * year, epochOffset} {
		r := newRealmTest(t, *simulation.FirstSeed)
		nodes := r.bootstrapRealm(5)
		simulation.SetClockOffsets(offset, nodes...)
		r.RunFor(5 * time.Second)
		for _, node := range nodes {
			r.requireCommitTimeOffset(0)
			node.CutPower()
			node.Start()
		}
		r.requireCommitTimeOffset(0)
		require.InDelta(t, offset, time.Duration(r.readLeaderClock().SystemOffset), float64(time.Second))
		simulation.SetClockOffsets(0, nodes...)
		r.RunFor(5 * time.Second)
		require.Empty(t, r.readLeaderClock().DescribeProblems())
	}
}

func TestImplausibleClocksAtBootStayOutOfCommitTimes(t *testing.T) {
	for _, offset := range []time.Duration{-8 * time.Hour, year, epochOffset} {
		for _, nodeCount := range []int{1, 3} {
			r := newRealmTest(t, *simulation.FirstSeed)
			simulation.SetClockOffsets(offset, r.bootstrapRealm(nodeCount)...)
			for range 2 {
				r.restartAllNodes(0)
				r.requireCommitTimeOffset(0)
				require.False(t, r.readLeaderClock().Unconfirmed, "schedules must continue from the last time in the log")
			}
		}
	}
}

func TestLastingStepIsAcceptedUnlessItResetsTheClocks(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		r := newRealmTest(t, *simulation.FirstSeed)
		nodes, previous := r.bootstrapRealm(nodeCount), time.Duration(0)
		for _, step := range []struct{ offset, expected time.Duration }{{30 * time.Minute, 30 * time.Minute}, {0, 0}, {epochOffset, 0}} {
			simulation.SetClockOffsets(step.offset, nodes...)
			r.RunFor(realmclock.DefaultStepDelay - 10*time.Second)
			r.requireCommitTimeOffset(previous)
			r.RunFor(20 * time.Second)
			r.requireCommitTimeOffset(step.expected)
			previous = step.expected
		}
	}
}

func TestLastingStepIsAcceptedDuringRollingRestarts(t *testing.T) {
	const offset, restartInterval = 30 * time.Minute, time.Minute
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
	simulation.SetClockOffsets(offset, nodes...)
	for index := range int(realmclock.DefaultStepDelay/restartInterval) - 1 {
		r.RunFor(restartInterval)
		nodes[index%len(nodes)].CutPower()
		nodes[index%len(nodes)].Start()
		r.requireCommitTimeOffset(0)
	}
	r.RunFor(restartInterval + 10*time.Second)
	r.requireCommitTimeOffset(offset)
}

func TestMajorityOfLinkedRealmsConfirmsOrRejectsAStep(t *testing.T) {
	const offset = 30 * time.Minute
	r := newRealmTest(t, *simulation.FirstSeed)
	simulation.SetClockOffsets(offset, r.bootstrapRealm(3)...)
	r.linkClock("east", 0)
	r.RunFor(2 * realmclock.DefaultStepDelay)
	r.requireCommitTimeOffset(0)

	simulation.SetClockOffsets(-offset, r.realm.Nodes...)
	r.linkClock("west", -offset)
	r.linkClock("north", -offset)
	r.RunFor(10 * time.Second)
	r.requireCommitTimeOffset(-offset)
}

func TestTimeAfterALongPowerCutIsUsedAtOnceAndConfirmedLater(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.bootstrapRealm(3)
	r.restartAllNodes(10 * time.Minute)
	require.False(t, r.readLeaderClock().Unconfirmed)

	r.restartAllNodes(8 * time.Hour)
	r.requireCommitTimeOffset(0)
	require.True(t, r.readLeaderClock().Unconfirmed)
	r.RunFor(realmclock.DefaultStepDelay)
	require.False(t, r.readLeaderClock().Unconfirmed)

	r.restartAllNodes(8 * time.Hour)
	require.True(t, r.readLeaderClock().Unconfirmed)
	r.linkClock("hq", 0)
	r.RunFor(5 * time.Second)
	require.False(t, r.readLeaderClock().Unconfirmed)
}

func TestFurtherRestartsDoNotConfirmALongPowerCut(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.bootstrapRealm(3)
	r.restartAllNodes(8 * time.Hour)
	// The second run is long enough for a checkpoint.
	for _, uptime := range []time.Duration{0, 3 * time.Minute, 0} {
		r.requireCommitTimeOffset(0)
		r.RunFor(uptime)
		r.restartAllNodes(time.Second)
		require.True(t, r.readLeaderClock().Unconfirmed, "after an uptime of %v", uptime)
	}
	r.RunFor(realmclock.DefaultStepDelay)
	r.requireCommitTimeOffset(0)
	r.restartAllNodes(time.Second)
	require.False(t, r.readLeaderClock().Unconfirmed)
}

func TestLinkedRealmKeepsClocksThatBootAheadOutOfCommitTimes(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Hour, 29 * 24 * time.Hour} {
		r := newRealmTest(t, *simulation.FirstSeed)
		r.realm.Config.HasLinks = true
		nodes := r.bootstrapRealm(3)
		simulation.SetClockOffsets(offset, nodes...)
		// The second restart follows the barriers of the first, which have the wrong time.
		for range 2 {
			r.restartAllNodes(0)
			r.waitUntilServing(nodes...)
			for _, node := range nodes {
				r.propose(node, 0)
			}
			r.RunFor(time.Second)
		}
		r.linkClock("hq", 0)
		r.requireCommitTimeOffset(0)
		for _, entry := range r.history {
			require.WithinDuration(t, r.WallTime(), entry.time, time.Minute)
		}
		r.RunFor(2 * realmclock.DefaultStepDelay)
		r.requireCommitTimeOffset(0)

		simulation.SetClockOffsets(0, nodes...)
		r.RunFor(5 * time.Second)
		require.Empty(t, r.readLeaderClock().DescribeProblems())
	}
}

func TestCommandsAfterALongPowerCutWaitOnlyBrieflyForALinkedRealm(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.realm.Config.HasLinks = true
	nodes := r.bootstrapRealm(3)
	r.restartAllNodes(10 * time.Minute)
	r.requireCommitTimeOffset(0)

	r.restartAllNodes(8 * time.Hour)
	r.waitUntilServing(nodes...)
	r.RunFor(10 * time.Second)
	r.requireCommitTimeOffset(0)

	r.restartAllNodes(8 * time.Hour)
	r.waitUntilServing(nodes...)
	r.linkClock("hq", 0)
	r.requireCommitTimeOffset(0)
}

func TestReturningNodeAcceptsNoStepThatALinkedRealmContradicts(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
	remaining, stopped := nodes[0], nodes[1:]
	r.Repeat(time.Second, func() { remaining.Step(func(c *core.Core) { c.ObserveLinkedClock("hq", r.WallTime()) }) })
	simulation.SetClockOffsets(30*time.Minute, nodes...)
	r.RunFor(2 * realmclock.DefaultStepDelay)
	simulation.CutPower(stopped...)
	r.RunFor(time.Minute)
	simulation.StartNodes(stopped...)
	r.RunFor(10 * time.Second)
	r.requireCommitTimeOffset(0)
	for _, node := range nodes {
		node.Step(func(c *core.Core) { require.WithinDuration(t, r.WallTime(), c.Now(), api.ClockTolerance) })
	}
}
