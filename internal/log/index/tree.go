package index

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// The chunks of a run form a B+ tree, written bottom-up with the root last. A
// page has a header (level, end of the entries, restart count), then entries,
// then the offsets of its restart entries. An entry's key is prefix-compressed
// against the previous key, except at a restart.
const (
	treeHeaderBytes = 4
	restartInterval = 16
	maxKeyBytes     = 1 + MaxNameBytes
	maxPosition     = api.Position(math.MaxUint64)
)

var errMalformedPage = fmt.Errorf("%w: malformed index page", bincodec.ErrCorrupt)

// treeEntry is a chunk in a leaf. In an interior page it repeats the first
// entry of a child, with the child's page number as the value. Entries are
// ordered by key and position, which for a stream is also the order of versions.
type treeEntry struct {
	key      []byte
	position api.Position
	version  api.Version
	value    []byte
}

func (e *treeEntry) isAfter(target *treeEntry) bool {
	if order := bytes.Compare(e.key, target.key); order != 0 {
		return order > 0
	}
	return e.position > target.position || e.version > target.version
}

func countSharedBytes(a, b []byte) int {
	count := min(len(a), len(b))
	for offset := range count {
		if a[offset] != b[offset] {
			return offset
		}
	}
	return count
}

// treePageBuilder is the incomplete page of one level.
type treePageBuilder struct {
	payload, restarts, previousKey []byte
	entryCount                     int
	firstEntry                     treeEntry
}

// tryAdd returns false if entry does not fit. Positions are stored relative to base.
func (b *treePageBuilder) tryAdd(entry *treeEntry, base api.Position) bool {
	if b.entryCount == 0 {
		b.payload, b.restarts = append(b.payload[:0], make([]byte, treeHeaderBytes)...), b.restarts[:0]
		b.firstEntry = treeEntry{key: append(b.firstEntry.key[:0], entry.key...), position: entry.position, version: entry.version}
	}
	sharedCount, restarts := 0, b.restarts
	if b.entryCount%restartInterval == 0 {
		restarts = binary.LittleEndian.AppendUint16(restarts, uint16(len(b.payload)))
	} else {
		sharedCount = countSharedBytes(b.previousKey, entry.key)
	}
	payload := bincodec.AppendBytes(binary.AppendUvarint(b.payload, uint64(sharedCount)), entry.key[sharedCount:])
	payload = binary.AppendUvarint(binary.AppendUvarint(payload, uint64(entry.position-base)), uint64(entry.version))
	payload = bincodec.AppendBytes(payload, entry.value)
	if len(payload)+len(restarts) > pagePayloadBytes {
		return false
	}
	b.payload, b.restarts, b.previousKey = payload, restarts, append(b.previousKey[:0], entry.key...)
	b.entryCount++
	return true
}

// treeWriter builds a tree from ascending entries.
type treeWriter struct {
	pages  *pageWriter
	base   api.Position
	levels []*treePageBuilder
}

func (w *treeWriter) add(level int, entry *treeEntry) {
	if level == len(w.levels) {
		w.levels = append(w.levels, &treePageBuilder{})
	}
	if !w.levels[level].tryAdd(entry, w.base) {
		w.writeChild(level)
		w.levels[level].tryAdd(entry, w.base) // Any entry fits in an empty page.
	}
}

func (w *treeWriter) writePage(level int) int {
	builder := w.levels[level]
	builder.payload[0], builder.payload[3] = byte(level), byte(len(builder.restarts)/2)
	binary.LittleEndian.PutUint16(builder.payload[1:], uint16(len(builder.payload)))
	builder.entryCount = 0
	return w.pages.writePage(append(builder.payload, builder.restarts...))
}

func (w *treeWriter) writeChild(level int) {
	entry := w.levels[level].firstEntry
	entry.value = binary.AppendUvarint(nil, uint64(w.writePage(level)))
	w.add(level+1, &entry)
}

// finish writes the incomplete pages. The tree must have an entry.
func (w *treeWriter) finish() {
	for level := 0; level < len(w.levels)-1; level++ {
		w.writeChild(level)
	}
	w.writePage(len(w.levels) - 1)
}

// treeCursor iterates forward over the leaf entries of a tree. While valid is
// true, entry and chunk describe the current one. A failure clears valid and sets err.
type treeCursor struct {
	readPage  func(pageNumber int) ([]byte, error)
	pageCount int
	base      api.Position

	pageNumber, level int
	entries, restarts []byte
	nextOffset        int

	entry, lookahead treeEntry
	chunk            chunk
	valid            bool
	err              error
}

func (c *treeCursor) fail(err error) bool {
	c.valid, c.err = false, err
	return false
}

