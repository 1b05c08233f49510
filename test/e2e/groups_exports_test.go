package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

func TestGroupOfAFilteredCopyReceivesLateEventsAfterAReset(t *testing.T) {
	t.Parallel()
	for _, shardBy := range []string{"origin", "stream"} {
		for _, variant := range []string{"hq", "site-01", "site-01/mirrored-save"} {
			t.Run(shardBy+"/"+variant, func(t *testing.T) {
				restored, isSaveMirrored := strings.CutSuffix(variant, "/mirrored-save")
				local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{"hq/app/prices"}})
				member := []string{"replay", "--json", "--group", "stock", "--shard-by", shardBy}
				readPrice := func(id string, isCut bool) {
					local.appendIDs("hq", "hq/app/prices", id)
					local.requireExported("site-01", "hq/app/prices")
					if isCut {
						local.Cut("site-01")
					}
					require.Contains(t, local.requireSuccess("site-01", member...), id)
				}
				local.appendIDs("hq", "hq/app/late", "first-late")
				readPrice("first-price", false)
				backup := local.createBackup(restored)
				local.appendIDs("hq", "hq/app/late", "second-late")
				// A restore of the site takes the second save from headquarters if that has it. Its token is then beyond the kept merged order.
				isCut, target := variant == "site-01", "saved"
				readPrice("second-price", isCut)
				if isSaveMirrored {
					local.WaitForMirror("hq", "site-01")
					target = "saved:hq"
				}

				local.replaceAllDisks(restored)
				if isCut {
					local.Heal("site-01")
				}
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
				if isSaveMirrored {
					local.requireFailure("--to "+target, "site-01", "group", "reset", "stock", "--to", "saved", "--yes")
				}
				local.requireSuccess("site-01", "group", "reset", "stock", "--to", target, "--yes")
				output := local.requireSuccess("site-01", append(member, "--no-results")...)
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
