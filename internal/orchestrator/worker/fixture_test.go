package worker_test

import (
	"context"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/orchestrator"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
)

// fixture is a realm in this process whose worker starts real processes.
type fixture struct {
	*orchestrator.Orchestrator
	t     *testing.T
	ctx   context.Context
	store *buildtest.Store
	// directory is the $TEST_DIRECTORY of jobs.
	directory string
}

func newFixture(t *testing.T, leaseTimeout time.Duration) *fixture {
	return newFixtureWithCommitTimes(t, leaseTimeout, time.Now)
}

func newFixtureWithCommitTimes(t *testing.T, leaseTimeout time.Duration, readCommitTime func() time.Time) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), buildtest.Timeout)
	t.Cleanup(cancel)
	f := &fixture{t: t, ctx: ctx, store: buildtest.NewStore(t, "site", readCommitTime), directory: t.TempDir()}
	f.Orchestrator = orchestrator.New(orchestrator.Config{
		Store: f.store, Realm: "site", Now: time.Now, FS: vfs.NewMemory(), Directory: "/builds", LeaseTimeout: leaseTimeout,
		Leadership: func() (bool, <-chan struct{}) { return true, nil },
	})
	f.startTask(f.Run)
	return f
}

func (f *fixture) startTask(task func(context.Context) error) (cancel func(), wait func() error) {
	ctx, cancel := context.WithCancel(f.ctx)
	wait = sync.OnceValue(func() error { return task(ctx) })
	go func() { _ = wait() }()
	f.t.Cleanup(func() { _ = wait() })
	return cancel, wait
}

func (f *fixture) startWorker(name string) (cancel func(), wait func() error) {
	return f.startWorkerWithConfig(worker.Config{
		Store: f.store, Name: name, Slots: 2, Endpoint: "node:1", InheritedVariables: []string{"PASSED"},
		Secrets:       map[string]string{"DATABASE_PASSWORD": "hunter2"},
		WorkDirectory: filepath.Join(f.directory, "work"), OutputDirectory: filepath.Join(f.directory, "outputs-"+name),
	})
}

// startWorkerWithConfig starts a worker whose shutdown reports its runs also on a stalled host.
func (f *fixture) startWorkerWithConfig(config worker.Config) (cancel func(), wait func() error) {
	return f.startTask(func(ctx context.Context) error { return worker.Run(ctx, config.WithShutdownTimeout(time.Minute)) })
}

// startJob defines a job with one attempt for the partition site/NAME, and wants it with the ID name.
func (f *fixture) startJob(name, script string, changes ...func(*api.Job)) {
	job := buildtest.NewShellJob(name, script, f.directory)
	job.MaxAttempts = 1
	for _, change := range changes {
		change(&job)
	}
	_, err := f.ApplyJobs(f.ctx, api.ApplyJobsRequest{Jobs: []api.Job{job}})
	require.NoError(f.t, err)
	_, err = f.CreateWant(f.ctx, api.CreateWantRequest{ID: name, Partition: "site/" + name})
	require.NoError(f.t, err)
}

func setInputs(inputs ...string) func(*api.Job) { return func(job *api.Job) { job.Inputs = inputs } }

// awaitRun returns the run that ends the want name.
func (f *fixture) awaitRun(name string) api.Run {
	want, err := f.GetWant(f.ctx, api.GetRequest{ID: name, Wait: true})
	require.NoError(f.t, err)
	run, err := f.GetRun(f.ctx, api.GetRequest{ID: want.RunID})
	require.NoError(f.t, err, want.Message)
	return run
}

func (f *fixture) awaitOutput(name string) api.OutputContent {
	run := f.awaitRun(name)
	content, err := f.GetOutput(f.ctx, api.PartitionRequest{Partition: run.Partition})
	require.NoError(f.t, err, "%s: %s", run.Message, f.readLogs(run.ID))
	return content
}

func (f *fixture) readLogs(runID string) string {
	logs, err := f.GetRunLogs(f.ctx, api.RunLogsRequest{ID: runID})
	require.NoError(f.t, err)
	return string(logs.Data)
}

func (f *fixture) readRuns() buildtest.Runs { return buildtest.CheckHistory(f.t, f.store, "site") }

func (f *fixture) awaitOutcomes(expected ...string) buildtest.Runs {
	return buildtest.AwaitOutcomes(f.t, f.store, "site", expected...)
}
