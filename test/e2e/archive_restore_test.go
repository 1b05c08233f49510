package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
	"github.com/kolvana/realmlog/test/s3test"
)

// readSitePositions continues request to the end of the merged order.
func (f archiveFleet) readSitePositions(request *api.ReadEventsRequest) (positions []api.Position) {
	for reader, page := f.NewClient("hq"), (api.EventPage{}); !page.End; request.Advance(page) {
		var err error
		page, err = reader.ReadEvents(f.t.Context(), *request)
		require.NoError(f.t, err)
		for _, stored := range page.Events {
			positions = append(positions, stored.Position)
		}
	}
	return positions
}

func TestHeadquartersIsRestoredFromTheArchiveWithoutItsHistory(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	local := startBucketFleet(t, server, 3)
	order, err := local.NewClient("hq").Append(t.Context(), newNumberedAppend("hq/orders", 1))
	require.NoError(t, err)
	local.writer.appendEvents(budgetEvents / 2)
	local.waitUntilArchived()
	server.SetFault(throttleRequest)
	local.writer.appendEvents(100)
	local.WaitForMirror("hq", placedSite)
	consumer := api.ReadEventsRequest{Filter: api.Filter{Origins: []string{placedSite}}}
	received := local.readSitePositions(&consumer)

	local.replaceAllDisks("hq")
	server.SetFault(nil)
	local.writer.appendEvents(100)
	require.Contains(t, local.requireSuccess("hq", "restore", "--from-archive", local.url, "--dry-run"), "sites resend later events")
	local.runRestore("hq", "--from-archive", local.url, "--yes")
	local.requireAllReads()
	for _, name := range local.ListNodeNames("hq") {
		require.Less(t, local.countMirroredBytes(name), int64(store.MinRetentionBytes/8), name)
	}
	received = append(received, local.readSitePositions(&consumer)...)
	require.Len(t, received, budgetEvents/2+201)
	require.IsIncreasing(t, received)
	retried, err := local.NewClient("hq").Append(t.Context(), newNumberedAppend("hq/orders", 1))
	require.NoError(t, err)
	require.True(t, retried[0].Duplicate)
	require.Equal(t, order[0].Position, retried[0].Position)

	// The new history continues the catalog of the first.
	local.writer.appendEvents(budgetEvents / 8)
	local.waitUntilArchived()
	local.replaceAllDisks("hq")
	local.runRestore("hq", "--from-archive", local.url, "--yes")
	local.requireAllReads()
	local.requireSuccess("hq", "verify")
}

func TestRestoreOfAnOldBackupIsCompletedFromTheArchive(t *testing.T) {
	local, _ := startDirectoryFleet(t, 1, nil)
	local.writer.appendEvents(100)
	local.WaitForMirror("hq", placedSite)
	path := filepath.Join(t.TempDir(), "hq.backup")
	local.requireSuccess("hq", "backup", path)
	local.writer.appendEvents(budgetEvents / 8)
	local.waitUntilArchived()
	expected := local.replay("hq-1", placedSite)

	local.Wipe(placedSite + "-1")
	local.replaceAllDisks("hq")
	require.True(t, local.runRestore("hq", path, "--yes", "--ignore-copies", placedSite).UsesArchive)
	require.True(t, slices.EqualFunc(expected, local.replay("hq-1", placedSite), func(a, b api.Event) bool {
		return a.Position == b.Position && digestEvent(a.Stream, &a.NewEvent) == digestEvent(b.Stream, &b.NewEvent)
	}))
}

func TestSiteIsRestoredFromTheArchiveWhileHeadquartersIsDown(t *testing.T) {
	local, _ := startDirectoryFleet(t, 1, nil)
	local.writer.appendEvents(budgetEvents / 8)
	local.waitUntilArchived()
	local.Kill("hq-1")
	local.replaceAllDisks(placedSite)
	local.requireFailure("has no restore point", placedSite, "restore", "--from-archive", "file://"+t.TempDir(), "--yes")
	require.EqualValues(t, budgetEvents/8+1, local.runRestore(placedSite, "--from-archive", local.url, "--yes", "--ignore-copies", "hq").ParentPosition)
	local.Restart("hq-1")
	local.appendEvents(placedSite, 10)
	require.Len(t, local.requireMirrored("hq", placedSite), budgetEvents/8+12)
}

func TestTwoFleetsShareOneArchivePrefix(t *testing.T) {
	first, _ := startDirectoryFleet(t, 1, nil)
	first.writer.appendEvents(budgetEvents / 8)
	first.waitUntilArchived()
	history := first.replay("hq-1", "hq")[0].History
	first.Cut(placedSite)

	// A realm that is bootstrapped anew is another fleet with the same names.
	first.replaceAllDisks("hq")
	require.Zero(t, harness.RunCommand(t, "init", "--endpoint", first.Node("hq-1").GRPCAddress).ExitCode)
	other := newRecordingWriter(t, first.Fleet, "hq")
	other.newEvent = newIncompressibleEvent
	other.appendEvents(budgetEvents / 8)
	first.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, "hq").ArchivedPosition > budgetEvents/8 })
	first.requireSuccess("hq", "verify", "--archive", first.url)

	first.replaceAllDisks("hq")
	first.Heal(placedSite)
	first.requireFailure(history.String(), "hq", "restore", "--from-archive", first.url, "--yes")
	first.runRestore("hq", "--from-archive", first.url, "--history", history.String(), "--yes")
	first.requireAllReads()
}

func TestRetiredSiteStaysReadableAndIsNotAwaited(t *testing.T) {
	local, _ := startDirectoryFleet(t, 1, nil)
	local.writer.appendEvents(100)
	local.waitUntilArchived()
	local.Kill(placedSite + "-1")
	local.requireFailure("is not mirrored here", "hq", "retire", "site-99")
	local.requireSuccess("hq", "retire", placedSite)
	local.appendEvents("hq", 1)
	local.WaitForStatus("hq-1", func(status api.Status) bool {
		return len(status.Links) == 0 && findStoredLog(status, "hq").ArchivedPosition == status.Position
	})

	local.replaceAllDisks("hq")
	require.Empty(t, local.runRestore("hq", "--from-archive", local.url, "--yes").Copies)
	require.Len(t, local.replay("hq-1", placedSite), 101)
	require.True(t, local.FetchStatus("hq-1").Mirrors[0].Retired)
	local.requireSuccess("hq", "retire", placedSite, "--undo")
	require.Len(t, local.FetchStatus("hq-1").Links, 1)
}

func TestBackupOfHeadquartersReplacesALostArchive(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.deleteCurrentEvents("hq")
	expected := listEventIDs(local.replay("hq-1", "hq"))
	path := local.createBackup("hq")

	directory := t.TempDir()
	local.url = "file://" + directory
	require.NoError(t, os.WriteFile(filepath.Join(directory, "new-archive"), nil, 0o600))
	local.EditConfig(func(config *node.Config) { config.Archive.URL = local.url }, "hq-1")
	local.replaceAllDisks("hq")
	local.runRestore("hq", path, "--yes")
	local.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, "hq").FirstLocalPosition > 1 })
	require.True(t, slices.Equal(expected, listEventIDs(local.replay("hq-1", "hq"))[:len(expected)]))
	local.requireSuccess("hq", "verify", "--archive", local.url)
}
