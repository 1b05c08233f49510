package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
)

const httpAnswerTimeout = 30 * time.Second

var expectedVersionNames = map[api.Version]any{api.NoStream: "no_stream", api.AnyVersion: "any"}

// HTTPDriver is a Driver for the HTTP API. It stays with one node until a request to it gets no answer.
type HTTPDriver struct {
	client    *http.Client
	baseURLs  []string
	nodeIndex atomic.Int64
}

// NewHTTPDriver returns a driver that starts with the first of baseURLs.
func NewHTTPDriver(baseURLs []string, credentials login.Credentials) *HTTPDriver {
	transport := &http.Transport{MaxIdleConnsPerHost: maxOpenLoopAppends, ResponseHeaderTimeout: httpAnswerTimeout, DisableCompression: true}
	return &HTTPDriver{client: credentials.NewHTTPClient(transport), baseURLs: baseURLs}
}

// Close closes the idle connections.
func (d *HTTPDriver) Close() error {
	d.client.CloseIdleConnections()
	return nil
}

// httpEvent is a new or stored event.
type httpEvent struct {
	ID         string         `json:"id"`
	Type       string         `json:"type"`
	Data       jsontext.Value `json:"data,omitzero"`
	Metadata   jsontext.Value `json:"metadata,omitzero"`
	BinaryData []byte         `json:"data_base64,omitzero"`
	Stream     string         `json:"stream,omitzero"`
	Version    api.Version    `json:"version,omitzero"`
	Position   api.Position   `json:"position,omitzero"`
	Cursor     api.Cursor     `json:"cursor,omitzero"`
	Time       time.Time      `json:"time,omitzero"`
}

func (e *httpEvent) convertToEvent() api.Event {
	content := api.NewEvent{ID: e.ID, Type: e.Type, Data: e.Data}
	if e.Metadata.Kind() != 'n' {
		content.Metadata = e.Metadata
	}
	if e.BinaryData != nil {
		content.Data, content.Binary = e.BinaryData, true
	}
	return api.Event{NewEvent: content, Stream: e.Stream, Version: e.Version, Position: e.Position, Cursor: e.Cursor, Time: e.Time}
}

type httpStreamAppend struct {
	Stream          string      `json:"stream"`
	ExpectedVersion any         `json:"expected_version"`
	Events          []httpEvent `json:"events"`
}

// httpAnswer has the fields of all answers that the driver reads.
type httpAnswer struct {
	Error       *api.Error         `json:"error"`
	Results     []api.AppendResult `json:"results"`
	Events      []httpEvent        `json:"events"`
	LastVersion api.Version        `json:"last_version"`
	Cursor      api.Cursor         `json:"cursor"`
	End         bool               `json:"end"`
}

// Append implements Driver.
func (d *HTTPDriver) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	parts := make([]httpStreamAppend, len(appends))
	for index, part := range appends {
		parts[index] = httpStreamAppend{Stream: part.Stream, ExpectedVersion: cmp.Or(expectedVersionNames[part.ExpectedVersion], any(part.ExpectedVersion))}
		for _, event := range part.Events {
			encoded := httpEvent{ID: event.ID, Type: event.Type, Data: event.Data, Metadata: event.Metadata}
			if event.Binary {
				encoded.Data, encoded.BinaryData = nil, event.Data
			}
			parts[index].Events = append(parts[index].Events, encoded)
		}
	}
	body, err := json.Marshal(map[string][]httpStreamAppend{"appends": parts})
	if err != nil {
		return nil, err
	}
	answer, err := d.fetchAnswer(ctx, http.MethodPost, "/v1/append", body)
	if err != nil {
		return nil, api.AsError(err, api.CodeOutcomeUnknown)
	}
	return answer.Results, nil
}

