package scheduler

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const tickWantIDPrefix = model.GeneratedIDPrefix + "tick:"

func (s *tickScheduler) planSchedules() {
	if s.topology.Clock.Unconfirmed || s.isRepairing() {
		return
	}
	for _, job := range s.state.ActiveJobs() {
		if key := (model.Key{Kind: model.KindSchedule, Name: job.Key}); job.Spec.Ticks != nil && s.countOpen(model.KindWant) < model.MaxOpenWants {
			s.attemptStep(key, func() error { return s.fireTicks(key, job) })
		}
	}
}

// fireTicks records each due tick in one append with its wants, so it fires once unless the realm clock steps back.
func (s *tickScheduler) fireTicks(key model.Key, job *model.Job) error {
	due := job.Spec.Ticks.ListDue(s.state.LastTicks[job.Key], s.environment.RealmTime)
	if len(due) == 0 {
		return nil
	}
	fired := model.ScheduleFired{}
	if next := job.Spec.Ticks.FindNext(s.state.LastTicks[job.Key]); next.Before(due[0]) {
		fired.FirstSkippedTick = next
		slog.Warn("skipped the ticks beyond catch_up", "job", job.Info.Name, "from", next, "before", due[0])
	}
	batch := s.addJobDecision(key)
	for ; len(due) > 0 && !batch.IsFull(); due, fired = due[1:], (model.ScheduleFired{}) {
		fired.Tick = due[0]
		names, err := job.Spec.Ticks.ExpandPartitions(s.state.Realm, due[0])
		if err != nil {
			slog.Warn("skipped a tick without valid partitions", "job", job.Info.Name, "tick", due[0], "error", err)
			fired.Error, err = model.FormatMessage("%v", err), nil
		}
		batch.Add(model.KindSchedule.Stream(s.state.Realm, job.Key), api.AnyVersion, model.TypeScheduleFired, fired)
		for index := 0; err == nil && index < len(names); index++ {
			created := model.WantCreated{Partition: names[index], Source: model.SourceSchedule, TTL: job.Info.Schedule.TTL, Tick: newTickTrace(s.state, due[0])}
			err = s.createTickWant(batch, formatTickWantID(job.Info.Name, due[0], index), created)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// formatTickWantID returns the ID that a want has when its tick first fires.
func formatTickWantID(jobName string, tick time.Time, index int) string {
	return fmt.Sprintf("%s%s:%s:%d", tickWantIDPrefix, jobName, tick.Format(model.TickLayout), index)
}

// createTickWant creates the want of a tick once since the last step back of the realm clock,
// also if the tick has fired for a job of the same name that this one has replaced.
// It taints what a firing before that step has built.
func (s *tickScheduler) createTickWant(batch *model.Batch, id string, created model.WantCreated) error {
	reader, stepPosition := s.environment.Reader, s.state.Timeline.StepBackPosition
	first, hasFired, err := reader.ReadEvent(model.KindWant.Stream(s.state.Realm, id), 0)
	switch {
	case model.IsDeleted(err):
		// Retention has deleted the want of this tick or a later one, so the realm clock has stepped back since it fired.
	case err != nil || first.Position > stepPosition:
		return err
	case !hasFired:
		batch.CreateWant(id, created)
		return nil
	}
	id = fmt.Sprintf("%s:%d", id, stepPosition)
	if exists, err := reader.Exists(model.KindWant.Stream(s.state.Realm, id)); exists || err != nil {
		return err
	}
	head, err := reader.ReadPartition(created.Partition)
	if err != nil {
		return err
	}
	start, err := reader.ReadStart(created.Partition, head)
	if (head.State == api.PartitionBuilt || head.State == api.PartitionBuilding) && start.Position < stepPosition {
		batch.CreateTaint(earlyTaintIDPrefix+s.generateID(), model.TaintCreated{Partition: created.Partition, Reason: earlyTickReason})
	}
	batch.CreateWant(id, created)
	return err
}
