package scheduler

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// This realm cannot evaluate an instance of another one with model.Verdict.NeedsConfirmation. The invariant is that a want whose
// lineage has such an instance is Unconfirmed, unless the owner has satisfied a later want for its partition without that flag.
// The owner applies the same rule to that want, so the answer covers the lineage in every realm.
//
// Only a want with model.Want.NeedsConfirmation causes requests, and all wants share one open request per input.

const (
	// confirmationTimeout bounds the wait for one request, so that a cut, a backlog or a stalled owner stops no build.
	confirmationTimeout = 5 * time.Second
	// maxConfirmedInputs is the count of unanswered inputs above which a want requests none.
	maxConfirmedInputs = 2000
	// maxConfirmationResults bounds wantScheduler.confirmationResults. A result that is discarded is computed again.
	maxConfirmationResults = 250_000
)

// confirmationResult is what the owners have said about the lineage of some instances.
type confirmationResult struct {
	// position is that of the last want to which the result applies. It is 0 while an answer is awaited.
	position               api.Position
	isStale, isUnconfirmed bool
}

func (r confirmationResult) isPending() bool { return r.position == 0 }

func (r confirmationResult) intersect(other confirmationResult) confirmationResult {
	return confirmationResult{min(r.position, other.position), r.isStale || other.isStale, r.isUnconfirmed || other.isUnconfirmed}
}

// confirmationSearch follows a lineage through the local instances to those of other realms.
type confirmationSearch struct {
	*wantScheduler
	// required is the position of the want.
	required api.Position
	// isPending has the visited run IDs without a result. pendingCount counts those of other realms, and unrequested has their partitions without a request.
	isPending    map[string]bool
	pendingCount int
	unrequested  []string
}

// confirmInstances returns the result for the want at the position required. While that is pending, it requests the
// answers and examines the partition of v again at each poll.
func (s *wantScheduler) confirmInstances(v *vertex, instances []api.Instance, required api.Position) (confirmationResult, error) {
	search, result, err := s.searchConfirmations(instances, required)
	if err != nil || !result.isPending() {
		return result, err
	}
	if search.pendingCount > maxConfirmedInputs || s.countOpen(model.KindWant) >= model.MaxOpenWants/2 {
		for _, instance := range instances {
			if partition.Realm(instance.Partition) == s.state.Realm && search.isPending[instance.RunID] {
				s.confirmationResults[instance.RunID] = s.newUnconfirmedResult()
			}
		}
		return s.newUnconfirmedResult(), nil
	}
	s.staleWaiters.push(newPartitionKey(v.name))
	s.requestAnswers(v, search.unrequested)
	return result, nil
}

func (s *wantScheduler) searchConfirmations(instances []api.Instance, required api.Position) (*confirmationSearch, confirmationResult, error) {
	if len(s.confirmationResults) > maxConfirmationResults {
		clear(s.confirmationResults)
	}
	search := &confirmationSearch{wantScheduler: s, required: required, isPending: make(map[string]bool)}
	result, err := search.visitInstances(instances)
	return search, result, err
}

func (s *wantScheduler) requestAnswers(v *vertex, inputs []string) {
	var batch *model.Batch
	for _, input := range inputs {
		// The key has no decision of its own. It prevents a second request in this round.
		key := model.Key{Kind: model.KindScheduler, Name: "confirmation:" + input}
		if s.decided[key] {
			continue
		}
		s.decided[key] = true
		if batch == nil || batch.IsFull() {
			batch = s.addDecision(newPartitionKey(v.name))
		}
		batch.CreateWant(model.ConfirmationIDPrefix+s.generateID(), model.WantCreated{
			Partition: input, Source: model.SourceConfirmation, Priority: v.demand.rank.Priority,
		})
	}
}

func (s *wantScheduler) hasConfirmationTimedOut(requestedAt time.Time) bool {
	return s.environment.RealmTime.Sub(requestedAt).Abs() >= confirmationTimeout
}

func (s *wantScheduler) newUnconfirmedResult() confirmationResult {
	return confirmationResult{position: s.state.Position, isUnconfirmed: true}
}

func (c *confirmationSearch) visitInstances(instances []api.Instance) (confirmationResult, error) {
	result := confirmationResult{position: c.state.Position}
	c.budget -= len(instances) / edgesPerUnit
	for index := 0; index < len(instances) && c.pendingCount <= maxConfirmedInputs; index++ {
		visited, err := c.visitInstance(instances[index])
		if err != nil {
			return confirmationResult{}, err
		}
		result = result.intersect(visited)
	}
	return result, nil
}

