package replica

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// A plan visits every origin, so the interval between two grows with their count. It is shorter after an origin is added or a node changes.
const (
	minPlanInterval         = 50 * time.Millisecond
	planTimePerOrigin       = time.Millisecond
	urgentPlanTimePerOrigin = 100 * time.Microsecond
)

// Placer runs a plan.CopysetPlanner while its node leads. It is for one caller at a time.
//
// A mirror of an upstream realm is never placed, so that a site's stays on all of its nodes.
type Placer struct {
	Policy *plan.Policy
	// MinPlacedEvents and MinStripedEvents are as in plan.CopysetPlanner.
	MinPlacedEvents, MinStripedEvents api.Position

	planner *plan.CopysetPlanner
	// plannedView and plannedCount origins were the input at plannedAt.
	plannedCount int
	plannedView  *plan.View
	plannedAt    time.Time
}

// ChooseChanges returns the changes that this node should propose.
func (p *Placer) ChooseChanges(now time.Time, view *plan.View, state *machine.View, status *core.Status) (changes []machine.CopysetChange) {
	if status.State != api.StateLeader || !status.Confirmed {
		p.planner = nil
		return nil
	}
	if p.planner == nil {
		p.planner = &plan.CopysetPlanner{MinPlacedEvents: p.MinPlacedEvents, MinStripedEvents: p.MinStripedEvents}
	}
	originCount, timePerOrigin := len(state.Histories()), planTimePerOrigin
	if originCount != p.plannedCount || p.plannedView == nil || !view.HasNodeStatesOf(p.plannedView) {
		timePerOrigin = urgentPlanTimePerOrigin
	}
	if now.Sub(p.plannedAt) < max(minPlanInterval, timePerOrigin*time.Duration(originCount)) {
		return nil
	}
	p.plannedCount = originCount
	p.plannedView = view
	p.plannedAt = now
	origins := slices.DeleteFunc(ListOrigins(state), func(origin plan.Origin) bool {
		stored, _ := state.Origin(origin.Realm)
		staysOnAllNodes := p.Policy.IsUpstream(origin.Realm) && !p.Policy.IsStandbyCopy(origin.Realm)
		return staysOnAllNodes && !origin.Placement.IsPlaced() || stored.Deleted.Floor.Position > 0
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
