package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
	"github.com/kolvana/realmlog/test/s3test"
)

func TestSiteKeepsItsFilteredCopyUntilHeadquartersHasArchivedIt(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	local := archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{
		Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{"hq/sensor"},
		ArchiveURL: "s3://" + s3test.Bucket + "/fleet", Environment: server.Environment,
		ConfigureNode: func(config *node.Config) { config.Retention.MaxBytes = store.MinRetentionBytes },
	})}}
	local.waitUntilArchived()
	server.SetFault(throttleRequest)
	writer := newRecordingWriter(t, local.Fleet, "hq")
	writer.newEvent = newIncompressibleEvent
	writer.appendEvents(budgetEvents + budgetEvents/4)
	local.WaitForMirror(placedSite, "hq")
	local.WaitForStatus(placedSite+"-1", func(status api.Status) bool {
		require.EqualValues(t, 1, findStoredLog(status, "hq").FirstLocalPosition)
		return status.Storage.Blocker != "" && status.Storage.UsedBytes > store.MinRetentionBytes
	})
	// Retention plans once per second, and the status has no counter of its passes.
	time.Sleep(3 * time.Second)
	require.EqualValues(t, 1, findStoredLog(local.FetchStatus(placedSite+"-1"), "hq").FirstLocalPosition)

	server.SetFault(nil)
	local.WaitForStatus(placedSite+"-1", func(status api.Status) bool {
		return findStoredLog(status, "hq").FirstLocalPosition > 1 && status.Storage.UsedBytes < store.MinRetentionBytes
	})
}
