package shipping

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/internal/shipping/plan"
)

const (
	// Each transfer has this allowance of its own, so an origin that is current
	// never waits for those that are catching up.
	liveBytesPerSecond = 256 << 10
	liveBurstBytes     = 512 << 10
	// turnBytes is the most that one transfer gets before the others have their turn.
	turnBytes = 256 << 10
)

// throttle applies the rate of a plan.Pacer to the transfers of a node. Waiters
// are served in order, so the transfers that could go faster get equal shares.
type throttle struct {
	sending, receiving *rate.Limiter
	// pacedBytes counts the bytes beyond the transfers' own allowances.
	pacedBytes atomic.Uint64
}

func newThrottle() *throttle {
	return &throttle{sending: rate.NewLimiter(plan.MinCatchUpRate, turnBytes), receiving: rate.NewLimiter(plan.MinCatchUpRate, turnBytes)}
}

func (t *throttle) setRate(bytesPerSecond float64) {
	t.sending.SetLimit(rate.Limit(bytesPerSecond))
	t.receiving.SetLimit(rate.Limit(bytesPerSecond))
}

// newPace returns the Pace option of one transfer, which draws on shared.
func (t *throttle) newPace(shared *rate.Limiter) func(context.Context, int) error {
	allowance := rate.NewLimiter(liveBytesPerSecond, liveBurstBytes)
	return func(ctx context.Context, byteCount int) error {
		for ; byteCount > 0; byteCount -= turnBytes {
			count := min(byteCount, turnBytes)
			if allowance.AllowN(time.Now(), count) {
				continue
			}
			if err := shared.WaitN(ctx, count); err != nil {
				return err
			}
			t.pacedBytes.Add(uint64(count))
		}
		return nil
	}
}
