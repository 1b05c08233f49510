package simulation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/wal/waltest"
	"github.com/kolvana/realmlog/test/simulation"
)

// damageLastEntry changes a byte of the padding of the last entry in the WAL of node, which is down.
func (r *realmTest) damageLastEntry(node *simulation.Node) {
	record, err := waltest.FindLastRecord(node.FS, simulation.RaftDirectory+"/wal")
	require.NoError(r.t, err)
	const sectorBytes = 512
	require.Greater(r.t, record.End-record.Start, 2*sectorBytes)
	record.File[(record.End-sectorBytes/2)/sectorBytes*sectorBytes] ^= 1
	require.NoError(r.t, waltest.OverwriteFile(node.FS, record.Path, record.File))
	node.DataLost = true
}

// commitOnThreeAndStop returns a stopped realm whose last entry is on a, b and c, and the disk of c before that entry.
func commitOnThreeAndStop(t *testing.T) (r *realmTest, a, b, c, d, e *simulation.Node, old *vfs.Memory) {
	r, a, b, c, d, e = bootstrapFiveNodes(t)
	simulation.CutPower(d, e)
	old = c.FS.Clone()
	require.NoError(t, r.awaitOutcome(a, simulation.SmallMessageBytes))
	simulation.CutPower(a, b, c)
	return r, a, b, c, d, e, old
}

func (r *realmTest) requireWholeHistory(nodes ...*simulation.Node) {
	simulation.StartNodes(nodes...)
	r.waitUntilServing(nodes...)
	r.commit(nodes[0])
	require.Len(r.t, r.history, findMachine(nodes[0]).length)
}

func (r *realmTest) requireNoLeader(nodes ...*simulation.Node) {
	simulation.StartNodes(nodes...)
	r.RunFor(6 * gracePeriod)
	require.Nil(r.t, r.realm.FindLeader())
}

func TestOnePeerRepairsADamagedLastRecord(t *testing.T) {
	r, a, _, c, d, e, _ := commitOnThreeAndStop(t)
	r.damageLastEntry(c)
	r.requireNoLeader(c, d, e)
	simulation.CutPower(c, e)
	r.requireWholeHistory(c, a, d)
}

func TestMajorityThatNeverHadADamagedRecordDiscardsIt(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	simulation.CutPower(b, c, d, e)
	r.propose(a, simulation.SmallMessageBytes)
	r.RunFor(5 * simulation.DefaultSyncLatency)
	a.CutPower()
	r.damageLastEntry(a)
	r.requireWholeHistory(a, b, c, d)
}

func TestNodeWithOldFilesCopiedOverItsOwnDoesNotVote(t *testing.T) {
	for _, options := range []simulation.CopyOptions{{}, {PreservesTimes: true, DeletesOthers: true}, {PreservesTimes: true, SkipsUnchanged: true, DeletesOthers: true}} {
		r, a, _, c, d, e, old := commitOnThreeAndStop(t)
		faults := &simulation.Faults{Realm: r.realm, MaxLossCount: 1}
		faults.LoseData(c, faults.CopyOver(old, options))
		r.requireNoLeader(c, d, e)
		r.requireWholeHistory(c, a, d, e)
	}
}

func TestTouchedNodesAreNotOutvotedByAnOldCopy(t *testing.T) {
	r, a, b, c, d, e, old := commitOnThreeAndStop(t)
	faults := &simulation.Faults{Realm: r.realm, MaxLossCount: 3}
	faults.LoseData(c, faults.CopyOver(old, simulation.CopyOptions{PreservesTimes: true, DeletesOthers: true}))
	r.requireNoLeader(c, d, e)
	faults.LoseData(a, simulation.TouchFiles)
	faults.LoseData(b, simulation.TouchFiles)
	r.requireWholeHistory(c, a, b, d, e)
}

func TestEmptyReplacementOfAnAbsentNodeLetsCopiesResume(t *testing.T) {
	r, a, b, c, d, e, _ := commitOnThreeAndStop(t)
	for _, node := range []*simulation.Node{b, c, d, e} {
		restartOnDisk(node, node.FS.Copy())
	}
	r.requireNoLeader()
	restartOnDisk(a, vfs.NewMemory())
	r.adoptCopies(b)
	r.requireWholeHistory(a, b, c, d, e)
}
