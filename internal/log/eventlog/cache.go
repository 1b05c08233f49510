package eventlog

import (
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
)

// cacheEntryBytes approximates the memory of an entry apart from its value's slices.
const cacheEntryBytes = 256

// Cache holds the most recently used decoded blocks and segment indexes of any number of logs.
type Cache struct {
	lastGeneration atomic.Uint64

	mutex     sync.Mutex
	freeBytes int64
	entries   map[cacheKey]*list.Element
	byRecency list.List
}

type cacheKey struct {
	// generation identifies one log between two truncations.
	generation uint64
	first      api.Position
	kind       entryKind
}

type entryKind uint8

const (
	blockEntry entryKind = iota
	indexEntry
	batchEntry
	// A remoteBlockEntry may be a prefix of its block.
	remoteBlockEntry
)

type cacheEntry struct {
	key   cacheKey
	block *Block
	index segmentIndex
	batch fetchedBatch
}

func (e *cacheEntry) countBytes() int64 {
	total := cacheEntryBytes + cap(e.index)*extentBytes + e.batch.byteCount + len(e.batch.headers)*cacheEntryBytes/2
	if e.block != nil {
		total += cap(e.block.rows) + 4*cap(e.block.rowEnds)
	}
	return int64(total)
}

// NewCache returns a cache of at most capacityBytes. It allocates as it fills.
func NewCache(capacityBytes int64) *Cache {
	return &Cache{freeBytes: max(0, capacityBytes), entries: map[cacheKey]*list.Element{}}
}

// Clear removes all entries.
func (c *Cache) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.byRecency.Len() > 0 {
		c.removeElement(c.byRecency.Back())
	}
}

func (c *Cache) get(key cacheKey) *cacheEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.entries[key]
	if element == nil {
		return nil
	}
	c.byRecency.MoveToFront(element)
	return element.Value.(*cacheEntry)
}

func (c *Cache) put(entry *cacheEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.entries[entry.key]; element != nil {
		c.removeElement(element)
	}
	c.entries[entry.key] = c.byRecency.PushFront(entry)
	for c.freeBytes -= entry.countBytes(); c.freeBytes < 0; {
		c.removeElement(c.byRecency.Back())
	}
}

func (c *Cache) removeElement(element *list.Element) {
	entry := c.byRecency.Remove(element).(*cacheEntry)
	delete(c.entries, entry.key)
	c.freeBytes += entry.countBytes()
}

func (c *Cache) putBlock(generation uint64, block *Block) {
	c.put(&cacheEntry{key: cacheKey{generation: generation, first: block.First()}, block: block})
}

func (c *Cache) putIndex(generation uint64, first api.Position, index segmentIndex) {
	c.put(&cacheEntry{key: cacheKey{generation: generation, first: first, kind: indexEntry}, index: index})
}
