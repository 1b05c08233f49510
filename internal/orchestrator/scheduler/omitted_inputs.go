package scheduler

import (
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxRunAppendWants is the count of wants that fit in the append of a run. Each has up to three events.
const maxRunAppendWants = 2000

// listOmittedInputWants returns, for each input that run lacks, a want that outlasts those of its partition.
// If rank is that of a backfill, those wants end when the backfill is canceled.
func (s *wantScheduler) listOmittedInputWants(run *model.RunScheduled, rank *model.Rank) (wants []model.WantCreated) {
	if len(run.OmittedInputs) == 0 {
		return nil
	}
	backfillID := s.findRootBackfill(rank)
	isRequested := make(map[string]bool)
	for _, want := range s.state.Wants {
		isLasting := want.ConsumerBackfillID == "" || want.ConsumerBackfillID == backfillID
		if want.Source == model.SourceOptional && want.Outcome == nil && isLasting {
			isRequested[want.Partition] = true
		}
	}
	for _, input := range run.OmittedInputs {
		if _, hasFailed := s.state.FindInputFailure(s.state.Targets[run.Partition], input); !hasFailed && !isRequested[input] {
			wants = append(wants, model.WantCreated{Partition: input, Source: model.SourceOptional, ConsumerBackfillID: backfillID, Tick: run.Tick})
		}
	}
	return wants
}

func (s *wantScheduler) requestOmittedInputs(batch *model.Batch, wants []model.WantCreated) {
	for _, created := range wants {
		batch.CreateWant(model.GeneratedIDPrefix+"input:"+s.generateID(), created)
	}
}

// findRootBackfill returns the ID of the local backfill whose want is the root of rank, or "".
func (s *wantScheduler) findRootBackfill(rank *model.Rank) string {
	if !rank.Background || rank.RootRealm != s.state.Realm || s.topology.FormatVersion < format.V3 {
		return ""
	}
	for _, want := range s.state.Wants {
		if want.Position == rank.RootPosition {
			return want.BackfillID
		}
	}
	return ""
}
