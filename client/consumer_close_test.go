package client_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

func TestCloseSavesTheCursorAndTheScanInOneEvent(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		f.appendReadings("a", "b")
		for index := range 100 {
			_, err := f.store.Append(t.Context(), api.StreamAppend{Stream: "hq/other", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: fmt.Sprint(index), Type: "Other"}}})
			require.NoError(t, err)
		}
		predecessor := f.openConsumer(selectReadings())
		predecessor.Acknowledge(predecessor.events[0])
		// The saver now pauses, so that Close finds the second acknowledgement unsaved.
		synctest.Wait()
		successor := f.openConsumer(selectReadings())
		predecessor.Acknowledge(predecessor.events[1])
		require.NoError(t, predecessor.Close())

		restarted, err := client.OpenConsumer(t.Context(), trimmedStore{f.store, 100}, "warehouse", selectReadings())
		require.NoError(t, err)
		for _, err := range restarted.ReadPages(t.Context()) {
			require.NoError(t, err)
		}
		require.NoError(t, restarted.Close())
		successor.Acknowledge(successor.events[0])
		require.NoError(t, successor.Close())
	})
}
