package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// maxTaintStepReads and maxTaintStepInstances bound one step of a taint.
	maxTaintStepReads     = 2000
	maxTaintStepInstances = 500
)

// planTaint advances the oldest taint by one step. Later taints wait, because they skip what this one has tainted.
// No answer waits for a step: the model.Evaluator knows the open taints.
func (s *schedulerCore) planTaint() {
	taint := s.state.FindOldestTaint()
	if taint == nil {
		return
	}
	key := model.Key{Kind: model.KindTaint, Name: taint.ID}
	if s.followedRuns.taintPosition != taint.Position {
		s.followedRuns = followedRuns{taintPosition: taint.Position, isFollowed: make(map[string]bool)}
	}
	s.attemptStep(key, func() error {
		step := taintStep{
			state: s.state, reader: s.environment.Reader, listStreams: s.environment.ListStreams, taint: taint, batch: s.addDecision(key),
			generateID: s.generateID, realmTime: s.environment.RealmTime, isHandled: make(map[string]bool), isFollowed: s.followedRuns.isFollowed,
		}
		s.decisions[len(s.decisions)-1].onCommit = func() {
			for _, instance := range step.replaced {
				step.isFollowed[instance.RunID] = true
			}
		}
		if s.topology.FormatVersion >= format.V3 {
			step.announcedCause = taint.Cause
		}
		if err := step.buildBatch(); err != nil {
			return err
		}
		return s.requestConfirmations(step.batch, taint)
	})
}

// followedRuns has the replaced instances that the taint at taintPosition has added to its frontier. No partition records
// those, so it keeps the search from following each path to one. A new scheduler can repeat one, which has no effect.
type followedRuns struct {
	taintPosition api.Position
	isFollowed    map[string]bool
}

// taintStep builds one append of the search that is described at model.Taint. A method with the result isDone
// returns false if the step is full. The next step then repeats that call.
//
// It omits the events for a partition or queue stream that an application has sealed, which the store would always refuse.
type taintStep struct {
	state          *model.State
	reader         model.Reader
	listStreams    func(api.ListStreamsRequest) (api.StreamList, error)
	taint          *model.Taint
	batch          *model.Batch
	generateID     func() string
	realmTime      time.Time
	announcedCause model.Cause

	progress  model.TaintAdvanced
	readCount int
	// isHandled has the partitions that the step has tainted or requested.
	isHandled map[string]bool
	// replaced has the instances that the step invalidates without their partitions, and isFollowed the run IDs of those of earlier steps.
	replaced   []api.Instance
	isFollowed map[string]bool
	// readers has the live runs by the partition and by the run ID of each input.
	readers map[string][]*model.Run
}

func (t *taintStep) buildBatch() error {
	t.progress = model.TaintAdvanced{NextIndex: t.taint.NextIndex, NextConsumer: t.taint.NextConsumer, TaintCursor: t.taint.TaintCursor}
	t.indexReaders()
	isDone := true
	for _, advance := range []func() (bool, error){t.addPredecessors, t.visitFrontier, t.visitRoots, t.visitTickRange} {
		var err error
		if isDone, err = advance(); err != nil {
			return err
		} else if !isDone {
			break
		}
	}
	stream := model.KindTaint.Stream(t.state.Realm, t.taint.ID)
	announced := slices.Concat(t.progress.Instances, t.replaced)
	for _, instance := range t.replaced {
		// Without its name, the partition is not listed as tainted.
		t.progress.Instances = append(t.progress.Instances, api.Instance{RunID: instance.RunID})
	}
	t.batch.Add(stream, api.StreamExists, model.TypeTaintAdvanced, t.progress)
	if len(t.progress.Instances) > 0 {
		t.batch.Add(model.InvalidationStream(t.state.Realm), api.AnyVersion, model.TypeInstancesTainted,
			model.TaintCreated{Instances: announced, Reason: t.formatReason(), NoRebuild: t.taint.NoRebuild, Cause: t.announcedCause})
	} else if isDone {
		t.batch.AddFinal(stream, api.StreamExists, model.TypeTaintApplied, model.Empty{})
	}
	return nil
}

