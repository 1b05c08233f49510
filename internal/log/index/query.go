package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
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
	if !isSpanError || !errors.Is(err, bincodec.ErrCorrupt) {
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
	buffer = slices.DeleteFunc(x.appendSpansUpTo(buffer, limit), func(candidate span) bool {
		r, isRun := candidate.(*run)
		return isRun && x.indexIDs && !r.streamFilter.mayContain(&p)
	})
	slices.Reverse(buffer)
	return buffer
}

func (x *Index) listSpansUpTo(limit api.Position) []span {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.appendSpansUpTo(nil, limit)
}

// FindHeads is Head for several streams, with one request for each remote segment.
func (x *Index) FindHeads(streams []string, limit api.Position) (heads []Head, err error) {
	err = x.runQuery(func() (err error) {
		heads, err = findHeadsIn(x.listSpansUpTo(limit), streams, limit)
		return err
	})
	return heads, err
}

func findHeadsIn(spans []span, streams []string, limit api.Position) (_ []Head, err error) {
	heads := slices.Repeat([]Head{absentHead}, len(streams))
	for spanIndex := len(spans) - 1; spanIndex >= 0 && err == nil && slices.Contains(heads, absentHead); spanIndex-- {
		if remote, isRemote := spans[spanIndex].(*remoteSpan); isRemote {
			err = remote.fillHeads(streams, limit, heads)
			continue
		}
		for streamIndex, stream := range streams {
			if err == nil && heads[streamIndex] == absentHead {
				heads[streamIndex], err = spans[spanIndex].findHead(stream, limit)
			}
		}
	}
	return heads, err
}

// FindLocalHead is Head without the Remote. It finds no event that is in an absent range or precedes one, unless a cache or a run still has it.
func (x *Index) FindLocalHead(stream string, limit api.Position) (head Head, err error) {
	err = x.runQuery(func() (err error) {
		head, err = x.findHead(stream, limit, true)
		return err
	})
	return head, err
}

// Head returns the head of stream as of position limit.
func (x *Index) Head(stream string, limit api.Position) (head Head, err error) {
	err = x.runQuery(func() (err error) {
		head, err = x.findHead(stream, limit, false)
		return err
	})
	return head, err
}

func (x *Index) findHead(stream string, limit api.Position, isLocalOnly bool) (head Head, err error) {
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
		if isLocalOnly && isRemoteSpan(spans[0]) {
			return absentHead, nil
		}
		head, err = spans[0].findHead(stream, limit)
		if err != nil {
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
		spans := x.appendSpansUpTo(make([]span, 0, inlineSpanCount), query.Last)
		spanIndex := slices.IndexFunc(spans, func(candidate span) bool { return candidate.bounds().last >= start })
		if spanIndex < 0 {
			x.mutex.Unlock()
			return fmt.Errorf("position %d is past the end of the log", start)
		}
		selected, clipped := spans[spanIndex], query
		clipped.clipTo(selected.bounds())
		x.mutex.Unlock()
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
	err = x.runQuery(func() (err error) {
		names, err = listStreamsIn(x.listSpansUpTo(limit), listQuery{prefix: prefix, after: after, count: count, limit: limit})
		return err
	})
	return names, err
}

func listStreamsIn(spans []span, query listQuery) (names []string, _ error) {
	for _, current := range spans {
		found, err := current.listStreams(query)
		if err != nil {
			return nil, err
		}
		names = keepFirstNames(append(names, found...), query.count)
	}
	return names, nil
}
