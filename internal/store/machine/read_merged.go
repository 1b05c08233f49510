package machine

import (
	"cmp"
	"container/heap"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

const (
	// minChunkEvents and minChunkBytes bound from below what one read of a source asks for.
	minChunkEvents = 16
	minChunkBytes  = 256 << 10
	// maxBufferedPages bounds merger.bufferedBytes, in units of merger.maxBytes.
	maxBufferedPages = 2
	// maxEmptyReads bounds the work for a page whose filter matches little.
	maxEmptyReads = 16
)

// merger builds one page of the merged order.
//
// Each source applies the filter through its own indexes, and the merge log
// translates the position of its next match into a cursor. The source with the
// lowest cursor goes next. A source that has not been read yet stands at its
// first unexamined position, which is a lower bound. So the cost depends on the
// matches and the count of sources, not on the length of the history between them.
type merger struct {
	*mergedReplay
	// inputs is a heap by cursor, in the direction of request.
	inputs              []*mergeInput
	events              []api.Event
	byteCount, maxBytes int
	// expectedCount is the length of the page, if it is known.
	expectedCount int
	// bufferedBytes is the payload of the matches of all inputs.
	bufferedBytes atomic.Int64
}

type mergeInput struct {
	scan
	id mergelog.Source
	// matches have been read and are not yet in the page.
	matches     []api.Event
	chunkEvents int
	// chunkFirst is scan.first before the last chunk of a backward replay, which raises it if that ends the scan.
	chunkFirst api.Position
	// span and cursor locate matches[0], or else the next position of the scan.
	// After readRemoteChunks they can precede both, so takeSpan may take nothing.
	span   mergelog.Span
	cursor api.Cursor
}

// mergeEvents returns a page whose cursors are indexes.
func (r *mergedReplay) mergeEvents(maxBytes int) (api.EventPage, error) {
	m, request := &merger{mergedReplay: r, maxBytes: maxBytes}, &r.request
	// One more cursor than the page can have tells whether it is the last.
	horizon := m.order.End()
	if request.Filter.IsZero() && !request.Backward {
		horizon = min(horizon, min(horizon, request.After)+api.Cursor(request.Limit)+1)
	}
	remaining, err := r.findWindow(horizon)
	if err != nil {
		return api.EventPage{}, err
	}
	examined := m.narrowWindow(remaining)
	err = m.readWindow(examined)
	if err == nil && len(m.inputs) == 0 && len(m.events) < m.expectedCount && examined != remaining {
		// The window had placeholders, abandoned events or events that the token covers, so the page reaches further.
		if remaining, err = r.findWindow(m.order.End()); err != nil {
			return api.EventPage{}, err
		}
		m, examined = &merger{mergedReplay: r, maxBytes: maxBytes}, remaining
		err = m.readWindow(examined)
	}
	// Lost merge records have no known cursors. So the window shrinks until it ends before them, or starts with them.
	for len(m.events) == 0 && isMergeLogGap(err) && examined.last-examined.after > 1 {
		m, examined = &merger{mergedReplay: r, maxBytes: maxBytes}, examined.halve(request.Backward)
		err = m.readWindow(examined)
	}
	// A page with events ends where a mirror is behind or events are deleted, and the next request waits or fails.
	if err != nil && (!errors.Is(err, ErrMirrorBehind) && !event.IsDeleted(err) || len(m.events) == 0) {
		return api.EventPage{}, err
	}
	if err != nil {
		// The failure may have left an input without a cursor.
		return api.EventPage{Events: m.events, Cursor: m.events[len(m.events)-1].Cursor}, nil
	}
	if len(m.inputs) > 0 {
		return api.EventPage{Events: m.events, Cursor: findCursorBefore(m.inputs[0].cursor, request.Backward)}, nil
	}
	return api.EventPage{Events: m.events, Cursor: examined.findExitCursor(request.Backward), End: examined == remaining}, nil
}

func isMergeLogGap(err error) bool {
	gap := findGap(err)
	return gap != nil && gap.Log == MergeLogName
}

func (m *merger) readWindow(examined window) error {
	if examined.isEmpty() {
		return nil
	}
	if err := m.openInputs(examined); err != nil {
		return err
	}
	return m.fillPage()
}

// findWindow returns the cursors that the request can reach. For a stale one it is exact only up to horizon.
func (r *mergedReplay) findWindow(horizon api.Cursor) (_ window, err error) {
	head := r.order.End()
	if r.request.Stale {
		head, err = r.view.findReadableHead(r.order, &r.request, horizon)
		err = cmp.Or(err, checkBackwardStart(&r.request, head))
	}
	return newWindow(&r.request, head), err
}

// findReadableHead returns the end of the longest prefix of the order in which this node holds every event that can match request.
// For a forward replay it opens only the logs with events from its start to horizon, so a page costs nothing for the other origins.
func (v *View) findReadableHead(order *mergelog.Order, request *api.ReadEventsRequest, horizon api.Cursor) (api.Cursor, error) {
	head := order.End()
	var passed, reached mergelog.Counts
	isBounded := !request.Backward
	if isBounded {
		var passedErr, reachedErr error
		passed, passedErr = order.CountsAt(min(request.After, head))
		reached, reachedErr = order.CountsAt(horizon)
		// Lost merge records exclude no log.
		isBounded = passedErr == nil && reachedErr == nil
	}
	for index, history := range v.state.histories {
		id := firstMirrorIndex + mergelog.Source(index)
		if isBounded && passed.Of(id) == reached.Of(id) || !request.Filter.SelectsRealm(history.Realm) {
			continue
		}
		found, err := v.openHistory(history)
		if err != nil {
			return 0, err
		}
		if readable := max(found.readable, found.base); readable < found.committed {
			ordinal := uint64(readable + 1 - found.base)
			span, err := order.FindSpan(id, ordinal)
			if err != nil {
				return 0, err
			}
			head = min(head, span.CursorOf(ordinal)-1)
		}
	}
	return head, nil
}

// narrowWindow returns the part of remaining that the page can reach. Without a
// filter that is exactly the page, so no event is read in vain.
func (m *merger) narrowWindow(remaining window) window {
	if !m.request.Filter.IsZero() {
		return remaining
	}
	count := min(remaining.last-remaining.after, api.Cursor(m.request.Limit))
	m.expectedCount = int(count)
	if m.request.Backward {
		return window{after: remaining.last - count, last: remaining.last}
	}
	return window{after: remaining.after, last: remaining.after + count}
}

// openInputs adds an input for each source that has events in examined which the reader needs.
func (m *merger) openInputs(examined window) error {
	before, err := m.order.CountsAt(examined.after)
	if err != nil {
		return err
	}
	through, err := m.order.CountsAt(examined.last)
	if err != nil {
		return err
	}
	for id := range mergelog.Source(len(through)) {
		realm, base := m.view.describeSource(id)
		if before.Of(id) == through.Of(id) || !m.request.Filter.SelectsRealm(realm) {
			continue
		}
		first := max(base+api.Position(before.Of(id)), m.token.FindPoint(realm).Position) + 1
		last := min(base+api.Position(through.Of(id)), m.findMergedEnd(id))
		if first > last {
			continue
		}
		found, err := m.view.openMergedSource(id)
		if err != nil {
			return err
		}
		input := &mergeInput{id: id, scan: scan{view: m.view, source: found, request: &m.request, first: first, last: last}}
		if err := m.locateInput(input); err != nil {
			return err
		}
		heap.Push(m, input)
	}
	return nil
}

func (m *merger) locateInput(input *mergeInput) (err error) {
	position := input.findNext()
	if len(input.matches) > 0 {
		position = input.matches[0].Position
	}
	ordinal := uint64(position - input.base)
	if !input.span.Contains(ordinal) {
		input.span, err = m.order.FindSpan(input.id, ordinal)
	}
	input.cursor = input.span.CursorOf(ordinal)
	return err
}

func (m *merger) isPageFull() bool {
	return len(m.events) >= m.request.Limit || m.byteCount >= m.maxBytes
}

func (m *merger) fillPage() error {
	m.readRemoteChunks()
	for emptyReadCount := 0; len(m.inputs) > 0 && !m.isPageFull() && emptyReadCount < maxEmptyReads; {
		input := m.inputs[0]
		if len(input.matches) > 0 {
			m.takeSpan(input)
		} else if input.isTimedOut && len(m.events) > 0 {
			return nil
		} else if err := m.readChunk(input); err != nil {
			return err
		} else if len(input.matches) == 0 && !input.isDone() {
			emptyReadCount++
		}
		if err := m.advanceInput(input); err != nil {
			return err
		}
		if m.bufferedBytes.Load()/maxBufferedPages > int64(m.maxBytes) && input != m.inputs[0] {
			m.discardMatches(input)
		}
	}
	return nil
}

// discardMatches returns the matches of input to its scan. Its cursor stays that of the first one, so it is read again only for the page.
func (m *merger) discardMatches(input *mergeInput) {
	switch {
	case len(input.matches) == 0:
	case m.request.Backward:
		input.first, input.last = input.chunkFirst, input.matches[0].Position
	default:
		input.first = input.matches[0].Position
	}
	m.bufferedBytes.Add(-countEventBytes(input.matches))
	input.matches = nil
}

func countEventBytes(events []api.Event) (byteCount int64) {
	for index := range events {
		byteCount += int64(len(events[index].Data) + len(events[index].Metadata))
	}
	return byteCount
}

// advanceInput restores the heap after events were taken from its first input.
func (m *merger) advanceInput(input *mergeInput) error {
	if len(input.matches) == 0 && input.isDone() {
		heap.Pop(m)
		return nil
	}
	if err := m.locateInput(input); err != nil {
		return err
	}
	heap.Fix(m, 0)
	return nil
}

// readChunk reads the next matches of input.
func (m *merger) readChunk(input *mergeInput) (err error) {
	if input.isDone() {
		return nil
	}
	maxEvents, maxBytes := m.computeChunkLimits(input)
	input.chunkEvents, input.chunkFirst = maxEvents, input.first
	input.matches, err = input.read(maxEvents, maxBytes)
	m.bufferedBytes.Add(countEventBytes(input.matches))
	return err
}

// computeChunkLimits bounds the next read of input. Unless the window is the page, the
// share of each source in the page is unknown, so chunks start small and double.
func (m *merger) computeChunkLimits(input *mergeInput) (maxEvents, maxBytes int) {
	maxEvents = m.request.Limit - len(m.events)
	if m.expectedCount == 0 {
		maxEvents = min(maxEvents, max(2*input.chunkEvents, maxEvents/len(m.inputs), minChunkEvents))
	}
	// Only the shares of all inputs are sure to fit, so a larger chunk needs room.
	unusedBytes := m.maxBytes - int(m.bufferedBytes.Load())
	return maxEvents, max((m.maxBytes-m.byteCount)/len(m.inputs), min(unusedBytes, minChunkBytes), 1)
}

// takeSpan moves the matches in the current span of input to the page.
func (m *merger) takeSpan(input *mergeInput) {
	count, previousBytes := 0, m.byteCount
	for maxCount := min(len(input.matches), m.request.Limit-len(m.events)); count < maxCount && m.byteCount < m.maxBytes; count++ {
		match := &input.matches[count]
		ordinal := uint64(match.Position - input.base)
		if !input.span.Contains(ordinal) {
			break
		}
		match.Cursor, m.byteCount = input.span.CursorOf(ordinal), m.byteCount+len(match.Data)+len(match.Metadata)
	}
	if count > 0 && count == m.expectedCount && len(m.events) == 0 {
		m.events = input.matches[:count]
	} else {
		m.events = append(slices.Grow(m.events, max(0, m.expectedCount-len(m.events))), input.matches[:count]...)
	}
	input.matches = input.matches[count:]
	m.bufferedBytes.Add(int64(previousBytes - m.byteCount))
}

// compareInputs orders by cursor, in the direction of request.
func (m *merger) compareInputs(left, right *mergeInput) int {
	if m.request.Backward {
		return cmp.Compare(right.cursor, left.cursor)
	}
	return cmp.Compare(left.cursor, right.cursor)
}

// The following methods implement heap.Interface.

func (m *merger) Len() int { return len(m.inputs) }

func (m *merger) Less(i, j int) bool {
	return m.compareInputs(m.inputs[i], m.inputs[j]) < 0
}

func (m *merger) Swap(i, j int) { m.inputs[i], m.inputs[j] = m.inputs[j], m.inputs[i] }

func (m *merger) Push(input any) { m.inputs = append(m.inputs, input.(*mergeInput)) }

func (m *merger) Pop() any {
	last := m.inputs[len(m.inputs)-1]
	m.inputs = m.inputs[:len(m.inputs)-1]
	return last
}
