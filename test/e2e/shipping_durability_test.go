package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/store/machine"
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
		local.WaitForStatus("hq-3", func(status api.Status) bool { return harness.ContainsMember(status.Members, spare.Member()) })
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

func TestSiteThatRestartsWhileCutOffStillShowsItsBacklog(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	site := newRecordingWriter(t, local, "site-01")
	site.appendEvents(500)
	local.WaitForStatus("site-01-1", func(status api.Status) bool { return fleet.FindLinkStatus(status, "hq").Backlog == 0 })
	local.Cut("site-01")
	site.appendEvents(70)
	before := waitForLinkState(local, "site-01-1", "hq", false)
	local.Stop("site-01-1")
	local.Restart("site-01-1")
	local.WaitForReady("site-01-1")
	after := waitForLinkState(local, "site-01-1", "hq", false)
	require.EqualValues(t, 70, after.Backlog)
	require.WithinDuration(t, *before.LastContact, *after.LastContact, time.Second)
}

func TestNodeReplacesMirrorsThatContradictTheWatermarks(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 3}})
	short, long := newRecordingWriter(t, local, "site-01"), newRecordingWriter(t, local, "site-02")
	short.appendEvents(700)
	long.appendEvents(1500)
	local.WaitForMirror("hq", "site-01")
	local.WaitForMirror("hq", "site-02")
	local.Cut("site-01", "site-02")

	// After the exchange, one wrong copy ends before its watermark and the other after it.
	local.Kill("hq-2")
	directory := filepath.Join(local.Node("hq-2").DataDirectory, "store", machine.MirrorsDirectory)
	for _, names := range [][2]string{{"site-01", "temporary"}, {"site-02", "site-01"}, {"temporary", "site-02"}} {
		require.NoError(t, os.Rename(filepath.Join(directory, names[0]+".0"), filepath.Join(directory, names[1]+".0")))
	}
	local.Restart("hq-2")
	short.requireMirrored("hq")
	long.requireMirrored("hq")
	for _, mirror := range local.FetchStatus("hq-2").Mirrors {
		require.Empty(t, mirror.Fork)
	}
}
