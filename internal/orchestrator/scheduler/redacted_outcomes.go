package scheduler

import (
	"cmp"
	"regexp"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// The origin of an imported want receives its stream and its answer, so neither may name a partition that is hidden from that realm.

// partitionNamePattern matches a superset of the partition names in a message, without the punctuation that follows them.
var partitionNamePattern = regexp.MustCompile(`[\pL\pN_-]+/[\pL\pN._:=+/-]*[\pL\pN_=+-]`)

// endWant ends want. If outcome must be redacted for its origin, a local want that ends in the same append records
// the whole outcome. That tells an operator the cause, and its AwaitedInput makes every release repeat the want.
func (s *schedulerCore) endWant(batch *model.Batch, want *model.Want, outcome model.WantOutcome) {
	if partition.Realm(want.Partition) != s.state.Realm {
		// Only the cancel of a backfill decides a want for another realm's partition here.
		outcome.Superseded = true
		batch.CancelWant(want.ID, want.Partition, outcome)
		return
	}
	redacted := outcome
	if origin, _, isImported := model.SplitImportedID(want.ID); isImported && outcome.State != api.WantSatisfied {
		redacted = s.redactOutcome(outcome, origin, want.Partition)
	}
	if redacted == outcome {
		batch.EndWant(want.ID, outcome)
		return
	}
	causeID := model.GeneratedIDPrefix + "cause:" + s.generateID()
	if redacted.Message != outcome.Message {
		redacted.Message = model.FormatMessage("%s; want %s in realm %s has the full message", redacted.Message, causeID, s.state.Realm)
	}
	batch.EndWant(want.ID, redacted)
	batch.CreateWant(causeID, model.WantCreated{Partition: want.Partition, Source: model.SourceRemote, ExpiresAt: want.ExpiresAt, Tick: want.Tick})
	batch.EndWant(causeID, outcome)
}

// redactOutcome returns the outcome of a want of recipient for the partition name, with a digest for each hidden
// partition. It also removes the text that describes a hidden job or the input declarations of a local one.
func (s *schedulerCore) redactOutcome(outcome model.WantOutcome, recipient, name string) model.WantOutcome {
	isFiltered := false
	if s.environment.HidesLineage != nil {
		hidesLineage, err := s.environment.HidesLineage([]string{recipient}, name)
		isFiltered = hidesLineage || err != nil
	}
	isHidden := func(other string) bool {
		owner := partition.Realm(other)
		if owner != s.state.Realm {
			_, isMirrored := s.topology.Statuses[owner]
			return isFiltered && isMirrored && owner != recipient
		}
		s.budget -= readCost
		_, refusal, err := s.checkExport(recipient, other)
		return refusal != "" || err != nil
	}
	if isHidden(outcome.AwaitedInput) {
		outcome.AwaitedInput = ""
	}
	if failed := cmp.Or(outcome.FailedInput, name); isFiltered && outcome.FailureKind == model.FailureUnresolvedInputs && partition.Realm(failed) == s.state.Realm {
		outcome.Message = "inputs of " + failed + " cannot be resolved"
	}
	if isHidden(outcome.FailedInput) {
		outcome.FailedInput = s.redactPartition(outcome.FailedInput)
		if outcome.FailureKind != model.FailureCycle {
			outcome.Message = "input " + outcome.FailedInput + " failed"
			outcome.FailureKind = ""
		}
	}
	outcome.Message = partitionNamePattern.ReplaceAllStringFunc(outcome.Message, func(other string) string {
		if isHidden(other) {
			return s.redactPartition(other)
		}
		return other
	})
	return outcome
}
