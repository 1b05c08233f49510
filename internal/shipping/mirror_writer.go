package shipping

import (
	"context"
	"io"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/storage"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/transfer"
)

// maxWindowBytes covers 50 Mbit/s at 600 ms, and bounds the memory of a link's transfer.
const maxWindowBytes = 5 << 20

// mirrorWriter is the only goroutine that changes the log of its mirror.
type mirrorWriter struct{ *mirror }

func (w *mirrorWriter) run(ctx context.Context) {
	for ctx.Err() == nil {
		attemptCtx, cancel := context.WithCancel(ctx)
		w.cancelAttempt.Store(&cancel)
		w.runAttempt(attemptCtx)
		cancel()
	}
}

func (w *mirrorWriter) runAttempt(ctx context.Context) {
	attempt, err := w.StartAttempt()
	w.requestSync()
	w.shipper.requestStep()
	if err != nil {
		if notify.Sleep(ctx, replica.MaxRetryDelay) == nil {
			slog.Warn("cannot open a mirror; retrying", "origin", w.Origin, "error", err)
		}
		return
	}
	var lineage store.Lineage
	switch source := attempt.Source; {
	case source.IsLink():
		lineage, err = w.fetchFromLink(ctx, attempt)
	case source.Peer != "":
		err = w.fetchFromPeer(ctx, attempt)
	default:
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		return
	}
	failure := w.FailAttempt(time.Now(), w.shipper.view.Load(), attempt, err)
	time.AfterFunc(failure.RetryDelay, w.shipper.requestStep)
	if failure.Fork != "" && w.shipper.store.CommitFork(ctx, w.Origin, attempt.Origin.Generation, failure.Fork, lineage) == nil {
		slog.Error("mirror stopped at a fork", "origin", w.Origin, "description", failure.Fork)
	}
	if failure.IsPersistent {
		slog.Warn("cannot copy a mirror; retrying", "origin", w.Origin, "source", attempt.Source.String(), "error", err)
	}
}

func (w *mirrorWriter) fetchFromLink(ctx context.Context, attempt replica.Attempt) (store.Lineage, error) {
	conn, err := w.shipper.links.openTransfer(attempt.Source.Link, attempt.Origin)
	if err != nil {
		return nil, err
	}
	err = w.fetchLog(ctx, conn, attempt, transfer.FetchOptions{VerifyChain: true, Pace: w.shipper.throttle.newPace(turnBytes, &w.HasBacklog)})
	return conn.lineage, err
}

func (w *mirrorWriter) fetchFromPeer(ctx context.Context, attempt replica.Attempt) error {
	conn, err := w.shipper.peers.dialPeer(ctx, attempt.Source.Peer, store.TransferChannel)
	if err != nil {
		return err
	}
	pace := w.shipper.throttle.newPace(turnBytes, &w.HasBacklog)
	return w.fetchLog(ctx, conn, attempt, transfer.FetchOptions{
		// What comes from a link has been paced there. Only a rebuild needs a limit of its own.
		Pace: func(ctx context.Context, byteCount int) error {
			if w.shipper.view.Load().Local.Whole {
				return nil
			}
			return pace(ctx, byteCount)
		},
	})
}

func (w *mirrorWriter) fetchLog(ctx context.Context, conn io.ReadWriteCloser, attempt replica.Attempt, options transfer.FetchOptions) error {
	sink := &mirrorSink{Log: attempt.Log, mirror: w.mirror}
	defer sink.releaseCore()
	options.MaxWindowBytes = maxWindowBytes
	options.OnProgress = func(_, _ api.Position) {
		sink.releaseCore()
		w.requestSync()
	}
	return transfer.Fetch(ctx, conn, attempt.LogName(), sink, options)
}

// mirrorSink stores a backlog only while it holds one of the throttle's cores, and leaves its indexing to the backlogIndexer.
type mirrorSink struct {
	*storage.Log
	mirror    *mirror
	holdsCore bool
}

func (s *mirrorSink) AppendBlock(raw []byte, verifyChain bool) error {
	if !s.holdsCore && s.mirror.HasBacklog.Load() {
		s.mirror.shipper.throttle.cores <- struct{}{}
		s.holdsCore = true
	}
	if !s.holdsCore && s.CountUnindexed() == 0 {
		return s.Log.AppendBlock(raw, verifyChain)
	}
	defer s.mirror.shipper.indexer.addLog(s.Log)
	return s.AppendUnindexed(raw, verifyChain)
}

// releaseCore must be called before the transfer waits for more input.
func (s *mirrorSink) releaseCore() {
	if s.holdsCore {
		<-s.mirror.shipper.throttle.cores
		s.holdsCore = false
	}
}
