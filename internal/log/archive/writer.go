package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// ErrFenced means that another Writer of the same history has committed a manifest.
var ErrFenced = errors.New("another node has written to the archive")

// WriterConfig configures a Writer.
type WriterConfig struct {
	Reader  *Reader
	Realm   string
	History api.HistoryID
	// SegmentBytes is the size of the blocks at which a segment ends.
	SegmentBytes int64
	// PacksSegments is indexedlog.SegmentOptions.IsPacked for the permanent objects.
	PacksSegments bool
	// Concurrency bounds the logs that are uploaded at once.
	Concurrency int
	// RunStep runs a few milliseconds of work, and Pace precedes an upload. Both may block.
	RunStep func(ctx context.Context, step func() error) error
	Pace    func(ctx context.Context, byteCount int) error
}

// Source is a log whose events up to End are committed and readable.
type Source struct {
	Name      string
	Events    *eventlog.Log
	End       event.Mark
	IsIndexed bool
	// Inherited is what the realm knows to be archived. The Writer continues it if the manifest has less.
	Inherited Catalog
	// Recorded is the end of the log in the last Point that the realm has recorded.
	Recorded event.Mark
	// Deleted ends the prefix that only the objects of Inherited must have.
	Deleted event.Mark
	// HasNoOtherSource means that no other realm supplies that prefix if Inherited lacks it.
	HasNoOtherSource bool
}

// Snapshot is one committed state of a realm.
type Snapshot struct {
	Sources []Source
	// ArchivedHistory has written the last Point that the realm has recorded. It is an earlier one after a restore, and 0 without a Point.
	ArchivedHistory api.HistoryID
	// IsArchiveUnknown means that there is no ArchivedHistory because the realm was restored from a backup that records none.
	IsArchiveUnknown bool
	// Age is recorded in new segments.
	Age time.Duration
	// EncodeState returns Point.State. The parameter logs is parallel to Sources.
	EncodeState func(logs []Log) []byte
	// IsStateChanged reports whether a Point.State with the same logs is outdated.
	IsStateChanged func(previous []byte) bool
}

// Writer uploads the logs of one history. It is for one caller at a time.
//
// It starts an epoch with a manifest of its own, after which no earlier writer can commit. The key of an object
// has the epoch and the sequence of the manifest that is to commit it, which tells whether that can still happen.
// After any error the Writer starts a new epoch from the stored manifest, so no outcome stays unknown.
type Writer struct {
	config    WriterConfig
	store     timedStore
	directory string
	// committed is the latest manifest, if hasEpoch is set.
	committed manifest
	hasEpoch  bool
	// isManifestLost means that Clean has found committed missing or damaged, so an unchanged Snapshot is written again.
	isManifestLost bool
	// replacesDamagedManifest means that the stored manifest with the sequence of committed is damaged, and that committed
	// has an earlier Point. No restore may take that for the latest, so the epoch's first commit has a whole Snapshot.
	replacesDamagedManifest bool
	// isNewArchive means that the store lacks earlier uploads, and has newArchiveKey.
	isNewArchive bool
	// mountChangeCount is countMountChanges before the requests on which the next commit depends.
	mountChangeCount uint64
	// scans has the progress of the search for the end of each log's next segment.
	scans map[string]*segmentScan
	// cleanupManifest was committed at the previous call of Clean.
	cleanupManifest manifest
}

// NewWriter does no I/O.
func NewWriter(config WriterConfig) *Writer {
	return &Writer{config: config, store: config.Reader.store, directory: formatDirectory(config.Realm, config.History)}
}

// Archive makes snapshot the Point of the history, and returns its logs. It writes nothing if nothing has changed.
func (w *Writer) Archive(ctx context.Context, snapshot Snapshot) (_ []Log, err error) {
	if !w.hasEpoch {
		err = w.startEpoch(ctx, snapshot)
	}
	for isComplete := false; !isComplete && err == nil; {
		isComplete, err = w.uploadBatch(ctx, snapshot)
	}
	w.hasEpoch = err == nil
	if err != nil {
		return nil, err
	}
	return w.committed.point.Logs, nil
}

