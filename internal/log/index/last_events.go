package index

import (
	"bytes"
	"iter"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// LastEvent locates the last event of Stream. Position is 0 if only a Directory has named the stream.
type LastEvent struct {
	Stream   string
	Position api.Position
}

// ListLastEvents is ListStreams with the position of each stream's last event up to limit. It reads each span once, in the order of names.
// The Remote must answer lastEventsRequest, which needs format.V3.
func (x *Index) ListLastEvents(prefix, after string, count int, limit api.Position) (found []LastEvent, err error) {
	if count <= 0 || limit == 0 {
		return nil, nil
	}
	err = x.runQuery(func() (err error) {
		found, err = listLastEventsIn(x.listSpansUpTo(limit), listQuery{prefix: prefix, after: after, count: count, limit: limit})
		return err
	})
	return found, err
}

// lastEventMerger has the first count streams of the sources so far. Sources are added newest first, so the first position of a stream stays.
type lastEventMerger struct {
	count        int
	found, spare []LastEvent
}

// addSource takes streams in byte order, and copies only the names that it keeps.
func (m *lastEventMerger) addSource(source iter.Seq2[[]byte, api.Position]) {
	merged, remaining := m.spare[:0], m.found
	for name, position := range source {
		for len(remaining) > 0 && remaining[0].Stream < string(name) {
			merged = append(merged, remaining[0])
			remaining = remaining[1:]
		}
		if len(merged) >= m.count {
			break
		}
		if len(remaining) == 0 || remaining[0].Stream != string(name) {
			merged = append(merged, LastEvent{Stream: string(name), Position: position})
		}
	}
	merged = append(merged, remaining...)
	m.spare = m.found
	m.found = merged[:min(len(merged), m.count)]
}

// addNames takes the positions of names, or nil if they are unknown.
func (m *lastEventMerger) addNames(names []string, positions []api.Position) {
	m.addSource(func(yield func([]byte, api.Position) bool) {
		var buffer []byte
		for nameIndex, name := range names {
			var position api.Position
			if positions != nil {
				position = positions[nameIndex]
			}
			if buffer = append(buffer[:0], name...); !yield(buffer, position) {
				return
			}
		}
	})
}

func listLastEventsIn(spans []span, query listQuery) (_ []LastEvent, err error) {
	merger := lastEventMerger{count: query.count}
	for _, current := range slices.Backward(spans) {
		switch current := current.(type) {
		case *memtable:
			merger.addSource(current.iterateLastEvents(query))
		case *run:
			cursor := current.newCursor()
			merger.addSource(cursor.iterateLastEvents(query))
			err = current.wrapError(cursor.err)
		case *remoteSpan:
			err = current.addLastEvents(&merger, query)
		case *gap:
			err = current.makeError()
		}
		if err != nil {
			return nil, err
		}
	}
	return merger.found, nil
}

// answerLastEvents answers a lastEventsRequest.
func answerLastEvents(request *Request, spans []span) (response Response, _ error) {
	found, err := listLastEventsIn(spans, listQuery{prefix: request.StreamPrefix, after: request.streams[0], count: request.MaxPositions, limit: request.Last})
	for _, last := range found {
		response.names = append(response.names, last.Stream)
		response.Positions = append(response.Positions, last.Position)
	}
	return response, err
}

func (s *remoteSpan) addLastEvents(merger *lastEventMerger, query listQuery) error {
	request := Request{kind: lastEventsRequest, Query: Query{StreamPrefix: query.prefix, MaxPositions: query.count}, streams: []string{query.after}}
	// An archive has thousands of segments, so its directory names the streams instead.
	skip := func(limit api.Position) (api.Position, error) {
		names, isCovered, err := s.remote.ListStreams(query.prefix, query.after, query.count, limit)
		if !isCovered {
			return limit, err
		}
		merger.addNames(keepFirstNames(names, query.count), nil)
		return 0, err
	}
	return s.visitSegments(request, query.limit, skip, func(response *Response) bool {
		merger.addNames(response.names, response.Positions)
		return false
	})
}

// iterateLastEvents leaves a failure in c.err. Each name is valid until the next one.
func (c *treeCursor) iterateLastEvents(query listQuery) iter.Seq2[[]byte, api.Position] {
	return func(yield func([]byte, api.Position) bool) {
		prefix := makeKey(streamKind, query.prefix)
		key := makeKey(streamKind, max(query.prefix, query.after))
		for c.seekForward(key, 0, 0); c.isAtPrefix(prefix); {
			key = append(key[:0], c.entry.key...)
			position := c.findLastPosition(query.limit)
			if c.next(); c.isAtKey(key) {
				c.seek(key, query.limit, api.StreamEnd)
				if c.isAtKey(key) {
					position = c.findLastPosition(query.limit)
				}
				c.skipKey(key)
			}
			if position > 0 && string(key[1:]) > query.after && !yield(key[1:], position) {
				return
			}
		}
	}
}

// findLastPosition returns the last position of the current chunk up to limit, or 0.
func (c *treeCursor) findLastPosition(limit api.Position) api.Position {
	switch {
	case c.chunk.first > limit:
		return 0
	case c.chunk.last <= limit:
		return c.chunk.last
	}
	var buffer chunkPositions
	positions, err := c.chunk.decodePositions(&buffer)
	if err != nil {
		c.fail(err)
		return 0
	}
	visibleCount, _ := slices.BinarySearch(positions, limit+1)
	return positions[visibleCount-1]
}

func (m *memtable) iterateLastEvents(query listQuery) iter.Seq2[[]byte, api.Position] {
	return func(yield func([]byte, api.Position) bool) {
		m.mutex.Lock()
		streams := m.streams
		m.mutex.Unlock()
		visible := streams.eventNames[:min(uint64(len(streams.eventNames)), uint64(query.limit-m.first)+1)]
		// An element of ends is 1 more than the offset of the last visible event of a stream, or 0 without one.
		ends := make([]uint32, len(streams.nameEnds))
		for offset, id := range visible {
			ends[id] = uint32(offset + 1)
		}
		for _, id := range streams.selectFirstNames(query, func(id nameID) bool { return ends[id] > 0 }) {
			if !yield(streams.lookupName(id), m.first+api.Position(ends[id]-1)) {
				return
			}
		}
	}
}

// selectFirstNames returns, in the byte order of their names, the first query.count IDs that match query and isVisible.
func (d *dictionary) selectFirstNames(query listQuery, isVisible func(nameID) bool) (ids []nameID) {
	keepFirst := func() {
		slices.SortFunc(ids, func(a, b nameID) int { return bytes.Compare(d.lookupName(a), d.lookupName(b)) })
		ids = ids[:min(len(ids), query.count)]
	}
	prefix := []byte(query.prefix)
	var upperBound []byte
	for id := range nameID(len(d.nameEnds)) {
		name := d.lookupName(id)
		if !bytes.HasPrefix(name, prefix) || string(name) <= query.after || upperBound != nil && bytes.Compare(name, upperBound) > 0 || !isVisible(id) {
			continue
		}
		if ids = append(ids, id); len(ids)/2 >= query.count {
			keepFirst()
			upperBound = d.lookupName(ids[len(ids)-1])
		}
	}
	keepFirst()
	return ids
}
