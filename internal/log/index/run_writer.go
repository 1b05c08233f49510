package index

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

// runContent is the input of a new run: a frozen memtable or adjacent runs.
type runContent interface {
	// countMaxStreams returns an upper bound on the count of distinct streams.
	countMaxStreams() int
	// writeChunks calls addChunk in order of key and position.
	writeChunks(writer *runWriter) error
	// listBlockEnds returns the block table of the new run, to which the entries of newIDReader refer.
	listBlockEnds(source Source) ([]uint64, error)
	newIDReader(blockEnds []uint64) idReader
}

// runWriter writes the sections of a run file and fills in the run's footer and filters.
type runWriter struct {
	run   *run
	pages pageWriter
	tree  treeWriter
	// pending is the incomplete last chunk of key.
	key, value []byte
	pending    chunk
	// streamHashes are not yet in the stream filter.
	streamHashes []uint64
}

// addChunk copies its arguments and joins small adjacent chunks of one key.
func (w *runWriter) addChunk(key []byte, next *chunk) {
	isSameKey := bytes.Equal(key, w.key)
	if isSameKey && w.pending.tryExtend(next) {
		return
	}
	w.writePendingChunk()
	deltas := append(w.pending.deltas[:0], next.deltas...)
	w.pending = *next
	w.pending.deltas = deltas
	if !isSameKey {
		if key[0] == streamKind {
			w.recordStream(key)
		}
		w.key = append(w.key[:0], key...)
	}
}

// addList adds the positions at offsets from base. For a type, head is absentHead.
func (w *runWriter) addList(key []byte, base api.Position, offsets []uint32, head Head) {
	var buffer [maxChunkDeltaBytes]byte
	for len(offsets) > 0 {
		deltas, count := buffer[:0], 1
		for ; count < len(offsets) && len(deltas)+binary.MaxVarintLen32 <= maxChunkDeltaBytes; count++ {
			deltas = binary.AppendUvarint(deltas, uint64(offsets[count]-offsets[count-1]))
		}
		next := chunk{first: base + api.Position(offsets[0]), last: base + api.Position(offsets[count-1]), count: count, deltas: deltas}
		if head != absentHead {
			next.firstVersion, next.sealed = head.Version-api.Version(len(offsets)-1), head.Sealed && count == len(offsets)
		}
		w.addChunk(key, &next)
		offsets = offsets[count:]
	}
}

// recordStream is called while w.key is still the previous key.
func (w *runWriter) recordStream(key []byte) {
	r := w.run
	r.streamCount++
	if r.streamCount == 1 {
		r.commonPrefix = string(key[1:])
	} else {
		r.commonPrefix = r.commonPrefix[:countSharedBytes(w.key[1:][:len(r.commonPrefix)], key[1:])]
	}
	if r.streamFilter.isResident() {
		w.streamHashes = append(w.streamHashes, xxh3.Hash(key[1:]))
		if len(w.streamHashes) == prefetchCount {
			w.addStreamHashes()
		}
	}
}

func (w *runWriter) addStreamHashes() {
	w.run.streamFilter.prefetchBlocks(w.streamHashes)
	w.run.streamFilter.add(w.streamHashes, math.MaxUint64)
	w.streamHashes = w.streamHashes[:0]
}

func (w *runWriter) writePendingChunk() {
	if w.pending.count > 0 {
		w.value = w.pending.appendValue(w.value[:0])
		w.tree.add(0, &treeEntry{key: w.key, position: w.pending.first, version: w.pending.firstVersion, value: w.value})
	}
}

