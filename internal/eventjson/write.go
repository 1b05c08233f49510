package eventjson

import (
	"io"
	"sync"

	"github.com/kolvana/realmlog/api"
)

// chunkBytes is the size after which encoded events are written.
const chunkBytes = 128 << 10

var chunkPool = sync.Pool{New: func() any { return new([]byte) }}

// WriteEvents writes events, as encode appends them, in chunks of whole events.
func WriteEvents(writer io.Writer, events []api.Event, encode func(buffer []byte, event *api.Event) []byte) error {
	chunk := chunkPool.Get().(*[]byte)
	defer chunkPool.Put(chunk)
	for len(events) > 0 {
		for *chunk = (*chunk)[:0]; len(events) > 0 && len(*chunk) < chunkBytes; events = events[1:] {
			*chunk = encode(*chunk, &events[0])
		}
		if _, err := writer.Write(*chunk); err != nil {
			return err
		}
	}
	return nil
}
