package httpapi

import (
	"net/http"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventjson"
)

func (h *handler) appendToStream(writer http.ResponseWriter, request *http.Request, body []byte) error {
	appends, err := eventjson.DecodeStreamAppend(body, request.PathValue("name"))
	if err != nil {
		return err
	}
	results, err := h.commitAppend(request, appends)
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, results[0])
}

func (h *handler) appendToStreams(writer http.ResponseWriter, request *http.Request, body []byte) error {
	appends, err := eventjson.DecodeAppends(body)
	if err != nil {
		return err
	}
	results, err := h.commitAppend(request, appends)
	return writeResult(writer, map[string][]api.AppendResult{"results": results}, err)
}

func (h *handler) commitAppend(request *http.Request, appends []api.StreamAppend) ([]api.AppendResult, error) {
	// A query is usually the rest of a stream name with an unescaped "?".
	if err := parseQuery(request).finish(); err != nil {
		return nil, err
	}
	return h.backend.Append(request.Context(), appends...)
}
