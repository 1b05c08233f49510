package archive

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/objectstore"
)

// cacheEntryBytes estimates the memory of a cache entry without its value.
const cacheEntryBytes = 512

// ReaderConfig configures a Reader.
type ReaderConfig struct {
	Store      objectstore.Store
	Resources  *indexedlog.Resources
	CacheBytes int64
	// ReadsAhead lets the Reader start goroutines.
	ReadsAhead bool
}

// Reader reads an archive through a cache in memory. It is safe for concurrent use.
type Reader struct {
	store     timedStore
	resources *indexedlog.Resources
	// lifetime ends the requests of the methods that take no context.
	lifetime context.Context
	loads    singleflight.Group
	// readAheadSlots is nil without ReaderConfig.ReadsAhead.
	readAheadSlots *semaphore.Weighted
	// tasks has the cacheKey of each running task of startTask.
	tasks         sync.Map
	maxCacheBytes int64

	// mutex guards the fields below.
	mutex       sync.Mutex
	cache       *simplelru.LRU[cacheKey, cacheValue]
	cachedBytes int64
	recentKeys  []string
}

// cacheKey names a range of an object or, if byteCount is 0, the decoded metadata of what starts at offset.
type cacheKey struct {
	object            string
	offset, byteCount int64
}

type cacheValue struct {
	value     any
	byteCount int64
}

// NewReader returns a Reader that works until lifetime is done.
func NewReader(lifetime context.Context, config ReaderConfig) *Reader {
	r := &Reader{store: timedStore{config.Store}, resources: config.Resources, lifetime: lifetime, maxCacheBytes: config.CacheBytes}
	if config.ReadsAhead {
		r.readAheadSlots = semaphore.NewWeighted(config.CacheBytes / 4 / chunkBytes)
	}
	r.cache, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, evicted cacheValue) { r.cachedBytes -= evicted.byteCount }) // The size is valid.
	return r
}

// WithEmptyCache returns a Reader whose reads show what the store has now.
func (r *Reader) WithEmptyCache(ctx context.Context) *Reader {
	return NewReader(ctx, ReaderConfig{Store: r.store.objects, Resources: r.resources, CacheBytes: 4 * chunkBytes})
}

// ClearCache frees the memory of the cache.
func (r *Reader) ClearCache() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cache.Purge()
}

func (r *Reader) findCached(key cacheKey) (any, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cached, found := r.cache.Get(key)
	return cached.value, found
}

func (r *Reader) addCached(key cacheKey, added cacheValue) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cache.Remove(key)
	r.cache.Add(key, added)
	r.cachedBytes += added.byteCount
	for r.cachedBytes > r.maxCacheBytes {
		r.cache.RemoveOldest()
	}
}

// evictAfterError returns err with the name of object. The next read does not get the same damaged bytes from the cache.
func (r *Reader) evictAfterError(object string, err error) error {
	if err == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, key := range r.cache.Keys() {
		if key.object == object {
			r.cache.Remove(key)
		}
	}
	return describeObjectError(object, err)
}

// loadCached returns the value of key. Concurrent callers share one call of load.
func loadCached[Value any](r *Reader, key cacheKey, load func() (_ Value, byteCount int64, _ error)) (Value, error) {
	if value, found := r.findCached(key); found {
		return value.(Value), nil
	}
	value, err, _ := r.loads.Do(fmt.Sprint(key), func() (any, error) {
		value, byteCount, err := load()
		if err == nil {
			r.addCached(key, cacheValue{value: value, byteCount: byteCount + cacheEntryBytes})
		}
		return value, err
	})
	return value.(Value), err
}

func (r *Reader) loadRange(key cacheKey) ([]byte, error) {
	return loadCached(r, key, func() ([]byte, int64, error) {
		data, err := r.store.readRange(r.lifetime, key.object, key.offset, key.byteCount)
		return data, key.byteCount, err
	})
}

// loadPage returns the catalog page of a segment, which is empty for no key.
func (r *Reader) loadPage(segmentKey string) ([]Entry, error) {
	if segmentKey == "" {
		return nil, nil
	}
	key := segmentKey + pageSuffix
	return loadCached(r, cacheKey{object: key}, func() ([]Entry, int64, error) {
		var page []Entry
		data, err := r.store.read(r.lifetime, key, 0)
		if err == nil {
			page, err = decodePage(data)
			err = describeObjectError(key, err)
		}
		if isLost(err) {
			data, page, err = r.rebuildPage(segmentKey, err)
		}
		return page, int64(len(data) + len(page)*int(unsafe.Sizeof(Entry{}))), err
	})
}

// FindSegment returns the segment that has position, which must be from 1 to catalog.End.
func (r *Reader) FindSegment(catalog Catalog, position api.Position) (Entry, error) {
	segment, _, err := r.findSegmentPath(catalog, position)
	return segment, err
}

// findSegmentPath is FindSegment, and also returns the entries of keptCatalogLevel and lostCatalogLevel that lead to the segment.
func (r *Reader) findSegmentPath(catalog Catalog, position api.Position) (_ Entry, repairedEntries []Entry, _ error) {
	found := Entry{Key: catalog.lastKey, level: math.MaxUint8}
	for found.level > 0 {
		load, maxLevel := r.loadPage, found.level-1
		if found.level == lostCatalogLevel {
			load = func(string) ([]Entry, error) { return r.loadLostPage(found) }
			// The lost archive may itself have replaced one. Only a corrupt page forms a cycle.
			if !slices.ContainsFunc(repairedEntries, func(earlier Entry) bool { return earlier.Key == found.Key }) {
				maxLevel = lostCatalogLevel
			}
		}
		if found.level == lostCatalogLevel || found.level == keptCatalogLevel {
			repairedEntries = append(repairedEntries, found)
		}
		page, err := load(found.Key)
		if err != nil {
			return Entry{}, nil, err
		}
		index := searchEntries(page, position)
		if index < 0 || page[index].level > maxLevel || page[index].After.Position >= position {
			return Entry{}, nil, fmt.Errorf("%w: the catalog page of object %s lacks position %d", bincodec.ErrCorrupt, found.Key, position)
		}
		found = page[index]
	}
	return found, repairedEntries, nil
}

// usedSegment has the range of a segment that a catalog refers to. After a repair, the segment can have more events.
type usedSegment struct {
	Entry
	used indexedlog.Segment
}

func (r *Reader) findUsedSegment(catalog Catalog, position api.Position) (usedSegment, error) {
	entry, repairedEntries, err := r.findSegmentPath(catalog, position)
	used := indexedlog.Segment{After: entry.After, End: entry.End}
	for _, repaired := range repairedEntries {
		if repaired.After.Position > used.After.Position {
			used.After = repaired.After
		}
		if repaired.End.Position < used.End.Position {
			used.End = repaired.End
		}
	}
	return usedSegment{Entry: entry, used: used}, err
}
