package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// listMergedCursors returns the cursor and identity of each event of a node's merged order.
func listMergedCursors(t *testing.T, local *harness.Fleet, nodeName string) (entries []string) {
	for event, err := range api.ReplayEvents(t.Context(), local.NewNodeClient(nodeName), api.ReadEventsRequest{}) {
		require.NoError(t, err)
		entries = append(entries, fmt.Sprint(event.Cursor, event.Position, digestEvent(event.Stream, &event.NewEvent)))
	}
	return entries
}

func TestMirrorsSurviveWipingEveryHeadquartersNodeWithUplinksCut(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 5}})
	writers := []*recordingWriter{newRecordingWriter(t, local, "site-01"), newRecordingWriter(t, local, "site-02"), newRecordingWriter(t, local, "hq")}
	for range 3 {
		for _, writer := range writers {
			writer.appendEvents(1777)
			local.WaitForMirror("hq", writer.realm)
		}
	}
	local.Cut("site-01", "site-02")
	expected := listMergedCursors(t, local, "hq-1")
	require.Len(t, expected, 3*(1+3*1777))
	for _, node := range local.ListNodeNames("hq") {
		local.Wipe(node)
		local.Restart(node)
		local.WaitForReady(node)
	}
	for _, node := range local.ListNodeNames("hq") {
		require.Equal(t, expected, listMergedCursors(t, local, node))
	}
	local.Heal("site-01")
	writers[0].appendEvents(300)
	writers[0].requireMirrored("hq")
}

func TestMirrorsFollowAReplacementOfAllMembersWithUplinksCut(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}, SpareNodes: 3})
	site, hq := newRecordingWriter(t, local, "site-01"), local.Realm("hq")
	site.appendEvents(10_000)
	local.WaitForMirror("hq", "site-01")
	local.Cut("site-01")
	for index, spare := range hq.SpareNodes {
		require.NoError(t, local.NewNodeClient("hq-3").AddMember(t.Context(), spare.Member()))
		local.Restart(spare.Name)
		local.WaitForStatus("hq-3", func(status api.Status) bool { return slices.Contains(status.Members, spare.Member()) })
		local.WaitForReady(spare.Name)
		require.NoError(t, local.NewNodeClient(spare.Name).RemoveMember(t.Context(), hq.Nodes[index].Name))
		local.Wipe(hq.Nodes[index].Name)
	}
	site.requireMirrored("hq")
}

func TestSiteThatReturnsWithAnotherHistoryIsReportedAsAFork(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}})
	newRecordingWriter(t, local, "site-01").appendEvents(500)
	local.WaitForMirror("hq", "site-01")
	expected := listMergedCursors(t, local, "hq-1")

	local.Wipe("site-01-1")
	local.Restart("site-01-1")
	site := local.NewClient("site-01")
	harness.WaitUntil(t, func(ctx context.Context) error { return site.Init(ctx) })
	newRecordingWriter(t, local, "site-01").appendEvents(1000)
	for _, node := range local.ListNodeNames("hq") {
		local.WaitForStatus(node, func(status api.Status) bool { return fleet.FindMirrorStatus(status, "site-01").Fork != "" })
		require.Equal(t, expected, listMergedCursors(t, local, node))
	}
	local.WaitForStatus("site-01-1", func(status api.Status) bool {
		link := fleet.FindLinkStatus(status, "hq")
		return link.Connected && link.Backlog == 1001
	})
}
