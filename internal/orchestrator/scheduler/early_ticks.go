package scheduler

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	// maxRetractionReads and maxRetractionTaints bound one step of a retraction.
	maxRetractionReads  = 2000
	maxRetractionTaints = 200
	earlyTaintIDPrefix  = model.GeneratedIDPrefix + "early:"
	earlyTickReason     = "its tick fired while the realm clock was ahead"
)

var retractionKey = model.Key{Kind: model.KindScheduler, Name: "retraction"}

// retraction taints what model.EarlyTicks have built, including the inputs that were built for them. For an input
// of another realm it sends a taint with a model.EarlyWant, from which that realm continues with a retraction of its own.
//
// It first collects the ticks' partitions. Those whose ticks are not yet due are
// tainted without a rebuild, and only then the others with one, so that no cascade
// rebuilds a partition early. Its progress is not stored: another epoch starts
// again, and skips the partitions that have been tainted or rebuilt.
type retraction struct {
	// EarlyTicks has only a StartPosition if the ticks are those of other realms. taintIDs are then the imported taints.
	model.EarlyTicks
	taintIDs                   []string
	steps, schedules, outboxes backwardScan
	// stepsBack has the steps back of the realm clock since StartPosition, if the ticks are those of other realms.
	stepsBack []model.ClockStepped
	// sent has the requests for other realms' partitions, by partition and newest first.
	sent map[string][]sentRequest
	// The queues are examined in this order. remote has other realms' inputs of future, which no early want requests again by then.
	future, remote, due []earlyPartition
	// queued has the lowest startPosition with which a partition has been in a queue.
	queued map[string]api.Position
	// timely has the partitions of the local ticks that may have used what was built for another realm's early ticks.
	timely    []string
	readCount int
}

// earlyPartition may have been built early by a run after startPosition. If it is due, a run after endPosition is not early.
type earlyPartition struct {
	name                       string
	isDue                      bool
	startPosition, endPosition api.Position
}

func (p earlyPartition) isEarlyAt(position api.Position) bool {
	return position > p.startPosition && (!p.isDue || position < p.endPosition)
}

func (r *retraction) isImported() bool { return r.EndPosition == 0 }

// isRetracted reports whether head is the result of a retraction in any realm.
func isRetracted(head model.PartitionHead) bool {
	return head.State == api.PartitionTainted && strings.HasSuffix(head.Message, earlyTickReason)
}

// planRetraction reports whether a retraction is in progress.
func (s *Scheduler) planRetraction() (isActive bool) {
	var early model.EarlyTicks
	if s.state.Timeline.EarlyTicks != nil {
		early, isActive = *s.state.Timeline.EarlyTicks, true
	}
	isCascading := false
	for id, taint := range s.state.Taints {
		isActive = isActive || taint.EarlyWant != nil
		isCascading = isCascading || strings.HasPrefix(id, earlyTaintIDPrefix)
	}
	if !isActive || s.retraction != nil && s.retraction.EndPosition != early.EndPosition {
		s.retraction = nil
	}
	if !isActive || isCascading {
		return isActive
	}
	if _, succeeded := s.attemptStep(retractionKey, func() error {
		if s.retraction == nil {
			if err := s.startRetraction(early); err != nil {
				return err
			}
		}
		return s.advanceRetraction()
	}); !succeeded {
		s.retraction = nil
	}
	return true
}

func (s *Scheduler) startRetraction(early model.EarlyTicks) error {
	s.retraction = &retraction{
		EarlyTicks: early, steps: newBackwardScan(model.TimeStream(s.state.Realm)),
		schedules: newBackwardScan(model.KindSchedule.Stream(s.state.Realm, "")), outboxes: newBackwardScan(model.KindOutbox.Stream(s.state.Realm, "")),
		sent: make(map[string][]sentRequest), queued: make(map[string]api.Position),
	}
	if s.retraction.isImported() {
		return s.collectEarlyWants()
	}
	return nil
}

func (s *Scheduler) advanceRetraction() error {
	r := s.retraction
	r.readCount = 0
	if r.isImported() {
		if err := s.advanceScan(&r.steps, r.collectStepBack); err != nil || !r.steps.hasEnded {
			return err
		}
	}
	if !r.schedules.hasEnded {
		if err := s.advanceScan(&r.schedules, s.collectTick); err != nil || !r.schedules.hasEnded {
			return err
		}
		// A partition of several ticks is rebuilt if one of them is due.
		roots := slices.Concat(r.due, r.future)
		r.due, r.future = nil, nil
		for _, root := range roots {
			s.enqueueEarlyPartition(root)
		}
	}
	if len(r.future) > 0 {
		return s.retractQueue(&r.future)
	}
	switch err := s.advanceScan(&r.outboxes, r.collectSentRequest); {
	case err != nil || !r.outboxes.hasEnded:
		return err
	case len(r.remote) > 0:
		return s.retractQueue(&r.remote)
	case len(r.due) > 0:
		return s.retractQueue(&r.due)
	case r.isImported():
		return s.finishImportedRetraction()
	}
	s.addDecision(retractionKey).Add(model.TimeStream(s.state.Realm), api.AnyVersion, model.TypeEarlyTicksRetracted, model.Empty{})
	return nil
}

func (s *Scheduler) enqueueEarlyPartition(early earlyPartition) {
	r := s.retraction
	if position, found := r.queued[early.name]; found && position <= early.startPosition {
		return
	}
	r.queued[early.name] = early.startPosition
	switch {
	case early.isDue:
		r.due = append(r.due, early)
	case partition.Realm(early.name) == s.state.Realm:
		r.future = append(r.future, early)
	default:
		r.remote = append(r.remote, early)
	}
}

