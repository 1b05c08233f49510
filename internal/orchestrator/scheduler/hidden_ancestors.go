package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A realm with a filtered mirror sees the inputs of an exported instance, but not their lineage. For each local input,
// this realm therefore sends a model.HiddenAncestors to the realms that it was built from. It does so when the run of the exported
// partition starts, so that the message precedes the instance, and a realm that is then cut off can tell what its own taints reach.

const (
	// maxAncestorReads and maxAncestorCount bound the search from one input, which finds the nearest ancestors first.
	maxAncestorReads = 1000
	maxAncestorCount = 50_000
	// maxRoundAncestorReads is the count of reads after which a round starts no further search.
	maxRoundAncestorReads = 256
	// maxReportedRuns bounds the memory that prevents repeated messages, and maxUnreportedPartitions the queue.
	maxReportedRuns         = 16_384
	maxUnreportedPartitions = 50_000
)

var ancestorsKey = model.Key{Kind: model.KindScheduler, Name: "ancestors"}

// queueAncestorReport makes a later round report the hidden ancestors of the live run or the instance of the local partition name.
func (s *Scheduler) queueAncestorReport(name string) {
	if s.unreported.Len() < maxUnreportedPartitions {
		s.unreported.push(newPartitionKey(name))
	}
}

// queueJobInputReports queues the local constant inputs of the changed jobs that other realms run. Those are exported without a want, and may be built already.
func (s *Scheduler) queueJobInputReports() {
	for inputCount := 0; s.unreportedJobs.Len() > 0 && s.topology.Statuses != nil; {
		job := s.state.Jobs[s.unreportedJobs.pop().Name]
		if job == nil || job.Info.Realm != s.state.Realm {
			continue
		}
		for _, realm := range s.topology.Mirrored {
			if inputCount >= maxUnreportedPartitions || !job.Spec.AppliesTo(s.state.Realm, realm) {
				continue
			}
			for _, input := range job.Spec.ListConstantInputs(realm) {
				if inputCount++; partition.Realm(input) == s.state.Realm {
					s.queueAncestorReport(input)
				}
			}
		}
	}
}

// planAncestorReports examines a partition in each round until the messages for all its inputs have committed.
func (s *Scheduler) planAncestorReports() {
	if s.environment.HidesLineage == nil || !s.state.HasRemoteInputs || s.topology.FormatVersion == format.V1 {
		s.unreported, s.unreportedJobs = keyQueue{}, keyQueue{}
	}
	s.queueJobInputReports()
	if !s.hasEpoch || s.topology.Statuses == nil || s.reporting.Len()+s.unreported.Len() == 0 {
		return
	}
	search := ancestorSearch{reader: s.environment.Reader, realm: s.state.Realm, plannedRuns: make(map[string]bool)}
	// The partitions of the last round come first, while reportedRuns still has their inputs.
	for count := s.reporting.Len(); !s.isDelayed(ancestorsKey) && search.readCount < maxRoundAncestorReads && (count > 0 || s.unreported.Len() > 0); count-- {
		queue, isComplete := &s.unreported, false
		if count > 0 {
			queue = &s.reporting
		}
		key := queue.pop()
		if err := runStep(func() (err error) {
			isComplete, err = s.reportAncestors(key.Name, &search)
			return err
		}); err != nil {
			s.recordFailure(ancestorsKey, err)
			s.unreported.push(key)
			break
		}
		if !isComplete {
			s.reporting.push(key)
		}
	}
	s.hasBacklog = s.hasBacklog || !s.isDelayed(ancestorsKey) && s.reporting.Len()+s.unreported.Len() > 0
}

// reportAncestors adds the missing messages for the inputs of the partition name, and reports whether none was missing.
func (s *Scheduler) reportAncestors(name string, search *ancestorSearch) (isComplete bool, _ error) {
	search.readCount++
	var inputs []api.Instance
	if target := s.state.Targets[name]; target != nil && target.Run != nil {
		inputs = target.Run.ListInputInstances()
	} else if head, err := s.environment.Reader.ReadPartition(name); err != nil {
		return false, err
	} else if head.State == api.PartitionBuilt {
		inputs = head.Inputs
	}
	inputs = slices.DeleteFunc(inputs, func(input api.Instance) bool {
		return partition.Realm(input.Partition) != s.state.Realm || s.reportedRuns.Contains(input.RunID)
	})
	if len(inputs) == 0 {
		return true, nil
	}
	if isHidden, err := s.environment.HidesLineage(s.topology.Mirrored, name); !isHidden || err != nil {
		return err == nil, err
	}
	for _, input := range inputs {
		if search.plannedRuns[input.RunID] || len(search.plannedRuns) > 0 && search.readCount >= maxRoundAncestorReads {
			continue
		}
		ancestors, err := search.findRemoteAncestors(input)
		if err == nil {
			err = s.sendAncestors(input.RunID, ancestors)
		}
		if err != nil {
			return false, err
		}
		search.plannedRuns[input.RunID] = true
	}
	return false, nil
}

