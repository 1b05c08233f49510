// Package interfaces tests the HTTP API, the Go client and the CLI against real processes.
package interfaces

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

// httpNode is the HTTP address of a node.
type httpNode string

type storedEvent struct {
	Stream, ID, Type string
	Version          api.Version
	Cursor           api.Cursor
	Data, Metadata   json.RawMessage
	DataBase64       []byte `json:"data_base64"`
	Time             string
}

// httpAnswer has the fields of every JSON answer that the tests use.
type httpAnswer struct {
	status int
	text   string
	api.AppendResult
	Results []api.AppendResult
	Events  []storedEvent `json:"events"`
	Streams []api.StreamInfo
	Cursor  api.Cursor
	End     bool
	Mirror  *api.MirrorStatus
	State   string
	RunID   string `json:"run_id"`
	Error   api.Error
}

// roundTrip returns the response to a request with headers, which are pairs of name and value.
func (n httpNode) roundTrip(ctx context.Context, method, path string, body io.Reader, headers ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+string(n)+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	return transport.RoundTrip(request)
}

func (n httpNode) send(t testing.TB, method, path string, body io.Reader, headers ...string) *http.Response {
	t.Helper()
	response, err := n.roundTrip(t.Context(), method, path, body, headers...)
	require.NoError(t, err)
	return response
}

// transport uses no proxy and follows no redirect.
var transport = &http.Transport{MaxIdleConnsPerHost: 256}

func (n httpNode) call(t testing.TB, method, path string, body io.Reader, headers ...string) httpAnswer {
	t.Helper()
	response := n.send(t, method, path, body, headers...)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	answer := httpAnswer{status: response.StatusCode, text: string(text)}
	if response.Header.Get("Content-Type") == "application/json" {
		require.NoError(t, json.Unmarshal(text, &answer))
	}
	return answer
}

func (n httpNode) requireSuccess(t testing.TB, method, path, body string) httpAnswer {
	t.Helper()
	answer := n.call(t, method, path, strings.NewReader(body))
	require.Equal(t, http.StatusOK, answer.status, "%s %s: %.500s", method, path, answer.text)
	return answer
}

func (n httpNode) get(t testing.TB, path string) httpAnswer {
	t.Helper()
	return n.requireSuccess(t, http.MethodGet, path, "")
}

func (n httpNode) post(t testing.TB, path, body string) httpAnswer {
	t.Helper()
	return n.requireSuccess(t, http.MethodPost, path, body)
}

func (n httpNode) requireError(t testing.TB, code api.Code, method, path, body string, headers ...string) api.Error {
	t.Helper()
	answer := n.call(t, method, path, strings.NewReader(body), headers...)
	require.Equal(t, code, answer.Error.Code, "%s %.100s %.100s: %.500s", method, path, body, answer.text)
	return answer.Error
}

// formatAppend returns an unconditional append of events of type T with the IDs first to first+count-1.
func formatAppend(first, count int, data string) string {
	events := make([]string, count)
	for index := range events {
		events[index] = fmt.Sprintf(`{"id":"%d","type":"T","data":%s}`, first+index, data)
	}
	return `{"expected_version":"any","events":[` + strings.Join(events, ",") + `]}`
}

func joinIDs(events []storedEvent) string {
	ids := make([]string, len(events))
	for index, event := range events {
		ids[index] = event.ID
	}
	return strings.Join(ids, " ")
}

func startSingleNode(t testing.TB) (*harness.Fleet, httpNode) {
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	return local, httpNode(local.Node("hq-1").HTTPAddress)
}
