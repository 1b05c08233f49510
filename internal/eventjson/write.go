package eventjson

import (
	"io"
	"runtime"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bufferpool"
	"github.com/kolvana/realmlog/internal/event"
)

const (
	// chunkBytes bounds the estimated size of a chunk that has several events.
	chunkBytes = 256 << 10
	// fieldBytes estimates the size of an encoded event's keys, numbers and time.
	fieldBytes = 160
	// maxEncoderCount bounds the goroutines that encode one page.
	maxEncoderCount = 8
)

// EncodeFunc appends the text of event to buffer. It must be safe for concurrent use.
type EncodeFunc func(buffer []byte, event *api.Event) []byte

// Text is the encoded form of a page, in pooled chunks.
type Text []*[]byte

// EncodeEvents returns the concatenated texts of events, which it does not refer to.
func EncodeEvents(events []api.Event, encode EncodeFunc) Text {
	groups, text := allocateChunks(events)
	encoderCount := max(1, min(len(groups), maxEncoderCount, runtime.GOMAXPROCS(0)/2))
	encodeChunks := func(firstIndex int) {
		for index := firstIndex; index < len(groups); index += encoderCount {
			chunk := (*text[index])[:0]
			for eventIndex := range groups[index] {
				chunk = encode(chunk, &groups[index][eventIndex])
			}
			*text[index] = chunk
		}
	}
	var encoders sync.WaitGroup
	for index := 1; index < encoderCount; index++ {
		encoders.Go(func() { encodeChunks(index) })
	}
	encodeChunks(0)
	encoders.Wait()
	return text
}

func allocateChunks(events []api.Event) (groups [][]api.Event, text Text) {
	for len(events) > 0 {
		count, byteCount := 1, estimateBytes(&events[0])
		for ; count < len(events) && byteCount+estimateBytes(&events[count]) <= chunkBytes; count++ {
			byteCount += estimateBytes(&events[count])
		}
		groups, text, events = append(groups, events[:count]), append(text, bufferpool.Get(byteCount)), events[count:]
	}
	return groups, text
}

// estimateBytes allows for base64.
func estimateBytes(stored *api.Event) int { return fieldBytes + event.CountBytes(stored)*4/3 }

// CountBytes returns the memory of t.
func (t Text) CountBytes() (byteCount int) {
	for _, chunk := range t {
		byteCount += cap(*chunk)
	}
	return byteCount
}

// WriteAndRelease writes t to writer. Afterwards t must not be used.
func (t Text) WriteAndRelease(writer io.Writer) (err error) {
	for _, chunk := range t {
		if err == nil {
			_, err = writer.Write(*chunk)
		}
		bufferpool.Put(chunk)
	}
	return err
}
