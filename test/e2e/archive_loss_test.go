package e2e

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

// unmountArchive leaves an empty directory at the URL of the archive, and returns the function that undoes that.
func (f archiveFleet) unmountArchive() (remount func()) {
	directory, movedPath := strings.TrimPrefix(f.url, "file://"), filepath.Join(f.t.TempDir(), "archive")
	require.NoError(f.t, os.Rename(directory, movedPath))
	// An upload in progress can have created the directory again.
	require.NoError(f.t, os.MkdirAll(directory, 0o700))
	return func() {
		require.NoError(f.t, os.RemoveAll(directory))
		require.NoError(f.t, os.Rename(movedPath, directory))
	}
}

func (f archiveFleet) declareNewArchive() {
	require.NoError(f.t, os.WriteFile(filepath.Join(strings.TrimPrefix(f.url, "file://"), "new-archive"), nil, 0o600))
}

func TestSiteShipsItsDeletedEventsAgainAfterARollbackOfHeadquarters(t *testing.T) {
	t.Parallel()
	for name, arguments := range map[string][]string{"full backup": nil, "own log": {"--realm", "hq"}} {
		t.Run(name, func(t *testing.T) {
			local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
			local.WaitForMirror("hq", placedSite)
			path := filepath.Join(t.TempDir(), "hq.backup")
			local.requireSuccess("hq", append([]string{"backup", path}, arguments...)...)
			local.deleteCurrentEvents(placedSite)
			local.replaceAllDisks("hq")
			local.runRestore("hq", path, "--yes", "--ignore-copies", "*")
			local.appendEvents(placedSite, 1)
			local.WaitForMirror("hq", placedSite)
			local.requireIndexedReads("hq-1")
			require.Greater(t, len(local.replay("hq-1", placedSite)), budgetEvents)
		})
	}
}

func TestRestoredHeadquartersRefusesAnEmptyMountPoint(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.waitUntilArchived()
	path := filepath.Join(t.TempDir(), "hq.backup")
	local.requireSuccess("hq", "backup", path)
	local.requireSuccess("hq", "backup", "--realm", "hq", path+".own")
	local.Stop("hq-1")
	remount := local.unmountArchive()
	local.replaceAllDisks("hq")
	local.requireFailure("mount its filesystem", "hq", "restore", path+".own", "--yes")
	local.requireFailure("mount its filesystem", "hq", "restore", path, "--yes")
	local.runRestore("hq", path, "--yes", "--ignore-copies", "*")
	local.WaitForStatus("hq-1", func(status api.Status) bool {
		return strings.Contains(status.Storage.ArchiveError, "mount its filesystem")
	})

	local.Stop("hq-1")
	remount()
	local.Restart("hq-1")
	local.appendEvents(placedSite, 1)
	local.waitUntilArchived()
}

func TestHeadquartersFromItsOwnLogUploadsNothingToAnEmptyMountPoint(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.waitUntilArchived()
	path := filepath.Join(t.TempDir(), "hq.backup")
	local.requireSuccess("hq", "backup", "--realm", "hq", path)
	local.Stop("hq-1")
	remount := local.unmountArchive()
	local.replaceAllDisks("hq")
	local.runRestore("hq", path, "--yes", "--ignore-copies", "*")
	status := local.WaitForStatus("hq-1", func(status api.Status) bool {
		return status.Storage.ArchiveError != "" || findStoredLog(status, "hq").ArchivedPosition > 0
	})
	require.Contains(t, status.Storage.ArchiveError, "mount its filesystem")

	local.Stop("hq-1")
	remount()
	local.Restart("hq-1")
	local.appendEvents(placedSite, 1)
	local.waitUntilArchived()
}

func TestNewArchiveContinuesAfterTheEventsThatWereLostWithThePreviousOne(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.deleteCurrentEvents("hq")
	local.deleteCurrentEvents(placedSite)
	local.waitUntilWithinBudget()
	local.Stop("hq-1")
	local.unmountArchive()
	local.declareNewArchive()
	local.Restart("hq-1")

	firstKept := findStoredLog(local.WaitForStatus("hq-1", func(status api.Status) bool { return status.Ready }), placedSite).FirstLocalPosition
	local.deleteCurrentEvents(placedSite)
	local.waitUntilWithinBudget()
	end := local.WaitForMirror("hq", placedSite)
	requireKeptEvents := func() {
		position := firstKept - 1
		for stored, err := range api.ReplayEvents(t.Context(), local.NewClient("hq"), api.ReadEventsRequest{Realm: placedSite, After: api.Cursor(position), History: api.CurrentHistory}) {
			require.NoError(t, err)
			position++
			require.Equal(t, position, stored.Position)
		}
		require.GreaterOrEqual(t, position, end)
		_, err := newSingleAttemptClient(t, local.Fleet, "hq-1").ReadEvents(t.Context(), api.ReadEventsRequest{Realm: placedSite})
		require.ErrorContains(t, err, "from the archive")
	}
	requireKeptEvents()
	local.replaceAllDisks("hq")
	local.runRestore("hq", "--from-archive", local.url, "--yes")
	requireKeptEvents()
	local.appendEvents(placedSite, 1)
	local.waitUntilArchived()
}

