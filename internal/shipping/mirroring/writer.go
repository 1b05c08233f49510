package mirroring

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// MaxWindowBytes covers 50 Mbit/s at 600 ms, and bounds the memory of a link's transfer.
const MaxWindowBytes = 5 << 20

// A live batch costs about the same whatever its size, so a realm with many origins asks them for fewer.
// Up to 300 origins the result is below the senders' own delay. See journal/live-path.md.
const (
	tailDelayStep       = 40 * time.Millisecond
	originsPerDelayStep = 100
	maxTailDelay        = 400 * time.Millisecond
)

func (s *Set) computeTailDelay() time.Duration {
	return min(tailDelayStep*time.Duration(s.countMirrors()/originsPerDelayStep), maxTailDelay)
}

// computePeerDelay lets a peer pass on several blocks of a backlog with each read and write. Live events are not delayed twice.
func (m *Mirror) computePeerDelay() time.Duration {
	if !m.HasBacklog.Load() {
		return 0
	}
	return m.set.computeTailDelay()
}

// minCriticalOrigins is the count of origins from which transfers use background.CriticalTransfer.
const minCriticalOrigins = 100

// classSelector selects the class of the steps of one transfer. The long backlogs end a catch-up,
// so they go first until their end, as do live tails. See journal/live-path.md. It is safe for concurrent use.
type classSelector struct {
	usualClass background.Class
	isLong     atomic.Bool
}

func (s *classSelector) selectClass(originCount int, hasBacklog bool, remainingCount api.Position) background.Class {
	isLong := hasBacklog && (s.isLong.Load() || remainingCount >= minLongBacklog)
	s.isLong.Store(isLong)
	if originCount >= minCriticalOrigins && (isLong || !hasBacklog) {
		return background.CriticalTransfer
	}
	return s.usualClass
}

// writer is the only goroutine that changes the log of its mirror.
type writer struct{ *Mirror }

// run returns once the mirror has no source.
func (w *writer) run(ctx context.Context) {
	for hasSource := true; hasSource && ctx.Err() == nil; {
		attemptCtx, cancel := context.WithCancel(ctx)
		w.cancelAttempt.Store(&cancel)
		hasSource = w.runAttempt(attemptCtx)
		cancel()
	}
}

// runAttempt returns false if no further attempt is due.
func (w *writer) runAttempt(ctx context.Context) (shouldRepeat bool) {
	attempt, err := w.StartAttempt()
	w.requestSync()
	w.markChanged()
	if err != nil {
		w.observeError(err)
		if notify.Sleep(ctx, replica.MaxRetryDelay) == nil {
			slog.Warn("cannot open a mirror; retrying", "origin", w.Origin, "error", err)
		}
		return true
	}
	var lineage store.Lineage
	switch source := attempt.Source; {
	case source.IsLink():
		lineage, err = w.fetchFromLink(ctx, attempt)
		if errors.As(err, new(*transfer.ForkError)) {
			// A relay may have sent its lineage before it had the conflicting history.
			lineage, err = w.fetchFromLink(ctx, attempt)
		}
	case source.Peer != "":
		options := w.completeOptions(ctx, attempt, background.Replication, transfer.FetchOptions{})
		if w.set.store.FormatVersion() >= format.V3 {
			options.ReadTailDelay = w.computePeerDelay
		}
		err = w.set.store.FetchFromPeer(ctx, source.Peer, attempt.LogName(), w.newSink(attempt), options)
	default:
		return false
	}
	w.observeError(err)
	if ctx.Err() != nil {
		return true
	}
	failure := w.FailAttempt(time.Now(), w.set.config.LoadView(), attempt, err)
	time.AfterFunc(failure.RetryDelay, w.markChanged)
	if failure.Fork != "" && w.set.store.CommitFork(ctx, w.Origin, attempt.Origin.Generation, failure.Fork, lineage) == nil {
		slog.Error("mirror stopped at a fork", "origin", w.Origin, "description", failure.Fork)
	}
	if failure.IsPersistent {
		slog.Warn("cannot copy a mirror; retrying", "origin", w.Origin, "source", attempt.Source.String(), "error", err)
	}
	return true
}

