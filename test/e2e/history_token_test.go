package e2e

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/harness"
)

func TestMergedTokenResumesAfterARestoreOfHeadquartersAndInAnotherRealm(t *testing.T) {
	local := startRestoreFleet(t, 1)
	consumer := []string{"replay", "--json", "--stream-prefix", forkedStream, "--consumer=stock"}
	local.appendBatch(0, 2)
	local.WaitForMirror("hq", "site-01")
	local.requireSuccess("hq", consumer...)
	require.Contains(t, local.requireSuccess("hq", "read", "hq/consumer/stock"), `"token":`)
	path := local.createBackup("hq")
	local.appendEvents("hq", 10)
	local.appendBatch(100, 2)
	local.WaitForMirror("hq", "site-01")
	ofSite, ofAll := api.ReadEventsRequest{Filter: api.Filter{Types: []string{"Ordered"}}}, api.ReadEventsRequest{}
	for _, request := range []*api.ReadEventsRequest{&ofSite, &ofAll} {
		_, err := replayIDs(t, local.NewClient("hq"), request)
		require.NoError(t, err)
	}

	local.restoreBackup("hq", path)
	local.appendBatch(200, 1)
	local.WaitForMirror("hq", "site-01")
	for _, realm := range []string{"hq", "site-01"} {
		ids, err := replayIDs(t, local.NewClient(realm), &api.ReadEventsRequest{Token: ofSite.Token, Filter: ofSite.Filter})
		require.NoError(t, err)
		require.Equal(t, []string{"200"}, ids, realm)
	}
	require.Regexp(t, `^[^\n]*"id":"200"[^\n]*\n$`, local.requireSuccess("hq", "replay", "--json", "--type=Ordered", "--token="+string(ofSite.Token)))
	require.Regexp(t, `^[^\n]*"id":"100"`, local.confirmRestore("hq", consumer))
	var answer struct {
		Events []struct{ ID string }
		Error  api.Error
	}
	readAnswer := func(expectedStatus int, parameters string) {
		require.NoError(t, json.Unmarshal(local.callHTTP(expectedStatus, http.MethodGet, "hq-1", "/v1/events?"+parameters, "", nil), &answer))
	}
	readAnswer(http.StatusOK, "type=Ordered&token="+string(ofSite.Token))
	require.Equal(t, []struct{ ID string }{{"200"}}, answer.Events)
	readAnswer(http.StatusConflict, "token="+string(ofAll.Token))
	require.Equal(t, "hq", answer.Error.Lost.Realm)
	require.GreaterOrEqual(t, answer.Error.Lost.Last-answer.Error.Lost.First, api.Position(9))
	readAnswer(http.StatusConflict, fmt.Sprint("type=Ordered&after=", ofSite.After))
	for _, invalid := range []string{"token=" + string(ofSite.Token[1:]), "after=1&token=" + string(ofSite.Token), "direction=backward&token=" + string(ofSite.Token)} {
		readAnswer(http.StatusBadRequest, invalid)
	}
}

func TestExpectedHistoryRefusesOnlyALostVersion(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.requireSuccess("site-01", "append", "site-01/kept", "--type=T", "--data=1")
	path := local.createBackup("site-01")
	lost := local.appendBatch(100, 1).History.String()
	local.restoreBackup("site-01", path)
	current := local.appendBatch(200, 1).History.String()
	post := func(expectedStatus int, stream, history string) {
		body := fmt.Appendf(nil, `{"expected_version": 0, "expected_history": %q, "events": [{"id": "new", "type": "T"}]}`, history)
		local.callHTTP(expectedStatus, http.MethodPost, "site-01-1", "/v1/streams/"+stream, "application/json", body)
	}
	post(http.StatusBadRequest, forkedStream, "abc")
	post(http.StatusConflict, forkedStream, lost)
	local.requireFailure("another history", "site-01", "append", forkedStream, "--type=T", "--data=1", "--expected-version=0", "--expected-history", lost)
	local.requireFailure("another history", "site-01", "read", forkedStream, "--from=1", "--history", lost)
	post(http.StatusOK, "site-01/kept", lost)
	post(http.StatusOK, forkedStream, current)
}

func TestConsumerContinuesFromASaveOfTheRelease(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.appendBatch(0, 3)
	store := local.NewClient("site-01")
	for _, realm := range []string{"", "site-01"} {
		first := requireAnswer(t, store.ReadEvents, api.ReadEventsRequest{Realm: realm, Filter: forkedStreamFilter}).Events[0]
		for name, eventTime := range map[string]time.Time{"valid" + realm: first.Time, "replaced" + realm: first.Time.Add(time.Second)} {
			data := fmt.Sprintf(`{"cursor":%d,"event_time":%q,"realm":%q,"stream_prefix":%q}`, first.Cursor, eventTime.Format(time.RFC3339Nano), realm, forkedStream)
			local.requireSuccess("site-01", "append", "site-01/consumer/"+name, "--type=ConsumerCursorSaved", "--data", data)
		}
		replay := []string{"replay", "--json", "--realm=" + realm, "--stream-prefix", forkedStream, "--consumer"}
		require.Regexp(t, `^[^\n]*"id":"1"`, local.requireSuccess("site-01", append(replay, "valid"+realm)...))
		local.requireFailure("another history", "site-01", append(replay, "replaced"+realm)...)
	}
}

func TestCommandOfTheReleaseNoticesARestore(t *testing.T) {
	release := harness.FindReleaseBinary(t, format.V2)
	local := startRestoreFleet(t, 1)
	path := local.createBackup("site-01")
	local.appendBatch(100, 1)
	reader := exec.CommandContext(t.Context(), release, "read", forkedStream, "--follow", "--limit=2", "--endpoint", local.Node("site-01-1").GRPCAddress)
	var diagnostics bytes.Buffer
	reader.Stderr = &diagnostics
	output, err := reader.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, reader.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)

	require.NoError(t, reader.Process.Signal(syscall.SIGSTOP))
	local.restoreBackup("site-01", path)
	local.appendBatch(200, 2)
	require.NoError(t, reader.Process.Signal(syscall.SIGCONT))
	require.Error(t, reader.Wait())
	require.Contains(t, diagnostics.String(), "another history")
}
