package httpapi

import (
	"context"
	"net/http"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/server/service"
)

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
	resumeAfter(id lastEventID)
	// probeStart reads at most one event, and reports whether the start is past a seal.
	probeStart(ctx context.Context, store api.Store) (hasEnded bool, err error)
	sendEvents(ctx context.Context, store api.Store, writer http.ResponseWriter)
}

// serveSubscription reads once before it answers, so that a refusal has its HTTP status.
func (h *handler) serveSubscription(writer http.ResponseWriter, request *http.Request, parameters *query, selection subscription, isBackward bool) error {
	hasEnded, err := callRead(request.Context(), parameters, func(ctx context.Context, id lastEventID) (bool, error) {
		if id.isSet {
			selection.resumeAfter(id)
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
		func(page api.StreamPage) []api.Event { return page.Events },
		func(buffer []byte, event *api.Event) []byte {
			return appendEventID(buffer, uint64(event.Version), event.History)
		})
}

type replaySubscription struct{ api.ReadEventsRequest }

func (s *replaySubscription) probeStart(ctx context.Context, store api.Store) (bool, error) {
	probe := s.ReadEventsRequest
	probe.Limit = selectProbeLimit(s.Limit)
	if probe.Realm != "" {
		probe.MinPosition = 0 // It would block. Without Realm, the store refuses it.
	}
	_, err := store.ReadEvents(ctx, probe)
	return false, err
}

func (s *replaySubscription) sendEvents(ctx context.Context, store api.Store, writer http.ResponseWriter) {
	s.Wait = true
	var current api.EventPage
	var token history.Token
	extractEvents := func(page api.EventPage) []api.Event {
		current = page
		if s.Realm != "" {
			token, _ = history.DecodeToken(page.Token) // The store has encoded it.
		}
		return page.Events
	}
	sendPages(ctx, writer, service.ReplayPages(ctx, store, s.ReadEventsRequest), extractEvents, func(buffer []byte, event *api.Event) []byte {
		if s.Realm == "" {
			return appendEventID(buffer, uint64(event.Cursor), current.History)
		}
		return appendFilteredToken(appendEventID(buffer, uint64(event.Cursor), event.History), event, &current, token)
	})
}
