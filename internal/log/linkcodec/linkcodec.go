// Package linkcodec compresses a sequence of events for a link of format version 3, and restores every byte.
//
// A payload is a shape and its leaves, and each JSON path has a column: an adaptive model of its
// values, which drives a range coder. Nothing is trained in advance. An Encoder and its Decoder
// learn from the same events, so a batch of ten events costs as little per event as one of
// thousands, but batches can only be decoded in order.
//
// Headquarters decodes for thousands of sites, so the encoder searches and the decoder only follows:
// a value takes one to three symbols, and allocates nothing. Any change to what a Decoder computes,
// its constants included, changes the format. See journal/parallel-packing.md.
package linkcodec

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

// yieldEvents take about 0.2 ms.
const yieldEvents = 128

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

// encoderScratch is pooled, so that an idle Encoder holds only its model.
type encoderScratch struct {
	splitter
	modeled, raw []byte
}

var encoderScratches = sync.Pool{New: func() any { return new(encoderScratch) }}

func (s *encoderScratch) release(m *model) {
	s.modeled, s.raw = m.modeled, m.raw
	clear(s.tokens[:cap(s.tokens)])
	encoderScratches.Put(s)
}

// Encoder encodes consecutive batches. The zero value is ready. It is not safe for concurrent use.
type Encoder struct{ model model }

// Encode appends the next batch to buffer, and keeps no reference to events. It omits their count and
// their Position, History and Cursor. A stream, type or ID must be shorter than 64 KiB; see also MaxBatchBytes.
func (e *Encoder) Encode(buffer []byte, events []api.Event) []byte {
	m := &e.model
	defer m.releaseBatch()
	scratch := encoderScratches.Get().(*encoderScratch)
	defer scratch.release(m)
	m.startEncoding(scratch.modeled[:0], scratch.raw[:0])
	for index := range events {
		source := &events[index]
		scratch.tokens, scratch.shapes = append(scratch.tokens[:0], newToken(source.Type, false)), scratch.shapes[:0]
		scratch.splitPayload(viewString(source.Metadata), false)
		scratch.splitPayload(viewString(source.Data), source.Binary)
		m.tokens = scratch.tokens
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

// Decode sets what Encode has coded in events, whose length must be that of the batch, and appends their fields to arena.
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
	m.batch = batch{arena: arena, arenaLimit: len(arena) + MaxBatchBytes}
	if reader.Err() != nil {
		return arena, fmt.Errorf("%w: lengths in a packed batch of %d bytes", bincodec.ErrMalformed, len(data))
	}
	if reader.Len() > 0 {
		m.opaque, err = loadDecompressor().DecodeAll(reader.Raw(reader.Len()), nil)
		if err != nil {
			return arena, fmt.Errorf("%w: opaque payloads of a packed batch: %w", bincodec.ErrMalformed, err)
		}
	}
	for index := range events {
		if m.codeEvent(&events[index]); !m.requireRoom() {
			return arena, fmt.Errorf("%w: event %d of a packed batch of %d bytes", bincodec.ErrMalformed, index, len(data))
		}
		yieldPeriodically(index)
	}
	return m.arena, nil
}

func (m *model) releaseBatch() { m.coder, m.batch, m.choice = coder{}, batch{}, choice{} }

func yieldPeriodically(eventIndex int) {
	if eventIndex%yieldEvents == yieldEvents-1 {
		timeslice.Yield()
	}
}
