package scheduler

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// vertex is a partition, of any realm, that has wants or that another one waits for.
//
// The edges from a partition to its missing inputs exist only here. The log has one want per missing input,
// however many partitions wait for it, and a new scheduler finds the edges again by resolving each partition
// once. A partition is resolved again only when its last missing input is built. The edges have no cycle.
type vertex struct {
	name string
	// missing has the inputs that it waits for, and waiters the partitions that wait for it.
	missing, waiters map[*vertex]struct{}
	// demand is the better of inherited and that of its own wants. It keeps its last value when there is neither.
	demand, inherited demand
	// isInheritedStale is true if inherited may not be the best demand among waiters.
	isInheritedStale bool
	// resolved is the target for which missing was computed, and discoveredCount the count of its discovered inputs then.
	resolved        *model.Target
	discoveredCount int
	// required is what its wants demand of missing.
	required requirement
	// optionalKeys is that of its last model.Resolution.
	optionalKeys map[string]string
	// cycle is a cycle across realms that cycleInput, which is among missing, closes.
	cycle      []string
	cycleInput string
	// polledMirrorPosition is that of its owner's mirror at the last poll of a requested input.
	polledMirrorPosition api.Position
	// job is nil if none matches. isRecursiveInput is true if the vertex counts toward model.MaxRecursiveInputs.
	job              *model.Job
	isRecursiveInput bool
}

// demand is a path from a want that is not for an input. The zero value is no demand.
type demand struct {
	// rank is that of the want. If another realm has requested it, it has the start of the path.
	rank *model.Rank
	// parent is the previous partition on the path, if this realm has it.
	parent *vertex
	// depth counts the earlier partitions on the path, and crossings its entries into another realm.
	depth, crossings int
	// optionalKeys is model.Rank.OptionalKeys for the whole path.
	optionalKeys []string
}

// compareDemands orders the better demand first. Among those with one root, more crossings are better.
// So the best demand on a cycle across realms travels around it until it finds an input among its own ancestors.
func compareDemands(first, second demand) int {
	switch {
	case first.rank != nil && second.rank != nil:
		return cmp.Or(first.rank.CompareRoots(second.rank), cmp.Compare(second.crossings, first.crossings))
	case first.rank != nil:
		return -1
	case second.rank != nil:
		return 1
	}
	return 0
}

// computeDemand returns the better of inherited and the demands of the wants of target.
func (v *vertex) computeDemand(target *model.Target) demand {
	best := v.inherited
	if target == nil {
		return best
	}
	jobPriority := 0
	if v.job != nil {
		jobPriority = v.job.Info.Priority
	}
	for _, want := range target.Wants {
		if want.Source == model.SourceInput {
			continue
		}
		own := demand{rank: want.ComputeRank(jobPriority)}
		own.optionalKeys = own.rank.OptionalKeys
		if len(own.rank.Ancestors) > 0 {
			own.depth, own.crossings = own.rank.CountAncestors(), own.rank.CountCrossings()+1
		}
		if compareDemands(own, best) < 0 {
			best = own
		}
	}
	return best
}

// deriveDemand returns the demand of the vertex for the partition input.
func (v *vertex) deriveDemand(input string) demand {
	derived := demand{rank: v.demand.rank, parent: v, depth: v.demand.depth + 1, crossings: v.demand.crossings, optionalKeys: v.demand.optionalKeys}
	if key := v.optionalKeys[input]; key != "" && !slices.Contains(derived.optionalKeys, key) {
		derived.optionalKeys = append(slices.Clip(derived.optionalKeys), key)
	}
	return derived
}

// propagateDemand tells input about the demand of its waiter v, and reports whether that may change the demand of input.
func (v *vertex) propagateDemand(input *vertex) bool {
	order := compareDemands(v.demand, input.inherited)
	if order < 0 {
		input.inherited = v.deriveDemand(input.name)
		return true
	}
	hasDecreased := order > 0 && input.inherited.parent == v
	input.isInheritedStale = input.isInheritedStale || hasDecreased
	return hasDecreased
}

func (v *vertex) recomputeInherited() {
	var best *vertex
	for waiter := range v.waiters {
		if best == nil || cmp.Or(compareDemands(waiter.demand, best.demand), cmp.Compare(waiter.name, best.name)) < 0 {
			best = waiter
		}
	}
	v.inherited, v.isInheritedStale = demand{}, false
	if best != nil {
		v.inherited = best.deriveDemand(v.name)
	}
}

func (v *vertex) addEdge(input *vertex) {
	if v.missing == nil {
		v.missing = make(map[*vertex]struct{})
	}
	if input.waiters == nil {
		input.waiters = make(map[*vertex]struct{})
	}
	v.missing[input], input.waiters[v] = struct{}{}, struct{}{}
}

func (v *vertex) removeEdge(input *vertex) {
	delete(v.missing, input)
	delete(input.waiters, v)
	if len(input.waiters) == 0 {
		input.inherited = demand{}
	} else if input.inherited.parent == v {
		input.inherited.parent, input.isInheritedStale = nil, true
	}
}

// findPath returns the names on a path of edges from one of inputs to v, last first, or nil.
func (v *vertex) findPath(inputs []*vertex, isVisited map[*vertex]bool) []string {
	for _, input := range inputs {
		if input == v {
			return []string{v.name}
		}
		if len(input.missing) == 0 || len(v.waiters) == 0 || isVisited[input] {
			continue
		}
		isVisited[input] = true
		var next []*vertex
		for candidate := range input.missing {
			if candidate == v || len(candidate.missing) > 0 {
				next = append(next, candidate)
			}
		}
		slices.SortFunc(next, func(first, second *vertex) int { return cmp.Compare(first.name, second.name) })
		if path := v.findPath(next, isVisited); path != nil {
			return append(path, input.name)
		}
	}
	return nil
}

// isRecursive reports whether one of the nearest maxDepth ancestors has the job of v.
func (v *vertex) isRecursive(maxDepth int) bool {
	for ancestor := v.inherited.parent; ancestor != nil && maxDepth > 0; ancestor, maxDepth = ancestor.inherited.parent, maxDepth-1 {
		if ancestor.job == v.job {
			return true
		}
	}
	return false
}

// listAncestors returns the path of inherited, from the root's partition to the parent.
func (v *vertex) listAncestors() []string {
	var local []string
	for ancestor := v.inherited.parent; ancestor != nil; ancestor = ancestor.inherited.parent {
		local = append(local, ancestor.name)
		if ancestor.demand.parent == nil {
			break
		}
	}
	slices.Reverse(local)
	return slices.Concat(v.inherited.rank.Ancestors, local)
}
