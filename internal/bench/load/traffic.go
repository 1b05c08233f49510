package load

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
)

// Bounds of what open-loop traffic has in flight. An append that is due beyond them counts as failed.
const (
	// maxOpenLoopAppends exceeds what a node admits, so that overload reaches it.
	maxOpenLoopAppends = 100_000
	maxOpenLoopBytes   = 512 << 20
)

// maxDispatcherRate is the appends per second that one goroutine hands to their senders without lag.
const maxDispatcherRate = 100_000

// Traffic is a running load of single-event appends.
type Traffic struct {
	// Completions receives every append when it ends, for a time series.
	Completions Recorder

	writer         *Writer
	abort          context.CancelCauseFunc
	stoppedAt      atomic.Pointer[time.Time]
	maxDispatchLag atomic.Int64
	senders        sync.WaitGroup
	phase          atomic.Pointer[Phase]

	gapMutex       sync.Mutex
	acknowledgedAt time.Time
	longestGap     time.Duration
}

// scheduleAppend selects the phase by dueAt, which is in the past if the dispatcher lags.
func (t *Traffic) scheduleAppend(dueAt time.Time) scheduledAppend {
	current := t.phase.Load()
	for current.previous != nil && dueAt.Before(current.startedAt) {
		current = current.previous
	}
	return scheduledAppend{dueAt: dueAt, phase: current}
}

// scheduledAppend is an append that is due.
type scheduledAppend struct {
	dueAt time.Time
	phase *Phase
	// driver is set in an open loop, whose few senders must use all drivers in turn.
	driver Driver
}

func (w *Writer) newTraffic(abort context.CancelCauseFunc) *Traffic {
	traffic := &Traffic{writer: w, abort: abort, acknowledgedAt: time.Now()}
	traffic.StartPhase()
	return traffic
}

// StartClosedLoop keeps concurrency appends in flight until Stop. It calls abort
// with a wrong answer or any other fatal error. It records phases only.
func (w *Writer) StartClosedLoop(ctx context.Context, abort context.CancelCauseFunc, concurrency int) *Traffic {
	traffic := w.newTraffic(abort)
	for range concurrency {
		session := w.newSession()
		traffic.senders.Go(func() {
			// A context per sender keeps their selects from contending for one channel's lock.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			for traffic.stoppedAt.Load() == nil && ctx.Err() == nil {
				traffic.sendAppend(ctx, session, traffic.scheduleAppend(time.Now()))
			}
		})
	}
	return traffic
}

// StartOpenLoop sends appendsPerSecond appends on a fixed schedule until Stop,
// whether or not earlier ones have ended, and measures latency from the scheduled
// time. A rate of 0 sends nothing. The parameter abort is as in StartClosedLoop.
func (w *Writer) StartOpenLoop(ctx context.Context, abort context.CancelCauseFunc, appendsPerSecond float64) *Traffic {
	traffic := w.newTraffic(abort)
	dispatcherCount := math.Ceil(appendsPerSecond / maxDispatcherRate)
	for range int(dispatcherCount) {
		interval := time.Duration(dispatcherCount * float64(time.Second) / appendsPerSecond)
		senderCount := min(maxOpenLoopAppends, maxOpenLoopBytes/w.workload.estimatePayloadBytes()) / int(dispatcherCount)
		traffic.senders.Go(func() {
			if err := traffic.dispatchAppends(ctx, interval, senderCount); err != nil {
				abort(err)
			}
		})
	}
	return traffic
}

