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

// repeatedRestore is a site that was restored from an older backup, and then from a newer one of its first history.
// The group and the consumer "model" have read in each earlier history.
type repeatedRestore struct {
	restoreFleet
	// lastKept is the last event of the newer backup, and lost the only event of the history in between.
	lastKept, lost api.AppendResult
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

	f.restoreBackup("site-01", olderPath)
	f.callGroup(http.StatusOK, "model/reset", `{"to": "saved"}`)
	f.lost = f.appendBatch(200, 1)
	require.Equal(t, []string{"200"}, readIDs("--group", "model"))
	require.Equal(t, []string{"200"}, readIDs("--consumer", "model", "--history", f.lost.History.String()))
	f.restoreBackup("site-01", newerPath)
	return f
}

type joinAnswer struct {
	History api.HistoryID
	Error   api.Error
}

func (f repeatedRestore) joinGroup(expectedStatus int, history api.HistoryID) (answer joinAnswer) {
	f.t.Helper()
	body := fmt.Appendf(nil, `{"stream_prefix": %q, "history": %q}`, forkedStream, history)
	require.NoError(f.t, json.Unmarshal(f.callHTTP(expectedStatus, http.MethodPost, "site-01-1", "/v1/groups/model/members", "application/json", body), &answer))
	return answer
}

func TestMemberAndConsumerThatPassTheirHistoryLearnAllLostEventsOfASecondRestore(t *testing.T) {
	f := startRepeatedRestore(t)
	store := f.NewClient("site-01")
	findConsumerLoss := func(history api.HistoryID) api.Position {
		_, err := client.OpenConsumer(t.Context(), store, "model", api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: forkedStream}, History: history})
		require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "%v", err)
		return api.AsError(err, api.CodeInternal).Lost.First
	}
	assert.LessOrEqual(t, findConsumerLoss(f.lost.History), f.lost.Position)
	assert.Greater(t, findConsumerLoss(f.lastKept.History), f.lastKept.Position)
	assert.Greater(t, f.joinGroup(http.StatusConflict, f.lastKept.History).Error.Lost.First, f.lastKept.Position)
	refusal := f.joinGroup(http.StatusConflict, f.lost.History).Error
	require.LessOrEqual(t, refusal.Lost.First, f.lost.Position)
	require.Contains(t, refusal.Message, "--to start")

	// The reset of another member does not hide the loss.
	f.callGroup(http.StatusOK, "model/reset", `{"to": "start"}`)
	require.Equal(t, refusal, f.joinGroup(http.StatusConflict, f.lost.History).Error)
	latest := f.appendBatch(300, 1).History
	require.Contains(t, refusal.Message, latest.String())
	for _, confirmed := range []api.HistoryID{0, api.CurrentHistory, latest} {
		require.Equal(t, latest, f.joinGroup(http.StatusOK, confirmed).History)
	}
	member, err := client.JoinGroup(t.Context(), store, "model", client.GroupOptions{GroupSettings: api.GroupSettings{StreamPrefix: forkedStream}, History: latest})
	require.NoError(t, err)
	require.Equal(t, latest, member.History())
	require.NoError(t, member.Close())
}

func TestKnownIssueMemberThatJoinsAfterASecondRestoreLearnsAllLostEvents(t *testing.T) {
	f := startRepeatedRestore(t)
	knownissue.ExpectFailure(t, f.joinGroup(http.StatusConflict, 0).Error.Lost.First <= f.lost.Position, "a join without a history is the same request as after a single restore")
}

func TestMemberThatCreatesADeletedGroupLearnsItsLostEvents(t *testing.T) {
	f := startRepeatedRestore(t)
	f.requireSuccess("site-01", "group", "delete", "model", "--yes")
	require.Greater(t, f.joinGroup(http.StatusConflict, f.lastKept.History).Error.Lost.First, f.lastKept.Position)
	f.joinGroup(http.StatusOK, f.appendBatch(300, 1).History)
}

func TestStoppedMemberLearnsTheLossOfAnotherRealmAfterAReset(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.forkSite()
	runMember, histories := local.drainGroup, map[string]api.HistoryID{}
	for _, target := range []string{"saved", "start", "end"} {
		history, err := runMember(target, 0)
		require.NoError(t, err)
		histories[target] = history
	}
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.requireMirrored("hq", "site-01")

	for target, history := range histories {
		_, err := runMember(target, history)
		lost := api.AsError(err, api.CodeInternal).Lost
		require.Equal(t, "site-01", lost.Realm)
		local.requireSuccess("hq", "group", "reset", target, "--to", target, "--yes")
		latest, err := runMember(target, 0)
		require.NoError(t, err)

		_, err = runMember(target, history)
		require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "%v", err)
		require.Equal(t, &api.LostRange{Realm: "site-01", First: lost.First}, api.AsError(err, api.CodeInternal).Lost)
		require.ErrorContains(t, err, "run it once with history "+latest.String())
		local.requireSuccess("hq", "replay", "--group", target, "--history", latest.String())
		local.requireSuccess("hq", "group", "delete", target, "--yes")
		local.requireSuccess("hq", "replay", "--group", target, "--history", latest.String())
	}
}
