package store

import (
	"crypto/rand"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// refuseOperation makes operation fail with ENOSPC on the paths that contain pathPart, and returns the count of failures.
func (n *testNode) refuseOperation(refused vfs.Operation, pathPart string) *atomic.Int64 {
	failureCount := new(atomic.Int64)
	n.disk.SetHook(func(operation vfs.Operation, path string) error {
		if operation != refused || !strings.Contains(path, pathPart) {
			return nil
		}
		failureCount.Add(1)
		return syscall.ENOSPC
	})
	return failureCount
}

// A copy-on-write filesystem needs space for every change, also for an overwrite, a rename or a deletion.
func TestNodeOutlivesENOSPCFromEachKindOfChange(t *testing.T) {
	t.Parallel()
	for operation, pathPart := range map[vfs.Operation]string{
		vfs.OperationCreate: "", vfs.OperationWrite: "", vfs.OperationTruncate: "", vfs.OperationRename: "", vfs.OperationRemove: "",
		vfs.OperationSetModified: "", vfs.OperationSyncTimes: "", vfs.OperationSync: "raft/wal/",
	} {
		t.Run(string(operation), func(t *testing.T) {
			t.Parallel()
			realm := startRealm(t, func(config *Config) {
				useFrequentCheckpoints(config)
				config.Consensus.WAL.MaxFileBytes = 64 << 10
				if operation == vfs.OperationRemove {
					// A file that one record has enlarged is deleted instead of recycled.
					config.Consensus.WAL.MaxFileBytes = 4 << 10
				}
			})
			full, other := realm.nodes[4], realm.nodes[0]
			failureCount := full.refuseOperation(operation, pathPart)
			waitUntil(t, "the operation is repeated", func() bool {
				// An append is refused while the full node leads.
				_, _ = other.tryAppend([]api.StreamAppend{{
					Stream: "hq/load", ExpectedVersion: api.AnyVersion,
					Events: []api.NewEvent{{ID: rand.Text(), Type: "Padded", Data: make([]byte, 6<<10), Binary: true}},
				}})
				return failureCount.Load() >= 2 || full.lifetime.Err() != nil
			})
			require.NoError(t, full.lifetime.Err(), "the node has ended")
			full.disk.SetHook(nil)
			waitForAppendCode(full, "")
			realm.waitUntilEqual()
			full.restart(func() { full.disk = full.disk.Crash(nil) })
			require.False(t, full.Consensus().Status().Damaged)
			require.Equal(t, other.replay(api.ReadEventsRequest{}), full.replay(api.ReadEventsRequest{}))
		})
	}
}

func TestKnownIssueENOSPCFromTheSyncOfAnEventLogEndsTheNode(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, useFrequentCheckpoints)
	full, other := realm.nodes[4], realm.nodes[0]
	failureCount := full.refuseOperation(vfs.OperationSync, "store/own/")
	other.appendBatches("during", 20)
	waitUntil(t, "the sync fails", func() bool { return failureCount.Load() > 0 })
	full.disk.SetHook(nil)
	waitUntil(t, "the node ends", func() bool { return full.lifetime.Err() != nil })
	hasEnded := full.shutDown() != nil
	full.start()
	require.Equal(t, other.replay(api.ReadEventsRequest{}), full.replay(api.ReadEventsRequest{}))
	knownissue.ExpectFailure(t, !hasEnded, "ENOSPC from the sync of an event log ends the node")
}

func TestKnownIssueNodeDoesNotStartOnAFullCopyOnWriteFilesystem(t *testing.T) {
	t.Parallel()
	full := startRealm(t, nil).nodes[4]
	var err error
	full.restart(func() {
		full.refuseOperation(vfs.OperationWrite, "")
		config, _ := full.newConfig()
		var opened *Store
		if opened, err = Open(config); err == nil {
			require.NoError(t, opened.Close())
		}
		full.disk.SetHook(nil)
	})
	knownissue.ExpectFailure(t, err == nil, "a node does not start while its filesystem refuses overwrites")
	require.ErrorIs(t, err, syscall.ENOSPC)
}
