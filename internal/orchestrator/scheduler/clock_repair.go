package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// After a corrected clock error, no partition stays built for a tick that fired early. The model.EarlyTicks become a
// taint with a model.TickRange: without a rebuild for the ticks that fire again later, and with one for those that are
// due. Each realm that has such a taint cancels the wants that are not due, and passes it to the realms that it has
// asked for inputs of those ticks. Nothing here is stored but the taints, so a new scheduler repeats it without effect.

const (
	earlyTaintIDPrefix = model.GeneratedIDPrefix + "early:"
	earlyTickReason    = "it was built for a tick that fired while a realm clock was ahead"
	// maxTickSearchNames bounds the partitions that findFiredTick expands, and tickNamesPerRead of them cost as much as a read.
	maxTickSearchNames = 20_000
	tickNamesPerRead   = 8
)

var clockRepairKey = model.Key{Kind: model.KindScheduler, Name: "repair"}

// isRepairing reports whether ticks must wait, because the taint of their early firing would reach their new wants' inputs.
func (s *tickScheduler) isRepairing() bool {
	for _, taint := range s.state.Taints {
		if taint.Ticks != nil && taint.Ticks.Source == "" {
			return true
		}
	}
	return s.state.Timeline.EarlyTicks != nil && s.topology.FormatVersion >= format.V3
}

// planClockRepair reports whether the round must end, so that no early want causes a run or a request meanwhile.
func (s *tickScheduler) planClockRepair() (endsRound bool) {
	var taints []*model.Taint
	for _, taint := range s.state.Taints {
		if taint.Ticks != nil {
			taints = append(taints, taint)
		}
	}
	early := s.state.Timeline.EarlyTicks
	isTaintDue := early != nil && s.topology.FormatVersion >= format.V3 && !s.topology.Clock.Unconfirmed
	if len(taints) == 0 && !isTaintDue {
		return false
	}
	slices.SortFunc(taints, func(first, second *model.Taint) int { return cmp.Compare(first.Position, second.Position) })
	decisionCount, succeeded := s.attemptStep(clockRepairKey, func() (err error) {
		decision := s.newDecision(clockRepairKey)
		if isTaintDue {
			err = s.taintEarlyTicks(decision.Batch, early)
		}
		for _, taint := range taints {
			// The cancels precede the taint in the outbox, so that an owner does not build an input again.
			err = cmp.Or(err, s.cancelEarlyWants(decision.Batch, taint), s.forwardTaint(decision.Batch, taint))
		}
		s.addUnlessEmpty(decision)
		return err
	})
	return decisionCount > 0 || !succeeded
}

func (s *tickScheduler) taintEarlyTicks(batch *model.Batch, early *model.EarlyTicks) error {
	batch.Add(model.TimeStream(s.state.Realm), api.AnyVersion, model.TypeEarlyTicksRetracted, model.Empty{})
	fired, err := s.environment.ListStreams(api.ListStreamsRequest{Prefix: model.KindSchedule.Stream(s.state.Realm, ""), Limit: 1, Stale: true})
	if len(fired.Streams) == 0 {
		return err
	}
	due := model.TickRange{After: early.StartPosition, End: early.EndPosition, AfterTime: early.After}
	future := due
	if now := s.environment.RealmTime; now.After(early.After) {
		due.EndTime, future.AfterTime = now, now
	}
	// This order keeps the rebuild of a due input from rebuilding a consumer that is not due.
	batch.CreateTaint(earlyTaintIDPrefix+s.generateID(), model.TaintCreated{Ticks: &future, Reason: earlyTickReason, Cause: model.CauseEarlyTick, NoRebuild: true})
	if !due.EndTime.IsZero() {
		batch.CreateTaint(earlyTaintIDPrefix+s.generateID(), model.TaintCreated{Ticks: &due, Reason: earlyTickReason})
	}
	return nil
}

func (s *tickScheduler) cancelEarlyWants(batch *model.Batch, taint *model.Taint) error {
	if !taint.NoRebuild {
		return nil
	}
	for _, want := range model.SortByCreation(s.state.Wants) {
		if batch.IsFull() {
			break
		}
		tick, err := s.findTick(want, s.environment.Reader.ReadPartition)
		if err != nil {
			return err
		}
		if taint.Ticks.Includes(tick) && want.Outcome == nil && !batch.Seals(model.KindWant.Stream(s.state.Realm, want.ID)) {
			batch.CancelWant(want.ID, want.Partition, model.WantOutcome{Superseded: true, Message: "its tick fired while a realm clock was ahead"})
		}
	}
	return nil
}

