package system

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
	"github.com/kolvana/realmlog/test/simulation"
)

const executionInterval = 100 * time.Millisecond

// execution is a worker's side of one run.
type execution struct {
	*builds
	run   *model.Run
	lease *worker.Lease
	// exitTime is 0 until the job is launched.
	exitTime time.Duration
	// report is nil until the job has ended with outcome.
	report    *model.Batch
	outcome   model.RunOutcome
	isSending bool
}

func (b *builds) startExecution(run *model.Run) {
	started := &execution{builds: b, run: run, lease: worker.NewLease(run.ID, &run.RunScheduled, run.WorkerNonce)}
	b.After(b.DrawDuration(executionInterval), started.step)
}

func (e *execution) hasProcess() bool {
	return e.exitTime > 0 && e.report == nil && e.Now() < e.lease.Deadline()
}

func (e *execution) step() {
	if e.lease.IsLost() {
		// A confirmation that is lost leaves the partition to the lease clock.
		if e.state.RevokedRuns[e.run.ID] != nil {
			e.sendAppend(model.NewExitConfirmation(e.run.ID, e.run.WorkerNonce).Appends(), func(error) {})
		}
		return
	}
	e.After(executionInterval, e.step)
	e.stepProcess()
	switch {
	case e.isSending || e.Now() < e.isolationEnds[e.run.Worker]:
	case e.Now() >= e.lease.NextSendTime():
		e.sendAppend(e.lease.Send(e.Now()), func(err error) {
			e.stepProcess()
			e.lease.Complete(e.Now(), err)
		})
	case e.report != nil:
		e.sendAppend(e.report.Appends(), func(err error) {
			if replacement, found := worker.ReplaceRefusedSuccess(e.outcome, err); found {
				e.finishJob(replacement)
			}
		})
	}
}

func (e *execution) sendAppend(appends []api.StreamAppend, done func(error)) {
	e.isSending = true
	e.realm.sendAppend(appends, e.lease.SendTimeout(), func(_ []api.AppendResult, err error) {
		e.isSending = false
		done(err)
	})
}

func (e *execution) stepProcess() {
	switch {
	case e.exitTime == 0 && e.lease.MayLaunch(e.Now()):
		e.requireNoProcess(e.run.Partition, "run "+e.run.ID+" launched its job")
		e.lastLaunches[e.run.Partition] = e
		e.exitTime = e.Now() + e.DrawDuration(simulation.DrawItem(e.Scheduler, time.Second, time.Second, 2*leaseTimeout))
	case e.exitTime == 0 || e.report != nil:
	case !e.hasProcess():
		e.finishJob(model.NewRunFailure(model.ReasonLeaseExpired, "the job was killed"))
	case e.Now() < e.breakdownEnds[e.run.Worker] || e.Now() >= e.exitTime && e.DrawBool(0.15):
		e.finishJob(model.NewRunFailure(model.ReasonExitStatus, "exit status 1"))
	case e.Now() >= e.exitTime:
		e.finishJob(model.RunOutcome{State: api.RunSucceeded})
	}
}

func (e *execution) finishJob(outcome model.RunOutcome) {
	e.outcome, e.report = outcome, e.newBatch()
	e.report.EndRun(e.run.ID, &e.run.RunScheduled, api.StreamExists, outcome)
}
