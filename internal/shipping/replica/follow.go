package replica

import (
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// ShouldFollowFork reports whether an operator has already chosen the history that conflicts with the mirror of origin:
// by a promotion, or by what the primary of this standby mirrors.
func ShouldFollowFork(state *machine.View, policy *plan.Policy, origin string) bool {
	stored, _ := state.Origin(origin)
	switch {
	case !stored.CanResume():
		return false
	case policy.IsStandbyCopy(origin):
		return true
	case !policy.IsUpstream(origin):
		return false
	case policy.FindUplink(origin) != nil && !stored.Promotion.Lineage.Contains(stored.ForkLineage.HistoryID()):
		// A relay cannot overrule what the origin itself says.
		return false
	}
	mirrored, err := state.Lineage(origin)
	if err != nil {
		return false
	}
	rank := mirrored.ComputeRank()
	if stored.ForkLineage.Overrides(rank) {
		return true
	}
	// The promoted standby has missed a restore. A relay's copy could predate that restore, as does a history that this realm has left.
	wasLeft, err := state.IsArchivedHistory(origin, stored.ForkLineage)
	return err == nil && !wasLeft && policy.FindUplink(origin) != nil && stored.ForkLineage.ComputeRank().ComparePromotions(rank) > 0
}