// forwardTaint sends taint once to each realm that may have a want of its ticks, also a retired one, which may return.
// It has the form of a confirmation, which needs no export. An owner of format version 2 applies that without an effect.
func (s *tickScheduler) forwardTaint(batch *model.Batch, taint *model.Taint) error {
	prefix := model.NameTickRequestsPrefix(s.state.Realm, taint.Ticks.Source)
	for request := (api.ListStreamsRequest{Prefix: prefix, Stale: true}); taint.Position > s.forwardedPosition; {
		page, err := s.environment.ListStreams(request)
		for index := 0; err == nil && index < len(page.Streams) && !batch.IsFull(); index++ {
			request.After = page.Streams[index].Stream
			err = s.sendTaint(batch, taint, strings.TrimPrefix(request.After, prefix))
		}
		if err != nil || batch.IsFull() {
			return err
		}
		if page.End {
			break
		}
	}
	if len(batch.Appends()) == 1 {
		s.forwardedPosition = max(s.forwardedPosition, taint.Position)
	}
	return nil
}

func (s *tickScheduler) sendTaint(batch *model.Batch, taint *model.Taint, owner string) error {
	id := fmt.Sprintf("%searly:%d:%s", model.ConfirmationIDPrefix, taint.Position, owner)
	isSent, err := s.environment.Reader.Exists(model.KindTaint.Stream(s.state.Realm, id))
	if isSent || err != nil {
		return err
	}
	last, _, err := s.environment.Reader.ReadEvent(model.NameTickRequestsPrefix(s.state.Realm, taint.Ticks.Source)+owner, api.StreamEnd)
	// The positions of another realm's ticks cannot be compared with that of the last request.
	if err == nil && (taint.Ticks.Source != "" || last.Position > taint.Ticks.After) {
		batch.CreateTaint(id, model.TaintCreated{
			Partition: owner + "/" + confirmationPath, Ticks: taint.Ticks, Reason: taint.Reason, Cause: taint.Cause, NoRebuild: taint.NoRebuild,
		})
	}
	return err
}

// findTick returns the tick that has caused want, or nil.
func (s *schedulerCore) findTick(want *model.Want, readHead model.HeadReader) (*model.TickTrace, error) {
	if want.Tick != nil || !want.IsRepetition() {
		return want.Tick, nil
	}
	if head, err := readHead(want.Partition); err != nil || head.SourcePosition > 0 {
		return head.Tick, err
	}
	start, _, err := model.ReadLatest[model.PartitionRecord](s.environment.Reader, model.PartitionStream(want.Partition), model.TypePartitionBuilding)
	return start.Tick, err
}

// awaitsTick reports whether the wants of target only repeat those of a tick that is not due. A taint that
// was created while a clock was ahead can request that rebuild after the taint of the tick itself has ended.
func (s *wantScheduler) awaitsTick(name string, target *model.Target) (bool, error) {
	if slices.ContainsFunc(target.Wants, func(want *model.Want) bool { return !want.IsRepetition() }) {
		return false, nil
	}
	tick, err := s.findTick(target.Wants[0], s.lineage.ReadHead)
	if tick == nil || tick.Time.Sub(s.environment.RealmTime) <= api.ClockTolerance {
		return false, err
	}
	s.timers.putUnlessLater(name, tick.Time)
	return true, err
}

// repeatPastTick is for a partition that the taint does not rebuild, whose last instance has record.
// It requests the partition if a tick that needs it has passed, because that does not fire again.
func (t *taintStep) repeatPastTick(name string, record *model.PartitionHead) error {
	if t.taint.Cause != model.CauseEarlyTick {
		return nil
	}
	start, err := t.reader.ReadStart(name, *record)
	tick := start.Tick
	if tick == nil || tick.Time.After(t.realmTime) || t.taint.Ticks.Includes(tick) {
		tick = t.findFiredTick(name, start.Time)
	}
	if tick != nil {
		createRebuildWant(t.batch, t.generateID(), model.WantCreated{Partition: name, Source: model.SourceSchedule, Tick: tick})
	}
	return err
}

// findFiredTick returns a tick after since that has requested the partition name, or nil. It has no run if that was built.
func (t *taintStep) findFiredTick(name string, since time.Time) *model.TickTrace {
	job, _ := t.state.ActiveJobs().FindJob(name)
	if job == nil || job.Spec.Ticks == nil || since.IsZero() {
		return nil
	}
	nameCount := 0
	defer func() { t.readCount += nameCount / tickNamesPerRead }()
	for tick := job.Spec.Ticks.FindNext(since); nameCount < maxTickSearchNames; tick = job.Spec.Ticks.FindNext(tick) {
		if tick.IsZero() || tick.After(t.state.LastTicks[job.Key]) || tick.After(t.realmTime) {
			break
		}
		names, _ := job.Spec.Ticks.ExpandPartitions(t.state.Realm, tick) // A tick without valid partitions has requested none.
		nameCount += max(1, len(names))
		if slices.Contains(names, name) {
			return newTickTrace(t.state, tick)
		}
	}
	return nil
}

func newTickTrace(state *model.State, tick time.Time) *model.TickTrace {
	return &model.TickTrace{Position: state.Position + 1, Time: tick}
}

// isRetracted reports whether head is the taint of an instance whose tick was not due, or of a consumer of one.
func isRetracted(head model.PartitionHead) bool {
	return head.State == api.PartitionTainted && head.Cause == model.CauseEarlyTick
}
