package eventlog

import (
	"encoding/binary"
	"fmt"
	"math"
	"unsafe"

	"github.com/kolvana/realmlog/api"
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
	metadataBytes, dataBytes := binary.LittleEndian.Uint32(data[rowMetadataLengthOffset:]), binary.LittleEndian.Uint32(data[rowDataLengthOffset:])
	// The sum can overflow a 32-bit int.
	if uint64(idEnd)+uint64(metadataBytes)+uint64(dataBytes) > uint64(len(data)) {
		return false
	}
	metadataEnd := idEnd + int(metadataBytes)
	dataEnd := metadataEnd + int(dataBytes)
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
