package eventlog

import (
	"errors"
	"fmt"

	"github.com/kolvana/realmlog/api"
)

// Export appends to buffer the encoding of a non-empty prefix of positions, as
// input for AppendBlock, and returns the last position encoded. If positions
// begins with whole sealed blocks, the result is at least one of them and as
// many as fit in maxBytes, verbatim. Otherwise it is one fragment, which ends at
// or before the next block boundary. ParseHeader splits the result. Damaged
// blocks are never returned.
func (l *Log) Export(buffer []byte, positions Range, maxBytes int) ([]byte, api.Position, error) {
	return l.ExportAs(Compressed, buffer, positions, maxBytes)
}

// ExportAs is Export with a choice of the encoding of a local fragment.
func (l *Log) ExportAs(encoding Encoding, buffer []byte, positions Range, maxBytes int) ([]byte, api.Position, error) {
	if end := l.ReadableEnd(); positions.First == 0 || positions.First > positions.Last || positions.Last > end {
		return buffer, 0, fmt.Errorf("%w: positions %v, log end %d", ErrOutOfRange, positions, end)
	}
	l.layoutMutex.RLock()
	result, last, err := l.exportLocal(l.state.Load(), encoding, buffer, positions, maxBytes)
	l.layoutMutex.RUnlock()
	if errors.Is(err, ErrNotLocal) {
		return l.exportRemote(buffer, positions, maxBytes)
	}
	return result, last, err
}

func (l *Log) exportLocal(current *state, encoding Encoding, buffer []byte, positions Range, maxBytes int) ([]byte, api.Position, error) {
	if err := l.checkLocal(current, positions.First); err != nil {
		return buffer, 0, err
	}
	if positions.First >= current.tail.First() && positions.Last > current.end.Position {
		// A fragment would end where no block does.
		return buffer, 0, ErrNotLocal
	}
	if positions.First <= current.sealedEnd() {
		extents, err := l.locateBlocks(current, positions.First)
		if err != nil {
			return buffer, 0, err
		}
		if extents[0].First == positions.First && extents[0].Last <= positions.Last {
			result, last, err := l.readExtents(current, buffer, extents.selectAdjacent(positions.Last, maxBytes))
			if len(result) > len(buffer) {
				// The next call reports the damaged block.
				err = nil
			}
			return result, last.End.Position, err
		}
	}
	return l.exportFragment(current, encoding, buffer, positions)
}

func (l *Log) exportFragment(current *state, encoding Encoding, buffer []byte, positions Range) ([]byte, api.Position, error) {
	block, err := l.readBlock(current, positions.First, AllColumns)
	if err != nil {
		return buffer, 0, err
	}
	block = block.slicePrefix(min(block.Last(), positions.Last))
	header := Header{Previous: current.computeMarkAt(block, positions.First-1), End: current.computeMarkAt(block, block.Last())}
	// A whole pending block is exported as it will be stored.
	header.IsSealed = positions.First == block.First() && block.isFullAt(block.Len())
	return encoding.encode(buffer, block, header), block.Last(), nil
}

// selectAdjacent returns the first block and those that follow it without a gap
// in position or offset, up to position last and a total of maxBytes.
func (s segmentIndex) selectAdjacent(last api.Position, maxBytes int) segmentIndex {
	for count := 1; count < len(s); count++ {
		previous, block := s[count-1], s[count]
		if block.First != previous.Last+1 || block.offset != previous.endOffset() ||
			block.Last > last || block.endOffset()-s[0].offset > int64(maxBytes) {
			return s[:count]
		}
	}
	return s
}
