package simulation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/test/simulation"
)

// adoptCopies waits for longer than any automatic recovery takes, and then sends an adoption to node.
func (r *realmTest) adoptCopies(node *simulation.Node) {
	r.requireNoLeader()
	require.NoError(r.t, r.awaitFuture(node, (*core.Core).Adopt))
}

// Any set of voters gets old copies, and at most one of the others an empty directory.
func TestRealmContinuesWithoutAnAdoptionOnlyIfAMinorityMayHaveLostEntries(t *testing.T) {
	simulation.RunSeeds(t, 40, func(t *testing.T, seed uint64) {
		r := newRealmTest(t, seed)
		nodes := r.bootstrapRealm(simulation.DrawItem(r.Scheduler, 1, 2, 3, 5))
		copyCount := min(len(nodes), simulation.DrawItem(r.Scheduler, 1, 2, 3, 5))
		emptyCount := min(len(nodes)-copyCount, simulation.DrawItem(r.Scheduler, 0, 1))
		if len(nodes) == 2 {
			copyCount, emptyCount = 2, 0
		}
		var disks []*vfs.Memory
		for _, node := range nodes[:copyCount] {
			disks = append(disks, node.FS.Copy())
		}
		if emptyCount > 0 {
			disks = append(disks, vfs.NewMemory())
		}
		isMajority := 2*len(disks) > len(nodes)
		if isMajority {
			simulation.CutPower(nodes[len(disks):]...)
		}
		r.commit(nodes[0])
		simulation.CutPower(nodes...)
		for index, disk := range disks {
			restartOnDisk(nodes[index], disk)
		}
		if !isMajority {
			r.requireWholeHistory(nodes...)
			require.ErrorContains(t, r.awaitFuture(nodes[0], (*core.Core).Adopt), "needs no adoption")
			return
		}
		r.requireNoLeader(nodes...)
		require.Contains(t, nodes[0].Status().Detail, "realmlog adopt")
	})
}

func TestAdoptionAtAnyNodeResumesAMovedRealmAndCoversNoLaterCopy(t *testing.T) {
	simulation.RunSeeds(t, 20, func(t *testing.T, seed uint64) {
		r := newRealmTest(t, seed)
		nodes := r.bootstrapRealm(simulation.DrawItem(r.Scheduler, 1, 3, 5))
		for range 2 {
			r.commit(nodes[0])
			simulation.CutPower(nodes...)
			for _, node := range nodes[simulation.DrawItem(r.Scheduler, 0, len(nodes)/2):] {
				restartOnDisk(node, node.FS.Copy())
			}
			simulation.StartNodes(nodes...)
			r.adoptCopies(simulation.DrawItem(r.Scheduler, nodes...))
			r.requireWholeHistory(nodes...)
		}
	})
}

// The node without a log gets the adoption, and is cut off before it can catch up.
func TestAdoptionThatANodeHasKeptCoversNoLaterCopy(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(5)
	copied, absent := nodes[:4], nodes[4]
	simulation.CutPower(nodes...)
	for _, node := range copied {
		restartOnDisk(node, node.FS.Copy())
	}
	restartOnDisk(absent, vfs.NewMemory())
	r.adoptCopies(absent)
	r.isolateGroup(absent)
	require.NoError(t, r.awaitFuture(copied[0], (*core.Core).Adopt))
	r.waitUntilServing(copied...)
	simulation.CutPower(copied...)
	var disks []*vfs.Memory
	for _, node := range copied {
		disks = append(disks, node.FS.Copy())
	}
	simulation.StartNodes(copied...)
	r.waitUntilServing(copied...)
	r.commit(copied[0])
	simulation.CutPower(copied...)
	for index, node := range copied {
		restartOnDisk(node, disks[index])
	}
	r.realm.Network.Heal()
	r.requireNoLeader(nodes...)
}

func TestAdoptionIsRefusedWhileAVoterIsAbsent(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
	simulation.CutPower(nodes...)
	for _, node := range nodes[:2] {
		restartOnDisk(node, node.FS.Copy())
	}
	r.requireNoLeader()
	require.ErrorContains(t, r.awaitFuture(nodes[0], (*core.Core).Adopt), "every voter must be running")
	r.requireNoLeader(nodes...)
}

func TestIsolatedCopyFromBeforeTheGrowthDoesNotLeadWithItsOldConfiguration(t *testing.T) {
	r, first, _, old := growFromOneNode(t)
	r.isolateGroup(first)
	restartOnDisk(first, old.Copy())
	r.RunFor(10 * gracePeriod)
	require.False(t, first.Status().Confirmed)
	r.realm.Network.Heal()
	r.requireWholeHistory(r.realm.Nodes...)
}

func TestInitOnAnIsolatedEmptyMemberCreatesAnotherRealm(t *testing.T) {
	r, first, added, _ := growFromOneNode(t)
	r.isolateGroup(first)
	r.realm.NewMachine = newRealmTest(t, *simulation.FirstSeed).realm.NewMachine
	restartOnDisk(first, vfs.NewMemory())
	require.NoError(t, r.awaitFuture(first, startBootstrap))
	require.NotEqual(t, added[0].Status().RealmID, first.Status().RealmID)
}

// The empty voters cannot vote, so the adoption would start no leader, and would then cover later copies.
func TestAdoptionIsRefusedIfAMajorityHasNoLog(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
	simulation.CutPower(nodes...)
	disks := []*vfs.Memory{nodes[0].FS.Copy(), nodes[1].FS.Copy(), nodes[2].FS.Copy()}
	restartOnDisk(nodes[0], disks[0])
	restartOnDisk(nodes[1], vfs.NewMemory())
	restartOnDisk(nodes[2], vfs.NewMemory())
	r.requireNoLeader()
	require.ErrorContains(t, r.awaitFuture(nodes[0], (*core.Core).Adopt), "realmlog recover")
	require.NotContains(t, nodes[0].Status().Detail, "realmlog adopt")
	require.False(t, nodes[0].Status().AwaitsAdoption)

	restartOnDisk(nodes[1], disks[1])
	restartOnDisk(nodes[2], disks[2])
	r.adoptCopies(nodes[0])
	r.requireWholeHistory(nodes...)
}

// Old files that are copied over the existing ones with their modification times look like the latest ones after a chown.
func TestKnownIssueRealmWaitsAfterItsFilesWereOverwrittenInPlace(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
	simulation.CutPower(nodes...)
	var disks []*vfs.Memory
	for _, node := range nodes {
		disks = append(disks, node.FS.Clone())
	}
	simulation.StartNodes(nodes...)
	r.waitUntilServing(nodes...)
	simulation.CutPower(nodes...)
	for index, node := range nodes {
		node.FS, node.DataLost = disks[index], true
		require.NoError(t, simulation.TouchFiles(node))
	}
	r.realm.NewMachine = newRealmTest(t, *simulation.FirstSeed).realm.NewMachine
	simulation.StartNodes(nodes...)
	r.RunFor(6 * gracePeriod)
	knownissue.ExpectFailure(t, r.realm.FindLeader() == nil, "a realm whose files were overwritten in place by `cp -a` resumes without an adoption")
}
