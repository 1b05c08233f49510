package scheduler

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	defaultBackfillMaxActive = 256
	// backfillRefillDivisor delays an expansion until that fraction of max_active is free.
	backfillRefillDivisor = 8
)

func (s *Scheduler) planSchedules() {
	for _, job := range s.state.ActiveJobs() {
		if key := (model.Key{Kind: model.KindSchedule, Name: job.Key}); job.Spec.Ticks != nil && s.countOpen(model.KindWant) < model.MaxOpenWants {
			s.attemptStep(key, func() error { return s.fireTicks(key, job) })
		}
	}
}

// fireTicks records each due tick in one append with its wants, so it fires once.
func (s *Scheduler) fireTicks(key model.Key, job *model.Job) error {
	due := job.Spec.Ticks.ListDue(s.state.LastTicks[job.Key], s.environment.RealmTime)
	if len(due) == 0 {
		return nil
	}
	batch := s.addDecision(key)
	for ; len(due) > 0 && !batch.IsFull(); due = due[1:] {
		batch.Add(model.KindSchedule.Stream(s.state.Realm, job.Key), api.AnyVersion, model.TypeScheduleFired, model.ScheduleFired{Tick: due[0]})
		if err := s.createTickWants(batch, job, due[0]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scheduler) createTickWants(batch *model.Batch, job *model.Job, tick time.Time) error {
	names, err := job.Spec.Ticks.ExpandPartitions(s.state.Realm, tick)
	for index := range names.Len() {
		id := fmt.Sprintf("%stick:%s:%s:%d", model.GeneratedIDPrefix, job.Info.Name, tick.Format("20060102T150405Z"), index)
		// The tick may have fired for a job of the same name that this one has replaced.
		exists, err := s.environment.Reader.Exists(model.KindWant.Stream(s.state.Realm, id))
		if err != nil {
			return err
		}
		if !exists {
			batch.CreateWant(id, model.WantCreated{Partition: names.At(index), Source: model.SourceSchedule, TTL: job.Info.Schedule.TTL})
		}
	}
	return err
}

func (s *Scheduler) planBackfills(recordsProgress bool) {
	for _, backfill := range model.SortByCreation(s.state.Backfills) {
		key := model.Key{Kind: model.KindBackfill, Name: backfill.ID}
		s.attemptStep(key, func() error { return s.advanceBackfill(key, backfill, recordsProgress) })
	}
}

func (s *Scheduler) advanceBackfill(key model.Key, backfill *model.Backfill, recordsProgress bool) error {
	names, err := backfill.ParsePartitions()
	if err != nil {
		return err
	}
	progress := backfill.Progress
	remainingCount := names.Len() - progress.CreatedCount
	if remainingCount <= 0 && progress.CountActive() <= 0 {
		state := api.BackfillSucceeded
		if progress.FailedCount > 0 {
			state = api.BackfillFailed
		}
		s.addDecision(key).EndBackfill(backfill.ID, state, progress)
		return nil
	}
	maxActive := min(cmp.Or(backfill.MaxActive, defaultBackfillMaxActive), progress.CountActive()+model.MaxOpenWants/2-s.countOpen(model.KindWant))
	needsRefill := remainingCount > 0 && maxActive-progress.CountActive() >= max(1, maxActive/backfillRefillDivisor)
	if !needsRefill && (!recordsProgress || progress == backfill.Recorded) {
		return nil
	}
	batch := s.addDecision(key)
	for ; progress.CreatedCount < names.Len() && progress.CountActive() < maxActive && !batch.IsFull(); progress.CreatedCount++ {
		batch.CreateWant(fmt.Sprintf("%sbackfill:%s:%d", model.GeneratedIDPrefix, backfill.ID, progress.CreatedCount), model.WantCreated{
			Partition: names.At(progress.CreatedCount), Source: model.SourceBackfill, Priority: backfill.Priority, BackfillID: backfill.ID,
		})
	}
	batch.Add(model.KindBackfill.Stream(s.state.Realm, backfill.ID), api.StreamExists, model.TypeBackfillAdvanced, progress)
	return nil
}
