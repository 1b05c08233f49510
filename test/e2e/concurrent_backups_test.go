package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/test/harness"
)

func TestStalledBackupsUseBoundedMemory(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	realm, leader := realmFixture{Fleet: local, t: t, store: local.NewClient(fleet.HQ)}, local.WaitForLeader(fleet.HQ)
	// The log exceeds the socket buffers of a connection.
	for index := range 32 {
		large := newAppendOfIDs("hq/large", api.AnyVersion, fmt.Sprint(index))
		large.Events[0].Data = make([]byte, api.MaxEventBytes/2)
		_, _ = rand.Read(large.Events[0].Data)
		realm.requireAppend(large)
	}
	startBackup := func() *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+leader.HTTPAddress+"/v1/backup", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		return response
	}
	var stalled io.Closer
	for range service.MaxConcurrentBackups {
		response := startBackup()
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		stalled = response.Body
	}
	require.Equal(t, api.CodeOverloaded, api.CodeOf(newSingleAttemptClient(t, local, leader.Name).Backup(t.Context(), api.BackupRequest{}, io.Discard)))
	require.NoError(t, stalled.Close())
	harness.WaitUntil(t, func(ctx context.Context) error { return realm.store.Backup(ctx, api.BackupRequest{}, io.Discard) })
}
