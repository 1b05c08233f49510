package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

// Each seed interleaves the starts, saves, delayed saves and ends of several processes of one name.
func TestOnlyTheLatestProcessOfAConsumerSaves(t *testing.T) {
	const eventCount = 40
	for seed := range uint64(30) {
		runConsumerTest(t, func(t *testing.T, f consumerFixture) {
			for index := range eventCount {
				f.appendReadings(fmt.Sprint(index))
			}
			random, savedCount := rand.New(rand.NewPCG(seed, 0)), 0
			var running []*testConsumer
			var latest *testConsumer
			var commitLateSave func() error
			var isLateSaveOfLatest bool
			for range eventCount - 1 {
				index := random.IntN(len(running) + 1)
				switch action := random.IntN(4); {
				case index == len(running):
					latest, isLateSaveOfLatest = f.openConsumer(selectReadings()), false
					running = append(running, latest)
					require.Len(t, latest.events, eventCount-savedCount, "seed %d", seed)
				case commitLateSave != nil && action == 0:
					require.Equal(t, isLateSaveOfLatest, commitLateSave() == nil, "seed %d", seed)
					if commitLateSave = nil; isLateSaveOfLatest {
						savedCount++
					}
				case commitLateSave == nil && action == 1:
					commitLateSave, isLateSaveOfLatest = f.killDuringSave(running[index]), running[index] == latest
					running = append(running[:index], running[index+1:]...)
				case running[index] == latest:
					latest.acknowledgeNext()
					savedCount++
				default:
					running[index].acknowledgeNext()
					require.ErrorContains(t, running[index].Close(), "one process at a time", "seed %d", seed)
					running = append(running[:index], running[index+1:]...)
				}
			}
			require.Len(t, f.openConsumer(selectReadings()).events, eventCount-savedCount, "seed %d", seed)
		})
	}
}

func TestRefusedProcessStopsNoRunningConsumer(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		f.appendReadings("a", "b")
		running := f.openConsumer(selectReadings())
		running.acknowledgeNext()
		_, err := client.OpenConsumer(t.Context(), f.store, "warehouse", api.ReadEventsRequest{})
		require.ErrorContains(t, err, "select the same events")
		_, err = client.ResumeConsumer(t.Context(), f.store, "warehouse", selectReadings(), api.Progress{Processed: "damaged"})
		require.Equal(t, api.CodeInvalidArgument, api.CodeOf(err))
		running.acknowledgeNext()
		require.NoError(t, running.Close())
	})
}

func TestConsumerReadsOnceAndSavesOnlyDeliveredEvents(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		f.appendReadings("a", "b")
		consumer := f.openConsumer(selectReadings())
		consumer.acknowledgeNext()
		var errorCodes []api.Code
		for _, err := range consumer.ReadPages(context.Background()) {
			errorCodes = append(errorCodes, api.CodeOf(err))
		}
		require.Equal(t, []api.Code{api.CodeInvalidArgument}, errorCodes)
		consumer.Acknowledge(api.Event{Cursor: 1000})
		require.ErrorContains(t, consumer.Close(), "has not delivered")
		require.Equal(t, []string{"b"}, f.openConsumer(selectReadings()).eventIDs)
	})
}

func TestStatedProgressReplacesTheSavedCursor(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		f.appendReadings("a")
		first, err := f.store.ReadEvents(t.Context(), selectReadings())
		require.NoError(t, err)
		f.appendReadings("b", "c")
		for progress, expectedIDs := range map[api.Progress][]string{{Processed: first.Token}: {"b", "c"}, {HasNoResults: true}: {"a", "b", "c"}} {
			ahead := f.openConsumer(selectReadings())
			for range ahead.eventIDs {
				ahead.acknowledgeNext()
			}
			consumer, err := client.ResumeConsumer(t.Context(), f.store, "warehouse", selectReadings(), progress)
			require.NoError(t, err)
			require.NoError(t, consumer.Close())
			require.Equal(t, expectedIDs, f.openConsumer(selectReadings()).eventIDs, "the claim has saved the stated progress")
		}
	})
}
