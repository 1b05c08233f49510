package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/test/simulation"
)

// cutLinks blocks both directions between node and each of others.
func (r *realmTest) cutLinks(node *simulation.Node, others ...*simulation.Node) {
	r.realm.Partition([]*simulation.Node{node}, others)
}

func (r *realmTest) dropLargeMessages(from *simulation.Node, receivers ...*simulation.Node) {
	for _, to := range receivers {
		r.realm.Network.LimitSize(from.Name, to.Name, simulation.SmallMessageBytes)
	}
}

// retryLargeProposal requires node to acknowledge a large proposal within recoveryTimeout.
func (r *realmTest) retryLargeProposal(node *simulation.Node) {
	for deadline := r.Now() + recoveryTimeout; r.awaitOutcome(node, simulation.SmallMessageBytes) != nil; r.RunFor(time.Second) {
		require.Less(r.t, r.Now(), deadline, "node %s acknowledges no proposal", node.Name)
	}
}

func TestLeadershipMovesToTheFollowerThatReachesAllVoters(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	term := a.Status().Term
	r.cutLinks(a, d, e)
	r.cutLinks(b, e)
	r.RunFor(10 * time.Minute)
	r.waitUntilServing(r.realm.Nodes...)
	require.Equal(t, c.Name, e.Status().Leader)
	require.Equal(t, term+1, e.Status().Term)
}

func TestTransfersBackOffIfNoNodeReachesAllVoters(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(4)
	term := nodes[0].Status().Term
	r.cutLinks(nodes[0], nodes[1])
	r.cutLinks(nodes[2], nodes[3])
	nodes[1].Kill()
	nodes[1].Start()
	r.waitUntilServing(nodes[1])
	r.RunFor(20 * time.Minute)
	require.Less(t, r.realm.FindLeader().Status().Term, term+25)
}

func TestLeaderWithAFullDiskYieldsToUnconfirmedFollowers(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
	r.cutLinks(nodes[0], nodes[2])
	r.commit(nodes[0])
	nodes[1].Kill()
	nodes[1].Start()
	r.waitUntil(recoveryTimeout, "the boot is registered", func() bool { return nodes[1].Status().BootEpoch != 0 })
	nodes[0].RefuseWrites()
	r.waitUntilServing(nodes[1:]...)
}

func TestStalledFollowerDoesNotHideALeaderThatDropsLargeMessages(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	b.SyncLatency = time.Hour
	r.dropLargeMessages(a, d, e)
	r.retryLargeProposal(c)
}

func TestLostAcknowledgementDoesNotHideALeaderThatDropsLargeMessages(t *testing.T) {
	const fullBatchBytes = 256 << 10
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	r.dropLargeMessages(a, b, c, d, e)
	r.realm.Intercept = func(_, _ *simulation.Node, message wire.Message, _ func()) bool {
		return message.Raft.GetType() == raftpb.MsgAppResp
	}
	r.propose(a, 0)
	r.propose(a, fullBatchBytes)
	r.RunFor(200 * time.Millisecond)
	r.realm.Intercept = nil
	r.retryLargeProposal(c)
}

func TestLeaderThatCannotApplyTransfersLeadership(t *testing.T) {
	r, a, b, _, _, _ := bootstrapFiveNodes(t)
	findMachine(a).isBlocked = true
	r.dropLargeMessages(b, a)
	r.commit(b)
	r.retryLargeProposal(b)
}

