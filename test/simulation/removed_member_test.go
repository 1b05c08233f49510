package simulation_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/test/simulation"
)

// copyAfterMissedRemovals restarts three voters on copies of their disks, with configurations that list removalCount removed members.
// For each of those, another voter was isolated from before its addition until after its removal, and has caught up by a snapshot.
func copyAfterMissedRemovals(t *testing.T, removalCount int) (*realmTest, []*simulation.Node) {
	const checkpointEntries = 20
	r := newRealmTest(t, *simulation.FirstSeed)
	r.realm.Config.CheckpointEntries = checkpointEntries
	voters := r.bootstrapRealm(3)
	for index := range removalCount {
		connected := slices.Delete(slices.Clone(voters), index, index+1)
		r.isolateGroup(voters[index])
		r.RunFor(gracePeriod)
		r.waitUntilServing(connected...)
		removed := r.realm.AddNodes(1)[0]
		removed.Start()
		r.isolateGroup(voters[index])
		require.Empty(t, r.changeMembership(wire.OperationAdd, removed))
		r.waitUntilServing(removed)
		require.Empty(t, r.changeMembership(wire.OperationRemove, removed))
		removed.CutPower()
		for range 25 * checkpointEntries {
			r.commit(connected[0])
		}
		r.realm.Network.Heal()
		r.RunFor(gracePeriod)
		r.requireWholeHistory(voters...)
	}
	simulation.CutPower(voters...)
	for _, node := range voters {
		node.Config.Members = r.realm.Nodes[len(r.realm.Nodes)-1].Config.Members
		restartOnDisk(node, node.FS.Copy())
	}
	return r, voters
}

func TestCopiesDoNotWaitForARemovedMemberThatOneOfThemMissed(t *testing.T) {
	r, voters := copyAfterMissedRemovals(t, 1)
	r.adoptCopies(voters[0])
	r.requireWholeHistory(voters...)
}

// A voter that has only a boot epoch of a node cannot tell whether that was removed, or added after the copy.
func TestAdoptedCopiesDoNotWaitForRemovedMembersThatMostOfThemMissed(t *testing.T) {
	r, voters := copyAfterMissedRemovals(t, 2)
	r.adoptCopies(voters[0])
	r.requireWholeHistory(voters...)
}
