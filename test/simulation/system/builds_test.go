package system

import (
	"cmp"
	"errors"
	"fmt"
	"path"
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
	// firstPartition is a compact day, because the declared input of a site grants only times.
	firstPartition = 20270101
	sourcePrefix   = "reading/"
)

// builds has the users and workers of a realm, and checks the promises about runs on its history.
type builds struct {
	*fleet
	realm   *realm
	checker *runhistory.Checker
	// state is the fold of the committed events.
	state *model.State
	// lastLaunches has, by partition, the execution that last launched a job.
	lastLaunches map[string]*execution
	// breakdownEnds has, by worker, the time until which every job fails on it at once.
	breakdownEnds map[string]time.Duration
	// isolationEnds has, by worker, the time until which it cannot reach the store.
	isolationEnds map[string]time.Duration
	lineage       lineage
}

func newBuilds(r *realm) *builds {
	return &builds{
		fleet: r.fleet, realm: r, checker: runhistory.NewChecker(r.name), state: model.NewState(r.name),
		lastLaunches: map[string]*execution{}, breakdownEnds: map[string]time.Duration{}, isolationEnds: map[string]time.Duration{}, lineage: newLineage(),
	}
}

func (b *builds) newBatch() *model.Batch { return model.NewBatch(b.realm.name, b.generateID()) }

// defineJobs also registers the workers. At a site, a forecast needs a partition of headquarters.
// A report needs the forecast of a linked realm, so its lineage leaves headquarters and returns there.
func (b *builds) defineJobs() {
	batch := b.newBatch()
	reported := b.realms[0]
	if b.realm == reported && b.realm.isLinkedTo(b.realms[len(b.realms)-1]) {
		reported = b.realms[len(b.realms)-1]
	}
	for _, job := range []api.Job{
		{Name: "rollup", Partition: "rollup/{n}", Sources: []api.JobSource{{StreamPrefix: sourcePrefix + "{n}/"}}, RebuildDelay: api.Duration(time.Second)},
		{Name: "summary", Partition: "summary/{n}", Inputs: []string{"rollup/{n}", "rollup/20270101"}},
		{Name: "forecast", Partition: "forecast/{n}", Inputs: []string{"summary/{n}", "@" + b.realms[0].name + "/rollup/{n}"}},
		{
			Name: "report", Partition: "report/{n}", Inputs: []string{"@" + reported.name + "/forecast/{n}"},
			OptionalInputs: []string{"@" + reported.name + "/rollup/20270102", "summary/20270103"}, OptionalAfter: api.Duration(2 * time.Second),
		},
	} {
		job.Command = []string{"true"}
		if b.keepsPreviousFormat {
			job.Sources, job.RebuildDelay, job.OptionalInputs, job.OptionalAfter = nil, 0, nil, 0
		}
		batch.Add(model.KindJob.Stream(b.realm.name, job.Name), api.NoStream, model.TypeJobDefinedV2, job)
	}
	if len(b.realm.filteredRealms) > 0 {
		// The sites do not import this job. It permits their requests for its inputs.
		batch.Add(model.KindJob.Stream(b.realm.name, "published"), api.NoStream, model.TypeJobDefined, api.Job{
			Name: "published", Partition: "published/{day}", Command: []string{"true"}, Realms: []string{"east", "west"}, Inputs: []string{"@hq/{rollup,forecast}/{day}"},
		})
		batch.Add(model.CatalogStream(b.realm.name), api.NoStream, model.TypeCatalogPublished, model.CatalogPublished{Jobs: map[string]api.Version{"published": 0}})
	}
	b.realm.retryAppend(batch.Appends(), func(error) {})
	for index := range workerCount {
		b.registerWorker(formatWorkerName(index))
	}
}

func formatWorkerName(index int) string { return fmt.Sprint("worker-", index) }

// registerWorker registers a new process. The jobs of an earlier one with that name continue.
func (b *builds) registerWorker(name string) {
	batch := b.newBatch()
	batch.AddWorkerEvent(name, model.TypeWorkerRegistered, model.WorkerRegistered{WorkerProcess: model.WorkerProcess{Nonce: b.generateID()}, Slots: 2})
	b.realm.retryAppend(batch.Appends(), func(error) {})
}

// sendRequest wants, taints or cancels something in this realm or a linked one, appends a late event, or injects a fault into a worker.
func (b *builds) sendRequest() {
	owner, batch := simulation.DrawItem(b.Scheduler, b.realms...), b.newBatch()
	if !b.realm.isLinkedTo(owner) || b.DrawBool(0.5) {
		owner = b.realm
	}
	name := fmt.Sprintf("%s/%s/%d", owner.name, simulation.DrawItem(b.Scheduler, "rollup", "summary", "forecast", "report"), firstPartition+b.Random.IntN(partitionCount))
	switch {
	case b.DrawBool(0.15):
		b.injectWorkerFault(formatWorkerName(b.Random.IntN(workerCount)))
		return
	case b.DrawBool(0.2):
		batch.Add(fmt.Sprint(b.realm.name, "/", sourcePrefix, firstPartition+b.Random.IntN(partitionCount), "/1"), api.AnyVersion, "Reading", model.Empty{})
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

func (b *builds) injectWorkerFault(name string) {
	switch end := b.Now() + b.DrawDuration(2*leaseTimeout); {
	case b.DrawBool(0.7):
		b.isolationEnds[name] = end
	case b.DrawBool(0.7):
		b.breakdownEnds[name] = end
	default:
		b.registerWorker(name)
	}
}

func (b *builds) isIdle() bool {
	return len(b.state.Wants)+len(b.state.Runs)+len(b.state.RevokedRuns)+len(b.state.Taints)+len(b.state.OutgoingTaints) == 0 &&
		(len(b.state.Stale) == 0 || b.keepsPreviousFormat) && b.hasCurrentLineage()
}

func (b *builds) observeAppend(events []api.Event) {
	for _, committed := range events {
		if number, isSource := strings.CutPrefix(committed.Stream, b.realm.name+"/"+sourcePrefix); isSource && !b.keepsPreviousFormat {
			name := b.realm.name + "/rollup/" + path.Dir(number)
			b.lineage.sourcePositions[name] = append(b.lineage.sourcePositions[name], committed.Position)
		}
		if !strings.HasPrefix(committed.Stream, model.StreamPrefix(b.realm.name)) {
			continue
		}
		b.logger.Info(committed.Type, "stream", committed.Stream, "data", committed.Data)
		run, err := b.checker.CheckEvent(committed)
		b.checkLineage(committed, run)
		err = errors.Join(err, b.state.Apply(committed))
		switch {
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
	if b.lineage.current[run.Partition] == run.ID && len(b.lineage.untainted[run.Partition]) > 1 {
		b.counts["run/replaced_a_stale_instance"]++
	}
	if b.state.Workers[run.Worker].IsQuarantined() {
		b.counts["run/on_quarantined_worker"]++
	}
	if run.Reason == model.ReasonLeaseExpired || run.Reason == model.ReasonNotStarted {
		b.requireNoProcess(run.Partition, "run "+run.ID+" expired")
	}
}

func (b *builds) requireNoProcess(partition, occurrence string) {
	if last := b.lastLaunches[partition]; last != nil && last.hasProcess() {
		b.Failf("one job process: %s while the job of run %s may run until %v", occurrence, last.run.ID, last.lease.Deadline())
	}
}
