package archive

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// isEarlierCopy reports whether the store lacks the last Point that the realm has recorded. The parameter stored is the latest of this history.
// A store that has only lost manifests still has the last pieces of that Point.
func (w *Writer) isEarlierCopy(ctx context.Context, stored Point, snapshot Snapshot) (bool, error) {
	missing := listSourcesAheadOf(stored, snapshot.Sources)
	if len(missing) == 0 || w.replacesDamagedManifest {
		return false, nil
	}
	directory := formatDirectory(w.config.Realm, snapshot.ArchivedHistory)
	if directory != w.directory {
		earlier, err := w.config.Reader.loadManifest(ctx, directory)
		if errors.Is(err, bincodec.ErrCorrupt) {
			return false, nil
		}
		if missing = listSourcesAheadOf(earlier.point, missing); err != nil || len(missing) == 0 {
			return false, err
		}
	}
	keys, err := w.store.listKeys(ctx, directory+temporaryDirectory, "", unlimitedKeys)
	return slices.ContainsFunc(missing, func(source Source) bool {
		suffix := formatEventsSuffix(source.Recorded)
		return !slices.ContainsFunc(keys, func(key string) bool { return strings.HasSuffix(key, suffix) })
	}), err
}

// listSourcesAheadOf returns the sources whose Recorded mark follows the end of their log in point.
func listSourcesAheadOf(point Point, sources []Source) []Source {
	return slices.DeleteFunc(slices.Clone(sources), func(source Source) bool {
		return source.Recorded.Position <= FindLog(point.Logs, source.Name).End().Position
	})
}

// revertLostCatalogs replaces each catalog of next whose last segment the store lacks, together with its page.
// That can happen in a replica that has received a manifest before its objects.
func (w *Writer) revertLostCatalogs(ctx context.Context, next *manifest) (lacksCatalog bool, _ error) {
	reader, isReverted := w.config.Reader.WithEmptyCache(ctx), make([]bool, len(next.logs))
	var group errgroup.Group
	group.SetLimit(w.config.Concurrency)
	for index, log := range next.logs {
		group.Go(func() error {
			_, err := reader.loadPage(log.Catalog.lastKey)
			if isReverted[index] = errors.Is(err, fs.ErrNotExist); isReverted[index] {
				next.logs[index].pieces = nil
				next.logs[index].Catalog, err = w.findStoredCatalog(ctx, reader, log.Name)
			} else if isLost(err) {
				return nil // Verify reports a damaged page, which is no sign of another store.
			}
			return err
		})
	}
	err := group.Wait()
	return slices.Contains(isReverted, true), err
}

// findStoredCatalog returns the catalog of a log from the latest manifest whose last page the store has, or an empty one.
func (w *Writer) findStoredCatalog(ctx context.Context, reader *Reader, logName string) (Catalog, error) {
	keys, err := w.store.listKeys(ctx, w.directory+manifestsDirectory, "", unlimitedKeys)
	for _, key := range slices.Backward(keys) {
		earlier, err := reader.readManifestObject(ctx, key)
		catalog := FindLog(earlier.logs, logName).Catalog
		if err == nil {
			_, err = reader.loadPage(catalog.lastKey)
		}
		if !isLost(err) {
			return catalog, err
		}
	}
	return Catalog{}, err
}

// dropLostPieces makes the next upload replace the committed pieces that the store lacks. The nodes have all their events.
func (w *Writer) dropLostPieces(ctx context.Context) error {
	keys, err := w.store.listKeys(ctx, w.directory+temporaryDirectory, "", unlimitedKeys)
	if err != nil {
		return err
	}
	isMissing := func(piece Entry) bool {
		_, found := slices.BinarySearch(keys, piece.Key)
		return !found
	}
	logs := slices.Clone(w.committed.logs)
	for index, log := range logs {
		if count := slices.IndexFunc(log.pieces, isMissing); count >= 0 {
			logs[index].pieces = log.pieces[:count]
		}
	}
	w.committed.logs = logs
	return nil
}