// ReadEvents implements Driver.
func (d *HTTPDriver) ReadEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.Event, error] {
	query := url.Values{"after": {fmt.Sprint(request.After)}, "limit": {fmt.Sprint(cmp.Or(request.Limit, api.DefaultPageEvents))}}
	for name, value := range map[string]string{"realm": request.Realm, "stream_prefix": request.Filter.StreamPrefix} {
		if value != "" {
			query.Set(name, value)
		}
	}
	return d.read(ctx, "/v1/events", query, request.Wait, func(page *httpAnswer) bool {
		query.Set("after", fmt.Sprint(page.Cursor))
		return !page.End
	})
}

// ReadStream implements Driver.
func (d *HTTPDriver) ReadStream(ctx context.Context, request api.ReadStreamRequest) iter.Seq2[api.Event, error] {
	from := request.ResolveFrom()
	query := url.Values{"from": {fmt.Sprint(from)}}
	return d.read(ctx, "/v1/streams/"+request.Stream, query, request.Wait, func(page *httpAnswer) bool {
		from += api.Version(len(page.Events))
		query.Set("from", fmt.Sprint(from))
		return len(page.Events) > 0 && from <= page.LastVersion
	})
}

// read subscribes, or fetches pages for as long as advanceQuery returns true.
func (d *HTTPDriver) read(ctx context.Context, path string, query url.Values, subscribes bool, advanceQuery func(page *httpAnswer) bool) iter.Seq2[api.Event, error] {
	return func(yield func(api.Event, error) bool) {
		if subscribes {
			if err := d.subscribe(ctx, path+"?"+query.Encode(), yield); err != nil {
				yield(api.Event{}, err)
			}
			return
		}
		for hasMore := true; hasMore; {
			page, err := d.fetchAnswer(ctx, http.MethodGet, path+"?"+query.Encode(), nil)
			if err != nil {
				yield(api.Event{}, err)
				return
			}
			for index := range page.Events {
				if !yield(page.Events[index].convertToEvent(), nil) {
					return
				}
			}
			hasMore = advanceQuery(&page)
		}
	}
}

// subscribe yields server-sent events. It returns nil only if yield returned false.
func (d *HTTPDriver) subscribe(ctx context.Context, path string, yield func(api.Event, error) bool) error {
	body, err := d.sendRequest(ctx, http.MethodGet, path, "text/event-stream", nil)
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewReader(body)
	for {
		// A line that the end of the connection has truncated is no event.
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		data, found := bytes.CutPrefix(line, []byte("data: "))
		if !found {
			continue
		}
		var event httpEvent
		if err := json.Unmarshal(data, &event); err != nil || event.Stream == "" {
			if answer := (httpAnswer{}); json.Unmarshal(data, &answer) == nil && answer.Error != nil {
				return answer.Error
			}
			return fmt.Errorf("subscription %s delivered %.300s", path, data)
		}
		if !yield(event.convertToEvent(), nil) {
			return nil
		}
	}
}

func (d *HTTPDriver) fetchAnswer(ctx context.Context, method, path string, requestBody []byte) (answer httpAnswer, err error) {
	body, err := d.sendRequest(ctx, method, path, "application/json", requestBody)
	if err != nil {
		return answer, err
	}
	defer body.Close()
	err = json.UnmarshalRead(body, &answer)
	return answer, err
}

// sendRequest returns the body of an answer with status 200.
func (d *HTTPDriver) sendRequest(ctx context.Context, method, path, accept string, body []byte) (io.ReadCloser, error) {
	nodeIndex := d.nodeIndex.Load()
	request, err := http.NewRequestWithContext(ctx, method, d.baseURLs[nodeIndex]+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {accept}}
	response, err := d.client.Do(request)
	if err != nil {
		d.nodeIndex.CompareAndSwap(nodeIndex, (nodeIndex+1)%int64(len(d.baseURLs)))
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	var answer httpAnswer
	if json.UnmarshalRead(response.Body, &answer) != nil || answer.Error == nil {
		return nil, fmt.Errorf("%s %s returned status %d", method, path, response.StatusCode)
	}
	return nil, answer.Error
}
