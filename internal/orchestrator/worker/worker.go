// Package worker executes the runs that a realm's scheduler assigns to it.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/jobcode"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker/supervisor"
)

const (
	// defaultShutdownTimeout bounds how long a stopping worker tries to report its runs.
	defaultShutdownTimeout = 3 * time.Second
	// shutdownResultTimeout is the part of it in which the results of finished jobs are still read and stored.
	shutdownResultTimeout = time.Second
	storeRetryDelay       = 100 * time.Millisecond
)

// Config configures a worker.
type Config struct {
	// OnStart, unless it is nil, receives the first status of the realm.
	OnStart func(api.Status)
	Store   api.Store
	// Builds receives the renewals of the registration. If it is nil, the loss of an idle worker goes unnoticed.
	Builds api.Builds
	// Chunks stores directories, and files above api.MaxOutputBytes, from format version 3.
	Chunks api.OutputChunks
	// Name is unique in the realm. A later process with the same name replaces this one.
	// Empty selects a name that is derived from the host name, and changes if another process takes it.
	Name   string
	Slots  int
	Labels []string
	// Endpoint is the REALMLOG_ENDPOINT of jobs.
	Endpoint string
	// ListEndpoints, if set, replaces Endpoint with the current nodes.
	ListEndpoints func() []string
	// HTTPEndpoint is their REALMLOG_HTTP_ENDPOINT. The default is a serving node's address with HTTPScheme.
	HTTPEndpoint, HTTPScheme string
	// InheritedVariables names variables that every job inherits, beyond those that only describe the system.
	InheritedVariables []string
	// Secrets has, by variable name, the values that only the jobs that name them get. They are redacted in every log.
	Secrets map[string]string
	// WorkDirectory holds the files of live runs; the default is os.TempDir.
	WorkDirectory string
	// OutputDirectory has, by hash, the outputs above api.MaxOutputBytes that were written without Chunks.
	OutputDirectory string
	// StateDirectory, unless empty, keeps a derived name and the code of jobs across restarts.
	StateDirectory string

	// shutdownTimeout replaces defaultShutdownTimeout in tests.
	shutdownTimeout time.Duration
}

func (c Config) validate() error {
	return cmp.Or(model.ValidateCapacity(c.Slots, c.Labels), jobspec.ValidateName("worker name", c.Name))
}

// worker appends nothing while it is idle. It follows its two streams and renews its registration.
type worker struct {
	Config
	realm, nonce string
	// currentName starts as Name, and changes only if hasDerivedName is true.
	currentName    atomic.Pointer[string]
	hasDerivedName bool
	scratch        *supervisor.Scratch
	supervisor     *supervisor.Supervisor
	codeCache      jobcode.Cache
	status         atomic.Pointer[nodeStatus]
	// slots keeps a new job from overlapping a canceled one that is still being killed.
	slots *semaphore.Weighted
	// stopping is done once jobs are to be killed, storingResults shutdownResultTimeout later, and reporting shutdownTimeout later.
	stopping, storingResults, reporting context.Context
	stop                                context.CancelCauseFunc
	stopAnnouncement                    sync.Once
	// isLost is true from a WorkerLost event of this process until it has registered again.
	isLost bool

	// history is the api.HistoryID in which the worker has registered.
	history atomic.Uint64

	executions, renewals sync.WaitGroup
	// revokers has a context.CancelFunc for each run ID.
	revokers sync.Map
}

// Run executes runs until ctx is done. It then kills their jobs and returns the runs to the scheduler.
func Run(ctx context.Context, config Config) error {
	w := &worker{Config: config, nonce: model.GenerateNonce(), slots: semaphore.NewWeighted(int64(config.Slots))}
	if err := w.selectName(); err != nil {
		return err
	}
	if err := w.validate(); err != nil {
		return err
	}
	if err := w.startSupervisor(); err != nil {
		return err
	}
	defer w.scratch.Unlock()
	defer w.supervisor.Close()
	w.codeCache.Directory = filepath.Join(cmp.Or(w.StateDirectory, w.scratch.Path), "realmlog-code-cache")
	stopping, stop := context.WithCancelCause(ctx)
	reporting, stopReporting := context.WithCancel(context.WithoutCancel(ctx))
	defer stopReporting()
	storingResults, stopStoringResults := context.WithCancel(reporting)
	defer stopStoringResults()
	w.stopping, w.storingResults, w.reporting, w.stop = stopping, storingResults, reporting, stop
	go func() {
		<-w.supervisor.Done()
		stop(supervisor.ErrExited)
	}()

	stop(w.serveAssignments(stopping))
	defer time.AfterFunc(shutdownResultTimeout, stopStoringResults).Stop()
	defer time.AfterFunc(cmp.Or(w.shutdownTimeout, defaultShutdownTimeout), stopReporting).Stop()
	if w.realm != "" {
		w.announceStop()
	}
	w.executions.Wait()
	w.renewals.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(stopping)
}

