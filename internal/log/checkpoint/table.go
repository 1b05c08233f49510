package checkpoint

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// batchBytes is the size of the pages of one append: one block of the log.
const batchBytes = 256 << 10

// tableRoot locates an immutable B-tree whose pages are events. A record of an
// inner page has the last key of a child and the position of that child.
type tableRoot struct {
	position api.Position
	// height is 0 for an empty table, and 1 if the root is a leaf.
	height int
}

// table reads a B-tree. It is safe for concurrent use.
type table struct {
	tableRoot
	log         *eventlog.Log
	decryptPage func([]byte) ([]byte, error)
	cache       *PageCache
	id          uint64
	// pendingEvents are consecutive, and replace those of log at their positions.
	pendingEvents []api.Event
}

func openTable(log *eventlog.Log, root Root, cache *PageCache) *table {
	return &table{tableRoot: root.table, decryptPage: root.decryptPage, log: log, cache: cache, id: cache.lastTableID.Add(1)}
}

// readPageFunc returns the data of the event at position.
type readPageFunc func(log *eventlog.Log, position api.Position) ([]byte, error)

// readWithBlock leaves the adjacent pages in the block cache.
func readWithBlock(log *eventlog.Log, position api.Position) ([]byte, error) {
	block, err := log.ReadBlock(position, eventlog.AllColumns)
	if err != nil {
		return nil, err
	}
	return block.Event(int(position - block.First())).Data, nil
}

// readAlone is for random lookups, whose blocks would only evict others.
func readAlone(log *eventlog.Log, position api.Position) ([]byte, error) {
	var events [1]api.Event
	_, err := log.ReadSparse([]api.Position{position}, events[:])
	return events[0].Data, err
}

func (t *table) readEncodedPage(position api.Position, readPage readPageFunc) ([]byte, error) {
	if events := t.pendingEvents; len(events) > 0 && events[0].Position <= position && position <= events[len(events)-1].Position {
		return events[position-events[0].Position].Data, nil
	}
	return readPage(t.log, position)
}

func (t *table) loadPage(position api.Position, readPage readPageFunc) (indexedPage, error) {
	key := pageKey{t.id, position}
	loaded, isCached := t.cache.findPage(key)
	if isCached {
		return loaded, nil
	}
	encoded, err := t.readEncodedPage(position, readPage)
	if err == nil {
		encoded, err = t.decryptPage(encoded)
	}
	if err == nil {
		loaded, err = indexPage(encoded)
	}
	if err != nil {
		return indexedPage{}, fmt.Errorf("checkpoint page at position %d: %w", position, err)
	}
	t.cache.addPage(key, loaded)
	return loaded, nil
}

// readFrom returns up to maxCount records of one leaf from key on, or nothing at the end of the table.
func (t *table) readFrom(key string, maxCount int, readPage readPageFunc) (page, error) {
	position := t.position
	for level := t.height; level > 0; level-- {
		loaded, err := t.loadPage(position, readPage)
		if level == 1 {
			return loaded.decodeFrom(key, maxCount), err
		}
		records := loaded.decodeFrom(key, 1)
		if len(records) == 0 {
			return nil, err
		}
		child, _ := binary.Uvarint(records[0].value)
		position = api.Position(child)
	}
	return nil, nil
}

func (t *table) findValue(key string) (value []byte, found bool, _ error) {
	records, err := t.readFrom(key, 1, readWithBlock)
	if len(records) == 0 || records[0].key != key {
		return nil, false, err
	}
	return records[0].value, true, nil
}

// pageSource returns the next records of a sorted sequence, or none at its end.
type pageSource func() (page, error)

func (t *table) scanFrom(key string) pageSource {
	return func() (page, error) {
		records, err := t.readFrom(key, math.MaxInt, readWithBlock)
		if len(records) > 0 {
			key = records[len(records)-1].key + "\x00"
		}
		return records, err
	}
}

// AppendPagesFunc commits one event for each page at consecutive positions, and returns the first one.
type AppendPagesFunc func(pages [][]byte) (api.Position, error)

// tableWriter writes one level of a B-tree, and through parent the levels above it.
type tableWriter struct {
	appendPages AppendPagesFunc
	current     pageBuilder
	// pending are the pages that await their positions. lastKeys is parallel to it.
	pending      [][]byte
	lastKeys     []string
	pendingBytes int
	parent       *tableWriter
}

func (w *tableWriter) addRecord(added record) error {
	if w.current.isFull() {
		w.finishPage()
	}
	w.current.addRecord(added)
	if w.pendingBytes < batchBytes {
		return nil
	}
	return w.appendPending()
}

func (w *tableWriter) finishPage() {
	encoded := w.current.finishPage()
	w.pending, w.lastKeys = append(w.pending, encoded), append(w.lastKeys, w.current.lastKey)
	w.pendingBytes += len(encoded)
}

func (w *tableWriter) appendPending() error {
	if w.parent == nil {
		w.parent = &tableWriter{appendPages: w.appendPages}
	}
	first, err := w.appendPages(w.pending)
	for offset := 0; err == nil && offset < len(w.lastKeys); offset++ {
		err = w.parent.addRecord(record{key: w.lastKeys[offset], value: binary.AppendUvarint(nil, uint64(first)+uint64(offset))})
	}
	w.pending, w.lastKeys, w.pendingBytes = nil, nil, 0
	return err
}

func (w *tableWriter) finishTable() (tableRoot, error) {
	if len(w.current.payload) == 0 {
		return tableRoot{}, nil
	}
	w.finishPage()
	if w.parent == nil && len(w.pending) == 1 {
		position, err := w.appendPages(w.pending)
		return tableRoot{position: position, height: 1}, err
	}
	if err := w.appendPending(); err != nil {
		return tableRoot{}, err
	}
	root, err := w.parent.finishTable()
	root.height++
	return root, err
}
