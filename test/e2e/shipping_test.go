package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

func waitForUpload(t *testing.T, link *linkproxy.Link, byteCount int) {
	start := link.Status().UploadBytes
	harness.WaitUntil(t, func(context.Context) error {
		if uploaded := int(link.Status().UploadBytes - start); uploaded < byteCount {
			return fmt.Errorf("uploaded %d of %d bytes", uploaded, byteCount)
		}
		return nil
	})
}

func TestShippingHasNoGapOrCopyAcrossCutsAndKills(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}})
	site, hq := newRecordingWriter(t, local, "site-01"), newRecordingWriter(t, local, "hq")
	local.SetLink("site-01", linkproxy.Settings{UploadMbitPerSecond: 8, RTTMilliseconds: 20})
	stopSite, stopHQ := site.startLoad(), hq.startLoad()
	var watermarks []api.Position
	for _, selectTarget := range []func(api.LinkStatus) string{
		func(link api.LinkStatus) string { return link.Node },
		func(link api.LinkStatus) string { return link.RemoteNode },
		func(api.LinkStatus) string { return local.WaitForLeader("site-01").Name },
		func(api.LinkStatus) string { return local.WaitForLeader("hq").Name },
	} {
		local.Cut("site-01")
		site.appendEvents(15_000)
		for range 4 {
			local.Cut("site-01")
			local.Heal("site-01")
			waitForUpload(t, local.Link("site-01"), 1+rand.IntN(60_000))
			watermarks = append(watermarks, fleet.FindReadablePosition(local.FetchStatus("hq-1"), "site-01"))
		}
		target := selectTarget(waitForLinkState(local, "site-01-1", "hq", true))
		local.Kill(target)
		local.WaitForMirror("hq", "site-01")
		local.WaitForMirror("site-01", "hq")
		local.Restart(target)
		local.WaitForReady(target)
	}
	stopSite()
	stopHQ()
	site.requireMirrored("hq")
	hq.requireMirrored("site-01")
	for _, watermark := range watermarks {
		require.True(t, site.appendEnds[watermark], "position %d was readable but is within an append", watermark)
	}
}

func TestLinkLeavesANodeThatIsPausedIsolatedOrStalled(t *testing.T) {
	t.Parallel()
	for _, realms := range [][2]string{{"site-01", "hq"}, {"hq", "site-01"}} {
		realm, remote := realms[0], realms[1]
		t.Run(realm, func(t *testing.T) {
			t.Parallel()
			local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}, ProxyPeers: true})
			writers := []*recordingWriter{newRecordingWriter(t, local, realm), newRecordingWriter(t, local, remote)}
			for _, fault := range []struct{ inject, undo func(string) }{
				{func(node string) { local.Pause(node) }, func(node string) { local.Resume(node) }},
				{func(node string) { local.PartitionPeers(realm, node) }, func(string) { local.BlockPeers(realm) }},
				{func(node string) { local.SetSyncDelay(node, 10*time.Minute) }, func(node string) { local.SetSyncDelay(node, 0); local.Restart(node) }},
			} {
				target, survivor := waitForLinkState(local, remote+"-1", realm, true).RemoteNode, realm+"-1"
				if target == survivor {
					survivor = realm + "-2"
				}
				writers[0].store = local.NewNodeClient(survivor)
				start := time.Now()
				fault.inject(target)
				for index, reader := range []string{remote + "-1", survivor} {
					writer := writers[index]
					writer.appendEvents(100)
					local.WaitForStatus(reader, func(status api.Status) bool {
						return int(fleet.FindReadablePosition(status, writer.realm)) > len(writer.digests)
					})
				}
				t.Logf("shipping resumed %v after the fault on %s", time.Since(start), target)
				fault.undo(target)
				writers[0].requireMirrored(remote)
				writers[1].requireMirrored(realm)
			}
		})
	}
}

func TestSiteShipsEachEventOnceThroughItsOnlyNodeWithARoute(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}, ProxyPeers: true})
	site := newRecordingWriter(t, local, "site-01")
	const eventCount = 20_000
	for _, node := range local.ListNodeNames("site-01") {
		local.Cut("site-01")
		site.appendEvents(eventCount)
		local.SetLink("site-01", linkproxy.Settings{Nodes: []string{node}, UploadMbitPerSecond: 20})
		local.WaitForMirror("hq", "site-01")
		require.Equal(t, node, waitForLinkState(local, "hq-1", "site-01", true).RemoteNode)
	}
	site.requireMirrored("hq")
	require.Less(t, float64(local.Link("site-01").Status().UploadBytes)/(3*eventCount), 52.0)
}

func TestSilentLinkFailureIsShownAndShippingResumesUnaided(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}})
	site := newRecordingWriter(t, local, "site-01")
	requireBacklog := func(expected uint64) {
		for _, node := range local.ListNodeNames("site-01") {
			local.WaitForStatus(node, func(status api.Status) bool { return fleet.FindLinkStatus(status, "hq").Backlog == expected })
		}
	}
	requireBacklog(0)
	local.Blackhole("site-01")
	stalledAt := time.Now()
	site.appendEvents(500)
	for realm, remote := range map[string]string{"hq": "site-01", "site-01": "hq"} {
		for _, node := range local.ListNodeNames(realm) {
			link := waitForLinkState(local, node, remote, false)
			require.Less(t, link.LastContact.Sub(stalledAt), time.Since(stalledAt)/2, "node %s", node)
			page, err := local.NewNodeClient(node).ReadEvents(t.Context(), api.ReadEventsRequest{Realm: remote})
			require.NoError(t, err)
			require.WithinDuration(t, *link.LastContact, *page.Mirror.LastContact, time.Second)
		}
	}
	requireBacklog(500)
	local.Heal("site-01")
	site.requireMirrored("hq")
	requireBacklog(0)

	// The connections expire within a block, and then while only the other direction has events.
	local.Cut("site-01")
	site.appendEvents(20_000)
	local.SetLink("site-01", linkproxy.Settings{UploadMbitPerSecond: 4})
	waitForUpload(t, local.Link("site-01"), 50_000)
	local.Link("site-01").ExpireConnections()
	site.requireMirrored("hq")
	requireBacklog(0)
	local.Link("site-01").ExpireConnections()
	hq := newRecordingWriter(t, local, "hq")
	hq.appendEvents(100)
	hq.requireMirrored("site-01")
}

