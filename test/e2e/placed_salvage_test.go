package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestOneNodeSalvagesItsPartOfAPlacedMirrorAndNamesTheRest(t *testing.T) {
	t.Parallel()
	local, writer := startPlacedFleet(t)
	holders, others := local.findCopyset(writer)
	local.WaitForMirror("hq", placedSite)
	expected := local.replay(holders[0], placedSite)
	// Only the WAL has the events after the last whole block.
	newRecordingWriter(t, local.Fleet, "hq").appendEvents(600)
	end := local.FetchStatus(local.WaitForLeader("hq").Name).Position
	local.waitForEachNode("hq", func(status api.Status) bool { return status.Position >= end })
	local.Cut(placedSite)
	local.Stop(local.ListNodeNames("hq")...)

	var partialPaths []string
	survivor := local.Node(others[0])
	for _, losesRaftState := range []bool{false, true} {
		if losesRaftState {
			require.NoError(t, os.RemoveAll(filepath.Join(survivor.DataDirectory, "raft")))
		}
		local.Restart(survivor.Name)
		local.WaitForStatus(survivor.Name, func(api.Status) bool { return true })
		path := filepath.Join(t.TempDir(), "salvage")
		result := harness.RunCommand(t, "backup", "--stale", "--no-discovery", "--endpoint", survivor.GRPCAddress, path)
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr, "lacks "+placedSite+" after position")
		require.NoFileExists(t, path)
		partialPaths, _ = filepath.Glob(path + "*")
		require.Len(t, partialPaths, 1)
		local.Stop(survivor.Name)
	}

	local.Wipe(local.ListNodeNames("hq")...)
	local.Restart(local.ListNodeNames("hq")...)
	local.runRestore("hq", partialPaths[0], "--yes", "--ignore-copies", "*")
	require.Less(t, len(local.replay(others[0], placedSite)), len(expected))
	local.Heal(placedSite)
	require.Len(t, local.requireMirrored("hq", placedSite), len(expected))
}
