package budget

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// readClassBytes is the most that reads can use of DefaultCapacity.
const readClassBytes = 256 << 20

// startTestCall returns a call on a new connection.
func startTestCall(t *testing.T, budget *Budget) (context.Context, *Client) {
	socket, _ := net.Pipe()
	owner := &Client{release: func() {}, unsent: map[*Reservation]struct{}{}, Conn: socket, budget: budget}
	ctx, endCall := StartCall(t.Context(), owner.LocalAddr())
	t.Cleanup(endCall)
	return ctx, owner
}

// readPage holds byteCount, and returns the limit of the page.
func readPage(ctx context.Context, t *testing.T, byteCount int) (granted PageLimit) {
	require.NoError(t, ReadPage(ctx, api.MaxPageEvents, func(limit PageLimit) (int, error) {
		granted = limit
		return byteCount, nil
	}))
	return granted
}

func TestPagesShrinkOnlyWhileClientsHoldMuchMemory(t *testing.T) {
	budget := New(DefaultCapacity)
	single, _ := startTestCall(t, budget)
	subscription, _ := startTestCall(t, budget)
	MarkSubscription(subscription)
	release := HoldEncodedPage(single, readClassBytes/2)
	require.Equal(t, PageLimit{api.MaxPageEvents, 1 << 20}, readPage(single, t, 0))
	require.Equal(t, PageLimit{128, 32 << 10}, readPage(subscription, t, 0))
	release()
	release()
	require.Equal(t, PageLimit{api.MaxPageEvents, api.MaxPageBytes}, readPage(single, t, 0))
	require.Equal(t, PageLimit{8192, 2 << 20}, readPage(subscription, t, 0))
	require.Zero(t, sumUsage(budget))
}

func TestWaitingReadEvictsTheOldestStalledClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startedAt := New(DefaultCapacity), time.Now()
		var owners []*Client
		for time.Since(startedAt) == 0 {
			ctx, owner := startTestCall(t, budget)
			readPage(ctx, t, 2<<20)
			owners = append(owners, owner)
			require.LessOrEqual(t, sumUsage(budget), int64(readClassBytes))
		}
		require.Equal(t, stallTimeout, time.Since(startedAt))
		require.True(t, owners[0].isClosed)
		require.False(t, owners[1].isClosed)
		for _, owner := range owners {
			require.NoError(t, owner.Close())
		}
		require.Zero(t, sumUsage(budget))
	})
}

func TestReadsInProgressQueueOthersButEvictNoClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(DefaultCapacity)
		slow, owner := startTestCall(t, budget)
		readPage(slow, t, api.MaxPageBytes)
		results := make(chan error)
		for range 100 {
			ctx, _ := startTestCall(t, budget)
			ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
			defer cancel()
			go func() {
				results <- ReadPage(ctx, 1, func(PageLimit) (int, error) { time.Sleep(2 * time.Minute); return 0, nil })
			}()
		}
		counts := map[api.Code]int{}
		for range 100 {
			counts[api.CodeOf(<-results)]++
		}
		// 27 reservations of 9 MiB fit at a time, and two rounds start before the timeout.
		require.Equal(t, map[api.Code]int{"": 54, api.CodeUnavailable: 46}, counts)
		require.False(t, owner.isClosed)
	})
}

func TestLivePagesAreDelayedOnlyBeyondTheBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, _ := startTestCall(t, New(DefaultCapacity))
		for seconds, pageCount := range []int{livePageBurst, livePagesPerSecond} {
			startedAt := time.Now()
			for range pageCount {
				PaceLivePage(ctx)
			}
			require.InDelta(t, seconds, time.Since(startedAt).Seconds(), 0.001)
		}
	})
}
