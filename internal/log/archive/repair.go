package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// ErrUndeclaredLoss means that a repair has changed nothing, because it would add positions to the gaps.
var ErrUndeclaredLoss = errors.New("no source has some of the deleted events")

// RepairOptions are the decisions of an operator.
type RepairOptions struct {
	// AcceptsStore continues with a store that fails CheckRecord, under a new ID.
	AcceptsStore bool
	// DeclaresLoss adds the positions that no source supplies to the gaps.
	DeclaresLoss bool
}

// LogRepair is the result of a repair for one log.
type LogRepair struct {
	Name string
	// RefilledCount is the count of deleted events that were uploaded again.
	RefilledCount uint64
	Gaps          []Gap
}

// Repair builds the catalog of each log anew from the segments that the store has, and uploads the deleted events
// that it lacks from Source.ReadCopy. The next Archive uploads the other events that it lacks, and returns those catalogs.
// Of a segment that MarkDamagedSegments has found, it keeps only the intact blocks.
//
// Invariant: each position up to Source.Deleted is then in a stored segment or in a Gap, and no later one is in a Gap.
// The result omits the logs without a gap or a refill. It is also valid with ErrUndeclaredLoss.
func (w *Writer) Repair(ctx context.Context, snapshot Snapshot, options RepairOptions) ([]LogRepair, error) {
	w.hasEpoch = false
	next, err := w.loadLatestManifest(ctx)
	if err != nil {
		return nil, err
	}
	record, _ := w.selectRecord(snapshot)
	err = w.config.Reader.CheckRecord(ctx, w.config.Realm, record)
	if errors.Is(err, ErrMissing) && options.AcceptsStore {
		record.ID, err = "", nil
	}
	if err != nil {
		return nil, err
	}
	inventories, err := w.config.Reader.listInventories(ctx, w.config.Realm)
	if err != nil {
		return nil, err
	}
	// The objects that look like orphans of the earlier epochs may be in use.
	next.epochs = []epoch{newEpoch(next)}
	builder := &Writer{config: w.config, store: w.store, directory: w.directory, committed: next}
	uploads, repairs := make([]*logUpload, len(snapshot.Sources)), make([]LogRepair, len(snapshot.Sources))
	for index, source := range snapshot.Sources {
		uploads[index] = &logUpload{Writer: builder, source: source, age: snapshot.Age, log: Log{Name: source.Name}}
	}
	err = w.runConcurrently(ctx, len(uploads), func(ctx context.Context, index int) (err error) {
		upload := uploads[index]
		if repairs[index], err = upload.rebuildCatalog(ctx, inventories[upload.source.Name]); err != nil {
			return fmt.Errorf("log %s: %w", upload.source.Name, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	hasNewLoss := false
	next.logs = nil
	for index, upload := range uploads {
		hasNewLoss = hasNewLoss || !areGapsCovered(repairs[index].Gaps, upload.source.Gaps)
		next.logs = append(next.logs, upload.log)
	}
	repairs = slices.DeleteFunc(repairs, func(repair LogRepair) bool { return repair.RefilledCount == 0 && len(repair.Gaps) == 0 })
	if hasNewLoss && !options.DeclaresLoss {
		return repairs, ErrUndeclaredLoss
	}
	return repairs, w.commitRepair(ctx, next, uploads, record.ID)
}

// commitRepair commits next. An empty id selects a new one.
func (w *Writer) commitRepair(ctx context.Context, next manifest, uploads []*logUpload, id string) error {
	if id == "" {
		id = rand.Text()
	}
	w.id = id
	if err := errors.Join(w.storeID(ctx), w.checkCreatedKeys(ctx, uploads)); err != nil {
		return err
	}
	if w.replacesDamagedManifest {
		// A restore must not take the Point of the intact predecessor for the latest.
		next.point = Point{}
	}
	if err := w.commitManifest(ctx, next); err != nil {
		return err
	}
	w.repaired = w.Identity()
	return nil
}

// CanRefillGap reports whether the store or a copy has the last events of one of the recorded gaps, so that Repair would shrink it.
func (w *Writer) CanRefillGap(ctx context.Context, sources []Source) (bool, error) {
	inventories, err := w.config.Reader.listInventories(ctx, w.config.Realm)
	if err != nil {
		return false, err
	}
	var canRefill atomic.Bool
	var probes errgroup.Group
	probes.SetLimit(max(w.config.ProbeConcurrency, 1))
	for _, source := range sources {
		for _, gap := range source.Gaps {
			probes.Go(func() error {
				search := w.newSegmentSearch(ctx, source, inventories[source.Name])
				if _, err := search.excludeDamagedSegments(); err != nil {
					return err
				}
				segment, err := search.findSegmentWithMark(gap.End)
				_, copyErr := source.readCopy(ctx, gap.End, eventlog.Range{First: gap.End.Position, Last: gap.End.Position}, 1)
				canRefill.CompareAndSwap(false, segment.Key != "" || copyErr == nil)
				return err
			})
		}
	}
	err = probes.Wait()
	return canRefill.Load(), err
}

func (w *Writer) newSegmentSearch(ctx context.Context, source Source, stored inventory) *segmentSearch {
	return &segmentSearch{reader: w.config.Reader.WithEmptyCache(ctx), inventory: stored, directory: w.directory, catalogs: []Catalog{source.Inherited}, isKeptPrefix: source.IsKeptPrefix}
}

// areGapsCovered reports whether each of gaps is within one of declared.
func areGapsCovered(gaps, declared []Gap) bool {
	return !slices.ContainsFunc(gaps, func(gap Gap) bool {
		return !slices.ContainsFunc(declared, func(outer Gap) bool {
			return outer.Contains(gap.After.Position+1) && outer.Contains(gap.End.Position)
		})
	})
}

// lacksUnrecordedPrefix reports whether the log was restored without its deleted prefix and without a catalog of it.
func (s Source) lacksUnrecordedPrefix() bool {
	return s.HasNoOtherSource && s.Inherited.End.Position < s.Deleted.Position &&
		!s.Events.IsLocal(eventlog.Range{First: s.Inherited.End.Position + 1, Last: s.Deleted.Position})
}

// rebuildCatalog follows the chain hashes backwards from the end of the recorded catalog.
func (u *logUpload) rebuildCatalog(ctx context.Context, stored inventory) (LogRepair, error) {
	search := u.newSegmentSearch(ctx, u.source, stored)
	end, deleted := u.source.Inherited.End, u.source.Deleted
	if u.source.lacksUnrecordedPrefix() {
		end = deleted
	}
	repair := LogRepair{Name: u.source.Name}
	if err := u.replaceDamagedSegments(ctx, search, &repair); err != nil {
		return repair, err
	}
	var entries []Entry
	for end.Position > 0 {
		entry, err := search.findRunEndingAt(end)
		var after event.Mark
		if entry.Key == "" && err == nil {
			after, err = search.findEndBefore(end.Position)
		}
		switch {
		case err != nil:
			return repair, err
		case entry.Key == "" && end.Position > deleted.Position:
			// The nodes have these events, so the catalog ends before them, and Archive uploads the rest in batches.
			entries, end = nil, deleted
			if after.Position > deleted.Position {
				end = after
			}
			continue
		case entry.Key == "":
			if entry, err = u.refillRange(ctx, search, Gap{After: after, End: end}, &repair); err != nil {
				return repair, err
			}
		}
		entries = append(entries, entry)
		end = entry.After
	}
	slices.Reverse(entries)
	slices.Reverse(repair.Gaps)
	return repair, u.storeRepairedPage(ctx, entries)
}

// storeRepairedPage sets the catalog to entries, which are consecutive from position 1.
func (u *logUpload) storeRepairedPage(ctx context.Context, entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	last := entries[len(entries)-1]
	u.log.Catalog = Catalog{End: last.End, lastKey: last.Key}
	for _, recorded := range u.source.Inherited.tables {
		if recorded.last <= last.End.Position {
			u.log.Catalog.tables = append(u.log.Catalog.tables, recorded)
		}
	}
	if _, positions := parseSegmentKey(last.Key); len(entries) == 1 && positions.Last == last.End.Position {
		return nil
	}
	u.log.Catalog.lastKey = fmt.Sprintf("%s-%s-1-%d.repaired", u.formatSegmentPrefix(), u.source.Name, last.End.Position)
	return u.createObject(ctx, u.log.Catalog.lastKey+pageSuffix, encodePage(entries))
}

// refillRange uploads the longest suffix of missing that a copy supplies, and returns its entry.
// If there is none, it returns the entry of the gap. It adds either to repair.
func (u *logUpload) refillRange(ctx context.Context, search *segmentSearch, missing Gap, repair *LogRepair) (Entry, error) {
	boundary, err := search.findBlockStart(missing.After)
	if err != nil {
		return Entry{}, err
	}
	for after := boundary.Position; after < missing.End.Position; {
		start, isFound := FindSuffixStart(after, missing.End.Position, func(first api.Position) ([]byte, error) {
			return u.source.readCopy(ctx, missing.End, eventlog.Range{First: first, Last: missing.End.Position}, 1)
		})
		if !isFound {
			break
		}
		catalog, err := u.uploadCopy(ctx, start, missing.End)
		if err == nil {
			repair.RefilledCount += uint64(missing.End.Position - max(start.Position, missing.After.Position))
			return newKeptEntry(catalog.lastKey, start, missing.End), nil
		}
		unsupplied, isUnsupplied := errors.AsType[*unsuppliedError](err)
		if !isUnsupplied {
			return Entry{}, err
		}
		after = unsupplied.position
	}
	repair.Gaps = append(repair.Gaps, missing)
	return u.newLostEntry(missing), ctx.Err()
}

// unsuppliedError means that no copy has supplied position.
type unsuppliedError struct{ position api.Position }

func (e *unsuppliedError) Error() string {
	return fmt.Sprintf("no copy has supplied position %d", e.position)
}

// readCopy returns the leading blocks of positions, in a log that has anchor.
func (s Source) readCopy(ctx context.Context, anchor event.Mark, positions eventlog.Range, maxBytes int) ([]byte, error) {
	blocks, err := s.Events.ReadBlocks(nil, positions, maxBytes)
	if err != nil && s.ReadCopy != nil {
		blocks, err = s.ReadCopy(ctx, anchor, positions, maxBytes)
	}
	if err != nil || len(blocks) == 0 {
		return nil, &unsuppliedError{position: positions.First}
	}
	return blocks, nil
}

// FindSuffixStart returns the first block boundary from position after on, after which a source supplies its log up to last.
// The function readBlock requests the block or fragment at a position. Sources delete prefixes, so it bisects.
func FindSuffixStart(after, last api.Position, readBlock func(first api.Position) ([]byte, error)) (start event.Mark, isFound bool) {
	isSupplied := func(position api.Position) bool {
		blocks, err := readBlock(position)
		if err != nil {
			return false
		}
		header, err := eventlog.ParseHeader(blocks)
		if err == nil && header.IsSealed && header.Previous.Position >= after {
			start, isFound = header.Previous, true
		}
		return err == nil
	}
	if !isSupplied(last) || isSupplied(after+1) && isFound && start.Position == after {
		return start, isFound
	}
	for low, high := after+1, last; high-low > 1; {
		if middle := low + (high-low)/2; isSupplied(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return start, isFound
}

// uploadCopy uploads the events from the block boundary start to end as a catalog of their own.
func (u *logUpload) uploadCopy(ctx context.Context, start, end event.Mark) (Catalog, error) {
	catalog, createdCount := Catalog{End: start}, len(u.createdKeys)
	for catalog.End.Position < end.Position {
		copied, err := u.copySegment(ctx, catalog.End, end)
		if err == nil && copied.End() == end.Position && !copied.Contains(end) {
			// A later repair would take the earlier segments for those of this history.
			err = fmt.Errorf("%w: a copy does not lead from %v to %v", eventlog.ErrChainMismatch, start, end)
			for _, key := range u.createdKeys[createdCount:] {
				err = errors.Join(err, u.store.delete(ctx, key))
			}
		}
		if err == nil {
			_, err = u.appendSegment(ctx, &catalog, copied)
		}
		if err != nil {
			return Catalog{}, err
		}
	}
	return catalog, nil
}

// copySegment returns a log in memory with one segment of a copy, whose chain hashes it has recomputed.
func (u *logUpload) copySegment(ctx context.Context, after, end event.Mark) (*eventlog.Log, error) {
	copied, err := openMemoryLog(after)
	for byteCount := int64(0); err == nil && copied.End() < end.Position; {
		if byteCount >= u.config.SegmentBytes || copied.End()-after.Position >= maxSegmentEvents {
			break
		}
		var blocks []byte
		positions := eventlog.Range{First: copied.End() + 1, Last: end.Position}
		if blocks, err = u.source.readCopy(ctx, end, positions, int(min(eventlog.MaxFetchBytes, u.config.SegmentBytes))); err == nil {
			err = u.config.RunStep(ctx, func() error { return copied.AppendBlock(blocks, true) })
		}
		byteCount += int64(len(blocks))
	}
	return copied, err
}
