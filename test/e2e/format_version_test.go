package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/harness"
)

func waitForLinkFormat(local *harness.Fleet, nodeName, remoteRealm string, expected format.Version) {
	local.WaitForStatus(nodeName, func(status api.Status) bool {
		return fleet.FindLinkStatus(status, remoteRealm).FormatVersion == int(expected)
	})
}

func TestRealmRaisesItsFormatOnlyAfterTheLastNodeOfTheReleaseIsUpgraded(t *testing.T) {
	t.Parallel()
	release, current := harness.ReleaseBinary(t), harness.BuildBinary(t)
	local := restoreFleet{Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}, Executable: release}), t: t}
	local.ReplaceBinary(current, "site-01-1", "hq-1", "hq-2")
	local.WaitForFormat("site-01", format.Newest)
	local.appendEvents("hq", 100)

	// A mixed realm can rebuild a node of the release, and a node can return to the release.
	local.WaitForReady("hq-1", "hq-2")
	local.Wipe("hq-3")
	local.Restart("hq-3")
	local.WaitForReady("hq-3")
	local.ReplaceBinary(release, "hq-2")
	local.WaitForReady(local.ListNodeNames("hq")...)
	require.Equal(t, formatEventLines(local.replay("hq-1", "hq"))[:100], formatEventLines(local.replay("hq-2", "hq"))[:100])
	require.EqualValues(t, harness.ReleaseFormat, local.FetchStatus("hq-1").FormatVersion)
	waitForLinkFormat(local.Fleet, "site-01-1", "hq", harness.ReleaseFormat)
	require.Contains(t, local.requireSuccess("hq", "status"), "format version 4 waits for an upgrade or an answer of hq-2, hq-3")

	local.ReplaceBinary(current, "hq-2", "hq-3")
	local.WaitForFormat("hq", format.Newest)
	waitForLinkFormat(local.Fleet, "site-01-1", "hq", format.Newest)
	require.Contains(t, local.requireSuccess("hq", "status"), "format version 4\n")

	local.ReplaceBinary(release, "hq-3")
	harness.WaitUntil(t, func(context.Context) error {
		if local.Node("hq-3").CheckCrash() == nil {
			return errors.New("the release has not refused the upgraded data directory")
		}
		return nil
	})
	local.ReplaceBinary(current, "hq-3")
	local.WaitForReady("hq-3")
}

func TestRealmWithTheNewestFormatRefusesANodeOfTheRelease(t *testing.T) {
	t.Parallel()
	release, backupPath := harness.ReleaseBinary(t), filepath.Join(t.TempDir(), "hq.backup")
	local := restoreFleet{Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, SpareNodes: 1}), t: t}
	require.EqualValues(t, format.Newest, local.FetchStatus("hq-1").FormatVersion)

	const refusal = "one end requires format version 4, but the other supports at most version 3"
	local.ReplaceBinary(release, "hq-4")
	harness.WaitUntil(t, func(context.Context) error {
		if !strings.Contains(local.Node("hq-4").ReadLogExcerpt(100), refusal) {
			return errors.New("the node of the release has not logged the refusal")
		}
		return nil
	})
	err := local.NewClient("hq").AddMember(t.Context(), local.Node("hq-4").Member())
	require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err))
	require.ErrorContains(t, err, refusal)
	require.Len(t, local.FetchStatus("hq-1").Members, 3)

	local.requireSuccess("hq", "backup", backupPath)
	local.Kill("hq-4")
	local.Node("hq-3").SetExecutable(release)
	local.replaceAllDisks("hq")
	result := harness.RunCommand(t, "restore", "--endpoint", local.Node("hq-1").GRPCAddress, "--no-discovery", backupPath, "--yes")
	require.Contains(t, result.Stderr, "the backup has format version 4, but a member supports at most version 3")
}