// writeIDSections writes the block table, the ID pages, the fences and the ID filter.
func (w *runWriter) writeIDSections(content runContent, source Source) error {
	blockEnds, err := content.listBlockEnds(source)
	if err != nil {
		return err
	}
	w.pages.writeWords(blockEnds)
	r := w.run
	r.blockCount = len(blockEnds)
	if r.hasIDFilter() {
		r.idFilter = newFilter(countIDFilterBlocks(r.countEvents()))
	}
	ids := idWriter{idLayout: r.computeIDLayout(), pages: &w.pages}
	err = visitEntries(content.newIDReader(blockEnds), func(entries []uint64) error {
		ids.addEntries(entries)
		if r.idFilter.isResident() {
			r.idFilter.addIDEntries(entries)
		}
		return w.pages.err
	})
	if err != nil {
		return err
	}
	ids.finishPage()
	r.idPageCount, r.fences = len(ids.fences), allocateRegion[uint64](len(ids.fences))
	copy(r.fences.items, ids.fences)
	w.pages.writeWords(ids.fences)
	w.pages.writeWords(r.idFilter.items)
	return nil
}

func (w *runWriter) writeSections(content runContent, source Source, indexIDs bool) error {
	r := w.run
	if indexIDs {
		r.streamFilter = newShrinkableFilter(content.countMaxStreams())
	}
	if err := content.writeChunks(w); err != nil {
		return err
	}
	w.writePendingChunk()
	w.tree.finish()
	r.treePageCount = w.pages.pageCount
	if !indexIDs {
		return nil
	}
	w.addStreamHashes()
	r.streamFilter.shrink(r.streamCount)
	r.streamFilterBlocks = len(r.streamFilter.items) / filterBlockWords
	if err := w.writeIDSections(content, source); err != nil {
		return err
	}
	w.pages.writeWords(r.streamFilter.items)
	return nil
}

func (x *Index) checkCanceled() error {
	if x.resources.isStopping.Load() {
		return context.Canceled
	}
	return x.checkOpen()
}

func (x *Index) writeRunFile(file vfs.File, r *run, content runContent) error {
	writer := runWriter{run: r, pages: pageWriter{file: file, salt: r.computeSalt(), checkCanceled: x.checkCanceled}}
	writer.tree = treeWriter{pages: &writer.pages, base: r.first}
	if err := writer.writeSections(content, x.source, x.indexIDs); err != nil {
		return err
	}
	writer.pages.flush()
	if writer.pages.err != nil {
		return writer.pages.err
	}
	if _, err := file.WriteAt(r.encode(), int64(writer.pages.pageCount)*pageBytes); err != nil {
		return err
	}
	return file.Sync()
}

// createRun durably writes a run from first to end. After a failure it leaves no file, so it can be retried.
func (x *Index) createRun(first api.Position, end event.Mark, content runContent) (*run, error) {
	bounds := extent{first: first, last: end.Position}
	if err := x.fs.MkdirAll(x.directory); err != nil {
		return nil, err
	}
	r := x.newRun(runName{extent: bounds, sequence: x.lastSequence.Add(1)}.String())
	r.extent, r.chainHash, r.idKey = bounds, end.Hash, x.idKey
	temporaryPath := r.path + temporarySuffix
	file, err := x.fs.Create(temporaryPath)
	if err != nil {
		return nil, err
	}
	err = errors.Join(x.writeRunFile(file, r, content), file.Close())
	if err == nil {
		err = x.fs.Rename(temporaryPath, r.path)
	}
	if err == nil {
		err = x.fs.SyncDir(filepath.Dir(r.path))
	}
	if err != nil {
		r.remove()
		return nil, fmt.Errorf("write index file %s: %w", r.path, errors.Join(err, x.fs.Remove(temporaryPath)))
	}
	return r, nil
}

func (m *memtable) countMaxStreams() int { return len(m.states) }

func (m *memtable) writeChunks(writer *runWriter) error {
	var key []byte
	lists := m.streams.buildPostingLists()
	for rank, id := range lists.ids {
		if rank%prefetchCount == 0 {
			m.prefetchStreams(lists.ids[rank:min(rank+prefetchCount, len(lists.ids))])
		}
		key = append(append(key[:0], streamKind), m.streams.lookupName(id)...)
		writer.addList(key, m.first, lists.selectOffsets(rank), m.states[id].head.unpack())
	}
	lists = m.types.buildPostingLists()
	for rank, id := range lists.ids {
		key = append(append(key[:0], typeKind), m.types.lookupName(id)...)
		writer.addList(key, m.first, lists.selectOffsets(rank), absentHead)
	}
	return writer.pages.err
}
