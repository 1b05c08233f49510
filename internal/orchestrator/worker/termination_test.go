package worker_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker/supervisor"
)

const (
	endlessTreeScript = "echo started" + buildtest.ProcessTreeScript + "wait"
	// A job must start within shortLeaseTimeout, also on a host that stalls for several seconds.
	shortLeaseTimeout = 12 * time.Second
)

func TestCancelKillsTheJobsProcessesAndNoOthers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	f.startJob("canceled", endlessTreeScript)
	f.startJob("other", buildtest.ProcessTreeScript+buildtest.AwaitReleaseScript)
	canceled, other := buildtest.AwaitProcessTree(t, f.directory, "canceled"), buildtest.AwaitProcessTree(t, f.directory, "other")
	f.startJob("next", "true")
	_, err := f.CancelWant(f.ctx, api.CancelRequest{ID: "canceled"})
	require.NoError(t, err)
	f.awaitRun("next")
	require.Zero(t, canceled.CountAlive(), "the slot was reused before the canceled job had ended")
	require.Equal(t, len(other), other.CountAlive())
	require.True(t, buildtest.PollUntil(func() bool { return f.readLogs(f.readRuns().ForPartition("site/canceled")[0].ID) == "started\n" }))

	buildtest.ReleaseJobs(t, f.directory)
	require.Equal(t, api.RunSucceeded, f.awaitRun("other").State)
	require.Zero(t, other.CountAlive(), "a process outlived a successful job")
}

func TestTimeoutKillsTheJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	f.startJob("a", endlessTreeScript, func(job *api.Job) { job.Timeout = api.Duration(shortLeaseTimeout) })
	tree := buildtest.AwaitProcessTree(t, f.directory, "a")
	require.Equal(t, model.ReasonTimeout, f.awaitRun("a").Reason)
	require.Zero(t, tree.CountAlive())
}

func TestStoppedWorkerReturnsItsRunWithoutConsumingAnAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	stop, wait := f.startWorker("first")
	f.startJob("a", buildtest.ProcessTreeScript+buildtest.AwaitReleaseScript)
	tree := buildtest.AwaitProcessTree(t, f.directory, "a")
	stop()
	require.NoError(t, wait())
	require.Zero(t, tree.CountAlive())
	buildtest.ReleaseJobs(t, f.directory)
	f.startWorker("second")
	f.awaitOutcomes(model.ReasonWorkerStopped, "succeeded")
}

func TestWorkerEndsWhenAnotherProcessTakesItsName(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	_, wait := f.startWorker("w")
	f.startJob("a", "true")
	f.awaitRun("a")
	f.startWorker("w")
	require.ErrorContains(t, wait(), "another process has registered")
	f.startJob("b", "true")
	require.Equal(t, api.RunSucceeded, f.awaitRun("b").State)
}

func TestDeathOfTheSupervisorKillsTheJobAndEndsTheWorker(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	_, wait := f.startWorker("w")
	f.startJob("a", `printf $PPID > "$TEST_DIRECTORY/supervisor"; `+endlessTreeScript)
	tree := buildtest.AwaitProcessTree(t, f.directory, "a")
	text, err := os.ReadFile(filepath.Join(f.directory, "supervisor"))
	require.NoError(t, err)
	pid, err := strconv.Atoi(string(text))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	require.ErrorIs(t, wait(), supervisor.ErrExited)
	require.Zero(t, tree.CountAlive())
}

func TestJobIsKilledWhenItsLeaseCannotBeRenewedAndAFinishedResultIsKept(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortLeaseTimeout)
	f.startWorker("w")
	f.startJob("endless", `[ ! -e "$TEST_DIRECTORY/release" ] || exit 0; `+endlessTreeScript)
	f.startJob("finishing", buildtest.ProcessTreeScript+buildtest.AwaitReleaseScript+`echo kept > "$REALMLOG_OUTPUT"`)
	endless, finishing := buildtest.AwaitProcessTree(t, f.directory, "endless"), buildtest.AwaitProcessTree(t, f.directory, "finishing")
	f.store.Intercept(buildtest.RefuseAppends)
	buildtest.ReleaseJobs(t, f.directory)
	finishing.AwaitExit(t)
	endless.AwaitExit(t)
	require.Equal(t, []string{"live", "live"}, f.readRuns().ListOutcomes())

	f.store.Intercept(nil)
	require.Equal(t, "kept\n", string(f.awaitOutput("finishing").Data))
	f.awaitRun("endless")
	require.Equal(t, []string{model.ReasonStoreUnavailable, "succeeded"}, f.readRuns().ForPartition("site/endless").ListOutcomes(), "the outage used the only attempt")
}

func TestJobIsNotLaunchedIfItsStartIsAcknowledgedAfterTheExpiry(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortLeaseTimeout)
	var hasExpired, hasAcknowledged, hasMetSeal atomic.Bool
	f.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
		hasType := func(eventType string) func(api.StreamAppend) bool {
			return func(part api.StreamAppend) bool { return len(part.Events) > 0 && part.Events[0].Type == eventType }
		}
		// The worker must not depend on hearing of the expiry.
		if index := slices.IndexFunc(appends, hasType(model.TypeAssignmentRevoked)); index >= 0 {
			appends[index].Events[0].Type = "Lost"
			defer hasExpired.Store(true)
		}
		results, err := commit()
		if slices.ContainsFunc(appends, hasType(model.TypeRunStarted)) {
			if !hasExpired.Load() {
				return nil, api.Errorf(api.CodeOutcomeUnknown, "injected")
			}
			hasAcknowledged.Store(err == nil)
		}
		hasMetSeal.CompareAndSwap(false, api.CodeOf(err) == api.CodeStreamSealed)
		return results, err
	})
	stop, wait := f.startWorker("w")
	f.startJob("a", `touch "$TEST_DIRECTORY/launched"`)
	require.Equal(t, model.ReasonLeaseExpired, f.awaitRun("a").Reason)
	require.True(t, buildtest.PollUntil(func() bool { return hasAcknowledged.Load() && hasMetSeal.Load() }))

	f.startJob("b", "true")
	require.Equal(t, api.RunSucceeded, f.awaitRun("b").State, "a worker that was declared lost registers again")
	stop()
	require.NoError(t, wait())
	require.NoFileExists(t, filepath.Join(f.directory, "launched"))
}
