package e2e

import (
	"context"
	"errors"
	"fmt"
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

// runForEachRelease runs test in parallel with the binary and the highest format version of each supported release.
func runForEachRelease(t *testing.T, test func(t *testing.T, release string, releaseFormat format.Version)) {
	for version := format.V2; version <= harness.ReleaseFormat; version++ {
		t.Run(fmt.Sprintf("format%d", version), func(t *testing.T) {
			t.Parallel()
			test(t, harness.FindReleaseBinary(t, version), version)
		})
	}
}

func TestRealmRaisesItsFormatOnlyAfterTheLastNodeOfTheReleaseIsUpgraded(t *testing.T) {
	t.Parallel()
	runForEachRelease(t, checkFormatRaise)
}

func checkFormatRaise(t *testing.T, release string, releaseFormat format.Version) {
	current := harness.BuildBinary(t)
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
	require.EqualValues(t, releaseFormat, local.FetchStatus("hq-1").FormatVersion)
	waitForLinkFormat(local.Fleet, "site-01-1", "hq", releaseFormat)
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
	runForEachRelease(t, checkReleaseRefusal)
}

func checkReleaseRefusal(t *testing.T, release string, releaseFormat format.Version) {
	backupPath := filepath.Join(t.TempDir(), "hq.backup")
	local := restoreFleet{Fleet: harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, SpareNodes: 1}), t: t}
	require.EqualValues(t, format.Newest, local.FetchStatus("hq-1").FormatVersion)

	refusal := fmt.Sprintf("one end requires format version 4, but the other supports at most version %d", releaseFormat)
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
	require.Contains(t, result.Stderr, fmt.Sprintf("the backup has format version 4, but a member supports at most version %d", releaseFormat))
}
