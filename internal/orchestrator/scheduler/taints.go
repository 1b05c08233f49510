package scheduler

import (
	"cmp"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// maxTaintStepReads and maxTaintStepInstances bound one step of a cascade.
	maxTaintStepReads     = 2000
	maxTaintStepInstances = 500
)

// planTaint advances the oldest taint by one step, and reports whether wants and runs must wait for it.
// They wait without a timeout, even if the step keeps failing: an instance that the taint has not reached must not
// satisfy a later want or be read by a new run. Later taints wait too, because they skip what this one has tainted.
func (s *Scheduler) planTaint() (isCascading bool) {
	taint := s.state.FindOldestTaint()
	if taint == nil {
		return false
	}
	key := model.Key{Kind: model.KindTaint, Name: taint.ID}
	s.attemptStep(key, func() error {
		step := taintStep{state: s.state, reader: s.environment.Reader, taint: taint, batch: s.addDecision(key), generateID: s.generateID}
		return step.buildBatch()
	})
	return true
}

// taintStep builds one append of the cascade that is described at model.Taint.
// It omits the events for a partition or queue stream that an application has sealed, which the store would always refuse.
type taintStep struct {
	state      *model.State
	reader     model.Reader
	taint      *model.Taint
	batch      *model.Batch
	generateID func() string

	progress  model.TaintAdvanced
	readCount int
}

func (t *taintStep) buildBatch() error {
	t.progress = model.TaintAdvanced{NextIndex: t.taint.NextIndex, NextConsumer: t.taint.NextConsumer}
	roots, err := t.taint.ParseRoots()
	if err == nil {
		err = t.cancelFrontierReaders()
	}
	for err == nil && t.progress.VisitedCount < len(t.taint.Frontier) && !t.isFull() {
		err = t.visitConsumers(t.taint.Frontier[t.progress.VisitedCount])
	}
	for ; err == nil && t.progress.NextIndex < roots.Len() && !t.isFull(); t.progress.NextIndex++ {
		err = t.visitRoot(roots.At(t.progress.NextIndex))
	}
	stream := model.KindTaint.Stream(t.state.Realm, t.taint.ID)
	t.batch.Add(stream, api.StreamExists, model.TypeTaintAdvanced, t.progress)
	if len(t.progress.Instances) > 0 {
		t.batch.Add(model.InvalidationStream(t.state.Realm), api.AnyVersion, model.TypeInstancesTainted,
			model.TaintCreated{Instances: t.progress.Instances, Reason: t.taint.Reason, NoRebuild: t.taint.NoRebuild})
	} else if t.progress.VisitedCount == len(t.taint.Frontier) && t.progress.NextIndex >= roots.Len() {
		t.batch.AddFinal(stream, api.StreamExists, model.TypeTaintApplied, model.Empty{})
	}
	return err
}

func (t *taintStep) isFull() bool {
	return t.batch.IsFull() || t.readCount >= maxTaintStepReads || len(t.progress.Instances) >= maxTaintStepInstances
}

// cancelFrontierReaders cancels the live runs that read a tainted instance. For
// another realm's instance no version condition stops such a run from
// publishing; if it does so first, its seal makes this step fail and repeat.
func (t *taintStep) cancelFrontierReaders() error {
	isTainted := make(map[api.Instance]bool, len(t.taint.Frontier))
	for _, instance := range t.taint.Frontier {
		isTainted[instance] = true
	}
	for _, run := range model.SortByCreation(t.state.Runs) {
		for _, input := range run.Inputs {
			if isTainted[input.Instance] && !t.isFull() {
				if err := t.cancelRun(run, input.Partition); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// cancelRun leaves the run's wants open, so the partition is built again.
// Its reads are not counted: a step that is full of runs that it cannot cancel would make no progress.
func (t *taintStep) cancelRun(run *model.Run, taintedPartition string) error {
	stream := model.PartitionStream(run.Partition)
	if t.batch.Contains(stream) {
		return nil
	}
	if isSealed, err := t.reader.IsSealed(stream); isSealed || err != nil {
		return err // The store refuses the run's success too.
	}
	isQueueSealed, err := t.reader.IsSealed(model.KindQueue.Stream(t.state.Realm, run.Worker))
	endRun := t.batch.RevokeRun
	if isQueueSealed {
		endRun = t.batch.EndRun // The worker stops the job when its next heartbeat is refused.
	}
	endRun(run.ID, &run.RunScheduled, api.StreamExists, model.NewTaintedOutcome(taintedPartition))
	return err
}

// visitRoot also cancels a live run, which may have read the data that the taint declares wrong.
func (t *taintStep) visitRoot(name string) error {
	if target := t.state.Targets[name]; target != nil && target.Run != nil {
		return t.cancelRun(target.Run, name)
	}
	return t.taintInstance(api.Instance{Partition: name})
}

func (t *taintStep) visitConsumers(instance api.Instance) error {
	t.readCount++
	isComplete := true
	err := t.reader.VisitConsumers(t.state.Realm, instance.RunID, t.progress.NextConsumer, func(consumer api.Instance, version api.Version) (bool, error) {
		if t.isFull() {
			t.progress.NextConsumer, isComplete = version, false
			return false, nil
		}
		return true, t.taintInstance(consumer)
	})
	if isComplete {
		t.progress.VisitedCount++
		t.progress.NextConsumer = 0
	}
	return err
}

// taintInstance taints instance if it is current. An empty RunID stands for the current one.
func (t *taintStep) taintInstance(instance api.Instance) error {
	t.readCount++
	stream := model.PartitionStream(instance.Partition)
	head, err := t.reader.ReadPartition(instance.Partition)
	instance.RunID = cmp.Or(instance.RunID, head.RunID)
	if err != nil || !head.IsInstance(instance.RunID) || t.batch.Contains(stream) {
		return err
	}
	t.progress.Instances = append(t.progress.Instances, instance)
	if t.batch.Require(stream, head.Version); head.IsSealed {
		return nil
	}
	t.batch.Add(stream, head.Version, model.TypePartitionTainted, model.PartitionRecord{
		RunID: head.RunID, Job: head.Job, Message: model.FormatMessage("taint %s: %s", t.taint.ID, cmp.Or(t.taint.Reason, "no reason given")),
	})
	if !t.taint.NoRebuild {
		t.batch.CreateWant(model.GeneratedIDPrefix+"rebuild:"+t.generateID(),
			model.WantCreated{Partition: instance.Partition, Source: model.SourceTaint, DiscoveredInputs: head.DiscoveredInputs})
	}
	return nil
}
