package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/test/harness"
)

// callGroup posts body to a path below /v1/groups/ of site-01, and returns the member ID of the answer, if any.
func (f restoreFleet) callGroup(expectedStatus int, path, body string) string {
	f.t.Helper()
	var answer struct{ ID string }
	require.NoError(f.t, json.Unmarshal(f.callHTTP(expectedStatus, http.MethodPost, "site-01-1", "/v1/groups/"+path, "application/json", []byte(body)), &answer))
	return answer.ID
}

func TestGroupThatLostAllRecordsDoesNotRestartSilently(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.Cut("site-01")
	buildArguments := func(name string, flags ...string) []string {
		return append([]string{"replay", "--json", "--stream-prefix", forkedStream, "--group", name}, flags...)
	}
	readIDs := func(name string, flags ...string) []string {
		return extractPrintedIDs(local.requireSuccess("site-01", buildArguments(name, flags...)...))
	}
	readIDs("recreated")
	local.requireSuccess("site-01", "group", "delete", "recreated", "--yes")
	path, names := local.createBackup("site-01"), []string{"lost", "recreated"}
	lostHistory := local.appendBatch(100, 1).History.String()
	for _, name := range names {
		require.Equal(t, []string{"100"}, readIDs(name))
	}

	local.restoreBackup("site-01", path)
	restoredHistory := local.appendBatch(200, 1).History.String()
	for _, name := range names {
		local.requireFailure("run it once with history "+restoredHistory, "site-01", buildArguments(name)...)
		local.requireFailure("run it once with history "+restoredHistory, "site-01", buildArguments(name, "--history", lostHistory)...)
		require.Equal(t, []string{"200"}, readIDs(name, "--history", restoredHistory))
		require.Empty(t, readIDs(name))
	}
	require.Equal(t, []string{"200"}, readIDs("new", "--history", "current"))
	local.requireSuccess("site-01", "group", "delete", "new", "--yes")
	require.Equal(t, []string{"200"}, readIDs("new"))
	local.callGroup(http.StatusConflict, "polled/members", `{}`)
	local.callGroup(http.StatusOK, "polled/members", fmt.Sprintf(`{"history": %q}`, restoredHistory))
}

func TestMembersAndConsumersWithAHistoryStopAfterAnotherInit(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.Cut("site-01")
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	lostHistory := local.appendBatch(100, 1).History.String()
	for _, kind := range []string{"--consumer", "--group"} {
		local.requireSuccess("site-01", "replay", kind, "pinned", "--history", lostHistory)
	}
	// The member receives no event, so no token shows the init.
	member, err := client.JoinGroup(ctx, local.NewClient("site-01"), "idle", client.GroupOptions{GroupSettings: api.GroupSettings{Types: []string{"Unused"}}, Wait: true})
	require.NoError(t, err)
	poll := "polled/members/" + local.callGroup(http.StatusOK, "polled/members", `{}`) + "/poll"
	local.callGroup(http.StatusOK, poll, `{}`)
	local.callGroup(http.StatusNotFound, "un"+poll, `{}`)

	local.replaceAllDisks("site-01")
	local.requireSuccess("site-01", "init")
	local.appendBatch(200, 1)
	for _, err = range member.ReadPages(ctx) {
		break
	}
	assert.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "%v", err)
	assert.Equal(t, api.CodeFailedPrecondition, api.CodeOf(member.Close()))
	local.callGroup(http.StatusConflict, poll, `{}`)
	local.callGroup(http.StatusOK, "polled/members", `{}`)
	local.callGroup(http.StatusConflict, poll, `{}`)
	for _, kind := range []string{"--consumer", "--group"} {
		local.requireFailure("run it once with history", "site-01", "replay", kind, "pinned", "--history", lostHistory)
	}
}

func TestRunningMemberLosesOnlyTheEventsThatARestoreHasLost(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.Cut("site-01")
	local.appendBatch(100, 1)
	joinGroup := func() string {
		return "polled/members/" + local.callGroup(http.StatusOK, "polled/members", `{}`) + "/poll"
	}
	poll := joinGroup()
	lastKept := local.appendBatch(101, 1).Position
	path := local.createBackup("site-01")
	readFirstLost := func() api.Position {
		t.Helper()
		var answer struct{ Error api.Error }
		require.NoError(t, json.Unmarshal(local.callHTTP(http.StatusConflict, http.MethodPost, "site-01-1", "/v1/groups/"+poll, "application/json", []byte(`{}`)), &answer))
		return answer.Error.Lost.First
	}

	local.restoreBackup("site-01", path)
	firstLost := readFirstLost()
	require.Greater(t, firstLost, lastKept)
	require.Less(t, firstLost, local.appendBatch(200, 1).Position)
	local.callGroup(http.StatusOK, "polled/reset", `{"to": "saved"}`)
	require.Equal(t, firstLost, readFirstLost())

	// A second restore does not know the history of the first, which may have parted anywhere.
	poll = joinGroup()
	local.restoreBackup("site-01", path)
	require.EqualValues(t, 1, readFirstLost())
	require.Contains(t, string(local.callHTTP(http.StatusConflict, http.MethodPost, "site-01-1", "/v1/groups/"+poll, "application/json", []byte(`{}`))), "--to start")
}

func TestKnownIssueMemberThatJoinsAfterASecondRestoreLearnsAllLostEvents(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.Cut("site-01")
	arguments := []string{"replay", "--json", "--stream-prefix", forkedStream, "--group", "model"}
	local.requireSuccess("site-01", arguments...)
	olderPath := local.createBackup("site-01")
	local.appendBatch(100, 20)
	local.requireSuccess("site-01", arguments...)
	newerPath := local.createBackup("site-01")

	local.restoreBackup("site-01", olderPath)
	local.callGroup(http.StatusOK, "model/reset", `{"to": "saved"}`)
	lostPosition := local.appendBatch(200, 1).Position
	require.Equal(t, []string{"200"}, extractPrintedIDs(local.requireSuccess("site-01", arguments...)))

	local.restoreBackup("site-01", newerPath)
	var answer struct{ Error api.Error }
	settings := fmt.Appendf(nil, `{"stream_prefix": %q}`, forkedStream)
	require.NoError(t, json.Unmarshal(local.callHTTP(http.StatusConflict, http.MethodPost, "site-01-1", "/v1/groups/model/members", "application/json", settings), &answer))
	knownissue.ExpectFailure(t, answer.Error.Lost.First <= lostPosition, "a join does not say in which history its application has last read")
}
