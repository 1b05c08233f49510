package priority

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

const (
	// A node receives no further batch of a key that has maxKeyBytes in its cache. Once the cache
	// has maxTotalBytes, that limit is guaranteedKeyBytes, which hold several 100 kB of typical events.
	maxKeyBytes        = 16 << 20
	maxTotalBytes      = 128 << 20
	guaranteedKeyBytes = 96 << 10
)

// Cache has a node's batches, in memory and in one file of length-prefixed batches. It is safe for concurrent use.
// The file needs no checksum, because a damaged batch has an ID that no Mark refers to.
type Cache struct {
	fs   vfs.FS
	path string

	mutex      sync.RWMutex
	byKey      map[string]*keyBatches
	totalBytes int
	// unsynced has the batches that the file lacks.
	unsynced []*Batch

	// fileMutex is acquired before mutex.
	fileMutex    sync.Mutex
	fileBytes    int64
	needsRewrite bool
}

type keyBatches struct {
	byID        map[BatchID]*Batch
	memoryBytes int
}

// OpenCache loads the readable batches of the file at path. The Cache is usable even with an error.
func OpenCache(filesystem vfs.FS, path string) (*Cache, error) {
	cache := &Cache{fs: filesystem, path: path, byKey: map[string]*keyBatches{}}
	data, err := vfs.ReadFile(filesystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return cache, nil
	}
	for reader := bincodec.NewReader(data); reader.Len() > 0; {
		encoded := reader.Bytes()
		if len(encoded) == 0 {
			break
		}
		if batch, err := DecodeBatch(bytes.Clone(encoded)); err == nil {
			cache.Add(batch)
		}
	}
	// The end of the file may be torn, and its content may not have been synced.
	cache.needsRewrite = true
	return cache, err
}

// Add makes batch readable. Sync makes it durable.
func (c *Cache) Add(batch *Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stored := c.byKey[batch.Key]
	if stored == nil {
		stored = &keyBatches{byID: map[BatchID]*Batch{}}
		c.byKey[batch.Key] = stored
	}
	if stored.byID[batch.ID] == nil {
		stored.byID[batch.ID] = batch
		stored.memoryBytes += batch.memoryBytes
		c.totalBytes += batch.memoryBytes
		c.unsynced = append(c.unsynced, batch)
	}
}

// HasRoom reports whether the node may receive another batch of key.
func (c *Cache) HasRoom(key string) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	stored := c.byKey[key]
	return stored == nil || stored.memoryBytes < guaranteedKeyBytes || stored.memoryBytes < maxKeyBytes && c.totalBytes < maxTotalBytes
}

// ListBatches returns the batch head of key and its predecessors that end above after, newest first.
// If the cache lacks one of them, the list ends before it and missing is its ID.
func (c *Cache) ListBatches(key string, head BatchID, after api.Position) (batches []*Batch, missing BatchID, isComplete bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	stored := cmp.Or(c.byKey[key], &keyBatches{})
	for id := head; ; {
		batch := stored.byID[id]
		if batch == nil {
			return batches, id, false
		}
		batches = append(batches, batch)
		if batch.After <= after {
			return batches, BatchID{}, true
		}
		id = batch.Previous
	}
}

// LoadChain returns the batches of mark that end above after, or false if the cache lacks one.
func (c *Cache) LoadChain(mark Mark, after api.Position) (_ Chain, isComplete bool) {
	batches, _, isComplete := c.ListBatches(mark.Key, mark.Head, after)
	if !isComplete {
		return Chain{}, false
	}
	slices.Reverse(batches)
	return Chain{history: mark.History, prefixes: mark.Prefixes, batches: batches}, true
}

// FindLastPosition returns the highest end of a batch of key, or 0.
func (c *Cache) FindLastPosition(key string) (last api.Position) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, batch := range cmp.Or(c.byKey[key], &keyBatches{}).byID {
		last = max(last, batch.Last)
	}
	return last
}

// ListKeys returns the keys that have a batch.
func (c *Cache) ListKeys() []string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.Collect(maps.Keys(c.byKey))
}

// Trim removes the batches of key that a mirror with the given generation and watermark has made obsolete.
func (c *Cache) Trim(key string, generation uint64, watermark api.Position) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stored := cmp.Or(c.byKey[key], &keyBatches{})
	for id, batch := range stored.byID {
		if batch.Generation < generation || batch.Generation == generation && batch.Last <= watermark {
			delete(stored.byID, id)
			stored.memoryBytes -= batch.memoryBytes
			c.totalBytes -= batch.memoryBytes
		}
	}
	if len(stored.byID) == 0 {
		delete(c.byKey, key)
	}
}

// Sync makes all batches durable, and rewrites a file of which more than half is obsolete. Concurrent calls share a write.
func (c *Cache) Sync() error {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	batches, rewrites := c.takeUnsynced()
	var data []byte
	for _, batch := range batches {
		data = bincodec.AppendBytes(data, batch.Encoded)
	}
	var err error
	switch {
	case rewrites && len(data) == 0:
		err = c.fs.Remove(c.path)
	case rewrites:
		err = vfs.WriteFileAtomic(c.fs, c.path, data)
	case len(data) > 0:
		err = c.appendToFile(data)
	}
	if rewrites {
		c.fileBytes = 0
	}
	c.fileBytes += int64(len(data))
	c.needsRewrite = err != nil
	return err
}

// takeUnsynced returns the batches to append to the file, or all batches if they must replace it.
func (c *Cache) takeUnsynced() (batches []*Batch, rewrites bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batches = c.unsynced
	c.unsynced = nil
	isNewFile := c.fileBytes == 0 && len(batches) > 0
	if !isNewFile && !c.needsRewrite && c.fileBytes <= 2*int64(c.totalBytes) {
		return batches, false
	}
	batches = nil
	for _, stored := range c.byKey {
		batches = slices.AppendSeq(batches, maps.Values(stored.byID))
	}
	return batches, true
}

func (c *Cache) appendToFile(data []byte) error {
	file, err := c.fs.Open(c.path)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, c.fileBytes); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
