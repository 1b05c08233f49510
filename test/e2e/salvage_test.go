package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

// copyArchive returns the URL of a copy of the archive, to which the one node of headquarters does not upload.
func (f archiveFleet) copyArchive() string {
	f.Kill("hq-1")
	directory := f.t.TempDir()
	require.NoError(f.t, os.CopyFS(directory, os.DirFS(strings.TrimPrefix(f.url, "file://"))))
	f.Restart("hq-1")
	return "file://" + directory
}

func (f archiveFleet) waitUntilOwnLogIsArchived() {
	end := f.FetchStatus(f.WaitForLeader("hq").Name).Position
	f.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, "hq").ArchivedPosition >= max(end, 1) })
}

func TestBackupOfTheOwnLogContinuesTheRestorePoint(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.waitUntilArchived()
	mirrored := listEventIDs(local.replay("hq-1", "site-01"))
	local.deleteCurrentEvents("hq")

	url := local.copyArchive()
	local.appendEvents("hq", 700)
	expected, path := listEventIDs(local.replay("hq-1", "hq")), filepath.Join(t.TempDir(), "hq.backup")
	local.requireSuccess("hq", "backup", "--stale", "--realm", "hq", path)

	local.Wipe("site-01-1")
	local.EditConfig(func(config *node.Config) { config.Archive.URL = url }, "hq-1")
	local.replaceAllDisks("hq")
	require.True(t, local.runRestore("hq", path, "--yes", "--ignore-copies", "site-01").UsesArchive)
	require.True(t, slices.Equal(expected, listEventIDs(local.replay("hq-1", "hq"))[:len(expected)]))
	require.Equal(t, mirrored, listEventIDs(local.replay("hq-1", "site-01"))[:len(mirrored)])
}

func TestFileIsRefusedIfTheArchiveHasALaterHistory(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.waitUntilOwnLogIsArchived()
	local.Wipe("site-01-1")
	url := local.copyArchive()
	local.appendEvents("hq", 1)
	path := local.createBackup("hq")

	local.EditConfig(func(config *node.Config) { config.Archive.URL = url }, "hq-1")
	local.replaceAllDisks("hq")
	local.runRestore("hq", "--from-archive", url, "--yes", "--ignore-copies", "*")
	local.appendEvents("hq", 10)
	local.waitUntilOwnLogIsArchived()

	local.replaceAllDisks("hq")
	local.requireFailure("does not continue", "hq", "restore", path, "--yes", "--ignore-copies", "site-01")
}

func TestForkWithinTheDeletedPartOfAFilteredCopyIsReported(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, "hq/sensor-")
	local.waitUntilArchived()
	path := local.createBackup("hq")
	writer := newRecordingWriter(t, local.Fleet, "hq")
	writer.newEvent = newIncompressibleEvent
	writer.appendEvents(budgetEvents + budgetEvents/8)
	harness.WaitUntil(t, func(context.Context) error {
		_, err := os.Stat(filepath.Join(local.Node("site-01-1").DataDirectory, "store", "mirrors", "hq.0", "00000000000000000001.seg"))
		if floor := findStoredLog(local.FetchStatus("site-01-1"), "hq").FirstLocalPosition; err == nil || floor <= 200 {
			return fmt.Errorf("the site has the first file of its copy, whose first local position is %d", floor)
		}
		return nil
	})
	// This empties the cache of blocks.
	local.Stop("site-01-1")
	local.Restart("site-01-1")

	local.replaceAllDisks("hq")
	local.runRestore("hq", path, "--yes", "--ignore-copies", "*")
	local.WaitForStatus("site-01-1", reportsFork)
	local.requireSuccess("site-01", "fork", "resolve", "hq", "--yes")
	local.appendEvents("hq", 1)
	local.WaitForMirror("site-01", "hq")
}

func TestBackupOfTheOwnLogContinuesItsRestorePointAfterARehearsal(t *testing.T) {
	t.Parallel()
	for name, rehearsedCount := range map[string]int{"shorter rehearsal": 1, "longer rehearsal": 1200} {
		t.Run(name, func(t *testing.T) {
			local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
			local.waitUntilArchived()
			mirrored := listEventIDs(local.replay("hq-1", "site-01"))
			history := local.replay("hq-1", "hq")[0].History
			local.Cut("site-01")
			rehearsal := archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})}, url: local.url}
			rehearsal.EditConfig(func(config *node.Config) { config.Archive.URL = local.url }, "hq-1")
			rehearsal.replaceAllDisks("hq")
			rehearsal.runRestore("hq", local.createBackup("hq"), "--yes", "--ignore-copies", "*")
			rehearsal.appendEvents("hq", rehearsedCount)
			rehearsal.waitUntilOwnLogIsArchived()
			rehearsal.Stop("hq-1")

			local.appendEvents("hq", 100)
			local.waitUntilOwnLogIsArchived()
			url := local.copyArchive()
			local.appendEvents("hq", 2000)
			expected, path := listEventIDs(local.replay("hq-1", "hq")), filepath.Join(t.TempDir(), "hq.backup")
			local.requireSuccess("hq", "backup", "--stale", "--realm", "hq", path)
			local.EditConfig(func(config *node.Config) { config.Archive.URL = url }, "hq-1")
			local.replaceAllDisks("hq")
			local.requireFailure("choose a history", "hq", "restore", path, "--yes", "--ignore-copies", "site-01")
			restored := local.runRestore("hq", path, "--yes", "--ignore-copies", "site-01", "--history", history.String())
			require.True(t, restored.UsesArchive)
			require.Equal(t, "hq", restored.Omitted[0].Name)
			require.True(t, slices.Equal(expected, listEventIDs(local.replay("hq-1", "hq"))[:len(expected)]))
			require.Equal(t, mirrored, listEventIDs(local.replay("hq-1", "site-01"))[:len(mirrored)])
		})
	}
}
