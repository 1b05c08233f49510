package model

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// These limits bound the memory of a State and the work of a scheduler's round.
// At a limit of open requests, new ones from clients are refused. State.CountOpenFor says which count.
const (
	// At MaxOpenWants, wants from other realms fail and schedules wait; backfills wait at
	// half of it. Wants that accepted work needs (inputs, rebuilds) are never refused.
	MaxOpenWants = 200_000
	// MaxChainLength bounds a chain of unbuilt partitions, each an input of the one before. It ends a recursion without a base case.
	MaxChainLength = MaxOpenWants / 2
	// MaxRecursiveInputs bounds the unbuilt inputs of the partitions that a partition of the same job needs. It ends such a recursion if that branches.
	MaxRecursiveInputs = MaxOpenWants * 3 / 4
	// At MaxOpenBackfills, backfills from other realms fail.
	MaxOpenBackfills = 1_000
	// At half of MaxOpenTaints, imports from other realms wait.
	MaxOpenTaints = 2_000
	// MaxInactiveWorkers bounds the lost and stopped workers, apart from those that are drained or have a live run.
	MaxInactiveWorkers = 1_000
	// At MaxWorkers, a registration under a new name is skipped.
	MaxWorkers = 5_000

	maxBackfillActive = 50_000
)

var openLimits = map[Kind]int{KindWant: MaxOpenWants, KindBackfill: MaxOpenBackfills, KindTaint: MaxOpenTaints}

// CountOpen returns the count of open requests of kind, which is KindWant, KindBackfill or KindTaint.
func (s *State) CountOpen(kind Kind) int {
	switch kind {
	case KindBackfill:
		return len(s.Backfills)
	case KindTaint:
		return len(s.Taints)
	}
	return len(s.Wants)
}

// CountOutgoingTaints returns, by owner, the count of taints that it has yet to apply. MaxOpenTaints bounds each.
func (s *State) CountOutgoingTaints() map[string]int {
	counts := make(map[string]int)
	for _, taint := range s.OutgoingTaints {
		if !strings.HasPrefix(taint.ID, ConfirmationIDPrefix) {
			counts[partition.Realm(taint.Partition)]++
		}
	}
	return counts
}

// CheckOpenCount returns api.CodeOverloaded if realm, with openCount open requests of kind, accepts no further one.
func CheckOpenCount(realm string, kind Kind, openCount int) error {
	if openCount < openLimits[kind] {
		return nil
	}
	return api.Errorf(api.CodeOverloaded, "realm %q has reached the limit of %d open %ss; see `realmlog %s list`", realm, openLimits[kind], kind, kind)
}

// ValidateReason checks the reason of a taint or cancel.
func ValidateReason(reason string) error {
	if len(reason) > MaxMessageBytes {
		return api.Errorf(api.CodeInvalidArgument, "reason has %d bytes; the limit is %d", len(reason), MaxMessageBytes)
	}
	return nil
}

// isWithinLimits checks the fields that a taint step copies into its events, which must not exceed
// api.MaxEventBytes. It is true for the success of every scheduled run, but a worker can append any record.
func (r PartitionRecord) isWithinLimits() bool {
	return max(len(r.RunID), len(r.Job), len(r.CodeVersion)) <= api.MaxStreamBytes && len(r.DiscoveredInputs) <= api.MaxDiscoveredInputs &&
		!slices.ContainsFunc(r.DiscoveredInputs, func(name string) bool { return partition.Validate(name) != nil })
}

// ValidateOptions checks the fields that ParsePartitions does not.
func (b BackfillCreated) ValidateOptions() error {
	if b.MaxActive < 0 || b.MaxActive > maxBackfillActive {
		return api.Errorf(api.CodeInvalidArgument, "max_active %d must be between 1 and %d", b.MaxActive, maxBackfillActive)
	}
	return jobspec.ValidatePriority(b.Priority)
}
