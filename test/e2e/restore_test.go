package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/test/harness"
)

// restoreFleet is a site and headquarters, on which a test plays the operator.
type restoreFleet struct {
	*harness.Fleet
	t *testing.T
}

func startRestoreFleet(t *testing.T, siteNodeCount int) restoreFleet {
	t.Parallel()
	return restoreFleet{Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: siteNodeCount, HQNodes: 3}}), t: t}
}

// unansweredPattern matches the errors of a command that an election or a stalled node has interrupted.
var unansweredPattern = regexp.MustCompile(`realmlog: (unavailable|outcome_unknown): `)

// runUntilAnswered repeats a command that a stall of the host has interrupted, unless its error contains expectedMessage.
// After output, it repeats only commands that continue where they have stopped.
func (f restoreFleet) runUntilAnswered(expectedMessage, realm string, arguments ...string) (result harness.CommandResult, isRepeated bool) {
	f.t.Helper()
	stalls := harness.StartStallMonitor(f.t)
	defer stalls.Stop()
	isResumable := slices.Contains([]string{"archive", "fork", "restore", "retire"}, arguments[0])
	harness.WaitUntil(f.t, func(context.Context) error {
		start := time.Now()
		result = f.RunCommand(realm, arguments...)
		isExpected := expectedMessage != "" && strings.Contains(result.Stderr, expectedMessage)
		isInterrupted := result.Stdout == "" && unansweredPattern.MatchString(result.Stderr) ||
			isResumable && strings.Contains(result.Stderr, "outcome_unknown: no answer from")
		if result.ExitCode != 0 && isInterrupted && !isExpected && stalls.HasStalledSince(start) {
			f.t.Logf("repeating %q after %s", arguments, result.Stderr)
			isRepeated = true
			return errors.New(result.Stderr)
		}
		return nil
	})
	return result, isRepeated
}

