package archive

import (
	"cmp"
	"context"
	"slices"

	"github.com/kolvana/realmlog/internal/objectstore"
)

// keptEpochCount earlier epochs are searched again, because their writers may have been uploading at the last search.
const keptEpochCount = 8

// maxEpochCount bounds the manifest while Clean keeps failing.
const maxEpochCount = 256

func keepLast[Item any](items []Item, count int) []Item {
	return slices.Clone(items[max(0, len(items)-count):])
}

// Clean deletes the objects that no manifest can commit any more, and those that had been replaced at the previous call.
// The interval between calls is thus the time that a reader of an earlier manifest has. It is also safe after this Writer was fenced.
// If ctx ends it, the next call continues.
func (w *Writer) Clean(ctx context.Context) error {
	epochs := w.committed.epochs
	w.deleteAbandonedUploads(ctx)
	for index := 1; index < len(epochs); index++ {
		// The first manifest of an epoch has the sequence at which the objects of the previous epoch start to be orphans.
		err := w.deleteObjects(ctx, epochs[index-1].formatPrefix(), w.directory+epochs[index-1].formatSegmentPrefix(epochs[index].firstSequence), func(string) bool { return true })
		if err != nil {
			return err
		}
	}
	w.committed.epochs = keepLast(epochs, keptEpochCount+1)

	hasCommitted, err := w.hasManifest(ctx, w.committed)
	if err != nil {
		return err
	}
	w.isPointOutdated = w.isPointOutdated || !hasCommitted
	if hasCommitted {
		if err := w.dropLostPieces(ctx); err != nil {
			return err
		}
	}
	// In a store that was replaced, the same sequences belong to other manifests, whose objects are in use.
	isStored, err := w.hasManifest(ctx, w.cleanupManifest)
	if err == nil && isStored {
		err = w.deleteReplacedObjects(ctx)
	}
	if err == nil {
		w.cleanupManifest = w.committed
	}
	return err
}

// deleteAbandonedUploads searches the directories to which the writers of earlier epochs may have been writing when they ended.
func (w *Writer) deleteAbandonedUploads(ctx context.Context) {
	cleaner, canClean := w.store.objects.(objectstore.UploadCleaner)
	if !canClean {
		return
	}
	ctx, cancel := limitRequest(ctx, 0)
	defer cancel()
	cleaner.DeleteAbandonedUploads(ctx, w.formatManifestKey(0))
	cleaner.DeleteAbandonedUploads(ctx, w.directory+tailDirectory+formatSequence(0))
	cleaner.DeleteAbandonedUploads(ctx, w.directory+temporaryDirectory+formatSequence(0))
	for epochs := w.committed.epochs; len(epochs) > 1; epochs = epochs[1:] {
		cleaner.DeleteAbandonedUploads(ctx, w.directory+epochs[0].formatSegmentPrefix(epochs[1].firstSequence))
	}
}

// hasManifest reports whether the store has expected undamaged. That is true for the zero manifest.
func (w *Writer) hasManifest(ctx context.Context, expected manifest) (bool, error) {
	if expected.sequence == 0 {
		return true, nil
	}
	stored, err := w.config.Reader.readManifestObject(ctx, w.formatManifestKey(expected.sequence))
	if isLost(err) {
		return false, nil
	}
	return err == nil && stored.hasSameWriter(expected), err
}

// deleteReplacedObjects deletes the manifests before cleanupManifest, and the temporary objects that only those refer to.
func (w *Writer) deleteReplacedObjects(ctx context.Context) error {
	referenced := map[string]bool{}
	for _, log := range slices.Concat(w.cleanupManifest.logs, w.cleanupManifest.point.Logs) {
		for _, piece := range log.pieces {
			referenced[piece.Key] = true
		}
		for _, table := range log.Catalog.tables {
			referenced[table.key] = true
		}
	}
	for _, prefix := range []string{temporaryDirectory, manifestsDirectory} {
		// An object with the manifest's own sequence is final too.
		current := w.directory + prefix + formatSequence(w.cleanupManifest.sequence)
		if err := w.deleteObjects(ctx, prefix, "", func(key string) bool { return key < current+"~" && key != current && !referenced[key] }); err != nil {
			return err
		}
	}
	ownEnd := FindLog(w.cleanupManifest.point.Logs, w.config.Realm).End().Position
	return w.deleteObjects(ctx, tailDirectory, "", func(key string) bool {
		object, isValid := parseTailKey(key)
		return isValid && object.last <= ownEnd
	})
}

func (w *Writer) deleteObjects(ctx context.Context, prefix, after string, isGarbage func(key string) bool) error {
	var garbageKeys []string
	deleteGarbage := func() error {
		defer func() { garbageKeys = nil }()
		return w.store.delete(ctx, garbageKeys...)
	}
	err := w.store.visitKeys(ctx, w.directory+prefix, after, func(key string) error {
		if isGarbage(key) {
			garbageKeys = append(garbageKeys, key)
		}
		if len(garbageKeys) < maxDeletedKeys {
			return nil
		}
		return deleteGarbage()
	})
	if len(garbageKeys) > 0 {
		err = cmp.Or(err, deleteGarbage())
	}
	return err
}
