package eventlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

// MaxFetchBytes bounds the maxBytes of a call of Remote.ReadBlocks.
const MaxFetchBytes = 1 << 20

// ErrNotLocal reports a position that is absent, or beyond End but within ReadableEnd.
var ErrNotLocal = errors.New("position is not stored on this node")

// Remote reads the committed blocks that a Log does not store. It is called without a lock of the Log.
type Remote interface {
	// End returns the last position that ReadBlocks can return. It does no I/O.
	End() api.Position
	// ReadBlocks is Log.ReadBlocks at another location.
	ReadBlocks(buffer []byte, positions Range, maxBytes int) ([]byte, error)
}

// ReadableEnd returns the last position that is stored locally or by the Remote.
func (l *Log) ReadableEnd() api.Position {
	if l.remote == nil {
		return l.End()
	}
	return max(l.End(), l.remote.End())
}

// checkLocal returns ErrOutOfRange or ErrNotLocal unless current stores position.
func (l *Log) checkLocal(current *state, position api.Position) error {
	isBeyondEnd := position > current.end.Position
	if position == 0 || isBeyondEnd && (l.remote == nil || position > l.remote.End()) {
		return fmt.Errorf("%w: position %d, log end %d", ErrOutOfRange, position, current.end.Position)
	}
	if isBeyondEnd || current.isAbsent(position) {
		return ErrNotLocal
	}
	return nil
}

// ReadBlocks is Export from the start of the block that holds positions.First. It
// serves the Remote of other logs, and so fails with ErrNotLocal instead of using its own.
func (l *Log) ReadBlocks(buffer []byte, positions Range, maxBytes int) ([]byte, error) {
	l.layoutMutex.RLock()
	defer l.layoutMutex.RUnlock()
	current := l.state.Load()
	block, location, err := l.findBlock(current, positions.First)
	if err != nil {
		return buffer, err
	}
	first := location.First
	if first == 0 {
		first = block.First()
	}
	buffer, _, err = l.exportLocal(current, Compressed, buffer, Range{first, min(max(positions.First, positions.Last), current.end.Position)}, maxBytes)
	return buffer, err
}

// FindBlockBoundary returns the mark of the last block boundary at or before position.
func (l *Log) FindBlockBoundary(position api.Position) (event.Mark, error) {
	tail, err := l.readAnyTailAt(position)
	if err != nil {
		return event.Mark{}, err
	}
	return tail.previous, nil
}

// readAnyTailAt is readTailAt that also uses the Remote.
func (l *Log) readAnyTailAt(position api.Position) (*Block, error) {
	l.layoutMutex.RLock()
	tail, err := l.readTailAt(l.state.Load(), position)
	l.layoutMutex.RUnlock()
	if !errors.Is(err, ErrNotLocal) {
		return tail, err
	}
	block, err := l.readRemoteBlock(position, AllColumns)
	if err != nil {
		return nil, err
	}
	tail = block.slicePrefix(position)
	if tail.isFullAt(tail.Len()) {
		return &Block{previous: tail.computeMark(), columns: AllColumns}, nil
	}
	return tail, nil
}

// fetchBlocks calls the Remote and validates its result, which has at least one block.
func (l *Log) fetchBlocks(buffer []byte, positions Range, maxBytes int) ([]byte, []Header, error) {
	return l.fetchBlocksFrom(l.remote, buffer, positions, maxBytes)
}

func (l *Log) fetchBlocksFrom(remote Remote, buffer []byte, positions Range, maxBytes int) (_ []byte, headers []Header, _ error) {
	if remote == nil {
		return buffer, nil, fmt.Errorf("event log %s, position %d: %w", l.directory, positions.First, ErrNotLocal)
	}
	extended, err := remote.ReadBlocks(buffer, positions, min(maxBytes, MaxFetchBytes))
	if err != nil {
		return buffer, nil, err
	}
	next := positions.First
	for data := extended[len(buffer):]; len(data) > 0 || len(headers) == 0; {
		header, err := ParseHeader(data)
		if err == nil && (!header.Range().overlaps(Range{next, next}) || header.End.Position > positions.Last) {
			err = fmt.Errorf("%w: received block %v", bincodec.ErrCorrupt, header.Range())
		}
		if err != nil {
			return buffer, nil, fmt.Errorf("event log %s, remote position %d: %w", l.directory, next, err)
		}
		headers = append(headers, header)
		data, next = data[header.Length:], header.End.Position+1
	}
	return extended, headers, nil
}

// maxFetchedBatchCount batches of one log can be found in the Cache.
const maxFetchedBatchCount = 64

// fetchedBatch is the cached result of one call of the Remote.
type fetchedBatch struct {
	headers   []Header
	byteCount int
}

// fetchedRanges lists the ranges of a log's batches, newest last. A reader cannot derive block boundaries from a position.
type fetchedRanges struct {
	mutex  sync.Mutex
	ranges []Range
}

func (f *fetchedRanges) add(added Range) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.ranges) == maxFetchedBatchCount {
		f.ranges = slices.Delete(f.ranges, 0, 1)
	}
	f.ranges = append(f.ranges, added)
}