func (f restoreFleet) requireSuccess(realm string, arguments ...string) string {
	f.t.Helper()
	result, isRepeated := f.runUntilAnswered("", realm, arguments...)
	if isRepeated && arguments[0] == "fork" && strings.Contains(result.Stderr, "has not forked") {
		return result.Stdout // An earlier attempt has resolved the fork.
	}
	require.Zero(f.t, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	return result.Stdout
}

func (f restoreFleet) requireFailure(expectedMessage, realm string, arguments ...string) {
	f.t.Helper()
	result, _ := f.runUntilAnswered(expectedMessage, realm, arguments...)
	require.NotZero(f.t, result.ExitCode, result.Stdout)
	require.Contains(f.t, result.Stderr, expectedMessage)
}

func (f restoreFleet) appendEvents(realm string, eventCount int) {
	newRecordingWriter(f.t, f.Fleet, realm).appendEvents(eventCount)
}

// replaceAllDisks restarts every node of realm with an empty data directory.
func (f restoreFleet) replaceAllDisks(realm string) {
	names := f.ListNodeNames(realm)
	f.Wipe(names...)
	f.Restart(names...)
	for _, name := range names {
		f.FetchStatus(name)
	}
}

// replay returns the events of origin on a node, or its merged order if origin is empty.
func (f restoreFleet) replay(nodeName, origin string) (events []api.Event) {
	f.t.Helper()
	f.WaitForReady(nodeName)
	for event, err := range api.ReplayEvents(f.t.Context(), f.NewNodeClient(nodeName), api.ReadEventsRequest{Realm: origin}) {
		require.NoError(f.t, err)
		events = append(events, event)
	}
	return events
}

// requirePrefix checks that the replay of origin starts with expected on every node of realm.
func (f restoreFleet) requirePrefix(realm, origin string, expected []api.Event) {
	f.t.Helper()
	f.requireConvertedPrefix(realm, origin, expected, slices.Clip)
}

func (f restoreFleet) requireConvertedPrefix(realm, origin string, expected []api.Event, convert func([]api.Event) []api.Event) {
	f.t.Helper()
	for _, name := range f.ListNodeNames(realm) {
		actual := convert(f.replay(name, origin))
		require.GreaterOrEqual(f.t, len(actual), len(expected), name)
		for index := range expected {
			require.Equal(f.t, expected[index], actual[index], name)
		}
	}
}

// requireMirrored checks that realm receives the current events of origin, and returns them.
func (f restoreFleet) requireMirrored(realm, origin string) []api.Event {
	f.t.Helper()
	events := machinetest.UsePositionCursors(f.replay(origin+"-1", origin))
	f.WaitForPosition(realm, origin, api.Position(len(events)))
	f.requireConvertedPrefix(realm, origin, events, machinetest.UseOriginView)
	require.False(f.t, reportsFork(f.FetchStatus(realm+"-1")))
	return events
}

func reportsFork(status api.Status) bool {
	return slices.ContainsFunc(status.Mirrors, func(mirror api.MirrorStatus) bool { return mirror.Fork != "" })
}

func (f restoreFleet) formatMirrorFlag() string {
	return "--from-mirror=" + strings.Join(f.Realm("hq").Endpoints(), ",")
}

func (f restoreFleet) waitUntilSiteIsDisconnected() {
	for _, name := range f.ListNodeNames("hq") {
		waitForLinkState(f.Fleet, name, "site-01", false)
	}
}

func TestSiteThatLostAllDisksIsRestoredFromTheMirror(t *testing.T) {
	local := startRestoreFleet(t, 5)
	first, err := local.NewClient("site-01").Append(t.Context(), newNumberedAppend("site-01/orders", 1))
	require.NoError(t, err)
	local.appendEvents("site-01", 3000)
	mirrored := local.requireMirrored("hq", "site-01")
	local.requireFailure("already founded", "site-01", "restore", local.formatMirrorFlag(), "--yes")
	_, err = local.NewClient("hq").FenceMirror(t.Context(), api.FenceRequest{Realm: "site-01"})
	require.ErrorContains(t, err, "still running")

	local.Cut("site-01")
	local.appendEvents("site-01", 100)
	local.replaceAllDisks("site-01")
	local.Heal("site-01")
	local.waitUntilSiteIsDisconnected()
	mirrorEnd := len(local.replay("hq-1", "site-01"))
	require.Contains(t, local.requireSuccess("site-01", "restore", local.formatMirrorFlag(), "--dry-run"), "later events are lost")
	local.requireFailure("pass --yes", "site-01", "restore", local.formatMirrorFlag())
	var incarnation api.Incarnation
	require.NoError(t, json.Unmarshal([]byte(local.requireSuccess("site-01", "restore", local.formatMirrorFlag(), "--yes", "--json")), &incarnation))
	require.EqualValues(t, mirrorEnd, incarnation.ParentPosition, "neither a dry run nor an unconfirmed one commits a fence")

	local.requirePrefix("site-01", "site-01", mirrored)
	retry, err := local.NewClient("site-01").Append(t.Context(), newNumberedAppend("site-01/orders", 1))
	require.NoError(t, err)
	require.NotEqual(t, first[0].History, retry[0].History)
	first[0].History, first[0].Duplicate = retry[0].History, true
	require.Equal(t, first, retry)
	local.appendEvents("site-01", 500)
	require.Equal(t, incarnation.ID, local.requireMirrored("hq", "site-01")[mirrorEnd].ID)
	local.requireMirrored("site-01", "hq")
}

func TestFencedIncarnationIsRefusedWithoutAFork(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.appendEvents("site-01", 1000)
	local.WaitForMirror("hq", "site-01")
	local.Cut("site-01")
	local.appendEvents("site-01", 2000)
	local.Kill("site-01-1")
	fencedData := local.CopyData("site-01-1")
	local.replaceAllDisks("site-01")
	local.waitUntilSiteIsDisconnected()
	local.requireSuccess("site-01", "restore", local.formatMirrorFlag(), "--yes")
	local.appendEvents("site-01", 100)
	local.Kill("site-01-1")
	restoredData, fencedMirror := local.CopyData("site-01-1"), local.replay("hq-1", "site-01")

	local.ReplaceData("site-01-1", fencedData)
	local.RestartAndAdopt("site-01-1")
	local.Heal("site-01")
	harness.WaitUntil(t, func(context.Context) error {
		for _, node := range local.Realm("hq").Nodes {
			if log, _ := os.ReadFile(node.LogPath); bytes.Contains(log, []byte("cannot copy a mirror")) {
				return nil
			}
		}
		return errors.New("headquarters has not refused the fenced incarnation")
	})
	require.Len(t, local.replay("hq-1", "site-01"), len(fencedMirror))

	local.ReplaceData("site-01-1", restoredData)
	local.RestartAndAdopt("site-01-1")
	require.Greater(t, len(local.requireMirrored("hq", "site-01")), len(fencedMirror))
}

func TestRestoreFromTheMirrorResumesAfterABrokenConnection(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.appendEvents("site-01", 50_000)
	mirrored := local.requireMirrored("hq", "site-01")
	local.replaceAllDisks("site-01")
	local.waitUntilSiteIsDisconnected()
	link := linkproxy.New()
	defer link.Close()
	address, err := link.AddRoute("", local.Node("hq-1").GRPCAddress)
	require.NoError(t, err)
	require.NoError(t, link.SetSettings(linkproxy.Settings{DownloadMbitPerSecond: 2}))

	var messages bytes.Buffer
	command := harness.NewCommand(t.Context(), t, "restore", "--endpoint", local.Node("site-01-1").GRPCAddress, "--from-mirror", address, "--no-discovery", "--yes")
	command.Stderr = &messages
	require.NoError(t, command.Start())
	require.Eventually(t, func() bool { return link.Status().DownloadBytes > 600_000 }, harness.Timeout, time.Millisecond)
	require.NoError(t, link.SetState(linkproxy.StateCut))
	require.NoError(t, link.SetSettings(linkproxy.Settings{}))
	require.NoError(t, command.Wait(), &messages)
	require.Regexp(t, "resuming after position [1-9]", messages.String())
	local.requirePrefix("site-01", "site-01", mirrored)
}

func TestForkIsReportedAndResolvedWithoutLosingEitherHistory(t *testing.T) {
	t.Parallel()
	for _, bootstrapMethod := range []string{"restore", "init"} {
		t.Run(bootstrapMethod, func(t *testing.T) {
			local, path := startRestoreFleet(t, 3), filepath.Join(t.TempDir(), "site.backup")
			local.appendEvents("site-01", 1500)
			local.requireSuccess("site-01", "backup", path)
			local.appendEvents("site-01", 700)
			local.WaitForMirror("hq", "site-01")
			local.requireSuccess("hq", "replay", "--realm", "site-01", "--consumer", "before-fork", "--limit", "10")
			local.requireSuccess("hq", "replay", "--realm", "site-01", "--consumer", "after-fork")
			local.requireSuccess("hq", "replay", "--consumer", "merged")
			local.requireFailure("has not forked", "hq", "fork", "resolve", "site-01", "--yes")
			if local.replaceAllDisks("site-01"); bootstrapMethod == "restore" {
				local.requireSuccess("site-01", "restore", path, "--yes", "--ignore-copies", "*")
			} else {
				local.requireSuccess("site-01", "init")
			}
			local.appendEvents("site-01", 200)
			local.WaitForStatus("hq-1", reportsFork)
			oldHistory, merged := local.replay("hq-1", "site-01"), local.replay("hq-1", "")
			require.Greater(t, len(oldHistory), 2200)

			require.Contains(t, local.requireSuccess("hq", "fork", "resolve", "site-01", "--dry-run"), "site-01-fork-1")
			local.requireFailure("pass --yes", "hq", "fork", "resolve", "site-01")
			local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
			local.appendEvents("site-01", 2500)
			local.Wipe("hq-3")
			local.Restart("hq-3")
			newHistory := local.requireMirrored("hq", "site-01")
			local.requirePrefix("hq", "site-01-fork-1", oldHistory)
			firstAbandoned := slices.IndexFunc(merged, func(event api.Event) bool {
				return isOfSite(event) && event.History != newHistory[event.Position-1].History
			})
			local.requirePrefix("hq", "", merged[:firstAbandoned])
			requireSiteEvents(t, local.replay("hq-3", ""), newHistory)

			local.requireFailure("another history", "hq", "replay", "--realm", "site-01", "--consumer", "after-fork")
			local.requireFailure("site-01-fork-1", "hq", "replay", "--consumer", "merged")
			sharedPrefix := local.RunCommand("hq", "replay", "--realm", "site-01", "--consumer", "before-fork")
			require.Equal(t, bootstrapMethod == "restore", sharedPrefix.ExitCode == 0, sharedPrefix.Stderr)
		})
	}
}

func TestForkOfRolledBackDisksIsResolvedOrDropped(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.appendEvents("site-01", 1500)
	local.Stop("site-01-1")
	oldData := local.CopyData("site-01-1")
	local.Restart("site-01-1")
	rollBack := func() (mirrored []api.Event) {
		local.appendEvents("site-01", 300)
		mirrored = local.requireMirrored("hq", "site-01")
		local.ReplaceData("site-01-1", oldData)
		local.RestartAndAdopt("site-01-1")
		local.appendEvents("site-01", 100)
		local.WaitForStatus("hq-1", reportsFork)
		return mirrored
	}

	oldHistory := rollBack()
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--archive", "before-rollback", "--yes")
	local.requirePrefix("hq", "before-rollback", oldHistory)
	newHistory := rollBack()
	local.replaceAllDisks("site-01")
	local.waitUntilSiteIsDisconnected()
	local.requireSuccess("site-01", "restore", local.formatMirrorFlag(), "--yes")
	local.appendEvents("site-01", 100)
	local.requirePrefix("site-01", "site-01", newHistory)
	restored := local.requireMirrored("hq", "site-01")
	requireSiteEvents(t, local.replay("hq-2", ""), restored)
}

func TestUnshippedEventsAreSalvagedFromOneSurvivingNode(t *testing.T) {
	local, path := startRestoreFleet(t, 3), filepath.Join(t.TempDir(), "salvaged.backup")
	local.WaitForMirror("hq", "site-01")
	local.Cut("site-01")
	local.appendEvents("site-01", 1300)
	expected := local.replay("site-01-2", "site-01")
	// A WAL write records the commit index so far. Without the third node, this append needs one on the survivor.
	local.Kill("site-01-3")
	local.appendEvents("site-01", 1)
	local.Kill(local.ListNodeNames("site-01")...)
	local.Restart("site-01-2")
	local.FetchStatus("site-01-2")
	result := harness.RunCommand(t, "backup", "--endpoint", local.Node("site-01-2").GRPCAddress, "--no-discovery", "--stale", "--realm", "site-01", path)
	require.Zero(t, result.ExitCode, result.Stderr)

	local.replaceAllDisks("site-01")
	local.requireSuccess("site-01", "restore", path, "--yes")
	local.Heal("site-01")
	local.requireMirrored("hq", "site-01")
	local.requirePrefix("hq", "site-01", expected)
}

func isOfSite(event api.Event) bool {
	realm, _ := api.SplitStream(event.Stream)
	return realm == "site-01"
}

// requireSiteEvents checks that the site's events in merged start with expected, and have consecutive positions.
func requireSiteEvents(t *testing.T, merged, expected []api.Event) {
	actual := slices.DeleteFunc(machinetest.UseOriginView(merged), func(event api.Event) bool { return !isOfSite(event) })
	require.GreaterOrEqual(t, len(actual), len(expected))
	for index, event := range actual {
		require.EqualValues(t, index+1, event.Position)
		if index < len(expected) {
			require.Equal(t, expected[index], event)
		}
	}
}

func TestHeadquartersIsRestoredFromABackupTakenUnderLoad(t *testing.T) {
	local, path := startRestoreFleet(t, 3), filepath.Join(t.TempDir(), "hq.backup")
	siteWriter := newRecordingWriter(t, local.Fleet, "site-01")
	stopSite, stopHeadquarters := siteWriter.startLoad(), newRecordingWriter(t, local.Fleet, "hq").startLoad()
	local.WaitForPosition("hq", "site-01", 1000)
	merged := local.replay("hq-1", "")
	local.requireSuccess("hq", "backup", path)
	local.requireFailure("pass --overwrite", "hq", "backup", path)
	local.requireSuccess("hq", "verify", "--backup", path)
	stopHeadquarters()
	local.appendEvents("hq", 10)
	local.WaitForMirror("site-01", "hq")

	local.Cut("site-01")
	local.replaceAllDisks("hq")
	eventlogtest.FlipBit(t, &vfs.OS{}, path, 10_000)
	local.requireFailure("invalid backup", "hq", "restore", path, "--yes")
	eventlogtest.FlipBit(t, &vfs.OS{}, path, 10_000)
	local.requireSuccess("hq", "restore", path, "--yes", "--ignore-copies", "*")
	local.requirePrefix("hq", "", merged)

	local.Heal("site-01")
	stopSite()
	siteWriter.requireMirrored("hq")
	local.WaitForStatus("site-01-1", reportsFork)
	local.requireSuccess("site-01", "fork", "resolve", "hq", "--yes")
	for _, name := range local.ListNodeNames("site-01") {
		local.WaitForStatus(name, func(status api.Status) bool { return !reportsFork(status) })
	}
	local.requireMirrored("site-01", "hq")
}

// callHTTP repeats a request that the node refuses as unavailable.
func (f restoreFleet) callHTTP(expectedStatus int, method, nodeName, path, contentType string, body []byte) (content []byte) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, method, "http://"+f.Node(nodeName).HTTPAddress+path, bytes.NewReader(body))
		require.NoError(f.t, err)
		request.Header.Set("Content-Type", contentType)
		response, err := http.DefaultClient.Do(request)
		require.NoError(f.t, err)
		defer response.Body.Close()
		content, err = io.ReadAll(response.Body)
		require.NoError(f.t, err)
		if response.StatusCode == http.StatusServiceUnavailable && expectedStatus != response.StatusCode {
			return errors.New(string(content))
		}
		require.Equal(f.t, expectedStatus, response.StatusCode, "%.300s", content)
		return nil
	})
	return content
}

