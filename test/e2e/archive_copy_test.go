package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestHeadquartersUploadsNothingToAnEarlierCopyInItsMountPoint(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	directory, earlierCopy := strings.TrimPrefix(local.url, "file://"), t.TempDir()
	local.waitUntilArchived()
	local.Stop("hq-1")
	require.NoError(t, os.CopyFS(earlierCopy, os.DirFS(directory)))
	local.Restart("hq-1")
	local.appendEvents(placedSite, 1)
	local.waitUntilArchived()
	local.Stop("hq-1")
	remount := local.unmountArchive()
	require.NoError(t, os.CopyFS(directory, os.DirFS(earlierCopy)))
	local.Restart("hq-1")

	local.appendEvents(placedSite, 1)
	end := local.WaitForMirror("hq", placedSite)
	status := local.WaitForStatus("hq-1", func(status api.Status) bool {
		return status.Storage.ArchiveError != "" || findStoredLog(status, placedSite).ArchivedPosition >= end
	})
	require.Contains(t, status.Storage.ArchiveError, "mount its filesystem")

	local.Stop("hq-1")
	remount()
	local.Restart("hq-1")
	local.waitUntilArchived()
}

func TestHeadquartersCompletesAReplicaThatHasOnlyTheManifestOfItsLatestEvents(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.appendEvents(placedSite, 700)
	local.waitUntilArchived()
	local.Stop("hq-1")
	paths, err := filepath.Glob(filepath.Join(strings.TrimPrefix(local.url, "file://"), "hq/*/temporary/*-"+placedSite+".0-*.events"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	local.Restart("hq-1")
	local.appendEvents(placedSite, 1)
	local.waitUntilArchived()
	expected := listEventIDs(local.replay("hq-1", placedSite))

	local.Cut(placedSite)
	local.replaceAllDisks("hq")
	local.runRestore("hq", "--from-archive", local.url, "--yes", "--ignore-copies", placedSite)
	require.Equal(t, expected, listEventIDs(local.replay("hq-1", placedSite)))
}
