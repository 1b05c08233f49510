package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestPositionResumesInARestoredMirrorThatHasYetToReachItsHistory(t *testing.T) {
	const site, stream = "site-01", "site-01/orders"
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	restoreSite := func() {
		local.restoreBackup(site, local.createBackup(site))
		local.appendIDs(site, stream, api.NewID())
		local.WaitForMirror("hq", site)
	}
	restoreSite()
	backup := local.createBackup("hq")
	restoreSite()
	received := local.replay("hq-1", site)
	last := received[len(received)-1]

	local.Cut(site)
	local.replaceAllDisks("hq")
	local.runRestore("hq", backup, "--yes", "--ignore-copies", "*")
	reader, request := local.NewClient("hq"), api.ReadEventsRequest{Realm: site, After: api.Cursor(last.Position), History: last.History}
	_, err := newSingleAttemptClient(t, local.Fleet, "hq-1").ReadEvents(t.Context(), request)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), "the position is neither verified nor lost: %v", err)
	// A request that selects no event gets a page, like one whose wait ends.
	request.Filter.Until = time.Unix(-1, 0)
	for range 2 {
		page := requireAnswer(t, reader.ReadEvents, request)
		require.Equal(t, []string{site}, page.UnverifiedOrigins)
		request.Advance(page)
	}
	request.Filter.Until = time.Time{}
	local.Heal(site)
	local.appendIDs(site, stream, "next")
	local.WaitForMirror("hq", site)
	page := requireAnswer(t, reader.ReadEvents, request)
	require.Len(t, page.Events, 1)
	require.Equal(t, "next", page.Events[0].ID)
}
