package scheduler

import (
	"cmp"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	defaultBackfillMaxActive = 256
	// backfillRefillDivisor delays an expansion until that fraction of max_active is free.
	backfillRefillDivisor = 8
)

func (s *schedulerCore) planBackfills(recordsProgress bool) {
	for _, backfill := range model.SortByCreation(s.state.Backfills) {
		key := model.Key{Kind: model.KindBackfill, Name: backfill.ID}
		s.attemptStep(key, func() error { return s.advanceBackfill(key, backfill, recordsProgress) })
	}
}

func (s *schedulerCore) advanceBackfill(key model.Key, backfill *model.Backfill, recordsProgress bool) (err error) {
	names, progress := backfill.Names(), backfill.Progress
	remainingCount := names.Len() - progress.CreatedCount
	if remainingCount <= 0 && progress.CountActive() <= 0 {
		state := api.BackfillSucceeded
		if progress.FailedCount > 0 {
			state = api.BackfillFailed
		}
		s.addDecision(key).EndBackfill(backfill.ID, state, progress)
		return nil
	}
	maxActive := min(cmp.Or(backfill.MaxActive, defaultBackfillMaxActive), progress.CountActive()+model.MaxOpenWants/2-s.countOpenFor(model.KindWant, backfill.ID))
	needsRefill := remainingCount > 0 && maxActive-progress.CountActive() >= max(1, maxActive/backfillRefillDivisor)
	if !needsRefill && (!recordsProgress || progress == backfill.Recorded) {
		return nil
	}
	var partitions []string
	for index := range min(remainingCount, maxActive-progress.CountActive(), api.MaxAppendEvents) {
		partitions = append(partitions, names.At(progress.CreatedCount+index))
	}
	// A range can have api.MaxBackfillPartitions names, so each is checked when it is due, not at the import.
	if origin, _, isImported := model.SplitImportedID(backfill.ID); isImported {
		if _, progress.Message, err = s.checkExport(origin, partitions...); err != nil {
			return err
		}
	}
	batch := s.addDecision(key)
	if progress.Message != "" {
		batch.EndBackfill(backfill.ID, api.BackfillFailed, progress)
		return nil
	}
	for ; len(partitions) > 0 && !batch.IsFull(); partitions = partitions[1:] {
		batch.CreateWant(fmt.Sprintf("%sbackfill:%s:%d", model.GeneratedIDPrefix, backfill.ID, progress.CreatedCount), model.WantCreated{
			Partition: partitions[0], Source: model.SourceBackfill, Priority: backfill.Priority, BackfillID: backfill.ID,
		})
		progress.CreatedCount++
	}
	batch.Add(model.KindBackfill.Stream(s.state.Realm, backfill.ID), api.StreamExists, model.TypeBackfillAdvanced, progress)
	return nil
}
