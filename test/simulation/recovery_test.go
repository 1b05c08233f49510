package simulation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/test/simulation"
)

const gracePeriod = 5 * time.Second

// bootstrapFiveNodes returns a realm whose leader is a.
func bootstrapFiveNodes(t *testing.T) (r *realmTest, a, b, c, d, e *simulation.Node) {
	r = newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(5)
	return r, nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
}

func restartOnDisk(node *simulation.Node, fs *vfs.Memory) {
	node.CutPower()
	node.FS, node.DataLost = fs, true
	node.Start()
}

func TestRolledBackNodeDoesNotAcknowledgeADeposedLeader(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	image := c.FS.Clone()
	a.Pause()
	b.Pause()
	r.isolateGroup(a, b)
	r.commit(d)

	// C reaches everyone, but only the old leader's Raft messages pass.
	r.realm.Network.Heal()
	r.realm.Partition([]*simulation.Node{a, b}, []*simulation.Node{d, e})
	r.realm.Intercept = func(from, _ *simulation.Node, message wire.Message, _ func()) bool {
		return message.Raft != nil && (from == d || from == e)
	}
	restartOnDisk(c, image)
	a.Resume()
	b.Resume()
	require.Error(t, r.awaitOutcome(a, 0))
	require.NotZero(t, c.Status().BootEpoch)
}

func TestVoteFromBeforeARollbackIsNotCounted(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	image := c.FS.Clone()
	a.Pause()
	b.Pause()
	r.isolateGroup(a, b)

	// D campaigns. C votes for it, and the request to E is delayed.
	var deliverLateRequest func()
	hasVoted := false
	r.realm.Intercept = func(from, to *simulation.Node, message wire.Message, deliver func()) bool {
		switch messageType := message.Raft.GetType(); {
		case messageType == raftpb.MsgVote && to == e:
			deliverLateRequest = deliver
			return true
		case messageType == raftpb.MsgVoteResp:
			hasVoted = true
		}
		return message.Raft.GetType() == raftpb.MsgPreVote && from != d
	}
	r.waitUntil(recoveryTimeout, "C votes for D", func() bool { return hasVoted })
	r.RunFor(2 * simulation.DefaultSyncLatency)
	d.Pause()

	// C forgets its vote, and A commits in the old term on A, B and C.
	r.isolateGroup(d)
	r.realm.Intercept = func(from, to *simulation.Node, message wire.Message, _ func()) bool {
		return message.Raft != nil && (from == e || to == e)
	}
	restartOnDisk(c, image)
	a.Resume()
	b.Resume()
	r.commit(a)
	require.Less(t, a.Status().Term, d.Status().Term)

	hasVoted = false
	r.isolateGroup(d, e)
	r.realm.Intercept = func(_, _ *simulation.Node, message wire.Message, _ func()) bool {
		hasVoted = hasVoted || message.Raft.GetType() == raftpb.MsgVoteResp && !message.Raft.GetReject()
		return false
	}
	deliverLateRequest()
	d.Resume()
	r.RunFor(100 * time.Millisecond)
	require.True(t, hasVoted)
	require.Equal(t, api.StateCandidate, d.Status().State)
}

func TestStaleMajorityDoesNotOutvoteAnIntactNode(t *testing.T) {
	requireIntactNodeWins(t, func(*realmTest, *simulation.Node, ...*simulation.Node) {})
}

// The intact node is impaired while two disks are full, and its peers learn of the end only by their next probe.
func TestStaleMajorityDoesNotOutvoteAnIntactNodeAfterFullDisks(t *testing.T) {
	requireIntactNodeWins(t, func(r *realmTest, intact *simulation.Node, staleNodes ...*simulation.Node) {
		r.RunFor(2 * gracePeriod)
		for _, node := range staleNodes[:2] {
			node.RefuseWrites()
		}
		// The registration of this boot makes every node write.
		intact.Kill()
		intact.Start()
		r.RunFor(5 * gracePeriod / 2)
		for _, node := range staleNodes[:2] {
			node.Repair()
		}
		intact.Pause()
		r.RunFor(time.Second)
		intact.Resume()
	})
}

