package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// appendBatch appends events with one commit time to forkedStream. Their IDs and data count from first.
func (f restoreFleet) appendBatch(first, count int) api.AppendResult {
	request := api.StreamAppend{Stream: forkedStream, ExpectedVersion: api.AnyVersion}
	for index := range count {
		id := strconv.Itoa(first + index)
		request.Events = append(request.Events, api.NewEvent{ID: id, Type: "Ordered", Data: []byte(id)})
	}
	results, err := f.NewClient("site-01").Append(f.t.Context(), request)
	require.NoError(f.t, err)
	return results[0]
}

func (f restoreFleet) createBackup(realm string) (path string) {
	path = filepath.Join(f.t.TempDir(), "realm.backup")
	f.requireSuccess(realm, "backup", path)
	return path
}

func (f restoreFleet) restoreBackup(realm, path string) {
	f.replaceAllDisks(realm)
	f.requireSuccess(realm, "restore", path, "--yes", "--ignore-copies", "*")
}

// confirmRestore runs a named consumer, which must fail, and again with the history that the error names.
func (f restoreFleet) confirmRestore(realm string, consumer []string) (output string) {
	f.t.Helper()
	refused := f.RunCommand(realm, consumer...)
	require.NotZero(f.t, refused.ExitCode, refused.Stdout)
	require.Empty(f.t, refused.Stdout)
	history := regexp.MustCompile(`with history (\w{16})`).FindStringSubmatch(refused.Stderr)
	require.NotNil(f.t, history, refused.Stderr)
	return f.requireSuccess(realm, append(consumer, "--history", history[1])...)
}

// refusal is the expectedID of a reader that must get failed_precondition.
const refusal = ""

// assertNextEvent checks the readers whose names match pattern.
func assertNextEvent(t *testing.T, readers map[string]savedReader, pattern, expectedID string) {
	t.Helper()
	matcher, matchCount := regexp.MustCompile(pattern), 0
	for name, reader := range readers {
		if !matcher.MatchString(name) {
			continue
		}
		matchCount++
		if eventID, _, err := reader.readNext(t.Context()); expectedID == refusal {
			assert.Regexp(t, "(?i)failed_?precondition.* again", fmt.Sprint(err), "%s: event %q follows token %s", name, eventID, reader.token)
		} else if assert.NoError(t, err, name) {
			assert.Equal(t, expectedID, eventID, name)
		}
	}
	require.NotZero(t, matchCount)
}

func TestTokensResumeAfterARestoreOnlyWithinTheBackup(t *testing.T) {
	const allButRevisions = "merged|realm|SSE"
	local := startRestoreFleet(t, 3)
	local.WaitForMirror("site-01", "hq")
	local.appendBatch(0, 3)
	consumer := []string{"replay", "--json", "--limit=2", "--stream-prefix", forkedStream, "--consumer=merged"}
	local.requireSuccess("site-01", consumer...)
	firstBackup := local.createBackup("site-01")
	local.appendBatch(100, 3)
	shared, lost := local.saveReaders("site-01", 2), local.saveReaders("site-01", 4)

	local.restoreBackup("site-01", firstBackup)
	local.appendBatch(200, 20)
	assertNextEvent(t, shared, "", "2")
	assertNextEvent(t, lost, "", refusal)
	require.Regexp(t, `(?s)"id":"2".*"id":"200"`, local.confirmRestore("site-01", consumer))
	require.Regexp(t, `(?s)"id":"201".*"id":"202"`, local.requireSuccess("site-01", consumer...))
	restored, secondBackup := local.saveReaders("site-01", 5), local.createBackup("site-01")
	local.requirePrefix("site-01", "", local.replay("site-01-1", ""))

	local.restoreBackup("site-01", firstBackup)
	local.appendBatch(300, 1)
	assertNextEvent(t, restored, "", refusal)
	local.appendBatch(301, 20)
	assertNextEvent(t, restored, "", refusal)

	local.restoreBackup("site-01", secondBackup)
	local.appendBatch(400, 20)
	assertNextEvent(t, shared, "", "2")
	assertNextEvent(t, restored, "", "202")
	assertNextEvent(t, lost, allButRevisions, refusal)
}

