package model

import (
	"maps"

	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// ResumptionCause is what a Resumption keeps of its failed wants, so that the repetition has their rank, limit and cancel.
type ResumptionCause struct {
	Background bool `json:",omitempty"`
	Priority   int  `json:",omitempty"`
	// BackfillID is set if only that local backfill has needed the partition. MaxActive is then that of the backfill.
	BackfillID string `json:",omitempty"`
	MaxActive  int    `json:",omitempty"`
}

// merge returns the cause of a repetition that both c and other need.
func (c ResumptionCause) merge(other ResumptionCause) ResumptionCause {
	merged := ResumptionCause{Background: c.Background && other.Background, Priority: max(c.Priority, other.Priority)}
	if c.BackfillID == other.BackfillID {
		merged.BackfillID, merged.MaxActive = c.BackfillID, max(c.MaxActive, other.MaxActive)
	}
	return merged
}

// NewWant returns the want that repeats those for the partition name.
func (c ResumptionCause) NewWant(name string, tick *TickTrace) WantCreated {
	return WantCreated{
		Partition: name, Source: SourceResume, Tick: tick,
		Priority: c.Priority, Background: c.Background, ConsumerBackfillID: c.BackfillID, MaxActive: c.MaxActive,
	}
}

// addResumption stores resumption for the partition of want, which has failed with outcome.
func (s *State) addResumption(want *Want, outcome WantOutcome, resumption *Resumption) {
	rank := want.ComputeRank(0)
	cause := ResumptionCause{Background: rank.Background, Priority: rank.Priority, BackfillID: rank.FindBackfillID(s.Realm), MaxActive: want.MaxActive}
	if backfill := s.Backfills[cause.BackfillID]; backfill != nil {
		cause.MaxActive = backfill.MaxActive
	} else if want.BackfillID != "" {
		return // The backfill was canceled while this failure was in flight.
	}
	if previous := s.Resumptions[want.Partition]; previous != nil {
		cause = cause.merge(previous.ResumptionCause)
	}
	resumption.ResumptionCause = cause
	s.Resumptions[want.Partition] = resumption
	if len(resumption.Inputs) == 0 {
		return
	}
	input := resumption.Inputs[0]
	if partition.Realm(input) == s.Realm && s.Resumptions[input] == nil && outcome.FailedInput != "" && outcome.FailedInput != want.Partition {
		// Unless the input's own run has failed, the cancel of a backfill has ended its resumption since.
		resumption.Inputs[0] = outcome.FailedInput
	}
	// The inputs on the way to the failed one are repeated first, so they need this cause too.
	for next := s.Resumptions[input]; next != nil && next.merge(cause) != next.ResumptionCause; next = s.Resumptions[input] {
		if next.ResumptionCause = next.merge(cause); len(next.Inputs) > 0 {
			input = next.Inputs[0]
		}
	}
}

// cancelResumptions ends the resumptions that only the backfill with id needs.
func (s *State) cancelResumptions(id string) {
	maps.DeleteFunc(s.Resumptions, func(_ string, resumption *Resumption) bool { return resumption.BackfillID == id })
}
