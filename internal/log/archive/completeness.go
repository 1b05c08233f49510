package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// listingConcurrency hides the round trips for the catalog pages and pieces of many logs.
const listingConcurrency = 16

// Loss is a range of a log whose object is missing or damaged, and that is no declared Gap.
type Loss struct {
	LogName string
	eventlog.Range
	Cause error
}

func (l *Loss) Error() string {
	return fmt.Sprintf("the archive has lost the positions %d to %d of log %s: %v", l.First, l.Last, l.LogName, l.Cause)
}

// ClassifyReadError returns a *Loss if err, which a read of positions has returned, is one that a retry cannot end, and otherwise err.
func ClassifyReadError(logName string, positions eventlog.Range, err error) error {
	if isLost(err) || errors.Is(err, eventlog.ErrChainMismatch) {
		return &Loss{LogName: logName, Range: positions, Cause: err}
	}
	return err
}

// ListMissing returns the ranges of logs whose objects the store does not list. It reads only catalog pages.
func (r *Reader) ListMissing(ctx context.Context, realm string, logs []Log) ([]*Loss, error) {
	reader := r.WithEmptyCache(ctx)
	inventories, err := reader.listInventories(ctx, realm)
	if err != nil {
		return nil, err
	}
	segments, pieces := make([][]*Loss, len(logs)), make([][]*Loss, len(logs))
	var group errgroup.Group
	group.SetLimit(listingConcurrency)
	for index, log := range logs {
		group.Go(func() (err error) {
			if segments[index], err = reader.listMissingSegments(log, inventories[log.Name]); err == nil {
				pieces[index], err = reader.listMissingPieces(log)
			}
			return err
		})
	}
	err = group.Wait()
	return append(slices.Concat(segments...), slices.Concat(pieces...)...), err
}

func (r *Reader) listMissingSegments(log Log, stored inventory) (losses []*Loss, _ error) {
	err := r.visitSegments(log, eventlog.Range{First: 1, Last: log.Catalog.End.Position}, func(segment usedSegment) error {
		if !stored.contains(segment.Entry) {
			losses = append(losses, &Loss{LogName: log.Name, Range: segment.used.Range(), Cause: describeObjectError(segment.Key, fs.ErrNotExist)})
		}
		return nil
	})
	if loss, isLoss := errors.AsType[*Loss](err); isLoss {
		return append(losses, loss), nil
	}
	return losses, err
}

func (r *Reader) listMissingPieces(log Log) (losses []*Loss, _ error) {
	for index, piece := range log.pieces {
		needed := piece.Range()
		for _, later := range log.pieces[index+1:] {
			needed.Last = min(needed.Last, later.After.Position)
		}
		if needed.First > needed.Last {
			continue
		}
		isStored, err := r.store.hasObject(r.lifetime, piece.Key)
		if err != nil {
			return nil, err
		}
		if !isStored {
			losses = append(losses, &Loss{LogName: log.Name, Range: needed, Cause: describeObjectError(piece.Key, fs.ErrNotExist)})
		}
	}
	return losses, nil
}

// visitSegments calls visit for each segment of log with some of positions. A lost catalog page makes all later positions a *Loss.
func (r *Reader) visitSegments(log Log, positions eventlog.Range, visit func(usedSegment) error) error {
	for last := min(positions.Last, log.Catalog.End.Position); positions.First <= last; {
		segment, err := r.findSegmentOrGap(log.Catalog, positions.First)
		if err != nil {
			return ClassifyReadError(log.Name, eventlog.Range{First: positions.First, Last: log.Catalog.End.Position}, err)
		}
		if segment.Key != "" {
			if err := visit(segment); err != nil {
				return err
			}
		}
		positions.First = segment.used.End.Position + 1
	}
	return nil
}

// VerifyRange recomputes the chain hashes of the segments of log with some of positions. It replaces a lost
// one with the events of local, which may be nil, and returns a *Loss if it cannot.
func (r *Reader) VerifyRange(ctx context.Context, log Log, positions eventlog.Range, local *eventlog.Log, isIndexed bool) error {
	reader := r.WithEmptyCache(ctx)
	return reader.visitSegments(log, positions, func(segment usedSegment) error {
		err := describeObjectError(segment.Key, reader.verifyEvents(segment.Entry))
		if isLost(err) && local != nil {
			_, err = reader.VerifyPosition(ctx, log.Catalog, segment.used.End.Position, local, isIndexed)
		}
		return ClassifyReadError(log.Name, segment.used.Range(), err)
	})
}

// TruncateCatalog returns catalog without the segments that end after position last.
func (r *Reader) TruncateCatalog(catalog Catalog, last api.Position) (Catalog, error) {
	if last >= catalog.End.Position {
		return catalog, nil
	}
	removed, err := r.findUsedSegment(catalog, last+1)
	if err != nil || removed.used.After.Position == 0 {
		return Catalog{}, err
	}
	kept, repairedEntries, err := r.findSegmentPath(catalog, removed.used.After.Position)
	if err == nil && len(repairedEntries) > 0 {
		// The page of that segment may refer to objects that the repair has replaced.
		err = fmt.Errorf("position %d is in a repaired part of the catalog", last)
	}
	tables := slices.DeleteFunc(slices.Clone(catalog.tables), func(listed table) bool { return listed.last > kept.End.Position })
	return Catalog{End: kept.End, lastKey: kept.Key, tables: tables}, err
}