func TestHealthNamesATransferThatALostArchiveBlocks(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.WaitForMirror(placedSite, "hq")
	local.Cut(placedSite)
	local.deleteCurrentEvents("hq")
	local.Stop("hq-1")
	remount := local.unmountArchive()
	local.Restart("hq-1")
	local.Heal(placedSite)
	hasState := func(state api.HealthState) func(api.Status) bool {
		return func(status api.Status) bool {
			return len(status.Mirrors) > 0 && status.Mirrors[0].Health.State == state
		}
	}
	problem := local.WaitForStatus("hq-1", hasState(api.HealthDegraded)).Mirrors[0].Health.Problems[0]
	require.Equal(t, "transfer_failing", problem.Kind)
	require.Contains(t, problem.Message, "from the archive")
	require.Contains(t, local.requireSuccess("hq", "status"), placedSite+" cannot copy the log of hq")

	local.Stop("hq-1")
	remount()
	local.Restart("hq-1")
	local.WaitForMirror(placedSite, "hq")
	local.WaitForStatus("hq-1", hasState(api.HealthHealthy))
}

func TestRealmWithoutMirrorsKeepsItsArchivedEventsInARestoreOfItsOwnLog(t *testing.T) {
	t.Parallel()
	url, path := "file://"+t.TempDir(), filepath.Join(t.TempDir(), "hq.backup")
	options := harness.Options{Shape: harness.Shape{HQNodes: 1}, ArchiveURL: url, ConfigureNode: func(config *node.Config) {
		config.Retention.MaxBytes = store.MinRetentionBytes
	}}
	local := archiveFleet{restoreFleet: restoreFleet{t: t, Fleet: harness.Start(t, options)}, url: url}
	local.deleteCurrentEvents("hq")
	expected := formatEventLines(local.replay("hq-1", "hq"))
	// No restore point gets the last event.
	local.Stop("hq-1")
	remount := local.unmountArchive()
	local.Restart("hq-1")
	local.appendEvents("hq", 1)
	local.requireSuccess("hq", "backup", "--realm", "hq", path)
	local.replaceAllDisks("hq")
	remount()

	require.True(t, local.runRestore("hq", path, "--yes").UsesArchive)
	restored := formatEventLines(local.replay("hq-1", "hq"))
	require.Greater(t, len(restored), len(expected)+1)
	require.Equal(t, expected, restored[:len(expected)])
	end := local.FetchStatus("hq-1").Position
	local.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, "hq").ArchivedPosition >= end })
}

func TestHeadquartersArchivesAgainAfterARestoreOfALogWithoutItsDeletedPrefix(t *testing.T) {
	t.Parallel()
	for name, isArchiveLost := range map[string]bool{"intact archive": false, "new archive": true} {
		t.Run(name, func(t *testing.T) {
			local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
			local.deleteCurrentEvents("hq")
			expected, path := formatEventLines(local.replay("hq-1", "hq")), filepath.Join(t.TempDir(), "hq.backup")
			local.requireSuccess("hq", "backup", "--realm", "hq", path)
			local.appendEvents("hq", 1)
			local.replaceAllDisks("hq")
			directory, lostArchive := strings.TrimPrefix(local.url, "file://"), t.TempDir()
			if isArchiveLost {
				require.NoError(t, os.CopyFS(lostArchive, os.DirFS(directory)))
				local.unmountArchive()
				local.declareNewArchive()
			}
			local.runRestore("hq", path, "--yes", "--ignore-copies", "*")
			local.deleteCurrentEvents("hq")
			results, err := local.NewClient("hq").Append(t.Context(), newNumberedAppend("hq/orders", 1))
			require.NoError(t, err)
			history := results[0].History.String()
			local.replaceAllDisks("hq")
			local.runRestore("hq", "--from-archive", local.url, "--history", history, "--yes", "--ignore-copies", "*")
			if isArchiveLost {
				_, err := newSingleAttemptClient(t, local.Fleet, "hq-1").ReadEvents(t.Context(), api.ReadEventsRequest{Realm: "hq"})
				require.ErrorContains(t, err, "from the archive")
				paths, err := fs.Glob(os.DirFS(lostArchive), "hq/*/segments")
				require.NoError(t, err)
				require.NoError(t, os.CopyFS(filepath.Join(directory, paths[0]), os.DirFS(filepath.Join(lostArchive, paths[0]))))
				harness.WaitUntil(t, func(ctx context.Context) error {
					_, err := local.NewClient("hq").ReadEvents(ctx, api.ReadEventsRequest{Realm: "hq"})
					return err
				})
			}
			require.Equal(t, expected, formatEventLines(local.replay("hq-1", "hq"))[:len(expected)])
		})
	}
}

func TestSiteThatIsInitializedAgainShipsAfterANewArchive(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.deleteCurrentEvents(placedSite)
	local.waitUntilWithinBudget()
	local.Stop("hq-1")
	local.unmountArchive()
	local.declareNewArchive()
	local.Restart("hq-1")
	local.replaceAllDisks(placedSite)
	local.requireSuccess(placedSite, "init")
	local.appendEvents(placedSite, 10)
	local.WaitForStatus("hq-1", reportsFork)
	local.requireSuccess("hq", "fork", "resolve", placedSite, "--yes")
	local.requireMirrored("hq", placedSite)
}
