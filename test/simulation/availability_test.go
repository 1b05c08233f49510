package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/test/simulation"
)

func TestProposalSurvivesALeaderKill(t *testing.T) {
	r, a, _, _, _, e := bootstrapFiveNodes(t)
	a.Kill()
	require.Less(t, r.commit(e), 300*time.Millisecond)
}

func TestPausedLeaderIsReplacedAndGivesNoStaleRead(t *testing.T) {
	r, a, _, _, _, e := bootstrapFiveNodes(t)
	a.Pause()
	r.isolateGroup(a)
	require.Less(t, r.commit(e), time.Second)
	a.Resume()
	require.Equal(t, api.StateLeader, a.Status().State)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(r.awaitFuture(a, (*core.Core).ReadBarrier)))
	require.Equal(t, api.CodeUnavailable, api.CodeOf(r.propose(a, 0).err), "a node without a leader refuses at once")
}

func TestPauseOfTheWholeHostCausesNoElection(t *testing.T) {
	r, a, _, _, _, _ := bootstrapFiveNodes(t)
	term := a.Status().Term
	for _, node := range r.realm.Nodes {
		node.Pause()
		if node != a {
			r.After(time.Minute, node.Resume)
		}
	}
	r.After(time.Minute+200*time.Millisecond, a.Resume)
	r.RunFor(2 * time.Minute)
	require.Equal(t, term, a.Status().Term)
}

func TestStalledLeaderDiskDelaysNoCommitAndMovesLeadership(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, time.Hour} {
		r, a, _, _, _, e := bootstrapFiveNodes(t)
		a.SyncLatency = latency
		require.Less(t, r.commit(a), 100*time.Millisecond)
		for range 100 {
			require.Less(t, r.commit(e), 100*time.Millisecond)
			r.RunFor(50 * time.Millisecond)
		}
		require.Equal(t, api.StateFollower, a.Status().State)
	}
}

func TestLeaderWithASaturatedDiskKeepsItsRole(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	leader := r.bootstrapRealm(3)[0]
	require.Equal(t, api.StateLeader, leader.Status().State)
	term := leader.Status().Term
	leader.SyncLatency = 300 * time.Millisecond
	for range 90 {
		r.propose(leader, 1<<20)
		r.RunFor(40 * time.Millisecond)
	}
	require.Equal(t, term, leader.Status().Term)
}

func TestFollowerWithAStalledDiskRefusesAtOnce(t *testing.T) {
	r, a, b, _, _, _ := bootstrapFiveNodes(t)
	b.SyncLatency = time.Hour
	r.commit(a)
	r.RunFor(3 * time.Second)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(r.propose(b, 0).err))
}

func TestEquallySlowDisksCauseNoElectionAndAllowOne(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, 2 * time.Second, 8 * time.Second} {
		r, a, b, c, d, e := bootstrapFiveNodes(t)
		term := a.Status().Term
		for _, node := range r.realm.Nodes {
			node.SyncLatency = latency
		}
		r.Repeat(50*time.Millisecond, func() { r.propose(e, 0) })
		r.RunFor(time.Minute)
		require.Equal(t, term, a.Status().Term)
		a.Kill()
		r.waitUntilServing(b, c, d, e)
	}
}

func TestLeaderThatCannotSendLargeMessagesIsReplaced(t *testing.T) {
	r, a, _, _, _, e := bootstrapFiveNodes(t)
	for _, node := range r.realm.Nodes {
		r.realm.Network.LimitSize(a.Name, node.Name, simulation.SmallMessageBytes)
	}
	require.NoError(t, r.awaitOutcome(e, simulation.SmallMessageBytes))
}

func TestLeaderThatNeedsAStalledFollowerYieldsToAConnectedMajority(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	b.SyncLatency = time.Hour
	r.realm.Partition([]*simulation.Node{a, b}, []*simulation.Node{d, e})
	r.commit(c)
}

func TestLeaderThatCannotReceiveIsReplaced(t *testing.T) {
	r, a, _, _, _, e := bootstrapFiveNodes(t)
	for _, node := range r.realm.Nodes {
		r.realm.Network.Block(node.Name, a.Name)
	}
	r.commit(e)
}

