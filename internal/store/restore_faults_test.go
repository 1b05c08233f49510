package store

import (
	"context"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestRestoredRealmAcknowledgesOnlyOnceAMajorityHoldsItsMirrors(t *testing.T) {
	t.Parallel()
	source := startRealm(t, nil).nodes[0]
	mirrorOrigin(machinetest.NewRealm(t, "site", 2000), source)
	realm := startEmptyRealm(t, nil)
	_, err := realm.nodes[2].restoreBackup(source.takeBackup(api.BackupRequest{}))
	require.NoError(t, err)
	realm.nodes[2].appendEvent("hq/orders", "first")

	// These stores have no shipping, which would copy the mirror later.
	holderCount := 0
	for _, node := range realm.nodes {
		require.NoError(t, node.shutDown())
		node.disk = node.disk.Crash(nil)
	}
	for _, node := range realm.nodes {
		node.start()
		if log, err := node.MirrorLog("site"); err == nil && log.End() == 2001 {
			holderCount++
		}
	}
	require.GreaterOrEqual(t, holderCount, 3)
}

func TestRestoreIsRefusedWhileAnAbandonedOneMayCommit(t *testing.T) {
	t.Parallel()
	source := startRealm(t, nil).nodes[0]
	source.appendEvent("hq/orders", "first")
	// After the coordinator's timeout the first restore can no longer commit, and a second one may start.
	realm := startEmptyRealm(t, func(config *Config) { config.Consensus.BootstrapTimeout = time.Hour })
	data, target := source.takeBackup(api.BackupRequest{}), realm.nodes[1]

	// The first restore is interrupted while one member syncs its part of the bootstrap.
	ctx, interrupt := context.WithCancel(t.Context())
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	realm.nodes[4].disk.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationSync && strings.Contains(path, "/wal/") && target.Consensus().Status().IsBootstrapping {
			interrupt()
			<-released
		}
		return nil
	})
	_, err := target.restoreWithRetries(ctx, api.RestoreRequest{}, data, findNoCopies)
	require.Equal(t, api.CodeOutcomeUnknown, api.CodeOf(err))
	for _, node := range realm.nodes {
		_, err = node.restoreBackup(data)
		require.ErrorContains(t, err, "already running an init or a restore", node.name)
	}
	release()
	realm.waitUntilEqual()
	require.True(t, target.appendEvent("hq/orders", "first").Duplicate)
}

func TestRestoreIsRefusedWhileAnotherNodeStagesABackup(t *testing.T) {
	t.Parallel()
	source := startRealm(t, nil).nodes[0]
	source.appendBatches("event", 3)
	data, realm := source.takeBackup(api.BackupRequest{}), startEmptyRealm(t, nil)
	reader, writer := io.Pipe()
	defer reader.Close()
	awaitRestore := startCall(t, func() (api.Incarnation, error) {
		return realm.nodes[0].Restore(t.Context(), api.RestoreRequest{}, reader, findNoCopies)
	})
	_, err := writer.Write(data)
	require.NoError(t, err)
	waitUntil(t, "the backup is being staged", realm.nodes[0].isStaged)

	err = retryUntilMembersAnswer(t, func() error {
		_, err := realm.nodes[1].CheckRestoreTarget(t.Context())
		return err
	})
	require.NoError(t, writer.Close())
	awaitRestore()
	require.ErrorContains(t, err, "node hq-1 is already running an init or a restore")
}