func (t *taintStep) indexReaders() {
	t.readers = make(map[string][]*model.Run)
	for _, run := range model.SortByCreation(t.state.Runs) {
		for _, input := range run.Inputs {
			t.readers[input.Partition] = append(t.readers[input.Partition], run)
			t.readers[input.RunID] = append(t.readers[input.RunID], run)
		}
	}
}

// formatReason quotes a client's reason for other realms, so that a realm of format version 2 never takes it for one of the scheduler.
func (t *taintStep) formatReason() string {
	if t.taint.IsFromClient() && t.taint.Reason != "" {
		return model.FormatMessage(`"%s"`, t.taint.Reason)
	}
	return t.taint.Reason
}

func (t *taintStep) isFull() bool {
	return t.batch.IsFull() || t.readCount >= maxTaintStepReads || len(t.progress.Instances)+len(t.replaced) >= maxTaintStepInstances
}

func (t *taintStep) visitFrontier() (isDone bool, err error) {
	visitReaders, visitConsumer := t.cancelRuns, t.taintPartition
	if t.taint.Cause == model.CauseReplaced {
		visitReaders, visitConsumer = t.repeatRuns, t.rebuildConsumer
	}
	for _, instance := range t.taint.Frontier {
		if isDone, err = visitReaders(t.readers[instance.RunID], instance.Partition); !isDone {
			return false, err
		}
		t.readCount++
		if err := t.reader.VisitConsumers(t.state.Realm, instance.RunID, t.progress.NextConsumer, func(consumer api.Instance, version api.Version) (_ bool, err error) {
			t.progress.NextConsumer = version
			if isDone, err = visitConsumer(consumer); isDone && t.taint.Cause != model.CauseReplaced {
				err = t.addReplacedConsumer(consumer, instance.RunID)
			}
			return isDone, err
		}); err != nil || !isDone {
			return false, err
		}
		t.progress.VisitedCount++
		t.progress.NextConsumer = 0
		if t.isFull() {
			return false, nil
		}
	}
	return true, nil
}

// addReplacedConsumer invalidates consumer if a successor has replaced it without the input inputRunID.
// Its own consumers may not have been rebuilt yet, and a realm that lacks the successor may read it.
func (t *taintStep) addReplacedConsumer(consumer api.Instance, inputRunID string) error {
	if t.isHandled[consumer.Partition] || t.isFollowed[consumer.RunID] || slices.Contains(t.replaced, consumer) {
		return nil
	}
	head, err := t.reader.ReadPartition(consumer.Partition)
	if err != nil || head.State == api.PartitionTainted {
		return err
	}
	isSeparate, readCount, err := t.reader.IsReplacedSeparately(consumer, head, inputRunID)
	if t.readCount += 1 + readCount; isSeparate {
		t.replaced = append(t.replaced, consumer)
	}
	return err
}

// visitRoots also cancels a live run, which may have read the data that the taint declares wrong.
func (t *taintStep) visitRoots() (isDone bool, err error) {
	for roots := t.taint.Roots(); t.progress.NextIndex < roots.Len(); t.progress.NextIndex++ {
		name := roots.At(t.progress.NextIndex)
		if isDone, err = t.cancelRuns(t.listLiveRun(name), name); isDone {
			isDone, err = t.taintPartition(api.Instance{Partition: name})
		}
		if !isDone {
			return false, err
		}
	}
	return true, nil
}

// visitTickRange compares one page of partitions with model.TaintCreated.Ticks. Retention keeps their streams, unlike those of runs.
func (t *taintStep) visitTickRange() (isDone bool, _ error) {
	if t.taint.Ticks == nil {
		return true, nil
	}
	page, err := t.listStreams(api.ListStreamsRequest{
		Prefix: model.KindPartition.Stream(t.state.Realm, ""), After: t.progress.LastStream, Limit: maxTaintStepInstances, Stale: true,
	})
	if err != nil {
		return false, err
	}
	for _, listed := range page.Streams {
		_, path := model.SplitStream(listed.Stream)
		if isDone, err := t.visitRunsOf(t.state.Realm + "/" + path); !isDone {
			return false, err
		}
		t.progress.LastStream = listed.Stream
	}
	return page.End, nil
}

