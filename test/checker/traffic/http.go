package traffic

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet"
)

// httpStore calls the HTTP API of one node, without retries. It shares no encoding code with the server.
type httpStore struct {
	client  *http.Client
	baseURL string
}

func newHTTPStore(address string, credentials login.Credentials) httpStore {
	transport := &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: 20 * time.Second}
	return httpStore{client: credentials.NewHTTPClient(transport), baseURL: credentials.FormatBaseURL(address)}
}

func (h httpStore) Close() error {
	h.client.CloseIdleConnections()
	return nil
}

type httpEvent struct {
	ID             string          `json:"id"`
	Type           string          `json:"type"`
	Data           json.RawMessage `json:"data,omitzero"`
	BinaryData     []byte          `json:"data_base64,omitzero"`
	Metadata       json.RawMessage `json:"metadata,omitzero"`
	BinaryMetadata []byte          `json:"metadata_base64,omitzero"`
	Seal           bool            `json:"seal,omitzero"`
	Stream         string          `json:"stream,omitzero"`
	Version        api.Version     `json:"version,omitzero"`
	Position       api.Position    `json:"position,omitzero"`
	Cursor         api.Cursor      `json:"cursor,omitzero"`
	History        api.HistoryID   `json:"history,omitzero"`
	Time           time.Time       `json:"time,omitzero"`
}

func decodeEvents(encoded ...httpEvent) (events []api.Event) {
	for _, event := range encoded {
		content := api.NewEvent{ID: event.ID, Type: event.Type, Data: event.Data, Metadata: event.Metadata, Seal: event.Seal}
		if event.BinaryData != nil {
			content.Data = event.BinaryData
		}
		if event.BinaryMetadata != nil || string(event.Metadata) == "null" {
			content.Metadata = event.BinaryMetadata
		}
		events = append(events, api.Event{
			NewEvent: content, Stream: event.Stream, Version: event.Version, Position: event.Position, Cursor: event.Cursor, History: event.History, Time: event.Time,
		})
	}
	return events
}

// httpAnswer has the fields of the answers to appends and reads.
type httpAnswer struct {
	Results     []api.AppendResult `json:"results"`
	Events      []httpEvent        `json:"events"`
	Streams     []api.StreamInfo   `json:"streams"`
	LastVersion api.Version        `json:"last_version"`
	Sealed      bool               `json:"sealed"`
	Cursor      api.Cursor         `json:"cursor"`
	History     api.HistoryID      `json:"history"`
	Token       api.Token          `json:"token"`
	End         bool               `json:"end"`
}

// fetchAnswer reports a request without an answer as an error with transportCode.
func (h httpStore) fetchAnswer(ctx context.Context, method, path string, body any, transportCode api.Code) (answer httpAnswer, err error) {
	if err := fleet.CallJSON(ctx, h.client, method, h.baseURL+path, body, &answer); err != nil {
		return httpAnswer{}, api.AsError(err, transportCode)
	}
	return answer, nil
}

func (h httpStore) fetchStatus(ctx context.Context) (status api.Status, err error) {
	err = fleet.CallJSON(ctx, h.client, http.MethodGet, h.baseURL+"/v1/status", nil, &status)
	return status, err
}

var expectedVersionNames = map[api.Version]any{api.NoStream: "no_stream", api.AnyVersion: "any", api.StreamExists: "stream_exists"}

func (h httpStore) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	var parts []map[string]any
	for _, part := range appends {
		events := []httpEvent{}
		for _, event := range part.Events {
			events = append(events, httpEvent{ID: event.ID, Type: event.Type, Data: event.Data, Metadata: event.Metadata, Seal: event.Seal})
		}
		expectedVersion := cmp.Or(expectedVersionNames[part.ExpectedVersion], any(part.ExpectedVersion))
		parts = append(parts, map[string]any{"stream": part.Stream, "expected_version": expectedVersion, "events": events})
		if part.ExpectedHistory != 0 {
			parts[len(parts)-1]["expected_history"] = part.ExpectedHistory
		}
	}
	answer, err := h.fetchAnswer(ctx, http.MethodPost, "/v1/append", map[string]any{"appends": parts}, api.CodeOutcomeUnknown)
	return answer.Results, err
}