func (c *treeCursor) loadPage(pageNumber int) bool {
	page, err := c.readPage(pageNumber)
	if err != nil {
		return c.fail(err)
	}
	end, restartBytes := int(binary.LittleEndian.Uint16(page[1:])), 2*int(page[3])
	if end <= treeHeaderBytes || restartBytes == 0 || end+restartBytes > pagePayloadBytes {
		return c.fail(errMalformedPage)
	}
	c.pageNumber, c.level, c.nextOffset = pageNumber, int(page[0]), treeHeaderBytes
	c.entries, c.restarts = page[:end], page[end:end+restartBytes]
	return true
}

// decodeEntry replaces entry, which holds the previous key, with the entry at
// offset, and returns the offset after it.
func (c *treeCursor) decodeEntry(entry *treeEntry, offset int) int {
	reader := bincodec.NewReader(c.entries[min(offset, len(c.entries)):])
	sharedCount, suffix := reader.Uvarint(), reader.Bytes()
	entry.position, entry.version = c.base+api.Position(reader.Uvarint()), api.Version(reader.Uvarint())
	entry.value = reader.Bytes()
	if reader.Err() != nil || sharedCount > uint64(len(entry.key)) {
		c.fail(errMalformedPage)
		return len(c.entries)
	}
	entry.key = append(entry.key[:sharedCount], suffix...)
	if len(entry.key) == 0 || len(entry.key) > maxKeyBytes {
		c.fail(errMalformedPage)
	}
	return len(c.entries) - reader.Len()
}

func (c *treeCursor) decodeRestart(restartIndex int) {
	c.entry.key = c.entry.key[:0]
	c.nextOffset = c.decodeEntry(&c.entry, int(binary.LittleEndian.Uint16(c.restarts[2*restartIndex:])))
}

func (c *treeCursor) decodeChunk() {
	if c.err == nil {
		c.err = c.chunk.decode(&c.entry)
	}
	c.valid = c.err == nil
}

// next moves to the next entry, or to the first one if the cursor is new.
func (c *treeCursor) next() {
	for c.level > 0 || c.nextOffset >= len(c.entries) {
		pageNumber := c.pageNumber + 1
		if c.entries == nil {
			pageNumber = 0
		}
		c.valid = pageNumber < c.pageCount && c.loadPage(pageNumber)
		if !c.valid {
			return
		}
	}
	c.nextOffset = c.decodeEntry(&c.entry, c.nextOffset)
	c.decodeChunk()
}

// seekInPage moves to the last entry of the page that is not after target, or else to its first entry.
func (c *treeCursor) seekInPage(target *treeEntry) {
	c.decodeRestart(sort.Search(len(c.restarts)/2-1, func(restartIndex int) bool {
		c.decodeRestart(restartIndex + 1)
		return c.entry.isAfter(target)
	}))
	for c.nextOffset < len(c.entries) {
		c.lookahead.key = append(c.lookahead.key[:0], c.entry.key...)
		offset := c.decodeEntry(&c.lookahead, c.nextOffset)
		if c.lookahead.isAfter(target) {
			return
		}
		c.entry, c.lookahead, c.nextOffset = c.lookahead, c.entry, offset
	}
}

// seek moves to the last chunk of key that starts at or before both position
// and version. Without one, it moves to the last chunk of the preceding key, or
// else to the first chunk of the tree.
func (c *treeCursor) seek(key []byte, position api.Position, version api.Version) {
	target := treeEntry{key: key, position: position, version: version}
	for pageNumber := c.pageCount - 1; c.err == nil && c.loadPage(pageNumber); {
		c.seekInPage(&target)
		if c.level == 0 {
			c.decodeChunk()
			return
		}
		child, length := binary.Uvarint(c.entry.value)
		if length <= 0 || child >= uint64(pageNumber) {
			c.fail(errMalformedPage)
		}
		pageNumber = int(child)
	}
}

// seekForward is seek, except that it never stops at a preceding key.
func (c *treeCursor) seekForward(key []byte, position api.Position, version api.Version) {
	c.seek(key, position, version)
	if c.valid && bytes.Compare(c.entry.key, key) < 0 {
		c.next()
	}
}

// skipKey moves to the first chunk after those of key, which must not alias the cursor's key.
func (c *treeCursor) skipKey(key []byte) {
	c.seekForward(key, maxPosition, api.StreamEnd)
	if c.isAtKey(key) {
		c.next()
	}
}

func (c *treeCursor) isAtKey(key []byte) bool { return c.valid && bytes.Equal(c.entry.key, key) }

func (c *treeCursor) isAtPrefix(prefix []byte) bool {
	return c.valid && bytes.HasPrefix(c.entry.key, prefix)
}