func (t *Traffic) dispatchAppends(ctx context.Context, interval time.Duration, spareSenderCount int) error {
	dueAt, driverIndex := time.Now(), rand.IntN(len(t.writer.drivers))
	ticker, err := newPreciseTicker(interval)
	if err != nil {
		return err
	}
	defer ticker.close()
	idleSenders := make(chan scheduledAppend)
	defer close(idleSenders)
	for ctx.Err() == nil {
		now := time.Now()
		t.recordDispatchLag(now.Sub(dueAt))
		for ; !dueAt.After(now) && !t.isStoppedBefore(dueAt); dueAt = dueAt.Add(interval) {
			next := t.scheduleAppend(dueAt)
			driverIndex = (driverIndex + 1) % len(t.writer.drivers)
			next.driver = t.writer.drivers[driverIndex]
			select {
			case idleSenders <- next:
				continue
			default:
			}
			if spareSenderCount == 0 {
				next.phase.recordUnsent(now.Sub(dueAt))
				t.Completions.Record(0, false)
				continue
			}
			spareSenderCount--
			t.startSender(ctx, next, idleSenders)
		}
		if t.isStoppedBefore(dueAt) {
			break
		}
		if err := ticker.waitForTick(); err != nil {
			return err
		}
	}
	return nil
}

func (t *Traffic) recordDispatchLag(lag time.Duration) {
	for highest := t.maxDispatchLag.Load(); int64(lag) > highest && !t.maxDispatchLag.CompareAndSwap(highest, int64(lag)); {
		highest = t.maxDispatchLag.Load()
	}
}

func (t *Traffic) isStoppedBefore(dueAt time.Time) bool {
	stoppedAt := t.stoppedAt.Load()
	return stoppedAt != nil && stoppedAt.Before(dueAt)
}

func (t *Traffic) startSender(ctx context.Context, first scheduledAppend, later <-chan scheduledAppend) {
	t.senders.Go(func() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		session := t.writer.newSession()
		for next, isOpen := first, true; isOpen; next, isOpen = <-later {
			session.driver = next.driver
			latency, isAcknowledged := t.sendAppend(ctx, session, next)
			t.Completions.Record(latency, isAcknowledged)
			if isAcknowledged {
				t.recordAcknowledgement(next.dueAt.Add(latency))
			}
		}
	})
}

func (t *Traffic) sendAppend(ctx context.Context, session *session, next scheduledAppend) (latency time.Duration, isAcknowledged bool) {
	refusal, err := session.appendEvent(ctx, next.dueAt)
	if err != nil {
		t.abort(err)
		refusal = api.AsError(err, api.CodeInternal)
	}
	latency = time.Since(next.dueAt)
	next.phase.recordAppend(latency, refusal)
	return latency, refusal == nil
}

func (t *Traffic) recordAcknowledgement(now time.Time) {
	t.gapMutex.Lock()
	defer t.gapMutex.Unlock()
	if gap := now.Sub(t.acknowledgedAt); gap > 0 {
		t.longestGap, t.acknowledgedAt = max(t.longestGap, gap), now
	}
}

// TakeLongestGap returns the longest time without an acknowledgement, ended or not, since its previous call.
func (t *Traffic) TakeLongestGap() time.Duration {
	t.gapMutex.Lock()
	defer t.gapMutex.Unlock()
	gap := max(t.longestGap, time.Since(t.acknowledgedAt))
	t.longestGap = 0
	return gap
}

// StartPhase returns a recorder for the appends that are due from now until the
// next call, however late they end. It is complete after Stop.
func (t *Traffic) StartPhase() *Recorder { return &t.StartDetailedPhase().Recorder }

// StartDetailedPhase is StartPhase with a summary for each outcome.
func (t *Traffic) StartDetailedPhase() *Phase {
	next := &Phase{startedAt: time.Now(), previous: t.phase.Load()}
	t.phase.Store(next)
	return next
}

// MaxDispatchLag returns how far the open loop has been behind its schedule. Latencies include this lag.
func (t *Traffic) MaxDispatchLag() time.Duration { return time.Duration(t.maxDispatchLag.Load()) }

// Stop ends the schedule and waits for the outcomes of all appends that were due.
func (t *Traffic) Stop() {
	t.stoppedAt.CompareAndSwap(nil, new(time.Now()))
	t.senders.Wait()
}
