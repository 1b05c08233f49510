package index

import "github.com/kolvana/realmlog/internal/base/prefetch"

// The tables and filters of a large index do not fit in the CPU caches. A cache
// miss costs about 200 ns alone, and a fraction of that when it overlaps others.
// So the hot paths first prefetch for many items. See journal/event-id-index.md.

// prefetchCount is the count of items that are prefetched together.
const prefetchCount = 64

func (f *filter) prefetchBlocks(hashes []uint64) {
	for _, hash := range hashes {
		prefetch.Line(f.selectBlock(hash))
	}
}

// prefetch covers the slots of the bucket for hash.
func (c *headCache) prefetch(hash uint64) {
	if c.usedBytes > 0 {
		prefetch.Line(c.selectBucket(hash))
	}
}

// prefetchRecord covers the record that probably has hash. It follows prefetch.
func (c *headCache) prefetchRecord(hash uint64) {
	if c.usedBytes == 0 {
		return
	}
	if record, _ := c.selectBucket(hash).findCandidate(hash, 0); record != nil {
		prefetch.Line(&record[0])
		prefetch.Line(&record[len(record)-1])
	}
}

// prefetchHashes prefetches for at most prefetchCount streams, by the hashes of their names.
func (m *memtable) prefetchHashes(hashes []uint64) {
	if len(m.states) == 0 {
		return
	}
	var ids [prefetchCount]nameID
	table := &m.streams.table
	for hashIndex, hash := range hashes {
		ids[hashIndex] = max(nameID(*table.findFirstSlot(hash)), 1) - 1
	}
	m.prefetchStreams(ids[:len(hashes)])
}

// prefetchStreams prefetches the states and names of at most prefetchCount streams.
func (m *memtable) prefetchStreams(ids []nameID) {
	var nameEnds [prefetchCount]uint32
	for idIndex, id := range ids {
		nameEnds[idIndex] = m.streams.nameEnds[id]
		prefetch.Line(&m.states[id])
	}
	for _, end := range nameEnds[:len(ids)] {
		if end > 0 {
			prefetch.Line(&m.streams.names[end-1])
			prefetch.Line(&m.streams.names[end-min(end, 24)])
		}
	}
}
