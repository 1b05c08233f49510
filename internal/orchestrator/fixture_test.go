package orchestrator

import (
	"context"
	"flag"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
)

// testRealm is a realm of one node in virtual time, whose workers start no process.
type testRealm struct {
	*Orchestrator
	t        *testing.T
	store    *buildtest.Store
	settings Config
	stopNode func()
	behavior atomic.Pointer[jobBehavior]
}

// jobBehavior returns how long a job takes and how it ends.
type jobBehavior func(run *model.RunScheduled) (time.Duration, model.RunOutcome)

var hasRemoteMirrors = flag.Bool("remote-mirrors", false, "read every mirror in the background, as if a peer stored it")

var success = model.RunOutcome{State: api.RunSucceeded}

func runInVirtualTime(t *testing.T, test func(t *testing.T, site *testRealm)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, startRealm(t, "site")) })
}

// startTask runs task until the test ends or stop is called.
func startTask(t *testing.T, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	t.Cleanup(group.Wait)
	return func() {
		cancel()
		group.Wait()
	}
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func startRealm(t *testing.T, name string) *testRealm {
	r := &testRealm{t: t, store: buildtest.NewStore(t, name, time.Now)}
	r.settings = Config{
		Store: r.store, Realm: name, Node: name + "-1", Now: time.Now, FS: vfs.NewMemory(), Directory: "/builds", TrustedRealms: []string{"hq"},
		Leadership: func() (bool, <-chan struct{}) { return true, nil },
	}
	r.settings.ReadView = func() StoreView { return r.store.View() }
	if *hasRemoteMirrors {
		r.settings.ReadView = r.readRemoteView
	}
	r.setJobDuration(time.Second)
	t.Cleanup(func() { r.readRuns() })
	r.startNode()
	return r
}

func (r *testRealm) readRemoteView() StoreView { return buildtest.RemoteView{View: r.store.View()} }

func (r *testRealm) startNode() {
	node := New(r.settings)
	r.Orchestrator, r.stopNode = node, startTask(r.t, func(ctx context.Context) { require.NoError(r.t, node.Run(ctx)) })
}

func (r *testRealm) restartNode() {
	r.stopNode()
	r.startNode()
}

// linkRealms makes two realms mirror each other while the result is true.
func linkRealms(first, second *testRealm) (isUp *atomic.Bool) {
	isUp = new(atomic.Bool)
	isUp.Store(true)
	first.mirrorRealm(second, true, isUp)
	second.mirrorRealm(first, true, isUp)
	return isUp
}

func (r *testRealm) mirrorRealm(origin *testRealm, hasDirectLink bool, isUp *atomic.Bool) {
	r.store.AddMirror(origin.store.Realm, hasDirectLink)
	startTask(r.t, func(ctx context.Context) {
		for notify.Sleep(ctx, 200*time.Millisecond) == nil {
			if isUp == nil || isUp.Load() {
				r.store.UpdateMirror(r.t, origin.store)
			}
		}
	})
}

func (r *testRealm) setBehavior(behavior jobBehavior) { r.behavior.Store(&behavior) }

func (r *testRealm) setJobDuration(duration time.Duration) {
	r.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) { return duration, success })
}

// startWorker returns the function that destroys the worker without notice.
func (r *testRealm) startWorker(name string, slots int, labels ...string) (destroy func()) {
	process := model.WorkerProcess{Nonce: model.GenerateNonce()}
	batch := model.NewBatch(r.store.Realm, process.Nonce)
	batch.AddWorkerEvent(name, model.TypeWorkerRegistered, model.WorkerRegistered{WorkerProcess: process, Slots: slots, Labels: labels, FormatVersion: format.Newest})
	batch.Require(model.KindQueue.Stream(r.store.Realm, name), api.AnyVersion)
	results, err := r.store.Append(r.t.Context(), batch.Appends()...)
	require.NoError(r.t, err)
	return startTask(r.t, func(ctx context.Context) {
		var runs sync.WaitGroup
		defer runs.Wait()
		revokers := make(map[string]context.CancelFunc)
		for event, err := range api.SubscribeStream(ctx, r.store, api.ReadStreamRequest{Stream: results[1].Stream, From: new(results[1].LastVersion + 1)}) {
			if assignment, _ := model.Decode[model.Assignment](event); err == nil && event.Type == model.TypeAssignmentCreated {
				runContext, revoke := context.WithCancel(ctx)
				revokers[assignment.RunID] = revoke
				runs.Go(func() {
					r.simulateRun(runContext, assignment.RunID, process.Nonce)
					if ctx.Err() == nil {
						_, _ = r.store.Append(ctx, model.NewExitConfirmation(assignment.RunID, process.Nonce).Appends()...)
					}
				})
			} else if revoke := revokers[assignment.RunID]; revoke != nil {
				revoke()
			}
		}
	})
}

