package simulation_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/log/wal/waltest"
	"github.com/kolvana/realmlog/test/simulation"
)

func TestEntryThatChangesAfterItsProposalIsNeverApplied(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	// The leader's copy changes once the followers have received theirs.
	a.ExpectedError = bincodec.ErrCorrupt
	r.realm.Intercept = func(from, _ *simulation.Node, message wire.Message, _ func()) bool {
		for _, entry := range message.Raft.GetEntries() {
			if data := entry.GetData(); from == a && bytes.HasSuffix(data, make([]byte, 100)) {
				r.After(0, func() { data[len(data)-1] = 1 })
			}
		}
		return false
	}
	r.propose(a, 100)
	r.waitUntil(time.Second, "the leader stops", func() bool { return !a.IsRunning() })
	r.realm.Intercept, a.DataLost = nil, true
	r.requireWholeHistory(a, b, c, d, e)
}

// damageEarlierRecord changes a byte of the entry with command in the WAL of node, which is down.
func (r *realmTest) damageEarlierRecord(node *simulation.Node, command []byte) {
	for _, path := range simulation.ListFiles(node.FS, simulation.RaftDirectory+"/wal") {
		content, err := vfs.ReadFile(node.FS, path)
		require.NoError(r.t, err)
		if offset := bytes.Index(content, command); offset >= 0 {
			content[offset] ^= 1
			require.NoError(r.t, waltest.OverwriteFile(node.FS, path, content))
			node.DataLost = true
			return
		}
	}
	r.t.Fatalf("the WAL of %s lacks the command", node.Name)
}

// commitMarker commits a command with a recognizable text several times, so that one copy lies within a sector.
func (r *realmTest) commitMarker(node *simulation.Node, text string) []byte {
	command := append(binary.BigEndian.AppendUint64(nil, uint64(len(r.proposals))), bytes.Repeat([]byte(text), 3)...)
	pending := &proposal{test: r, command: command, node: node, bootCount: node.BootCount}
	r.proposals = append(r.proposals, pending)
	node.Step(func(c *core.Core) { c.Propose(pending) })
	r.waitUntil(recoveryTimeout, "the marker commits", pending.isAcknowledged)
	return []byte(text)
}

func TestMajorityWithDamagedEarlierRecordsElectsOnlyAPeerWithAllEntries(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	marker := r.commitMarker(a, "early entry")
	r.RunFor(time.Second)
	e.CutPower()
	r.commit(a)
	r.RunFor(time.Second)
	simulation.CutPower(a, b, c, d)
	for _, node := range []*simulation.Node{a, b, c} {
		r.damageEarlierRecord(node, marker)
	}
	r.requireNoLeader(a, b, c, e)
	require.True(t, a.Status().Damaged)
	simulation.CutPower(a, b, c)
	r.requireWholeHistory(a, b, c, d, e)
}

func TestKnownIssueRecordsOfSeveralDamagedWALsAreNotCombined(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
	var markers [][]byte
	for _, node := range nodes {
		markers = append(markers, r.commitMarker(nodes[0], "entry for "+node.Name))
		r.RunFor(time.Second)
	}
	r.commit(nodes[0])
	r.RunFor(time.Second)
	simulation.CutPower(nodes...)
	for index, node := range nodes {
		r.damageEarlierRecord(node, markers[index])
	}
	simulation.StartNodes(nodes...)
	r.RunFor(6 * gracePeriod)
	knownissue.ExpectFailure(t, r.realm.FindLeader() != nil, "a realm in which every node has another damaged WAL record elects no leader")
}

func TestOldFilesWithADamagedRecordGiveNoVote(t *testing.T) {
	r, a, b, c, d, e := bootstrapFiveNodes(t)
	marker := r.commitMarker(a, "early entry")
	r.commit(a)
	r.RunFor(time.Second)
	simulation.CutPower(d, e)
	old := c.FS.Clone()
	r.commit(a)
	simulation.CutPower(a, b, c)
	require.NoError(t, (&simulation.Faults{Realm: r.realm}).CopyOver(old, simulation.CopyOptions{})(c))
	r.damageEarlierRecord(c, marker)
	r.requireNoLeader(c, d, e)
}

func TestCopyWithAllEntriesDoesNotWaitForANodeThatHasOnlyAVoteFloor(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
	damaged, copied, lagging := nodes[0], nodes[1], nodes[2]
	marker := r.commitMarker(damaged, "early entry")
	lagging.CutPower()
	r.commit(damaged)
	r.RunFor(time.Second)
	damaged.CutPower()
	r.damageEarlierRecord(damaged, marker)
	restartOnDisk(copied, copied.FS.Copy())
	simulation.StartNodes(nodes...)
	r.adoptCopies(copied)
	r.requireWholeHistory(nodes...)
}
