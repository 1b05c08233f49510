package budget

import (
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestStreamThatWaitsForMemoryIsChargedItsWindowOrDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// One client may fill half of the 128 MiB for waiting requests.
		const waitingCount = 64
		b := New(DefaultCapacity)
		connection, _ := net.Pipe()
		client := &Client{Conn: connection, budget: b, release: func() {}, hasLargeWindow: true}
		full := b.NewReservation(Result, "another client")
		require.NoError(t, full.TryReserve(int(b.classes[Result].maxBytes)))
		outcomes := make(chan error, waitingCount)
		for range waitingCount {
			go func() { outcomes <- client.ReserveForStream(t.Context(), client.NewReservation(Result), 1) }()
		}
		synctest.Wait()
		usedBytes, _, _ := b.measureClass(WaitingRequest)
		require.EqualValues(t, waitingCount*LargeWindowBytes, usedBytes)
		require.False(t, client.isClosed)

		require.Equal(t, api.CodeOverloaded, api.CodeOf(client.ReserveForStream(t.Context(), client.NewReservation(Result), 1)))
		require.True(t, client.isClosed)

		full.Release()
		for range waitingCount {
			require.NoError(t, <-outcomes)
		}
		usedBytes, _, _ = b.measureClass(WaitingRequest)
		require.Zero(t, usedBytes)
	})
}
