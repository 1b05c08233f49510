package scheduler

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// awaitInputs makes parent wait for its missing inputs, or fails its wants if one can never be built.
func (s *Scheduler) awaitInputs(parent *vertex, target *model.Target, missing []string) error {
	var known []*vertex
	for index, name := range missing {
		if failure, found, err := s.findInputFailure(target, name); err != nil {
			return err
		} else if found {
			s.failUntilBuilt(parent.name, name, failure)
			return nil
		}
		if input := s.vertices[name]; input != nil {
			known = append(known, input)
		}
		if index > 0 && partition.Realm(name) == partition.Realm(missing[index-1]) {
			continue
		}
		_, err := s.topology.CheckDelivery(s.environment.Reader, s.state.Realm, partition.Realm(name))
		if api.CodeOf(err) == api.CodeFailedPrecondition {
			message := model.FormatMessage("input %s is not built, and %s", name, api.AsError(err, api.CodeInternal).Message)
			s.failUntilBuilt(parent.name, name, model.InputFailure{Outcome: model.WantOutcome{State: api.WantFailed, Message: message}, Position: s.state.Position + 1})
			return nil
		} else if model.IgnoreLost(err) != nil {
			return err
		}
	}
	isRecursive := len(missing) > 0 && parent.isRecursive(len(s.state.ActiveJobs()))
	switch cycle := parent.findPath(known, make(map[*vertex]bool)); {
	case cycle != nil:
		slices.Reverse(cycle)
		s.failCycle(parent.name, cycle)
	case len(missing) > 0 && parent.demand.depth+1 >= model.MaxChainLength:
		s.failWants(parent.name, "%s ends a chain of more than %d unbuilt partitions; the job may lack a base case", missing[0], model.MaxChainLength)
	case isRecursive && s.recursiveInputCount+len(missing)-countRecursiveInputs(known) > model.MaxRecursiveInputs:
		s.failWants(parent.name, "%s is among more than %d unbuilt inputs of recursive jobs; the job may lack a base case", missing[0], model.MaxRecursiveInputs)
	default:
		s.setMissing(parent, missing)
		for index := 0; isRecursive && index < len(missing); index++ {
			s.markRecursiveInput(s.vertices[missing[index]], true)
		}
		parent.resolved, parent.discoveredCount = target, len(target.DiscoveredInputs)
	}
	return nil
}

// failUntilBuilt ends the wants for the partition name that precede failure. They are repeated once input is built.
func (s *Scheduler) failUntilBuilt(name, input string, failure model.InputFailure) {
	if s.topology.FormatVersion >= format.V2 {
		failure.Outcome.AwaitedInput = input
	}
	s.endWantsBefore(name, failure.Position, failure.Outcome)
}

func countRecursiveInputs(inputs []*vertex) (count int) {
	for _, input := range inputs {
		if input.isRecursiveInput {
			count++
		}
	}
	return count
}

func (s *Scheduler) markRecursiveInput(input *vertex, isRecursive bool) {
	if isRecursive && !input.isRecursiveInput {
		s.recursiveInputCount++
	} else if !isRecursive && input.isRecursiveInput {
		s.recursiveInputCount--
	}
	input.isRecursiveInput = isRecursive
}

func (s *Scheduler) failCycle(name string, cycle []string) {
	s.failWants(name, cycleMessagePrefix+"%s -> %s", strings.Join(cycle, " -> "), cycle[0])
}

// setMissing replaces the edges from parent by edges to names, which are sorted.
func (s *Scheduler) setMissing(parent *vertex, names []string) {
	for input := range parent.missing {
		if _, isKept := slices.BinarySearch(names, input.name); isKept {
			continue
		}
		wasParent := input.inherited.parent == parent
		parent.removeEdge(input)
		if wasParent || len(input.waiters) == 0 || len(s.state.InputWants(input.name)) == 0 {
			s.enqueue(input)
		}
	}
	for _, name := range names {
		input := s.ensureVertex(name)
		parent.addEdge(input)
		hasChanged := parent.propagateDemand(input)
		if hasChanged || len(s.state.InputWants(name)) == 0 && !s.pending.contains(name) {
			s.enqueue(input)
		}
	}
}

// updateDemand reports whether anything needs v, and passes a change of its demand on to its inputs.
func (s *Scheduler) updateDemand(v *vertex, target *model.Target) (isNeeded bool) {
	if v.isInheritedStale {
		s.budget -= len(v.waiters) / edgesPerUnit
		v.recomputeInherited()
	}
	current := v.computeDemand(target)
	if current.rank == nil {
		return false
	}
	hasChanged := compareDemands(current, v.demand) != 0
	v.demand = current
	if hasChanged {
		s.budget -= len(v.missing)
		for input := range v.missing {
			if v.propagateDemand(input) {
				s.enqueue(input)
			}
		}
	}
	return true
}

