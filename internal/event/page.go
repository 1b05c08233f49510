package event

import (
	"io"
	"runtime"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bufferpool"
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
	groups, chunks := allocateChunks(events)
	encoderCount := max(1, min(len(groups), maxEncoderCount, runtime.GOMAXPROCS(0)/2))
	encodeChunks := func(firstIndex int) {
		for index := firstIndex; index < len(groups); index += encoderCount {
			chunk := (*chunks[index])[:0]
			for eventIndex := range groups[index] {
				chunk = encode(chunk, &groups[index][eventIndex])
			}
			*chunks[index] = chunk
		}
	}
	var encoders sync.WaitGroup
	for index := 1; index < encoderCount; index++ {
		encoders.Go(func() { encodeChunks(index) })
	}
	encodeChunks(0)
	encoders.Wait()
	return chunks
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

// WriteAndRelease writes c to writer. Afterwards c must not be used.
func (c Chunks) WriteAndRelease(writer io.Writer) (err error) {
	for _, chunk := range c {
		if err == nil {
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
