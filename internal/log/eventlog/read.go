package eventlog

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

var readBuffers pool[[]byte]

// ReadBlock returns the sealed block or the snapshot of the tail that holds
// position, with at least the given columns. Damage is bincodec.ErrCorrupt and is
// then reported by Damaged.
func (l *Log) ReadBlock(position api.Position, columns Columns) (*Block, error) {
	l.layoutMutex.RLock()
	block, err := l.readBlock(l.state.Load(), position, columns)
	l.layoutMutex.RUnlock()
	if errors.Is(err, ErrNotLocal) {
		return l.readRemoteBlock(position, columns)
	}
	return block, err
}

// findBlock returns the block that holds position if it is in memory, with any
// columns, and otherwise a block with no columns. It also locates a sealed block.
func (l *Log) findBlock(current *state, position api.Position) (*Block, extent, error) {
	if err := l.checkLocal(current, position); err != nil {
		return nil, extent{}, err
	}
	if position > current.sealedEnd() {
		return current.findMemoryBlock(position), extent{}, nil
	}
	extents, err := l.locateBlocks(current, position)
	if err != nil {
		return nil, extent{}, err
	}
	if entry := l.cache.get(cacheKey{generation: current.generation, first: extents[0].First}); entry != nil {
		return entry.block, extents[0], nil
	}
	return &Block{}, extents[0], nil
}

// FindBlockEnd returns the last position of the sealed block or the tail that holds position. It reads no block.
func (l *Log) FindBlockEnd(position api.Position) (api.Position, error) {
	l.layoutMutex.RLock()
	defer l.layoutMutex.RUnlock()
	block, location, err := l.findBlock(l.state.Load(), position)
	if err != nil {
		return 0, err
	}
	return max(block.Last(), location.Last), nil
}

func (l *Log) decodeExtent(current *state, location extent, block *Block, columns Columns, selected *selection) error {
	return l.useHeader(current, location, func(header Header) error {
		return l.recordDamage(header.Range(), header.decodeSelected(block, columns, selected))
	})
}

func (l *Log) readBlock(current *state, position api.Position, columns Columns) (*Block, error) {
	cached, location, err := l.findBlock(current, position)
	if err != nil || cached.hasColumns(columns) {
		return cached, err
	}
	block := new(Block)
	if err := l.decodeExtent(current, location, block, columns|cached.columns, nil); err != nil {
		return nil, err
	}
	l.cache.putBlock(current.generation, block)
	return block, nil
}

// VisitBlock is ReadBlock for a scan: it neither allocates a block nor adds one
// to the cache. The block and its strings are valid only during the call of visit.
func (l *Log) VisitBlock(position api.Position, columns Columns, visit func(*Block)) error {
	l.layoutMutex.RLock()
	current := l.state.Load()
	block, location, err := l.findBlock(current, position)
	if err == nil && !block.hasColumns(columns) {
		block = scratchBlocks.get()
		defer scratchBlocks.put(block)
		err = l.decodeExtent(current, location, block, columns, nil)
	}
	l.layoutMutex.RUnlock()
	if errors.Is(err, ErrNotLocal) {
		block, err = l.readRemoteBlock(position, columns)
	}
	if err == nil {
		visit(block)
	}
	return err
}

// ReadSparse reads the events at the leading positions that lie in one block, and
// returns their count. positions must be strictly ascending, and events at least
// as long. It decodes only those events, into memory that holds nothing else.
func (l *Log) ReadSparse(positions []api.Position, events []api.Event) (int, error) {
	if len(positions) == 0 {
		return 0, nil
	}
	result, err := l.readSelected(positions)
	if errors.Is(err, ErrNotLocal) {
		var headers []Header
		headers, err = l.loadRemoteHeaders(l.state.Load().generation, Range{positions[0], positions[0]}, 1)
		if err == nil {
			err = headers[0].decodeSelected(&result, AllColumns, selectPositions(positions, headers[0].Range()))
		}
	}
	if err != nil {
		return 0, err
	}
	for index := range result.Len() {
		events[index] = result.Event(index)
		events[index].Position = positions[index]
	}
	return result.Len(), nil
}

// readSelected returns the rows of the leading positions that lie in one local block.
func (l *Log) readSelected(positions []api.Position) (result Block, _ error) {
	l.layoutMutex.RLock()
	defer l.layoutMutex.RUnlock()
	current := l.state.Load()
	cached, location, err := l.findBlock(current, positions[0])
	if err != nil {
		return result, err
	}
	if cached.hasColumns(AllColumns) {
		return cached.copySelected(selectPositions(positions, Range{cached.First(), cached.Last()})), nil
	}
	err = l.decodeExtent(current, location, &result, AllColumns, selectPositions(positions, location.Range))
	return result, err
}

// selectPositions selects the leading, strictly ascending positions that lie in block.
func selectPositions(positions []api.Position, block Range) *selection {
	selected, lowest := new(selection), block.First
	for _, position := range positions {
		if position < lowest || position > block.Last {
			break
		}
		selected[position-block.First], lowest = true, position+1
	}
	return selected
}