func TestFenceBackupAndRestoreOverHTTP(t *testing.T) {
	const get, post, jsonType, binaryType = http.MethodGet, http.MethodPost, "application/json", "application/octet-stream"
	local := startRestoreFleet(t, 1)
	local.appendEvents("site-01", 1000)
	mirrored := local.requireMirrored("hq", "site-01")
	local.replaceAllDisks("site-01")
	local.waitUntilSiteIsDisconnected()
	local.callHTTP(http.StatusConflict, get, "hq-1", "/v1/restore", "", nil)
	local.callHTTP(http.StatusNotFound, get, "hq-1", "/v1/backup?realm=absent", "", nil)
	local.callHTTP(http.StatusConflict, post, "hq-1", "/v1/mirrors/site-01/resolve-fork", jsonType, []byte("{}"))
	local.callHTTP(http.StatusBadRequest, post, "hq-1", "/v1/mirrors/site-01/fence", jsonType, []byte(`{"dryrun": true}`))

	var fence api.Incarnation
	require.NoError(t, json.Unmarshal(local.callHTTP(http.StatusOK, post, "hq-1", "/v1/mirrors/site-01/fence", jsonType, []byte("{}")), &fence))
	data := local.callHTTP(http.StatusOK, get, "hq-2", "/v1/backup?realm=site-01", "", nil)
	restorePath := "/v1/restore?incarnation_id=" + fence.ID
	local.callHTTP(http.StatusBadRequest, post, "site-01-1", restorePath, "text/plain", data)
	local.callHTTP(http.StatusBadRequest, post, "site-01-1", restorePath, binaryType, data[:len(data)-1])
	local.callHTTP(http.StatusOK, post, "site-01-1", restorePath, binaryType, data)
	local.requirePrefix("site-01", "site-01", mirrored)
	require.Contains(t, string(local.callHTTP(http.StatusOK, post, "site-01-1", "/v1/verify", jsonType, nil)), `"problems":[]`)
}

