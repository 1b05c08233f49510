package index

import (
	"bytes"
	"slices"
	"sync"
	"unsafe"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/prefetch"
)

// skipInterval bounds the links that are followed to reach any event of a stream.
const skipInterval = 32

// streamState describes the events of one stream in a memtable.
type streamState struct {
	head       packedHead
	lastOffset uint32
	eventCount uint32
}

// memtable indexes an extent in memory. Its per-event arrays are append-only,
// so a query holds mutex only to copy their slice headers.
type memtable struct {
	first api.Position
	// frozen is set, under Index.mutex, once the memtable takes no more events.
	frozen bool
	// firstReference is 0 until Index.assignReferences sets it.
	firstReference streamReference

	// mutex guards the fields below. For a memtable in an Index, the writer holds
	// Index.mutex too, so either one suffices for reading.
	mutex          sync.Mutex
	streams, types dictionary
	// states is indexed by the nameID of a stream.
	states []streamState
	// previousOffsets links each event to the previous event of its stream.
	previousOffsets []uint32
	// skipOffsets has every skipInterval-th event of the streams that have so many.
	skipOffsets map[nameID][]uint32
	// ids holds ID entries.
	ids hashTable
}

func newMemtable(first api.Position) *memtable {
	return &memtable{
		first: first, streams: dictionary{table: newHashTable()}, types: dictionary{table: newHashTable()},
		skipOffsets: map[nameID][]uint32{}, ids: newHashTable(),
	}
}

func (m *memtable) countEvents() int { return len(m.previousOffsets) }

func (m *memtable) bounds() extent {
	return extent{first: m.first, last: m.first + api.Position(m.countEvents()) - 1}
}

func (m *memtable) countBytes() int64 {
	return int64(m.streams.countBytes() + m.types.countBytes() + cap(m.states)*int(unsafe.Sizeof(streamState{})) +
		4*cap(m.previousOffsets) + 8*m.ids.slotCount)
}

func (m *memtable) add(entries []Entry, indexIDs bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if indexIDs {
		m.addIDs(entries)
	}
	var hashes [prefetchCount]uint64
	for batch := range slices.Chunk(entries, prefetchCount) {
		for entryIndex := range batch {
			hashes[entryIndex] = hashName(batch[entryIndex].Stream)
		}
		m.prefetchHashes(hashes[:len(batch)])
		for entryIndex := range batch {
			m.addEvent(&batch[entryIndex], m.streams.internName(batch[entryIndex].Stream, hashes[entryIndex]))
		}
	}
}

// addWithHeads is add with IDs, for at most maxBatchEntries, that also updates heads.
// The streams of m have the references from firstReference on, and no others do.
func (m *memtable) addWithHeads(entries []Entry, heads *headCache, firstReference streamReference) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var hashes [maxBatchEntries]uint64
	var references [maxBatchEntries]streamReference
	for index := range entries {
		hashes[index] = hashName(entries[index].Stream)
		heads.prefetch(hashes[index])
	}
	for _, hash := range hashes[:len(entries)] {
		heads.prefetchRecord(hash)
	}
	for index := range entries {
		references[index] = heads.putHashed(entries[index].Stream, hashes[index], entries[index].Head)
		if references[index] >= firstReference {
			prefetch.Line(&m.states[references[index]-firstReference])
		} else {
			prefetch.Line(m.streams.table.findFirstSlot(hashes[index]))
		}
	}
	m.addIDs(entries)
	for index := range entries {
		entry, id := &entries[index], nameID(references[index]-firstReference)
		if references[index] < firstReference {
			id = m.streams.internName(entry.Stream, hashes[index])
			if cached := heads.find(entry.Stream, hashes[index]); cached != nil {
				cached.storeReference(firstReference + streamReference(id))
			}
		}
		m.addEvent(entry, id)
	}
}

// addIDs precedes the addEvent of each entry.
func (m *memtable) addIDs(entries []Entry) {
	for entryIndex := range entries {
		prefetch.Line(m.ids.findFirstSlot(entries[entryIndex].IDHash))
	}
	for entryIndex := range entries {
		m.ids.insert(entries[entryIndex].IDHash&^idOffsetMask | uint64(m.countEvents()+entryIndex+1))
	}
}

// addEvent adds entry, whose stream has the given id.
func (m *memtable) addEvent(entry *Entry, id nameID) {
	if !m.types.tryRepeatLastName(entry.Type) {
		m.types.addEvent(m.types.internName(entry.Type, hashName(entry.Type)))
	}
	m.streams.addEvent(id)
	if int(id) == len(m.states) {
		m.states = appendDoubling(m.states, streamState{})
	}
	state := &m.states[id]
	previousOffset := state.lastOffset
	*state = streamState{head: entry.Head.pack(), lastOffset: uint32(m.countEvents()), eventCount: state.eventCount + 1}
	m.previousOffsets = appendDoubling(m.previousOffsets, previousOffset)
	if state.eventCount%skipInterval == 0 {
		m.skipOffsets[id] = append(m.skipOffsets[id], state.lastOffset)
	}
}

