package e2e

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

const (
	alarmStream = "site-01/alarm/boiler"
	doorStream  = "site-01/door/front"
)

// priorityFleet is a site whose uplink needs eight minutes for its backlog.
type priorityFleet struct{ restoreFleet }

func startPriorityFleet(t *testing.T, workerCount int) priorityFleet {
	t.Parallel()
	options := harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3, Workers: workerCount}, PriorityPrefixes: []string{"{realm}/alarm/"}}
	f := priorityFleet{restoreFleet{Fleet: harness.Start(t, options), t: t}}
	f.appendToSite(alarmStream, "mirrored")
	f.WaitForMirror("hq", "site-01")
	f.Cut("site-01")
	f.waitUntilSiteIsDisconnected()
	f.appendBacklog()
	return f
}

func (f priorityFleet) appendBacklog() {
	for range 3 {
		backlog := api.StreamAppend{Stream: "site-01/camera", ExpectedVersion: api.AnyVersion}
		for range 100 {
			data := make([]byte, 40_000)
			_, _ = rand.Read(data) // It never fails.
			backlog.Events = append(backlog.Events, api.NewEvent{ID: api.NewID(), Type: "Frame", Data: data, Binary: true})
		}
		_, err := appendUntilAnswered(f.t.Context(), f.NewClient("site-01"), backlog)
		require.NoError(f.t, err)
	}
}

func (f priorityFleet) healSlowly() {
	f.SetLink("site-01", linkproxy.Settings{UploadMbitPerSecond: 0.2})
}

func (f priorityFleet) appendToSite(stream string, ids ...string) {
	_, err := appendUntilAnswered(f.t.Context(), f.NewClient("site-01"), newAppendOfIDs(stream, api.AnyVersion, ids...))
	require.NoError(f.t, err)
}

// waitForVersion returns once a subscription at headquarters has delivered that version of stream.
func (f priorityFleet) waitForVersion(stream string, version api.Version) {
	ctx, cancel := context.WithTimeout(f.t.Context(), harness.Timeout)
	defer cancel()
	for received, err := range api.SubscribeStream(ctx, f.NewClient("hq"), api.ReadStreamRequest{Stream: stream}) {
		require.NoError(f.t, err)
		if received.Version == version {
			return
		}
	}
}

func (f priorityFleet) requireOnEveryNode(stream string, expectedIDs ...string) {
	f.t.Helper()
	for _, name := range f.ListNodeNames("hq") {
		page := requireAnswer(f.t, f.NewNodeClient(name).ReadStream, api.ReadStreamRequest{Stream: stream})
		require.Equal(f.t, expectedIDs, listEventIDs(page.Events), name)
	}
}

// replayPriority returns the IDs of the priority events after token.
func (f priorityFleet) replayPriority(token api.Token) (ids []string, _ api.Token) {
	for request, hasMore := (api.ReadEventsRequest{Priority: true, Token: token}), true; hasMore; token = request.Token {
		page := requireAnswer(f.t, f.NewClient("hq").ReadEvents, request)
		ids = append(ids, listEventIDs(page.Events)...)
		hasMore = request.Advance(page)
	}
	return ids, token
}

// receivePriorityEvent returns the id and the data of the server-sent priority event after lastEventID.
func (f priorityFleet) receivePriorityEvent(lastEventID string) (id, data string) {
	reader := savedReader{token: lastEventID, resume: func(ctx context.Context, token string) (string, string, error) {
		header := http.Header{"Accept": {"text/event-stream"}, "Last-Event-Id": {token}}
		body, err := tokenReader{restoreFleet: f.restoreFleet, realm: "hq"}.openHTTP(ctx, "/v1/events?priority=true", header)
		if err != nil {
			return "", "", err
		}
		defer body.Close()
		return readServerSentEvent(body)
	}}
	id, data, err := reader.readNext(f.t.Context())
	require.NoError(f.t, err)
	return id, data
}

func TestPriorityStreamsOvertakeABacklogAndSurviveRestarts(t *testing.T) {
	f := startPriorityFleet(t, 0)
	f.appendToSite(doorStream, "door-0")
	f.appendToSite(alarmStream, "during-cut")
	f.healSlowly()
	f.waitForVersion(alarmStream, 1)
	f.requireOnEveryNode(alarmStream, "mirrored", "during-cut")
	f.appendToSite(alarmStream, "during-catch-up")
	f.waitForVersion(alarmStream, 2)
	alarms := []string{"mirrored", "during-cut", "during-catch-up"}
	ids, token := f.replayPriority("")
	require.Equal(t, alarms, ids)
	lastEventID := ""
	for _, expected := range alarms {
		var data string
		lastEventID, data = f.receivePriorityEvent(lastEventID)
		require.Contains(t, data, expected)
	}
	require.Contains(t, f.requireSuccess("hq", "replay", "--priority"), "during-catch-up")
	require.Contains(t, f.requireSuccess("hq", "status"), "the priority streams of site-01 are readable up to")

	hq := f.NewClient("hq")
	page := requireAnswer(t, hq.ReadStream, api.ReadStreamRequest{Stream: alarmStream, Backward: true, Limit: 1})
	require.Equal(t, page.Events[0].Position, page.Mirror.PriorityPosition)
	require.Less(t, page.Mirror.Position, page.Mirror.PriorityPosition)
	merged := requireAnswer(t, hq.ReadEvents, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: alarmStream}})
	require.Equal(t, alarms[:1], listEventIDs(merged.Events))
	_, err := hq.ReadStream(t.Context(), api.ReadStreamRequest{Stream: doorStream})
	require.Equal(t, api.CodeNotFound, api.CodeOf(err))

	// With the site cut off, every node crashes, one loses its disk, and the prefixes change.
	names := f.ListNodeNames("hq")
	f.Cut("site-01")
	f.Kill(names...)
	f.EditConfig(func(config *node.Config) { config.Priority[0].Prefixes = []string{"{realm}/door/"} }, names...)
	f.Wipe(names[0])
	f.Restart(names...)
	f.WaitForReady(names...)
	f.requireOnEveryNode(alarmStream, alarms...)
	f.healSlowly()
	f.waitForVersion(doorStream, 0)
	f.requireOnEveryNode(alarmStream, alarms...)
	ids, token = f.replayPriority(token)
	require.Equal(t, []string{"door-0"}, ids)

	f.appendToSite(doorStream, "door-1")
	f.SetLink("site-01", linkproxy.Settings{})
	f.requireMirrored("hq", "site-01")
	f.requireOnEveryNode(alarmStream, alarms...)
	ids, _ = f.replayPriority(token)
	require.Equal(t, []string{"door-1"}, ids)
	require.False(t, slices.ContainsFunc(f.FetchStatus("hq-1").Mirrors, func(mirror api.MirrorStatus) bool { return mirror.PriorityPosition > 0 }))
}

