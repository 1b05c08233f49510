package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// newArchiveKey is the object with which an operator lets a realm upload its logs again, to a store that has lost them.
const newArchiveKey = "new-archive"

// lostCatalogLevel is above the level of every entry of a catalog, and below that at which FindSegment starts.
const lostCatalogLevel = math.MaxUint8 - 1

// ErrMissing refuses an empty mount point or the wrong bucket. Nodes would delete what they upload there, and lose it when the store returns.
var ErrMissing = errors.New("the store lacks what this realm has archived; mount its filesystem or correct archive.url. " +
	"If the archive is lost for good, create an empty object named " + newArchiveKey + " at that URL")

// IsNewArchive reports whether an operator has declared the earlier content of the store lost.
func (r *Reader) IsNewArchive(ctx context.Context) (bool, error) {
	_, err := r.store.read(ctx, newArchiveKey, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// checkStore returns ErrMissing if the store has nothing of archivedHistory and is no new archive. The parameter next has the inherited catalogs.
func (w *Writer) checkStore(ctx context.Context, next *manifest, archivedHistory api.HistoryID, lacksCatalog bool) (isNewArchive bool, _ error) {
	isEmpty := archivedHistory != 0 && next.sequence == 0 && len(next.logs) == 0
	if isEmpty && archivedHistory != w.config.History {
		key, err := w.config.Reader.findLatestManifest(ctx, formatDirectory(w.config.Realm, archivedHistory))
		if err != nil {
			return false, err
		}
		isEmpty = key == ""
	}
	if !isEmpty && !lacksCatalog {
		return false, nil
	}
	isNewArchive, err := w.config.Reader.IsNewArchive(ctx)
	if err == nil && isEmpty && !isNewArchive {
		err = ErrMissing
	}
	return isNewArchive, err
}

// checkUploadsStored fails unless the store with the committed manifest has the objects of uploads. While a filesystem is
// unmounted, they are written to its mount point and read back from there, so the manifest must be checked first.
func (w *Writer) checkUploadsStored(ctx context.Context, uploads []*logUpload) error {
	key, err := w.config.Reader.findLatestManifest(ctx, w.directory)
	switch {
	case err != nil:
		return err
	case key == "":
		return ErrMissing
	case key != w.formatManifestKey(w.committed.sequence):
		return ErrFenced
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

// skipLostPrefix starts the catalog of a new archive after the events that only the lost one had. Its first entry
// refers to the lost catalog, so a read of those events fails, and succeeds again if those objects are ever copied back.
func (u *logUpload) skipLostPrefix(ctx context.Context) error {
	deleted := u.source.Deleted
	if !u.isNewArchive || u.log.Catalog.End.Position > 0 || deleted.Position == 0 || deleted.Position > u.source.Inherited.End.Position ||
		u.source.Events.IsLocal(eventlog.Range{First: 1, Last: deleted.Position}) {
		return nil
	}
	lost := Entry{Key: u.source.Inherited.lastKey, level: lostCatalogLevel}
	lost.End = deleted
	key := fmt.Sprintf("%s%s-%s-1-%d.lost", u.directory, u.findEpoch().formatSegmentPrefix(u.committed.sequence+1), u.source.Name, deleted.Position)
	if err := u.createObject(ctx, key+pageSuffix, encodePage([]Entry{lost})); err != nil {
		return err
	}
	slog.Warn("the new archive lacks the events that only the lost one had", "log", u.source.Name, "last_lost_position", deleted.Position)
	u.log.Catalog, u.log.pieces, u.scan.last = Catalog{End: deleted, lastKey: key}, nil, deleted.Position
	return nil
}
