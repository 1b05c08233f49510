package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/node"
)

// listManifestPaths returns the manifests of all histories, each history's in their order.
func (f archiveFleet) listManifestPaths() []string {
	paths, err := filepath.Glob(filepath.Join(strings.TrimPrefix(f.url, "file://"), "hq", "*", "manifests", "0*"))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths)
	return paths
}

func parseManifestHistory(path string) string { return filepath.Base(filepath.Dir(filepath.Dir(path))) }

func TestDamagedManifestBlocksOnlyTheRestoresThatMayNeedIt(t *testing.T) {
	local, _ := startDirectoryFleet(t, 1, func(*node.Config) {})
	local.appendEvents(placedSite, 1)
	local.waitUntilArchived()
	local.replaceAllDisks("hq")
	damagedPath := slices.Max(local.listManifestPaths())
	local.runRestore("hq", "--from-archive", local.url, "--yes")
	// No site has the merged order.
	expected := local.replay("hq-1", "")
	local.appendEvents(placedSite, 1)
	local.waitUntilArchived()
	backupPath := filepath.Join(t.TempDir(), "hq.backup")
	local.requireSuccess("hq", "backup", backupPath)
	history := parseManifestHistory(slices.DeleteFunc(local.listManifestPaths(), func(path string) bool { return filepath.Dir(path) == filepath.Dir(damagedPath) })[0])
	require.NoError(t, os.WriteFile(damagedPath, []byte("damaged"), 0o600))

	local.replaceAllDisks("hq")
	local.requireFailure(history, "hq", "restore", "--from-archive", local.url, "--yes")
	local.requireFailure(filepath.Base(damagedPath), "hq", "restore", "--from-archive", local.url, "--history", parseManifestHistory(damagedPath), "--yes")
	local.runRestore("hq", "--from-archive", local.url, "--history", history, "--yes")
	local.requirePrefix("hq", "", expected)

	local.replaceAllDisks("hq")
	local.runRestore("hq", backupPath, "--yes")
	local.requirePrefix("hq", "", expected)
}
