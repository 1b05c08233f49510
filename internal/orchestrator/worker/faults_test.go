package worker_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
	"github.com/kolvana/realmlog/internal/orchestrator/worker/supervisor"
)

func TestRunWhoseFilesAreLostDoesNotSucceed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	for name, test := range map[string]struct{ script, message string }{
		// With -f, rm succeeds although the worker is deleting the directory of the previous run.
		"deleted":   {`exec > "$REALMLOG_OUTPUT"; rm -rf "${PWD%/*}"; echo lost`, "was deleted or replaced"},
		"recreated": {`exec > "$REALMLOG_OUTPUT"; rm -r "$PWD"; mkdir "$PWD"; echo lost`, "was deleted or replaced"},
		"dangling":  {`ln -s absent "$REALMLOG_OUTPUT"`, "symbolic link to absent"},
	} {
		f.startJob(name, test.script)
		run := f.awaitRun(name)
		require.Equal(t, model.ReasonInvalidResult, run.Reason, name)
		require.Contains(t, run.Message, test.message)
	}
}

// holdWriteLease makes every other open of path, also that of execve, block until release or the kernel's lease-break-time.
// isBlocking reports whether one is waiting.
func holdWriteLease(t *testing.T, path string) (isBlocking func() bool, release func()) {
	file, err := os.Open(path)
	require.NoError(t, err)
	// A child that another test has forked holds the descriptor of the file's writer until its execve.
	require.True(t, buildtest.PollUntil(func() bool {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		return err == nil
	}))
	release = func() { _ = file.Close() }
	t.Cleanup(release)
	return func() bool {
		state, _ := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
		return state != unix.F_WRLCK
	}, release
}

func TestBlockedExecveDelaysNoOtherJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	program := filepath.Join(f.directory, "program")
	require.NoError(t, os.WriteFile(program, []byte("#!/bin/sh\ntouch \"$TEST_DIRECTORY/launched\"\n"), 0o700))
	f.startJob("canceled", endlessTreeScript)
	tree := buildtest.AwaitProcessTree(t, f.directory, "canceled")
	isBlocking, release := holdWriteLease(t, program)
	f.startJob("blocked", "", func(job *api.Job) { job.Command = []string{program} })
	require.True(t, buildtest.PollUntil(isBlocking))

	_, err := f.CancelWant(f.ctx, api.CancelRequest{ID: "canceled"})
	require.NoError(t, err)
	tree.AwaitExit(t)
	require.Equal(t, []string{"live"}, f.readRuns().ForPartition("site/blocked").ListOutcomes())
	require.NoFileExists(t, filepath.Join(f.directory, "launched"))
	release()
	require.Equal(t, api.RunSucceeded, f.awaitRun("blocked").State)
}

func TestFailedExecveIsALaunchFailure(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	program := filepath.Join(f.directory, "program")
	require.NoError(t, os.WriteFile(program, []byte("#!/no/such/interpreter\n"), 0o700))
	f.startJob("a", "", func(job *api.Job) { job.Command = []string{program} })
	run := f.awaitRun("a")
	require.Equal(t, model.ReasonLaunchFailed, run.Reason)
	require.Contains(t, run.Message, "start "+program+": ")
}

func TestWorkerRemovesWhatADeadPredecessorLeft(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("live")
	f.startJob("a", buildtest.ProcessTreeScript+buildtest.AwaitReleaseScript)
	liveTree := buildtest.AwaitProcessTree(t, f.directory, "a")

	// The process ID is a tag prefix that no concurrent test uses.
	tagPrefix := os.Getpid()
	abandoned := filepath.Join(f.directory, "work", fmt.Sprintf("realmlog-runs-%d-1f", tagPrefix))
	partial := filepath.Join(f.directory, "outputs-w", "realmlog-partial-1")
	for _, path := range []string{filepath.Join(abandoned, "lock"), partial} {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("x"), 0o600))
	}
	survivor := exec.CommandContext(f.ctx, "sleep", "600")
	require.NoError(t, survivor.Start())
	require.NoError(t, unix.Prlimit(survivor.Process.Pid, unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: uint64(tagPrefix)<<32 + 1, Max: unix.RLIM_INFINITY}, nil))

	f.startWorker("w")
	require.ErrorContains(t, survivor.Wait(), "killed")
	require.NoError(t, f.ctx.Err())
	for _, path := range []string{abandoned, partial} {
		require.True(t, buildtest.PollUntil(func() bool {
			_, err := os.Stat(path)
			return os.IsNotExist(err)
		}), path)
	}
	require.Equal(t, len(liveTree), liveTree.CountAlive())
	buildtest.ReleaseJobs(t, f.directory)
	require.Equal(t, api.RunSucceeded, f.awaitRun("a").State)
}

