package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

func TestSalvageWithoutRaftStateAddsItsMirrorsToTheRestorePoint(t *testing.T) {
	for name, laterOwnCount := range map[string]int{"shorter own log": 0, "longer own log": 3000} {
		t.Run(name, func(t *testing.T) {
			local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3})
			hqNodes, origins := local.ListNodeNames("hq"), []string{"site-01", "site-02"}
			local.appendEvents("hq", 3000)
			local.appendEvents("site-01", 700)
			local.waitUntilArchived()
			local.waitUntilOwnLogIsArchived()
			local.Stop(hqNodes...)
			earlierArchive := t.TempDir()
			require.NoError(t, os.CopyFS(earlierArchive, os.DirFS(strings.TrimPrefix(local.url, "file://"))))
			local.Restart(hqNodes...)

			_, err := local.AddSite(t.Context())
			require.NoError(t, err)
			if laterOwnCount > 0 {
				local.appendEvents("hq", laterOwnCount)
			}
			expected := map[string][]string{}
			for _, origin := range origins {
				local.appendEvents(origin, 900)
				expected[origin] = listEventIDs(local.requireMirrored("hq", origin))
			}
			local.Cut(origins...)
			local.Stop(hqNodes...)
			survivor, path := local.Node("hq-1"), filepath.Join(t.TempDir(), "salvage")
			require.NoError(t, os.RemoveAll(filepath.Join(survivor.DataDirectory, "raft")))
			local.Restart(survivor.Name)
			local.WaitForStatus(survivor.Name, func(api.Status) bool { return true })
			result := harness.RunCommand(t, "backup", "--stale", "--no-discovery", "--endpoint", survivor.GRPCAddress, path)
			require.Zero(t, result.ExitCode, result.Stderr)

			local.Stop(survivor.Name)
			local.EditConfig(func(config *node.Config) { config.Archive.URL = "file://" + earlierArchive }, hqNodes...)
			local.replaceAllDisks("hq")
			require.True(t, local.runRestore("hq", path, "--yes", "--ignore-copies", "site-*").UsesArchive)
			for _, name := range hqNodes {
				merged := listEventIDs(local.replay(name, ""))
				for _, origin := range origins {
					require.GreaterOrEqual(t, len(local.replay(name, origin)), len(expected[origin]), "events of %s on %s", origin, name)
					require.Equal(t, expected[origin], listEventIDs(local.replay(name, origin))[:len(expected[origin])])
					require.Subset(t, merged, expected[origin])
				}
			}

			local.Heal(origins...)
			eventCount := len(local.replay("hq-1", "hq"))
			for _, origin := range origins {
				local.appendEvents(origin, 10)
				eventCount += len(local.requireMirrored("hq", origin))
			}
			require.GreaterOrEqual(t, len(local.replay("hq-1", "")), eventCount)
			local.WaitForStatus("hq-1", func(status api.Status) bool {
				return int(findStoredLog(status, "site-02").ArchivedPosition) > len(expected["site-02"])
			})
		})
	}
}

func TestLostSiteIsRestoredFromTheMirrorOfANodeWithoutRaftState(t *testing.T) {
	local, path := startRestoreFleet(t, 1), filepath.Join(t.TempDir(), "salvage")
	local.appendEvents("site-01", 700)
	expected := listEventIDs(local.requireMirrored("hq", "site-01"))
	survivor := local.Node("hq-1")
	local.WaitForStatus(survivor.Name, func(status api.Status) bool {
		return int(fleet.FindReadablePosition(status, "site-01")) >= len(expected)
	})
	local.Stop(local.ListNodeNames("hq")...)
	local.replaceAllDisks("site-01")
	require.NoError(t, os.RemoveAll(filepath.Join(survivor.DataDirectory, "raft")))
	local.Restart(survivor.Name)
	local.WaitForStatus(survivor.Name, func(api.Status) bool { return true })

	result := harness.RunCommand(t, "backup", "--stale", "--no-discovery", "--endpoint", survivor.GRPCAddress, "--realm", "site-01", path)
	require.Zero(t, result.ExitCode, result.Stderr)
	local.runRestore("site-01", path, "--yes", "--ignore-copies", "*")
	require.Equal(t, expected, listEventIDs(local.replay("site-01-1", "site-01"))[:len(expected)])
}
