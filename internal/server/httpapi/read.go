package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/event/eventjson"
	"github.com/kolvana/realmlog/internal/event/eventtable"
)

// callRead checks the remaining parameters and calls read within the timeout parameter.
func callRead[Request, Response any](ctx context.Context, parameters *query, read func(context.Context, Request) (Response, error), request Request) (response Response, err error) {
	timeout := parameters.takeTimeout()
	if err := parameters.finish(); err != nil {
		return response, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if response, err = read(ctx, request); err != nil && ctx.Err() != nil {
		err = api.Errorf(api.CodeUnavailable, "no answer within timeout %v: %s", timeout, api.AsError(err, api.CodeUnavailable).Message)
	}
	return response, err
}

func (h *handler) readStream(writer http.ResponseWriter, request *http.Request) error {
	parameters := parseQuery(request)
	selection := api.ReadStreamRequest{
		Stream:      request.PathValue("name"),
		History:     parameters.takeHistoryID("history"),
		Backward:    parameters.takeBackward(),
		Limit:       parameters.takeLimit(),
		Stale:       parameters.takeStale(),
		MinPosition: api.Position(parameters.takeNumber("min_position", 0)),
	}
	selection.From = new(api.Version(parameters.takeNumber("from", int64(selection.ResolveFrom()))))
	if acceptsEventStream(request) {
		return h.serveSubscription(writer, request, parameters, &streamSubscription{selection}, selection.Backward)
	}
	selection.Wait = parameters.takeBool("wait")
	page, err := callRead(request.Context(), parameters, h.backend.ReadStream, selection)
	if err != nil {
		return err
	}
	return writePage(writer, request, page.Events, struct {
		LastVersion api.Version       `json:"last_version"`
		Sealed      bool              `json:"sealed"`
		History     api.HistoryID     `json:"history"`
		Mirror      *api.MirrorStatus `json:"mirror,omitempty"`
	}{page.LastVersion, page.Sealed, page.History, page.Mirror})
}

func (h *handler) readEvents(writer http.ResponseWriter, request *http.Request) error {
	parameters := parseQuery(request)
	selection := api.ReadEventsRequest{
		Realm:       parameters.takeText("realm"),
		After:       api.Cursor(parameters.takeNumber("after", 0)),
		Token:       api.Token(parameters.takeText("token")),
		TokenFormat: cmp.Or(api.TokenFormat(parameters.takeText("token_format")), api.TokenAuto),
		History:     parameters.takeHistoryID("history"),
		Backward:    parameters.takeBackward(),
		Limit:       parameters.takeLimit(),
		Stale:       parameters.takeStale(),
		MinPosition: api.Position(parameters.takeNumber("min_position", 0)),
		Priority:    parameters.takeBool("priority"),
		Filter: api.Filter{
			StreamPrefix: parameters.takeText("stream_prefix"),
			Origins:      parameters.takeList("origin"),
			Types:        parameters.takeList("type"),
			Since:        parameters.takeTime("since"),
			Until:        parameters.takeTime("until"),
			Strict:       parameters.takeBool("strict"),
		},
	}
	if acceptsEventStream(request) && selection.Priority {
		return h.servePrioritySubscription(writer, request, parameters, selection)
	}
	if acceptsEventStream(request) {
		return h.serveSubscription(writer, request, parameters, &replaySubscription{selection}, selection.Backward)
	}
	if acceptsMediaType(request, eventtable.ArrowMediaType) {
		return h.serveArrow(writer, request, parameters, selection)
	}
	selection.Wait = parameters.takeBool("wait")
	page, err := callRead(request.Context(), parameters, h.backend.ReadEvents, selection)
	if err != nil {
		return err
	}
	return writePage(writer, request, page.Events, struct {
		Cursor            api.Cursor        `json:"cursor"`
		Token             api.Token         `json:"token,omitempty"`
		End               bool              `json:"end"`
		UnverifiedOrigins []string          `json:"unverified_origins,omitempty"`
		History           api.HistoryID     `json:"history"`
		Mirror            *api.MirrorStatus `json:"mirror,omitempty"`
	}{page.Cursor, page.Token, page.End, page.UnverifiedOrigins, page.History, page.Mirror})
}

// chargeReads charges the pages that handle reads to the node's read budget.
func chargeReads(handle handlerFunc) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		localAddress, _ := request.Context().Value(http.LocalAddrContextKey).(net.Addr)
		ctx, endCall := budget.StartCall(request.Context(), localAddress)
		defer endCall()
		return handle(writer, request.WithContext(ctx))
	}
}

// encodePage clears events and returns their text, which counts against the read budget until release is called.
func encodePage(ctx context.Context, events []api.Event, encode event.EncodeFunc) (_ event.PendingPage, release func()) {
	text := event.StartEncoding(events, encode, true)
	return text, budget.HoldEncodedPage(ctx, text.ByteCount)
}

// writePage answers with an object that has "events" and the fields of summary.
func writePage(writer http.ResponseWriter, request *http.Request, events []api.Event, summary any) error {
	encodedSummary, err := json.Marshal(summary)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	text, release := encodePage(request.Context(), events, func(buffer []byte, event *api.Event) []byte {
		if event != &events[0] {
			buffer = append(buffer, ',')
		}
		return eventjson.AppendEvent(buffer, event)
	})
	defer release()
	// A write fails only if the client is gone.
	writeText := func(output io.Writer) {
		_, _ = output.Write([]byte(`{"events":[`))
		_ = text.WriteAndRelease(output)
		_, _ = output.Write(append(append([]byte("],"), encodedSummary[1:]...), '\n'))
	}
	var encoding contentEncoding
	if text.ByteCount >= minCompressedBytes {
		encoding = negotiateEncoding(writer, request, encodingZstd, encodingGzip)
	}
	if encoding == "" {
		writeText(deadlineWriter{writer})
		return nil
	}
	body := encoding.compressAndRecycle(fillBuffer(text.ByteCount, writeText))
	defer bufferpool.Put(body)
	writeBody(writer, http.StatusOK, "application/json", *body)
	return nil
}

func (h *handler) listStreams(writer http.ResponseWriter, request *http.Request) error {
	parameters := parseQuery(request)
	list, err := callRead(request.Context(), parameters, h.backend.ListStreams, api.ListStreamsRequest{
		Prefix: parameters.takeText("prefix"),
		After:  parameters.takeText("after"),
		Limit:  parameters.takeLimit(),
		Stale:  parameters.takeStale(),
	})
	return writeResult(writer, list, err)
}
