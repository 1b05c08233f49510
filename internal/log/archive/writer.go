package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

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
	// SegmentLimit is as in eventlog.Options.
	SegmentLimit *atomic.Int64
	// PacksSegments is indexedlog.SegmentOptions.IsPacked for the permanent objects.
	PacksSegments bool
	// Concurrency is the count of segments for whose uploads there is memory.
	Concurrency int
	// LogConcurrency bounds the logs that are read at once, mostly from other nodes. It is at least Concurrency.
	LogConcurrency int
	// MaxUnbundledLogs is the count of changed logs up to which each new piece is an object of its own.
	MaxUnbundledLogs int
	// ProbeConcurrency bounds the gaps that CanRefillGap examines at once. 0 stands for 1.
	ProbeConcurrency int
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
	// Gaps are those that the realm has recorded.
	Gaps []Gap
	// Deleted ends the prefix that only the objects of Inherited must have.
	Deleted event.Mark
	// HasNoOtherSource means that no other realm supplies that prefix if Inherited lacks it.
	HasNoOtherSource bool
	// IsKeptPrefix, unless nil, reports whether the log with Name in an earlier history is known to be a prefix of this one
	// up to position last. The parameter events reads that earlier log from the store.
	IsKeptPrefix func(earlier api.HistoryID, events *eventlog.Log, last api.Position) (bool, error)
	// ReadCopy, unless nil, returns the leading blocks of positions from another node or realm whose log has anchor.
	// The first block is a fragment if positions starts within it.
	ReadCopy func(ctx context.Context, anchor event.Mark, positions eventlog.Range, maxBytes int) ([]byte, error)
}

// Snapshot is one committed state of a realm.
type Snapshot struct {
	Sources []Source
	Record  Record
	// Age is recorded in new segments.
	Age time.Duration
	// AllowsBundles is true if every node of the realm can read them.
	AllowsBundles bool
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
	// memory has minPieceShare for each segment of WriterConfig.Concurrency.
	memory *semaphore.Weighted
	// committed is the latest manifest, if hasEpoch is set.
	committed manifest
	hasEpoch  bool
	// isPointOutdated means that the stored Point may be missing, damaged or outdated, so an unchanged Snapshot is written again.
	isPointOutdated bool
	// replacesDamagedManifest means that the stored manifest with the sequence of committed is damaged, and that committed
	// has an earlier Point. No restore may take that for the latest, so the epoch's first commit has a whole Snapshot.
	replacesDamagedManifest bool
	// id is Identity.ID, and gaps are those of committed, by the name of the log.
	id   string
	gaps map[string][]Gap
	// repaired is the Identity after the last Repair, which replaces Snapshot.Record until the realm has recorded it.
	repaired Identity
	// mountChangeCount is countMountChanges before the requests on which the next commit depends.
	mountChangeCount uint64
	// scans has the progress of the search for the end of each log's next segment.
	scans map[string]*segmentScan
	// cleanupManifest was committed at the previous call of Clean.
	cleanupManifest manifest
}

// NewWriter does no I/O.
func NewWriter(config WriterConfig) *Writer {
	return &Writer{
		config: config, store: config.Reader.store, directory: formatDirectory(config.Realm, config.History),
		memory: semaphore.NewWeighted(int64(config.Concurrency) * minPieceShare),
	}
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
	next, err := w.loadLatestManifest(ctx)
	if err != nil {
		return err
	}
	record, isRepaired := w.selectRecord(snapshot)
	if err := w.config.Reader.CheckRecord(ctx, w.config.Realm, record); err != nil {
		return err
	}
	if !isRepaired && slices.ContainsFunc(snapshot.Sources, func(source Source) bool {
		return source.lacksUnrecordedPrefix() && FindLog(next.logs, source.Name).Catalog.End.Position < source.Deleted.Position
	}) {
		return w.adoptUnrecordedPrefix(ctx, snapshot)
	}
	if !isRepaired {
		w.inheritCatalogs(&next, snapshot.Sources)
	}
	if w.gaps, err = w.loadGaps(ctx, next.logs); err != nil {
		return err
	}
	if err := w.runConcurrently(ctx, len(next.logs), func(_ context.Context, index int) error { return checkContinuity(next.logs[index], snapshot.Sources) }); err != nil {
		return err
	}
	if w.id = cmp.Or(record.ID, w.id, rand.Text()); record.ID == "" {
		if err := w.storeID(ctx); err != nil {
			return err
		}
	}
	next.epochs = append(keepLast(next.epochs, maxEpochCount), newEpoch(next))
	w.scans = map[string]*segmentScan{}
	if w.replacesDamagedManifest {
		w.committed = next
	} else if err := w.commitManifest(ctx, next); err != nil {
		return err
	}
	// The first Point of an epoch is always written, because the stored one may lack its ID or its catalogs.
	w.isPointOutdated = true
	return w.dropLostPieces(ctx)
}

// adoptUnrecordedPrefix starts the epoch with the segments of another history, for a Source with lacksUnrecordedPrefix.
func (w *Writer) adoptUnrecordedPrefix(ctx context.Context, snapshot Snapshot) error {
	_, err := w.Repair(ctx, snapshot, RepairOptions{})
	if errors.Is(err, ErrUndeclaredLoss) {
		return ErrMissing
	} else if err != nil {
		return err
	}
	return w.startEpoch(ctx, snapshot)
}