// requireIntactNodeWins calls injectFault while the only running node with the last entry cannot campaign.
func requireIntactNodeWins(t *testing.T, injectFault func(r *realmTest, intact *simulation.Node, staleNodes ...*simulation.Node)) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	image := c.FS.Clone()
	r.isolateGroup(d, e)
	r.commit(a)
	simulation.CutPower(a, b, c, d, e)

	r.realm.Network.Heal()
	r.realm.Intercept = func(from, _ *simulation.Node, message wire.Message, _ func()) bool {
		return from == a && message.Raft.GetType() == raftpb.MsgPreVote
	}
	restartOnDisk(c, image)
	simulation.StartNodes(a, d, e)
	injectFault(r, a, c, d, e)
	r.RunFor(10 * gracePeriod)
	require.False(t, c.Status().Damaged, "the rollback must have left no trace")
	require.Nil(t, r.realm.FindLeader())

	r.realm.Intercept = nil
	r.waitUntilServing(a, c, d, e)
	require.Len(t, r.history, findMachine(e).length)
}

func TestTwoDamagedNodesAndALaggingOneElectNoLeader(t *testing.T) {
	for name, damage := range map[string]func(image *vfs.Memory) *vfs.Memory{
		"empty": func(*vfs.Memory) *vfs.Memory { return vfs.NewMemory() }, "copied": (*vfs.Memory).Copy, "witnessed": (*vfs.Memory).Clone,
	} {
		t.Run(name, func(t *testing.T) {
			r, a, b, c, d, e := bootstrapFiveNodes(t)
			imageOfB, imageOfC := b.FS.Clone(), c.FS.Clone()
			r.isolateGroup(d, e)
			r.commit(a)

			// A has the only copy of the entry. It answers probes, but no Raft message passes to or from it.
			r.realm.Network.Heal()
			r.realm.Intercept = func(from, to *simulation.Node, message wire.Message, _ func()) bool {
				return (from == a || to == a) && (message.Raft != nil || message.IsBulk())
			}
			restartOnDisk(b, damage(imageOfB))
			restartOnDisk(c, damage(imageOfC))
			r.RunFor(time.Second)
			a.CutPower()
			r.RunFor(10 * gracePeriod)
			require.True(t, b.Status().Damaged)
			require.Nil(t, r.realm.FindLeader())

			r.realm.Intercept = nil
			a.Start()
			r.waitUntilServing(a, b, c, d, e)
			require.False(t, b.Status().Damaged)
			require.Len(t, r.history, findMachine(b).length)
		})
	}
}

// C announces two epochs that no peer stores, loses its disk and catches up in the first one. A delayed message then delivers the second.
func TestEpochOfABootBeforeTheLastConfirmationIsNoDamage(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	firstEpoch := c.Status().BootEpoch
	var deliverLateMessage func()
	restartUntilEpoch := func(epoch uint64) {
		deliverLateMessage = nil
		r.realm.Intercept = func(from, _ *simulation.Node, message wire.Message, deliver func()) bool {
			hasEpoch := from == c && message.Epochs.Get(wire.NodeID(c.Name)) == epoch
			if hasEpoch {
				deliverLateMessage = deliver
			}
			return hasEpoch
		}
		c.Kill()
		c.Start()
		r.waitUntil(recoveryTimeout, "C announces its epoch", func() bool { return deliverLateMessage != nil })
		r.realm.Intercept = nil
	}
	restartUntilEpoch(firstEpoch + 1)
	// The peers receive the first epoch from the second boot, and their writes of it are lost.
	for _, node := range []*simulation.Node{a, b, d, e} {
		node.RefuseWrites()
	}
	restartUntilEpoch(firstEpoch + 2)
	simulation.CutPower(a, b, c, d, e)
	r.RunFor(time.Second)
	restartOnDisk(c, vfs.NewMemory())
	simulation.StartNodes(a, b, d, e)
	r.waitUntilServing(a, b, c, d, e)
	require.Equal(t, firstEpoch+1, c.Status().BootEpoch)

	c.Kill()
	deliverLateMessage()
	r.waitUntil(recoveryTimeout, "A receives the second epoch", func() bool { return a.Status().Epochs[c.Name] == firstEpoch+2 })
	c.Start()
	r.waitUntilServing(a, b, c, d, e)
}

