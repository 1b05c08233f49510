package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// streamAnswer is the HTTP answer to an append or, with LastVersion only, to a read.
type streamAnswer struct {
	api.AppendResult
	Error api.Error `json:"error"`
}

// sendHTTPRequest returns once the request is in the node's socket, so a paused
// node finds it when it resumes. An empty body selects GET.
func sendHTTPRequest(t *testing.T, node *fleet.Node, path, body string) (readAnswer func() streamAnswer) {
	request, err := http.NewRequest(http.MethodGet, node.URL(path), strings.NewReader(body))
	require.NoError(t, err)
	if body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/json")
	}
	connection, err := net.Dial("tcp", node.HTTPAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, request.Write(connection))
	return func() (answer streamAnswer) {
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(harness.Timeout)))
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
		return answer
	}
}

func TestResumedLeaderGivesNoStaleReadAndNoFalseConflict(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	// An isolated node cannot learn of its successor before it handles the requests.
	for round, isIsolated := range []bool{false, true, false} {
		stream := fmt.Sprintf("hq/orders-%d", round)
		realm.requireAppend(newAppendOfIDs(stream, api.NoStream, "a"))
		former := realm.WaitForLeader(fleet.HQ)
		realm.Pause(former.Name)
		if isIsolated {
			realm.PartitionPeers(fleet.HQ, former.Name)
		}
		realm.waitForSuccessor(former)
		realm.requireAppend(newAppendOfIDs(stream, 0, "b"))
		readPage := sendHTTPRequest(t, former, "/v1/streams/"+stream, "")
		readOutcome := sendHTTPRequest(t, former, "/v1/streams/"+stream, `{"expected_version": 1, "events": [{"id": "c", "type": "Noted", "data": "c"}]}`)
		realm.Resume(former.Name)

		if page := readPage(); page.Error.Code != api.CodeUnavailable {
			require.GreaterOrEqual(t, page.LastVersion, api.Version(1), "%+v", page)
		}
		require.Contains(t, []api.Code{"", api.CodeUnavailable, api.CodeOutcomeUnknown}, readOutcome().Error.Code)
		realm.BlockPeers(fleet.HQ)
		_, err := appendUntilAnswered(t.Context(), realm.NewNodeClient(former.Name), newAppendOfIDs(stream, 1, "c"))
		require.NoError(t, err)
		realm.requireEventIDs(stream, "a", "b", "c")
	}
}