func TestMergedCursorsAreRefusedButConsumersContinueAfterARestoreFromTheMirror(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.WaitForMirror("site-01", "hq")
	local.appendBatch(0, 50)
	mergedConsumer := []string{"replay", "--json", "--limit=2", "--stream-prefix", forkedStream, "--consumer=merged"}
	realmConsumer := []string{"replay", "--json", "--limit=2", "--stream-prefix", forkedStream, "--consumer=realm", "--realm=site-01"}
	local.requireSuccess("site-01", mergedConsumer...)
	local.requireSuccess("site-01", realmConsumer...)
	local.WaitForMirror("hq", "site-01")
	atSite, atHeadquarters := local.saveReaders("site-01", 2), local.saveReaders("hq", 2)

	local.replaceAllDisks("site-01")
	local.waitUntilSiteIsDisconnected()
	local.requireSuccess("site-01", "restore", local.formatMirrorFlag(), "--yes")
	last := local.appendBatch(200, 20)
	assertNextEvent(t, atSite, "merged", refusal)
	assertNextEvent(t, atSite, "realm|stream", "2")
	assertNextEvent(t, atHeadquarters, "", "2")
	require.Contains(t, local.confirmRestore("site-01", realmConsumer), `"id":"2"`)
	require.Regexp(t, `^[^\n]*"id":"2"`, local.confirmRestore("site-01", mergedConsumer))

	local.WaitForMirror("hq", "site-01")
	previous := local.replay("site-01-1", "site-01")[last.Position-2]
	for _, after := range []any{previous.Position, previous.Cursor} {
		require.Contains(t, local.requireSuccess("hq", "replay", "--json", "--limit=1", "--realm=site-01", fmt.Sprint("--after=", after)), `"id":"219"`)
	}
}

func TestTokensOfAMirrorAreCheckedAfterBothRealmsAreRestored(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.appendBatch(0, 3)
	local.WaitForMirror("hq", "site-01")
	headquartersBackup, siteBackup := local.createBackup("hq"), local.createBackup("site-01")
	local.appendBatch(100, 3)
	local.WaitForMirror("hq", "site-01")
	shared, lost := local.saveReaders("hq", 2), local.saveReaders("hq", 4)

	local.restoreBackup("hq", headquartersBackup)
	local.WaitForMirror("hq", "site-01")
	assertNextEvent(t, lost, "realm|stream", "101")

	local.replaceAllDisks("hq")
	local.restoreBackup("site-01", siteBackup)
	local.restoreBackup("hq", headquartersBackup)
	local.appendBatch(200, 20)
	local.WaitForMirror("hq", "site-01")
	assertNextEvent(t, shared, "", "2")
	assertNextEvent(t, lost, "", refusal)
	assertNextEvent(t, local.saveReaders("hq", 4), "", "201")
}

func TestTokensAreRefusedAfterAnotherInit(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.Cut("site-01")
	local.appendEvents("site-01", 100)
	local.appendBatch(0, 3)
	lost := local.saveReaders("site-01", 2)
	var page struct{ History string }
	require.NoError(t, json.Unmarshal(local.callHTTP(http.StatusOK, http.MethodGet, "site-01-1", "/v1/events", "", nil), &page))

	local.replaceAllDisks("site-01")
	local.requireSuccess("site-01", "init")
	local.appendBatch(200, 1)
	assertNextEvent(t, lost, "", refusal)
	local.appendBatch(201, 1000)
	assertNextEvent(t, lost, "SSE|KurrentDB merged", refusal)
	for _, path := range []string{"/v1/events?after=5", "/v1/streams/" + forkedStream + "?from=2"} {
		local.callHTTP(http.StatusConflict, http.MethodGet, "site-01-1", path+"&history="+page.History, "", nil)
	}
}

