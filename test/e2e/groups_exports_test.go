package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

func TestGroupOfAFilteredCopyReceivesLateEventsAfterAReset(t *testing.T) {
	t.Parallel()
	for _, shardBy := range []string{"origin", "stream"} {
		for _, restored := range []string{"hq", "site-01"} {
			t.Run(shardBy+"/"+restored, func(t *testing.T) {
				local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{"hq/app/prices"}})
				member := []string{"replay", "--json", "--group", "stock", "--shard-by", shardBy}
				readPrice := func(id string) {
					local.appendIDs("hq", "hq/app/prices", id)
					local.requireExported("site-01", "hq/app/prices")
					require.Contains(t, local.requireSuccess("site-01", member...), id)
				}
				local.appendIDs("hq", "hq/app/late", "first-late")
				readPrice("first-price")
				backup := local.createBackup(restored)
				local.appendIDs("hq", "hq/app/late", "second-late")
				readPrice("second-price")

				local.replaceAllDisks(restored)
				local.runRestore(restored, backup, "--yes")
				if restored == "hq" {
					local.WaitForStatus("site-01-1", reportsFork)
					local.requireSuccess("site-01", "fork", "resolve", "hq", "--yes")
				}
				local.restartWithExports(newSiteExports("hq/app/"), "hq-1")
				local.appendIDs("hq", "hq/app/late", "third-late")
				local.WaitForMirror("site-01", "hq")
				local.waitForReadCode("site-01", "hq/app/late", "")
				local.requireFailure("failed_precondition", "site-01", member...)
				local.requireSuccess("site-01", "group", "reset", "stock", "--to", "saved", "--yes")
				output := local.requireSuccess("site-01", member...)
				require.Contains(t, output, "third-late")
				for _, stored := range local.replay("hq-1", "hq") {
					if stored.Stream == "hq/app/late" {
						require.Contains(t, output, fmt.Sprintf(`"id":%q`, stored.ID))
					}
				}
			})
		}
	}
}