func (t *taintStep) visitRunsOf(name string) (isDone bool, _ error) {
	head, err := t.reader.ReadPartition(name)
	instance, instanceErr := t.reader.ReadInstance(name, head)
	start, startErr := t.reader.ReadStart(name, instance)
	if err := cmp.Or(err, instanceErr, startErr); err != nil {
		return false, err
	}
	if t.taint.NamesRun(t.state.Realm, t.state.Realm, start) {
		return t.taintPartition(api.Instance{Partition: name, RunID: instance.RunID})
	}
	if head.State == api.PartitionBuilding && t.taint.NamesRun(t.state.Realm, t.state.Realm, head) {
		// The run may have succeeded since the State was folded. Its seal then makes the step fail and repeat.
		return t.cancelRuns(t.listLiveRun(name), name)
	}
	return true, nil
}

func (t *taintStep) listLiveRun(name string) []*model.Run {
	if target := t.state.Targets[name]; target != nil && target.Run != nil {
		return []*model.Run{target.Run}
	}
	return nil
}

// cancelRuns leaves the wants open, so each partition is built again. If a run succeeds first, its seal makes this step fail and repeat.
// Its reads are not counted: a step that is full of runs that it cannot cancel would make no progress.
func (t *taintStep) cancelRuns(runs []*model.Run, taintedPartition string) (isDone bool, _ error) {
	for _, run := range runs {
		if t.batch.Seals(model.KindRun.Stream(t.state.Realm, run.ID)) {
			continue
		}
		if t.batch.IsFull() {
			return false, nil
		}
		// The store also refuses the success of a run whose partition stream is sealed.
		isSealed, err := t.reader.IsSealed(model.PartitionStream(run.Partition))
		if err == nil && !isSealed {
			outcome := model.NewTaintedOutcome(cmp.Or(taintedPartition, "an input"))
			outcome.TaintID = t.taint.ID
			t.batch.RevokeRun(run.ID, &run.RunScheduled, api.StreamExists, outcome)
			err = t.batch.OmitSealedStreams(t.reader, &run.RunScheduled)
		}
		if err != nil {
			return false, err
		}
	}
	return true, nil
}

// taintPartition applies the taint to the partition of consumer, as described at model.Reader.FindTaintedRecord.
func (t *taintStep) taintPartition(consumer api.Instance) (isDone bool, _ error) {
	name := consumer.Partition
	if t.isFull() || t.isHandled[name] {
		return t.isHandled[name], nil
	}
	t.readCount++
	head, err := t.reader.ReadPartition(name)
	// A consumer whose tick is not due stays tainted when its input is rebuilt.
	if err != nil || head.TaintID == t.taint.ID || consumer.RunID != "" && isRetracted(head) {
		return err == nil, err
	}
	record, err := t.reader.FindTaintedRecord(consumer, head, !t.taint.NoRebuild)
	if record == nil || !record.IsInstance(record.RunID) && t.isRebuilding(name, head) {
		return err == nil, err
	}
	if isDone, err := t.cancelRuns(slices.Concat(t.listLiveRun(name), t.readers[name]), name); !isDone {
		return false, err
	}
	t.isHandled[name] = true
	t.progress.Instances = append(t.progress.Instances, api.Instance{Partition: name, RunID: record.RunID})
	if err := t.recordTaint(name, head, record); err != nil {
		return false, err
	}
	trace, err := t.reader.ReadTrace(name, *record)
	if err != nil {
		return false, err
	}
	t.progress.NextPredecessor = trace.Replaces
	return t.addPredecessors()
}

func (t *taintStep) recordTaint(name string, head model.PartitionHead, record *model.PartitionHead) error {
	stream := model.PartitionStream(name)
	t.batch.Require(stream, head.Version)
	if head.IsSealed {
		return nil
	}
	t.batch.Add(stream, head.Version, model.TypePartitionTainted, model.PartitionRecord{
		RunID: record.RunID, Job: record.Job, TaintID: t.taint.ID, Cause: t.taint.Cause, NoRebuild: t.taint.NoRebuild,
		Trace:   model.Trace{SourcePosition: head.SourcePosition, Tick: head.Tick},
		Message: model.FormatMessage("taint %s: %s", t.taint.ID, cmp.Or(t.taint.Reason, "no reason given")),
	})
	if t.taint.NoRebuild {
		return t.repeatPastTick(name, record)
	}
	t.readCount++
	discoveredInputs, err := inheritDiscoveredInputs(t.reader, t.state, name, &record.PartitionRecord)
	createRebuildWant(t.batch, t.generateID(), model.WantCreated{Partition: name, Source: model.SourceTaint, DiscoveredInputs: discoveredInputs})
	return err
}

