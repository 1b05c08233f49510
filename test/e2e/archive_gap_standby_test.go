package e2e

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/test/harness"
)

func TestKnownIssueNewStandbyCopiesTheLogOfHeadquartersAfterAGap(t *testing.T) {
	t.Parallel()
	local := startArchiveFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, ArchiveURL: "file://" + t.TempDir(), HQExports: []string{"hq/"}})
	local.WaitForMirror("hq", placedSite)
	local.Cut(placedSite)
	local.deleteCurrentEvents("hq")
	local.replaceAllDisks(placedSite)
	directory, earlierArchive := strings.TrimPrefix(local.url, "file://"), filepath.Join(t.TempDir(), "archive")
	require.NoError(t, errors.Join(os.Rename(directory, earlierArchive), os.MkdirAll(directory, 0o700)))
	require.Contains(t, local.requireSuccess("hq", "archive", "repair", "--yes", "--declare-lost"), "of hq")
	end := local.FetchStatus("hq-1").Position
	local.Heal(placedSite)
	local.runRestore(placedSite, "--from-mirror", local.Node("hq-1").GRPCAddress, "--yes")

	var hasCopy bool
	standby := local.WaitForLeader(placedSite).Name
	harness.WaitUntil(t, func(context.Context) error {
		hasCopy = slices.ContainsFunc(local.FetchStatus(standby).Mirrors, func(mirror api.MirrorStatus) bool { return mirror.Position >= end })
		isFailing := slices.ContainsFunc(local.FetchStatus("hq-1").Mirrors[0].Health.Problems, func(problem api.HealthProblem) bool {
			return strings.Contains(problem.Message, event.LostMessage)
		})
		if hasCopy || isFailing {
			return nil
		}
		return errors.New("the standby has neither the log of hq nor a failed transfer")
	})
	knownissue.ExpectFailure(t, hasCopy, "a whole copy cannot have a gap")

	// The remedy is the earlier segments. The new archive stays, because hq may have deleted events that only it has.
	paths, err := fs.Glob(os.DirFS(earlierArchive), "hq/*/segments/*/*/*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o700))
		// Headquarters keeps writing to the same directories, and its objects must stay.
		if err := os.Link(filepath.Join(earlierArchive, path), filepath.Join(directory, path)); !errors.Is(err, fs.ErrExist) {
			require.NoError(t, err)
		}
	}
	local.requireSuccess("hq", "archive", "repair", "--yes")
	require.Empty(t, local.FetchStatus("hq-1").Storage.Gaps)
	local.WaitForMirror(placedSite, "hq")
}