func TestFollowersCutOffFromTheLeaderDoNotDisruptIt(t *testing.T) {
	r, a, b, c, _, e := bootstrapFiveNodes(t)
	term := a.Status().Term
	for range 20 {
		r.realm.Partition([]*simulation.Node{a}, []*simulation.Node{b, c})
		r.RunFor(r.DrawDuration(3 * time.Second))
		r.commit(e)
		r.realm.Network.Heal()
		r.RunFor(r.DrawDuration(time.Second))
	}
	require.Equal(t, term, a.Status().Term)
}

func TestLogStaysBoundedAndAFollowerConvergesUnderLoad(t *testing.T) {
	const commandBytes, checkpointBytes = 1000, 100_000
	r := newRealmTest(t, *simulation.FirstSeed)
	r.realm.Config.CheckpointBytes = checkpointBytes
	nodes := r.bootstrapRealm(3)
	leader, follower := nodes[0], nodes[2]
	follower.Kill()
	r.Repeat(10*time.Millisecond, func() {
		r.propose(leader, commandBytes)
		require.Less(t, leader.Status().LogBytes, int64(4*checkpointBytes))
		require.Less(t, leader.FS.UsedBytes(), int64(4*checkpointBytes))
	})
	r.RunFor(2 * time.Minute)

	r.fetchCount = 15 // About 1.5 times the rate of writes.
	follower.Start()
	r.realm.WaitUntilServing(10*time.Minute, nodes)
	require.Greater(t, r.installCount, 2)
}

func TestFollowerWithASlowDiskConvergesAlthoughCheckpointsFollowEachInstall(t *testing.T) {
	for _, checkpointCount := range []int{2, 5} {
		t.Run(fmt.Sprintf("checkpoints_per_install=%d", checkpointCount), func(t *testing.T) {
			r := newRealmTest(t, *simulation.FirstSeed)
			r.realm.Config.CheckpointEntries, r.fetchCount = 100, 10_000
			r.minInstallDuration = time.Duration(checkpointCount) * 700 * time.Millisecond
			nodes := r.bootstrapRealm(3)
			leader, follower := nodes[0], nodes[2]
			follower.Kill()
			r.Repeat(7*time.Millisecond, func() { r.propose(leader, 0) })
			r.RunFor(10 * time.Second)
			follower.SyncLatency = 300 * time.Millisecond
			follower.Start()
			r.waitUntilServing(nodes...)
			require.Equal(t, 1, r.installCount)
		})
	}
}

func TestOneEntryCostsOneSyncPerNode(t *testing.T) {
	const entryCount = 20
	r, a, _, _, _, _ := bootstrapFiveNodes(t)
	syncCount := 0
	for _, node := range r.realm.Nodes {
		node.FS.SetHook(func(operation vfs.Operation, _ string) error {
			switch operation {
			case vfs.OperationSync:
				syncCount++
			case vfs.OperationRename:
				syncCount-- // The allocation of a WAL file has its own sync.
			}
			return nil
		})
	}
	for range entryCount {
		r.commit(a)
		r.RunFor(time.Second)
	}
	require.Equal(t, entryCount*len(r.realm.Nodes), syncCount)
}

func TestOverloadIsRefusedAtOnce(t *testing.T) {
	r, _, b, _, _, _ := bootstrapFiveNodes(t)
	for !r.propose(b, 0).resolved {
		require.Less(t, len(r.proposals), 1<<20)
	}
	admitted, refused := r.proposals[len(r.proposals)-2], r.proposals[len(r.proposals)-1]
	require.Equal(t, api.CodeOverloaded, api.CodeOf(refused.err))
	r.waitUntil(time.Second, "the admitted proposals commit", admitted.isAcknowledged)
	r.commit(b)
}

func TestWrongClockDoesNotWinAgainstASinglePeer(t *testing.T) {
	for _, offset := range []time.Duration{-year, year} {
		r := newRealmTest(t, *simulation.FirstSeed)
		nodes := r.bootstrapRealm(3)
		for _, wrongClock := range nodes[:2] {
			simulation.CutPower(nodes...)
			wrongClock.ClockOffset = offset
			simulation.StartNodes(nodes[:2]...)
			r.waitUntilServing(nodes[:2]...)
			r.commit(wrongClock)
			require.WithinDuration(t, r.WallTime(), r.history[len(r.history)-1].time, time.Second)
			wrongClock.ClockOffset = 0
		}
	}
}
