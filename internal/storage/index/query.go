package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
)

// inlineSpanCount is the count of spans that a query lists without allocating.
const inlineSpanCount = 8

// runQuery calls attempt until it succeeds, and replaces the spans that make it fail.
func (x *Index) runQuery(attempt func() error) error {
	var discarded []extent
	for {
		err := attempt()
		// Close empties the list of spans, so a concurrent attempt may have missed events.
		if closedErr := x.checkOpen(); closedErr != nil || err == nil {
			return closedErr
		}
		failure, isSpanError := errors.AsType[*spanError](err)
		if !isSpanError {
			return err
		}
		switch failed := failure.span.(type) {
		case *gap:
			x.rebuildMutex.Lock()
			err = x.rebuildGap(failed)
			x.unlockAndWake(&x.rebuildMutex)
		case *run:
			if slices.Contains(discarded, failed.extent) && x.hasSpan(failed) {
				return err // The disk damages new files too.
			}
			discarded = append(discarded, failed.extent)
			err = x.discardDamagedRun(err)
		}
		if err != nil {
			return err
		}
	}
}

// discardDamagedRun turns the run that caused err into a gap. It returns nil if
// the failed operation can be repeated, and otherwise err.
func (x *Index) discardDamagedRun(err error) error {
	failure, isSpanError := errors.AsType[*spanError](err)
	if isSpanError && !x.hasSpan(failure.span) {
		return nil
	}
	if !isSpanError || !errors.Is(err, codec.ErrCorrupt) {
		return err
	}
	logDiscardedRun(err)
	x.replaceSpans([]span{failure.span}, &gap{extent: failure.span.bounds()})
	return nil
}

// selectSpans appends the spans that may have an event of stream at or before
// limit to buffer, newest first. It requires mutex.
func (x *Index) selectSpans(buffer []span, stream string, limit api.Position) []span {
	var p probe
	p.setHash(hashName(stream))
	for _, candidate := range slices.Backward(x.spans) {
		if r, isRun := candidate.(*run); isRun && x.indexIDs && !r.streamFilter.mayContain(&p) {
			continue
		}
		if candidate.bounds().first <= limit {
			buffer = append(buffer, candidate)
		}
	}
	return buffer
}

// Head returns the head of stream as of position limit.
func (x *Index) Head(stream string, limit api.Position) (head Head, err error) {
	err = x.runQuery(func() (err error) {
		head, err = x.findHead(stream, limit)
		return err
	})
	return head, err
}

func (x *Index) findHead(stream string, limit api.Position) (head Head, err error) {
	x.mutex.Lock()
	isCacheable, revision := x.indexIDs && limit >= x.End(), x.revision
	if isCacheable {
		if head, found := x.heads.get(stream); found {
			x.mutex.Unlock()
			return head, nil
		}
	}
	spans := x.selectSpans(make([]span, 0, inlineSpanCount), stream, limit)
	x.mutex.Unlock()

	for head = absentHead; head == absentHead && len(spans) > 0; spans = spans[1:] {
		if head, err = spans[0].findHead(stream, limit); err != nil {
			return absentHead, err
		}
	}
	if isCacheable {
		x.mutex.Lock()
		defer x.mutex.Unlock()
		if x.revision == revision && !x.closed.Load() {
			x.heads.put(stream, head)
		}
	}
	return head, nil
}

// ReadPositions returns the positions of count versions of stream from
// firstVersion on. All of them must exist at position limit.
func (x *Index) ReadPositions(stream string, firstVersion api.Version, count int, limit api.Position) ([]api.Position, error) {
	positions := make([]api.Position, count)
	err := x.runQuery(func() error {
		clear(positions)
		x.mutex.Lock()
		spans := x.selectSpans(nil, stream, limit)
		x.mutex.Unlock()
		for ; count > 0 && positions[0] == 0 && len(spans) > 0; spans = spans[1:] {
			if err := spans[0].readPositions(stream, firstVersion, positions); err != nil {
				return err
			}
		}
		return nil
	})
	if missing := slices.Index(positions, 0); err == nil && missing >= 0 {
		err = fmt.Errorf("stream %q has no version %d at position %d", stream, firstVersion+api.Version(missing), limit)
	}
	return positions, err
}

// FindID returns disjoint ranges that include every event whose Entry.IDHash is hash.
// The caller confirms them against the stored IDs.
func (x *Index) FindID(hash uint64) (ranges []IDRange, err error) {
	if !x.indexIDs {
		return nil, fmt.Errorf("index %s was opened without IndexIDs", x.directory)
	}
	err = x.runQuery(func() (err error) {
		ranges, err = x.findID(hash &^ idOffsetMask)
		return err
	})
	return ranges, err
}

func (x *Index) findID(hash uint64) (ranges []IDRange, err error) {
	var p probe
	p.setHash(hash)
	pageRanges := make([]idPageRange, 0, 2)
	x.mutex.Lock()
	prefetchID(x.spans, hash)
	for _, candidate := range x.spans {
		switch candidate := candidate.(type) {
		case *run:
			if candidate.idFilter.mayContain(&p) {
				pageRanges = append(pageRanges, candidate.locateID(hash))
			}
		case *memtable:
			for _, position := range candidate.appendIDMatches(nil, hash) {
				ranges = append(ranges, IDRange{First: position, Last: position})
			}
		case *gap:
			err = candidate.makeError()
		}
	}
	x.mutex.Unlock()
	for ; err == nil && len(pageRanges) > 0; pageRanges = pageRanges[1:] {
		ranges, err = pageRanges[0].appendMatches(ranges, hash)
	}
	return ranges, err
}

// FindCandidates answers query, whose range must be within the log, for the
// span in which the range starts. The caller advances the query and repeats.
func (x *Index) FindCandidates(query Query) (candidates Candidates, err error) {
	start := query.Start()
	err = x.runQuery(func() (err error) {
		x.mutex.Lock()
		spanIndex := x.findSpan(start)
		if spanIndex == len(x.spans) {
			x.mutex.Unlock()
			return fmt.Errorf("position %d is past the end of the log", start)
		}
		selected, bounds := x.spans[spanIndex], x.spans[spanIndex].bounds()
		x.mutex.Unlock()
		clipped := query
		clipped.First, clipped.Last = max(query.First, bounds.first), min(query.Last, bounds.last)
		candidates, err = selected.findCandidates(clipped)
		return err
	})
	return candidates, err
}

// listQuery has the parameters of ListStreams.
type listQuery struct {
	prefix, after string
	count         int
	limit         api.Position
}

// keepFirstNames returns the first count distinct names in byte order.
func keepFirstNames(names []string, count int) []string {
	slices.Sort(names)
	names = slices.Compact(names)
	return names[:min(count, len(names))]
}

// ListStreams returns, in byte order, the first count names greater than after
// of the streams that have prefix and exist at position limit.
func (x *Index) ListStreams(prefix, after string, count int, limit api.Position) (names []string, err error) {
	if count <= 0 || limit == 0 {
		return nil, nil
	}
	err = x.runQuery(func() error {
		x.mutex.Lock()
		spans := x.spans[:min(x.findSpan(limit)+1, len(x.spans))]
		x.mutex.Unlock()
		names = nil
		for _, current := range spans {
			found, err := current.listStreams(listQuery{prefix: prefix, after: after, count: count, limit: limit})
			if err != nil {
				return err
			}
			names = keepFirstNames(append(names, found...), count)
		}
		return nil
	})
	return names, err
}
