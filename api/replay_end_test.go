package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
)

const copiedStream = "hq/log"

func appendEvents(t *testing.T, store api.Store, count int) {
	for range count {
		_, err := store.Append(t.Context(), api.StreamAppend{Stream: copiedStream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: api.NewID(), Type: "T"}}})
		require.NoError(t, err)
	}
}

func TestReplayEndsAtTheHeadOfItsStart(t *testing.T) {
	for _, realm := range []string{"", "hq"} {
		for _, eventCount := range []int{4, 8, 10} {
			store := buildtest.NewStore(t, "hq", time.Now)
			appendEvents(t, store, eventCount)
			request, readCount := api.ReadEventsRequest{Realm: realm, Limit: 4, Filter: api.Filter{StreamPrefix: copiedStream}}, 0
			var last api.EventPage
			for page, err := range api.ReplayPages(t.Context(), store, request) {
				require.NoError(t, err)
				readCount, last = readCount+len(page.Events), page
				require.LessOrEqual(t, readCount, eventCount)
				appendEvents(t, store, len(page.Events))
			}
			require.Equal(t, eventCount, readCount)
			require.True(t, last.End)
			request.Advance(last)
			next, err := store.ReadEvents(t.Context(), request)
			require.NoError(t, err)
			require.EqualValues(t, eventCount, next.Events[0].Version)
		}
	}
}

func TestStreamReadEndsAtTheLastVersionOfItsStart(t *testing.T) {
	store := buildtest.NewStore(t, "hq", time.Now)
	appendEvents(t, store, 10)
	readCount := 0
	for page, err := range api.ReadStreamPages(t.Context(), store, api.ReadStreamRequest{Stream: copiedStream, Limit: 4}) {
		require.NoError(t, err)
		require.EqualValues(t, 9, page.LastVersion)
		readCount += len(page.Events)
		appendEvents(t, store, len(page.Events))
	}
	require.Equal(t, 10, readCount)
}
