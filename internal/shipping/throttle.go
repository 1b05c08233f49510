package shipping

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

const (
	// Each transfer has this allowance of its own, so an origin that is current
	// never waits for those that are catching up.
	liveBytesPerSecond = 256 << 10
	liveBurstBytes     = 512 << 10
	// turnBytes is the unit in which transfers share the rate. A larger read or write takes several turns.
	// A turn is worth sentTurnBytes to a sender, which neither decodes nor writes.
	turnBytes     = 32 << 10
	sentTurnBytes = 4 * turnBytes
	// The burst makes up for a timer that fires late. It is burstTime of the rate, within these bounds.
	burstTime     = 5 * time.Millisecond
	minBurstBytes = 2 * turnBytes
	maxBurstBytes = 512 << 10
	// activityTime is how long a transfer keeps its share of the rate after a turn.
	activityTime = 300 * time.Millisecond
	// rateCheckInterval bounds how long a waiting transfer ignores a change of the rate.
	rateCheckInterval = 50 * time.Millisecond
)

// throttle applies the rate of a plan.Pacer to the transfers of a node. Waiters
// are served in order, so the transfers that could go faster get equal shares.
type throttle struct {
	limiter *rate.Limiter
	// firstWaiter admits one transfer to limiter. Reservations in limiter would outlast a change of the rate.
	firstWaiter *semaphore.Weighted
	// pacedBytes counts turnBytes for each turn.
	pacedBytes atomic.Uint64
	// activeUntil maps the allowance of each transfer that takes turns to the end of its activity.
	activeUntil sync.Map
	// cores has an element for each transfer that is storing a backlog. Some cores
	// stay free: with none, Go polls the network only every 10 ms, and each step of
	// a live append waits that long. Feedback on the rate is too slow to prevent it.
	cores chan struct{}
}

func newThrottle() *throttle {
	return &throttle{
		limiter: rate.NewLimiter(plan.MinCatchUpRate, minBurstBytes), firstWaiter: semaphore.NewWeighted(1),
		cores: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
	}
}

func (t *throttle) setRate(bytesPerSecond float64) {
	t.limiter.SetLimit(rate.Limit(bytesPerSecond))
	t.limiter.SetBurst(int(min(max(bytesPerSecond*burstTime.Seconds(), minBurstBytes), maxBurstBytes)))
}

// countTransfers returns the count of transfers that are catching up.
func (t *throttle) countTransfers(now time.Time) (count int) {
	for allowance, until := range t.activeUntil.Range {
		if now.Before(until.(time.Time)) {
			count++
		} else {
			t.activeUntil.CompareAndDelete(allowance, until)
		}
	}
	return count
}

// newPace returns the Pace option of one transfer, which gets bytesPerTurn in
// each turn. It has no allowance of its own while hasBacklog is set.
func (t *throttle) newPace(bytesPerTurn int, hasBacklog *atomic.Bool) func(context.Context, int) error {
	allowance := rate.NewLimiter(liveBytesPerSecond, liveBurstBytes)
	// unusedBytes is the rest of the last turn. Whole turns keep the shares independent of the sizes of reads.
	unusedBytes := 0
	return func(ctx context.Context, byteCount int) error {
		// A backlog empties the allowance, or the last events of all origins would arrive unpaced.
		if allowance.AllowN(time.Now(), byteCount) && !hasBacklog.Load() {
			return nil
		}
		for unusedBytes -= byteCount; unusedBytes < 0; unusedBytes += bytesPerTurn {
			t.activeUntil.Store(allowance, time.Now().Add(rate.InfDuration))
			err := t.waitForTurn(ctx)
			if t.activeUntil.Store(allowance, time.Now().Add(activityTime)); err != nil {
				return err
			}
			t.pacedBytes.Add(turnBytes)
		}
		return nil
	}
}

func (t *throttle) waitForTurn(ctx context.Context) error {
	if err := t.firstWaiter.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.firstWaiter.Release(1)
	for !t.limiter.AllowN(time.Now(), turnBytes) {
		delay := time.Duration((turnBytes + 1 - t.limiter.Tokens()) / float64(t.limiter.Limit()) * float64(time.Second))
		if err := notify.Sleep(ctx, min(delay, rateCheckInterval)); err != nil {
			return err
		}
	}
	return nil
}