// selectRecord returns what the store must have, and whether that is the result of a Repair that the realm has yet to record.
func (w *Writer) selectRecord(snapshot Snapshot) (_ Record, isRepaired bool) {
	record := snapshot.Record
	if record.ID == w.repaired.ID && record.History == w.config.History && record.Sequence >= w.repaired.Sequence {
		w.repaired = Identity{}
	}
	if w.repaired.ID == "" {
		return record, false
	}
	return Record{Identity: w.repaired, History: w.config.History}, true
}

// loadLatestManifest precedes the first commit of an epoch. If the latest manifest is damaged, it sets
// replacesDamagedManifest, and returns the last intact one, if any, with the sequence of the damaged one.
func (w *Writer) loadLatestManifest(ctx context.Context) (manifest, error) {
	// After a failure Clean deletes this object, because no manifest refers to it.
	if err := w.store.checkConditionalWrites(ctx, w.directory+temporaryDirectory+formatSequence(0)+".probe"); err != nil {
		return manifest{}, err
	}
	w.mountChangeCount = w.countMountChanges()
	w.replacesDamagedManifest = false
	key, err := w.config.Reader.findLatestManifest(ctx, w.directory, 0)
	if err != nil || key == "" {
		return manifest{}, err
	}
	latest, err := w.config.Reader.readManifestObject(ctx, key)
	if !errors.Is(err, bincodec.ErrCorrupt) {
		return latest, err
	}
	w.replacesDamagedManifest = true
	sequence, err := parseManifestSequence(key)
	if err != nil {
		return manifest{}, err
	}
	for earlier := sequence - 1; earlier > 0 && earlier < sequence; earlier-- {
		latest, err = w.config.Reader.readManifestObject(ctx, w.formatManifestKey(earlier))
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			break
		} else if !errors.Is(err, bincodec.ErrCorrupt) {
			return manifest{}, err
		}
	}
	// The objects that look like orphans of its epochs may be in use.
	return manifest{sequence: sequence, logs: latest.logs, point: latest.point}, nil
}

// inheritCatalogs gives next the recorded catalogs that are ahead of it, after a restore or a damaged manifest.
func (w *Writer) inheritCatalogs(next *manifest, sources []Source) {
	for _, source := range sources {
		stored, recorded := FindLog(next.logs, source.Name).Catalog, source.Inherited
		isOutdated := w.replacesDamagedManifest && recorded.End == stored.End && recorded.lastKey != stored.lastKey
		if recorded.End.Position <= stored.End.Position && !isOutdated {
			continue
		}
		// The objects that look like orphans of these epochs may be in use.
		next.epochs = nil
		next.logs = slices.DeleteFunc(next.logs, func(log Log) bool { return log.Name == source.Name })
		next.logs = append(next.logs, Log{Name: source.Name, Catalog: recorded})
	}
}

// checkContinuity refuses to continue an archive that has events that the realm lacks, as after a rollback of all its disks.
func checkContinuity(log Log, sources []Source) error {
	var local event.Mark
	if index := slices.IndexFunc(sources, func(source Source) bool { return source.Name == log.Name }); index >= 0 {
		if source := sources[index]; log.End() == source.Deleted || log.End() == source.Inherited.End {
			// The events of these marks may be in a gap.
			return nil
		}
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
	keys, err := w.config.Reader.listManifests(ctx, w.directory, next.sequence-1, 3)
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
	w.committed = next
	w.replacesDamagedManifest = false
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
	uploads := make([]*logUpload, len(snapshot.Sources))
	committedLogs := mapLogs(w.committed.logs)
	for index, source := range snapshot.Sources {
		upload := &logUpload{Writer: w, source: source, age: snapshot.Age, log: committedLogs[source.Name], scan: w.scans[source.Name]}
		upload.log.Name = source.Name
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
		err = w.uploadPieces(ctx, snapshot, uploads)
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
		if hasSameLogs && !w.isPointOutdated && !snapshot.IsStateChanged(next.point.State) {
			return true, nil
		}
		next.point = Point{State: snapshot.EncodeState(next.logs), Logs: next.logs}
	}
	if err := w.checkUploadsStored(ctx, uploads); err != nil {
		return false, err
	}
	isCommitting = true
	err = w.commitManifest(ctx, next)
	w.isPointOutdated = w.isPointOutdated && (err != nil || !isComplete)
	return isComplete, err
}

func (w *Writer) uploadPieces(ctx context.Context, snapshot Snapshot, uploads []*logUpload) error {
	bundles := w.newBundler(snapshot, uploads)
	err := w.runUploads(ctx, uploads, func(upload *logUpload, ctx context.Context) error { return upload.uploadPiece(ctx, bundles) })
	if err != nil || bundles == nil {
		return err
	}
	return uploads[0].createBundle(ctx, bundles.takeBundle())
}

func (w *Writer) runUploads(ctx context.Context, uploads []*logUpload, run func(*logUpload, context.Context) error) error {
	return w.runConcurrently(ctx, len(uploads), func(ctx context.Context, index int) error {
		if err := run(uploads[index], ctx); err != nil {
			return fmt.Errorf("log %s: %w", uploads[index].source.Name, err)
		}
		return nil
	})
}

// runConcurrently calls run for each index below count, and returns the first error.
func (w *Writer) runConcurrently(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(w.config.LogConcurrency, w.config.Concurrency))
	for index := range count {
		group.Go(func() error { return run(ctx, index) })
	}
	return group.Wait()
}
