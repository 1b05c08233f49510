package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

// grantedStore reports the read grants of its user.
type grantedStore struct {
	api.Store
	readPrefixes atomic.Pointer[[]string]
}

func (s *grantedStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	status.ReadPrefixes = *s.readPrefixes.Load()
	return status, err
}

func TestConsumerPassesNoEventThatItsUserCanNoLongerRead(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		f.appendReadings("a", "b")
		request := selectReadings()
		request.Filter.StreamPrefix = "hq/s"
		store := &grantedStore{Store: f.store}
		openConsumer := func(readPrefixes ...string) (*client.Consumer, error) {
			store.readPrefixes.Store(&readPrefixes)
			return client.OpenConsumer(t.Context(), store, "warehouse", request)
		}
		consumer, err := openConsumer("hq/consumer/", "hq/other", "hq/sensor", "hq/stock")
		require.NoError(t, err)
		events := f.openConsumer(request).events
		consumer.Acknowledge(events[0])
		time.Sleep(time.Minute)
		store.readPrefixes.Store(&[]string{"hq/consumer/", "hq/sensor"})
		consumer.Acknowledge(events[1])
		require.Equal(t, api.CodePermissionDenied, api.CodeOf(consumer.Close()))

		_, err = openConsumer("hq/consumer/", "hq/sensor")
		require.ErrorContains(t, err, `"hq/stock"`)
		// The selection never included hq/other.
		consumer, err = openConsumer("hq/consumer/", "hq/sensor", "hq/stock")
		require.NoError(t, err)
		require.NoError(t, consumer.Close())
		require.Equal(t, []string{"b"}, f.openConsumer(request).eventIDs)
	})
}

func TestQuietFollowerStopsWhenItsUserLosesASelectedGrant(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		store := &grantedStore{Store: f.store}
		store.readPrefixes.Store(&[]string{"hq/consumer/", "hq/order/", "hq/stock/"})
		consumer, err := client.OpenConsumer(t.Context(), store, "warehouse", api.ReadEventsRequest{Wait: true, Filter: api.Filter{StreamPrefix: "h*/stock/"}})
		require.NoError(t, err)
		defer consumer.Close()
		readError := make(chan error, 1)
		go func() {
			for _, err := range consumer.ReadPages(t.Context()) {
				if err != nil {
					readError <- err
				}
			}
		}()
		for expectedCount, remaining := range []string{"hq/stock/", "hq/order/"} {
			store.readPrefixes.Store(&[]string{"hq/consumer/", remaining})
			time.Sleep(time.Minute)
			require.Len(t, readError, expectedCount)
		}
		require.Equal(t, api.CodePermissionDenied, api.CodeOf(<-readError))
	})
}
