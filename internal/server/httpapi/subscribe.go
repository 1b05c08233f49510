package httpapi

import (
	"context"
	"mime"
	"net/http"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/service"
)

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
	if page.Sealed && selection.ResolveFrom() > page.LastVersion {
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
