package store

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store/backup"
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
	// Two followers are down and a third does not sync, so the entry stays uncommitted until the disk is copied.
	followers := slices.DeleteFunc(slices.Clone(realm.nodes), func(node *testNode) bool { return node == leader })
	for _, node := range followers[:2] {
		require.NoError(t, node.shutDown())
	}
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	followers[2].disk.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationSync && strings.Contains(path, "/wal/") {
			<-released
		}
		return nil
	})
	survivor := followers[3]
	awaitAppend := startCall(t, func() ([]api.AppendResult, error) {
		return leader.appendWithRetries(machinetest.NewAppend("hq/orders", "last"))
	})
	waitUntil(t, "the survivor has the entry", func() bool {
		return bytes.Contains(readWAL(t, survivor.disk), []byte("hq/orders"))
	})
	disk := survivor.disk.Clone()
	release()
	awaitAppend()
	expected := leader.replay(api.ReadEventsRequest{Realm: testRealmName})
	realm.leaveOnlySurvivor(survivor, disk)
	return survivor.takeBackup(api.BackupRequest{Realm: backupRealm, Stale: true}), expected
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
	incarnation, err := target.Restore(t.Context(), api.RestoreRequest{}, bytes.NewReader(data), func(context.Context, CopySearch) ([]api.LogCopy, error) {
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

func TestRealmIsRestoredAfterItsDisksWereEmptiedWhileSomeNodesRan(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	survivors, emptied := realm.nodes[:2], realm.nodes[2:]
	survivors[0].appendEvent("hq/orders", "first")
	data := survivors[0].takeBackup(api.BackupRequest{})
	replaceDisks := func(nodes []*testNode) {
		for _, node := range nodes {
			require.NoError(t, node.shutDown())
		}
		for _, node := range nodes {
			node.disk = vfs.NewMemory()
			node.start()
		}
	}
	replaceDisks(emptied)
	for _, node := range emptied {
		waitUntil(t, "an empty node joins the realm", func() bool { return node.Consensus().Status().Bootstrapped })
	}
	replaceDisks(survivors)
	for _, node := range emptied {
		waitUntil(t, "an empty node leaves the realm", func() bool { return node.lifetime.Err() != nil })
		require.ErrorIs(t, node.shutDown(), ErrAbandoned)
		node.start()
	}
	_, err := survivors[0].restoreBackup(data)
	require.NoError(t, err)
	require.True(t, emptied[0].appendEvent("hq/orders", "first").Duplicate)
}
