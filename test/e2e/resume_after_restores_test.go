package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestCursorOfAnExtendedBackupIsRefusedOnceARestoreHasLostTheMergedOrder(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	local.appendEvents("hq", 20)
	local.WaitForMirror("site-01", "hq")
	local.appendBatch(0, 10)
	request := api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: forkedStream}}
	page := requireAnswer(t, local.NewClient("site-01").ReadEvents, request)
	request.After, request.History = page.Cursor, page.History
	backup := local.createBackup("site-01")
	local.appendBatch(10, 100)
	restore := func(source string) {
		local.WaitForMirror("hq", "site-01")
		local.replaceAllDisks("site-01")
		local.waitUntilSiteIsDisconnected()
		local.runRestore("site-01", source, "--yes")
		local.WaitForMirror("site-01", "hq")
	}

	restore(backup)
	require.Len(t, requireAnswer(t, local.NewClient("site-01").ReadEvents, request).Events, 100)
	restore(local.formatMirrorFlag())
	_, err := callUntilAnswered(t.Context(), func(ctx context.Context) (api.EventPage, error) {
		return local.NewClient("site-01").ReadEvents(ctx, request)
	})
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), err)
}

func TestGroupThatHasNoEventOfAFilteredCopyIsResetToItsSavesAfterARestore(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{"hq/stock/"}})
	local.appendIDs("site-01", "site-01/stock/seeds", "first-seed", "second-seed", "third-seed")
	local.appendIDs("hq", "hq/private", "hidden")
	local.appendIDs("hq", "hq/stock/seeds", "exported-seed")
	local.WaitForMirror("site-01", "hq")
	member := "stock/members/" + local.callGroup(http.StatusOK, "stock/members", `{"stream_prefix": "*/stock/", "shard_by": "origin"}`)
	var page struct{ Receipt string }
	require.NoError(t, json.Unmarshal(local.callHTTP(http.StatusOK, http.MethodPost, "site-01-1", "/v1/groups/"+member+"/poll", "application/json", []byte(`{"limit": 2}`)), &page))
	local.callGroup(http.StatusOK, member+"/leave", fmt.Sprintf(`{"receipt": %q}`, page.Receipt))

	backup := local.createBackup("site-01")
	local.replaceAllDisks("site-01")
	local.runRestore("site-01", backup, "--yes")
	local.WaitForMirror("site-01", "hq")
	local.requireSuccess("site-01", "group", "reset", "stock", "--to", "saved", "--yes")
	output := local.requireSuccess("site-01", "replay", "--json", "--group", "stock", "--stream-prefix", "*/stock/", "--no-results")
	require.ElementsMatch(t, []string{"third-seed", "exported-seed"}, extractPrintedIDs(output))
}
