package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/objectstore"
)

// newArchiveKey is the object with which an operator lets a realm upload its logs again, to a store that has lost them.
const newArchiveKey = "new-archive"

// AcceptLossKey is the object with which an operator lets other realms delete their copies of the events that the store has lost.
const AcceptLossKey = "accept-loss"

// lostCatalogLevel is above the level of every entry of a catalog, and below that at which FindSegment starts.
const lostCatalogLevel = math.MaxUint8 - 1

// keptCatalogLevel is that of an entry for the segments that precede a lost range.
const keptCatalogLevel = lostCatalogLevel - 1

// ErrMissing refuses an empty mount point or the wrong bucket. Nodes would delete what they upload there, and lose it when the store returns.
var ErrMissing = errors.New("the store lacks what this realm has archived; mount its filesystem or correct archive.url. " +
	"If the archive is lost for good, create an empty object named " + newArchiveKey + " at that URL")

var errRemounted = errors.New("the filesystem of the store was mounted or unmounted during an upload")

// IsNewArchive reports whether an operator has declared the earlier content of the store lost.
func (r *Reader) IsNewArchive(ctx context.Context) (bool, error) {
	return r.hasObject(ctx, newArchiveKey)
}

func (r *Reader) hasObject(ctx context.Context, key string) (bool, error) {
	_, err := r.store.read(ctx, key, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// checkStore returns ErrMissing if the store lacks what the realm has archived and is no new archive. It gives next the latest
// catalogs that the store has. In a new archive, next loses its logs if the store has none of their objects.
func (w *Writer) checkStore(ctx context.Context, next *manifest, snapshot Snapshot) (isNewArchive bool, _ error) {
	lacksCommitted, err := w.revertLostCatalogs(ctx, next)
	if err != nil {
		return false, err
	}
	lacksInherited, err := w.inheritCatalogs(ctx, next, snapshot.Sources)
	if err != nil {
		return false, err
	}
	isEarlierCopy, err := w.isEarlierCopy(ctx, next.point, snapshot)
	if err != nil {
		return false, err
	}
	isEmpty, err := w.isStoreEmpty(ctx, *next, snapshot)
	if err != nil || !isEmpty && !lacksCommitted && !lacksInherited && !isEarlierCopy {
		return false, err
	}
	isNewArchive, err = w.config.Reader.IsNewArchive(ctx)
	if err == nil && !isNewArchive && snapshot.expectsArchive() {
		err = ErrMissing
	}
	if isEmpty {
		next.logs, next.point = nil, Point{}
	}
	return isNewArchive, err
}

func (s Snapshot) expectsArchive() bool { return s.ArchivedHistory != 0 || s.IsArchiveUnknown }

// isStoreEmpty reports whether the store has no events of next, nor of a history that snapshot expects there.
// A manifest alone proves nothing, because a failed commit can leave one in a mount point.
func (w *Writer) isStoreEmpty(ctx context.Context, next manifest, snapshot Snapshot) (bool, error) {
	if !snapshot.expectsArchive() || w.replacesDamagedManifest {
		return false, nil
	}
	hasEvents, err := w.hasAnyObject(ctx, next.logs)
	if hasEvents || err != nil || snapshot.ArchivedHistory == w.config.History {
		return !hasEvents, err
	}
	var earlier manifest
	if snapshot.IsArchiveUnknown {
		var points []Point
		points, err = w.config.Reader.ListPoints(w.config.Realm)
		for _, point := range points {
			earlier.logs = append(earlier.logs, point.Logs...)
		}
	} else {
		earlier, err = w.config.Reader.loadManifest(ctx, formatDirectory(w.config.Realm, snapshot.ArchivedHistory))
	}
	if _, isDamaged := errors.AsType[*DamagedManifestError](err); isDamaged || errors.Is(err, bincodec.ErrCorrupt) {
		return false, nil
	}
	if err == nil {
		hasEvents, err = w.hasAnyObject(ctx, earlier.logs)
	}
	return !hasEvents, err
}

// hasAnyObject reports whether the store has a piece or the last catalog page of one of logs.
func (w *Writer) hasAnyObject(ctx context.Context, logs []Log) (bool, error) {
	for _, log := range logs {
		var keys []string
		if log.Catalog.lastKey != "" {
			keys = append(keys, log.Catalog.lastKey+pageSuffix, log.Catalog.lastKey)
		}
		for _, piece := range log.pieces {
			keys = append(keys, piece.Key)
		}
		for _, key := range keys {
			if _, err := w.store.readRange(ctx, key, 0, 1); !isLost(err) {
				return err == nil, describeObjectError(key, err)
			}
		}
	}
	return false, nil
}

func (w *Writer) countMountChanges() uint64 {
	if observer, canChange := w.store.objects.(objectstore.MountObserver); canChange {
		return observer.CountMountChanges()
	}
	return 0
}

// checkCommittedIsLatest also accepts a damaged manifest with the sequence of committed.
func (w *Writer) checkCommittedIsLatest(ctx context.Context) error {
	key, err := w.config.Reader.findLatestManifest(ctx, w.directory)
	switch {
	case err != nil:
		return err
	case key == "":
		return ErrMissing
	case key != w.formatManifestKey(w.committed.sequence):
		return ErrFenced
	}
	stored, err := w.config.Reader.readManifestObject(ctx, key)
	switch {
	case errors.Is(err, bincodec.ErrCorrupt):
		return nil
	case err == nil && !stored.hasSameWriter(w.committed):
		return ErrFenced
	}
	return err
}

// checkUploadsStored fails unless the store with the committed manifest has the objects of uploads. While a filesystem is
// unmounted, they are written to its mount point and read back from there, so the manifest must be checked first.
func (w *Writer) checkUploadsStored(ctx context.Context, uploads []*logUpload) error {
	if err := w.checkCommittedIsLatest(ctx); err != nil {
		return err
	}
	return w.runUploads(ctx, uploads, func(upload *logUpload, ctx context.Context) error {
		for _, key := range upload.createdKeys {
			if _, err := w.store.readRange(ctx, key, 0, 1); err != nil {
				return describeObjectError(key, err)
			}
		}
		return nil
	})
}

// hasDeletedAfter reports whether the node has deleted events that follow position end, or the mark of end itself.
func (s Source) hasDeletedAfter(end api.Position) bool {
	return end < s.Deleted.Position && !s.Events.IsLocal(eventlog.Range{First: max(1, end), Last: s.Deleted.Position})
}

// endsInLostPrefix reports whether only the lost archive could confirm the end of log.
func endsInLostPrefix(log Log, sources []Source) bool {
	return slices.ContainsFunc(sources, func(source Source) bool { return source.Name == log.Name && source.hasDeletedAfter(log.End().Position) })
}

// skipLostPrefix continues the catalog of a new archive after the events that only the lost one had. Their entry
// refers to the lost catalog, so a read of those events fails, and succeeds again if those objects are ever copied back.
func (u *logUpload) skipLostPrefix(ctx context.Context) error {
	switch end := u.log.Catalog.End.Position; {
	case !u.source.hasDeletedAfter(end):
		return nil
	case u.source.Deleted.Position <= u.source.Inherited.End.Position && u.isNewArchive:
		key, err := u.findDeletedPrefix(ctx)
		if err != nil {
			return err
		}
		return u.startAfterLostCatalog(ctx, key)
	case end == 0 && u.source.Inherited.End.Position == 0 && u.source.HasNoOtherSource:
		return u.recoverUnrecordedPrefix(ctx)
	}
	return nil
}

// recoverUnrecordedPrefix starts the catalog of a log that was restored without its deleted prefix and without its catalog.
// It uses the segments of another history that has the prefix. If none has, a new archive starts after it.
func (u *logUpload) recoverUnrecordedPrefix(ctx context.Context) error {
	reader := u.config.Reader.WithEmptyCache(ctx)
	points, searchErr := reader.ListPoints(u.config.Realm)
	for _, point := range points {
		catalog := FindLog(point.Logs, u.source.Name).Catalog
		if catalog.End.Position < u.source.Deleted.Position {
			continue
		}
		segment, err := reader.FindSegment(catalog, u.source.Deleted.Position)
		if err == nil && segment.End.Position < u.source.End.Position {
			var boundary event.Mark
			if boundary, err = u.source.Events.FindBlockBoundary(segment.End.Position); err == nil && boundary == segment.End {
				u.log.Catalog, u.log.pieces, u.scan.last = Catalog{End: segment.End, lastKey: segment.Key}, nil, segment.End.Position
				return nil
			}
		}
		if !isLost(err) {
			searchErr = cmp.Or(searchErr, err)
		}
	}
	if searchErr != nil {
		return searchErr
	}
	isNewArchive, err := reader.IsNewArchive(ctx)
	if !isNewArchive {
		return cmp.Or(err, ErrMissing)
	}
	return u.startAfterLostCatalog(ctx, u.directory+unknownSegmentKey)
}

// startAfterLostCatalog keeps the segments that the catalog has, as in an earlier copy of the archive.
// It replaces their entries with one of keptCatalogLevel, so that extendPage never combines entries across the gap.
func (u *logUpload) startAfterLostCatalog(ctx context.Context, lostKey string) error {
	catalog, deleted := &u.log.Catalog, u.source.Deleted
	page, err := u.config.Reader.loadPage(catalog.lastKey)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(page, func(entry Entry) bool { return entry.level < keptCatalogLevel }); index >= 0 {
		kept := Entry{Key: catalog.lastKey, level: keptCatalogLevel}
		kept.After, kept.End = page[index].After, catalog.End
		page = append(page[:index:index], kept)
	}
	lost := Entry{Key: lostKey, level: lostCatalogLevel}
	lost.After, lost.End = catalog.End, deleted
	key := fmt.Sprintf("%s%s-%s-%d-%d.lost", u.directory, u.findEpoch().formatSegmentPrefix(u.committed.sequence+1), u.source.Name, lost.After.Position+1, deleted.Position)
	if err := u.createObject(ctx, key+pageSuffix, encodePage(append(slices.Clip(page), lost))); err != nil {
		return err
	}
	if _, err := u.config.Reader.WithEmptyCache(ctx).loadPage(lostKey); err != nil {
		slog.Warn("the new archive lacks the events that only the lost one had", "log", u.source.Name, "first_lost_position", lost.After.Position+1, "last_lost_position", deleted.Position)
	}
	catalog.End, catalog.lastKey, u.log.pieces, *u.scan = deleted, key, nil, segmentScan{last: deleted.Position}
	return nil
}

// CheckNothingLost returns an error if the store is unreachable, or if catalog has lost events up to position end with an earlier archive.
func (r *Reader) CheckNothingLost(catalog Catalog, end api.Position) error {
	return r.checkRangeNotLost(catalog, 0, end)
}

func (r *Reader) checkRangeNotLost(catalog Catalog, after, end api.Position) error {
	page, err := r.loadPage(catalog.lastKey)
	for _, entry := range page {
		if err == nil && entry.level == lostCatalogLevel && entry.After.Position < end && entry.End.Position > after {
			_, err = r.FindSegment(catalog, max(entry.After.Position, after)+1)
		}
	}
	return err
}

// HasUnacceptedLoss reports whether catalog has lost events that follow position after with an earlier archive, unless the store has AcceptLossKey.
func (r *Reader) HasUnacceptedLoss(catalog Catalog, after api.Position) (bool, error) {
	if err := r.checkRangeNotLost(catalog, after, catalog.End.Position); !event.IsLost(err) {
		return false, err
	}
	isAccepted, err := r.hasObject(r.lifetime, AcceptLossKey)
	return !isAccepted, err
}
