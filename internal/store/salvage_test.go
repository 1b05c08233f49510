package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// leaveOnlySurvivor stops all nodes, and starts survivor on disk.
func (r *testRealm) leaveOnlySurvivor(survivor *testNode, disk *vfs.Memory) {
	for _, node := range r.nodes {
		require.NoError(r.t, node.shutDown())
	}
	survivor.disk = disk
	survivor.start()
}

// salvageAfterAcknowledgement returns a salvage of a disk that has acknowledged the append of event "last" but has not recorded its commit,
// and the realm's events.
func salvageAfterAcknowledgement(t *testing.T, backupRealm string) ([]byte, []api.Event) {
	realm := startRealm(t, nil)
	leader := realm.waitForLeader()
	leader.appendBatches("event", 7)
	realm.waitUntilEqual()
	// With two followers down, the entry is committed only after the survivor's sync, during which its disk is copied.
	followers := slices.DeleteFunc(slices.Clone(realm.nodes), func(node *testNode) bool { return node == leader })
	for _, node := range followers[:2] {
		require.NoError(t, node.shutDown())
	}
	survivor := followers[2]
	var copied atomic.Pointer[vfs.Memory]
	original := survivor.disk
	original.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationSync && strings.Contains(path, "/wal/") && copied.Load() == nil && hasLastEvent(readWAL(t, original)) {
			copied.Store(original.Clone())
		}
		return nil
	})
	leader.appendEvent("hq/orders", "last")
	disk := copied.Load()
	require.NotNil(t, disk)
	expected := leader.replay(api.ReadEventsRequest{Realm: testRealmName})
	realm.leaveOnlySurvivor(survivor, disk)
	return survivor.takeBackup(api.BackupRequest{Realm: backupRealm, Stale: true}), expected
}

// hasLastEvent looks for two parts of the entry, because a sector boundary of the WAL may split one.
func hasLastEvent(wal []byte) bool {
	return bytes.Contains(wal, []byte("hq/orders")) || bytes.Contains(wal, []byte(`"id":"last"`))
}

func readWAL(t *testing.T, disk *vfs.Memory) (content []byte) {
	names, err := disk.List("data/raft/wal")
	require.NoError(t, err)
	for _, name := range names {
		data, _ := vfs.ReadFile(disk, "data/raft/wal/"+name)
		content = append(content, data...)
	}
	return content
}

func TestSalvageHasAnAcknowledgedAppendWhoseCommitTheNodeDoesNotKnow(t *testing.T) {
	t.Parallel()
	for _, backupRealm := range []string{"", testRealmName} {
		data, expected := salvageAfterAcknowledgement(t, backupRealm)
		target := startEmptyRealm(t, nil).nodes[0]
		incarnation, err := target.restoreBackup(data)
		require.NoError(t, err)
		require.EqualValues(t, len(expected), incarnation.ParentPosition)
		require.Equal(t, expected, target.replay(api.ReadEventsRequest{Realm: testRealmName})[:len(expected)])
	}
}

func TestRestoreKeepsUncommittedEventsUnlessACopyContradictsThem(t *testing.T) {
	t.Parallel()
	data, _ := salvageAfterAcknowledgement(t, "")
	header, err := backup.Check(bytes.NewReader(data))
	require.NoError(t, err)
	require.Len(t, header.Uncommitted, 1)
	other := header.Uncommitted[0]
	other.ID = "other"

	target := startEmptyRealm(t, nil).nodes[0]
	incarnation, err := target.restoreWithRetries(t.Context(), api.RestoreRequest{}, data, func(context.Context, CopySearch) ([]api.LogCopy, error) {
		return nil, target.OwnLog().Append([]api.Event{other})
	})
	require.NoError(t, err)
	require.Equal(t, other.Position, incarnation.ParentPosition)
	require.True(t, target.appendEvent("hq/orders", "last").Position > other.Position)
}

func TestSalvageOfACopiedDirectoryHasItsMirrors(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	survivor := realm.nodes[0]
	mirrorOrigin(machinetest.NewRealm(t, "site", 10), survivor)
	survivor.appendEvent("hq/orders", "records the commit of the watermark")
	expected := survivor.replay(api.ReadEventsRequest{Realm: "site"})
	require.NoError(t, survivor.shutDown())
	realm.leaveOnlySurvivor(survivor, survivor.disk.Copy())
	require.True(t, survivor.Consensus().Status().Damaged)

	require.NotEmpty(t, survivor.takeBackup(api.BackupRequest{Realm: "site", Stale: true}))
	target := startEmptyRealm(t, nil).nodes[0]
	_, err := target.restoreBackup(survivor.takeBackup(api.BackupRequest{Stale: true}))
	require.NoError(t, err)
	require.Equal(t, machinetest.UsePositionCursors(expected), machinetest.UsePositionCursors(target.replay(api.ReadEventsRequest{Realm: "site"})))
}