// D and E take part in the registration of C, and see no later write of it.
func TestRollbackToTheDiskBeforeARegistrationIsDetected(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	r.RunFor(gracePeriod)
	c.Kill()
	image := c.FS.Clone()
	c.Start()
	r.waitUntil(recoveryTimeout, "C registers its boot", func() bool { return c.Status().BootEpoch != 0 })
	r.isolateGroup(d, e)
	r.commit(a)
	simulation.CutPower(a, b, c, d, e)

	r.realm.Network.Heal()
	restartOnDisk(c, image)
	r.requireNoLeader(d, e)
	require.True(t, c.Status().Damaged)
	r.requireWholeHistory(a, c, d, e)
}

func TestThreeNodesResumeAfterPowerLossOnAllFive(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	r.commit(a)
	simulation.CutPower(a, b, c, d, e)
	simulation.StartNodes(c, d, e)
	r.realm.WaitUntilServing(gracePeriod+2*time.Second, []*simulation.Node{c, d, e})
	require.Len(t, r.history, findMachine(e).length)
}

func TestRestartNeedsNoGracePeriodOrElection(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	term := a.Status().Term
	e.Kill()
	restartOnDisk(b, vfs.NewMemory())
	r.realm.WaitUntilServing(time.Second, []*simulation.Node{b})
	c.Kill()
	c.Start()
	r.realm.WaitUntilServing(time.Second, []*simulation.Node{c})
	require.Equal(t, term, a.Status().Term)

	simulation.CutPower(a, b, c, d)
	simulation.StartNodes(a, b, c, d, e)
	r.realm.WaitUntilServing(time.Second, r.realm.Nodes)
}

func startBootstrap(c *core.Core) *core.Future { return c.Bootstrap(nil) }

func TestConcurrentBootstrapHasOneWinner(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.realm.AddNodes(5)
	simulation.StartNodes(nodes...)
	var futures []*core.Future
	for _, node := range nodes[1:] {
		futures = append(futures, startFuture(node, startBootstrap))
	}
	codeCounts := map[api.Code]int{}
	for _, future := range futures {
		r.waitUntil(recoveryTimeout, "the request ends", func() bool { return simulation.IsResolved(future) })
		codeCounts[api.CodeOf(future.Err())]++
	}
	require.Equal(t, map[api.Code]int{"": 1, api.CodeFailedPrecondition: 3}, codeCounts)
	r.waitUntilServing(nodes...)
}

func TestBootstrapNeedsEveryMemberReachableEmptyAndEquallyConfigured(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.realm.AddNodes(3)
	simulation.StartNodes(nodes[:2]...)
	require.ErrorContains(t, r.awaitFuture(nodes[1], startBootstrap), `unavailable: node "site-3"`)

	nodes[2].Config.Members = nodes[0].Config.Members[1:]
	nodes[2].Start()
	require.ErrorContains(t, r.awaitFuture(nodes[1], startBootstrap), `node "site-3" is configured with`)

	nodes[2].Kill()
	nodes[2].Config.Members = nodes[0].Config.Members
	nodes[2].Start()
	require.NoError(t, r.awaitFuture(nodes[1], startBootstrap))
	r.waitUntilServing(nodes...)

	restartOnDisk(nodes[0], vfs.NewMemory())
	restartOnDisk(nodes[1], vfs.NewMemory())
	require.ErrorContains(t, r.awaitFuture(nodes[0], startBootstrap), "already founded")
}

func TestNodeOfAnotherRealmIDIsNeverMixedIn(t *testing.T) {
	earlier := newRealmTest(t, *simulation.FirstSeed+1)
	earlier.commit(earlier.bootstrapRealm(5)[0])
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	newMachine := r.realm.NewMachine
	r.realm.NewMachine = earlier.realm.NewMachine
	restartOnDisk(e, earlier.realm.FindNode(e.Name).FS.Clone())
	r.realm.NewMachine = newMachine
	restartOnDisk(d, vfs.NewMemory())
	r.isolateGroup(d, e)
	r.RunFor(3 * gracePeriod)
	require.False(t, d.Status().Bootstrapped)

	r.realm.Network.Heal()
	r.RunFor(3 * gracePeriod)
	r.waitUntilServing(a, b, c, d)
	r.commit(d)
	require.Equal(t, earlier.history[0].realmID, e.Status().RealmID)
	require.False(t, e.Status().Confirmed)
	require.Contains(t, e.Status().Detail, "another realm ID")
}