func TestLinkThatIsUpTenSecondsAMinuteDrainsItsBacklog(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}})
	site, link := newRecordingWriter(t, local, "site-01"), local.Link("site-01")
	// Time is counted in bytes, which a slow host does not change: 10 s at 10 Mbit/s, less 5 s to reconnect.
	const eventsPerMinute, bytesPerWindow = 750 * 60, 5 * 1_250_000
	for _, state := range []linkproxy.State{linkproxy.StateCut, linkproxy.StateBlackhole} {
		local.SetLink("site-01", linkproxy.Settings{State: state, UploadMbitPerSecond: 10, DownloadMbitPerSecond: 10, RTTMilliseconds: 100})
		before := link.Status().UploadBytes
		site.appendEvents(eventsPerMinute)
		local.Heal("site-01")
		local.WaitForMirror("hq", "site-01")
		require.Less(t, int(link.Status().UploadBytes-before), bytesPerWindow)
	}
	site.requireMirrored("hq")
}

// watchElections fails the test for each new term at a node that no stall of the host precedes by at most maxElectionDuration.
func watchElections(t *testing.T, local *harness.Fleet, nodeName string) (stop func()) {
	const maxElectionDuration = 3 * time.Second
	stalls := harness.StartStallMonitor(t)
	term, termSeenAt := local.FetchStatus(nodeName).Term, time.Now()
	checkTerm := func() {
		start := time.Now()
		current := local.FetchStatus(nodeName).Term
		if current != term && !stalls.HasStalledSince(termSeenAt.Add(-maxElectionDuration)) {
			t.Errorf("the term rose from %d to %d without a stall of the host", term, current)
		}
		term, termSeenAt = current, start
	}
	ctx, cancel := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for notify.Sleep(ctx, 100*time.Millisecond) == nil {
			checkTerm()
		}
	})
	return sync.OnceFunc(func() {
		cancel()
		watcher.Wait()
		checkTerm()
		stalls.Stop()
	})
}

func TestNewSitesJoinARunningHeadquartersAndSpreadOverItsNodes(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 4, Nodes: 1, HQNodes: 3}})
	hq, old := newRecordingWriter(t, local, "hq"), newRecordingWriter(t, local, "site-01")
	hq.appendEvents(20_000)
	old.appendEvents(100_000)
	local.WaitForMirror("hq", "site-01")
	stopWatching, stopLoad := watchElections(t, local, "hq-1"), hq.startLoad()
	defer stopWatching()
	for range 2 {
		added, err := local.AddSite(t.Context())
		require.NoError(t, err)
		site := newRecordingWriter(t, local, added.Name)
		site.appendEvents(1000)
		site.requireMirrored("hq")
		require.Len(t, local.FetchStatus(added.Nodes[0].Name).Mirrors, 1, "a site learns nothing about the rest of the fleet")
	}
	stopLoad()
	hq.requireMirrored("site-06")
	stopWatching()
	local.WaitForStatus("hq-1", func(status api.Status) bool {
		counts := map[string]int{}
		for _, link := range status.Links {
			counts[link.Node]++
		}
		return counts["hq-1"] == 2 && counts["hq-2"] == 2 && counts["hq-3"] == 2
	})
}

func TestLargeBacklogAndSlowLinkDelayNoOtherSite(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 3, Nodes: 1, HQNodes: 1}})
	local.Cut("site-01", "site-02")
	large, slow, current := newRecordingWriter(t, local, "site-01"), newRecordingWriter(t, local, "site-02"), newRecordingWriter(t, local, "site-03")
	large.appendEvents(200_000)
	slow.appendEvents(20_000)
	local.SetLink("site-01", linkproxy.Settings{UploadMbitPerSecond: 2})
	local.SetLink("site-02", linkproxy.Settings{UploadMbitPerSecond: 0.064, RTTMilliseconds: 600})
	local.WaitForPosition("hq", "site-01", 200)
	local.WaitForPosition("hq", "site-02", 200)
	for range 10 {
		current.appendEvents(500)
		local.WaitForMirror("hq", "site-03")
	}
	status := local.FetchStatus("hq-1")
	for _, writer := range []*recordingWriter{large, slow} {
		mirror := fleet.FindMirrorStatus(status, writer.realm)
		require.Less(t, mirror.Position, mirror.SourcePosition, "site-03 waited for %s", writer.realm)
	}
	local.WaitForStatus("site-01-1", func(status api.Status) bool {
		link := fleet.FindLinkStatus(status, "hq")
		return link.EventsPerSecond > 0 && link.DrainSeconds != nil && *link.DrainSeconds > 0
	})
	for _, writer := range []*recordingWriter{large, slow, current} {
		local.SetLink(writer.realm, linkproxy.Settings{})
		writer.requireMirrored("hq")
	}
}
