package eventlog

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// minCompressedEvents is the length from which an unchained fragment is worth the fixed cost of compression.
const minCompressedEvents = 128

// ExportUnchained is Export for a reader that only decodes the events. A fragment of a block that is not
// stored yet has no chain hashes, each of which would cost a pass over that block, and is Plain if it is short.
func (l *Log) ExportUnchained(buffer []byte, positions Range, maxBytes int) ([]byte, api.Position, error) {
	current := l.state.Load()
	if positions.First <= current.sealedEnd() || positions.First > positions.Last || positions.Last > current.end.Position {
		return l.Export(buffer, positions, maxBytes)
	}
	block := current.findMemoryBlock(positions.First)
	block = block.slicePrefix(min(block.Last(), positions.Last))
	header := Header{Previous: event.Mark{Position: positions.First - 1}, End: event.Mark{Position: block.Last()}}
	if block.Last()-header.Previous.Position < minCompressedEvents {
		return Plain.encode(buffer, block, header), block.Last(), nil
	}
	return Compressed.encode(buffer, block, header), block.Last(), nil
}

// EstimateBlockFraction returns about the share of a full block that the decoded events of h have, at most 1.
func (h Header) EstimateBlockFraction() float64 {
	eventCount := h.End.Position - h.Previous.Position
	if h.End.Hash != (event.ChainHash{}) || eventCount >= minCompressedEvents {
		return 1 // Compression hides the size.
	}
	return min(1, max(float64(eventCount)/blockEvents, float64(h.Length)/blockRowBytes))
}
