package client_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// fakeMaintenance answers like the ReadEvents of node.
type fakeMaintenance struct {
	api.Maintenance
	node *fakeNode
}

func (m fakeMaintenance) Backup(ctx context.Context, _ api.BackupRequest, output io.Writer) error {
	page, err := m.node.ReadEvents(ctx, api.ReadEventsRequest{})
	if err == nil {
		_, err = io.WriteString(output, page.Events[0].ID)
	}
	return err
}

func (m fakeMaintenance) FenceMirror(ctx context.Context, _ api.FenceRequest) (api.Incarnation, error) {
	_, err := m.node.ReadEvents(ctx, api.ReadEventsRequest{})
	return api.Incarnation{}, err
}

func TestLeaderThatIsStillCopyingBlocksNoReadBackupOrFence(t *testing.T) {
	t.Parallel()
	realm := startFakeRealm(t, "hq", nil)
	realm.nodes[0].isUnready.Store(true)
	realm.nodes[1].hasMirror.Store(true)
	realm.nodes[2].hasMirror.Store(true)
	connection := realm.connectToLeader(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	var output strings.Builder
	require.NoError(t, connection.Backup(ctx, api.BackupRequest{}, &output))
	require.Contains(t, []string{"node-1", "node-2"}, output.String())
	_, err := connection.ReadEvents(ctx, api.ReadEventsRequest{})
	require.NoError(t, err)
	_, err = connection.FenceMirror(ctx, api.FenceRequest{Realm: "site"})
	require.NoError(t, err)
}

func TestBackupRepeatsItsSearchAfterTheProbesHaveTimedOut(t *testing.T) {
	t.Parallel()
	realm := startFakeRealm(t, "hq", nil)
	connection := realm.connectToLeader(t)
	for _, follower := range realm.nodes[1:] {
		follower.hasMirror.Store(true)
		follower.stalledStatusCount.Store(2)
	}

	var output strings.Builder
	require.NoError(t, connection.Backup(t.Context(), api.BackupRequest{}, &output))
	require.Contains(t, []string{"node-1", "node-2"}, output.String())
}
