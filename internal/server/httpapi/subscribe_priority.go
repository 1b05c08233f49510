package httpapi

import (
	"cmp"
	"net/http"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/service"
)

// servePrioritySubscription is serveSubscription for a priority replay, in which the id of each event is a token.
func (h *handler) servePrioritySubscription(writer http.ResponseWriter, request *http.Request, parameters *query, selection api.ReadEventsRequest) error {
	selection.Token = cmp.Or(api.Token(request.Header.Get("Last-Event-ID")), selection.Token)
	// Only the end of a page has a token.
	selection.Limit = selectProbeLimit(selection.Limit)
	if _, err := callRead(request.Context(), parameters, h.backend.ReadEvents, selection); err != nil {
		return err
	}
	selection.Wait = true
	var token api.Token
	extractEvents := func(page api.EventPage) []api.Event {
		token = page.Token
		return page.Events
	}
	sendPages(request.Context(), writer, service.ReplayPages(request.Context(), h.backend, selection), extractEvents, func(buffer []byte, _ *api.Event) []byte {
		return append(buffer, token...)
	})
	return nil
}
