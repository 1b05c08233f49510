package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

func TestBackupOfTheOwnLogContinuesTheRestorePoint(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.waitUntilArchived()
	mirrored := listEventIDs(local.replay("hq-1", "site-01"))
	local.deleteCurrentEvents("hq")

	// The restore gets the archive as it is now.
	local.Kill("hq-1")
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(strings.TrimPrefix(local.url, "file://"))))
	local.Restart("hq-1")
	local.appendEvents("hq", 700)
	expected, path := listEventIDs(local.replay("hq-1", "hq")), filepath.Join(t.TempDir(), "hq.backup")
	local.requireSuccess("hq", "backup", "--stale", "--realm", "hq", path)

	local.Wipe("site-01-1")
	local.EditConfig(func(config *node.Config) { config.Archive.URL = "file://" + directory }, "hq-1")
	local.replaceAllDisks("hq")
	require.True(t, local.runRestore("hq", path, "--yes", "--ignore-copies", "site-01").UsesArchive)
	require.True(t, slices.Equal(expected, listEventIDs(local.replay("hq-1", "hq"))[:len(expected)]))
	require.Equal(t, mirrored, listEventIDs(local.replay("hq-1", "site-01"))[:len(mirrored)])
}
