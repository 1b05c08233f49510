package worker

import (
	"context"
	"errors"
	"math"
	"sync"
	"syscall"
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

var errPreparationTimeout = errors.New("the worker was still copying its inputs and code")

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
	// renewalPosition is that of the assignment or of the last renewal before hasLapsed was set.
	renewalPosition api.Position
	// hasLapsed is true once a renewal was acknowledged after the deadline of the job's lease.
	hasLapsed bool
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
	e.renewalPosition = position
	e.executions.Go(func() { e.renewLease(ctx) })

	files := &workspace{
		outputDirectory: e.OutputDirectory, scheduled: &e.scheduled,
		watchdog: newFileWatchdog(stallTimeoutLeases * time.Duration(e.scheduled.LeaseTimeout)),
	}
	defer func() { _ = files.watchdog.runStep(e.reporting, files.remove) }() // The deletion continues after an error.
	result := e.produceResult(ctx, files, first, position)
	result.Message = redactText(result.Message, e.Secrets)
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
		results, err := e.sendAppends(sendContext, appends)
		cancel()
		e.withLock(func() {
			now := supervisor.Now()
			e.hasLapsed = e.hasLapsed || err == nil && e.job != nil && now >= e.lease.Deadline()
			if err == nil && !e.hasLapsed {
				e.renewalPosition = results[0].Position
			}
			e.lease.Complete(now, err)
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

// mergeCancellation returns a child of ctx that is also canceled once other is done.
func mergeCancellation(ctx, other context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(other, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

func (e *execution) produceResult(runContext context.Context, files *workspace, first api.Event, position api.Position) jobResult {
	ctx, cancel := mergeCancellation(runContext, e.stopping)
	defer cancel()
	var exit supervisor.Exit
	preparationStart := supervisor.Now()
	command, err := e.prepareJob(ctx, files, position)
	if err == nil {
		exit, err = e.runJob(ctx, command)
	}
	isPreparationTimeout := errors.Is(err, errPreparationTimeout)
	isLeaseLapsed := exit.Killed && supervisor.Now() < e.timeoutTime
	isOutage := ctx.Err() == nil && (isLeaseLapsed && e.wasStoreUnavailable(ctx) ||
		isPreparationTimeout && e.measureOutage(ctx, first, preparationStart) > max(minOutage, time.Duration(e.scheduled.Job.Timeout)/4))
	var outcome model.RunOutcome
	switch {
	case (err != nil || exit.Killed || exit.Status.Signaled() || exit.LaunchError != "") && e.stopping.Err() != nil:
		outcome = e.announceStoppedRun()
	case isOutage:
		outcome = model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonStoreUnavailable,
			Message: model.FormatMessage("the realm accepted no appends, so worker %s could not copy the inputs or renew the lease in time", e.scheduled.Worker)}
	case isPreparationTimeout:
		outcome = model.NewRunFailure(model.ReasonTimeout, "the job exceeded its timeout of %s: %v", e.scheduled.Job.Timeout, err)
	case model.IsDeleted(err):
		outcome = model.NewRunFailure(model.ReasonInputsDeleted, "%v", err)
	case err != nil:
		outcome = model.NewRunFailure(model.ReasonLaunchFailed, "%v", err)
		outcome.AbsentInputs, outcome.LostInputs = files.findAbsentInputs(ctx), e.listLostInputs(ctx, err)
	case exit.LaunchError != "":
		outcome = model.NewRunFailure(model.ReasonLaunchFailed, "%s", exit.LaunchError)
	case isLeaseLapsed:
		outcome = model.NewRunFailure(model.ReasonLeaseExpired, "worker %s could not renew the lease within %s, and killed the job", e.scheduled.Worker, e.scheduled.LeaseTimeout)
	case exit.Killed:
		outcome = model.NewRunFailure(model.ReasonTimeout, "the job exceeded its timeout of %s", e.scheduled.Job.Timeout)
	default:
		return e.collectResult(runContext, files, exit.Status)
	}
	return jobResult{RunOutcome: outcome}
}

// prepareJob creates the run's files, within the job's timeout. The process gets that time again, so an outage takes none of it.
func (e *execution) prepareJob(ctx context.Context, files *workspace, position api.Position) (supervisor.Command, error) {
	// The step's reads end only after runStep has returned, so that their error does not replace the timeout's.
	readContext, cancelReads := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelReads()
	if timeout := time.Duration(e.scheduled.Job.Timeout); timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, errPreparationTimeout)
		defer cancel()
	}
	var command supervisor.Command
	var stepErr error
	reader := files.watchdog.wrapReader(e.newReader(readContext, position))
	if err := files.watchdog.runStep(ctx, func() {
		status := e.refreshStatus(readContext)
		inputs := e.newStoredInputs(readContext, reader, files.watchdog, status.deletedEnd)
		if stepErr = files.create(e.scratch, inputs, &e.codeCache); stepErr == nil {
			command, stepErr = e.buildCommand(files, e.refreshStatus(readContext).httpEndpoint)
		}
	}); err != nil {
		return supervisor.Command{}, err
	}
	return command, stepErr
}

// collectResult reads the files of a job that exited by itself. The job's timeout no longer applies.
func (e *execution) collectResult(ctx context.Context, files *workspace, status syscall.WaitStatus) jobResult {
	ctx, cancel := mergeCancellation(ctx, e.storingResults)
	defer cancel()
	// The upload ends only after runStep has returned, so that a shutdown does not become the job's failure.
	uploadContext, cancelUpload := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelUpload()
	var result jobResult
	switch err := files.watchdog.runStep(ctx, func() { result = files.readResult(status, e.newChunkTransfer(uploadContext, files.watchdog)) }); {
	case err == nil:
		return result
	case e.stopping.Err() != nil:
		return jobResult{RunOutcome: e.announceStoppedRun()}
	default:
		return jobResult{RunOutcome: model.NewRunFailure(model.ReasonInvalidResult, "read the job's result: %v", err)}
	}
}

// runJob returns once no process of the job is left. The job is killed when ctx is done.
func (e *execution) runJob(ctx context.Context, command supervisor.Command) (exit supervisor.Exit, err error) {
	if err := e.slots.Acquire(ctx, 1); err != nil {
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
	capture.Go(func() { e.log.captureFile(e.job.Output, e.Secrets) })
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