func buildPageQuery(limit int, isStale bool) url.Values {
	query := url.Values{}
	if limit > 0 {
		query.Set("limit", fmt.Sprint(limit))
	}
	if isStale {
		query.Set("consistency", "stale")
	}
	return query
}

func (h httpStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	query := buildPageQuery(request.Limit, request.Stale)
	query.Set("from", fmt.Sprint(request.ResolveFrom()))
	if request.Backward {
		query.Set("direction", "backward")
	}
	answer, err := h.fetchAnswer(ctx, http.MethodGet, "/v1/streams/"+request.Stream+"?"+query.Encode(), nil, api.CodeUnavailable)
	return api.StreamPage{Events: decodeEvents(answer.Events...), LastVersion: answer.LastVersion, Sealed: answer.Sealed, History: answer.History}, err
}

// buildReplayQuery leaves out request.After.
func buildReplayQuery(request api.ReadEventsRequest) url.Values {
	query := buildPageQuery(request.Limit, request.Stale)
	query["type"] = request.Filter.Types
	if request.Realm != "" {
		query.Set("realm", request.Realm)
	}
	if request.Filter.StreamPrefix != "" {
		query.Set("stream_prefix", request.Filter.StreamPrefix)
	}
	for name, bound := range map[string]time.Time{"since": request.Filter.Since, "until": request.Filter.Until} {
		if !bound.IsZero() {
			query.Set(name, bound.Format(time.RFC3339Nano))
		}
	}
	if request.Backward {
		query.Set("direction", "backward")
	}
	return query
}

func (h httpStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	query := buildReplayQuery(request)
	query.Set("after", fmt.Sprint(request.After))
	answer, err := h.fetchAnswer(ctx, http.MethodGet, "/v1/events?"+query.Encode(), nil, api.CodeUnavailable)
	return api.EventPage{Events: decodeEvents(answer.Events...), Cursor: answer.Cursor, End: answer.End}, err
}

func (h httpStore) ListStreams(ctx context.Context, request api.ListStreamsRequest) (api.StreamList, error) {
	query := buildPageQuery(request.Limit, request.Stale)
	query.Set("prefix", request.Prefix)
	query.Set("after", request.After)
	answer, err := h.fetchAnswer(ctx, http.MethodGet, "/v1/streams?"+query.Encode(), nil, api.CodeUnavailable)
	return api.StreamList{Streams: answer.Streams, End: answer.End}, err
}

func (h httpStore) SubscribeEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		receive := func(_ string, event api.Event) bool { return yield(event, nil) }
		if err := h.receiveServerSentEvents(ctx, request, fmt.Sprint(request.After), receive); err != nil {
			yield(api.Event{}, api.AsError(err, api.CodeUnavailable))
		}
	}
}

// receiveServerSentEvents returns nil only if receive returned false.
func (h httpStore) receiveServerSentEvents(ctx context.Context, request api.ReadEventsRequest, lastEventID string, receive func(id string, event api.Event) bool) error {
	subscription, err := http.NewRequestWithContext(ctx, http.MethodGet, h.baseURL+"/v1/events?"+buildReplayQuery(request).Encode(), nil)
	if err != nil {
		return err
	}
	subscription.Header.Set("Accept", "text/event-stream")
	subscription.Header.Set("Last-Event-ID", lastEventID)
	response, err := h.client.Do(subscription)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for reader := bufio.NewReader(response.Body); ; {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return io.ErrUnexpectedEOF
		}
		if id, isID := bytes.CutPrefix(line, []byte("id: ")); isID {
			lastEventID = string(bytes.TrimSpace(id))
		}
		// The body of a refusal is one line without the prefix.
		data, isData := bytes.CutPrefix(line, []byte("data: "))
		if !isData && response.StatusCode == http.StatusOK {
			continue
		}
		var message struct {
			httpEvent
			Error *api.Error `json:"error"`
		}
		if err := json.Unmarshal(data, &message); err != nil {
			return api.Errorf(api.CodeInternal, "line %.200q of a subscription is not JSON", line)
		} else if message.Error != nil {
			return message.Error
		} else if !receive(lastEventID, decodeEvents(message.httpEvent)[0]) {
			return nil
		}
	}
}