func TestReadersLearnOfPriorityEventsThatARestoreHasLost(t *testing.T) {
	f := startPriorityFleet(t, 0)
	f.appendToSite(alarmStream, "lost")
	f.healSlowly()
	f.waitForVersion(alarmStream, 1)
	hq := f.NewClient("hq")
	page := requireAnswer(t, hq.ReadStream, api.ReadStreamRequest{Stream: alarmStream})
	_, token := f.replayPriority("")

	f.replaceAllDisks("site-01")
	f.waitUntilSiteIsDisconnected()
	f.Cut("site-01")
	f.requireSuccess("site-01", "restore", "--yes", f.formatMirrorFlag())
	// The first transfer starts while the mirror lacks the restored history.
	f.appendBacklog()
	f.appendToSite(alarmStream, "new-1", "new-2")
	f.healSlowly()
	f.waitForVersion(alarmStream, 2)
	early := requireAnswer(t, hq.ReadStream, api.ReadStreamRequest{Stream: alarmStream})
	require.Less(t, early.Mirror.Position, early.Events[2].Position)
	f.SetLink("site-01", linkproxy.Settings{})
	f.requireMirrored("hq", "site-01")
	f.requireOnEveryNode(alarmStream, "mirrored", "new-1", "new-2")
	_, err := hq.ReadStream(t.Context(), api.ReadStreamRequest{Stream: alarmStream, From: new(api.Version(2)), History: page.History})
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
	_, err = hq.ReadEvents(t.Context(), api.ReadEventsRequest{Priority: true, Token: token})
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
}

func TestResultOfAWantOvertakesABacklogButNoTaint(t *testing.T) {
	f := startPriorityFleet(t, 1)
	hq, site := connectBuilds(t, f.Fleet, "hq"), connectBuilds(t, f.Fleet, "site-01")
	site.applyJobs(buildtest.NewShellJob("report/{n}", `printf "$REALMLOG_RUN_ID" > "$REALMLOG_OUTPUT"`, site.directory),
		buildtest.NewShellJob("image/{n}", `head -c 100000 /dev/zero > "$REALMLOG_OUTPUT"`, site.directory))
	f.healSlowly()
	report := api.PartitionRequest{Partition: "site-01/report/1"}
	callBuilds(t, hq.CreateWant, api.CreateWantRequest{ID: "first", Partition: report.Partition})
	first := callBuilds(t, hq.GetWant, api.GetRequest{ID: "first", Wait: true})
	require.Equal(t, api.WantSatisfied, first.State)
	require.Equal(t, first.RunID, string(callBuilds(t, hq.GetOutput, report).Data))
	require.Equal(t, api.PartitionBuilt, callBuilds(t, hq.GetPartition, report).State)
	callBuilds(t, hq.CreateWant, api.CreateWantRequest{ID: "large", Partition: "site-01/image/1"})
	require.True(t, buildtest.PollUntil(func() bool {
		return strings.Contains(callBuilds(t, hq.GetWant, api.GetRequest{ID: "large"}).Message, "is in a backlog")
	}))
	require.Equal(t, api.WantRunning, callBuilds(t, hq.GetWant, api.GetRequest{ID: "large"}).State)
	_, err := hq.GetOutput(t.Context(), api.PartitionRequest{Partition: "site-01/image/1"})
	require.ErrorContains(t, err, "its output of 100000 bytes is in a backlog")

	taint := callBuilds(t, site.CreateTaint, api.CreateTaintRequest{ID: "wrong", Partition: report.Partition})
	callBuilds(t, site.GetTaint, api.GetRequest{ID: taint.ID, Wait: true})
	callBuilds(t, hq.CreateWant, api.CreateWantRequest{ID: "second", Partition: report.Partition})
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := site.GetWant(ctx, api.GetRequest{ID: "@from:hq:second", Wait: true})
		return err
	})
	f.appendToSite(alarmStream, "after-result")
	f.waitForVersion(alarmStream, 1)
	require.False(t, callBuilds(t, hq.GetWant, api.GetRequest{ID: "second"}).State.IsTerminal())
	require.Equal(t, first, callBuilds(t, hq.GetWant, api.GetRequest{ID: "first"}))

	f.SetLink("site-01", linkproxy.Settings{})
	hq.awaitWant("second", api.WantSatisfied)
	require.NotEqual(t, first.RunID, string(callBuilds(t, hq.GetOutput, report).Data))
	hq.awaitWant("large", api.WantSatisfied)
	require.Len(t, callBuilds(t, hq.GetOutput, api.PartitionRequest{Partition: "site-01/image/1"}).Data, 100_000)
}
