package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueOneOfTwoConsumersThatOverlapForUnderASecondStops(t *testing.T) {
	runConsumerTest(t, func(t *testing.T, f consumerFixture) {
		first, err := client.OpenConsumer(t.Context(), clockedStore{f.store}, "warehouse", selectReadings())
		require.NoError(t, err)
		second, err := client.OpenConsumer(t.Context(), clockedStore{f.store}, "warehouse", selectReadings())
		require.NoError(t, err)
		first.Acknowledge(api.Event{Cursor: 1})
		require.NoError(t, first.Close())
		second.Acknowledge(api.Event{Cursor: 1})
		knownissue.ExpectFailure(t, second.Close() != nil, "a save within 1 s of a start counts as the late save of a killed predecessor")
	})
}
