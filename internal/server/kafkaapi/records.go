package kafkaapi

import (
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"
	"strconv"

	"github.com/kolvana/realmlog/api"
)

// The layout of a record batch of magic 2. The encoder of kmsg would copy each payload twice.
const (
	batchLengthIndex  = 8
	batchEpochIndex   = 12
	batchMagicIndex   = 16
	batchCRCIndex     = 17
	batchCheckedIndex = 21
	batchHeaderBytes  = 61
	batchMagic        = 2
	// controlAttributes marks a batch as the end of a transaction.
	controlAttributes = 0x30
)

// commitMarker is a control record that commits a transaction: its length, attributes and deltas, a key of 4 bytes, a value of 6, and no headers.
var commitMarker = []byte{32, 0, 0, 0, 8, 0, 0, 0, 1, 12, 0, 0, 0, 0, 0, 0, 0}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// batchWriter appends the record batches of one partition to data. Offsets must rise.
type batchWriter struct {
	data []byte
	// recordCount is 0 unless the batch at start is open.
	start, recordCount     int
	baseOffset, lastOffset int64
	baseTime, maxTime      int64
}

// appendEvent reports false, and appends nothing, if data is not empty and would exceed maxBytes.
func (w *batchWriter) appendEvent(event *api.Event, offset int64, maxBytes int) bool {
	if w.recordCount > 0 && offset-w.baseOffset > math.MaxInt32 {
		w.finishBatch(0)
	}
	previousLength := len(w.data)
	timestamp := event.Time.UnixMilli()
	if w.recordCount == 0 {
		w.startBatch(offset, timestamp)
	}
	w.data = appendRecord(w.data, event, offset, offset-w.baseOffset, timestamp-w.baseTime)
	if len(w.data) > maxBytes && previousLength > 0 {
		w.data = w.data[:previousLength]
		return false
	}
	w.recordCount++
	w.lastOffset = offset
	w.maxTime = max(w.maxTime, timestamp)
	return true
}

// appendMarker moves a consumer past offset without a record. An empty batch would too,
// but librdkafka takes a response without any record for one that was too long, and finally reports an error.
// It also makes kafka-go return to offset 1, and kafka-python 2.0 raise an exception.
func (w *batchWriter) appendMarker(offset int64) {
	w.finishBatch(0)
	w.startBatch(offset, -1)
	w.data = append(w.data, commitMarker...)
	w.recordCount = 1
	w.finishBatch(controlAttributes)
}

func (w *batchWriter) startBatch(offset, timestamp int64) {
	w.start = len(w.data)
	w.data = append(w.data, make([]byte, batchHeaderBytes)...)
	w.baseOffset = offset
	w.lastOffset = offset
	w.baseTime = timestamp
	w.maxTime = timestamp
}

// finishBatch completes the header of the open batch, if there is one.
func (w *batchWriter) finishBatch(attributes uint16) {
	if w.recordCount == 0 {
		return
	}
	batch := w.data[w.start:]
	order := binary.BigEndian
	order.PutUint64(batch, uint64(w.baseOffset))
	order.PutUint32(batch[batchLengthIndex:], uint32(len(batch)-batchEpochIndex))
	order.PutUint32(batch[batchEpochIndex:], math.MaxUint32)
	batch[batchMagicIndex] = batchMagic
	// The producer ID and its epoch are -1, except in a control batch, which must have them.
	producer := uint64(math.MaxUint64)
	if attributes == controlAttributes {
		producer = 0
	}
	header := order.AppendUint16(batch[:batchCheckedIndex], attributes)
	header = order.AppendUint32(header, uint32(w.lastOffset-w.baseOffset))
	header = order.AppendUint64(header, uint64(w.baseTime))
	header = order.AppendUint64(header, uint64(w.maxTime))
	header = order.AppendUint64(header, producer)
	header = order.AppendUint16(header, uint16(producer))
	header = order.AppendUint32(header, math.MaxUint32)
	order.PutUint32(batch[len(header):], uint32(w.recordCount))
	order.PutUint32(batch[batchCRCIndex:], crc32.Checksum(batch[batchCheckedIndex:], castagnoliTable))
	w.recordCount = 0
}

// The keys of headers, each after its length as a varint.
const (
	idKey       = "\x04id"
	typeKey     = "\x08type"
	versionKey  = "\x0eversion"
	metadataKey = "\x10metadata"
	positionKey = "\x10position"
	// sealHeader also has its value.
	sealHeader = "\x08seal\x08true"
)

func appendRecord(buffer []byte, event *api.Event, offset, offsetDelta, timeDelta int64) []byte {
	var versionDigits, positionDigits [20]byte
	version := strconv.AppendInt(versionDigits[:0], int64(event.Version), 10)
	var position []byte
	headerCount := int64(3)
	// The attributes and the count of headers take a byte each.
	length := 2 + countVarintBytes(timeDelta) + countVarintBytes(offsetDelta) + countFieldBytes(len(event.Stream)) + countFieldBytes(len(event.Data))
	length += len(idKey+typeKey+versionKey) + countFieldBytes(len(event.ID)) + countFieldBytes(len(event.Type)) + countFieldBytes(len(version))
	if len(event.Metadata) > 0 {
		headerCount++
		length += len(metadataKey) + countFieldBytes(len(event.Metadata))
	}
	if int64(event.Position) != offset+1 {
		position = strconv.AppendUint(positionDigits[:0], uint64(event.Position), 10)
		headerCount++
		length += len(positionKey) + countFieldBytes(len(position))
	}
	if event.Seal {
		headerCount++
		length += len(sealHeader)
	}
	buffer = append(binary.AppendVarint(buffer, int64(length)), 0)
	buffer = binary.AppendVarint(buffer, timeDelta)
	buffer = binary.AppendVarint(buffer, offsetDelta)
	buffer = appendField(buffer, event.Stream)
	buffer = appendField(buffer, event.Data)
	buffer = binary.AppendVarint(buffer, headerCount)
	buffer = appendField(append(buffer, idKey...), event.ID)
	buffer = appendField(append(buffer, typeKey...), event.Type)
	buffer = appendField(append(buffer, versionKey...), version)
	if len(event.Metadata) > 0 {
		buffer = appendField(append(buffer, metadataKey...), event.Metadata)
	}
	if position != nil {
		buffer = appendField(append(buffer, positionKey...), position)
	}
	if event.Seal {
		buffer = append(buffer, sealHeader...)
	}
	return buffer
}

func appendField[T string | []byte](buffer []byte, value T) []byte {
	return append(binary.AppendVarint(buffer, int64(len(value))), value...)
}

func countFieldBytes(length int) int { return countVarintBytes(int64(length)) + length }

func countVarintBytes(value int64) int {
	return (bits.Len64(uint64(value<<1^value>>63)|1) + 6) / 7
}
