package e2e

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
	"github.com/kolvana/realmlog/test/s3test"
)

func throttleRequest(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
	http.Error(writer, "<Error><Code>SlowDown</Code><Message>Reduce the request rate.</Message></Error>", http.StatusServiceUnavailable)
}

// newUnreliableStore throttles some requests, delays some, and loses the answers to others.
func newUnreliableStore() s3test.Fault {
	var requestCount atomic.Int64
	return func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		switch requestCount.Add(1) % 60 {
		case 0:
			throttleRequest(writer, request, forward)
		case 21:
			forward.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		case 43:
			time.Sleep(100 * time.Millisecond)
			fallthrough
		default:
			forward.ServeHTTP(writer, request)
		}
	}
}

func TestHeadquartersKeepsToItsBudgetWithAnUnreliableBucket(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	server.SetFault(newUnreliableStore())
	local := startBucketFleet(t, server, 3)
	local.writer.appendEvents(budgetEvents)
	leader := local.WaitForLeader("hq").Name
	local.Kill(leader)
	local.writer.appendEvents(budgetEvents / 3)
	local.waitUntilWithinBudget()
	local.Cut(placedSite)
	local.Wipe(leader)
	local.Restart(leader)
	local.requireAllReads()
	local.waitUntilWithinBudget()

	path := filepath.Join(t.TempDir(), "hq.backup")
	local.requireSuccess("hq", "backup", path)
	local.requireSuccess("hq", "verify", "--backup", path)
	local.requireSuccess("hq", "verify")
}

func TestPlacedMirrorIsReadFromTheArchiveAndFromPeers(t *testing.T) {
	local, _ := startDirectoryFleet(t, 5, placeEveryMirror)
	local.writer.appendEvents(2 * budgetEvents)
	local.waitUntilWithinBudget()
	local.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, placedSite).FirstLocalPosition > 1 })
	names := local.ListNodeNames("hq")
	local.Kill(names...)
	local.Wipe(names[:2]...)
	local.Restart(names...)
	local.writer.appendEvents(100)
	local.requireAllReads()
}

func TestNothingIsDeletedWhileTheArchiveIsUnreachable(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	local := startBucketFleet(t, server, 1)
	local.writer.appendEvents(budgetEvents)
	local.waitUntilWithinBudget()
	server.SetFault(throttleRequest)
	local.Kill("hq-1")
	local.Restart("hq-1")
	// After this commit the node has applied every release that it verified before the fault.
	newRecordingWriter(t, local.Fleet, "hq").appendEvents(1)
	before := findStoredLog(local.FetchStatus("hq-1"), placedSite)
	require.Greater(t, before.FirstLocalPosition, api.Position(1))

	// The events that the archive lacks exceed the budget by themselves.
	local.writer.appendEvents(budgetEvents + budgetEvents/8)
	end := local.WaitForMirror("hq", placedSite)
	status := local.WaitForStatus("hq-1", func(status api.Status) bool {
		return status.Storage.ArchiveError != "" && status.Storage.Blocker != "" && status.Storage.UsedBytes > store.MinRetentionBytes
	})
	kept := findStoredLog(status, placedSite)
	require.Equal(t, before.FirstLocalPosition, kept.FirstLocalPosition)
	require.LessOrEqual(t, kept.FirstLocalPosition, kept.ArchivedPosition+1)
	require.EqualValues(t, budgetEvents+1, kept.ArchivedPosition)
	require.Contains(t, local.requireSuccess("hq", "status"), "ALARM: hq-1 cannot write to the archive")
	position := kept.FirstLocalPosition - 1
	for stored, err := range api.ReplayEvents(t.Context(), local.NewClient("hq"), api.ReadEventsRequest{Realm: placedSite, After: api.Cursor(position), History: api.CurrentHistory}) {
		require.NoError(t, err)
		position++
		require.Equal(t, position, stored.Position)
	}
	require.Equal(t, end, position)
	page, err := newSingleAttemptClient(t, local.Fleet, "hq-1").ReadEvents(t.Context(), api.ReadEventsRequest{Realm: placedSite})
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), "read %d events of %+v", len(page.Events), kept)
	require.ErrorContains(t, err, "from the archive")

	server.SetFault(nil)
	local.waitUntilWithinBudget()
	local.requireAllReads()
}

