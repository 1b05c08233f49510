package scheduler

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// maxTaintStepReads and maxTaintStepInstances bound one step of a cascade.
	maxTaintStepReads     = 2000
	maxTaintStepInstances = 500
)

// planTaint advances the oldest taint by one step. Later taints wait, because they skip what this one has tainted.
// Wants and runs wait only if a model.LineageCheck finds that the taint can reach them.
func (s *Scheduler) planTaint() {
	taint := s.state.FindOldestTaint()
	if taint == nil {
		return
	}
	key := model.Key{Kind: model.KindTaint, Name: taint.ID}
	s.attemptStep(key, func() error {
		step := taintStep{state: s.state, reader: s.environment.Reader, taint: taint, batch: s.addDecision(key), generateID: s.generateID, realmTime: s.environment.RealmTime}
		err := step.buildBatch()
		s.requestConfirmations(step.batch, taint)
		return err
	})
}

// taintStep builds one append of the cascade that is described at model.Taint.
// It omits the events for a partition or queue stream that an application has sealed, which the store would always refuse.
type taintStep struct {
	state      *model.State
	reader     model.Reader
	taint      *model.Taint
	batch      *model.Batch
	generateID func() string
	realmTime  time.Time

	progress  model.TaintAdvanced
	readCount int
}

func (t *taintStep) buildBatch() error {
	t.progress = model.TaintAdvanced{NextIndex: t.taint.NextIndex, NextConsumer: t.taint.NextConsumer}
	roots, err := t.taint.Roots(), t.cancelFrontierReaders()
	for err == nil && t.progress.VisitedCount < len(t.taint.Frontier) && !t.isFull() {
		err = t.visitConsumers(t.taint.Frontier[t.progress.VisitedCount])
	}
	for ; err == nil && t.progress.NextIndex < roots.Len() && !t.isFull(); t.progress.NextIndex++ {
		root, instanceCount := roots.At(t.progress.NextIndex), len(t.progress.Instances)
		if err = t.visitRoot(root); err == nil && len(t.progress.Instances) == instanceCount && t.taint.IsFromClient() {
			err = t.overrideReplacement(root)
		}
	}
	stream := model.KindTaint.Stream(t.state.Realm, t.taint.ID)
	t.batch.Add(stream, api.StreamExists, model.TypeTaintAdvanced, t.progress)
	if len(t.progress.Instances) > 0 {
		t.batch.Add(model.InvalidationStream(t.state.Realm), api.AnyVersion, model.TypeInstancesTainted,
			model.TaintCreated{Instances: t.progress.Instances, Reason: t.formatReason(), NoRebuild: t.taint.NoRebuild})
	} else if t.progress.VisitedCount == len(t.taint.Frontier) && t.progress.NextIndex >= roots.Len() {
		t.batch.AddFinal(stream, api.StreamExists, model.TypeTaintApplied, model.Empty{})
	}
	return err
}

// formatReason quotes a client's reason that would otherwise be interpreted as one of the scheduler.
func (t *taintStep) formatReason() string {
	reason := t.taint.Reason
	if t.taint.IsFromClient() && (model.IsReplacementReason(reason) || strings.HasSuffix(reason, earlyTickReason)) {
		return model.FormatMessage(`"%s"`, reason)
	}
	return reason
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
	t.batch.RevokeRun(run.ID, &run.RunScheduled, api.StreamExists, model.NewTaintedOutcome(taintedPartition))
	return t.batch.OmitSealedStreams(t.reader, &run.RunScheduled)
}

// visitRoot also cancels a live run, which may have read the data that the taint declares wrong.
func (t *taintStep) visitRoot(name string) error {
	if target := t.state.Targets[name]; target != nil && target.Run != nil {
		return t.cancelRun(target.Run, name)
	}
	return t.taintInstance(api.Instance{Partition: name})
}

// overrideReplacement records a client's taint of a root that is being rebuilt after a replacement. Without
// that record, a model.LineageCheck would take its last instance for outdated instead of wrong.
func (t *taintStep) overrideReplacement(name string) error {
	head, err := t.reader.ReadPartition(name)
	if err != nil || head.IsSealed {
		return err
	}
	replaced, found, err := t.reader.FindPendingReplacement(name, head)
	if found {
		// The invalidation makes the other realms repeat their checks.
		t.progress.Instances = append(t.progress.Instances, api.Instance{Partition: name, RunID: replaced.RunID})
		t.batch.Add(model.PartitionStream(name), head.Version, model.TypePartitionTainted, model.PartitionRecord{RunID: replaced.RunID, Job: replaced.Job, Message: t.formatMessage()})
	}
	return err
}

// formatMessage returns the Message of the taint's PartitionTainted events.
func (t *taintStep) formatMessage() string {
	return model.FormatTaintMessage(t.taint.ID, cmp.Or(t.formatReason(), "no reason given"))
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

// taintInstance applies the taint to instance as described at model.Reader.FindTaintedRecord.
func (t *taintStep) taintInstance(instance api.Instance) error {
	t.readCount++
	stream := model.PartitionStream(instance.Partition)
	message := t.formatMessage()
	head, err := t.reader.ReadPartition(instance.Partition)
	isHandled := !head.IsInstance(head.RunID) && (head.Message == message || t.isRebuilding(instance.Partition, head))
	// A consumer whose tick is not due stays tainted when its input is rebuilt.
	isHandled = isHandled || instance.RunID != "" && isRetracted(head)
	if err != nil || isHandled || t.batch.Contains(stream) {
		return err
	}
	record, err := t.reader.FindTaintedRecord(instance, head, !t.taint.NoRebuild)
	if record == nil {
		return err
	}
	t.progress.Instances = append(t.progress.Instances, api.Instance{Partition: instance.Partition, RunID: record.RunID})
	t.batch.Require(stream, head.Version)
	if head.IsSealed {
		return nil
	}
	t.batch.Add(stream, head.Version, model.TypePartitionTainted, model.PartitionRecord{RunID: record.RunID, Job: record.Job, Message: message})
	if t.taint.NoRebuild {
		return t.repeatPastTick(instance.Partition, head)
	}
	discoveredInputs, err := t.selectDiscoveredInputs(instance.Partition, record)
	t.batch.CreateWant(model.GeneratedIDPrefix+"rebuild:"+t.generateID(), model.WantCreated{Partition: instance.Partition, Source: model.SourceTaint, DiscoveredInputs: discoveredInputs})
	return err
}

// selectDiscoveredInputs returns those of record, unless its run had another definition than the job has now, or is deleted.
func (t *taintStep) selectDiscoveredInputs(name string, record *model.PartitionRecord) ([]string, error) {
	job, _ := t.state.ActiveJobs().FindJob(name)
	if job == nil || len(record.DiscoveredInputs) == 0 {
		return nil, nil
	}
	t.readCount++
	run, err := t.reader.ReadScheduledRun(t.state.Realm, record.RunID)
	if !job.HasDefinition(run.Job) {
		return nil, err
	}
	return record.DiscoveredInputs, nil
}

// isRebuilding reports whether the partition name, whose current record is head, gets a run that reflects the taint.
// A deferred failure gets none, and inputs that the last run has reported as missing can fail before the next.
func (t *taintStep) isRebuilding(name string, head model.PartitionHead) bool {
	target := t.state.Targets[name]
	if target == nil || target.DeferredFailure != nil {
		return false
	}
	if head.State == api.PartitionMissing && len(target.DiscoveredInputs) > 0 {
		return target.FindNewRebuildWant() != nil
	}
	return slices.ContainsFunc(target.Wants, func(want *model.Want) bool { return want.Source == model.SourceTaint })
}
