package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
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
		local.requireFailure("with history "+restoredHistory, "site-01", buildArguments(name)...)
		local.requireFailure("with history "+restoredHistory, "site-01", buildArguments(name, "--history", lostHistory)...)
		require.Equal(t, []string{"200"}, readIDs(name, "--history", restoredHistory))
		require.Empty(t, readIDs(name, "--history", restoredHistory))
	}
	require.Equal(t, []string{"200"}, readIDs("new", "--history", "current"))
	local.requireSuccess("site-01", "group", "delete", "new", "--yes")
	require.Equal(t, []string{"200"}, readIDs("new", "--no-results"))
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
		local.requireFailure("with history", "site-01", "replay", kind, "pinned", "--history", lostHistory)
	}
}

func TestRunningMemberLosesOnlyTheEventsThatARestoreHasLost(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.Cut("site-01")
	local.appendBatch(100, 1)
	joinGroup := func() string {
		return "polled/members/" + local.callGroup(http.StatusOK, "polled/members", `{"no_results": true}`) + "/poll"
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

// repeatedRestore is a site that was restored from an older backup, and then from a newer one of its first history.
// The group and the consumer "model" have read in each earlier history.
type repeatedRestore struct {
	restoreFleet
	// lastKept is the last event of the newer backup, and lost the only event of the history in between.
	lastKept, lost api.AppendResult
	// keptToken and lostToken end with those events.
	keptToken, lostToken api.Token
}

func startRepeatedRestore(t *testing.T) repeatedRestore {
	f := repeatedRestore{restoreFleet: startRestoreFleet(t, 1)}
	f.Cut("site-01")
	f.appendBatch(99, 1)
	readIDs := func(flags ...string) []string {
		return extractPrintedIDs(f.requireSuccess("site-01", append([]string{"replay", "--json", "--stream-prefix", forkedStream}, flags...)...))
	}
	readIDs("--group", "model")
	readIDs("--consumer", "model")
	olderPath := f.createBackup("site-01")
	f.lastKept = f.appendBatch(100, 20)
	readIDs("--group", "model")
	readIDs("--consumer", "model")
	newerPath := f.createBackup("site-01")
	readToken := func() api.Token {
		page, err := f.NewClient("site-01").ReadEvents(t.Context(), api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: forkedStream}})
		require.NoError(t, err)
		return page.Token
	}
	f.keptToken = readToken()

	f.restoreBackup("site-01", olderPath)
	f.callGroup(http.StatusOK, "model/reset", `{"to": "saved"}`)
	f.lost = f.appendBatch(200, 1)
	require.Equal(t, []string{"200"}, readIDs("--group", "model", "--history", f.lost.History.String()))
	f.lostToken = readToken()
	require.Equal(t, []string{"200"}, readIDs("--consumer", "model", "--history", f.lost.History.String()))
	f.restoreBackup("site-01", newerPath)
	return f
}

func TestMemberAndConsumerLearnAllLostEventsOfASecondRestore(t *testing.T) {
	f := startRepeatedRestore(t)
	store, filter := f.NewClient("site-01"), api.Filter{StreamPrefix: forkedStream}
	closeUnlessRefused := func(opened io.Closer, err error) error {
		if err != nil {
			return err
		}
		return opened.Close()
	}
	openConsumer := func(progress api.Progress) error {
		return closeUnlessRefused(client.ResumeConsumer(t.Context(), store, "model", api.ReadEventsRequest{Filter: filter}, progress))
	}
	joinGroup := func(progress api.Progress) error {
		options := client.GroupOptions{GroupSettings: api.GroupSettings{StreamPrefix: forkedStream}, Progress: progress}
		return closeUnlessRefused(client.JoinGroup(t.Context(), store, "model", options))
	}
	requireLoss := func(open func(api.Progress) error) {
		for _, progress := range []api.Progress{{}, {Processed: f.lostToken}} {
			err := open(progress)
			require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "%v", err)
			require.LessOrEqual(t, api.AsError(err, api.CodeInternal).Lost.First, f.lost.Position)
		}
	}
	requireLoss(openConsumer)
	require.NoError(t, openConsumer(api.Progress{Processed: f.keptToken}))

	// Neither a reset nor a deletion hides the loss.
	requireLoss(joinGroup)
	require.ErrorContains(t, joinGroup(api.Progress{Processed: f.keptToken}), "group reset")
	for _, command := range [][]string{{"group", "reset", "model", "--to", "start", "--yes"}, {"group", "delete", "model", "--yes"}} {
		f.requireSuccess("site-01", command...)
		requireLoss(joinGroup)
		require.NoError(t, joinGroup(api.Progress{Processed: f.keptToken}))
	}
}
