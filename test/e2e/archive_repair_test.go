package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/harness"
)

// repairUntil repeats a repair until it has expectedExitCode and prints expectedText, because it asks no realm whose link is being replaced.
func (f archiveFleet) repairUntil(expectedExitCode int, expectedText string, flags ...string) (output string) {
	f.t.Helper()
	harness.WaitUntil(f.t, func(context.Context) error {
		result := f.RunCommand("hq", append([]string{"archive", "repair", "--yes"}, flags...)...)
		if output = result.Stdout + result.Stderr; result.ExitCode != expectedExitCode || !strings.Contains(output, expectedText) {
			return fmt.Errorf("expected exit code %d and %q: %+v", expectedExitCode, expectedText, result)
		}
		return nil
	})
	return output
}

func TestRepairRefillsALostArchiveFromTheSiteAndCommitsTheRestAsGaps(t *testing.T) {
	local, _ := startDirectoryFleet(t, 3, nil)
	local.writer.appendEvents(budgetEvents + budgetEvents/8)
	local.waitUntilWithinBudget()
	local.Cut(placedSite)
	// A release in progress could upload its segment to the empty directory, which would split the gap.
	local.Stop(local.ListNodeNames("hq")...)
	local.unmountArchive()
	local.Restart(local.ListNodeNames("hq")...)
	_, err := appendUntilAnswered(t.Context(), local.NewClient("hq"), newNumberedAppend("hq/orders", 1))
	require.NoError(t, err)
	var leader string
	harness.WaitUntil(t, func(context.Context) error {
		leader = local.WaitForLeader("hq").Name
		if storage := local.FetchStatus(leader).Storage; !strings.Contains(storage.ArchiveError, "archive repair") {
			return fmt.Errorf("leader %s does not ask for a repair: %+v", leader, storage)
		}
		return nil
	})
	local.waitUntilReleasedFilesAreDeleted()

	local.requireFailure("--declare-lost", "hq", "archive", "repair", "--yes")
	require.Empty(t, local.FetchStatus(leader).Storage.Gaps)
	require.Contains(t, local.requireSuccess("hq", "archive", "repair", "--yes", "--declare-lost"), "LOST: positions 1 to")
	gaps := local.WaitForStatus(leader, func(status api.Status) bool {
		return status.Storage.ArchiveError == "" && len(status.Storage.Gaps) > 0
	}).Storage.Gaps
	require.Len(t, gaps, 1)
	reader := local.NewNodeClient(leader)
	_, err = reader.ReadEvents(t.Context(), api.ReadEventsRequest{Realm: placedSite})
	require.Equal(t, api.CodeEventsLost, api.CodeOf(err), err)
	gaps[0].ResumeAfter = api.Cursor(gaps[0].Last)
	require.Equal(t, &gaps[0], api.AsError(err, "").Gap)
	for _, err := range api.ReplayEvents(t.Context(), local.NewClient("hq"), api.ReadEventsRequest{Realm: placedSite}) {
		require.Error(t, err)
		require.Equal(t, &gaps[0], api.AsError(err, "").Gap, err)
	}
	page := requireAnswer(t, reader.ReadEvents, api.ReadEventsRequest{Realm: placedSite, After: api.Cursor(gaps[0].Last), History: api.CurrentHistory})
	require.Equal(t, gaps[0].Last+1, page.Events[0].Position)

	local.Heal(placedSite)
	local.WaitForStatus(leader, func(status api.Status) bool { return len(status.Storage.Gaps) == 0 })
	local.requireAllReads()
	local.requireSuccess("hq", "verify", "--archive", local.url)
}

