package simulation_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/test/simulation"
)

// restartBelowReserve restarts each of nodes with less free space than its reserve.
func (r *realmTest) restartBelowReserve(nodes ...*simulation.Node) {
	for _, node := range nodes {
		node.Kill()
		node.Config.IsBelowReserve = func() bool { return true }
		node.Start()
		r.waitUntilServing(node)
	}
	r.RunFor(2 * time.Second)
}

// runForEachPair calls run with a new realm for each pair of its five nodes, because the order of Raft IDs selects a successor.
func runForEachPair(t *testing.T, run func(r *realmTest, pair ...*simulation.Node)) {
	for first := range 5 {
		for second := range first {
			r, _, _, _, _, _ := bootstrapFiveNodes(t)
			run(r, r.realm.Nodes[first], r.realm.Nodes[second])
		}
	}
}

func TestLeadershipNeverMovesToANodeBelowItsReserve(t *testing.T) {
	runForEachPair(t, func(r *realmTest, pair ...*simulation.Node) {
		r.restartBelowReserve(pair...)
		for range 4 {
			r.realm.FindLeader().Step(func(c *core.Core) { require.True(t, c.TransferLeadership()) })
			r.RunFor(time.Second)
			require.NotContains(t, pair, r.realm.FindLeader())
		}
	})
}

func TestRemovalThatLeavesNoMajorityWithSpaceIsRefused(t *testing.T) {
	r, _, b, c, d, _ := bootstrapFiveNodes(t)
	r.restartBelowReserve(b, c)
	require.Equal(t, api.CodeFailedPrecondition, r.changeMembership(wire.OperationRemove, d))
	require.Empty(t, r.changeMembership(wire.OperationRemove, b))
}

func TestLeaderIsReplaceableWhileAllNodesAreBelowTheirReserve(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.restartBelowReserve(r.bootstrapRealm(3)...)
	r.addVoters(1)
	require.Empty(t, r.changeMembership(wire.OperationRemove, r.realm.FindLeader()))
}

func TestNodesThatCannotApplyReportThatAndGiveUpLeadership(t *testing.T) {
	runForEachPair(t, func(r *realmTest, pair ...*simulation.Node) {
		for _, node := range pair {
			findMachine(node).isBlocked = true
		}
		healthy := simulation.ExcludeNodes(r.realm.Nodes, pair...)[0]
		r.commit(healthy)
		r.RunFor(20 * time.Second)
		term := healthy.Status().Term
		r.RunFor(20 * time.Second)
		require.Equal(t, term, healthy.Status().Term)
		for _, node := range pair {
			require.Contains(t, node.Status().Detail, "state machine is stalled")
			require.Equal(t, api.CodeUnavailable, api.CodeOf(r.propose(node, 0).err))
		}
	})
}

func TestNodeInARestartLoopDoesNotBlockAnElection(t *testing.T) {
	for name, hasLongestLog := range map[string]bool{"with an equal log": false, "with an uncommitted entry": true} {
		t.Run(name, func(t *testing.T) {
			r, looping, b, c, d, e := bootstrapFiveNodes(t)
			simulation.CutPower(b, c, d, e)
			timeout := gracePeriod + 3*time.Second
			if hasLongestLog {
				r.propose(looping, 0)
				r.RunFor(5 * simulation.DefaultSyncLatency)
				timeout += 4 * gracePeriod
			}
			var restart func()
			restart = func() {
				looping.Kill()
				r.After(2*time.Second, looping.Start)
				r.After(4*time.Second, restart)
			}
			restart()
			simulation.StartNodes(b, c, d)
			r.realm.WaitUntilServing(timeout, []*simulation.Node{b, c, d})
		})
	}
}

func TestOneSlowDiskDoesNotDelayARestartOfTheOthers(t *testing.T) {
	r, a, b, c, d, slow := bootstrapFiveNodes(t)
	slow.SyncLatency = 12 * time.Second
	r.commit(a)
	r.RunFor(gracePeriod + time.Second)
	others := []*simulation.Node{a, b, c, d}
	simulation.CutPower(others...)
	simulation.StartNodes(others...)
	r.realm.WaitUntilServing(gracePeriod+2*time.Second, others)
}

func TestFailedCampaignDoesNotWaitForTheDiskOfAnAbsentVoter(t *testing.T) {
	r, a, b, c, d, slow := bootstrapFiveNodes(t)
	slow.SyncLatency = 12 * time.Second
	r.commit(a)
	r.RunFor(gracePeriod + time.Second)
	others := []*simulation.Node{a, b, c, d}
	simulation.CutPower(others...)
	simulation.StartNodes(others...)
	// The first campaign fails, as after a split vote.
	var firstTerm uint64
	r.realm.Intercept = func(_, _ *simulation.Node, message wire.Message, _ func()) bool {
		if message.Raft.GetType() != raftpb.MsgVoteResp {
			return false
		}
		firstTerm = cmp.Or(firstTerm, message.Raft.GetTerm())
		return message.Raft.GetTerm() == firstTerm
	}
	r.realm.WaitUntilServing(gracePeriod+4*time.Second, others)
}

func TestRestartOfAFollowerInABareMajorityCostsOneGracePeriod(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
	nodes[2].Kill()
	r.RunFor(2 * gracePeriod)
	nodes[1].Kill()
	r.propose(nodes[0], 0)
	r.RunFor(3 * time.Second)
	nodes[1].Start()
	r.realm.WaitUntilServing(gracePeriod+3*time.Second, nodes[:2])
}

func TestLearnerBelowItsReserveIsNotPromoted(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.bootstrapRealm(3)
	learner, isBelowReserve := r.realm.AddNodes(1)[0], true
	learner.Config.IsBelowReserve = func() bool { return isBelowReserve }
	learner.Start()
	require.Empty(t, r.changeMembership(wire.OperationAdd, learner))
	r.waitUntilServing(learner)
	r.RunFor(2 * time.Second)
	require.Equal(t, api.CodeFailedPrecondition, r.changeMembership(wire.OperationPromote, learner))
	isBelowReserve = false
	r.RunFor(2 * time.Second)
	require.Empty(t, r.changeMembership(wire.OperationPromote, learner))
}

func TestRestartLoopBesideASlowDiskDoesNotBlockAnElection(t *testing.T) {
	for _, syncLatency := range []time.Duration{500 * time.Millisecond, time.Second, 2500 * time.Millisecond, 4 * time.Second} {
		for _, factor := range []float64{1, 1.5, 2, 2.5, 3} {
			period := time.Duration(factor * float64(syncLatency))
			t.Run(fmt.Sprintf("sync_latency=%v,period=%v", syncLatency, period), func(t *testing.T) {
				r, a, b, c, slow, looping := bootstrapFiveNodes(t)
				slow.SyncLatency = syncLatency
				simulation.CutPower(r.realm.Nodes...)
				simulation.StartNodes(r.realm.Nodes...)
				var restart func()
				restart = func() {
					looping.Kill()
					looping.Start()
					r.After(period, restart)
				}
				restart()
				// The loop counts as an absence after 20 s. A registration and a campaign then wait for the slow disk.
				r.realm.WaitUntilServing(5*gracePeriod+6*syncLatency, []*simulation.Node{a, b, c})
			})
		}
	}
}