func TestLongestLogThatCannotWinDoesNotBlockAnElection(t *testing.T) {
	for name, disableVoter := range map[string]func(r *realmTest, voter, bridge *simulation.Node){
		"empty disk":   func(_ *realmTest, voter, _ *simulation.Node) { restartOnDisk(voter, vfs.NewMemory()) },
		"full disk":    func(_ *realmTest, voter, _ *simulation.Node) { voter.RefuseWrites() },
		"stalled disk": func(_ *realmTest, voter, _ *simulation.Node) { voter.SyncLatency = time.Hour },
		"unregistered boot": func(r *realmTest, voter, bridge *simulation.Node) {
			r.cutLinks(voter, bridge)
			voter.Kill()
			voter.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, a, b, c, d, e := bootstrapFiveNodes(t)
			r.isolateGroup(d, e)
			r.commit(a)
			r.cutLinks(a, b, c)
			c.Kill()
			require.Error(t, r.awaitOutcome(a, 0))

			// A has the longest log and needs the vote of B. C has the next longest and is unconfirmed.
			r.realm.Network.Heal()
			r.cutLinks(a, d, e)
			r.cutLinks(b, d, e)
			disableVoter(r, b, c)
			c.Start()
			r.waitUntilServing(c, d, e)
		})
	}
}

func TestCampaignDoesNotWaitForAFullDisk(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	// B grants PreVotes but no vote, so the first campaigns fail.
	b.RefuseWrites()
	r.cutLinks(a, e)
	r.commit(a)
	e.Kill()
	e.Start()
	r.RunFor(gracePeriod + 3*time.Second)
	a.Kill()
	r.realm.WaitUntilServing(2*gracePeriod, []*simulation.Node{c, d, e})
}

func TestCandidatesThatWaitForASlowDiskDoNotDeposeEachOther(t *testing.T) {
	simulation.RunSeeds(t, 20, func(t *testing.T, seed uint64) {
		r := newRealmTest(t, seed)
		nodes := r.bootstrapRealm(5)
		simulation.CutPower(nodes...)
		r.cutLinks(nodes[0], nodes[3:]...)
		nodes[1].SyncLatency = 6 * time.Second
		simulation.StartNodes(nodes...)
		r.waitUntil(time.Minute, "a leader is confirmed", func() bool { return r.realm.FindLeader() != nil })
	})
}

func TestFullDiskGrantsNoPreVote(t *testing.T) {
	r, a, b, c, d, _ := bootstrapFiveNodes(t)
	term := a.Status().Term
	c.RefuseWrites()
	r.commit(a)
	simulation.CutPower(a, b)
	r.RunFor(time.Minute)
	require.Equal(t, term, d.Status().Term)
}

func TestNodeThatReachesBothSidesCampaignsFirst(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	r.cutLinks(b, c)
	r.cutLinks(c, d)
	r.RunFor(10 * time.Second)
	a.Kill()
	r.commit(e)
	require.Equal(t, e.Name, e.Status().Leader)
}

// proposeLargeCommands proposes through each of nodes twice per second.
func (r *realmTest) proposeLargeCommands(nodes ...*simulation.Node) {
	r.Repeat(500*time.Millisecond, func() {
		for _, node := range nodes {
			r.propose(node, simulation.SmallMessageBytes)
		}
	})
}

func TestLeaderThatReceivesNoLargeMessagesIsReplaced(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	for _, follower := range []*simulation.Node{b, c, d, e} {
		r.dropLargeMessages(follower, a)
	}
	r.proposeLargeCommands(b, c, d, e)
	r.waitUntil(6*time.Second, "a large proposal is acknowledged", func() bool { return slices.ContainsFunc(r.proposals, (*proposal).isAcknowledged) })
	term := b.Status().Term
	r.RunFor(time.Minute)
	require.Equal(t, term, b.Status().Term)
}

func TestFollowersThatSendNoLargeMessagesDoNotReplaceTheLeader(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	term := a.Status().Term
	r.dropLargeMessages(b, a, c, d, e)
	r.dropLargeMessages(c, a, b, d, e)
	r.proposeLargeCommands(b, c, d, e)
	r.RunFor(time.Minute)
	require.Equal(t, term, a.Status().Term)
}

func TestStalledCommitsAreNotTakenForLostBatches(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	term := a.Status().Term
	for _, node := range r.realm.Nodes {
		node.SyncLatency = 8 * time.Second
	}
	r.proposeLargeCommands(b, c, d, e)
	r.RunFor(time.Minute)
	require.Equal(t, term, a.Status().Term)
}
