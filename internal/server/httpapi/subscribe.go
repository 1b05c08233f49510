package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"mime"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/eventjson"
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/server/service"
)

// keepaliveInterval separates the comments that keep proxies from closing an idle subscription.
const keepaliveInterval = 15 * time.Second

func acceptsEventStream(request *http.Request) bool {
	for item := range strings.SplitSeq(strings.Join(request.Header.Values("Accept"), ","), ",") {
		if mediaType, _, _ := mime.ParseMediaType(item); mediaType == "text/event-stream" {
			return request.Method == http.MethodGet
		}
	}
	return false
}

// selectProbeLimit returns 1, or an invalid limit so that the read refuses it.
func selectProbeLimit(limit int) int {
	if limit > api.MaxPageEvents {
		return limit
	}
	return 1
}

// subscribeToStream reads once before it answers, so that a refusal has its HTTP status.
func (h *handler) subscribeToStream(writer http.ResponseWriter, request *http.Request, parameters *query, selection api.ReadStreamRequest) error {
	lastID := parseLastEventID(request, parameters, selection.Backward)
	page, err := callRead(request.Context(), parameters, func(ctx context.Context, selection *api.ReadStreamRequest) (api.StreamPage, error) {
		if err := lastID.resumeStream(ctx, h.backend, selection); err != nil {
			return api.StreamPage{}, err
		}
		probe := *selection
		probe.MinPosition, probe.Limit = 0, selectProbeLimit(selection.Limit)
		return h.backend.ReadStream(ctx, probe)
	}, &selection)
	if err != nil && api.CodeOf(err) != api.CodeNotFound {
		return err
	}
	if page.Sealed && selection.From > page.LastVersion {
		// This status tells an EventSource not to reconnect.
		writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	selection.Wait = true
	sendPages(request.Context(), writer, service.ReadStreamPages(request.Context(), h.backend, selection),
		func(page api.StreamPage) []api.Event { return page.Events }, appendStreamEventID)
	return nil
}

// subscribeToEvents is subscribeToStream for a replay.
func (h *handler) subscribeToEvents(writer http.ResponseWriter, request *http.Request, parameters *query, selection api.ReadEventsRequest) error {
	lastID := parseLastEventID(request, parameters, selection.Backward)
	_, err := callRead(request.Context(), parameters, func(ctx context.Context, selection *api.ReadEventsRequest) (api.EventPage, error) {
		if err := lastID.resumeReplay(ctx, h.backend, selection); err != nil {
			return api.EventPage{}, err
		}
		probe := *selection
		probe.MinPosition, probe.Limit = 0, selectProbeLimit(selection.Limit)
		return h.backend.ReadEvents(ctx, probe)
	}, &selection)
	if err != nil {
		return err
	}
	selection.Wait = true
	sendPages(request.Context(), writer, service.ReplayPages(request.Context(), h.backend, selection),
		func(page api.EventPage) []api.Event { return page.Events }, appendReplayEventID)
	return nil
}

// sendPages writes each event as a server-sent event, and a final error as one of type "error".
func sendPages[Page any](ctx context.Context, writer http.ResponseWriter, pages iter.Seq2[Page, error], extractEvents func(Page) []api.Event, appendID event.EncodeFunc) {
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store")
	stream := &eventStream{writer: writer}
	// This flushes the headers.
	stream.send(func(io.Writer) error { return nil })
	defer stream.startKeepalives(ctx)()
	encode := func(buffer []byte, event *api.Event) []byte {
		buffer = appendID(append(buffer, "id: "...), event)
		return append(eventjson.AppendEventLine(append(buffer, "\ndata: "...), event), "\n\n"...)
	}
	for page, err := range pages {
		if err != nil && ctx.Err() == nil {
			body, _ := json.Marshal(errorBody{api.AsError(err, api.CodeInternal)})
			stream.sendText(fmt.Sprintf("event: error\ndata: %s\n\n", body))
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
