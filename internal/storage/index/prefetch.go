package index

// The tables and filters of a large index do not fit in the CPU caches. A cache
// miss costs about 200 ns alone, and about 30 ns in a short loop of independent
// loads. Go has no prefetch instruction, so the hot paths first run such a loop
// over the memory that they are about to use. See journal/event-id-index.md.

// prefetchCount is the count of items that are prefetched together.
const prefetchCount = 64

// keepLoads takes the sum of prefetched values, so that the compiler keeps the loads.
//
//go:noinline
func keepLoads(uint64) {}

// prefetchID requires Index.mutex.
func prefetchID(spans []span, hash uint64) {
	var words [prefetchCount / 2]*uint64
	count := 0
	for _, candidate := range spans[:min(len(spans), len(words))] {
		switch candidate := candidate.(type) {
		case *run:
			words[count] = &candidate.idFilter.items[candidate.idFilter.selectOffset(hash)]
		case *memtable:
			words[count] = &candidate.ids.slots[candidate.ids.selectSlot(hash)]
		default:
			continue
		}
		count++
	}
	var sum uint64
	for _, word := range words[:count] {
		sum += *word
	}
	keepLoads(sum)
}

func (f *filter) prefetchBlocks(hashes []uint64) {
	var sum uint64
	for _, hash := range hashes {
		sum += f.items[f.selectOffset(hash)]
	}
	keepLoads(sum)
}

// prefetchBucket loads the cache lines that a bucket of a headCache usually fills.
func prefetchBucket(bucket []byte) {
	keepLoads(uint64(bucket[320] + bucket[256] + bucket[192] + bucket[128] + bucket[64] + bucket[0]))
}

// prefetchHashes prefetches for at most prefetchCount streams, by the hashes of their names.
func (m *memtable) prefetchHashes(hashes []uint64) {
	if len(m.states) == 0 {
		return
	}
	var ids [prefetchCount]nameID
	table := &m.streams.table
	for hashIndex, hash := range hashes {
		ids[hashIndex] = max(nameID(table.slots[table.selectSlot(hash)]), 1) - 1
	}
	m.prefetchStreams(ids[:len(hashes)])
}

// prefetchStreams loads the states and names of at most prefetchCount streams.
func (m *memtable) prefetchStreams(ids []nameID) {
	var nameEnds [prefetchCount]uint32
	var sum uint64
	for idIndex, id := range ids {
		nameEnds[idIndex] = m.streams.nameEnds[id]
		sum += uint64(m.states[id].head)
	}
	for _, end := range nameEnds[:len(ids)] {
		if end > 0 {
			sum += uint64(m.streams.names[end-1] + m.streams.names[end-min(end, 24)])
		}
	}
	keepLoads(sum)
}