// addPredecessors adds the instances that the tainted one has replaced to the frontier. Their consumers may not have been rebuilt yet.
func (t *taintStep) addPredecessors() (isDone bool, _ error) {
	for t.progress.NextPredecessor != nil {
		if t.isFull() {
			return false, nil
		}
		predecessor := t.progress.NextPredecessor
		t.readCount++
		start, err := t.reader.ReadPartitionAt(predecessor.Partition, predecessor.Version-1)
		if err != nil {
			return false, err
		}
		t.progress.Instances = append(t.progress.Instances, predecessor.Instance)
		t.progress.NextPredecessor = nil
		if start.State == api.PartitionBuilding {
			t.progress.NextPredecessor = start.Replaces
		}
	}
	return true, nil
}

// inheritDiscoveredInputs returns those of record, unless its run had another definition than the job has now, or is deleted.
func inheritDiscoveredInputs(reader model.Reader, state *model.State, name string, record *model.PartitionRecord) ([]string, error) {
	job, _ := state.ActiveJobs().FindJob(name)
	if job == nil || len(record.DiscoveredInputs) == 0 {
		return nil, nil
	}
	run, err := reader.ReadScheduledRun(state.Realm, record.RunID)
	if !job.HasDefinition(run.Job) {
		return nil, err
	}
	return record.DiscoveredInputs, nil
}

// isRebuilding reports whether the partition name, which has head and no instance, gets a run that reflects the taint.
// A deferred failure gets none, and inputs that the last run has reported as missing can fail before the next.
func (t *taintStep) isRebuilding(name string, head model.PartitionHead) bool {
	target := t.state.Targets[name]
	if target == nil || target.DeferredFailure != nil {
		return false
	}
	if head.State == api.PartitionMissing && len(target.DiscoveredInputs) > 0 {
		return target.FindNewRebuildWant() != nil
	}
	return slices.ContainsFunc(target.Wants, (*model.Want).IsRebuild)
}

// repeatRuns requests the partitions of live runs that read a replaced instance. The runs continue.
func (t *taintStep) repeatRuns(runs []*model.Run, _ string) (isDone bool, _ error) {
	for _, run := range runs {
		if t.batch.IsFull() {
			return false, nil
		}
		t.requestRebuild(run.Partition, run.Position)
	}
	return true, nil
}

// rebuildConsumer requests the partition of consumer if the replaced input may matter to it. The want evaluates whether it does.
func (t *taintStep) rebuildConsumer(consumer api.Instance) (isDone bool, _ error) {
	if t.isFull() {
		return false, nil
	}
	t.readCount++
	head, err := t.reader.ReadPartition(consumer.Partition)
	if err != nil || head.State == api.PartitionTainted {
		return err == nil, err
	}
	record, err := t.reader.FindTaintedRecord(consumer, head, true)
	if record != nil || head.RunID == consumer.RunID && t.state.Resumptions[consumer.Partition] != nil {
		t.requestRebuild(consumer.Partition, head.Position)
	}
	return err == nil, err
}

// requestRebuild creates a want, unless one follows lastPosition, which is at or after the start of the partition's last run.
func (t *taintStep) requestRebuild(name string, lastPosition api.Position) {
	target := cmp.Or(t.state.Targets[name], &model.Target{})
	isRequested := slices.ContainsFunc(target.Wants, func(want *model.Want) bool { return want.Source == model.SourceStale && want.Position > lastPosition })
	if !isRequested && !t.isHandled[name] {
		t.isHandled[name] = true
		createRebuildWant(t.batch, t.generateID(), model.WantCreated{Partition: name, Source: model.SourceStale})
	}
}
