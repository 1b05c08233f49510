package model

import (
	"cmp"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// maxListedRootNames bounds the memory of openTaints, and the time to fill it.
const maxListedRootNames = 50_000

// openTaints finds the open taint that declares an instance wrong.
type openTaints struct {
	byName, byRunID map[string]*Taint
	// ranges are added to byName when a name first has their prefix. Those that do not fit are searched each time.
	ranges []*Taint
	// tickRanges has, by owner, the taints with TaintCreated.Ticks.
	tickRanges map[string][]*Taint
	// oldestPositions is keyed by the realm that has yet to apply them.
	oldestPositions map[string]api.Position
	realm           string
}

func newOpenTaints(state *State) *openTaints {
	open := &openTaints{
		byName: map[string]*Taint{}, byRunID: map[string]*Taint{}, tickRanges: map[string][]*Taint{},
		oldestPositions: map[string]api.Position{}, realm: state.Realm,
	}
	for _, taint := range append(SortByCreation(state.Taints), SortByCreation(state.OutgoingTaints)...) {
		if taint.Cause != CauseReplaced {
			open.add(taint)
		}
	}
	return open
}

func (o *openTaints) add(taint *Taint) {
	owner := taint.FindOwner(o.realm)
	switch {
	case taint.Ticks != nil:
		o.tickRanges[owner] = append(o.tickRanges[owner], taint)
	case taint.roots.Len() == 1:
		o.byName[taint.roots.At(0)] = taint
	case taint.roots.Len() > 1:
		o.ranges = append(o.ranges, taint)
	}
	for _, instance := range taint.Instances {
		o.byRunID[instance.RunID] = taint
	}
	position := cmp.Or(taint.ConfirmedPosition, taint.Position)
	o.oldestPositions[owner] = min(cmp.Or(o.oldestPositions[owner], position), position)
}

// findByName returns the last taint that names the partition, because an owner applies them in order.
func (o *openTaints) findByName(name string) (found *Taint) {
	for index, taint := range o.ranges {
		if taint == nil || !strings.HasPrefix(name, taint.Partition[:max(strings.IndexAny(taint.Partition, "{%"), 0)]) {
			continue
		}
		fits := len(o.byName)+taint.roots.Len() <= maxListedRootNames
		for root := range taint.roots.All() {
			if fits {
				o.byName[root] = selectLaterTaint(o.byName[root], taint)
			} else if root == name {
				found = selectLaterTaint(found, taint)
			}
		}
		if fits {
			o.ranges[index] = nil
		}
	}
	return selectLaterTaint(found, o.byName[name])
}

// selectLaterTaint accepts nil.
func selectLaterTaint(first, second *Taint) *Taint {
	if first == nil || second != nil && second.Position > first.Position {
		return second
	}
	return first
}

// findByStart returns the taint whose Ticks include the run of owner with the PartitionBuilding record start.
func (o *openTaints) findByStart(owner string, start PartitionHead) *Taint {
	for _, taint := range o.tickRanges[owner] {
		if taint.NamesRun(o.realm, owner, start) {
			return taint
		}
	}
	return nil
}

// findOldestPosition returns that of the oldest taint which may reach an instance of the other realm owner, or 0.
func (o *openTaints) findOldestPosition(owner string) api.Position {
	local, outgoing := o.oldestPositions[o.realm], o.oldestPositions[owner]
	return min(cmp.Or(local, outgoing), cmp.Or(outgoing, local))
}
