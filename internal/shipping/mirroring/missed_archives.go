package mirroring

import (
	"context"
	"errors"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// A standby passes through the histories of an origin in the order in which its primary did. It copies the rest of an
// archived one into its current mirror, and then meets the fork, which it resolves. So it has the same fork archives.

var (
	// errNoMissedArchive answers a machine.ArchiveQuery without a result. Only its text crosses a link.
	errNoMissedArchive = errors.New("no fork archive continues that copy")
	// errArchiveUncommitted delays the fork, because a resolution keeps only the events up to the watermark.
	errArchiveUncommitted = errors.New("the copy of a fork archive awaits its watermark")
)

// ResolveArchiveQuery returns the source with which a primary answers query.
func ResolveArchiveQuery(view *machine.View, query machine.ArchiveQuery) (transfer.Source, store.Lineage, error) {
	missed, err := view.FindMissedArchive(query)
	if err == nil && missed == nil {
		err = errNoMissedArchive
	}
	if err != nil {
		return transfer.Source{}, nil, err
	}
	return transfer.Source{Log: missed.Events, Limit: func() (api.Position, <-chan struct{}) { return missed.End.Position, nil }}, missed.Lineage, nil
}

// fetchMissedArchive returns nil once the mirror may continue with the current history of its origin.
func (w *writer) fetchMissedArchive(ctx context.Context, attempt replica.Attempt) error {
	if !w.set.config.Policy.IsStandbyCopy(w.Origin) || attempt.FindLinkFormat(w.set.config.LoadView()) < format.V4 {
		return nil
	}
	end, err := attempt.Log.MarkAt(attempt.Log.End())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := w.set.openLinkTransfer(ctx, attempt.Source, nil)
	if err != nil {
		return err
	}
	options := w.completeOptions(ctx, attempt, background.CatchUp, transfer.FetchOptions{VerifyChain: true})
	recordProgress, isComplete := options.OnProgress, false
	options.OnProgress = func(sinkEnd, sourceEnd api.Position) {
		recordProgress(sinkEnd, sourceEnd)
		if sinkEnd == sourceEnd {
			isComplete = true
			cancel()
		}
	}
	err = transfer.Fetch(ctx, conn, w.set.store.View().NewArchiveQuery(w.Origin, end).Encode(), w.newSink(attempt), options)
	switch {
	case isComplete && replica.ReadOrigin(w.set.store, w.Origin).Watermark.Position < attempt.Log.End():
		return errArchiveUncommitted
	case isComplete || err == nil || strings.Contains(err.Error(), errNoMissedArchive.Error()):
		return nil
	}
	// A conflict with an archive is no fork of the origin.
	return errors.New(err.Error())
}