func TestTwoRestoresWithOneFenceIssueDifferentCursors(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.appendEvents("site-01", 10)
	local.WaitForMirror("hq", "site-01")
	local.Cut("site-01")
	local.waitUntilSiteIsDisconnected()
	fence, err := local.NewClient("hq").FenceMirror(t.Context(), api.FenceRequest{Realm: "site-01"})
	require.NoError(t, err)
	data := local.callHTTP(http.StatusOK, http.MethodGet, "hq-1", "/v1/backup?realm=site-01", "", nil)
	restoreAndAppend := func(eventCount int) api.Cursor {
		local.replaceAllDisks("site-01")
		local.callHTTP(http.StatusOK, http.MethodPost, "site-01-1", "/v1/restore?incarnation_id="+fence.ID, "application/octet-stream", data)
		local.WaitForReady("site-01-1")
		local.appendEvents("site-01", eventCount)
		events := local.replay("site-01-1", "site-01")
		return events[len(events)-1].Cursor
	}
	lostCursor := restoreAndAppend(10)
	restoreAndAppend(100)
	_, err = local.NewClient("site-01").ReadEvents(t.Context(), api.ReadEventsRequest{Realm: "site-01", After: lostCursor})
	require.ErrorContains(t, err, "belongs to another history")
	local.Heal("site-01")
	local.requireMirrored("hq", "site-01")
}

