package mirroring

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// MaxWindowBytes covers 50 Mbit/s at 600 ms, and bounds the memory of a link's transfer.
const MaxWindowBytes = 5 << 20

// writer is the only goroutine that changes the log of its mirror.
type writer struct{ *Mirror }

func (w *writer) run(ctx context.Context) {
	for ctx.Err() == nil {
		attemptCtx, cancel := context.WithCancel(ctx)
		w.cancelAttempt.Store(&cancel)
		w.runAttempt(attemptCtx)
		cancel()
	}
}

func (w *writer) runAttempt(ctx context.Context) {
	attempt, err := w.StartAttempt()
	w.requestSync()
	w.set.config.RequestStep()
	if err != nil {
		w.observeError(err)
		if notify.Sleep(ctx, replica.MaxRetryDelay) == nil {
			slog.Warn("cannot open a mirror; retrying", "origin", w.Origin, "error", err)
		}
		return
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
		err = w.set.store.FetchFromPeer(ctx, source.Peer, attempt.LogName(), w.newSink(attempt), options)
	default:
		<-ctx.Done()
	}
	w.observeError(err)
	if ctx.Err() != nil {
		return
	}
	failure := w.FailAttempt(time.Now(), w.set.config.LoadView(), attempt, err)
	time.AfterFunc(failure.RetryDelay, w.set.config.RequestStep)
	if failure.Fork != "" && w.set.store.CommitFork(ctx, w.Origin, attempt.Origin.Generation, failure.Fork, lineage) == nil {
		slog.Error("mirror stopped at a fork", "origin", w.Origin, "description", failure.Fork)
	}
	if failure.IsPersistent {
		slog.Warn("cannot copy a mirror; retrying", "origin", w.Origin, "source", attempt.Source.String(), "error", err)
	}
}

func (w *writer) fetchFromLink(ctx context.Context, attempt replica.Attempt) (store.Lineage, error) {
	options := transfer.FetchOptions{VerifyChain: true}
	// If the link has closed, openTransfer fails.
	if carried := w.set.config.FindLink(attempt.Source.Link); carried != nil {
		options.CountOutOfOrderPackets = carried.CountOutOfOrderPackets
		if carried.Format >= format.V2 {
			options.MaxPackedShare = transfer.FullShare
			options.ReadTail, options.LANBytes = attempt.Log.Tail, &w.set.lanBytes
		}
		if err := w.set.config.Exporter.Subscribe(&options, attempt, carried.Format); err != nil {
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
	return mirrorSink{Log: attempt.Log, mirror: w.Mirror}
}

// completeOptions returns options with the settings that every source has.
func (w *writer) completeOptions(ctx context.Context, attempt replica.Attempt, class background.Class, options transfer.FetchOptions) transfer.FetchOptions {
	options.MaxWindowBytes = MaxWindowBytes
	options.Schedule = func(step func() (int, error)) error { return w.set.store.Scheduler().Run(ctx, class, step) }
	options.OnProgress = func(sinkEnd, sourceEnd api.Position) {
		if w.RecordProgress(&attempt, sinkEnd, sourceEnd) {
			w.set.config.RequestStep()
		}
		w.requestSync()
	}
	return options
}
