package eventlog

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// TimePrecision is the resolution at which commit times are stored.
const TimePrecision = time.Microsecond

// A block is sealed by the event with which it reaches blockEvents or
// blockRowBytes. The chain hash depends on both, so they can never change.
const (
	blockEvents   = 512
	blockRowBytes = 256 << 10
)

// Columns selects the fields of events to decode.
type Columns uint8

// Headers (stream, version, type, time and flags) are always decoded.
const (
	Headers Columns = 1 << iota
	IDs
	Payloads
	AllColumns = Headers | IDs | Payloads
)

// Block is an immutable run of consecutive events: a decoded sealed block, or a
// snapshot of the unsealed tail.
type Block struct {
	// previous is the mark before the first event.
	previous event.Mark
	// rows and rowEnds are append-only, so a copy of the struct is a snapshot.
	rows    []byte
	rowEnds []uint32
	columns Columns
}

// First returns the position of the event at index 0.
func (b *Block) First() api.Position { return b.previous.Position + 1 }

// Last returns the position of the last event.
func (b *Block) Last() api.Position { return b.previous.Position + api.Position(b.Len()) }

// Len returns the count of events.
func (b *Block) Len() int { return len(b.rowEnds) }

// Event returns the event at index without allocating. Its strings and slices
// keep the whole block in memory: clone one that is kept for long. Fields of
// columns that were not requested may be empty.
func (b *Block) Event(index int) api.Event {
	var view row
	b.readRow(index, &view)
	return api.Event{
		NewEvent: api.NewEvent{
			ID: viewString(view.id), Type: viewString(view.eventType), Data: view.data, Metadata: view.metadata,
			Binary: view.flags&flagBinary != 0, Seal: view.flags&flagSeal != 0,
		},
		Stream: viewString(view.stream), Version: api.Version(view.version), Position: b.First() + api.Position(index),
		Time: time.UnixMicro(view.micros).UTC(), EndsAppend: view.flags&flagEndsAppend != 0,
	}
}

// Stream returns Event(index).Stream.
func (b *Block) Stream(index int) string { return b.readText(index, 0) }

// Type returns Event(index).Type.
func (b *Block) Type(index int) string { return b.readText(index, 1) }

// ID returns Event(index).ID.
func (b *Block) ID(index int) string { return b.readText(index, 2) }

// Version returns Event(index).Version.
func (b *Block) Version(index int) api.Version {
	return api.Version(binary.LittleEndian.Uint64(b.rows[b.findRowOffset(index)+rowVersionOffset:]))
}

// Seal returns Event(index).Seal.
func (b *Block) Seal(index int) bool { return b.rows[b.findRowOffset(index)]&flagSeal != 0 }

// readText returns the stream (field 0), type (1) or ID (2) of the row at index.
func (b *Block) readText(index, field int) string {
	data := b.rows[b.findRowOffset(index):]
	start, end := 0, rowHeaderBytes
	for number := range field + 1 {
		start, end = end, end+int(binary.LittleEndian.Uint16(data[rowStreamLengthOffset+2*number:]))
	}
	return viewString(data[start:end])
}

func (b *Block) readRow(index int, view *row) {
	view.parse(b.sliceRow(index))
}

func (b *Block) sliceRow(index int) []byte { return b.rows[b.findRowOffset(index):b.rowEnds[index]] }

// findRowOffset returns the offset of the row at index, which may equal Len.
func (b *Block) findRowOffset(index int) int {
	if index == 0 {
		return 0
	}
	return int(b.rowEnds[index-1])
}

func (b *Block) appendRow(view *row) {
	b.rows = view.appendTo(b.rows)
	b.rowEnds = append(b.rowEnds, uint32(len(b.rows)))
}

func (b *Block) hasColumns(columns Columns) bool { return (columns|Headers)&^b.columns == 0 }

// copySelected returns a copy of the selected rows, without their positions.
func (b *Block) copySelected(selected *selection) (result Block) {
	var byteCount, rowCount int
	for index := range b.Len() {
		if selected.includes(index) {
			byteCount, rowCount = byteCount+len(b.sliceRow(index)), rowCount+1
		}
	}
	result.rows, result.rowEnds = make([]byte, 0, byteCount), make([]uint32, 0, rowCount)
	for index := range b.Len() {
		if selected.includes(index) {
			result.rows = append(result.rows, b.sliceRow(index)...)
			result.rowEnds = append(result.rowEnds, uint32(len(result.rows)))
		}
	}
	return result
}

// isFullAt reports whether the first count events are enough to seal the block.
func (b *Block) isFullAt(count int) bool {
	return isBlockFull(count, b.findRowOffset(count))
}

func isBlockFull(eventCount, rowBytes int) bool {
	return eventCount >= blockEvents || rowBytes >= blockRowBytes
}

// slicePrefix returns the events up to position last. Appending to the result does not modify b.
func (b *Block) slicePrefix(last api.Position) *Block {
	count := int(last - b.previous.Position)
	size := b.findRowOffset(count)
	return &Block{previous: b.previous, rows: b.rows[:size:size], rowEnds: b.rowEnds[:count:count], columns: b.columns}
}

// newHasher returns the state of the chain hash after the last event.
func (b *Block) newHasher() hash.Hash {
	hasher, previous := sha256.New(), b.previous
	hasher.Write(previous.Hash[:])
	hasher.Write(b.rows)
	return hasher
}

// sumMark returns the mark of the last event. hasher must have consumed all rows.
func (b *Block) sumMark(hasher hash.Hash) event.Mark {
	if b.Len() == 0 {
		return b.previous
	}
	return event.Mark{Position: b.Last(), Hash: event.ChainHash(hasher.Sum(nil))}
}

func (b *Block) computeMark() event.Mark { return b.sumMark(b.newHasher()) }
