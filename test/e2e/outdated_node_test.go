package e2e

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// connectOutdatedNode returns a client without retries of an isolated follower, and an acknowledged position that it lacks.
func (f realmFixture) connectOutdatedNode() (*client.Client, api.Position) {
	follower := f.ListFollowers(fleet.HQ)[0]
	store, _ := connectThroughLink(f.t, follower)
	f.PartitionPeers(fleet.HQ, follower.Name)
	return store, f.requireAppend(newAppendOfIDs("hq/orders", api.NoStream, "a")).Position
}

func TestOutdatedNodeGivesOnlyAStaleBackup(t *testing.T) {
	store, _ := startRealm(t, harness.Options{}).connectOutdatedNode()
	harness.WaitUntil(t, func(ctx context.Context) error { return store.Backup(ctx, api.BackupRequest{Stale: true}, io.Discard) })
	require.Equal(t, api.CodeUnavailable, api.CodeOf(store.Backup(t.Context(), api.BackupRequest{}, io.Discard)))
}

func TestStaleReadOnAnOutdatedNodeWaitsForItsMinPosition(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	store, position := realm.connectOutdatedNode()
	request := api.ReadStreamRequest{Stream: "hq/orders", Stale: true, MinPosition: position}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := store.ReadStream(ctx, request)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), err)

	realm.BlockPeers(fleet.HQ)
	require.Equal(t, position, requireAnswer(t, store.ReadStream, request).Events[0].Position)
}
