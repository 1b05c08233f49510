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
