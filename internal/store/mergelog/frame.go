package mergelog

import (
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

const cachedFrameCount = 8

// frame is the decoded form of a frame, or of its first records. It is immutable once loaded.
type frame struct {
	start, end             Counts
	startCursor, endCursor api.Cursor
	// spans has the spans of each Source in ascending order.
	spans [][]Span
	// sources has the Source of each span, in the merged order.
	sources []uint16
	// first and last are the positions of the records.
	first, last api.Position
	// isExtended is set by the one reader that may append to the memory of spans and sources.
	isExtended atomic.Bool
}

func (f *frame) cloneForExtension() *frame {
	return &frame{
		start: f.start, end: f.end.clone(), startCursor: f.startCursor, endCursor: f.endCursor,
		spans: slices.Clone(f.spans), sources: f.sources, first: f.first, last: f.last,
	}
}

func (f *frame) addRecord(data []byte, startsFrame bool) error {
	reader, counts, err := openRecord(data, startsFrame)
	if err != nil {
		return err
	}
	if startsFrame {
		f.start, f.end = counts, counts.clone()
		f.startCursor = api.Cursor(counts.sum())
		f.endCursor = f.startCursor
	}
	for reader.Len() > 0 {
		run, err := readRun(reader)
		if err != nil {
			return err
		}
		for int(run.Source) >= len(f.spans) {
			f.spans = append(f.spans, nil)
		}
		before := f.end.Of(run.Source)
		f.spans[run.Source] = append(f.spans[run.Source], Span{First: before + 1, Last: before + run.Count, firstCursor: f.endCursor + 1})
		f.sources = append(f.sources, uint16(run.Source))
		f.end, f.endCursor = f.end.add(run), f.endCursor+api.Cursor(run.Count)
	}
	return nil
}

// allSources stands for the merged order itself in a target.
const allSources Source = -1

// target is the event with the given ordinal, from 1, among the events of source.
type target struct {
	source  Source
	ordinal uint64
}

func (t target) isAfter(counts Counts) bool {
	if t.source == allSources {
		return t.ordinal > counts.sum()
	}
	return t.ordinal > counts.Of(t.source)
}

func (f *frame) contains(t target) bool {
	if f == nil {
		return false
	}
	if t.source == allSources {
		return f.startCursor < api.Cursor(t.ordinal) && api.Cursor(t.ordinal) <= f.endCursor
	}
	return t.isAfter(f.start) && !t.isAfter(f.end)
}

// Reader finds frames in a merge log and caches a few. It is safe for
// concurrent use, and must be replaced if records that it has read are truncated.
type Reader struct {
	log       *eventlog.Log
	frames    [cachedFrameCount]atomic.Pointer[frame]
	loadCount atomic.Uint32
}

// NewReader returns a Reader of log.
func NewReader(log *eventlog.Log) *Reader { return &Reader{log: log} }

// findFrame returns the frame of t, which must be in the records up to end.
func (r *Reader) findFrame(t target, end api.Position) (*frame, error) {
	for index := range r.frames {
		if cached := r.frames[index].Load(); cached.contains(t) {
			return cached, nil
		}
	}
	// A reader at the head needs each new record of the last frame, whose earlier ones can have 100,000 runs.
	for index := range r.frames {
		cached := r.frames[index].Load()
		if cached == nil || end <= cached.last || end >= cached.first+recordsPerFrame || !t.isAfter(cached.start) || cached.isExtended.Swap(true) {
			continue
		}
		if extended := cached.cloneForExtension(); r.loadRecords(extended, end) == nil && extended.contains(t) {
			r.frames[index].Store(extended)
			return extended, nil
		}
	}
	first, gapErr, err := r.searchFrameStart(t, end)
	if err != nil {
		return nil, err
	}
	loaded := &frame{first: first, last: first - 1}
	if err := r.loadRecords(loaded, min(end, first+recordsPerFrame-1)); err != nil {
		return nil, err
	}
	if !loaded.contains(t) && gapErr != nil {
		return nil, gapErr
	}
	if !loaded.contains(t) {
		return nil, fmt.Errorf("%w: merge frame at record %d lacks event %d of source %d", bincodec.ErrMalformed, first, t.ordinal, t.source)
	}
	r.frames[r.loadCount.Add(1)%cachedFrameCount].Store(loaded)
	return loaded, nil
}

// searchFrameStart returns the first position of the last frame that starts
// before t. It decides the frame number bit by bit, so the probed blocks stay
// the same, and stay cached, while the log grows. If lost records may directly
// follow that frame, gapErr is their error.
func (r *Reader) searchFrameStart(t target, end api.Position) (first api.Position, gapErr, _ error) {
	first = 1
	// A search for a local frame must not read the deleted ones.
	var lowerBound api.Position
	if last, isAbsent := r.log.FindExtentEnd(1); isAbsent {
		localStart := findFrameAfter(last)
		if isBefore, _ := r.startsBefore(localStart, t, end); isBefore {
			lowerBound = localStart
		}
	}
	for bit := bits.Len64(uint64(end/recordsPerFrame)) - 1; bit >= 0; bit-- {
		probe := first + recordsPerFrame<<bit
		if probe <= lowerBound {
			first = probe
			continue
		}
		isBefore, err := r.startsBefore(probe, t, end)
		for last, isGap := findGapEnd(err); isGap; last, isGap = findGapEnd(err) {
			gapErr = err
			isBefore, err = r.startsBefore(findFrameAfter(last), t, end)
		}
		if err != nil {
			return 0, nil, err
		}
		if isBefore {
			first = probe
		}
	}
	return first, gapErr, nil
}

// startsBefore reports whether there is a frame at position first, up to end, that starts before t.
func (r *Reader) startsBefore(first api.Position, t target, end api.Position) (bool, error) {
	if first > end {
		return false, nil
	}
	counts, err := r.readStartCounts(first)
	return err == nil && t.isAfter(counts), err
}

// loadRecords adds the records up to position last to loaded.
func (r *Reader) loadRecords(loaded *frame, last api.Position) error {
	for loaded.last < last {
		block, err := r.log.ReadBlock(loaded.last+1, eventlog.AllColumns)
		if err != nil {
			return err
		}
		for loaded.last < min(last, block.Last()) {
			loaded.last++
			if err := loaded.addRecord(block.Event(int(loaded.last-block.First())).Data, loaded.last == loaded.first); err != nil {
				return fmt.Errorf("merge record %d: %w", loaded.last, err)
			}
		}
	}
	return nil
}

// HasOnlyEventsWithin reports whether the records up to position last order at most limit events of each source.
func (r *Reader) HasOnlyEventsWithin(last api.Position, limit Counts) (bool, error) {
	first := last - (last-1)%recordsPerFrame
	loaded := &frame{first: first, last: first - 1}
	if err := r.loadRecords(loaded, last); err != nil {
		return false, err
	}
	for source, count := range loaded.end {
		if count > limit.Of(Source(source)) {
			return false, nil
		}
	}
	return true, nil
}