func TestTokensResumeAfterAResolvedForkOnlyInTheSharedPrefix(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.appendBatch(0, 3)
	path := local.createBackup("site-01")
	local.appendBatch(100, 2)
	local.WaitForMirror("hq", "site-01")
	shared, lost := local.saveReaders("hq", 2), local.saveReaders("hq", 4)

	local.restoreBackup("site-01", path)
	position := fmt.Sprint(local.appendBatch(200, 6).Position)
	local.appendBatch(206, 1)
	local.WaitForStatus("hq-1", reportsFork)
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.WaitForMirror("hq", "site-01")
	assertNextEvent(t, shared, "", "2")
	assertNextEvent(t, lost, "", refusal)
	for name, reader := range local.saveReaders("hq", 3) {
		if name != "KurrentDB stream" {
			_, reader.token, _ = reader.readNext(t.Context())
			assertNextEvent(t, map[string]savedReader{name: reader}, "", "201")
		}
	}
	// The old history ends before these tokens, so they need no history.
	for name, token := range map[string]string{"KurrentDB stream": "8", "gRPC realm": position, "CLI realm": position} {
		assertNextEvent(t, map[string]savedReader{name: {lost[name].resume, token}}, "", "206")
	}
}

func TestPositionAfterARestoreNeedsItsHistoryAndAnAcceptedVersionDoesNot(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.appendBatch(0, 3)
	local.restoreBackup("site-01", local.createBackup("site-01"))
	result := local.appendBatch(200, 3)
	position := fmt.Sprint(result.Position - 1)
	readPage := func(expectedStatus int, path string) string {
		return string(local.callHTTP(expectedStatus, http.MethodGet, "site-01-1", path, "", nil))
	}
	require.Contains(t, readPage(http.StatusConflict, "/v1/events?realm=site-01&after="+position), "pass its history")
	for _, parameter := range []string{"history=current", "history=" + result.History.String()} {
		require.Contains(t, readPage(http.StatusOK, "/v1/events?realm=site-01&limit=1&"+parameter+"&after="+position), `"id":"202"`)
		flag := "--" + parameter
		require.Contains(t, local.requireSuccess("site-01", "replay", "--json", "--limit=1", "--realm=site-01", flag, "--after", position), `"id":"202"`)
	}
	local.requireSuccess("site-01", "restore", "accept-bare-versions", "--yes")
	require.Contains(t, readPage(http.StatusOK, "/v1/streams/"+forkedStream+"?limit=1&from=5"), `"id":"202"`)
	require.Contains(t, readPage(http.StatusOK, "/v1/streams/"+forkedStream+"?from=6"), `"events":[]`)
	readPage(http.StatusConflict, "/v1/streams/"+forkedStream+"?from=7")
}

func TestConditionOnTheRealmStreamRefusesAnAppendAfterARestore(t *testing.T) {
	local := startRestoreFleet(t, 1)
	path := local.createBackup("site-01")
	appendAfterFirstEvent := func() error {
		request := newNumberedAppend(forkedStream, 1)
		request.ExpectedVersion = 0
		_, err := local.NewClient("site-01").Append(t.Context(), request, api.StreamAppend{Stream: "site-01/$realm", ExpectedVersion: 0})
		return err
	}
	local.appendBatch(100, 1)
	require.NoError(t, appendAfterFirstEvent())
	local.restoreBackup("site-01", path)
	local.appendBatch(200, 1)
	local.requireSuccess("site-01", "restore", "accept-bare-versions", "--yes")
	require.Equal(t, api.CodeWrongExpectedVersion, api.CodeOf(appendAfterFirstEvent()))
}

func TestConsumerOfAnotherRealmStopsWhenBothAreRestored(t *testing.T) {
	local := startRestoreFleet(t, 1)
	consumer := []string{"replay", "--json", "--realm=hq", "--stream-prefix=hq/orders", "--consumer=orders"}
	consumeOrder := func(id string) {
		local.requireSuccess("hq", "append", "hq/orders", "--id", id, "--type=Ordered", "--data={}")
		local.WaitForMirror("site-01", "hq")
		require.Contains(t, local.requireSuccess("site-01", consumer...), id)
	}
	consumeOrder("kept")
	hqBackup, siteBackup := local.createBackup("hq"), local.createBackup("site-01")
	consumeOrder("lost")
	local.Kill("site-01-1")
	local.restoreBackup("hq", hqBackup)
	local.restoreBackup("site-01", siteBackup)
	local.confirmRestore("site-01", consumer)
	consumeOrder("replacement")
}