// locateBlocks returns the extents from the sealed block that holds position to the end of its segment.
func (l *Log) locateBlocks(current *state, position api.Position) (segmentIndex, error) {
	segment := current.findSegment(position)
	index, err := l.loadIndex(current, segment)
	if err != nil {
		return nil, err
	}
	if extents := index[index.search(position):]; len(extents) > 0 && extents[0].First <= position {
		return extents, nil
	}
	return nil, l.recordDamage(Range{position, position}, fmt.Errorf("%w: block is missing from segment %v", bincodec.ErrCorrupt, segment))
}

// useHeader reads a stored block. The header is valid only during the call of use.
func (l *Log) useHeader(current *state, block extent, use func(Header) error) (err error) {
	buffer := readBuffers.get()
	defer readBuffers.put(buffer)
	var header Header
	*buffer, header, err = l.readExtents(current, (*buffer)[:0], segmentIndex{block})
	if err != nil {
		return err
	}
	return use(header)
}

// readExtents appends blocks that are adjacent in one file to buffer, with one
// read. On an error it still returns the intact blocks before the failure. last
// is the header of the last block returned.
func (l *Log) readExtents(current *state, buffer []byte, extents segmentIndex) (_ []byte, last Header, err error) {
	size := int(extents[len(extents)-1].endOffset() - extents[0].offset)
	buffer = slices.Grow(buffer, size)
	var data []byte
	err = l.useExistingFile(l.formatSegmentPath(current.findSegment(extents[0].First).First), func(file vfs.File) error {
		count, err := file.ReadAt(buffer[len(buffer):len(buffer)+size], extents[0].offset)
		data = buffer[len(buffer) : len(buffer)+count]
		return err
	})
	if err != nil && !vfs.IsDataLoss(err) {
		return buffer, last, err
	}
	for _, block := range extents {
		header, err := parseStoredHeader(data, block.offset)
		if err == nil && (header.Range() != block.Range || int64(header.Length) != block.length) {
			err = fmt.Errorf("%w: offset %d has block %v of %d bytes", bincodec.ErrCorrupt, block.offset, header.Range(), header.Length)
		}
		if err != nil {
			return buffer, last, l.recordDamage(block.Range, err)
		}
		toggleOffsetMask(data, block.offset)
		buffer, data, last = buffer[:len(buffer)+header.Length], data[header.Length:], header
	}
	return buffer, last, nil
}

// MarkAt returns the mark of any position from 0 to ReadableEnd.
func (l *Log) MarkAt(position api.Position) (event.Mark, error) {
	if mark, found := l.state.Load().findKnownMark(position); found {
		return mark, nil
	}
	tail, err := l.readAnyTailAt(position)
	if err != nil {
		return event.Mark{}, err
	}
	return tail.computeMark(), nil
}

// HasLocalMark reports whether MarkAt needs no Remote for position.
func (l *Log) HasLocalMark(position api.Position) bool {
	current := l.state.Load()
	return position <= current.end.Position && (!current.isAbsent(position) || !current.isAbsent(position+1))
}

// readTailAt returns the tail that the log had when it ended at position. At a
// block boundary, the header of either adjacent block is sufficient.
func (l *Log) readTailAt(current *state, position api.Position) (*Block, error) {
	empty := &Block{columns: AllColumns}
	if position == 0 {
		return empty, nil
	}
	if end, found := current.findMarkerMark(position); found {
		empty.previous = end
		return empty, nil
	}
	if err := l.checkLocal(current, position); err != nil {
		return nil, err
	}
	if position >= current.sealedEnd() {
		return current.findMemoryBlock(position + 1).slicePrefix(position), nil
	}
	extents, err := l.locateBlocks(current, position)
	if err == nil && extents[0].Last == position {
		err = l.useHeader(current, extents[0], func(header Header) error {
			empty.previous = header.End
			return nil
		})
		if err == nil {
			return empty, nil
		}
	}
	if err != nil && !errors.Is(err, bincodec.ErrCorrupt) {
		return nil, err
	}
	block, err := l.readBlock(current, position+1, AllColumns)
	if err != nil {
		return nil, err
	}
	return block.slicePrefix(position), nil
}

// BoundaryAt returns the mark of the last event at or before position that ends
// an append, or the zero Mark if there is none.
func (l *Log) BoundaryAt(position api.Position) (event.Mark, error) {
	for position > 0 {
		block, err := l.ReadBlock(position, Headers)
		if err != nil {
			return event.Mark{}, err
		}
		for ; position >= block.First(); position-- {
			if block.Event(int(position - block.First())).EndsAppend {
				return l.MarkAt(position)
			}
		}
	}
	return event.Mark{}, nil
}

// SeekTime returns the first position whose commit time is at or after target,
// or End+1. It is a binary search over blocks.
func (l *Log) SeekTime(target time.Time) (api.Position, error) {
	return l.SeekTimeWithin(Range{1, l.ReadableEnd()}, target)
}

// SeekTimeWithin is SeekTime that reads only the blocks of positions. A result outside of them is not exact.
func (l *Log) SeekTimeWithin(positions Range, target time.Time) (api.Position, error) {
	low, high := positions.First, positions.Last+1
	for low < high {
		block, err := l.ReadBlock(low+(high-low)/2, Headers)
		if err != nil {
			return 0, err
		}
		switch index := sort.Search(block.Len(), func(index int) bool { return !block.Event(index).Time.Before(target) }); index {
		case 0:
			high = block.First()
		case block.Len():
			low = block.Last() + 1
		default:
			return block.First() + api.Position(index), nil
		}
	}
	return low, nil
}