func (w *Writer) startEpoch(ctx context.Context, snapshot Snapshot) error {
	// After a failure Clean deletes this object, because no manifest refers to it.
	if err := w.store.checkConditionalWrites(ctx, w.directory+temporaryDirectory+formatSequence(0)+".probe"); err != nil {
		return err
	}
	w.mountChangeCount = w.countMountChanges()
	next, err := w.config.Reader.loadManifest(ctx, w.directory)
	if w.replacesDamagedManifest = errors.Is(err, bincodec.ErrCorrupt); w.replacesDamagedManifest {
		next, err = w.loadIntactPredecessor(ctx, err)
	}
	if err != nil {
		return err
	}
	w.isNewArchive, err = w.checkStore(ctx, &next, snapshot)
	for _, log := range next.logs {
		if err == nil && (!w.isNewArchive || !endsInLostPrefix(log, snapshot.Sources)) {
			err = checkContinuity(log, snapshot.Sources)
		}
	}
	if err != nil {
		return err
	}
	next.epochs = append(keepLast(next.epochs, maxEpochCount), epoch{firstSequence: next.sequence + 1, writerID: rand.Text()[:12]})
	w.scans = map[string]*segmentScan{}
	if w.replacesDamagedManifest {
		w.committed, w.isManifestLost = next, true
	} else if err := w.commitManifest(ctx, next); err != nil {
		return err
	}
	return w.dropLostPieces(ctx)
}

// loadIntactPredecessor returns the last intact manifest, if any, with the sequence of the latest one, for which damageErr was returned.
func (w *Writer) loadIntactPredecessor(ctx context.Context, damageErr error) (intact manifest, _ error) {
	keys, err := w.store.listKeys(ctx, w.directory+manifestsDirectory, "", unlimitedKeys)
	if err != nil || len(keys) == 0 {
		return manifest{}, cmp.Or(err, damageErr)
	}
	sequence, err := strconv.ParseUint(path.Base(keys[len(keys)-1]), 10, 64)
	if err != nil {
		return manifest{}, damageErr
	}
	for _, key := range slices.Backward(keys) {
		if intact, err = w.config.Reader.readManifestObject(ctx, key); err == nil {
			break
		} else if !errors.Is(err, bincodec.ErrCorrupt) {
			return manifest{}, err
		}
	}
	// The objects that look like orphans of its epochs may be in use.
	intact.sequence, intact.epochs = sequence, nil
	return intact, nil
}

