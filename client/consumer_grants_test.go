package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

// grantedStore reports the read grants of its user.
type grantedStore struct {
	api.Store
	readPrefixes []string
}

func (s *grantedStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	status.ReadPrefixes = s.readPrefixes
	return status, err
}

func TestConsumerPassesNoEventThatItsUserCanNoLongerRead(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		f.appendReadings("a", "b")
		request := selectReadings()
		request.Filter.StreamPrefix = "hq/s"
		store := &grantedStore{Store: f.store}
		openConsumer := func(readPrefixes ...string) (*client.Consumer, error) {
			store.readPrefixes = readPrefixes
			return client.OpenConsumer(t.Context(), store, "warehouse", request)
		}
		consumer, err := openConsumer("hq/consumer/", "hq/other", "hq/sensor", "hq/stock")
		require.NoError(t, err)
		events := f.openConsumer(request).events
		consumer.Acknowledge(events[0])
		time.Sleep(time.Minute)
		store.readPrefixes = []string{"hq/consumer/", "hq/sensor"}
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
