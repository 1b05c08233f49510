package replica

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// copysetPlanInterval bounds the leader's time for planning.
const copysetPlanInterval = 50 * time.Millisecond

// Placer runs a plan.CopysetPlanner while its node leads. It is for one caller at a time.
//
// A mirror of an upstream realm is never placed, so that a site's stays on all of its nodes.
type Placer struct {
	Policy *plan.Policy
	// MinPlacedEvents is as in plan.CopysetPlanner.
	MinPlacedEvents api.Position

	planner  *plan.CopysetPlanner
	nextTime time.Time
}

// ChooseChanges returns the changes that this node should propose.
func (p *Placer) ChooseChanges(now time.Time, view *plan.View, state *machine.View, status *core.Status) (changes []machine.CopysetChange) {
	if status.State != api.StateLeader || !status.Confirmed || state.FormatVersion() < format.V2 {
		p.planner = nil
		return nil
	}
	if p.planner == nil {
		p.planner = &plan.CopysetPlanner{MinPlacedEvents: p.MinPlacedEvents}
	}
	if now.Before(p.nextTime) {
		return nil
	}
	p.nextTime = now.Add(copysetPlanInterval)
	origins := slices.DeleteFunc(ListOrigins(state), func(origin plan.Origin) bool {
		stored, _ := state.Origin(origin.Realm)
		return p.Policy.IsUpstream(origin.Realm) && !origin.Placement.IsPlaced() || stored.Deleted.Floor.Position > 0
	})
	for _, choice := range p.planner.Step(now, view, plan.RealmState{Members: excludeDraining(status.Members, state), Epochs: status.Epochs, Origins: origins}) {
		origin := choice.Origin
		changes = append(changes, machine.CopysetChange{Origin: origin.Realm, Generation: origin.Generation, Epoch: origin.Placement.Epoch, Nodes: choice.Nodes})
	}
	return changes
}

// ListNeededDrainingNodes returns, on the leader, the usable members whose draining must end, because the others are too few for a copyset.
// No placed mirror could advance otherwise, and no segment could move.
func ListNeededDrainingNodes(view *plan.View, state *machine.View, status *core.Status) []string {
	isUnusable := func(name string) bool { return !view.IsUsable(name, status.Epochs[name]) }
	others := excludeDraining(status.Members, state)
	if status.State != api.StateLeader || len(others) <= placement.CopyCount ||
		len(slices.DeleteFunc(others, func(member api.Member) bool { return isUnusable(member.Name) })) >= placement.CopyCount {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(state.DrainingNodes()), isUnusable)
}
