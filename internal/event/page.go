package event

import (
	"io"
	"runtime"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
)

const (
	// chunkBytes bounds the estimated size of a chunk that has several events.
	chunkBytes = 256 << 10
	// fieldBytes estimates the size of an event's keys, numbers and time in JSON.
	fieldBytes = 160
	// maxEncoderCount bounds the goroutines that encode one page.
	maxEncoderCount = 8
)

// EncodeFunc appends the encoding of event to buffer. It must be safe for concurrent use.
type EncodeFunc func(buffer []byte, event *api.Event) []byte

// Chunks is the encoded form of a page, in pooled chunks.
type Chunks []*[]byte

// EncodePage returns the concatenated encodings of events, without references to them.
// It encodes a long page on several goroutines.
func EncodePage(events []api.Event, encode EncodeFunc) Chunks {
	page := StartEncoding(events, encode, false)
	for index := range page.chunks {
		page.waitForChunk(index)
	}
	return page.chunks
}

// PendingPage is a page whose chunks are being encoded.
type PendingPage struct {
	// ByteCount is the memory that is allocated for the chunks.
	ByteCount int

	chunks Chunks
	// progress has one channel per encoder, which signals each of its chunks.
	progress []chan struct{}
}

// StartEncoding is EncodePage without waiting, so that the first chunks can be written meanwhile.
// With clearsEvents, each event is cleared once it is encoded, also while a write blocks.
func StartEncoding(events []api.Event, encode EncodeFunc, clearsEvents bool) PendingPage {
	groups, chunks := allocateChunks(events)
	encodeChunk := func(index int) {
		chunk := (*chunks[index])[:0]
		for eventIndex := range groups[index] {
			chunk = encode(chunk, &groups[index][eventIndex])
		}
		if *chunks[index] = chunk; clearsEvents {
			clear(groups[index])
		}
	}
	if len(groups) == 1 {
		encodeChunk(0)
		return PendingPage{ByteCount: chunks.CountBytes(), chunks: chunks}
	}
	encoderCount := min(len(groups), maxEncoderCount, max(1, runtime.GOMAXPROCS(0)/2))
	page := PendingPage{ByteCount: chunks.CountBytes(), chunks: chunks}
	for firstIndex := range encoderCount {
		encoded := make(chan struct{}, len(groups))
		page.progress = append(page.progress, encoded)
		go func() {
			for index := firstIndex; index < len(groups); index += encoderCount {
				encodeChunk(index)
				encoded <- struct{}{}
			}
		}()
	}
	return page
}

// waitForChunk must be called once for each index, in order.
func (p PendingPage) waitForChunk(index int) {
	if len(p.progress) > 0 {
		<-p.progress[index%len(p.progress)]
	}
}

func allocateChunks(events []api.Event) (groups [][]api.Event, chunks Chunks) {
	for len(events) > 0 {
		count, byteCount := 1, estimateBytes(&events[0])
		for ; count < len(events) && byteCount+estimateBytes(&events[count]) <= chunkBytes; count++ {
			byteCount += estimateBytes(&events[count])
		}
		groups, chunks, events = append(groups, events[:count]), append(chunks, bufferpool.Get(byteCount)), events[count:]
	}
	return groups, chunks
}

// estimateBytes allows for base64.
func estimateBytes(stored *api.Event) int { return fieldBytes + CountBytes(stored)*4/3 }

// CountBytes returns the memory of c.
func (c Chunks) CountBytes() (byteCount int) {
	for _, chunk := range c {
		byteCount += cap(*chunk)
	}
	return byteCount
}

// WriteAndRelease writes each chunk once it is encoded. Afterwards p must not be used.
func (p PendingPage) WriteAndRelease(writer io.Writer) (err error) {
	for index, chunk := range p.chunks {
		if p.waitForChunk(index); err == nil {
			_, err = writer.Write(*chunk)
		}
		bufferpool.Put(chunk)
	}
	return err
}

// CountBytes returns the total length of the names and payloads of stored.
func CountBytes(stored *api.Event) int {
	return len(stored.Stream) + len(stored.ID) + len(stored.Type) + len(stored.Data) + len(stored.Metadata)
}