// inheritCatalogs adds to next the catalogs that are ahead of it, after a restore or a loss of manifests.
// It omits those that the store lacks, so that those logs are uploaded again.
func (w *Writer) inheritCatalogs(ctx context.Context, next *manifest, sources []Source) (lacksCatalog bool, _ error) {
	reader := w.config.Reader.WithEmptyCache(ctx)
	for _, source := range sources {
		if source.Inherited.End.Position <= FindLog(next.logs, source.Name).Catalog.End.Position {
			continue
		}
		// The objects that look like orphans of these epochs may be in use.
		next.epochs = nil
		_, err := reader.loadPage(source.Inherited.lastKey)
		if err == nil {
			next.logs = append(slices.DeleteFunc(next.logs, func(log Log) bool { return log.Name == source.Name }), Log{Name: source.Name, Catalog: source.Inherited})
		} else if lacksCatalog = true; !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	return lacksCatalog, nil
}

// checkContinuity refuses to continue an archive that has events that the realm lacks, as after a rollback of all its disks.
func checkContinuity(log Log, sources []Source) error {
	var local event.Mark
	if index := slices.IndexFunc(sources, func(source Source) bool { return source.Name == log.Name }); index >= 0 {
		var err error
		if local, err = sources[index].Events.MarkAt(min(log.End().Position, sources[index].End.Position)); err != nil {
			return err
		}
	}
	if local != log.End() {
		return fmt.Errorf("the archive has log %s up to %v, but the realm has %v; run `realmlog restore --from-archive`, or restore a backup of the realm with --ignore-copies '*'",
			log.Name, log.End(), local)
	}
	return nil
}

func (w *Writer) formatManifestKey(sequence uint64) string {
	return w.directory + manifestsDirectory + formatSequence(sequence)
}

// commitManifest commits next as the successor of the manifest with its sequence.
func (w *Writer) commitManifest(ctx context.Context, next manifest) error {
	if w.countMountChanges() != w.mountChangeCount {
		return errRemounted
	}
	next.sequence++
	key := w.formatManifestKey(next.sequence)
	err := w.store.createVerified(ctx, key, next.encode())
	switch {
	case errors.Is(err, fs.ErrExist):
		return ErrFenced
	case errors.Is(err, bincodec.ErrCorrupt):
		// No writer can have continued an unreadable manifest, and it would stop them all.
		return errors.Join(err, w.store.delete(ctx, key))
	case err != nil:
		return err
	}
	// The key may have been free only because a later writer had cleaned it up.
	keys, err := w.store.listKeys(ctx, w.directory+manifestsDirectory, "", unlimitedKeys)
	switch {
	case err != nil:
		return err
	case len(keys) == 0 || keys[len(keys)-1] != key:
		return ErrFenced
	case next.sequence > 1 && len(keys) == 1:
		// The predecessor has vanished, so the objects that next refers to may have too.
		return errors.Join(ErrMissing, w.store.delete(context.WithoutCancel(ctx), key))
	case w.countMountChanges() != w.mountChangeCount:
		return errRemounted
	}
	w.committed, w.isManifestLost, w.replacesDamagedManifest = next, false, false
	return nil
}

// uploadBatch uploads a bounded part of each log and commits it. The last batch adds the pieces and the Point.
func (w *Writer) uploadBatch(ctx context.Context, snapshot Snapshot) (isComplete bool, _ error) {
	w.mountChangeCount = w.countMountChanges()
	isCommitting := false
	defer func() {
		if w.replacesDamagedManifest && !isCommitting {
			// No manifest names this epoch, so Clean would never find its segments.
			_ = w.deleteObjects(ctx, w.committed.epochs[0].formatPrefix(), "", func(string) bool { return true })
		}
	}()
	uploads, listDeletedSegments := make([]*logUpload, len(snapshot.Sources)), w.newDeletedSegmentLister(ctx, snapshot.Sources)
	for index, source := range snapshot.Sources {
		upload := &logUpload{Writer: w, source: source, age: snapshot.Age, log: FindLog(w.committed.logs, source.Name), scan: w.scans[source.Name], listDeletedSegments: listDeletedSegments}
		if upload.scan == nil {
			upload.scan, upload.checksTables = &segmentScan{last: upload.log.Catalog.End.Position}, true
			w.scans[source.Name] = upload.scan
		}
		uploads[index] = upload
	}
	var hasBacklog atomic.Bool
	err := w.runUploads(ctx, uploads, func(upload *logUpload, ctx context.Context) error {
		isDone, err := upload.uploadSegments(ctx)
		for w.replacesDamagedManifest && !isDone && err == nil {
			isDone, err = upload.uploadSegments(ctx)
		}
		hasBacklog.CompareAndSwap(false, !isDone)
		return err
	})
	isComplete = !hasBacklog.Load()
	if err == nil && isComplete {
		err = w.runUploads(ctx, uploads, (*logUpload).uploadPiece)
	}
	if err != nil {
		return false, err
	}
	next := w.committed
	next.logs = nil
	for _, upload := range uploads {
		next.logs = append(next.logs, upload.log)
	}
	if isComplete {
		hasSameLogs := slices.EqualFunc(next.logs, next.point.Logs, func(a, b Log) bool { return slices.Equal(a.pieces, b.pieces) && a.Catalog.Equal(b.Catalog) })
		if hasSameLogs && !w.isManifestLost && !snapshot.IsStateChanged(next.point.State) {
			return true, nil
		}
		next.point = Point{State: snapshot.EncodeState(next.logs), Logs: next.logs}
	}
	if err := w.checkUploadsStored(ctx, uploads); err != nil {
		return false, err
	}
	isCommitting = true
	return isComplete, w.commitManifest(ctx, next)
}

func (w *Writer) runUploads(ctx context.Context, uploads []*logUpload, run func(*logUpload, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(w.config.Concurrency)
	for _, upload := range uploads {
		group.Go(func() error {
			if err := run(upload, ctx); err != nil {
				return fmt.Errorf("log %s: %w", upload.source.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