func (w *worker) startSupervisor() error {
	parent, err := filepath.Abs(cmp.Or(w.WorkDirectory, os.TempDir()))
	if err == nil {
		w.scratch = supervisor.NewScratch(parent)
		err = w.scratch.Lock()
	}
	if err != nil {
		return fmt.Errorf("create the work directory: %w", err)
	}
	w.supervisor, err = supervisor.Start(w.scratch)
	if err != nil {
		defer w.scratch.Unlock()
		return errors.Join(err, os.RemoveAll(w.scratch.Path))
	}
	// Nothing waits for these, because a stalled mount or a process that is blocked on it would keep the worker from serving.
	go supervisor.RemoveAbandoned(parent)
	go removePartialOutputs(w.OutputDirectory)
	return nil
}

func (w *worker) serveAssignments(ctx context.Context) error {
	status, err := retryCall(ctx, func() (api.Status, error) { return api.ReadStatus(ctx, w.Store, api.StatusRequest{Brief: true}) })
	if err != nil {
		return err
	}
	w.realm = status.Realm
	if w.OnStart != nil {
		w.OnStart(status)
	}
	w.setStatus(status)
	if w.Builds != nil {
		w.renewals.Go(func() { w.renewRegistration(ctx) })
	}
	for {
		err := w.serveCurrentName(ctx)
		if errors.Is(err, errReplaced) && !w.hasDerivedName {
			w.finishRuns(ctx, err)
		}
		if !isNameConflict(err) || !w.hasDerivedName {
			return err
		}
		if err := w.deriveNewName(); err != nil {
			return err
		}
	}
}

// finishRuns waits for the runs of a replaced process. If it killed them, two machines with one name
// that are restarted after each exit would replace each other without ever completing a job.
func (w *worker) finishRuns(ctx context.Context, cause error) {
	slog.Warn("the worker takes no further runs, and exits once its runs have ended", "cause", cause)
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		w.executions.Wait()
		cancel()
	}()
	<-ctx.Done()
}

// serveCurrentName registers the process and follows its streams. The runs that it has started outlive the call.
func (w *worker) serveCurrentName(ctx context.Context) error {
	w.isLost = false
	// The end of the queue is read first, so that no assignment after the registration is missed.
	queue := api.ReadStreamRequest{Stream: model.KindQueue.Stream(w.realm, *w.currentName.Load()), Limit: 1}
	if page, err := retryCall(ctx, func() (api.StreamPage, error) { return w.Store.ReadStream(ctx, queue) }); err == nil {
		queue.From = new(page.LastVersion + 1)
	} else if api.CodeOf(err) != api.CodeNotFound {
		return err
	}
	registration, err := w.registerProcess(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return w.followStream(ctx, registration.Stream, registration.LastVersion+1, w.handleWorkerEvent)
	})
	group.Go(func() error { return w.followStream(ctx, queue.Stream, queue.ResolveFrom(), w.handleQueueEvent) })
	return group.Wait()
}

func (w *worker) followStream(ctx context.Context, stream string, from api.Version, handle func(context.Context, api.Event) error) error {
	for event, err := range api.SubscribeStream(ctx, w.Store, api.ReadStreamRequest{Stream: stream, From: new(from)}) {
		if err == nil {
			err = w.checkHistory(event.History)
		}
		if err == nil {
			err = handle(ctx, event)
		}
		if err != nil {
			return err
		}
	}
	return fmt.Errorf("stream %q is sealed; use another worker name", stream)
}

func (w *worker) handleQueueEvent(_ context.Context, event api.Event) error {
	switch assignment, err := model.Decode[model.Assignment](event); {
	case err != nil:
		model.ReportMalformed(event, err)
		return nil
	case event.Type == model.TypeAssignmentCreated:
		w.startExecution(assignment.RunID, event.Position)
	case event.Type == model.TypeAssignmentRevoked:
		if revoke, found := w.revokers.Load(assignment.RunID); found {
			revoke.(context.CancelFunc)()
		}
	}
	return nil
}

func (w *worker) startExecution(runID string, position api.Position) {
	ctx, revoke := context.WithCancel(w.reporting)
	if _, isRunning := w.revokers.LoadOrStore(runID, revoke); isRunning {
		revoke()
		return
	}
	w.executions.Go(func() {
		defer w.revokers.Delete(runID)
		defer revoke()
		run := &execution{worker: w, runID: runID, revoke: revoke}
		if err := run.executeRun(ctx, position); err != nil && ctx.Err() == nil {
			slog.Warn("the run's result was not recorded", "run", runID, "error", err)
		}
	})
}

func (w *worker) appendBatch(ctx context.Context, batch *model.Batch) ([]api.AppendResult, error) {
	return retryCall(ctx, func() ([]api.AppendResult, error) { return w.sendAppends(ctx, batch.Appends()) })
}

// retryCall repeats an idempotent call until the store gives a final answer or ctx is done.
func retryCall[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for attempt := 1; ; attempt++ {
		result, err := call()
		if !model.IsRetryable(err) || notify.Sleep(ctx, storeRetryDelay) != nil {
			return result, err
		}
		if attempt == 1 {
			slog.Warn("waiting for the store", "error", err)
		}
	}
}
