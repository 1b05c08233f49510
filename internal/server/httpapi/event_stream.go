package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/event/eventjson"
)

// keepaliveInterval separates the comments that keep proxies from closing an idle subscription.
const keepaliveInterval = 15 * time.Second

// sendPages writes each event as a server-sent event, and a final error as one of type "error".
func sendPages[Page any](ctx context.Context, writer http.ResponseWriter, pages iter.Seq2[Page, error], extractEvents func(Page) []api.Event, appendID event.EncodeFunc) {
	stream := newEventStream(writer)
	// This flushes the headers.
	stream.send(func(io.Writer) error { return nil })
	defer stream.startKeepalives(ctx)()
	encode := func(buffer []byte, event *api.Event) []byte {
		buffer = appendID(append(buffer, "id: "...), event)
		return append(eventjson.AppendEventLine(append(buffer, "\ndata: "...), event), "\n\n"...)
	}
	for page, err := range pages {
		if err != nil && ctx.Err() == nil {
			stream.sendError(err)
		}
		if err != nil || !stream.sendEvents(ctx, extractEvents(page), encode) {
			return
		}
	}
}

// eventStream serializes the writes to a text/event-stream response.
type eventStream struct {
	mutex  sync.Mutex
	writer http.ResponseWriter
}

func newEventStream(writer http.ResponseWriter) *eventStream {
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store")
	// Without this header, nginx holds events back until its buffer is full.
	writer.Header().Set("X-Accel-Buffering", "no")
	return &eventStream{writer: writer}
}

func (s *eventStream) sendError(err error) {
	body, _ := json.Marshal(errorBody{api.AsError(err, api.CodeInternal)})
	s.sendText(fmt.Sprintf("event: error\ndata: %s\n\n", body))
}

// send calls write, flushes, and reports whether the client is still connected.
func (s *eventStream) send(write func(io.Writer) error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return write(deadlineWriter{s.writer}) == nil && http.NewResponseController(s.writer).Flush() == nil
}

func (s *eventStream) sendEvents(ctx context.Context, events []api.Event, encode event.EncodeFunc) bool {
	text, release := encodePage(ctx, events, encode)
	defer release()
	return s.send(text.WriteAndRelease)
}

func (s *eventStream) sendText(text string) {
	s.send(func(output io.Writer) error {
		_, err := io.WriteString(output, text)
		return err
	})
}

// startKeepalives sends comments until the returned function is called.
func (s *eventStream) startKeepalives(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for notify.Sleep(ctx, keepaliveInterval) == nil {
			s.sendText(": keepalive\n")
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}
