package eventlog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"math"
	"time"
	"unsafe"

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

// Layout of the fixed part of a row. The flags are at offset 0.
const (
	rowTimeOffset           = 1
	rowVersionOffset        = 9
	rowStreamLengthOffset   = 17
	rowTypeLengthOffset     = 19
	rowIDLengthOffset       = 21
	rowMetadataLengthOffset = 23
	rowDataLengthOffset     = 27
	rowHeaderBytes          = 31
)

const (
	maxRowBytes      = 3 << 20
	maxBlockRowBytes = blockRowBytes + maxRowBytes
)

const (
	flagBinary = 1 << iota
	flagSeal
	flagEndsAppend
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

// row is the canonical form of an event: the input of the chain hash, and the
// layout in memory and in the tail file.
type row struct {
	flags                                 byte
	micros, version                       int64
	stream, eventType, id, metadata, data []byte
}

func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

// setEvent makes r a view of source.
func (r *row) setEvent(source *api.Event) error {
	r.flags = selectFlag(source.Binary, flagBinary) | selectFlag(source.Seal, flagSeal) | selectFlag(source.EndsAppend, flagEndsAppend)
	r.micros, r.version = source.Time.UnixMicro(), int64(source.Version)
	r.stream, r.eventType, r.id = viewBytes(source.Stream), viewBytes(source.Type), viewBytes(source.ID)
	r.metadata, r.data = source.Metadata, source.Data
	if !r.isWithinLimits() {
		return fmt.Errorf("event at position %d has %d bytes; the limits are %d in total and %d for each of stream, type and ID",
			source.Position, r.countBytes(), maxRowBytes, math.MaxUint16)
	}
	return nil
}

func (r *row) countBytes() int {
	return rowHeaderBytes + len(r.stream) + len(r.eventType) + len(r.id) + len(r.metadata) + len(r.data)
}

func (r *row) isWithinLimits() bool {
	return max(len(r.stream), len(r.eventType), len(r.id)) <= math.MaxUint16 && r.countBytes() <= maxRowBytes
}

func (r *row) appendTo(buffer []byte) []byte {
	buffer = append(buffer, make([]byte, rowHeaderBytes)...)
	header := (*[rowHeaderBytes]byte)(buffer[len(buffer)-rowHeaderBytes:])
	header[0] = r.flags
	binary.LittleEndian.PutUint64(header[rowTimeOffset:], uint64(r.micros))
	binary.LittleEndian.PutUint64(header[rowVersionOffset:], uint64(r.version))
	binary.LittleEndian.PutUint16(header[rowStreamLengthOffset:], uint16(len(r.stream)))
	binary.LittleEndian.PutUint16(header[rowTypeLengthOffset:], uint16(len(r.eventType)))
	binary.LittleEndian.PutUint16(header[rowIDLengthOffset:], uint16(len(r.id)))
	binary.LittleEndian.PutUint32(header[rowMetadataLengthOffset:], uint32(len(r.metadata)))
	binary.LittleEndian.PutUint32(header[rowDataLengthOffset:], uint32(len(r.data)))
	buffer = append(append(append(buffer, r.stream...), r.eventType...), r.id...)
	return append(append(buffer, r.metadata...), r.data...)
}

// parse makes r a view of the first row of data. It returns false if the row is incomplete.
func (r *row) parse(data []byte) bool {
	if len(data) < rowHeaderBytes {
		return false
	}
	streamEnd := rowHeaderBytes + int(binary.LittleEndian.Uint16(data[rowStreamLengthOffset:]))
	typeEnd := streamEnd + int(binary.LittleEndian.Uint16(data[rowTypeLengthOffset:]))
	idEnd := typeEnd + int(binary.LittleEndian.Uint16(data[rowIDLengthOffset:]))
	metadataEnd := idEnd + int(binary.LittleEndian.Uint32(data[rowMetadataLengthOffset:]))
	dataEnd := metadataEnd + int(binary.LittleEndian.Uint32(data[rowDataLengthOffset:]))
	if dataEnd > len(data) {
		return false
	}
	r.flags = data[0]
	r.micros, r.version = int64(binary.LittleEndian.Uint64(data[rowTimeOffset:])), int64(binary.LittleEndian.Uint64(data[rowVersionOffset:]))
	r.stream, r.eventType, r.id = data[rowHeaderBytes:streamEnd], data[streamEnd:typeEnd], data[typeEnd:idEnd]
	r.metadata, r.data = sliceOrNil(data, idEnd, metadataEnd), sliceOrNil(data, metadataEnd, dataEnd)
	return true
}

func sliceOrNil(data []byte, start, end int) []byte {
	if start == end {
		return nil
	}
	return data[start:end:end]
}

// Block is an immutable run of consecutive events: a decoded sealed block, or a
// snapshot of the unsealed tail.
type Block struct {
	// previous is the mark before the first event.
	previous lazyMark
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
	return count >= blockEvents || b.findRowOffset(count) >= blockRowBytes
}

// slicePrefix returns the events up to position last. Appending to the result does not modify b.
func (b *Block) slicePrefix(last api.Position) *Block {
	count := int(last - b.previous.Position)
	size := b.findRowOffset(count)
	return &Block{previous: b.previous, rows: b.rows[:size:size], rowEnds: b.rowEnds[:count:count], columns: b.columns}
}

// newHasher returns the state of the chain hash after the last event.
func (b *Block) newHasher() hash.Hash {
	hasher, previous := sha256.New(), b.previous.resolve()
	hasher.Write(previous.Hash[:])
	hasher.Write(b.rows)
	return hasher
}

// sumMark returns the mark of the last event. hasher must have consumed all rows.
func (b *Block) sumMark(hasher hash.Hash) event.Mark {
	if b.Len() == 0 {
		return b.previous.resolve()
	}
	return event.Mark{Position: b.Last(), Hash: event.ChainHash(hasher.Sum(nil))}
}

func (b *Block) computeMark() event.Mark { return b.sumMark(b.newHasher()) }
