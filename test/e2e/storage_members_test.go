package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestStorageNodesAnswerRequestsAndNeverCountAsVoters(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3, HQStorageNodes: 2}, SpareNodes: 1})
	added := local.Node("hq-4")
	local.Restart(added.Name)
	result := local.RunCommand(fleet.HQ, "member", "add", added.Name, "--storage",
		"--peer-address", added.PeerAddress, "--grpc-address", added.GRPCAddress, "--http-address", added.HTTPAddress)
	require.Zero(t, result.ExitCode, result.Stderr)
	added.IsStorage = true
	storageNames := []string{"hq-storage-1", "hq-storage-2", added.Name}
	local.Wipe(storageNames[0])
	local.Restart(storageNames[0])
	local.WaitForReady(storageNames...)

	site := newRecordingWriter(t, local, "site-01")
	site.appendEvents(1000)
	site.requireMirrored(fleet.HQ)
	for index, name := range storageNames {
		results, err := local.NewNodeClient(name).Append(t.Context(), newNumberedAppend("hq/inbox", index))
		require.NoError(t, err)
		require.EqualValues(t, index, results[0].LastVersion)
		local.WaitForStatus("hq-1", func(status api.Status) bool { return harness.ContainsMember(status.Members, local.Node(name).Member()) })
	}

	local.Kill(append(storageNames, "hq-3")...)
	local.WaitForLeader(fleet.HQ)
	_, err := local.NewClient(fleet.HQ).Append(t.Context(), newNumberedAppend("hq/inbox", -1))
	require.NoError(t, err, "two of three voters are a majority")
}
