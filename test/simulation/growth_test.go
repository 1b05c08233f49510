package simulation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/test/simulation"
)

// rollBackFounders grows a realm from founderCount to five voters, and gives the stopped founders their block devices from before that.
func rollBackFounders(t *testing.T, founderCount int) (r *realmTest, founders []*simulation.Node) {
	r = newRealmTest(t, *simulation.FirstSeed)
	r.realm.ChecksAddresses, r.realm.Config.Network = true, &transport.Endpoint{}
	founders = r.bootstrapRealm(founderCount)
	var images []*vfs.Memory
	for _, node := range founders {
		images = append(images, node.FS.Clone())
	}
	added := r.addVoters(5 - founderCount)
	simulation.CutPower(founders...)
	r.waitUntilServing(added...)
	r.commit(added[0])
	for index, node := range founders {
		node.FS, node.DataLost = images[index], true
	}
	return r, founders
}

func TestRolledBackFoundersWaitForTheFirstProbesOfLaterMembers(t *testing.T) {
	for founderCount := 1; founderCount <= 2; founderCount++ {
		r, founders := rollBackFounders(t, founderCount)
		// The peers probe once per second, so even without a partition none need reach the founders in this time.
		r.isolateGroup(founders...)
		simulation.StartNodes(founders...)
		r.RunFor(400 * time.Millisecond)
		require.False(t, founders[0].Status().Confirmed, "%d founders", founderCount)
		r.realm.Network.Heal()
		r.requireWholeHistory(r.realm.Nodes...)
	}
}

// blockLinks replaces all link faults by ones that drop the messages from senders to receivers, and not the reverse.
func (r *realmTest) blockLinks(senders, receivers []*simulation.Node) {
	r.realm.Network.Heal()
	for _, sender := range senders {
		for _, receiver := range receivers {
			r.realm.Network.Block(sender.Name, receiver.Name)
		}
	}
}

func TestOldSoleVoterThatOnlyReceivesProbesDoesNotLead(t *testing.T) {
	r, first, _, old := growFromOneNode(t)
	r.blockLinks([]*simulation.Node{first}, r.realm.Nodes)
	restartOnDisk(first, old.Copy())
	r.RunFor(4 * gracePeriod)
	require.False(t, first.Status().Confirmed)
	r.realm.Network.Heal()
	r.requireWholeHistory(r.realm.Nodes...)
}

func TestServingSoleVoterStopsWhenItOnlyReceivesProbes(t *testing.T) {
	r, first, _, old := growFromOneNode(t)
	r.isolateGroup(first)
	r.realm.NewMachine = newRealmTest(t, *simulation.FirstSeed).realm.NewMachine
	restartOnDisk(first, old)
	r.waitUntil(recoveryTimeout, "the first node leads alone", func() bool { return first.Status().Confirmed })
	first.ExpectedError = core.ErrDiverged
	r.blockLinks([]*simulation.Node{first}, r.realm.Nodes)
	r.waitUntil(2*time.Second, "the first node stops", func() bool { return !first.IsRunning() })
}

func TestSoleVoterThatLostOnlyTheCommitOfAMembershipChangeLeadsAgain(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	first := r.bootstrapRealm(1)[0]
	learners := r.realm.AddNodes(2)
	learners[0].Start()
	require.Empty(t, r.changeMembership(wire.OperationAdd, learners[0]))
	r.waitUntilServing(learners[0])
	r.RunFor(gracePeriod)
	first.SyncLatency = 200 * time.Millisecond
	startFuture(first, func(c *core.Core) *core.Future {
		return c.ChangeMembership(wire.OperationAdd, learners[1].Config.Members[2])
	})
	r.waitUntil(time.Second, "the learner has the change", func() bool { return len(learners[0].Status().Members) == 3 })
	first.CutPower()
	r.blockLinks([]*simulation.Node{first}, r.realm.Nodes)
	first.Start()
	require.Len(t, first.Status().Members, 2)
	r.waitUntilServing(first)
}