// resolveInput tells the waiters of input that it is built or has failed, or else makes sure that it has a want.
func (s *Scheduler) resolveInput(input *vertex) error {
	wants, isLocal := s.state.InputWants(input.name), partition.Realm(input.name) == s.state.Realm
	if !isLocal && len(wants) > 0 {
		s.requestRemoteInput(input, wants)
		return nil
	}
	switch head, err := s.readHead(input.name); {
	case err != nil && !model.IsUnreadable(err):
		return err
	case head.State == api.PartitionBuilt || api.CodeOf(err) == api.CodeUnknownRealm:
		s.releaseWaiters(input)
	case len(wants) == 0:
		return s.requestInput(input, isLocal)
	}
	return nil
}

// requestInput creates the want for input, unless a waiter has yet to act on the failure of the last one.
func (s *Scheduler) requestInput(input *vertex, isLocal bool) error {
	switch hasFailed, err := s.reportFailure(input); {
	case hasFailed || err != nil:
		return err
	case isLocal:
		rank := *input.inherited.rank
		rank.Ancestors = []string{input.inherited.parent.name}
		s.createInputWant(input.name, &rank, nil)
	default:
		s.requestRemoteInput(input, nil)
	}
	return nil
}

func (s *Scheduler) releaseWaiters(input *vertex) {
	s.budget -= len(input.waiters) / edgesPerUnit
	for waiter := range input.waiters {
		waiter.removeEdge(input)
		if len(waiter.missing) == 0 {
			s.enqueue(waiter)
		}
	}
}

// reportFailure enqueues the waiters that were waiting when input failed, and reports whether there is one.
func (s *Scheduler) reportFailure(input *vertex) (found bool, _ error) {
	if _, hasFailed := s.state.InputFailures[input.name]; !hasFailed {
		return false, nil
	}
	s.budget -= len(input.waiters) / edgesPerUnit
	for waiter := range input.waiters {
		if _, isAffected, err := s.findInputFailure(s.state.Targets[waiter.name], input.name); err != nil {
			return false, err
		} else if isAffected {
			found, waiter.resolved = true, nil
			s.enqueue(waiter)
		}
	}
	return found, nil
}

func (s *Scheduler) createInputWant(name string, rank, sentRank *model.Rank) *model.Batch {
	batch := s.addDecision(newPartitionKey(name))
	batch.CreateRedactedWant(model.GeneratedIDPrefix+"input:"+s.generateID(), model.WantCreated{Partition: name, Source: model.SourceInput, Priority: rank.Priority, InheritedRank: rank}, sentRank)
	return batch
}

// requestRemoteInput replaces wants unless one has the current demand, which its owner learns only from the want.
func (s *Scheduler) requestRemoteInput(input *vertex, wants []*model.Want) {
	if slices.ContainsFunc(wants, func(want *model.Want) bool {
		rank := want.ComputeRank(0)
		return compareDemands(demand{rank: rank, crossings: rank.CountCrossings()}, input.inherited) == 0
	}) {
		return
	}
	ancestors := input.listAncestors()
	redactedName := redactPartition(input.name)
	if start := slices.IndexFunc(ancestors, func(name string) bool { return name == input.name || name == redactedName }); start >= 0 {
		ancestors[start] = input.name
		input.inherited.parent.cycle = ancestors[start:]
		s.enqueue(input.inherited.parent)
		return
	}
	rank := *input.inherited.rank
	rank.SetAncestors(ancestors, input.inherited.crossings)
	// The new want comes first, so that the input keeps its run and its count of attempts.
	batch := s.createInputWant(input.name, &rank, s.redactRank(rank, partition.Realm(input.name)))
	cancelInputWants(batch, wants, "replaced by a want with another rank")
}

func cancelInputWants(batch *model.Batch, wants []*model.Want, message string) {
	for index := 0; index < len(wants) && !batch.IsFull(); index++ {
		batch.CancelWant(wants[index].ID, wants[index].Partition, model.WantOutcome{Superseded: true, Message: message})
	}
}

// cancelUnneededInput cancels the want for an input that nothing waits for. It is called only while no partition
// is pending or unresolved: any of those may turn out to wait for the input, which must then keep its run.
func (s *Scheduler) cancelUnneededInput(name string) {
	key, wants := newPartitionKey(name), s.state.InputWants(name)
	input := s.vertices[name]
	if len(wants) == 0 || input != nil && len(input.waiters) > 0 || s.decided[key] || s.isDelayed(key) {
		return
	}
	s.budget -= evaluationCost + len(wants)
	cancelInputWants(s.addDecision(key), wants, "no partition needs this input any more")
	if input != nil && input.computeDemand(s.state.Targets[name]).rank == nil {
		// Its own inputs follow in the same round, so the cancel of a chain does not take one round per partition.
		s.setMissing(input, nil)
	}
}
