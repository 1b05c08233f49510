package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/objectstore"
)

var errRemounted = errors.New("the filesystem of the store was mounted or unmounted during an upload")

func (w *Writer) countMountChanges() uint64 {
	if observer, canChange := w.store.objects.(objectstore.MountObserver); canChange {
		return observer.CountMountChanges()
	}
	return 0
}

// checkCommittedIsLatest also accepts a damaged manifest with the sequence of committed.
func (w *Writer) checkCommittedIsLatest(ctx context.Context) error {
	keys, err := w.config.Reader.listManifests(ctx, w.directory, w.committed.sequence, 2)
	switch {
	case err != nil:
		return err
	case len(keys) == 0:
		return ErrMissing
	case keys[len(keys)-1] != w.formatManifestKey(w.committed.sequence):
		return ErrFenced
	}
	stored, err := w.config.Reader.readManifestObject(ctx, keys[0])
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
	return w.checkCreatedKeys(ctx, uploads)
}

func (w *Writer) checkCreatedKeys(ctx context.Context, uploads []*logUpload) error {
	var keys []string
	for _, upload := range uploads {
		keys = append(keys, upload.createdKeys...)
	}
	missingKeys, err := w.store.findMissingKeys(ctx, keys)
	if err == nil && len(missingKeys) > 0 {
		return describeObjectError(missingKeys[0], fs.ErrNotExist)
	}
	return err
}

// loadGaps reads the last page of each of logs, and returns their gaps by name.
// A replica can lack such a page although it has the manifest, which is ErrMissing.
func (w *Writer) loadGaps(ctx context.Context, logs []Log) (map[string][]Gap, error) {
	reader, gaps := w.config.Reader.WithEmptyCache(ctx), make([][]Gap, len(logs))
	err := w.runConcurrently(ctx, len(logs), func(_ context.Context, index int) (err error) {
		gaps[index], err = reader.ListGaps(logs[index].Catalog)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("log %s: %w: %w", logs[index].Name, err, ErrMissing)
		} else if isLost(err) {
			return nil // Verify reports a damaged page, which is no sign of another store.
		}
		return err
	})
	gapsByName := map[string][]Gap{}
	for index, log := range logs {
		gapsByName[log.Name] = gaps[index]
	}
	return gapsByName, err
}

// dropLostPieces makes the next upload replace the committed pieces that the store lacks. The nodes have all their events.
func (w *Writer) dropLostPieces(ctx context.Context) error {
	var keys []string
	for _, log := range w.committed.logs {
		for _, piece := range log.pieces {
			keys = append(keys, piece.Key)
		}
	}
	missingKeys, err := w.store.findMissingKeys(ctx, keys)
	if err != nil {
		return err
	}
	w.committed.logs = slices.Clone(w.committed.logs)
	for index, log := range w.committed.logs {
		firstLost := slices.IndexFunc(log.pieces, func(piece Entry) bool {
			_, isMissing := slices.BinarySearch(missingKeys, piece.Key)
			return isMissing
		})
		if firstLost >= 0 {
			w.committed.logs[index].pieces = log.pieces[:firstLost]
		}
	}
	return nil
}
