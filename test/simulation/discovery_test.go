package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/test/simulation"
)

// addVoters adds count voters. The configurations of the earlier nodes do not list them.
func (r *realmTest) addVoters(count int) []*simulation.Node {
	added := r.realm.AddNodes(count)
	for _, node := range added {
		node.Start()
		require.Empty(r.t, r.changeMembership(wire.OperationAdd, node))
		r.waitUntilServing(node)
		r.RunFor(2 * time.Second)
		require.Empty(r.t, r.changeMembership(wire.OperationPromote, node))
	}
	return added
}

// growFromOneNode returns a realm of five voters without its stopped first node, and that node's disk from before the growth.
func growFromOneNode(t *testing.T) (r *realmTest, first *simulation.Node, added []*simulation.Node, old *vfs.Memory) {
	r = newRealmTest(t, *simulation.FirstSeed)
	r.realm.ChecksAddresses = true
	first = r.bootstrapRealm(1)[0]
	old = first.FS.Clone()
	first.Kill()
	first.Start()
	r.waitUntilServing(first)
	added = r.addVoters(4)
	first.Kill()
	r.commit(added[0])
	return r, first, added, old
}

func TestDiskFromBeforeTheGrowthDoesNotLeadASecondRealm(t *testing.T) {
	for name, test := range map[string]struct {
		restoreDisk       func(*vfs.Memory) *vfs.Memory
		listsAddedMembers bool
		partitionDuration time.Duration
	}{
		"copy":                      {(*vfs.Memory).Copy, true, 10 * gracePeriod},
		"copy with old config":      {(*vfs.Memory).Copy, false, gracePeriod / 2},
		"rollback without a marker": {(*vfs.Memory).Clone, true, gracePeriod / 2},
	} {
		t.Run(name, func(t *testing.T) {
			r, first, added, old := growFromOneNode(t)
			if test.listsAddedMembers {
				first.Config.Members = added[0].Config.Members
			}
			r.isolateGroup(first)
			restartOnDisk(first, test.restoreDisk(old))
			r.RunFor(test.partitionDuration)
			require.False(t, first.Status().Confirmed)
			r.realm.Network.Heal()
			r.requireWholeHistory(r.realm.Nodes...)
		})
	}
}

func TestSoleVoterStopsWhenAPeerHasALaterMembership(t *testing.T) {
	r, first, _, old := growFromOneNode(t)
	r.isolateGroup(first)
	// The second history is checked apart from that of the realm.
	fork := newRealmTest(t, *simulation.FirstSeed)
	r.realm.NewMachine = fork.realm.NewMachine
	restartOnDisk(first, old)
	r.waitUntil(recoveryTimeout, "the first node leads alone", func() bool { return first.Status().Confirmed })
	first.ExpectedError = core.ErrDiverged
	r.realm.Network.Heal()
	r.waitUntil(2*time.Second, "the first node stops", func() bool { return !first.IsRunning() })
}

func TestCopiesDoNotWaitForARemovedMemberInTheirConfiguration(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(4)
	require.Empty(t, r.changeMembership(wire.OperationRemove, nodes[3]))
	simulation.CutPower(nodes...)
	for _, node := range nodes[:3] {
		restartOnDisk(node, node.FS.Copy())
	}
	r.adoptCopies(nodes[0])
	r.requireWholeHistory(nodes[:3]...)
}

func TestEmptyNodeJoinsPeersThatItsConfigurationLacks(t *testing.T) {
	r, first, _, _ := growFromOneNode(t)
	restartOnDisk(first, vfs.NewMemory())
	r.RunFor(2 * time.Second)
	require.ErrorContains(t, r.awaitFuture(first, startBootstrap), "already founded")
	r.requireWholeHistory(r.realm.Nodes...)
}

func TestBootstrapIsRefusedWhileAnUnconfiguredPeerHasARealm(t *testing.T) {
	r, first, added, _ := growFromOneNode(t)
	simulation.CutPower(added[1:]...)
	restartOnDisk(first, vfs.NewMemory())
	r.RunFor(2 * time.Second)
	require.ErrorContains(t, r.awaitFuture(first, startBootstrap), "already founded")
}

func TestBootstrapOfASmallRealmWaitsForTheFirstMessagesOfItsPeers(t *testing.T) {
	r, first, _, _ := growFromOneNode(t)
	first.Config.Network = &transport.Endpoint{}
	restartOnDisk(first, vfs.NewMemory())
	require.ErrorContains(t, r.awaitFuture(first, startBootstrap), "already founded")
}

