package shipping

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/transfer"
)

const (
	// Each transfer has this allowance of its own, so an origin that is current
	// never waits for those that are catching up.
	liveBytesPerSecond = 256 << 10
	liveBurstBytes     = 512 << 10
	// turnBytes is what one transfer gets before the others have their turn.
	turnBytes = 256 << 10
	// activityTime is how long a transfer counts as catching up after a turn.
	activityTime = 2 * time.Second
)

// throttle applies the rate of a plan.Pacer to the transfers of a node. Waiters
// are served in order, so the transfers that could go faster get equal shares.
type throttle struct {
	sending, receiving *rate.Limiter
	// pacedBytes counts the bytes beyond the transfers' own allowances.
	pacedBytes atomic.Uint64
	// activeUntil maps the allowance of each transfer that draws on a shared limiter to the end of its activity.
	activeUntil sync.Map
	// cores has an element for each transfer that is storing a backlog. Some cores
	// stay free: with none, Go polls the network only every 10 ms, and each step of
	// a live append waits that long. Feedback on the rate is too slow to prevent it.
	cores chan struct{}
}

func newThrottle() *throttle {
	return &throttle{
		sending: rate.NewLimiter(plan.MinCatchUpRate, turnBytes), receiving: rate.NewLimiter(plan.MinCatchUpRate, turnBytes),
		cores: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
	}
}

func (t *throttle) setRate(bytesPerSecond float64) {
	t.sending.SetLimit(rate.Limit(bytesPerSecond))
	t.receiving.SetLimit(rate.Limit(bytesPerSecond))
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

// newPace returns the Pace option of one transfer, which draws on shared. It has no
// allowance of its own while hasBacklog is set.
func (t *throttle) newPace(shared *rate.Limiter, hasBacklog *atomic.Bool) func(context.Context, int) error {
	allowance := rate.NewLimiter(liveBytesPerSecond, liveBurstBytes)
	// unusedBytes is the rest of the last turn. Whole turns keep the shares independent of the sizes of reads.
	unusedBytes := 0
	return func(ctx context.Context, byteCount int) error {
		// A backlog empties the allowance, or the last events of all origins would arrive unpaced.
		if allowance.AllowN(time.Now(), byteCount) && !hasBacklog.Load() {
			return nil
		}
		for unusedBytes -= byteCount; unusedBytes < 0; unusedBytes += turnBytes {
			t.activeUntil.Store(allowance, time.Now().Add(rate.InfDuration))
			err := shared.WaitN(ctx, turnBytes)
			if t.activeUntil.Store(allowance, time.Now().Add(activityTime)); err != nil {
				return err
			}
			t.pacedBytes.Add(turnBytes)
		}
		return nil
	}
}

// limitedSink stores a backlog only while it holds one of the throttle's cores.
type limitedSink struct {
	transfer.Sink
	cores      chan struct{}
	hasBacklog *atomic.Bool
	holdsCore  bool
}

func (s *limitedSink) AppendBlock(raw []byte, verifyChain bool) error {
	if !s.holdsCore && s.hasBacklog.Load() {
		s.cores <- struct{}{}
		s.holdsCore = true
	}
	return s.Sink.AppendBlock(raw, verifyChain)
}

// releaseCore must be called before the transfer waits for more input.
func (s *limitedSink) releaseCore() {
	if s.holdsCore {
		<-s.cores
		s.holdsCore = false
	}
}
