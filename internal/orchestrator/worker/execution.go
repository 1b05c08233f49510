package worker

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker/supervisor"
)

const (
	logFlushDelay = time.Second
	// logDrainTimeout bounds the wait for a pipe that a process outside the job holds open.
	logDrainTimeout = 5 * time.Second
)

// execution drives one run. Its context is canceled once the run has ended.
type execution struct {
	*worker
	runID     string
	scheduled model.RunScheduled
	revoke    context.CancelFunc
	log       *logBuffer

	leaseChanged notify.Broadcaster
	// mutex guards the remaining fields.
	mutex sync.Mutex
	lease *Lease
	job   *supervisor.Job
	// timeoutTime is the reading of supervisor.Now at which the job's timeout ends.
	timeoutTime time.Duration
}

// executeRun handles the run that was assigned at position.
func (e *execution) executeRun(ctx context.Context, position api.Position) (err error) {
	first, _, err := e.newReader(ctx, position).ReadEvent(model.KindRun.Stream(e.realm, e.runID), 0)
	if err == nil {
		_, e.scheduled, err = model.DecodeFirst[model.RunScheduled](first, model.TypeRunScheduled)
	}
	if err != nil {
		return err
	}
	e.lease, e.log = NewLease(e.runID, &e.scheduled, e.nonce), newLogBuffer()
	e.executions.Go(func() { e.renewLease(ctx) })

	files, err := e.createWorkspace()
	defer files.remove()
	result := jobResult{RunOutcome: model.NewRunFailure(model.ReasonLaunchFailed, "%v", err)}
	if err == nil {
		result = e.produceResult(ctx, files, position)
	}
	err = e.awaitLease(ctx, e.lease.IsStarted)
	if err == nil {
		err = e.reportResult(ctx, result)
	}
	if err != nil {
		// Another writer has ended the run. The remaining log is still stored for diagnosis.
		e.appendLog(e.log.readRemainder())
		e.confirmExit()
	}
	return err
}

// newReader returns a reader for any node that waits through an outage. It sees
// the local log up to position, and mirrors up to their committed watermarks.
func (e *execution) newReader(ctx context.Context, position api.Position) model.Reader {
	return func(request api.ReadStreamRequest) (api.StreamPage, error) {
		realm, _ := api.SplitStream(request.Stream)
		request.Stale = realm == e.realm
		if request.Stale {
			request.MinPosition = position
		}
		return retryCall(ctx, func() (api.StreamPage, error) { return e.Store.ReadStream(ctx, request) })
	}
}

func (e *execution) withLock(use func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	use()
}

// renewLease runs until the run has ended, so a finished result keeps its lease while it is reported.
func (e *execution) renewLease(ctx context.Context) {
	defer e.revoke()
	for !e.lease.IsLost() && notify.Sleep(ctx, e.lease.NextSendTime()-supervisor.Now()) == nil && ctx.Err() == nil {
		var appends []api.StreamAppend
		e.withLock(func() { appends = e.lease.Send(supervisor.Now()) })
		sendContext, cancel := context.WithTimeout(ctx, e.lease.SendTimeout())
		_, err := e.sendAppends(sendContext, appends)
		cancel()
		e.withLock(func() {
			e.lease.Complete(supervisor.Now(), err)
			if e.job != nil && err == nil {
				e.job.SetDeadline(min(e.lease.Deadline(), e.timeoutTime))
			}
		})
		e.leaseChanged.Broadcast()
	}
}

func (e *execution) awaitLease(ctx context.Context, condition func() bool) error {
	return e.leaseChanged.WaitUntil(ctx, func() (holds bool) {
		e.withLock(func() { holds = condition() })
		return holds
	})
}

func (e *execution) produceResult(ctx context.Context, files workspace, position api.Position) jobResult {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.stopping, cancel)()
	var exit supervisor.Exit
	reader := e.newReader(ctx, position)
	err := files.writeInputs(reader)
	if err == nil {
		err = files.writeCode(reader, &e.codeCache)
	}
	if err == nil {
		exit, err = e.runJob(ctx, files)
	}
	var outcome model.RunOutcome
	switch {
	case (err != nil || exit.Killed || exit.Status.Signaled() || exit.LaunchError != "") && e.stopping.Err() != nil:
		e.announceStop()
		outcome = model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonWorkerStopped, Message: "worker " + e.scheduled.Worker + " was stopped"}
	case model.IsDeleted(err):
		outcome = model.NewRunFailure(model.ReasonInputsDeleted, "%v", err)
	case err != nil:
		outcome = model.NewRunFailure(model.ReasonLaunchFailed, "%v", err)
		outcome.AbsentInputs = files.listAbsentInputs()
	case exit.LaunchError != "":
		outcome = model.NewRunFailure(model.ReasonLaunchFailed, "%s", exit.LaunchError)
	case exit.Killed && supervisor.Now() >= e.timeoutTime:
		outcome = model.NewRunFailure(model.ReasonTimeout, "the job exceeded its timeout of %s", e.scheduled.Job.Timeout)
	case exit.Killed:
		outcome = model.NewRunFailure(model.ReasonLeaseExpired, "worker %s could not renew the lease within %s, and killed the job", e.scheduled.Worker, e.scheduled.LeaseTimeout)
	default:
		return files.readResult(exit.Status)
	}
	return jobResult{RunOutcome: outcome}
}

// runJob returns once no process of the job is left. The job is killed when ctx is done.
func (e *execution) runJob(ctx context.Context, files workspace) (exit supervisor.Exit, err error) {
	command, err := e.buildCommand(files, e.findHTTPEndpoint(ctx))
	if err == nil {
		err = e.slots.Acquire(ctx, 1)
	}
	if err != nil {
		return exit, err
	}
	defer e.slots.Release(1)
	err = e.awaitLease(ctx, func() bool { return ctx.Err() == nil && e.lease.MayLaunch(supervisor.Now()) })
	if err != nil {
		return exit, err
	}
	e.withLock(func() {
		now := supervisor.Now()
		e.timeoutTime = now + time.Duration(e.scheduled.Job.Timeout)
		if e.timeoutTime <= now {
			e.timeoutTime = math.MaxInt64
		}
		e.job, err = e.supervisor.Launch(command, min(e.lease.Deadline(), e.timeoutTime))
	})
	if err != nil {
		return exit, err
	}
	defer context.AfterFunc(ctx, e.job.Kill)()
	return e.captureLogUntilExit(), nil
}

func (e *execution) captureLogUntilExit() supervisor.Exit {
	var capture sync.WaitGroup
	capture.Go(func() { e.log.captureFile(e.job.Output) })
	defer capture.Wait()
	var flushDue <-chan time.Time
	for {
		select {
		case exit := <-e.job.Exited:
			_ = e.job.Output.SetReadDeadline(time.Now().Add(logDrainTimeout))
			return exit
		case <-e.log.written:
			if flushDue == nil {
				flushDue = time.After(logFlushDelay)
			}
		case <-flushDue:
			flushDue = nil
			e.appendLog(e.log.takeHead())
		}
	}
}
