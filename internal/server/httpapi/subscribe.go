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

// subscription has the steps that differ between a stream and a replay.
type subscription interface {
	// resumeAfter moves the start behind the event of id.
	resumeAfter(ctx context.Context, store api.Store, id lastEventID) error
	// probeStart reads at most one event, and reports whether the start is past a seal.
	probeStart(ctx context.Context, store api.Store) (hasEnded bool, err error)
	sendEvents(ctx context.Context, store api.Store, writer http.ResponseWriter)
}

// serveSubscription reads once before it answers, so that a refusal has its HTTP status.
func (h *handler) serveSubscription(writer http.ResponseWriter, request *http.Request, parameters *query, selection subscription, isBackward bool) error {
	hasEnded, err := callRead(request.Context(), parameters, func(ctx context.Context, id lastEventID) (bool, error) {
		if err := selection.resumeAfter(ctx, h.backend, id); err != nil {
			return false, err
		}
		return selection.probeStart(ctx, h.backend)
	}, parseLastEventID(request, parameters, isBackward))
	if err != nil {
		return err
	}
	if hasEnded {
		// This status tells an EventSource not to reconnect.
		writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	selection.sendEvents(request.Context(), h.backend, writer)
	return nil
}

type streamSubscription struct{ api.ReadStreamRequest }

func (s *streamSubscription) probeStart(ctx context.Context, store api.Store) (bool, error) {
	probe := s.ReadStreamRequest
	probe.MinPosition, probe.Limit = 0, selectProbeLimit(s.Limit)
	page, err := store.ReadStream(ctx, probe)
	if api.CodeOf(err) == api.CodeNotFound {
		return false, nil
	}
	return page.Sealed && s.ResolveFrom() > page.LastVersion, err
}

func (s *streamSubscription) sendEvents(ctx context.Context, store api.Store, writer http.ResponseWriter) {
	s.Wait = true
	sendPages(ctx, writer, service.ReadStreamPages(ctx, store, s.ReadStreamRequest),
		func(page api.StreamPage) []api.Event { return page.Events }, appendStreamEventID)
}

type replaySubscription struct{ api.ReadEventsRequest }

func (s *replaySubscription) probeStart(ctx context.Context, store api.Store) (bool, error) {
	probe := s.ReadEventsRequest
	probe.MinPosition, probe.Limit = 0, selectProbeLimit(s.Limit)
	_, err := store.ReadEvents(ctx, probe)
	return false, err
}

func (s *replaySubscription) sendEvents(ctx context.Context, store api.Store, writer http.ResponseWriter) {
	s.Wait = true
	sendPages(ctx, writer, service.ReplayPages(ctx, store, s.ReadEventsRequest),
		func(page api.EventPage) []api.Event { return page.Events }, appendReplayEventID)
}
