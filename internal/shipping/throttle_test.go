package shipping

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/shipping/plan"
)

func TestTransfersWithDifferentReadSizesGetEqualShares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 30
		ctx, cancel := context.WithCancel(t.Context())
		throttle, readSizes, totals := newThrottle(), []int{turnBytes / 16, turnBytes * 3 / 4, turnBytes}, make([]int, 3)
		var hasBacklog atomic.Bool
		hasBacklog.Store(true)
		var transfers sync.WaitGroup
		for index, byteCount := range readSizes {
			transfers.Go(func() {
				for pace := throttle.newPace(turnBytes, &hasBacklog); pace(ctx, byteCount) == nil; {
					totals[index] += byteCount
				}
			})
		}
		time.Sleep(seconds * time.Second)
		transferCount := throttle.countTransfers(time.Now())
		cancel()
		transfers.Wait()
		require.Equal(t, len(readSizes), transferCount)
		require.Zero(t, throttle.countTransfers(time.Now().Add(activityTime)))
		for _, total := range totals {
			require.InEpsilon(t, seconds*plan.MinCatchUpRate/len(totals), total, 0.02)
		}
	})
}

// newBacklogPace returns the pace function of a transfer with a backlog, on a throttle at bytesPerSecond.
func newBacklogPace(bytesPerSecond float64) (*throttle, func(context.Context, int) error) {
	throttle, hasBacklog := newThrottle(), new(atomic.Bool)
	throttle.setRate(bytesPerSecond)
	hasBacklog.Store(true)
	return throttle, throttle.newPace(turnBytes, hasBacklog)
}

func TestTransferReachesTheRateAlthoughTimersFireLate(t *testing.T) {
	const timerDelay = time.Millisecond
	for _, bytesPerSecond := range []float64{1 << 20, plan.MinCatchUpRate, 100 << 20, 400 << 20} {
		synctest.Test(t, func(t *testing.T) {
			_, pace := newBacklogPace(bytesPerSecond)
			start, totalBytes := time.Now(), 0.0
			for ; time.Since(start) < 10*time.Second; totalBytes += turnBytes {
				calledAt := time.Now()
				require.NoError(t, pace(t.Context(), turnBytes))
				if hasWaited := time.Since(calledAt) > 0; hasWaited {
					time.Sleep(timerDelay)
				}
			}
			require.InEpsilon(t, bytesPerSecond, totalBytes/time.Since(start).Seconds(), 0.02)
		})
	}
}

func TestBurstAfterAPauseFollowsTheCurrentRate(t *testing.T) {
	for bytesPerSecond, expectedBytes := range map[float64]int{1 << 20: 64 << 10, 50 << 20: 256 << 10, 2000 << 20: 512 << 10} {
		synctest.Test(t, func(t *testing.T) {
			throttle, pace := newBacklogPace(4000 << 20)
			time.Sleep(time.Minute)
			throttle.setRate(bytesPerSecond)
			// The last turn of the loop is the first one that waits.
			burstBytes := -turnBytes
			for start := time.Now(); time.Since(start) == 0; burstBytes += turnBytes {
				require.NoError(t, pace(t.Context(), turnBytes))
			}
			require.Equal(t, expectedBytes, burstBytes)
		})
	}
}

func TestWaitingTransferNoticesAHigherRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle, pace := newBacklogPace(1)
		start := time.Now()
		time.AfterFunc(time.Second, func() { throttle.setRate(1 << 30) })
		require.NoError(t, pace(t.Context(), minBurstBytes+turnBytes))
		require.WithinRange(t, time.Now(), start.Add(time.Second), start.Add(time.Second+rateCheckInterval))
	})
}