// collectTick collects the partitions of one tick.
func (s *Scheduler) collectTick(event api.Event) error {
	r := s.retraction
	fired, err := model.Decode[model.ScheduleFired](event)
	if err != nil {
		model.ReportMalformed(event, err)
		return nil
	}
	if !fired.Tick.After(r.After) {
		return nil
	}
	_, jobName := model.SplitStream(event.Stream)
	if _, name, isImported := model.SplitImportedID(jobName); isImported {
		jobName = name
	}
	names, err := s.readTickPartitions(jobName, fired.Tick)
	r.readCount += len(names)
	for _, name := range names {
		switch early := (earlyPartition{name, !fired.Tick.After(s.environment.RealmTime), r.StartPosition, r.EndPosition}); {
		case r.isImported():
			if early.isDue && !r.isRevertedTick(fired.Tick, event.Position) {
				r.timely = append(r.timely, name)
			}
		case early.isDue:
			r.due = append(r.due, early)
		default:
			r.future = append(r.future, early)
		}
	}
	return err
}

func (s *Scheduler) retractQueue(queue *[]earlyPartition) (err error) {
	r, batch := s.retraction, s.addDecision(retractionKey)
	for err == nil && len(*queue) > 0 && r.readCount < 2*maxRetractionReads && !batch.IsFull() && batch.CountRequests(model.KindTaint) < maxRetractionTaints {
		early := (*queue)[0]
		*queue = (*queue)[1:]
		if partition.Realm(early.name) == s.state.Realm {
			err = s.retractPartition(batch, early)
		} else {
			s.retractRemoteInput(batch, early)
		}
	}
	return err
}

// retractPartition also enqueues the inputs that may have been built early for the partition.
func (s *Scheduler) retractPartition(batch *model.Batch, early earlyPartition) error {
	var discoveredInputs []string
	if target := s.state.Targets[early.name]; target != nil {
		discoveredInputs = target.DiscoveredInputs
	}
	resolution, err := s.state.ActiveJobs().Resolve(s.environment.Reader.ReadPartition, early.name, discoveredInputs, s.state.DefinedJobs(), s.matchRealms)
	if err != nil {
		return err
	}
	runPosition, err := s.readRunPosition(resolution.Head)
	s.retraction.readCount += 4 + len(resolution.Inputs) + len(resolution.Missing)
	if err != nil || 0 < runPosition && runPosition <= early.startPosition {
		return err
	}
	if runPosition > 0 {
		first, err := s.readFirstWant(resolution.Head.RunID)
		if err != nil || first != nil && first.Position < early.startPosition {
			return err
		}
	}
	isEarly := early.isEarlyAt(runPosition)
	if !early.isDue {
		// A run for a canceled want may have been scheduled in this round.
		isEarly = s.cancelEarlyWants(batch, early) > 0 || isEarly
	}
	if isEarly {
		s.taintEarlyBuild(batch, early.name, early.isDue)
	}
	inputs := slices.Concat(resolution.Missing, resolution.Head.OmittedInputs)
	for _, input := range resolution.Inputs {
		inputs = append(inputs, input.Partition)
	}
	for _, input := range resolution.Head.Inputs {
		inputs = append(inputs, input.Partition)
	}
	for _, input := range inputs {
		early.name = input
		s.enqueueEarlyPartition(early)
	}
	return nil
}

// cancelEarlyWants cancels the wants for a partition that an early tick may have caused, and returns their count.
func (s *Scheduler) cancelEarlyWants(batch *model.Batch, early earlyPartition) (count int) {
	target := s.state.Targets[early.name]
	if target == nil {
		return 0
	}
	for _, want := range target.Wants {
		isGenerated := isInputSource(want.Source) || want.Source == model.SourceTaint || want.Source == model.SourceSchedule && !s.retraction.isImported()
		if isGenerated && early.isEarlyAt(want.Position) && !batch.Seals(model.KindWant.Stream(s.state.Realm, want.ID)) {
			cancelEarlyWant(batch, want)
			count++
		}
	}
	return count
}

func isInputSource(source string) bool {
	return source == model.SourceInput || source == model.SourceOptional
}

func cancelEarlyWant(batch *model.Batch, want *model.Want) {
	batch.CancelWant(want.ID, want.Partition, model.WantOutcome{Superseded: true, Message: earlyTickReason})
}

func (s *Scheduler) taintEarlyBuild(batch *model.Batch, name string, rebuilds bool) {
	batch.CreateTaint(earlyTaintIDPrefix+s.generateID(), model.TaintCreated{Partition: name, Reason: earlyTickReason, NoRebuild: !rebuilds})
}

// readFirstWant returns the oldest want for which a run was scheduled, or nil if that is deleted.
func (s *Scheduler) readFirstWant(runID string) (*model.Want, error) {
	scheduled, err := s.environment.Reader.ReadScheduledRun(s.state.Realm, runID)
	if len(scheduled.WantIDs) == 0 {
		return nil, err
	}
	return s.environment.Reader.ReadWant(s.state.Realm, scheduled.WantIDs[0])
}

// readRunPosition returns the position at which the run of a built or building partition was scheduled, and otherwise 0.
func (s *Scheduler) readRunPosition(head model.PartitionHead) (api.Position, error) {
	if head.State != api.PartitionBuilt && head.State != api.PartitionBuilding {
		return 0, nil
	}
	scheduled, _, err := s.environment.Reader.ReadEvent(model.KindRun.Stream(s.state.Realm, head.RunID), 0)
	if model.IsDeleted(err) {
		return head.Position, nil
	}
	return scheduled.Position, err
}
