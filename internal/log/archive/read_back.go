package archive

import (
	"context"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// FindObject returns the segment or piece of log that has position.
func (r *Reader) FindObject(log Log, position api.Position) (Entry, error) {
	if position <= log.Catalog.End.Position {
		return r.FindSegment(log.Catalog, position)
	}
	if position <= log.End().Position {
		return log.pieces[searchEntries(log.pieces, position)], nil
	}
	return Entry{}, fmt.Errorf("the latest manifest has log %s up to position %d, expected %d", log.Name, log.End().Position, position)
}

// ReadBackObject is VerifyPosition for a position in a segment or a piece of log. It does not replace a damaged piece.
func (r *Reader) ReadBackObject(ctx context.Context, log Log, position api.Position, events *eventlog.Log) (Entry, error) {
	if position <= log.Catalog.End.Position {
		return r.VerifyPosition(ctx, log.Catalog, position, events, true)
	}
	piece, err := r.FindObject(log, position)
	if err != nil {
		return Entry{}, err
	}
	return piece, describeObjectError(piece.Key, r.WithEmptyCache(ctx).verifyEvents(piece))
}