func (r *testRealm) simulateRun(ctx context.Context, runID, nonce string) {
	page, err := r.store.ReadStream(ctx, api.ReadStreamRequest{Stream: model.KindRun.Stream(r.store.Realm, runID)})
	require.NoError(r.t, err)
	scheduled, err := model.Decode[model.RunScheduled](page.Events[0])
	require.NoError(r.t, err)
	duration, outcome := (*r.behavior.Load())(&scheduled)
	lease, start := worker.NewLease(runID, &scheduled, nonce), time.Now()
	for !lease.IsLost() && ctx.Err() == nil {
		if now := time.Since(start); now >= lease.NextSendTime() {
			_, err := r.store.Append(ctx, lease.Send(now)...)
			lease.Complete(now, err)
		} else if now < duration || !lease.IsStarted() {
			_ = notify.Sleep(ctx, max(min(duration, lease.NextSendTime())-now, time.Millisecond))
		} else if err := r.endRun(runID, &scheduled, outcome); api.IsTransient(err) {
			_ = notify.Sleep(ctx, time.Second)
		} else {
			return
		}
	}
}

func (r *testRealm) endRun(runID string, scheduled *model.RunScheduled, outcome model.RunOutcome) error {
	batch := model.NewBatch(r.store.Realm, model.GenerateNonce())
	batch.EndRun(runID, scheduled, api.StreamExists, outcome)
	_, err := r.store.Append(context.Background(), batch.Appends()...)
	if replacement, found := worker.ReplaceRefusedSuccess(outcome, err); found {
		return r.endRun(runID, scheduled, replacement)
	}
	return err
}

// newJob returns a job that is named after the first segment of pattern.
func newJob(pattern string, inputs ...string) api.Job {
	name, _, _ := strings.Cut(pattern, "/")
	return api.Job{Name: name, Partition: pattern, Command: []string{"true"}, Inputs: inputs}
}

// call returns the answer to a request that must succeed.
func call[Request, Response any](t *testing.T, method func(context.Context, Request) (Response, error), request Request) Response {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	response, err := method(ctx, request)
	require.NoError(t, err)
	return response
}

func requireRefusal[Request, Response any](t *testing.T, method func(context.Context, Request) (Response, error), request Request, code api.Code, text string) {
	t.Helper()
	_, err := method(t.Context(), request)
	require.ErrorContains(t, err, text)
	require.Equal(t, code, api.CodeOf(err))
}

func (r *testRealm) applyJobs(jobs ...api.Job) []api.JobInfo {
	r.t.Helper()
	return call(r.t, r.ApplyJobs, api.ApplyJobsRequest{Jobs: jobs}).Jobs
}

func (r *testRealm) createWant(partition string) (id string) {
	r.t.Helper()
	defer synctest.Wait()
	return call(r.t, r.CreateWant, api.CreateWantRequest{Partition: partition}).ID
}

func (r *testRealm) getWant(id string) api.Want {
	r.t.Helper()
	return call(r.t, r.GetWant, api.GetRequest{ID: id})
}

// awaitWant returns once the scheduler and the workers have also made their other appends of that instant.
func (r *testRealm) awaitWant(id string, expected api.WantState) api.Want {
	r.t.Helper()
	defer synctest.Wait()
	want := call(r.t, r.GetWant, api.GetRequest{ID: id, Wait: true})
	require.Equal(r.t, expected, want.State, want.Message)
	return want
}

func (r *testRealm) build(partition string) api.Want {
	r.t.Helper()
	return r.awaitWant(r.createWant(partition), api.WantSatisfied)
}

func (r *testRealm) getPartition(name string) api.Partition {
	r.t.Helper()
	return call(r.t, r.GetPartition, api.PartitionRequest{Partition: name})
}

func (r *testRealm) listBlockerKinds(wantID string) (kinds []api.BlockerKind) {
	for _, blocker := range call(r.t, r.ExplainWant, api.GetRequest{ID: wantID}).Blockers {
		kinds = append(kinds, blocker.Kind)
	}
	return kinds
}

func (r *testRealm) readRuns() buildtest.Runs {
	return buildtest.CheckHistory(r.t, r.store, r.store.Realm)
}

func (r *testRealm) countEvents() api.Cursor {
	return call(r.t, r.store.ReadEvents, api.ReadEventsRequest{Realm: r.store.Realm, Backward: true, Limit: 1}).Events[0].Cursor
}

// requireIdle checks that the state holds nothing once all work has ended.
func (r *testRealm) requireIdle() {
	r.t.Helper()
	advanceTime(time.Minute)
	require.NoError(r.t, r.fold.withState(r.t.Context(), func(state *model.State) {
		require.NoError(r.t, state.CheckInvariants())
		for _, items := range []any{state.Wants, state.Runs, state.RevokedRuns, state.Targets, state.Taints, state.Backfills} {
			require.Empty(r.t, items)
		}
	}))
}
