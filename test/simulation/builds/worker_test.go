package builds

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
	"github.com/kolvana/realmlog/test/simulation"
)

// maxJobDuration is so short that no run needs a heartbeat.
const maxJobDuration = 2 * time.Second

// execution is the worker's side of one run.
type execution struct {
	*realm
	run *run
	// hasReported is true once the worker has ended the run.
	hasReported bool
}

func hashText(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:4])
}

func (r *realm) newBatch() *model.Batch { return model.NewBatch(r.name, r.generateID("event-")) }

func (r *realm) registerWorker() {
	batch := r.newBatch()
	batch.AddWorkerEvent("worker", model.TypeWorkerRegistered, model.WorkerRegistered{
		WorkerProcess: model.WorkerProcess{Nonce: r.workerNonce()}, Slots: simulation.DrawItem(r.Scheduler, 2, 16, 16),
		FormatVersion: format.Newest,
	})
	require.NoError(r.t, r.commitAppends(batch.Appends()...))
}

func (r *realm) workerNonce() string { return "worker-of-" + r.name }

func (r *realm) startExecution(scheduled *run) {
	e := &execution{realm: r, run: scheduled}
	r.executions[scheduled.id] = e
	e.continueAfter(r.DrawDuration(50*time.Millisecond), e.launchJob)
}

// continueAfter schedules step, which a restore cancels.
func (e *execution) continueAfter(delay time.Duration, step func()) {
	e.after(delay, func() {
		if e.executions[e.run.id] == e {
			step()
		}
	})
}

func (e *execution) launchJob() {
	if e.commitAppends(worker.NewLease(e.run.id, e.run.scheduled, e.workerNonce()).Send(0)...) != nil {
		return
	}
	e.readInputOutputs()
	e.run.read = e.takeSnapshot()
	duration := e.DrawDuration(100 * time.Millisecond)
	if e.hasFaults {
		duration = e.DrawDuration(simulation.DrawItem(e.Scheduler, 100*time.Millisecond, 500*time.Millisecond, maxJobDuration))
	}
	e.continueAfter(duration, func() { e.reportOutcome(e.computeOutcome()) })
}

// computeOutcome is the job. Its output is a hash of all that it has read.
func (e *execution) computeOutcome() model.RunOutcome {
	executed := e.run
	discovered := executed.read.listDiscoveredInputs(executed.job, executed.partition)
	missing := slices.DeleteFunc(discovered, func(name partitionName) bool { return executed.findInput(name) != nil })
	events := executed.read.listSourceEvents(executed.job, executed.partition)
	switch {
	case len(missing) > 0:
		executed.missing = missing
		outcome := model.NewRunFailure(model.ReasonMissingInputs, "inputs are missing")
		for _, name := range missing {
			outcome.Missing = append(outcome.Missing, string(name))
		}
		return outcome
	case hasUncorrectedEvent(events):
		return model.NewRunFailure(model.ReasonExitStatus, "a source event is malformed")
	case e.hasFaults && e.isActive(featureFailures) && e.DrawBool(0.12):
		executed.hasRandomFailure = true
		return model.NewRunFailure(model.ReasonExitStatus, "injected failure")
	}
	inputOutputs := map[partitionName]string{}
	for _, used := range executed.inputs {
		inputOutputs[used.partition] = used.output
	}
	executed.output = computeOutput(executed.job, executed.partition, events, inputOutputs)
	digest := model.NewOutputDigest()
	_, _ = digest.Write([]byte(executed.output))
	return model.RunOutcome{State: api.RunSucceeded, Output: e.describeOutput(digest.Describe())}
}

func (e *execution) reportOutcome(outcome model.RunOutcome) {
	batch := e.newBatch()
	batch.EndRun(e.run.id, e.run.scheduled, api.StreamExists, outcome)
	if outcome.State == api.RunSucceeded {
		chunk := api.NewEvent{Type: model.TypeOutputChunk, Data: []byte(e.run.output), Binary: true}
		batch.AddEvent(model.KindOutput.Stream(e.name, e.run.id), api.NoStream, chunk)
	}
	e.hasReported = true
	if replacement, found := worker.ReplaceRefusedSuccess(outcome, e.commitAppends(batch.Appends()...)); found {
		e.reportOutcome(replacement)
	} else if !outcome.ImpliesExit() {
		e.confirmExit()
	}
}

// observeEnd kills the job of a run that has been revoked.
func (e *execution) observeEnd() {
	if !e.hasReported {
		e.continueAfter(e.DrawDuration(100*time.Millisecond), e.confirmExit)
	}
}

func (e *execution) confirmExit() {
	_ = e.commitAppends(model.NewExitConfirmation(e.run.id, e.workerNonce()).Appends()...)
	delete(e.executions, e.run.id)
}

// abandonRestoredRuns ends the runs that a backup has as live or revoked, so that the run need not wait for their leases.
func (r *realm) abandonRestoredRuns() {
	facts := r.takeSnapshot()
	for _, recorded := range r.history.facts {
		if recorded.kind != factRunScheduled {
			continue
		}
		e := &execution{realm: r, run: recorded.run}
		switch end := facts.findEnd(recorded.run); {
		case end == nil:
			r.executions[e.run.id] = e
			e.continueAfter(r.DrawDuration(time.Second), func() {
				e.reportOutcome(model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonWorkerStopped})
			})
		case end.kind == factRunAborted:
			r.executions[e.run.id] = e
			e.continueAfter(0, e.confirmExit)
		}
	}
}
