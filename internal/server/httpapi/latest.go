package httpapi

import (
	"net/http"

	"github.com/kolvana/realmlog/api"
)

func (h *handler) readLatest(writer http.ResponseWriter, request *http.Request) error {
	parameters := parseQuery(request)
	page, err := callRead(request.Context(), parameters, h.backend.ReadLatest, api.ReadLatestRequest{
		StreamPrefix: parameters.takeText("stream_prefix"),
		After:        parameters.takeText("after"),
		Limit:        parameters.takeLimit(),
		Stale:        parameters.takeStale(),
	})
	if err != nil {
		return err
	}
	return writePage(writer, request, page.Events, struct {
		End bool `json:"end"`
	}{page.End})
}