func TestTimeoutEndsARunWhoseInputCopyIsBlocked(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	f.startJob("large", `head -c 16777217 /dev/zero > "$REALMLOG_OUTPUT"`)
	holdWriteLease(t, filepath.Join(f.directory, "outputs-w", filepath.Base(f.awaitOutput("large").URI)))
	f.startJob("a", "true", setInputs("large"), func(job *api.Job) { job.Timeout = api.Duration(time.Second) })
	run := f.awaitRun("a")
	require.Equal(t, model.ReasonTimeout, run.Reason)
	require.Contains(t, run.Message, "still copying")
}

func TestOutageDuringTheCopyOfInputsUsesNoAttempt(t *testing.T) {
	t.Parallel()
	checkOutageDuringTheCopyOfInputs(t, newFixture(t, 0))
}

func TestOutageDuringTheCopyOfInputsUsesNoAttemptAfterAStepBackOfTheClock(t *testing.T) {
	t.Parallel()
	// Commit times then keep their highest value.
	commitTime := time.Now()
	checkOutageDuringTheCopyOfInputs(t, newFixtureWithCommitTimes(t, 0, func() time.Time { return commitTime }))
}

func checkOutageDuringTheCopyOfInputs(t *testing.T, f *fixture) {
	f.startWorker("w")
	f.startJob("large", `head -c 16777217 /dev/zero > "$REALMLOG_OUTPUT"`)
	isBlocking, release := holdWriteLease(t, filepath.Join(f.directory, "outputs-w", filepath.Base(f.awaitOutput("large").URI)))
	const timeout = shortLeaseTimeout
	var outageEnd atomic.Pointer[time.Time]
	f.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
		if end := outageEnd.Load(); end != nil && time.Now().Before(*end) {
			return buildtest.RefuseAppends(appends, commit)
		} else if end != nil {
			release()
		} else if buildtest.HasEventType(appends, model.TypeRunStarted) && buildtest.PollUntil(isBlocking) {
			outageEnd.Store(new(time.Now().Add(timeout + time.Second)))
		}
		return commit()
	})
	f.startJob("a", "true", setInputs("large"), func(job *api.Job) { job.Timeout = api.Duration(timeout) })
	run := f.awaitRun("a")
	require.Equal(t, api.RunSucceeded, run.State, run.Message)
}

func TestRunWithoutATimeoutEndsIfItsInputIsBlocked(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortLeaseTimeout)
	f.startWorker("w")
	f.startJob("large", `head -c 16777217 /dev/zero > "$REALMLOG_OUTPUT"`)
	// Opening a FIFO blocks until it has a writer.
	path := filepath.Join(f.directory, "outputs-w", filepath.Base(f.awaitOutput("large").URI))
	require.NoError(t, os.Remove(path))
	require.NoError(t, unix.Mkfifo(path, 0o600))
	defer func() {
		writer, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, errors.Join(err, os.Remove(path), writer.Close()))
	}()
	f.startJob("a", "true", setInputs("large"))
	require.Contains(t, f.awaitRun("a").Message, "no progress")
}

func TestIdleWorkerKeepsADirectoryThatItHasRecreated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	f.startJob("cleaner", `rm -rf "${PWD%/*}"`)
	f.awaitRun("cleaner")
	f.startJob("a", `printf %s "$PWD" > "$REALMLOG_OUTPUT"`)
	directory := string(f.awaitOutput("a").Data)
	require.True(t, buildtest.PollUntil(func() bool {
		_, err := os.Stat(directory)
		return os.IsNotExist(err)
	}))
	supervisor.RemoveAbandoned(filepath.Join(f.directory, "work"))
	require.DirExists(t, filepath.Dir(directory))
}

