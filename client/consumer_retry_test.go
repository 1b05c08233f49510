package client_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
)

func TestRepeatedReadPagesSavesNoUnacknowledgedEvent(t *testing.T) {
	// Each value is the count of events that one call of ReadPages acknowledges.
	for _, acknowledgedCounts := range [][]int{{0, 1}, {3, 1}, {4, 4}, {1, 4, 2}, {3, 0, 0}} {
		runConsumerTest(t, func(t *testing.T, f consumerFixture) {
			site, ids := buildtest.NewStore(t, "site", time.Now), []string{"a", "A", "b", "B", "c", "C"}
			f.store.AddMirror(site.Realm, true)
			for index := 0; index < len(ids); index += 2 {
				f.appendReadings(ids[index])
				_, err := site.Append(t.Context(), api.StreamAppend{Stream: "site/sensor", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: ids[index+1], Type: "Reading"}}})
				require.NoError(t, err)
				f.store.UpdateMirror(t, site)
			}
			consumer, err := client.OpenConsumer(t.Context(), f.store, "warehouse", selectReadings())
			require.NoError(t, err)
			processedCount := 0
			for _, count := range acknowledgedCounts {
				for page, err := range consumer.ReadPages(t.Context()) {
					require.NoError(t, err)
					require.Len(t, page.Events, len(ids))
					for _, event := range page.Events[:count] {
						// The last save is still due when the next call starts.
						time.Sleep(600 * time.Millisecond)
						consumer.Acknowledge(event)
					}
					break
				}
				processedCount = cmp.Or(count, processedCount)
			}
			require.NoError(t, consumer.Close())
			last, err := f.store.ReadStream(t.Context(), api.ReadStreamRequest{Stream: "hq/consumer/warehouse", Backward: true, Limit: 1})
			require.NoError(t, err)
			require.Contains(t, string(last.Events[0].Data), `"token"`)
			require.Equal(t, ids[processedCount:], f.openConsumer(selectReadings()).eventIDs, acknowledgedCounts)
		})
	}
}

func TestAcknowledgementFromAnEarlierReadPagesIsSavedWithItsToken(t *testing.T) {
	// Each value is the count of pages that one further call of ReadPages delivers before the acknowledgement.
	for _, pageCounts := range [][]int{{0}, {1}, {1, 0, 2}, {4}, {4, 1}} {
		runConsumerTest(t, func(t *testing.T, f consumerFixture) {
			f.appendReadings("a", "b", "c", "d")
			request := selectReadings()
			request.Limit = 1
			consumer, err := client.OpenConsumer(t.Context(), f.store, "warehouse", request)
			require.NoError(t, err)
			var events []api.Event
			for _, pageCount := range append([]int{4}, pageCounts...) {
				ctx, cancel := context.WithCancel(t.Context())
				if pageCount == 0 {
					cancel()
				}
				for page, err := range consumer.ReadPages(ctx) {
					require.True(t, err == nil || ctx.Err() != nil, err)
					events = append(events, page.Events...)
					if pageCount--; pageCount <= 0 {
						break
					}
				}
				cancel()
			}
			consumer.Acknowledge(events[2])
			require.NoError(t, consumer.Close())
			last, err := f.store.ReadStream(t.Context(), api.ReadStreamRequest{Stream: "hq/consumer/warehouse", Backward: true, Limit: 1})
			require.NoError(t, err)
			require.Contains(t, string(last.Events[0].Data), `"token"`, pageCounts)
			require.Equal(t, []string{"d"}, f.openConsumer(selectReadings()).eventIDs, pageCounts)
		})
	}
}
