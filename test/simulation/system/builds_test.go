package system

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/runhistory"
	"github.com/kolvana/realmlog/test/simulation"
)

const (
	workerCount    = 2
	partitionCount = 6
)

// builds has the users and workers of a realm, and checks the promises about runs on its history.
type builds struct {
	*fleet
	realm   *realm
	checker *runhistory.Checker
	// state is the fold of the committed events.
	state *model.State
	// executions has the live runs by ID.
	executions map[string]*execution
	// isolationEnds has, by worker, the time until which it cannot reach the store.
	isolationEnds map[string]time.Duration
}

func newBuilds(r *realm) *builds {
	return &builds{
		fleet: r.fleet, realm: r, checker: runhistory.NewChecker(r.name), state: model.NewState(r.name),
		executions: map[string]*execution{}, isolationEnds: map[string]time.Duration{},
	}
}

func (b *builds) newBatch() *model.Batch { return model.NewBatch(b.realm.name, b.generateID()) }

// defineJobs also registers the workers. At a site, a forecast needs a partition of headquarters.
func (b *builds) defineJobs() {
	batch := b.newBatch()
	for _, job := range []api.Job{
		{Name: "rollup", Partition: "rollup/{n}"},
		{Name: "summary", Partition: "summary/{n}", Inputs: []string{"rollup/{n}", "rollup/0"}},
		{Name: "forecast", Partition: "forecast/{n}", Inputs: []string{"summary/{n}", "@" + b.realms[0].name + "/rollup/{n}"}},
	} {
		job.Command = []string{"true"}
		batch.Add(model.KindJob.Stream(b.realm.name, job.Name), api.NoStream, model.TypeJobDefined, job)
	}
	b.realm.retryAppend(batch.Appends(), func(error) {})
	for index := range workerCount {
		b.registerWorker(formatWorkerName(index))
	}
}

func formatWorkerName(index int) string { return fmt.Sprint("worker-", index) }

func (b *builds) registerWorker(name string) {
	batch := b.newBatch()
	batch.AddWorkerEvent(name, model.TypeWorkerRegistered, model.WorkerRegistered{WorkerProcess: model.WorkerProcess{Nonce: name}, Slots: 2})
	b.realm.retryAppend(batch.Appends(), func(error) {})
}

// sendRequest wants, taints or cancels something in this realm or a linked one, or isolates a worker.
func (b *builds) sendRequest() {
	owner, batch := simulation.DrawItem(b.Scheduler, b.realms...), b.newBatch()
	if !b.realm.isLinkedTo(owner) || b.DrawBool(0.5) {
		owner = b.realm
	}
	name := fmt.Sprintf("%s/%s/%d", owner.name, simulation.DrawItem(b.Scheduler, "rollup", "summary", "forecast"), b.Random.IntN(partitionCount))
	switch {
	case b.DrawBool(0.1):
		b.isolationEnds[formatWorkerName(b.Random.IntN(workerCount))] = b.Now() + b.DrawDuration(2*leaseTimeout)
		return
	case b.DrawBool(0.2):
		batch.CreateTaint(b.generateID(), model.TaintCreated{Partition: name, NoRebuild: b.DrawBool(0.3)})
	case len(b.state.Wants) > 0 && b.DrawBool(0.15):
		want := simulation.DrawItem(b.Scheduler, model.SortByCreation(b.state.Wants)...)
		batch.CancelWant(want.ID, want.Partition, model.WantOutcome{})
	case len(b.state.Runs) > 0 && b.DrawBool(0.1):
		run := simulation.DrawItem(b.Scheduler, model.SortByCreation(b.state.Runs)...)
		batch.RevokeRun(run.ID, &run.RunScheduled, api.StreamExists, model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonRequested})
	default:
		batch.CreateWant(b.generateID(), model.WantCreated{Partition: name, Source: model.SourceUser})
	}
	b.realm.sendAppend(batch.Appends(), clientTimeout, ignoreAnswer)
}

func (b *builds) isIdle() bool { return len(b.state.Wants)+len(b.state.Runs)+len(b.state.Taints) == 0 }

func (b *builds) observeAppend(events []api.Event) {
	for _, committed := range events {
		if !strings.HasPrefix(committed.Stream, model.StreamPrefix(b.realm.name)) {
			continue
		}
		b.logger.Info(committed.Type, "stream", committed.Stream, "data", committed.Data)
		run, err := b.checker.CheckEvent(committed)
		switch err = errors.Join(err, b.state.Apply(committed)); {
		case err != nil:
			b.Failf("run history: %s: %w", formatEvent(committed), err)
		case committed.Type == model.TypeWorkerLost:
			_, name := model.SplitStream(committed.Stream)
			b.After(time.Second, func() { b.registerWorker(name) })
		case committed.Type == model.TypeRunScheduled:
			b.startExecution(b.state.Runs[run.ID])
		case run != nil && committed.Seal:
			b.observeRunEnd(run)
		}
	}
}

// observeRunEnd verifies that a run expires only after its worker has killed the job.
func (b *builds) observeRunEnd(run *runhistory.Run) {
	b.counts["run/"+cmp.Or(run.Reason, "succeeded")]++
	ended := b.executions[run.ID]
	if isExpiry := run.Reason == model.ReasonLeaseExpired || run.Reason == model.ReasonNotStarted; isExpiry && ended.hasProcess() {
		b.Failf("one live run: run %s expired while its job may run until %v", run.ID, ended.lease.Deadline())
	}
	delete(b.executions, run.ID)
}