func TestRestoredSoleVoterLeadsBesideAStorageNode(t *testing.T) {
	simulation.RunSeeds(t, 20, func(t *testing.T, seed uint64) {
		r := newRealmTest(t, seed)
		r.keepsStoreFiles, r.realm.Config.Network = true, &transport.Endpoint{}
		nodes := r.realm.AddNodes(2)
		voter := nodes[r.Random.IntN(2)]
		for index := range nodes {
			// The nodes share this slice.
			voter.Config.Members[index].Storage = nodes[index] != voter
			nodes[index].DataLost = true
		}
		simulation.StartNodes(nodes...)
		require.NoError(t, r.awaitFuture(nodes[0], func(c *core.Core) *core.Future { return c.Bootstrap([]byte{0}) }))
		for range 3 {
			r.RunFor(r.DrawDuration(simulation.DrawItem(r.Scheduler, 50*time.Millisecond, 3*time.Second)))
			node := simulation.DrawItem(r.Scheduler, nodes...)
			node.CutPower()
			node.Start()
		}
		r.requireWholeHistory(nodes...)
		restartOnDisk(voter, voter.FS.Crash(nil).Copy())
		r.adoptCopies(voter)
		r.requireWholeHistory(nodes...)
	})
}

// addAbsentLearners adds count learners that never start, and lists them in every configuration.
func (r *realmTest) addAbsentLearners(count int) {
	for _, learner := range r.realm.AddNodes(count) {
		require.Empty(r.t, r.changeMembership(wire.OperationAdd, learner))
		for _, node := range r.realm.Nodes {
			node.Config.Members = learner.Config.Members
		}
	}
}

func (r *realmTest) restartTouched(nodes ...*simulation.Node) {
	simulation.CutPower(nodes...)
	for _, node := range nodes {
		node.DataLost = true
		require.NoError(r.t, simulation.TouchFiles(node))
	}
	simulation.StartNodes(nodes...)
}

func TestTouchedVotersResumeWithoutOneLearner(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	voters := r.bootstrapRealm(3)
	r.addAbsentLearners(1)
	r.restartTouched(voters...)
	r.requireWholeHistory(voters...)
}

func TestTouchedSoleVoterWaitsForItsLearner(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.bootstrapRealm(1)
	r.addAbsentLearners(1)
	r.restartTouched(r.realm.Nodes[0])
	r.requireNoLeader()
	r.requireWholeHistory(r.realm.Nodes...)
}

// stopWithTwoOldFounders returns a stopped realm that has grown from three voters to five. Two founders have files from
// before that copied over their own, and the third missed the growth.
func stopWithTwoOldFounders(t *testing.T) (r *realmTest, founders, added []*simulation.Node) {
	r = newRealmTest(t, *simulation.FirstSeed)
	founders = r.bootstrapRealm(3)
	founders[2].CutPower()
	images := []*vfs.Memory{founders[0].FS.Clone(), founders[1].FS.Clone()}
	added = r.addVoters(2)
	r.commit(added[0])
	simulation.CutPower(r.realm.Nodes...)
	r.RunFor(time.Second)
	faults := &simulation.Faults{Realm: r.realm}
	for index, image := range images {
		founders[index].DataLost = true
		require.NoError(t, faults.CopyOver(image, simulation.CopyOptions{PreservesTimes: true, DeletesOthers: true})(founders[index]))
	}
	return r, founders, added
}

func TestOldFoundersWaitForConfiguredNodesOfWhichTheyHaveOnlyHeard(t *testing.T) {
	for _, hasHeard := range []bool{false, true} {
		r, founders, added := stopWithTwoOldFounders(t)
		for _, node := range founders {
			node.Config.Members = added[0].Config.Members
		}
		founders[2].DataLost = true
		require.NoError(t, simulation.TouchFiles(founders[2]))
		if hasHeard {
			// The founders store the boot epochs in the probes, but get no answer.
			r.blockLinks(founders, added)
			simulation.StartNodes(r.realm.Nodes...)
			r.RunFor(2 * time.Second)
			simulation.CutPower(r.realm.Nodes...)
			r.RunFor(time.Second)
			r.realm.Network.Heal()
		}
		r.requireNoLeader(founders...)
		r.requireWholeHistory(r.realm.Nodes...)
	}
}

func TestOldFoundersWithAnOldConfigurationThatOnlyReceiveProbesElectNoLeader(t *testing.T) {
	r, founders, added := stopWithTwoOldFounders(t)
	r.blockLinks(founders, added)
	r.requireNoLeader(r.realm.Nodes...)
	r.realm.Network.Heal()
	r.requireWholeHistory(r.realm.Nodes...)
}

// The voters have the same disks and messages as old copies of a realm in which the learner has become a voter.
func TestAdoptedCopiesDoNotWaitForAnAbsentLearner(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	voters := r.bootstrapRealm(3)
	r.addAbsentLearners(1)
	simulation.CutPower(voters...)
	for _, node := range voters {
		restartOnDisk(node, node.FS.Copy())
	}
	r.adoptCopies(voters[0])
	r.requireWholeHistory(voters...)
}
