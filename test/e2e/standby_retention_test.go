package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestRestoreFromAStandbyHasTheEventsThatHeadquartersHadDeleted(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	local := startArchiveFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, ArchiveURL: "file://" + directory, HQExports: []string{"hq/"}})
	order := newNumberedAppend("hq/orders", 1)
	_, err := appendUntilAnswered(t.Context(), local.NewClient("hq"), order)
	require.NoError(t, err)
	local.deleteCurrentEvents("hq")
	local.WaitForMirror(placedSite, "hq")

	local.Kill("hq-1")
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Mkdir(directory, 0o700))
	local.replaceAllDisks("hq")
	waitForLinkState(local.Fleet, placedSite+"-1", "hq", false)
	local.requireFailure("mount its filesystem", "hq", "restore", "--from-mirror", local.Node(placedSite+"-1").GRPCAddress, "--yes")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "new-archive"), nil, 0o600))
	local.runRestore("hq", "--from-mirror", local.Node(placedSite+"-1").GRPCAddress, "--yes")
	page := requireAnswer(t, local.NewClient("hq").ReadStream, api.ReadStreamRequest{Stream: order.Stream})
	require.Equal(t, order.Events[0].ID, page.Events[0].ID)
}
