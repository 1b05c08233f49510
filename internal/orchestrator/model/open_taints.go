package model

import "strings"

// maxListedRootNames bounds the memory of openTaints, and the time to fill it.
const maxListedRootNames = 50_000

// openTaints finds the open taint that names a partition.
type openTaints struct {
	byName map[string]*Taint
	// ranges are added to byName when a name first has their prefix. Those that do not fit count as naming all with that prefix.
	ranges []*Taint
}

func newOpenTaints(state *State) openTaints {
	open := openTaints{byName: make(map[string]*Taint)}
	for _, taint := range append(SortByCreation(state.Taints), SortByCreation(state.OutgoingTaints)...) {
		if taint.roots.Len() == 1 {
			open.byName[taint.roots.At(0)] = taint
		} else if taint.roots.Len() > 1 {
			open.ranges = append(open.ranges, taint)
		}
	}
	return open
}

func (o *openTaints) findTaint(name string) *Taint {
	for index, taint := range o.ranges {
		if taint == nil || !strings.HasPrefix(name, taint.Partition[:max(strings.IndexAny(taint.Partition, "{%"), 0)]) {
			continue
		}
		if len(o.byName)+taint.roots.Len() > maxListedRootNames {
			return taint
		}
		for root := range taint.roots.All() {
			o.byName[root] = taint
		}
		o.ranges[index] = nil
	}
	return o.byName[name]
}
