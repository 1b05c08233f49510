package scheduler

import (
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// inputPollDelayPerVertex keeps the polls of requested inputs within a few percent of a core, however many there are.
const inputPollDelayPerVertex = time.Millisecond

// awaitInputs makes parent wait for its missing inputs, or fails its wants if one can never be built.
func (s *wantScheduler) awaitInputs(parent *vertex, target *model.Target, missing []string) error {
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
		s.endWants(parent.name, describeCycle(cycle))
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
func (s *wantScheduler) failUntilBuilt(name, input string, failure model.InputFailure) {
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

func (s *wantScheduler) markRecursiveInput(input *vertex, isRecursive bool) {
	if isRecursive && !input.isRecursiveInput {
		s.recursiveInputCount++
	} else if !isRecursive && input.isRecursiveInput {
		s.recursiveInputCount--
	}
	input.isRecursiveInput = isRecursive
}

func describeCycle(cycle []string) model.WantOutcome {
	message := model.FormatMessage("dependency cycle: %s -> %s", strings.Join(cycle, " -> "), cycle[0])
	return model.WantOutcome{State: api.WantFailed, Message: message, FailureKind: model.FailureCycle}
}

// setMissing replaces the edges from parent by edges to names, which are sorted.
func (s *wantScheduler) setMissing(parent *vertex, names []string) {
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
func (s *wantScheduler) updateDemand(v *vertex, target *model.Target) (isNeeded bool) {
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

// resolveInput tells the waiters of input that it is usable or has failed, or else makes sure that it has a want.
func (s *wantScheduler) resolveInput(input *vertex) error {
	wants, isLocal := s.state.InputWants(input.name), partition.Realm(input.name) == s.state.Realm
	isRequested := !isLocal && len(wants) > 0
	if isRequested {
		// The instance can arrive long before the answer, and no event of this realm says so.
		pollInterval := max(inputPollInterval, time.Duration(len(s.vertices))*inputPollDelayPerVertex)
		s.timers.putUnlessLater(input.name, s.environment.RealmTime.Add(pollInterval))
		if !s.isAnswerDelayed(input, wants[0]) {
			return s.requestRemoteInput(input, wants)
		}
	}
	s.lineage.refreshMirrors(0)
	status, err := s.lineage.EvaluatePartition(input.name)
	if err != nil && !model.IsUnreadable(err) {
		return err
	}
	isUsable := status.IsUsable() || api.CodeOf(err) == api.CodeUnknownRealm
	if !isLocal && status.Head.IsFinalFailure() {
		held, err := s.readInputInstance("", input.name)
		if err != nil {
			return err
		}
		isUsable = held.State == api.PartitionBuilt
	}
	if isUsable {
		if err := s.releaseWaiters(input, &status); err != nil {
			return err
		}
	}
	switch {
	case isRequested && len(input.waiters) > 0:
		return s.requestRemoteInput(input, wants)
	case len(input.waiters) == 0 || len(wants) > 0:
	case !isLocal && status.HasInstance() && status.IsInvalid && s.isAnsweredBy(input, status.Instance.RunID):
		// Its owner has yet to learn that the instance is invalid, and would give the same answer again.
		s.staleWaiters.push(newPartitionKey(input.name))
	default:
		return s.requestInput(input, isLocal)
	}
	return nil
}

// isAnsweredBy reports whether the owner of input has answered with the run runID since the wants of all waiters.
func (s *wantScheduler) isAnsweredBy(input *vertex, runID string) bool {
	answer := s.state.FindInputAnswer(input.name)
	for waiter := range input.waiters {
		if waiter.required.position > answer.Position {
			return false
		}
	}
	return answer.RunID == runID && !s.topology.IsClosed(partition.Realm(input.name))
}

// requestInput creates the want for input, unless a waiter has yet to act on the failure of the last one.
func (s *wantScheduler) requestInput(input *vertex, isLocal bool) error {
	switch hasFailed, err := s.reportFailure(input); {
	case hasFailed || err != nil:
		return err
	case isLocal:
		rank := *input.inherited.rank
		rank.Ancestors = []string{input.inherited.parent.name}
		_, err := s.createInputWant(input, &rank, nil)
		return err
	}
	return s.requestRemoteInput(input, nil)
}

// releaseWaiters removes the edges from the waiters for which the input with status suffices.
func (s *wantScheduler) releaseWaiters(input *vertex, status *model.Status) error {
	s.budget -= len(input.waiters) / edgesPerUnit
	for waiter := range input.waiters {
		if _, isOutdated, err := s.coverInput(input.name, status, waiter.required); err != nil {
			return err
		} else if isOutdated {
			continue
		}
		waiter.removeEdge(input)
		if len(waiter.missing) == 0 {
			s.enqueue(waiter)
		}
	}
	return nil
}

// reportFailure enqueues the waiters that were waiting when input failed, and reports whether there is one.
func (s *wantScheduler) reportFailure(input *vertex) (found bool, _ error) {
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

func (s *wantScheduler) createInputWant(input *vertex, rank, sentRank *model.Rank) (_ *model.Batch, err error) {
	created := model.WantCreated{Partition: input.name, Source: model.SourceInput, Priority: rank.Priority, InheritedRank: rank}
	if partition.Realm(input.name) != s.state.Realm {
		created.SearchedPosition = s.searcher.findSearchedPosition()
	}
	needsConfirmation := false
	for waiter := range input.waiters {
		created.NeedsCurrent = created.NeedsCurrent || waiter.required.needsCurrent
		needsConfirmation = needsConfirmation || waiter.required.confirmedPosition > 0
	}
	created.SkipsConfirmation = created.NeedsCurrent && !needsConfirmation
	if parent := s.state.Targets[input.inherited.parent.name]; hasWants(parent) {
		created.Tick, err = s.findTick(parent.Wants[0], s.lineage.ReadHead)
	}
	batch := s.addDecision(newPartitionKey(input.name))
	batch.CreateRedactedWant(model.GeneratedIDPrefix+"input:"+s.generateID(), created, sentRank)
	return batch, err
}

// requestRemoteInput replaces wants unless one has the current demand, which its owner learns only from the want.
func (s *wantScheduler) requestRemoteInput(input *vertex, wants []*model.Want) error {
	if slices.ContainsFunc(wants, func(want *model.Want) bool {
		rank := want.ComputeRank(0)
		return compareDemands(demand{rank: rank, crossings: rank.CountCrossings()}, input.inherited) == 0
	}) {
		return nil
	}
	ancestors := input.listAncestors()
	if cycle := s.findRemoteCycle(ancestors, input.name); cycle != nil {
		input.inherited.parent.cycle, input.inherited.parent.cycleInput = cycle, input.name
		s.enqueue(input.inherited.parent)
		return nil
	}
	rank := *input.inherited.rank
	rank.SetAncestors(ancestors, input.inherited.crossings)
	rank.OptionalKeys = input.inherited.optionalKeys
	// The new want comes first, so that the input keeps its run and its count of attempts.
	batch, err := s.createInputWant(input, &rank, s.redactRank(rank, partition.Realm(input.name)))
	cancelInputWants(batch, wants, "replaced by a want with another rank")
	return err
}

func cancelInputWants(batch *model.Batch, wants []*model.Want, message string) {
	for index := 0; index < len(wants) && !batch.IsFull(); index++ {
		batch.CancelWant(wants[index].ID, wants[index].Partition, model.WantOutcome{Superseded: true, Message: message})
	}
}

// cancelUnneededInput cancels the want for an input that nothing waits for. It is called only while no partition
// is pending or unresolved: any of those may turn out to wait for the input, which must then keep its run.
func (s *wantScheduler) cancelUnneededInput(name string) {
	key, wants := newPartitionKey(name), s.state.InputWants(name)
	input := s.vertices[name]
	if len(wants) == 0 || input != nil && len(input.waiters) > 0 || s.decided[key] || s.isDelayed(key) {
		return
	}
	s.budget -= evaluationCost + len(wants)
	batch := s.addDecision(key)
	// A want that is still open directly after its run was waiting for a check, which its consumers make too.
	if head, err := s.lineage.ReadHead(name); err == nil && partition.Realm(name) == s.state.Realm && head.State == api.PartitionBuilt && head.Position > wants[0].Position {
		batch.EndWant(wants[0].ID, model.WantOutcome{State: api.WantSatisfied, RunID: head.RunID, Superseded: true})
	} else {
		cancelInputWants(batch, wants, "no partition needs this input any more")
	}
	if input != nil && input.computeDemand(s.state.Targets[name]).rank == nil {
		// Its own inputs follow in the same round, so the cancel of a chain does not take one round per partition.
		s.setMissing(input, nil)
	}
}
