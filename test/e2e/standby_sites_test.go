package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

// waitForIDs waits until the realm at the nodes of processRealm has exactly the expected events in stream of origin.
func (f exportFleet) waitForIDs(processRealm, origin, stream string, expected ...string) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		// A client keeps to the realm of its first answer.
		store, err := f.Credentials().NewClient(client.Config{Endpoints: f.Realm(processRealm).Endpoints()})
		require.NoError(f.t, err)
		defer store.Close()
		page, err := store.ReadEvents(ctx, api.ReadEventsRequest{Realm: origin})
		var ids []string
		for _, stored := range page.Events {
			if stored.Stream == stream {
				ids = append(ids, stored.ID)
			}
		}
		if err == nil && !slices.Equal(ids, expected) {
			err = fmt.Errorf("%s has %v in stream %s of %s, expected %v", processRealm, ids, stream, origin, expected)
		}
		return err
	})
}

func (f exportFleet) promote(processRealm string, flags ...string) (promotion api.Promotion) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(ctx context.Context) (err error) {
		promotion, err = f.Realm(processRealm).Promote(ctx, flags...)
		return err
	})
	return promotion
}

func TestSitesFollowAPromotionAndFenceThePartitionedHeadquarters(t *testing.T) {
	const prices, readings = "hq/prices/a", "site-02/readings"
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1, HasStandby: true}, TLS: true, HQExports: []string{"hq/prices/"}})
	local.appendIDs("hq", prices, "kept")
	local.waitForIDs(fleet.Standby, "hq", prices, "kept")
	local.Cut(fleet.Standby)
	local.WaitForStatus("standby-1", func(status api.Status) bool { return !status.Failover.IsLinked })
	lostPosition := local.appendIDs("hq", prices, "lost")
	local.appendIDs("site-02", readings, "confirmed")
	local.waitForIDs("hq", "site-02", readings, "confirmed")
	for _, site := range []string{"site-01", "site-02"} {
		local.waitForIDs(site, "hq", prices, "kept", "lost")
	}
	local.Cut("site-02")

	// Only site-01 reaches both data centres.
	promotion := local.promote(fleet.Standby)
	local.appendIDs(fleet.Standby, prices, "new")
	require.True(t, slices.ContainsFunc(local.Describe().Realms, func(realm fleet.RealmDescription) bool {
		return realm.Name == fleet.Standby && realm.ServedRealm == fleet.HQ
	}))
	local.waitForIDs("site-01", "hq", prices, "kept", "new")
	local.waitForIDs("site-01", "hq-fork-1", prices, "kept", "lost")
	local.WaitForStatus("hq-1", func(status api.Status) bool { return status.Realm == fleet.Standby })

	local.Heal(fleet.Standby)
	lost := local.WaitForStatus("hq-1", func(status api.Status) bool { return len(status.Failover.Lost) > 0 }).Failover.Lost[0]
	require.Equal(t, promotion.ParentPosition+1, lost.First)
	require.GreaterOrEqual(t, lost.Last, lostPosition)
	local.waitForIDs("hq", lost.Archive, prices, "kept", "lost")

	// The cut of site-02 lasts through the second promotion too.
	require.True(t, local.promote("hq", "--planned").IsLossless)
	local.Heal("site-02")
	local.waitForIDs("hq", "site-02", readings, "confirmed")
	local.waitForIDs(fleet.Standby, "site-02", readings, "confirmed")
	local.waitForRoute("site-02", "hq")
	_, err := forwardUntilAnswered(t.Context(), local.NewClient("site-02"), newAppendOfIDs(prices, api.AnyVersion, "forwarded"))
	require.NoError(t, err)
	for _, site := range []string{"site-01", "site-02"} {
		local.waitForIDs(site, "hq", prices, "kept", "new", "forwarded")
		local.waitForIDs(site, "hq-fork-1", prices, "kept", "lost")
		require.False(t, reportsFork(local.FetchStatus(site+"-1")), site)
	}
}

func TestPromotedStandbyHasTheEventsThatASiteHasDeleted(t *testing.T) {
	t.Parallel()
	const siteNode = placedSite + "-1"
	local := startArchiveFleet(t, harness.Options{
		Shape: harness.Shape{HQNodes: 1, HasStandby: true}, ArchiveURL: "file://" + t.TempDir(), RetentionBytes: store.MinRetentionBytes,
	})
	local.Cut(fleet.Standby)
	local.WaitForStatus("hq-1", func(status api.Status) bool { return !status.Failover.IsLinked })
	local.writer.appendEvents(budgetEvents + budgetEvents/8)
	local.waitUntilWithinBudget()
	blocked := local.WaitForStatus(siteNode, func(status api.Status) bool {
		return strings.Contains(status.Storage.Blocker, "standby") || findStoredLog(status, placedSite).FirstLocalPosition > 1
	})
	require.EqualValues(t, 1, findStoredLog(blocked, placedSite).FirstLocalPosition)

	// Headquarters reads the start of the log from its archive.
	local.Heal(fleet.Standby)
	local.WaitForStatus(siteNode, func(status api.Status) bool { return findStoredLog(status, placedSite).FirstLocalPosition > 1 })
	local.Kill("hq-1")
	exportFleet{local.restoreFleet}.promote(fleet.Standby)
	local.writer.appendEvents(100)
	local.WaitForMirror(fleet.Standby, placedSite)
	replayed := local.replay("standby-1", placedSite)
	for position, expected := range local.writer.digests {
		stored := &replayed[position-1]
		require.Equal(t, expected, digestEvent(stored.Stream, &stored.NewEvent), "position %d", position)
	}
}

func TestStandbyFollowsTheForkThatHeadquartersHasResolved(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, HasStandby: true}})
	const stream = "site-01/readings"
	local.appendIDs("site-01", stream, "abandoned")
	local.waitForIDs(fleet.Standby, "site-01", stream, "abandoned")
	local.replaceAllDisks("site-01")
	require.NoError(t, fleet.BootstrapRealm(t.Context(), local.Node("site-01-1")))
	local.appendIDs("site-01", stream, "current")
	local.WaitForStatus("hq-1", reportsFork)
	local.waitUntilForkIsResolvable()
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.waitForIDs(fleet.Standby, "site-01", stream, "current")
	local.waitForIDs(fleet.Standby, "site-01-fork-1", stream, "abandoned")
}