// visitInstance memoizes its result by run ID, because the lineage of an instance never changes.
func (c *confirmationSearch) visitInstance(instance api.Instance) (result confirmationResult, _ error) {
	if known := c.confirmationResults[instance.RunID]; known.position >= c.required {
		return known, nil
	}
	needsConfirmation, err := c.lineage.NeedsConfirmation(instance)
	if err != nil || c.isPending[instance.RunID] {
		return result, err
	}
	if !needsConfirmation {
		return confirmationResult{position: c.state.Position}, nil
	}
	if partition.Realm(instance.Partition) == c.state.Realm {
		// A worker can append records whose inputs form a cycle. The recursion then ends at this entry.
		c.confirmationResults[instance.RunID] = c.newUnconfirmedResult()
		var inputs []api.Instance
		if inputs, err = c.lineage.ReadInputInstances(instance); err == nil {
			result, err = c.visitInstances(inputs)
		}
	} else {
		result, err = c.readAnswer(instance)
	}
	if err != nil || result.isPending() {
		delete(c.confirmationResults, instance.RunID)
		c.isPending[instance.RunID] = true
		return confirmationResult{}, err
	}
	c.confirmationResults[instance.RunID] = result
	return result, nil
}

// readAnswer returns the result for an instance of another realm.
func (c *confirmationSearch) readAnswer(instance api.Instance) (confirmationResult, error) {
	answer, request := c.state.FindConfirmation(instance.Partition)
	if answer.Position >= c.required {
		if instance.RunID == answer.RunID {
			return confirmationResult{answer.Position, answer.IsStale, answer.IsUnconfirmed}, nil
		}
		// The record of an instance precedes the answer that names it, so the current one is no older.
		current, err := c.lineage.ReadUsableInstance(instance.Partition)
		if model.IsUnreadable(err) {
			err = nil
		}
		isUnconfirmed := instance.RunID != current.RunID || answer.IsStale || answer.IsUnconfirmed
		return confirmationResult{position: answer.Position, isUnconfirmed: isUnconfirmed}, err
	}
	isUnreachable, err := c.isUnreachable(partition.Realm(instance.Partition))
	if isUnreachable || request != nil && c.hasConfirmationTimedOut(request.CreatedAt) {
		return c.newUnconfirmedResult(), err
	}
	c.pendingCount++
	if request == nil {
		c.unrequested = append(c.unrequested, instance.Partition)
	}
	return confirmationResult{}, err
}

// satisfyWant ends want with the instance in status, which meets its requirement with covered, unless it awaits a confirmation.
func (s *wantScheduler) satisfyWant(v *vertex, want *model.Want, status *model.Status, covered coverage) (isSatisfied bool, err error) {
	result := confirmationResult{position: s.state.Position, isUnconfirmed: status.NeedsConfirmation}
	if status.NeedsConfirmation && want.NeedsConfirmation() {
		result, err = s.confirmInstances(v, []api.Instance{{Partition: v.name, RunID: status.Instance.RunID}}, want.Position)
	}
	if err != nil || result.isPending() {
		return false, err
	}
	batch := s.addJobDecision(newPartitionKey(v.name))
	s.endWant(batch, want, s.describeSuccess(want, status, covered, result))
	if job, _ := s.state.ActiveJobs().FindJob(v.name); job == nil && want.IsRepetition() && status.DirectStaleness != 0 {
		// The entry of State.Stale keeps the obligation to rebuild until the job returns.
		err = s.markStale(batch, v.name, model.PartitionStale{RunID: status.Instance.RunID, Reason: status.Reason, Immediate: true})
	}
	return true, err
}

// describeOverdueSuccess is describeSuccess with the answers that have arrived.
func (s *wantScheduler) describeOverdueSuccess(want *model.Want, status *model.Status, covered coverage) (model.WantOutcome, error) {
	_, result, err := s.searchConfirmations([]api.Instance{{Partition: want.Partition, RunID: status.Instance.RunID}}, want.Position)
	result.isUnconfirmed = result.isUnconfirmed || result.isPending()
	return s.describeSuccess(want, status, covered, result), err
}