func TestSalvageRebuildsTheMergedOrder(t *testing.T) {
	t.Parallel()
	for _, losesRaftState := range []bool{false, true} {
		realm, site := startRealm(t, nil), machinetest.NewRealm(t, "site", 10)
		survivor := realm.nodes[0]
		mirrorOrigin(site, realm.nodes...)
		survivor.commitConflict()
		command, _, err := survivor.machine.View().PlanForkResolution("site", "")
		require.NoError(t, err)
		require.NoError(t, retryCommand(t, func(ctx context.Context) error { return survivor.commit(ctx, command) }))
		successor := machinetest.Open(t, machine.Config{Realm: "site"})
		successor.RealmID = "other"
		successor.AppendEvents("new", 3)
		_, err = realm.nodes[1].readEvents(api.ReadEventsRequest{Realm: "site-fork-1"})
		require.NoError(t, err)
		mirrorOrigin(successor, survivor, realm.nodes[1])
		survivor.appendEvent("hq/orders", "first")
		expected := map[string][]api.Event{}
		for _, name := range []string{"hq", "site", "site-fork-1"} {
			expected[name] = machinetest.UseOriginView(survivor.replay(api.ReadEventsRequest{Realm: name}))
		}
		cursor := survivor.Status().Cursor

		// The survivor records a watermark whose events it lacks.
		successor.AppendEvents("unsynced", 3)
		realm.nodes[1].appendEvent("hq/orders", "first")
		mirrorOrigin(successor, realm.nodes[1])
		survivor.appendEvent("hq/orders", "second")
		survivor.appendEvent("hq/orders", "third")
		_, err = survivor.OwnLog().Sync()
		require.NoError(t, errors.Join(err, survivor.shutDown()))
		if losesRaftState {
			require.NoError(t, survivor.disk.Remove("data/raft"))
		}
		realm.leaveOnlySurvivor(survivor, survivor.disk)

		target := startEmptyRealm(t, nil).nodes[0]
		_, err = target.restoreBackup(survivor.takeBackup(api.BackupRequest{Stale: true}))
		require.NoError(t, err)
		for name, events := range expected {
			require.Equal(t, events, machinetest.UseOriginView(target.replay(api.ReadEventsRequest{Realm: name}))[:len(events)], name)
		}
		require.Len(t, target.replay(api.ReadEventsRequest{}), 5+4, "the own events and those of the current history")
		_, err = target.readEvents(api.ReadEventsRequest{After: cursor})
		require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
		mirrorOrigin(successor, target)
		require.Len(t, target.replay(api.ReadEventsRequest{}), 5+7)
	}
}

func TestSalvageOfADeposedLeaderHasALowerTerm(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	deposed := realm.waitForLeader()
	deposed.appendEvent("hq/orders", "first")
	require.NoError(t, deposed.shutDown())
	current := realm.nodes[(slices.Index(realm.nodes, deposed)+1)%len(realm.nodes)]
	current.appendEvent("hq/orders", "second")
	var terms []uint64
	for _, survivor := range []*testNode{deposed, current} {
		realm.leaveOnlySurvivor(survivor, survivor.disk)
		header, err := backup.Check(bytes.NewReader(survivor.takeBackup(api.BackupRequest{Stale: true})))
		require.NoError(t, err)
		terms = append(terms, header.Term)
	}
	require.Less(t, terms[0], terms[1])
}

func TestNodeThatStillNamesALeaderWithoutAMajorityWritesASalvage(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	leader := realm.waitForLeader()
	for _, node := range realm.nodes {
		if node != leader {
			require.NoError(t, node.shutDown())
		}
	}
	header, err := backup.Check(bytes.NewReader(leader.takeBackup(api.BackupRequest{Stale: true})))
	require.NoError(t, err)
	require.NotZero(t, header.Term)
}

func TestNodeWithoutRaftStateAndOwnEventsBacksUpEachMirror(t *testing.T) {
	t.Parallel()
	realm, site := startRealm(t, nil), machinetest.NewRealm(t, "site", 10)
	survivor := realm.nodes[0]
	mirrorOrigin(site, realm.nodes...)
	expected := survivor.replay(api.ReadEventsRequest{Realm: "site"})
	require.NoError(t, survivor.shutDown())
	require.NoError(t, errors.Join(survivor.disk.Remove("data/raft"), survivor.disk.Remove("data/store/"+machine.OwnDirectory)))
	realm.leaveOnlySurvivor(survivor, survivor.disk)

	require.ErrorContains(t, survivor.Backup(t.Context(), api.BackupRequest{Stale: true}, io.Discard), "`--stale --realm NAME`: site")
	require.Equal(t, api.CodeUnavailable, api.CodeOf(survivor.Backup(t.Context(), api.BackupRequest{Realm: "other", Stale: true}, io.Discard)))
	header, err := backup.Check(bytes.NewReader(survivor.takeBackup(api.BackupRequest{Realm: "site", Stale: true})))
	require.NoError(t, err)
	require.Equal(t, "site", header.Manifest.Realm)
	require.EqualValues(t, len(expected), header.Manifest.OwnMark.Position)
}