func TestDamagedObjectsAreReportedAndNeverReplaceLocalEvents(t *testing.T) {
	local, directory := startDirectoryFleet(t, 1, nil)
	local.writer.appendEvents(budgetEvents / 8)
	local.waitUntilArchived()
	paths, random := listSegmentPaths(t, directory), rand.New(rand.NewPCG(1, 2))
	require.NoError(t, harness.FlipBits(random, paths[0]))
	require.NoError(t, harness.TruncateFile(random, paths[1]))
	require.NoError(t, os.Remove(paths[2]))
	result := local.RunCommand("hq", "verify")
	require.NotZero(t, result.ExitCode)
	for _, path := range paths[:3] {
		require.Contains(t, result.Stdout, filepath.Base(path))
	}

	local.writer.appendEvents(budgetEvents)
	local.waitUntilWithinBudget()
	local.requireSuccess("hq", "verify", "--archive", local.url)
	local.requireAllReads()

	local.Kill("hq-1")
	require.NoError(t, harness.TruncateFile(random, paths[0]))
	local.Restart("hq-1")
	local.WaitForReady("hq-1")
	local.requireFailure(filepath.Base(paths[0]), "hq", "verify", "--archive", local.url)
	_, err := newSingleAttemptClient(t, local.Fleet, "hq-1").ReadEvents(t.Context(), api.ReadEventsRequest{Realm: placedSite})
	require.ErrorContains(t, err, filepath.Base(paths[0]))
}

func TestOnlyElapsedTimeExpiresSegments(t *testing.T) {
	local, _ := startDirectoryFleet(t, 1, func(config *node.Config) {
		config.ClockStepDelay = time.Millisecond
		if config.Realm == "hq" {
			config.Retention.MaxAge = time.Hour
		}
	})
	const year = 365 * 24 * time.Hour
	local.writer.appendEvents(budgetEvents / 8)
	local.waitUntilArchived()
	// No linked realm may contradict the step.
	local.Cut(placedSite)
	local.Kill("hq-1")
	local.Restart("hq-1")
	local.appendEvents("hq", 1)
	local.SetClockOffset("hq-1", year)
	local.WaitForStatus("hq-1", func(status api.Status) bool { return time.Until(status.Clock.Time) > year/2 })
	// A status with a new archived position follows a pass of the retention loop.
	for range 2 {
		local.appendEvents("hq", 1)
		status := local.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, "hq").ArchivedPosition == status.Position })
		require.EqualValues(t, 1, findStoredLog(status, placedSite).FirstLocalPosition)
	}

	local.Kill("hq-1")
	local.EditConfig(func(config *node.Config) { config.Retention.MaxAge = time.Second }, "hq-1")
	local.Restart("hq-1")
	local.WaitForStatus("hq-1", func(api.Status) bool { return local.countMirroredBytes("hq-1") < store.MinRetentionBytes/16 })
	local.requireAllReads()
}

func TestForkOfAReleasedMirrorIsResolvedAndSurvivesARebuild(t *testing.T) {
	local, _ := startDirectoryFleet(t, 3, func(config *node.Config) { config.Retention.MaxAge = config.Archive.Interval })
	waitUntilReleased := func(name string) {
		local.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, name).FirstLocalPosition > 300 })
	}
	local.writer.appendEvents(200)
	path := filepath.Join(t.TempDir(), "site.backup")
	local.requireSuccess(placedSite, "backup", path)
	local.writer.appendEvents(200)
	local.waitUntilArchived()
	waitUntilReleased(placedSite)
	abandoned := formatEventLines(local.replay(placedSite+"-1", placedSite))
	local.replaceAllDisks(placedSite)
	local.runRestore(placedSite, path, "--yes", "--ignore-copies", "*")
	local.writer.appendEvents(300)
	local.WaitForStatus("hq-1", reportsFork)
	require.LessOrEqual(t, findStoredLog(local.FetchStatus(placedSite+"-1"), placedSite).ArchivedPosition, api.Position(201))

	local.requireSuccess("hq", "fork", "resolve", placedSite, "--yes")
	local.waitUntilArchived()
	waitUntilReleased(placedSite)
	local.Wipe("hq-2")
	local.Restart("hq-2")
	require.Len(t, local.requireMirrored("hq", placedSite), 502)
	require.Equal(t, abandoned, formatEventLines(local.replay("hq-2", placedSite+"-fork-1")))
	local.requireSuccess("hq", "verify")
}

func TestNewSiteMirrorsReleasedEventsThroughHeadquarters(t *testing.T) {
	local, _ := startDirectoryFleet(t, 1, func(config *node.Config) {
		config.Retention.MaxAge = config.Archive.Interval
		if config.Realm == "site-02" {
			config.Uplinks[0].Mirrors = []string{placedSite}
		}
	})
	local.writer.appendEvents(300)
	local.WaitForStatus("hq-1", func(status api.Status) bool { return findStoredLog(status, placedSite).FirstLocalPosition > 200 })
	_, err := local.AddSite(t.Context())
	require.NoError(t, err)
	local.writer.requireMirrored("site-02")
}