// sendInstances adds the decisions that send each realm in instances its own, unless it cannot read them.
func (s *Scheduler) sendInstances(key model.Key, instances map[string][]api.Instance, newMessage func([]api.Instance) model.Message) (decisions []*Decision, _ error) {
	for _, realm := range slices.Sorted(maps.Keys(instances)) {
		if _, isMirrored := s.topology.Statuses[realm]; !isMirrored || s.topology.IsClosed(realm) {
			continue
		}
		if isSealed, err := s.environment.Reader.IsSealed(model.KindOutbox.Stream(s.state.Realm, realm)); err != nil {
			return nil, err
		} else if isSealed {
			continue
		}
		if len(decisions) == 0 || decisions[len(decisions)-1].IsFull() {
			decisions = append(decisions, s.newDecision(key))
		}
		decisions[len(decisions)-1].SendMessage(realm, newMessage(instances[realm]))
	}
	s.decisions = append(s.decisions, decisions...)
	return decisions, nil
}

// sendAncestors adds runID to reportedRuns once the message for each realm in ancestors has committed.
func (s *Scheduler) sendAncestors(runID string, ancestors map[string][]api.Instance) error {
	decisions, err := s.sendInstances(ancestorsKey, ancestors, func(instances []api.Instance) model.Message {
		return model.Message{ID: runID, Ancestors: &model.HiddenAncestors{Instances: instances}}
	})
	if err != nil {
		return err
	}
	uncommittedCount := len(decisions)
	if uncommittedCount == 0 {
		s.reportedRuns.Add(runID, struct{}{})
	}
	for _, decision := range decisions {
		decision.onCommit = func() {
			if uncommittedCount--; uncommittedCount == 0 {
				s.reportedRuns.Add(runID, struct{}{})
			}
		}
	}
	return nil
}

// ancestorSearch has the searches of one round.
type ancestorSearch struct {
	reader      model.Reader
	realm       string
	readCount   int
	plannedRuns map[string]bool
}

// findRemoteAncestors returns, by realm, the first instance of another realm on each path from roots through the recorded inputs.
func (a *ancestorSearch) findRemoteAncestors(roots ...api.Instance) (map[string][]api.Instance, error) {
	ancestors, ancestorCount := make(map[string][]api.Instance), 0
	var queue []api.Instance
	for inputs, isVisited := roots, make(map[api.Instance]bool); ; queue = queue[1:] {
		for _, input := range inputs {
			switch owner := partition.Realm(input.Partition); {
			case isVisited[input] || len(input.RunID) > api.MaxBuildIDBytes || partition.Validate(input.Partition) != nil:
			case owner == a.realm && len(isVisited)-ancestorCount < maxAncestorReads:
				queue, isVisited[input] = append(queue, input), true
			case owner != a.realm && len(ancestors[owner]) < api.MaxRunInputs && ancestorCount < maxAncestorCount:
				ancestors[owner], isVisited[input] = append(ancestors[owner], input), true
				ancestorCount++
			}
		}
		if len(queue) == 0 || ancestorCount == maxAncestorCount {
			return ancestors, nil
		}
		a.readCount++
		var err error
		if inputs, err = a.reader.ReadRecordedInputs(queue[0]); err != nil {
			return nil, err
		}
	}
}

// importAncestors records the ancestors in a message of origin.
func (s *Scheduler) importAncestors(batch *model.Batch, event api.Event, origin string, message model.Message) {
	if err := message.Ancestors.Validate(origin, s.state.Realm, message.ID); err != nil {
		model.ReportMalformed(event, err)
	} else if s.topology.FormatVersion >= format.V2 {
		batch.Add(model.NameAncestorStream(s.state.Realm, message.ID), api.AnyVersion, model.TypeAncestorsImported, message.Ancestors)
	}
}

// awaitsReplacement is the model.LineageCheck.AwaitsReplacement of the scheduler.
func (s *Scheduler) awaitsReplacement(owner string, taintedAt time.Time) bool {
	return s.isInContact(s.topology.Statuses[owner]) && s.environment.RealmTime.Sub(taintedAt).Abs() < confirmationTimeout
}
