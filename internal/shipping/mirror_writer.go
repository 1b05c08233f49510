package shipping

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/storage"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/transfer"
)

const (
	// maxWindowBytes covers 50 Mbit/s at 600 ms, and bounds the memory of a link's transfer.
	maxWindowBytes = 5 << 20
	minRetryDelay  = 100 * time.Millisecond
	maxRetryDelay  = 2 * time.Second
	// persistentFailures is the count of failures without progress that is worth a warning.
	persistentFailures = 5
)

// mirrorWriter is the only goroutine that changes the log of its mirror.
type mirrorWriter struct {
	*mirror
	// failures and forks count the failed attempts since the log or its watermark last differed from progress.
	failures, forks int
	progress        [2]api.Position
	// discard asks the next attempt to drop the unverified end of the log.
	discard bool
}

func (w *mirrorWriter) run(ctx context.Context) {
	for ctx.Err() == nil {
		attemptCtx, cancel := context.WithCancel(ctx)
		w.mutex.Lock()
		source := w.source
		w.interrupt = cancel
		w.mutex.Unlock()
		w.runAttempt(attemptCtx, source)
		cancel()
	}
}

func (w *mirrorWriter) runAttempt(ctx context.Context, source plan.Source) {
	log, origin, err := w.reconcileLog(w.discard)
	if w.discard = false; err != nil {
		if notify.Sleep(ctx, maxRetryDelay) == nil {
			slog.Warn("cannot open a mirror; retrying", "origin", w.origin, "error", err)
		}
		return
	}
	var lineage store.Lineage
	switch {
	case source.IsLink():
		lineage, err = w.fetchFromLink(ctx, source.Link, log, origin)
	case source.Peer != "":
		err = w.fetchFromPeer(ctx, source.Peer, log)
	default:
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		return
	}
	if progress := [2]api.Position{log.End(), origin.Watermark.Position}; progress != w.progress {
		w.progress, w.failures, w.forks = progress, 0, 0
	}
	if fork, isFork := errors.AsType[*transfer.ForkError](err); isFork {
		w.handleFork(ctx, origin.Generation, source, fork, lineage)
	}
	delay := min(minRetryDelay<<min(w.failures, persistentFailures), maxRetryDelay)
	if w.failures++; w.failures == persistentFailures {
		slog.Warn("cannot copy a mirror; retrying", "origin", w.origin, "source", describeSource(source), "error", err)
	}
	w.avoidSource(source, delay)
}

func (w *mirrorWriter) fetchFromLink(ctx context.Context, id plan.LinkID, log *storage.Log, origin store.Origin) (store.Lineage, error) {
	conn, err := w.shipper.links.openTransfer(id, origin)
	if err != nil {
		return nil, err
	}
	throttle := w.shipper.throttle
	err = w.fetchLog(ctx, conn, log, transfer.FetchOptions{VerifyChain: true, Pace: throttle.newPace(throttle.receiving, &w.hasBacklog)})
	return conn.lineage, err
}

func (w *mirrorWriter) fetchFromPeer(ctx context.Context, name string, log *storage.Log) error {
	conn, err := w.shipper.peers.dialPeer(ctx, name, store.TransferChannel)
	if err != nil {
		return err
	}
	pace := w.shipper.throttle.newPace(w.shipper.throttle.receiving, &w.hasBacklog)
	return w.fetchLog(ctx, conn, log, transfer.FetchOptions{
		// What comes from a link has been paced there. Only a rebuild needs a limit of its own.
		Pace: func(ctx context.Context, byteCount int) error {
			if w.shipper.view.Load().Local.Whole {
				return nil
			}
			return pace(ctx, byteCount)
		},
	})
}

func (w *mirrorWriter) fetchLog(ctx context.Context, conn io.ReadWriteCloser, log *storage.Log, options transfer.FetchOptions) error {
	sink := &limitedSink{Sink: log, cores: w.shipper.throttle.cores, hasBacklog: &w.hasBacklog}
	defer sink.releaseCore()
	options.MaxWindowBytes = maxWindowBytes
	options.OnProgress = func(_, _ api.Position) {
		sink.releaseCore()
		w.requestSync()
	}
	return transfer.Fetch(ctx, conn, w.origin, sink, options)
}

func (w *mirrorWriter) handleFork(ctx context.Context, generation uint64, source plan.Source, fork *transfer.ForkError, lineage store.Lineage) {
	origin := w.shipper.readOrigin(w.origin)
	if origin.Generation != generation {
		return
	}
	w.forks++
	response := w.shipper.view.Load().JudgeFork(convertOrigin(origin), source, min(fork.Local.Position, fork.Remote.Position), w.forks)
	w.discard = response == plan.ForkTruncate
	if response != plan.ForkCommit || origin.Fork != "" {
		return
	}
	description := fmt.Sprintf("%s has another history of realm %s: its position and chain hash are %s, the mirror's are %s", describeSource(source), w.origin, fork.Remote, fork.Local)
	if w.shipper.store.CommitFork(ctx, w.origin, generation, description, lineage) == nil {
		slog.Error("mirror stopped at a fork", "origin", w.origin, "description", description)
	}
}

func describeSource(source plan.Source) string {
	if source.IsLink() {
		return "realm " + source.Link.Realm
	}
	return "node " + source.Peer
}
