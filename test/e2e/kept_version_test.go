package e2e

import (
	"testing"

	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestStreamIteratorContinuesAfterASecondRestoreOnlyIfItsLastEventIsKept(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.Cut("site-01")
	first := local.appendBatch(100, 2)
	path := local.createBackup("site-01")
	local.restoreBackup("site-01", path)
	local.appendBatch(200, 2)
	// The wrapper hides the client's streaming methods, which read ahead.
	store := struct{ api.Store }{local.NewClient("site-01")}
	events := api.ReadStreamEvents(t.Context(), store, api.ReadStreamRequest{Stream: forkedStream, Limit: 1})
	kept, lost := stallReader(t, events, 2), stallReader(t, events, 3)
	backward := stallReader(t, api.ReadStreamEvents(t.Context(), store, api.ReadStreamRequest{Stream: forkedStream, From: &first.LastVersion, Backward: true, Limit: 1}), 1)

	local.restoreBackup("site-01", path)
	local.appendBatch(300, 2)
	for expectedID, receive := range map[string]func() (api.Event, error){"300": kept, "100": backward} {
		event, err := receive()
		require.NoError(t, err)
		require.Equal(t, expectedID, event.ID)
	}
	_, err := lost()
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
}

func TestKnownIssueKurrentDBSubscriptionResumesAtARevisionOfBothHistoriesOfAFork(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.forkSite()
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.requireMirrored("hq", "site-01")
	connection := local.connectKurrentDB("hq-1")
	receivesEvent := func(after uint64) bool {
		subscription, err := connection.SubscribeToStream(t.Context(), "@"+forkedStream, kurrentdb.SubscribeToStreamOptions{From: kurrentdb.Revision(after)})
		require.NoError(t, err)
		defer subscription.Close()
		return subscription.Recv().EventAppeared != nil
	}
	require.True(t, receivesEvent(sharedEventCount-1))
	knownissue.ExpectFailure(t, receivesEvent(sharedEventCount), "a revision has no history, so one of the new history is refused like the archived one")
}
