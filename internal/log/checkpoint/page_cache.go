package checkpoint

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kolvana/realmlog/api"
)

// PageCache holds the decoded pages of all checkpoints of a node. It is safe for concurrent use.
type PageCache struct {
	maxBytes    int
	lastTableID atomic.Uint64

	mutex     sync.Mutex
	pages     *simplelru.LRU[pageKey, indexedPage]
	usedBytes int
}

// pageKey has a tableID because a truncation or a restore can reuse a position.
type pageKey struct {
	tableID  uint64
	position api.Position
}

// NewPageCache returns a cache of at most maxBytes.
func NewPageCache(maxBytes int64) *PageCache {
	pages, _ := simplelru.NewLRU[pageKey, indexedPage](math.MaxInt, nil) // Only a size below 1 is an error.
	return &PageCache{maxBytes: int(maxBytes), pages: pages}
}

func (c *PageCache) findPage(key pageKey) (_ indexedPage, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pages.Get(key)
}

func (c *PageCache) addPage(key pageKey, added indexedPage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.pages.Contains(key) {
		c.pages.Add(key, added)
		c.usedBytes += added.countBytes()
	}
	for c.usedBytes > c.maxBytes {
		_, evicted, _ := c.pages.RemoveOldest()
		c.usedBytes -= evicted.countBytes()
	}
}

// Clear drops all pages.
func (c *PageCache) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pages.Purge()
	c.usedBytes = 0
}
