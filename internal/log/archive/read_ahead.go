package archive

import "slices"

const (
	// A sequential reader gets aligned chunks, which can be requested before its next range is known.
	chunkBytes = 1 << 20
	// readAheadFactor times the 512 KiB of a long replay's read sustain 1 GB/s at 30 ms per request.
	readAheadFactor = 64
	// recentReadCount reads show how many segments are being read at once.
	recentReadCount = 128
)

// chooseChunkCount records a read of several blocks, and returns how far to read ahead.
// The segments in use share half of the cache, so that a merged replay does not evict its own chunks.
func (r *Reader) chooseChunkCount(entry Entry, byteCount int) int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recentKeys = append(keepLast(r.recentKeys, recentReadCount-1), entry.Key)
	segmentCount := int64(len(slices.Compact(slices.Sorted(slices.Values(r.recentKeys)))))
	return min(1+int64(byteCount)*readAheadFactor/chunkBytes, r.maxCacheBytes/2/segmentCount/chunkBytes)
}

// readAhead starts to load chunkCount chunks from offset of entry on. The read that needs one reports its error.
func (l Locator) readAhead(entry Entry, offset, chunkCount int64) {
	for offset -= offset % chunkBytes; chunkCount > 0 && offset < entry.Bytes; offset, chunkCount = offset+chunkBytes, chunkCount-1 {
		key := findChunk(entry, offset)
		if _, isCached := l.reader.findCached(key); !isCached {
			l.reader.startTask(key, func() { _, _ = l.reader.loadRange(key) })
		}
	}
	if chunkCount == 0 || entry.End.Position >= l.log.Catalog.End.Position {
		return
	}
	l.reader.startTask(cacheKey{object: entry.Key, offset: entry.Bytes}, func() {
		if next, err := l.findEntry(entry.End.Position + 1); err == nil {
			l.reader.startTask(cacheKey{object: next.Key}, func() { _, _ = l.reader.openSegment(next) })
			l.readAhead(next, 0, chunkCount)
		}
	})
}

// startTask runs task in the background, unless one with key or too many are running.
func (r *Reader) startTask(key cacheKey, task func()) {
	if !r.readAheadSlots.TryAcquire(1) {
		return
	}
	if _, isRunning := r.tasks.LoadOrStore(key, true); isRunning {
		r.readAheadSlots.Release(1)
		return
	}
	go func() {
		defer r.readAheadSlots.Release(1)
		defer r.tasks.Delete(key)
		task()
	}()
}

func findChunk(entry Entry, offset int64) cacheKey {
	start := offset - offset%chunkBytes
	return cacheKey{object: entry.Key, offset: entry.offset + start, byteCount: min(chunkBytes, entry.Bytes-start)}
}

// objectFile is the io.ReaderAt of a segment. It uses the chunks that are cached or requested, and one request for the rest.
type objectFile struct {
	reader *Reader
	entry  Entry
}

func (f objectFile) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	for count < len(buffer) {
		start := offset + int64(count)
		key := findChunk(f.entry, start)
		_, isRequested := f.reader.tasks.Load(key)
		if _, isCached := f.reader.findCached(key); !isCached && !isRequested || start >= f.entry.Bytes {
			key.offset, key.byteCount = f.entry.offset+start, int64(len(buffer)-count)
		}
		data, err := f.reader.loadRange(key)
		if err != nil {
			return count, err
		}
		count += copy(buffer[count:], data[f.entry.offset+start-key.offset:])
	}
	return count, nil
}