func TestVerifyRepairsDamageAndFailsWhenNoPeerCan(t *testing.T) {
	local := startRestoreFleet(t, 1)
	const damagedOffset = 5000
	var segmentPath string
	var intact []byte
	for _, realm := range []string{"site-01", "hq"} {
		local.appendEvents(realm, 3000)
		local.requireSuccess(realm, "verify")
		local.WaitForPosition(realm, realm, 3000)
		if realm == "site-01" {
			// The mirror at hq would repair the site's log.
			local.WaitForMirror("hq", realm)
			local.Cut(realm)
		}
		segments, err := filepath.Glob(filepath.Join(local.Node(realm+"-1").DataDirectory, "store", "own", "*.seg"))
		require.NoError(t, err)
		segmentPath = segments[0]
		intact, err = os.ReadFile(segmentPath)
		require.NoError(t, err)
		eventlogtest.FlipBit(t, &vfs.OS{}, segmentPath, damagedOffset)
	}
	require.Equal(t, 3, strings.Count(local.requireSuccess("hq", "verify"), " ok\n"))
	repaired, err := os.ReadFile(segmentPath)
	require.NoError(t, err)
	require.Equal(t, intact[damagedOffset], repaired[damagedOffset])

	local.requireFailure("verification failed", "site-01", "verify")
	directory := t.TempDir()
	local.requireFailure("corrupt data", "site-01", "backup", filepath.Join(directory, "site.backup"))
	leftovers, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, leftovers)

	local.Heal("site-01")
	waitForLinkState(local.Fleet, "site-01-1", "hq", true)
	local.requireSuccess("site-01", "verify")
}

func TestSiteIsRestoredFromTheMirrorAgainWhetherOrNotItHasShipped(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.WaitForMirror("hq", "site-01")
	var lostCursor api.Cursor
	for _, ships := range []bool{false, true, true} {
		local.Cut("site-01")
		local.replaceAllDisks("site-01")
		local.waitUntilSiteIsDisconnected()
		local.requireSuccess("site-01", "restore", local.formatMirrorFlag(), "--yes")
		local.appendEvents("site-01", 20)
		if ships {
			local.Heal("site-01")
			local.requireMirrored("hq", "site-01")
		} else {
			events := local.replay("site-01-1", "site-01")
			lostCursor = events[len(events)-1].Cursor
		}
	}
	_, err := local.NewClient("site-01").ReadEvents(t.Context(), api.ReadEventsRequest{Realm: "site-01", After: lostCursor})
	require.ErrorContains(t, err, "belongs to another history")
}
