package scheduler

import (
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxRunAppendWants is the count of wants that fit in the append of a run. Each has up to three events.
const maxRunAppendWants = 2000

// listOmittedInputWants returns, for each input that the run of ready lacks, a want that outlasts those of its partition.
// It has their rank. If that is the rank of a backfill, it ends when the backfill is canceled.
func (s *wantScheduler) listOmittedInputWants(run *model.RunScheduled, ready *candidate) (wants []model.WantCreated) {
	if len(run.OmittedInputs) == 0 {
		return nil
	}
	// The want is the start of a new path, because nothing waits for it.
	rank := *ready.rank
	rank.Ancestors, rank.OmittedCount, rank.OmittedCrossings = nil, 0, 0
	backfillID := ""
	if s.topology.FormatVersion >= format.V3 {
		backfillID = rank.FindBackfillID(s.state.Realm)
	}
	isRequested := make(map[string]bool)
	for _, want := range s.state.Wants {
		isLasting := want.ConsumerBackfillID == "" || want.ConsumerBackfillID == backfillID
		if want.Source == model.SourceOptional && want.Outcome == nil && isLasting && (rank.Background || !want.ComputeRank(0).Background) {
			isRequested[want.Partition] = true
		}
	}
	v := s.ensureVertex(run.Partition)
	for _, input := range run.OmittedInputs {
		if _, hasFailed := s.state.FindInputFailure(s.state.Targets[run.Partition], input); !hasFailed && !isRequested[input] && !s.isEndlessInput(v, &ready.Resolution, input) {
			rank := rank
			rank.OptionalKeys = v.deriveDemand(input).optionalKeys
			wants = append(wants, model.WantCreated{
				Partition: input, Source: model.SourceOptional, Priority: rank.Priority, InheritedRank: &rank, ConsumerBackfillID: backfillID, Tick: run.Tick,
			})
		}
	}
	return wants
}

func (s *wantScheduler) requestOmittedInputs(batch *model.Batch, wants []model.WantCreated) {
	for _, created := range wants {
		batch.CreateWant(model.GeneratedIDPrefix+"input:"+s.generateID(), created)
	}
}