func TestSiteShipsAfterItsDeletedEventsWereLostWithHeadquartersAndItsArchive(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3})
	local.appendEvents(placedSite, 700)
	mirroredEnd := local.WaitForMirror("hq", placedSite)
	path := local.createBackup("hq")
	local.deleteCurrentEvents(placedSite)
	local.unmountArchive()
	local.replaceAllDisks("hq")
	local.runRestore("hq", path, "--yes", "--ignore-copies", "*")
	local.WaitForStatus(local.WaitForLeader("hq").Name, func(status api.Status) bool {
		return len(status.Mirrors) > 0 && slices.ContainsFunc(status.Mirrors[0].Health.Problems, func(problem api.HealthProblem) bool {
			return strings.Contains(problem.Message, "hq cannot copy the log of "+placedSite)
		})
	})

	local.repairUntil(1, "--declare-lost")
	local.repairUntil(0, "LOST: positions", "--declare-lost")
	gaps := local.FetchStatus(local.WaitForLeader("hq").Name).Storage.Gaps
	require.Len(t, gaps, 1)
	require.Greater(t, gaps[0].First, mirroredEnd)
	local.appendEvents(placedSite, 1)
	end := local.WaitForMirror("hq", placedSite)
	for _, realm := range []string{placedSite, ""} {
		request, last := api.ReadEventsRequest{Realm: realm, History: api.CurrentHistory}, api.Position(0)
		for last < end {
			page, err := local.NewClient("hq").ReadEvents(t.Context(), request)
			if request.After = page.Cursor; err != nil {
				require.Equal(t, api.CodeEventsLost, api.CodeOf(err), err)
				request.After = api.AsError(err, "").Gap.ResumeAfter
			}
			for _, stored := range page.Events {
				if strings.HasPrefix(stored.Stream, placedSite) {
					last = stored.Position
				}
			}
		}
	}
	local.deleteCurrentEvents(placedSite)
	local.requireSuccess("hq", "verify", "--archive", local.url)
}

func TestSiteReportsAGapAsEventsLost(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.deleteCurrentEvents(placedSite)
	local.waitUntilReleasedFilesAreDeleted()
	local.Stop("hq-1")
	local.unmountArchive()
	local.Restart("hq-1")
	local.appendEvents(placedSite, 1)
	local.WaitForMirror("hq", placedSite)
	require.Contains(t, local.requireSuccess("hq", "archive", "repair", "--yes", "--declare-lost"), "LOST: positions 1 to")

	reader, lost := local.NewNodeClient(placedSite+"-1"), local.FetchStatus("hq-1").Storage.Gaps[0]
	for _, realm := range []string{placedSite, ""} {
		_, err := reader.ReadEvents(t.Context(), api.ReadEventsRequest{Realm: realm})
		require.Equal(t, api.CodeEventsLost, api.CodeOf(err), err)
		gap := api.AsError(err, "").Gap
		require.Equal(t, api.Gap{Log: placedSite, First: 1, Last: min(gap.Last, lost.Last), ResumeAfter: gap.ResumeAfter}, *gap)
		page := requireAnswer(t, reader.ReadEvents, api.ReadEventsRequest{Realm: realm, After: gap.ResumeAfter, History: api.CurrentHistory})
		index := slices.IndexFunc(page.Events, func(stored api.Event) bool { return strings.HasPrefix(stored.Stream, placedSite) })
		require.Equal(t, gap.Last+1, page.Events[index].Position)
	}
}

func TestStandbyRefillsTheLogOfHeadquarters(t *testing.T) {
	t.Parallel()
	local := startArchiveFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, ArchiveURL: "file://" + t.TempDir(), HQExports: []string{"hq/"}})
	local.deleteCurrentEvents("hq")
	local.WaitForMirror(placedSite, "hq")
	expected := listEventIDs(local.replay("hq-1", "hq"))
	local.unmountArchive()
	require.NotContains(t, local.repairUntil(0, "uploaded "), "uploaded 0 ")
	local.Cut(placedSite)
	local.Stop("hq-1")
	local.Restart("hq-1")
	require.Equal(t, expected, listEventIDs(local.replay("hq-1", "hq"))[:len(expected)])
}

func TestNewSiteGetsExportsAfterAGapInTheLogOfHeadquarters(t *testing.T) {
	t.Parallel()
	local := startArchiveFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, ArchiveURL: "file://" + t.TempDir(), HQExports: []string{"hq/prices/"}})
	local.deleteCurrentEvents("hq")
	local.unmountArchive()
	require.Contains(t, local.requireSuccess("hq", "archive", "repair", "--yes", "--declare-lost"), "of hq")
	price := newNumberedAppend("hq/prices/today", 1)
	_, err := appendUntilAnswered(t.Context(), local.NewClient("hq"), price)
	require.NoError(t, err)

	local.replaceAllDisks(placedSite)
	local.runRestore(placedSite, "--from-mirror", local.Node("hq-1").GRPCAddress, "--yes")
	local.WaitForMirror(placedSite, "hq")
	page := requireAnswer(t, local.NewClient(placedSite).ReadStream, api.ReadStreamRequest{Stream: price.Stream})
	require.Equal(t, price.Events[0].ID, page.Events[0].ID)
}