func TestInputWhosePathIsADirectoryOfOthersHasAFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startWorker("w")
	hourly := buildtest.NewShellJob("day/{hour}", `echo hour > "$REALMLOG_OUTPUT"`, f.directory)
	hourly.Name = "hourly"
	_, err := f.ApplyJobs(f.ctx, api.ApplyJobsRequest{Jobs: []api.Job{hourly}})
	require.NoError(t, err)
	f.startJob("day", `echo day > "$REALMLOG_OUTPUT"`)
	f.startJob("report", `cd "$REALMLOG_INPUT_DIR/site"; cat day/@output day/01 > "$REALMLOG_OUTPUT"`, setInputs("day", "day/01"))
	require.Equal(t, "day\nhour\n", string(f.awaitOutput("report").Data))
}

// stallingStore answers no append that has an event of stalledType, and calls onStall.
type stallingStore struct {
	api.Store
	stalledType string
	onStall     func()
}

func (s stallingStore) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	if !buildtest.HasEventType(appends, s.stalledType) {
		return s.Store.Append(ctx, appends...)
	}
	s.onStall()
	<-ctx.Done()
	return nil, api.AsError(ctx.Err(), api.CodeOutcomeUnknown)
}

func (f *fixture) startStallingWorker(stalledType string, onStall func()) (cancel func(), wait func() error) {
	config := worker.Config{Store: stallingStore{f.store, stalledType, onStall}, Name: "stalling", Slots: 1, WorkDirectory: f.t.TempDir()}
	return f.startWorkerWithConfig(config)
}

func TestWorkerThatStopsDuringAnUploadReturnsTheRun(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	stalled := make(chan struct{})
	stop, wait := f.startStallingWorker(model.TypeOutputChunk, sync.OnceFunc(func() { close(stalled) }))
	f.startJob("a", `head -c 1000000 /dev/zero > "$REALMLOG_OUTPUT"`)
	<-stalled
	stop()
	require.NoError(t, wait())
	f.startWorker("second")
	f.awaitOutcomes(model.ReasonWorkerStopped, "succeeded")
}

func TestLeaseThatLapsesWhileTheStoreIsAvailableUsesAnAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortLeaseTimeout)
	f.startWorker("w")
	f.startJob("a", endlessTreeScript)
	buildtest.AwaitProcessTree(t, f.directory, "a")
	// One event replaces the scheduler's clock, which a loaded host slows down. It is too short for the scheduler to end the run.
	tick := model.NewBatch("site", "tick")
	tick.Add(model.ClockStream("site"), api.AnyVersion, model.TypeLeaseClockAdvanced, model.LeaseClockAdvanced{Elapsed: api.Duration(shortLeaseTimeout * 9 / 10)})
	tickAppends := tick.Appends()
	var hasReported atomic.Bool
	f.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
		switch {
		case hasReported.Load(), &appends[0] == &tickAppends[0]:
		case buildtest.HasEventType(appends, model.TypeRunHeartbeat):
			_, _ = f.store.Append(f.ctx, tickAppends...) // The repetitions are duplicates.
			fallthrough
		case buildtest.HasEventType(appends, model.TypeLeaseClockAdvanced):
			return buildtest.RefuseAppends(appends, commit)
		case slices.ContainsFunc(appends, func(part api.StreamAppend) bool { return len(part.Events) > 0 && part.Events[0].Seal }):
			hasReported.Store(true)
		}
		return commit()
	})
	run := f.awaitRun("a")
	require.Equal(t, model.ReasonLeaseExpired, run.Reason)
	require.Contains(t, run.Message, "could not renew")
	require.Len(t, f.readRuns(), 1)
}

func TestReplacedWorkerFinishesItsRuns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	_, wait := f.startWorker("w")
	f.startJob("a", buildtest.ProcessTreeScript+buildtest.AwaitReleaseScript)
	buildtest.AwaitProcessTree(t, f.directory, "a")
	f.startWorker("w")
	_, err := f.store.ReadStream(f.ctx, api.ReadStreamRequest{Stream: model.KindWorker.Stream("site", "w"), From: new(api.Version(1)), Wait: true})
	require.NoError(t, err)
	f.startJob("b", "true")
	f.awaitRun("b")
	buildtest.ReleaseJobs(t, f.directory)
	require.ErrorContains(t, wait(), "another process has registered")
	require.Equal(t, []string{"succeeded"}, f.readRuns().ForPartition("site/a").ListOutcomes())
}
