package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/test/harness"
)

func TestHeadquartersIsRestoredFromItsStandbyAndNotFromASite(t *testing.T) {
	const standby, site = "site-01", "site-02"
	local := startExportFleet(t, harness.Options{
		Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 3}, Mirrors: map[string][]string{standby: {site}},
		ConfigureNode: newExportsEditor(append(newSiteExports("hq/prices"), api.PrefixRule{Realms: []string{standby}, Prefixes: []string{"hq/"}})),
	})
	local.appendIDs("hq", "hq/employee", secret)
	local.appendIDs("hq", "hq/prices", "first-price")
	local.appendEvents(site, 100)
	local.requireExported(site, "hq/prices")
	local.requireMirrored(standby, site)
	expected := local.requireMirrored(standby, "hq")
	require.False(t, fleet.FindMirrorStatus(local.FetchStatus(standby+"-1"), "hq").Filtered)
	require.True(t, fleet.FindMirrorStatus(local.FetchStatus(site+"-1"), "hq").Filtered)

	local.replaceAllDisks("hq")
	formatSource := func(realm string) string {
		waitForLinkState(local.Fleet, realm+"-1", "hq", false)
		return "--from-mirror=" + strings.Join(local.Realm(realm).Endpoints(), ",")
	}
	local.requireFailure("cannot be restored from it", "hq", "restore", formatSource(site), "--yes")
	local.requireSuccess("hq", "restore", formatSource(standby), "--yes")
	local.requirePrefix("hq", "hq", expected)

	local.appendIDs("hq", "hq/employee", secret+"-again")
	local.appendIDs("hq", "hq/prices", "second-price")
	local.requireExported(standby, "hq/employee")
	local.requireExported(site, "hq/prices")
	local.requireMirrored("hq", site)
	local.requireNotStored(site, "second-price", secret)
}

func TestRestoreHasAClosedSiteThatOnlyTheStandbyHas(t *testing.T) {
	const standby, closed = "site-01", "site-02"
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 3}, Mirrors: map[string][]string{standby: {closed}}, HQExports: []string{"hq/"}})
	local.requireMirrored(standby, closed)
	path := local.createBackup("hq")
	local.appendEvents(closed, 1000)
	expected := listEventIDs(local.requireMirrored(standby, closed))
	local.Wipe(closed + "-1")
	local.requireSuccess("hq", "retire", closed)

	// The first restore reads the standby through the command, and the second over its link.
	for _, source := range []string{"--from-mirror=" + local.Node(standby+"-1").GRPCAddress, path} {
		local.requireMirrored(standby, "hq")
		local.replaceAllDisks("hq")
		waitForLinkState(local.Fleet, standby+"-1", "hq", false)
		require.Contains(t, local.requireSuccess("hq", "restore", source, "--yes"), fmt.Sprintf("%s up to position %d", closed, len(expected)))
		for _, name := range local.ListNodeNames("hq") {
			require.Equal(t, expected, listEventIDs(local.replay(name, closed)))
			require.Subset(t, listEventIDs(local.replay(name, "")), expected)
		}
	}
}

func TestOnlyCopyOfAFilteredMirrorIsRepairedOverTheLink(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	local.appendIDs("hq", "hq/old", "unfiltered")
	local.WaitForMirror("site-01", "hq")
	local.restartWithExports(newSiteExports("hq/prices"), "hq-1")
	local.waitForReadCode("site-01", "hq/old", api.CodePermissionDenied)
	local.appendIDs("hq", "hq/late", "resent")
	local.appendIDs("hq", "hq/prices", "price")
	local.restartWithExports(newSiteExports("hq/prices", "hq/late"), "hq-1")
	local.requireExported("site-01", "hq/late")
	local.appendEvents("hq", 2000)
	local.WaitForMirror("site-01", "hq")
	expected := local.replay("site-01-1", "hq")

	local.Stop("site-01-1")
	eventlogtest.FlipBit(t, &vfs.OS{}, filepath.Join(local.Node("site-01-1").DataDirectory, "store/mirrors/hq.0/00000000000000000001.seg"), 200)
	local.Restart("site-01-1")
	harness.WaitUntil(t, func(ctx context.Context) error { return harness.WaitUntilIntact(ctx, local.Node("site-01-1")) })
	require.Equal(t, expected, local.replay("site-01-1", "hq"))
}

func TestTokenOfAFilteredCopyResumesOnlyInThatCopy(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{"hq/app/prices"}})
	resumeReplay := func(realm string, token api.Token) (api.EventPage, error) {
		return local.NewClient(realm).ReadEvents(t.Context(), api.ReadEventsRequest{Token: token, Filter: api.Filter{StreamPrefix: "hq/app/"}})
	}
	readPrice := func(id string, token api.Token) api.Token {
		local.appendIDs("hq", "hq/app/prices", id)
		local.requireExported("site-01", "hq/app/prices")
		page, err := resumeReplay("site-01", token)
		require.NoError(t, err)
		return page.Token
	}
	local.appendIDs("hq", "hq/app/late", "first-late")
	kept := readPrice("first-price", "")
	backup := local.createBackup("site-01")
	local.appendIDs("hq", "hq/app/later", "second-late")
	replaced := readPrice("second-price", kept)

	// The new copy has second-late before second-price, where the old one had a placeholder.
	local.restartWithExports(newSiteExports("hq/app/"), "hq-1")
	local.replaceAllDisks("site-01")
	local.requireSuccess("site-01", "restore", backup, "--yes")
	local.requireExported("site-01", "hq/app/late")
	for _, realm := range []string{"site-01", "hq"} {
		_, err := resumeReplay(realm, replaced)
		require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), realm)
	}
	page, err := resumeReplay("site-01", kept)
	require.NoError(t, err)
	var ids []string
	for _, received := range page.Events {
		ids = append(ids, received.ID)
	}
	require.ElementsMatch(t, []string{"first-late", "second-late", "second-price"}, ids)
}

func TestClientReadsItsForwardedAppendsInTheFilteredCopyOfARestoredSite(t *testing.T) {
	const stream = "hq/inbox/site-01/orders"
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{stream}})
	local.restoreBackup("site-01", local.createBackup("site-01"))
	local.appendIDs("hq", stream, "first")
	local.requireExported("site-01", stream)
	store := local.NewClient("site-01")
	for range 20 {
		results, err := forwardUntilAnswered(t.Context(), store, newAppendOfIDs(stream, api.AnyVersion, api.NewID()))
		require.NoError(t, err)
		require.Equal(t, results[0].LastVersion, requireAnswer(t, store.ReadStream, api.ReadStreamRequest{Stream: stream}).LastVersion)
	}
}