func TestNewSiteBuildsAndGetsLaterEventsAfterAGapInItsExportsAndMessages(t *testing.T) {
	t.Parallel()
	local := startArchiveFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 1}, ArchiveURL: "file://" + t.TempDir(), HQExports: []string{"hq/prices/"}})
	hq := local.NewClient("hq")
	requireAnswer(t, hq.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{{Name: "plan", Partition: "plan/{day}", Command: []string{"true"}, Realms: []string{placedSite}}}})
	appendPriceAndBuild := func(day int) api.StreamAppend {
		price := newNumberedAppend("hq/prices/milk", day)
		_, err := appendUntilAnswered(t.Context(), hq, price)
		require.NoError(t, err)
		local.requireSuccess("hq", "want", "create", fmt.Sprintf("%s/plan/2026-01-%02d", placedSite, day), "--wait")
		return price
	}
	for day := 1; day <= 4; day++ {
		appendPriceAndBuild(day)
	}
	local.deleteCurrentEvents("hq")
	local.unmountArchive()
	require.Contains(t, local.requireSuccess("hq", "archive", "repair", "--yes", "--declare-lost"), "of hq")
	local.Stop(placedSite + "-worker-1")
	local.replaceAllDisks(placedSite)
	local.runRestore(placedSite, "--from-mirror", local.Node("hq-1").GRPCAddress, "--yes")
	local.Restart(placedSite + "-worker-1")
	price := appendPriceAndBuild(5)

	site := local.NewClient(placedSite)
	page := requireAnswer(t, site.ReadStream, api.ReadStreamRequest{Stream: price.Stream, Backward: true})
	require.Len(t, page.Events, 1)
	require.Equal(t, price.Events[0].ID, page.Events[0].ID)
	require.EqualValues(t, 4, page.Events[0].Version)
	_, err := site.ReadStream(t.Context(), api.ReadStreamRequest{Stream: price.Stream})
	require.Equal(t, api.CodeEventsLost, api.CodeOf(err), err)
	var replayErr error
	for stored, err := range api.ReplayEvents(t.Context(), site, api.ReadEventsRequest{Realm: "hq"}) {
		require.NotEqual(t, price.Stream, stored.Stream)
		replayErr = err
	}
	require.Equal(t, api.CodeEventsLost, api.CodeOf(replayErr), replayErr)
}

func TestSiteRestoredWithItsCopyGetsExportsAfterAGapInTheLogOfHeadquarters(t *testing.T) {
	t.Parallel()
	local := startArchiveFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, ArchiveURL: "file://" + t.TempDir(), HQExports: []string{"hq/prices/"}})
	job := api.Job{Name: "plan", Partition: "plan/{site}/{day}", Command: []string{"true"}, Realms: []string{placedSite}}
	requireAnswer(t, local.NewClient("hq").ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{job}})
	local.WaitForMirror(placedSite, "hq")
	local.deleteCurrentEvents("hq")
	local.WaitForMirror(placedSite, "hq")
	path := local.createBackup(placedSite)
	local.unmountArchive()
	require.Contains(t, local.requireSuccess("hq", "archive", "repair", "--yes", "--declare-lost"), "of hq")
	price := newNumberedAppend("hq/prices/today", 1)
	_, err := appendUntilAnswered(t.Context(), local.NewClient("hq"), price)
	require.NoError(t, err)

	local.replaceAllDisks(placedSite)
	local.runRestore(placedSite, path, "--yes")
	local.WaitForMirror(placedSite, "hq")
	page := requireAnswer(t, local.NewClient(placedSite).ReadStream, api.ReadStreamRequest{Stream: price.Stream})
	require.Equal(t, price.Events[0].ID, page.Events[0].ID)
	require.NotEmpty(t, requireAnswer(t, local.NewClient(placedSite).ReadStream, api.ReadStreamRequest{Stream: "hq/build/job/plan"}).Events)
}