// countRemainingEvents returns how many events a link offers beyond the log of attempt.
func (w *writer) countRemainingEvents(attempt replica.Attempt) api.Position {
	end := attempt.Log.End()
	return max(end, w.set.config.LoadView().FindOfferedEnd(w.Origin)) - end
}

// newLinkOptions returns the options that do not depend on which node carries the link, and the function to call at the end of the transfer.
func (w *writer) newLinkOptions(attempt replica.Attempt) (options transfer.FetchOptions, release func()) {
	options = transfer.FetchOptions{VerifyChain: true, ReadTail: attempt.Log.Tail, LANBytes: &w.set.lanBytes, Planner: w.set.packing.planner}
	// One node of the primary sends every event of the fleet to a standby, and packing would more than double that work.
	if release = func() {}; !w.set.config.Policy.IsStandby() {
		options.MaxPackedShare, release = w.set.packing.acquireShare(w.countRemainingEvents(attempt))
	}
	if attempt.FindLinkFormat(w.set.config.LoadView()) >= format.V3 {
		options.PartialBlock, options.Codec = new(transfer.PartialBlock), eventlog.LinkCodec
		options.ReadTailDelay = w.set.computeTailDelay
	}
	return options, release
}

func (w *writer) fetchFromLink(ctx context.Context, attempt replica.Attempt) (store.Lineage, error) {
	options, release := w.newLinkOptions(attempt)
	defer release()
	if block := options.PartialBlock; block != nil {
		block.Data = w.takePartialBlock(ctx, attempt.Log.End())
		defer func() { w.savePartialBlock(block.Data, attempt.Log.End()) }()
	}
	// Another node may carry the link. If it has closed, openLinkTransfer fails.
	if carried := w.set.config.FindLink(attempt.Source.Link); carried != nil {
		options.CountOutOfOrderPackets = carried.CountOutOfOrderPackets
		if err := w.set.config.Exporter.Subscribe(&options, attempt); err != nil {
			return nil, err
		}
	}
	conn, err := w.set.openLinkTransfer(ctx, attempt.Source, func(lineage store.Lineage) error { return w.checkSource(attempt, lineage) })
	if err != nil {
		return nil, err
	}
	err = transfer.Fetch(ctx, conn, attempt.LogName(), w.newSink(attempt), w.completeOptions(ctx, attempt, background.CatchUp, options))
	if event.IsDeleted(err) || errors.Is(err, machine.ErrMirrorBehind) {
		// The source ends within the deleted prefix of the mirror, which the archive may not supply.
		if position, _ := w.set.store.View().FindReplacedPosition(w.Origin, conn.Lineage); position > 0 {
			err = &transfer.ForkError{Local: attempt.Origin.Watermark, Remote: event.Mark{Position: position}}
		}
	}
	if errors.As(err, new(*transfer.ForkError)) {
		err = cmp.Or(w.checkRelay(attempt, conn.Lineage), err)
	}
	return conn.Lineage, err
}

func (w *writer) newSink(attempt replica.Attempt) mirrorSink {
	return mirrorSink{Log: attempt.Log, mirror: w.Mirror, isFromLink: attempt.Source.IsLink()}
}

// completeOptions returns options with the settings that every source has.
func (w *writer) completeOptions(ctx context.Context, attempt replica.Attempt, class background.Class, options transfer.FetchOptions) transfer.FetchOptions {
	options.MaxWindowBytes = MaxWindowBytes
	selector := classSelector{usualClass: class}
	options.Schedule = func(step func() (int, error)) error {
		selected := selector.selectClass(w.set.countMirrors(), w.HasBacklog.Load(), w.countRemainingEvents(attempt))
		return w.set.store.Scheduler().Run(ctx, selected, step)
	}
	countedEnd := attempt.Log.End()
	if w.set.countMirrors() >= minCriticalOrigins {
		options.ScheduleCritical = func(step func() (int, error)) error {
			return w.set.store.Scheduler().Run(ctx, background.CriticalTransfer, step)
		}
	}
	options.OnProgress = func(sinkEnd, sourceEnd api.Position) {
		if attempt.Source.IsLink() && sinkEnd > countedEnd {
			w.set.linkEventCount.Add(uint64(sinkEnd - countedEnd))
			countedEnd = sinkEnd
		}
		if w.RecordProgress(&attempt, sinkEnd, sourceEnd) {
			w.markChanged()
		}
		w.requestSync()
	}
	return options
}