func (f *fetchedRanges) findNewest(position api.Position) Range {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, candidate := range slices.Backward(f.ranges) {
		if candidate.overlaps(Range{position, position}) {
			return candidate
		}
	}
	return Range{}
}

// findCachedHeaders returns consecutive blocks from the one that holds position on, or nil.
func (l *Log) findCachedHeaders(generation uint64, position api.Position) []Header {
	if entry := l.cache.get(cacheKey{generation: generation, first: l.fetched.findNewest(position).First, kind: batchEntry}); entry != nil {
		if index := slices.IndexFunc(entry.batch.headers, func(header Header) bool { return header.End.Position >= position }); index >= 0 {
			return entry.batch.headers[index:]
		}
	}
	return nil
}

// loadRemoteHeaders is findCachedHeaders that fetches positions after a miss.
func (l *Log) loadRemoteHeaders(generation uint64, positions Range, maxBytes int) ([]Header, error) {
	if headers := l.findCachedHeaders(generation, positions.First); headers != nil {
		return headers, nil
	}
	if l.remote != nil {
		end := l.remote.End()
		if positions.First > end {
			// A Remote that only has a deleted prefix need not report an end.
			end = l.End()
		}
		positions.Last = max(positions.First, min(positions.Last+blockEvents-1, end))
	}
	data, headers, err := l.fetchBlocks(nil, positions, maxBytes)
	if err != nil {
		return nil, err
	}
	key := cacheKey{generation: generation, first: headers[0].Range().First, kind: batchEntry}
	l.cache.put(&cacheEntry{key: key, batch: fetchedBatch{headers: headers, byteCount: cap(data)}})
	l.fetched.add(Range{key.first, headers[len(headers)-1].End.Position})
	return headers, nil
}

// Prefetch loads the leading blocks of positions that are not local into the Cache, with
// at most one request. A caller that is about to read most of positions so saves a request per block.
func (l *Log) Prefetch(positions Range) error {
	if last, isAbsent := l.FindExtentEnd(positions.First); !isAbsent {
		positions.First = max(positions.First, last+1)
	}
	if positions.First > positions.Last {
		return nil
	}
	if cached := l.findCachedHeaders(l.state.Load().generation, positions.First); cached != nil {
		positions.First = cached[len(cached)-1].End.Position + 1
	}
	if positions.First > min(positions.Last, l.ReadableEnd()) || l.IsLocal(Range{positions.First, positions.First}) {
		return nil
	}
	_, err := l.loadRemoteHeaders(l.state.Load().generation, positions, MaxFetchBytes)
	return err
}

func (l *Log) readRemoteBlock(position api.Position, columns Columns) (*Block, error) {
	generation := l.state.Load().generation
	headers, err := l.loadRemoteHeaders(generation, Range{position, position}, 1)
	if err != nil {
		return nil, err
	}
	key := cacheKey{generation: generation, first: headers[0].Range().First, kind: remoteBlockEntry}
	if entry := l.cache.get(key); entry != nil && entry.block.Last() >= position && entry.block.hasColumns(columns) {
		return entry.block, nil
	}
	block := new(Block)
	if err := headers[0].decodeInto(block, columns); err != nil {
		return nil, err
	}
	l.cache.put(&cacheEntry{key: key, block: block})
	return block, nil
}

func (l *Log) exportRemote(buffer []byte, positions Range, maxBytes int) ([]byte, api.Position, error) {
	extended, headers, err := l.fetchBlocks(buffer, positions, maxBytes)
	if err != nil {
		return buffer, 0, err
	}
	if headers[0].Range().First == positions.First {
		return extended, headers[len(headers)-1].End.Position, nil
	}
	var block Block
	if err := headers[0].decodeInto(&block, AllColumns); err != nil {
		return buffer, 0, err
	}
	header := Header{Previous: block.slicePrefix(positions.First - 1).computeMark(), End: headers[0].End}
	return encodeBlock(buffer, &block, header), block.Last(), nil
}

// AppendPrefix appends to buffer a fragment with the events of the encoded block raw up to position last. raw may overlap the result.
func AppendPrefix(buffer, raw []byte, last api.Position) ([]byte, error) {
	block, err := DecodeBatch(raw)
	if err != nil {
		return buffer, err
	}
	if last < block.First() || last > block.Last() {
		return buffer, fmt.Errorf("%w: block %v lacks position %d", bincodec.ErrCorrupt, Range{block.First(), block.Last()}, last)
	}
	block = block.slicePrefix(last)
	return encodeBlock(buffer, block, Header{Previous: block.previous, End: block.computeMark()}), nil
}

// VerifyBlocks recomputes the chain hashes of encoded blocks that follow the block boundary previous, and returns their end.
func VerifyBlocks(data []byte, previous event.Mark) (end event.Mark, _ error) {
	block := scratchBlocks.get()
	defer scratchBlocks.put(block)
	for len(data) > 0 {
		header, err := ParseHeader(data)
		if err == nil {
			err = header.decodeInto(block, AllColumns)
		}
		if err == nil {
			err = errors.Join(checkChain(header.Previous, previous), checkChain(block.computeMark(), header.End))
		}
		if err != nil {
			return previous, err
		}
		previous, data = header.End, data[header.Length:]
	}
	return previous, nil
}