func TestArchiveOfTheReleaseGetsAnIDAndItsLossBecomesAGap(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	local := startArchiveFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, ArchiveURL: "file://" + directory, Executable: harness.FindReleaseBinary(t, format.V2)})
	local.writer.appendEvents(budgetEvents + budgetEvents/8)
	local.waitUntilWithinBudget()
	local.Stop("hq-1")
	local.unmountArchive()
	local.declareNewArchive()
	local.Restart("hq-1")
	local.writer.appendEvents(10)
	local.waitUntilArchived()
	require.NoError(t, os.Remove(filepath.Join(directory, "new-archive")))

	local.Cut(placedSite)
	local.ReplaceBinary(harness.BuildBinary(t), "hq-1")
	local.WaitForStatus("hq-1", func(status api.Status) bool { return len(status.Storage.Gaps) > 0 })
	idPaths, err := filepath.Glob(filepath.Join(directory, "hq", "archive-*"))
	require.NoError(t, err)
	require.Len(t, idPaths, 1)

	// The site still runs the release.
	local.Heal(placedSite)
	local.WaitForStatus("hq-1", func(status api.Status) bool { return len(status.Storage.Gaps) == 0 })
	local.requireAllReads()
}

// stallCatalogs replaces each catalog page of the site with a named pipe, whose reads block like those of a stalled network filesystem.
func stallCatalogs(t *testing.T, directory string) (resume func()) {
	paths := listSegmentPaths(t, directory)
	for _, path := range paths {
		require.NoError(t, os.Rename(path+".catalog", filepath.Join(filepath.Dir(path), "."+filepath.Base(path))))
		require.NoError(t, syscall.Mkfifo(path+".catalog", 0o600))
	}
	return func() {
		for _, path := range paths {
			require.NoError(t, os.Rename(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)), path+".catalog"))
		}
	}
}

func TestStalledUploadOfAMirrorIsReportedAndDelaysNoOwnEvent(t *testing.T) {
	local, directory := startDirectoryFleet(t, 1, nil)
	local.writer.appendEvents(budgetEvents + budgetEvents/8)
	local.waitUntilWithinBudget()
	local.Stop("hq-1")
	resume := stallCatalogs(t, directory)
	local.Restart("hq-1")
	order := newNumberedAppend("hq/orders", 1)
	results, err := appendUntilAnswered(t.Context(), local.NewClient("hq"), order)
	require.NoError(t, err)

	_, err = newSingleAttemptClient(t, local.Fleet, "hq-1").ReadEvents(t.Context(), api.ReadEventsRequest{Realm: placedSite})
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), err)
	storage := local.WaitForStatus("hq-1", func(status api.Status) bool { return status.Storage.ArchiveError != "" }).Storage
	require.Contains(t, storage.ArchiveError, "the filesystem has not answered")
	require.Less(t, findStoredLog(local.FetchStatus("hq-1"), "hq").ArchivedPosition, results[0].Position)
	harness.WaitUntil(t, func(context.Context) error {
		if storage = local.FetchStatus("hq-1").Storage; storage.RestorePointAgeSeconds > storage.MirrorsArchiveAgeSeconds/2 {
			return os.ErrDeadlineExceeded
		}
		return nil
	})
	local.Stop("hq-1")

	resume()
	local.Cut(placedSite)
	local.replaceAllDisks("hq")
	local.runRestore("hq", "--from-archive", local.url, "--yes", "--ignore-copies", placedSite)
	page := requireAnswer(t, local.NewClient("hq").ReadStream, api.ReadStreamRequest{Stream: order.Stream})
	require.Equal(t, order.Events[0].ID, page.Events[0].ID)
}

func TestRepairFindsADamagedSegmentAndLosesOnlyItsDamagedBlock(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	local.deleteCurrentEvents(placedSite)
	local.waitUntilReleasedFilesAreDeleted()
	local.Cut(placedSite)
	paths, err := filepath.Glob(filepath.Join(strings.TrimPrefix(local.url, "file://"), "hq/*/segments/*/*/*-"+placedSite+".0-1-*.events"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[100] ^= 0xff
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))

	local.requireFailure("--declare-lost", "hq", "archive", "repair", "--yes")
	local.requireSuccess("hq", "archive", "repair", "--yes", "--declare-lost")
	gaps := local.FetchStatus("hq-1").Storage.Gaps
	require.Len(t, gaps, 1)
	require.EqualValues(t, 1, gaps[0].First)
	require.LessOrEqual(t, gaps[0].Last, api.Position(512))
	local.requireSuccess("hq", "verify", "--archive", local.url)
}
