package e2e

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

func TestHeadquartersReplaysWhatACutOffSiteAcknowledgedAndBuilt(t *testing.T) {
	t.Parallel()
	const site, buildsPerPhase = "site-01", 3
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 5, HQNodes: 5, Workers: 1}})
	writer, builds := newRecordingWriter(t, local, site), local.NewClient(site)
	local.Cut(site)
	positionAtCut := local.FetchStatus(local.WaitForLeader(site).Name).Position

	requireAnswer(t, builds.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{{
		Name: "rollup", Partition: "rollup/{hour}", Command: []string{"sh", "-c", `printf %s "$REALMLOG_PARTITION" > "$REALMLOG_OUTPUT"`},
	}}})
	var partitions []string
	appendAndBuild := func() {
		writer.appendEvents(50_000)
		for range buildsPerPhase {
			partition := fmt.Sprintf("%s/rollup/%d", site, len(partitions))
			want := requireAnswer(t, builds.CreateWant, api.CreateWantRequest{ID: fmt.Sprint(len(partitions)), Partition: partition})
			require.Equal(t, api.WantSatisfied, requireAnswer(t, builds.GetWant, api.GetRequest{ID: want.ID, Wait: true}).State)
			partitions = append(partitions, partition)
		}
	}
	appendAndBuild()
	local.Kill(local.ListFollowers(site)[0].Name, local.WaitForLeader(site).Name)
	appendAndBuild()
	siteEvents := replayOnNode(t, local, local.WaitForLeader(site).Name, api.ReadEventsRequest{Realm: site})
	requireOnlyAcknowledgedAndBuildEvents(t, writer, siteEvents)

	// At this rate the backlog takes over a minute, so the kill falls within the catch-up.
	local.SetLink(site, linkproxy.Settings{UploadMbitPerSecond: 0.2})
	leader := local.WaitForLeader(fleet.HQ)
	status := local.WaitForStatus(leader.Name, func(status api.Status) bool { return fleet.FindReadablePosition(status, site) > positionAtCut })
	local.Kill(leader.Name)
	require.Less(t, int(fleet.FindReadablePosition(status, site)), len(siteEvents))
	local.SetLink(site, linkproxy.Settings{})
	local.WaitForMirror(fleet.HQ, site)
	local.Restart(leader.Name)

	for _, name := range local.ListNodeNames(fleet.HQ) {
		replayed := replayOnNode(t, local, name, api.ReadEventsRequest{Realm: site})
		// An election at the site appends a scheduler epoch, so its log can have grown.
		later := replayOnNode(t, local, local.WaitForLeader(site).Name, api.ReadEventsRequest{Realm: site, After: siteEvents[len(siteEvents)-1].Cursor})
		require.GreaterOrEqual(t, len(replayed), len(siteEvents), "node %s", name)
		expected := slices.Concat(siteEvents, later[:min(len(later), len(replayed)-len(siteEvents))])
		require.True(t, reflect.DeepEqual(expected, replayed), "the %d events on %s differ from the site's %d", len(replayed), name, len(expected))
		for _, event := range later {
			require.Equal(t, "EpochStarted", event.Type, "position %d", event.Position)
		}
		for _, partition := range partitions {
			require.Equal(t, partition, string(requireAnswer(t, local.NewNodeClient(name).GetOutput, api.PartitionRequest{Partition: partition}).Data))
		}
	}
}

func requireOnlyAcknowledgedAndBuildEvents(t *testing.T, writer *recordingWriter, events []api.Event) {
	t.Helper()
	nextVersions, acknowledgedCount := map[string]api.Version{}, 0
	for index, event := range events {
		require.EqualValues(t, index+1, event.Position)
		require.Equal(t, nextVersions[event.Stream], event.Version, "stream %s", event.Stream)
		nextVersions[event.Stream]++
		if index > 0 && !strings.HasPrefix(event.Stream, writer.realm+"/build/") {
			require.Equal(t, writer.digests[event.Position], digestEvent(event.Stream, &event.NewEvent), "position %d", event.Position)
			acknowledgedCount++
		}
	}
	require.Equal(t, len(writer.digests), acknowledgedCount)
}