func TestNewRealmRefusesRequestsWhileALargerOneListsItsNode(t *testing.T) {
	r, first, _, _ := growFromOneNode(t)
	r.isolateGroup(first)
	r.realm.NewMachine = newRealmTest(t, *simulation.FirstSeed).realm.NewMachine
	restartOnDisk(first, vfs.NewMemory())
	require.NoError(t, r.awaitFuture(first, startBootstrap))
	r.realm.Network.Heal()
	r.RunFor(2 * time.Second)
	require.ErrorContains(t, r.awaitFuture(first, (*core.Core).ReadBarrier), "another realm ID")
}

func TestSurvivorsWithoutAMajorityDoNotStopANewRealm(t *testing.T) {
	r, first, added, _ := growFromOneNode(t)
	simulation.CutPower(added[2:]...)
	r.isolateGroup(first)
	r.realm.NewMachine = newRealmTest(t, *simulation.FirstSeed).realm.NewMachine
	restartOnDisk(first, vfs.NewMemory())
	require.NoError(t, r.awaitFuture(first, startBootstrap))
	r.RunFor(gracePeriod)
	r.realm.Network.Heal()
	r.RunFor(2 * time.Second)
	require.NoError(t, r.awaitFuture(first, (*core.Core).ReadBarrier))
}

func TestSecondHistoryIsNotContinuedAfterARestart(t *testing.T) {
	r, first, added, old := growFromOneNode(t)
	r.isolateGroup(first)
	fork := newRealmTest(t, *simulation.FirstSeed)
	r.realm.NewMachine = fork.realm.NewMachine
	restartOnDisk(first, old)
	// The second history passes the index of the last membership, and the disk version that peers have seen.
	for range 200 {
		r.waitUntil(recoveryTimeout, "the first node commits alone", fork.propose(first, 0).isAcknowledged)
	}
	first.Kill()
	first.Config.Members, first.ExpectedError = added[0].Config.Members, core.ErrDiverged
	r.realm.Network.Heal()
	first.Start()
	r.waitUntil(recoveryTimeout, "the first node stops or serves", func() bool { return !first.IsRunning() || first.Status().Confirmed })
	require.False(t, first.IsRunning())
}

func TestCopyFromBeforeAPromotionWaitsForTheLearner(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	first := r.bootstrapRealm(1)[0]
	learner := r.realm.AddNodes(1)[0]
	require.Empty(t, r.changeMembership(wire.OperationAdd, learner))
	first.Config.Members = learner.Config.Members
	restartOnDisk(first, first.FS.Copy())
	r.requireNoLeader()
	learner.Start()
	r.adoptCopies(first)
	r.requireWholeHistory(first, learner)
}

func TestVoterThatMissedTheGrowthCompletesAMajority(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.realm.ChecksAddresses = true
	nodes := r.bootstrapRealm(3)
	nodes[2].Kill()
	added := r.addVoters(2)
	simulation.CutPower(nodes[:2]...)
	nodes[2].Start()
	r.requireWholeHistory(nodes[2], added[0], added[1])
}

func TestRealmWithAddedMembersResumesAtNewAddresses(t *testing.T) {
	r, _, _, _ := growFromOneNode(t)
	simulation.CutPower(r.realm.Nodes...)
	var members []api.Member
	for _, node := range r.realm.Nodes {
		members = append(members, api.Member{Name: node.Name, PeerAddress: node.Name + ":2"})
	}
	for _, node := range r.realm.Nodes {
		node.Config.Members = members
	}
	// The added members try their addresses out of phase.
	for index, node := range r.realm.Nodes {
		r.After(time.Duration(index%2)*2900*time.Millisecond, node.Start)
	}
	r.realm.WaitUntilServing(gracePeriod, r.realm.Nodes)
	r.requireWholeHistory(r.realm.Nodes...)
	r.RunFor(2 * gracePeriod)
	for _, node := range r.realm.Nodes {
		require.Equal(t, members, node.Status().Members)
	}
}

func TestProbesOfACloneDoNotDivertMessagesFromAnAddedMember(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.realm.ChecksAddresses = true
	founders := r.bootstrapRealm(2)
	cloned := r.addVoters(1)[0]
	header := wire.Header{RealmID: uuid.MustParse(cloned.Status().RealmID), Flags: wire.FlagDamaged | wire.FlagImpaired}
	r.Repeat(200*time.Millisecond, func() {
		for _, node := range slices.DeleteFunc(slices.Clone(founders), func(node *simulation.Node) bool { return !node.IsRunning() }) {
			node.Step(func(c *core.Core) {
				c.Receive(cloned.Name, wire.Message{Header: header, Control: &wire.Control{Probe: &wire.Probe{Nonce: 1, Address: "clone:1"}}})
			})
		}
	})
	simulation.CutPower(founders...)
	r.requireWholeHistory(founders[0], cloned)
	term := cloned.Status().Term
	for range 20 {
		require.Less(t, r.commit(cloned), 100*time.Millisecond)
		r.RunFor(time.Second)
	}
	require.Equal(t, term, cloned.Status().Term)
}