// appendIDMatches requires either mutex.
func (m *memtable) appendIDMatches(positions []api.Position, hash uint64) []api.Position {
	for shard, slot := m.ids.locate(hash); shard.slots[slot] != 0; slot = shard.nextSlot(slot) {
		positions = appendIfMatch(positions, shard.slots[slot], hash, m.first)
	}
	return positions
}

// streamCursor moves backward over a snapshot of the events of one stream in a
// memtable. Its streamState describes the events up to the current one.
type streamCursor struct {
	streamState
	previousOffsets, skipOffsets []uint32
}

// newStreamCursor returns a cursor at the last event of stream.
func (m *memtable) newStreamCursor(stream string) streamCursor {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	id, found := m.streams.findName(stream, hashName(stream))
	if !found {
		return streamCursor{}
	}
	return streamCursor{streamState: m.states[id], previousOffsets: m.previousOffsets, skipOffsets: m.skipOffsets[id]}
}

func (c *streamCursor) moveTo(offset, eventCount uint32) {
	head := Head{Version: c.head.unpack().Version - api.Version(c.eventCount-eventCount)}
	c.streamState = streamState{head: head.pack(), lastOffset: offset, eventCount: eventCount}
}

func (c *streamCursor) moveToPrevious() { c.moveTo(c.previousOffsets[c.lastOffset], c.eventCount-1) }

// moveToSkip moves to the event at skipOffsets[skipIndex], if that precedes the current one.
func (c *streamCursor) moveToSkip(skipIndex int) {
	if eventCount := (skipIndex + 1) * skipInterval; eventCount < int(c.eventCount) {
		c.moveTo(c.skipOffsets[skipIndex], uint32(eventCount))
	}
}

func (m *memtable) findHead(stream string, limit api.Position) (Head, error) {
	cursor, maxOffset := m.newStreamCursor(stream), uint32(min(limit-m.first, maxRunEvents))
	skipIndex, _ := slices.BinarySearch(cursor.skipOffsets, maxOffset)
	for cursor.moveToSkip(skipIndex); cursor.eventCount > 0; cursor.moveToPrevious() {
		if cursor.lastOffset <= maxOffset {
			return cursor.head.unpack(), nil
		}
	}
	return absentHead, nil
}

func (m *memtable) readPositions(stream string, firstVersion api.Version, positions []api.Position) error {
	cursor := m.newStreamCursor(stream)
	lastVersion := firstVersion + api.Version(len(positions)) - 1
	excessCount := int(max(0, cursor.head.unpack().Version-lastVersion))
	for cursor.moveToSkip(max(0, int(cursor.eventCount)-excessCount) / skipInterval); cursor.eventCount > 0; cursor.moveToPrevious() {
		version := cursor.head.unpack().Version
		if version < firstVersion {
			break
		}
		if version <= lastVersion {
			positions[version-firstVersion] = m.first + api.Position(cursor.lastOffset)
		}
	}
	return nil
}

func (m *memtable) listStreams(query listQuery) ([]string, error) {
	m.mutex.Lock()
	streams := m.streams
	m.mutex.Unlock()

	// IDs are assigned in order of first use, so the streams that exist at the limit are a prefix of them.
	visibleCount := min(uint64(len(streams.eventNames)), uint64(query.limit-m.first)+1)
	lastID := slices.Max(streams.eventNames[:visibleCount])
	prefix := []byte(query.prefix)
	var names []string
	upperBound := ""
	for id := range lastID + 1 {
		name := streams.lookupName(id)
		if !bytes.HasPrefix(name, prefix) || string(name) <= query.after || upperBound != "" && string(name) > upperBound {
			continue
		}
		names = append(names, string(name))
		if len(names)/2 >= query.count {
			names = keepFirstNames(names, query.count)
			upperBound = names[len(names)-1]
		}
	}
	return keepFirstNames(names, query.count), nil
}

func (m *memtable) findCandidates(query Query) (Candidates, error) {
	var typeIDs []nameID
	m.mutex.Lock()
	streams, eventTypes := m.streams, m.types.eventNames
	for _, eventType := range query.Types {
		if id, found := m.types.findName(eventType, hashName(eventType)); found {
			typeIDs = append(typeIDs, id)
		}
	}
	m.mutex.Unlock()

	prefix := []byte(query.StreamPrefix)
	hasPrefix := func(id nameID) bool { return len(prefix) == 0 || bytes.HasPrefix(streams.lookupName(id), prefix) }
	mayMatch := len(query.Types) == 0 || len(typeIDs) > 0
	if mayMatch && len(prefix) > 0 && query.CountPositions() > len(streams.nameEnds) {
		// For a long range it is cheaper to test each name once.
		matches := make([]bool, len(streams.nameEnds))
		for id := range matches {
			matches[id] = hasPrefix(nameID(id))
		}
		hasPrefix, mayMatch = func(id nameID) bool { return matches[id] }, slices.Contains(matches, true)
	}
	if !mayMatch {
		return Candidates{CoveredCount: query.CountPositions(), Exact: true}, nil
	}
	return query.scan(func(position api.Position) bool {
		offset := position - m.first
		return (len(typeIDs) == 0 || slices.Contains(typeIDs, eventTypes[offset])) && hasPrefix(streams.eventNames[offset])
	}), nil
}
