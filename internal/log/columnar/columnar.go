// Package columnar compresses a sequence of events by their structure, and restores every byte.
//
// A payload is a shape and its leaves, and each JSON path has a column: an adaptive model of its
// values, which drives an arithmetic coder. Nothing is trained in advance. An Encoder and its
// Decoder learn from the same events, so a batch of ten events costs as little per event as one of
// thousands, but batches can only be decoded in order. Any change to the model, its constants
// included, changes the format. docs/internals/formats.md describes it.
package columnar

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/timeslice"
)

// MaxBatchBytes bounds the total length of the streams, types, IDs, metadata and data of a batch.
const MaxBatchBytes = 4 << 20

// yieldEvents take about 0.1 ms.
const yieldEvents = 64

// Only invalid constant options could make these fail.
var (
	loadCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
		return compressor
	})
	loadDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxBatchBytes))
		return decompressor
	})
)

// Encoder encodes consecutive batches. The zero value is ready. It is not safe for concurrent use.
type Encoder struct{ model model }

// Encode appends the next batch to buffer, and keeps no reference to events. It omits their count and
// their Position, History and Cursor. A stream, type or ID must be shorter than 64 KiB; see also MaxBatchBytes.
func (e *Encoder) Encode(buffer []byte, events []api.Event) []byte {
	m := &e.model
	defer m.releaseBatch()
	m.startEncoding()
	var values []value
	var shapes []byte
	for index := range events {
		source := &events[index]
		values, shapes = splitPayload(append(values[:0], value{text: source.Type}), shapes[:0], viewString(source.Metadata), false)
		values, shapes = splitPayload(values, shapes, viewString(source.Data), source.Binary)
		m.values = values
		m.codeEvent(source)
		yieldPeriodically(index)
	}
	m.finishEncoding()
	buffer = bincodec.AppendBytes(bincodec.AppendBytes(buffer, m.modeled), m.raw)
	if len(m.opaque) == 0 {
		return buffer
	}
	return loadCompressor().EncodeAll(m.opaque, buffer)
}

// Decoder decodes the batches of one Encoder, in order. The zero value is ready. It is not safe for concurrent use.
type Decoder struct {
	model model
	err   error
}

// Decode fills events, whose length must be that of the encoded batch, and appends their fields to arena.
// Its time and memory are bounded for any data, but it has no checksum: the caller verifies the result.
// After an error, every later call fails.
func (d *Decoder) Decode(data []byte, events []api.Event, arena []byte) ([]byte, error) {
	if d.err == nil {
		arena, d.err = d.model.decodeBatch(data, events, arena)
	}
	return arena, d.err
}

func (m *model) decodeBatch(data []byte, events []api.Event, arena []byte) (_ []byte, err error) {
	defer m.releaseBatch()
	reader := bincodec.NewReader(data)
	m.startDecoding(reader.Bytes(), reader.Bytes())
	m.batch = batch{arena: arena, arenaLimit: len(arena) + MaxBatchBytes, isMalformed: reader.Err() != nil}
	if reader.Len() > 0 {
		m.opaque, err = loadDecompressor().DecodeAll(reader.Raw(reader.Len()), nil)
		if err != nil {
			return arena, fmt.Errorf("%w: opaque payloads of a columnar batch: %w", bincodec.ErrMalformed, err)
		}
	}
	var empty api.Event
	for index := range events {
		events[index] = m.codeEvent(&empty)
		m.arenaLimit -= len(events[index].Type)
		if !m.require(len(m.arena) <= m.arenaLimit) {
			return arena, fmt.Errorf("%w: event %d of a columnar batch of %d bytes", bincodec.ErrMalformed, index, len(data))
		}
		yieldPeriodically(index)
	}
	return m.arena, nil
}

func (m *model) releaseBatch() { m.coder, m.batch = coder{}, batch{} }

func yieldPeriodically(eventIndex int) {
	if eventIndex%yieldEvents == yieldEvents-1 {
		timeslice.Yield()
	}
}
