package index

import (
	"bytes"
	"encoding/binary"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// The key of a posting list is one of these bytes followed by the name.
const (
	streamKind byte = 's'
	typeKind   byte = 't'
)

func makeKey(kind byte, name string) []byte {
	return append(append(make([]byte, 0, 1+len(name)), kind), name...)
}

// maxChunkDeltaBytes bounds what must be decoded to reach one posting.
const maxChunkDeltaBytes = 192

// consecutiveDeltas are the deltas of consecutive positions, which are not stored.
var consecutiveDeltas = bytes.Repeat([]byte{1}, maxChunkDeltaBytes)

// chunk is a piece of a posting list: the ascending positions of count events.
type chunk struct {
	first, last api.Position
	// firstVersion is the version of the event at first, and 0 in the list of a type.
	firstVersion api.Version
	count        int
	// sealed is true if the event at last seals its stream.
	sealed bool
	// deltas has a uvarint for each position but the first.
	deltas []byte
}

// tryExtend appends next to c, which must own its deltas, unless the result would be too large.
func (c *chunk) tryExtend(next *chunk) bool {
	deltas := binary.AppendUvarint(c.deltas, uint64(next.first-c.last))
	if len(deltas)+len(next.deltas) > maxChunkDeltaBytes {
		return false
	}
	c.deltas = append(deltas, next.deltas...)
	c.last, c.count, c.sealed = next.last, c.count+next.count, next.sealed
	return true
}

// appendValue encodes the fields that are not part of a treeEntry.
func (c *chunk) appendValue(buffer []byte) []byte {
	header := uint64(c.count-1) << 1
	if c.sealed {
		header |= 1
	}
	buffer = binary.AppendUvarint(buffer, header)
	if distance := uint64(c.last - c.first); distance != uint64(c.count-1) {
		buffer = append(binary.AppendUvarint(buffer, distance), c.deltas...)
	}
	return buffer
}

// decode sets c from a leaf entry, whose value it then aliases.
func (c *chunk) decode(entry *treeEntry) error {
	reader := bincodec.NewReader(entry.value)
	header := reader.Uvarint()
	distance := header >> 1
	if distance > maxChunkDeltaBytes {
		return errMalformedPage
	}
	c.count, c.sealed, c.deltas = int(distance)+1, header&1 != 0, consecutiveDeltas[:distance]
	if reader.Len() > 0 {
		distance = reader.Uvarint()
		c.deltas = reader.Raw(reader.Len())
	}
	c.first, c.last, c.firstVersion = entry.position, entry.position+api.Position(distance), entry.version
	if reader.Err() != nil || len(c.deltas) > maxChunkDeltaBytes {
		return errMalformedPage
	}
	return nil
}

// chunkPositions has room for the positions of any chunk.
type chunkPositions [maxChunkDeltaBytes + 1]api.Position

func (c *chunk) decodePositions(buffer *chunkPositions) ([]api.Position, error) {
	position := c.first
	positions := append(buffer[:0], position)
	reader := bincodec.NewReader(c.deltas)
	for reader.Len() > 0 {
		position += api.Position(reader.Uvarint())
		positions = append(positions, position)
	}
	if reader.Err() != nil || len(positions) != c.count || position != c.last {
		return nil, errMalformedPage
	}
	return positions, nil
}
