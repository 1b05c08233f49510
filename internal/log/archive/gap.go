package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// A repaired catalog starts with a page of entries of these two levels, which are above those that extendPage creates.
// Every later page repeats them.
const (
	// lostCatalogLevel is that of a Gap. If the store has the page of its Key, as format version 2 allowed, that finds the events.
	lostCatalogLevel = math.MaxUint8 - 1
	// keptCatalogLevel is that of consecutive segments, which the page of its Key finds.
	keptCatalogLevel = lostCatalogLevel - 1
)

// Gap is a range that the nodes have deleted, and that the archive has lost. It ends with a block, and only that of AppendGap can start within one.
type Gap struct{ After, End event.Mark }

// Contains reports whether position is in the gap.
func (g Gap) Contains(position api.Position) bool {
	return g.After.Position < position && position <= g.End.Position
}

// GapError is the error of a read of a position in a Gap.
type GapError struct{ Gap }

func (e *GapError) Error() string {
	return fmt.Sprintf("%s: positions %d to %d", event.LostMessage, e.After.Position+1, e.End.Position)
}

func newKeptEntry(lastKey string, after, end event.Mark) Entry {
	return Entry{SegmentInfo: indexedlog.SegmentInfo{Segment: indexedlog.Segment{After: after, End: end}}, Key: lastKey, level: keptCatalogLevel}
}

// newLostEntry returns an entry whose key names no object.
func (w *Writer) newLostEntry(gap Gap) Entry {
	return Entry{SegmentInfo: indexedlog.SegmentInfo{Segment: indexedlog.Segment(gap)}, Key: w.directory + segmentsDirectory + "lost", level: lostCatalogLevel}
}

// loadLostPage is loadPage for an entry of lostCatalogLevel.
func (r *Reader) loadLostPage(entry Entry) ([]Entry, error) {
	page, err := r.loadPage(entry.Key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, &GapError{Gap{After: entry.After, End: entry.End}}
	}
	return page, err
}

// ListGaps returns the gaps of catalog in ascending order.
func (r *Reader) ListGaps(catalog Catalog) (gaps []Gap, _ error) {
	page, err := r.loadPage(catalog.lastKey)
	for _, entry := range page {
		if entry.level != lostCatalogLevel {
			continue
		}
		_, err := r.loadLostPage(entry)
		if lost, isGap := errors.AsType[*GapError](err); isGap {
			gaps = append(gaps, lost.Gap)
		} else if err != nil {
			return nil, err
		}
	}
	return gaps, err
}

// CheckNothingLost returns an error if the store is unreachable, or if catalog has a gap before position end.
func (r *Reader) CheckNothingLost(catalog Catalog, end api.Position) error {
	gaps, err := r.ListGaps(catalog)
	if len(gaps) > 0 && gaps[0].After.Position < end {
		return &GapError{gaps[0]}
	}
	return err
}

// ListGaps returns the gaps of the log with name in the result of Archive.
func (w *Writer) ListGaps(name string) []Gap { return w.gaps[name] }

// AppendGap uploads the log with name up to gap.After, and returns its catalog with gap, which follows the end of the log.
// It must follow a successful Archive. The manifest does not get that catalog, so it has no effect unless the realm records it.
func (w *Writer) AppendGap(ctx context.Context, snapshot Snapshot, name string, gap Gap) (Catalog, error) {
	if !w.hasEpoch {
		return Catalog{}, errors.New("the last upload has failed")
	}
	// The next epoch inherits the catalog that the realm has recorded.
	w.hasEpoch = false
	upload := &logUpload{Writer: w, source: Source{Name: name}, age: snapshot.Age, log: FindLog(w.committed.logs, name)}
	upload.scan = &segmentScan{last: gap.After.Position}
	if index := slices.IndexFunc(snapshot.Sources, func(source Source) bool { return source.Name == name }); index >= 0 {
		upload.source = snapshot.Sources[index]
	}
	if upload.log.Catalog.End.Position < gap.After.Position {
		if err := upload.uploadSegment(ctx); err != nil {
			return Catalog{}, err
		}
	}
	catalog := upload.log.Catalog
	if catalog.End != gap.After {
		return Catalog{}, fmt.Errorf("%w: the catalog of log %s ends at %v, expected %v", eventlog.ErrChainMismatch, name, catalog.End, gap.After)
	}
	page, err := w.config.Reader.loadPage(catalog.lastKey)
	if err != nil {
		return Catalog{}, err
	}
	if index := slices.IndexFunc(page, func(entry Entry) bool { return entry.level < keptCatalogLevel }); index >= 0 {
		page = append(page[:index:index], newKeptEntry(catalog.lastKey, page[index].After, catalog.End))
	}
	upload.source.Inherited = catalog
	if err := upload.storeRepairedPage(ctx, append(slices.Clip(page), w.newLostEntry(gap))); err != nil {
		return Catalog{}, err
	}
	if err := w.checkUploadsStored(ctx, []*logUpload{upload}); err != nil {
		return Catalog{}, err
	}
	// A manifest with this sequence keeps Clean from deleting the new objects.
	return upload.log.Catalog, w.commitManifest(ctx, w.committed)
}
