package store

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestOnlyACurrentNodeRefusesAnUnknownHistoryAsLost(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	node := realm.nodes[0]
	node.appendEvent("hq/a", "first")
	appends := machinetest.NewAppend("hq/a", "second")
	appends[0].ExpectedVersion, appends[0].ExpectedHistory = 0, history.DeriveID("unknown")
	_, err := node.appendWithRetries(appends)
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))

	for _, peer := range realm.nodes[1:] {
		require.NoError(t, peer.shutDown())
	}
	_, err = node.tryAppend(appends)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), "%v", err)
}

func TestNodeWithoutStateDoesNotReportAnOldFormatVersion(t *testing.T) {
	t.Parallel()
	node := startEmptyRealm(t, nil).nodes[0]
	_, err := node.ConfirmFormatVersion(t.Context(), format.V3)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), "%v", err)

	node = startRealm(t, nil).nodes[0]
	version, err := retryCall(t, func(ctx context.Context) (format.Version, error) { return node.ConfirmFormatVersion(ctx, format.V3) })
	require.NoError(t, err)
	require.Equal(t, format.Newest, version)
}
