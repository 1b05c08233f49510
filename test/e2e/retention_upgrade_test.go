package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/test/harness"
)

// waitUntilNoDeletionIsDue waits until the logs of a node use at most 7/8 of the budget, so that none is in progress either.
func (f archiveFleet) waitUntilNoDeletionIsDue(nodeName string) {
	harness.WaitUntil(f.t, func(context.Context) error {
		var usedBytes int64
		for _, name := range []string{machine.OwnDirectory, machine.MergeDirectory, machine.MirrorsDirectory} {
			byteCount, err := measureDirectory(filepath.Join(f.Node(nodeName).DataDirectory, "store", name))
			if err != nil {
				return err
			}
			usedBytes += byteCount
		}
		if usedBytes > store.MinRetentionBytes*7/8 {
			return fmt.Errorf("the logs of node %s use %d bytes", nodeName, usedBytes)
		}
		return nil
	})
}

func TestSiteDeletesNothingWhileItOrHeadquartersRunsTheRelease(t *testing.T) {
	t.Parallel()
	const siteNode = placedSite + "-1"
	for _, order := range [][]string{{"hq-1", siteNode}, {siteNode, "hq-1"}} {
		t.Run(order[0]+" first", func(t *testing.T) {
			options := harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, ArchiveURL: "file://" + t.TempDir(), Executable: harness.FindReleaseBinary(t, format.V2)}
			options.ConfigureNode = func(config *node.Config) { config.Retention.MaxBytes = store.MinRetentionBytes }
			local := archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, options)}, url: options.ArchiveURL}
			writer := local.deleteCurrentEvents(placedSite)
			local.waitUntilNoDeletionIsDue(siteNode)
			// The site of the release asks only about events up to the mark that it remembers.
			local.waitUntilArchived()
			local.ReplaceBinary(harness.BuildBinary(t), order[0])
			readFirstPosition := func(status api.Status) api.Position { return findStoredLog(status, placedSite).FirstLocalPosition }
			first := readFirstPosition(local.WaitForStatus(siteNode, func(status api.Status) bool { return status.Ready }))

			writer.appendEvents(budgetEvents + budgetEvents/8)
			end := local.WaitForMirror("hq", placedSite)
			local.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, placedSite).ArchivedPosition >= end })
			blocked := local.WaitForStatus(siteNode, func(status api.Status) bool {
				return strings.Contains(status.Storage.Blocker, "uplink") || readFirstPosition(status) > first
			})
			require.Equal(t, first, readFirstPosition(blocked))
			page := requireAnswer(t, local.NewClient(placedSite).ReadEvents, api.ReadEventsRequest{Realm: placedSite, Limit: 1})
			require.EqualValues(t, 1, page.Events[0].Position)

			local.ReplaceBinary(harness.BuildBinary(t), order[1])
			local.WaitForStatus(siteNode, func(status api.Status) bool { return readFirstPosition(status) > first })
		})
	}
}
