package scheduler

import (
	"maps"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A realm with a filtered mirror sees the inputs of an exported instance, but not their lineage. At format version 2
// it cannot mark an outcome as unconfirmed. It expects an ancestorReport for each hidden input instead, and takes an
// input without one for independent of its own taints and late events. The report is sent when the run of the exported
// partition starts, so it precedes the instance. This file is obsolete once connections no longer support format.V2.

// The limits are those that a scheduler of format version 2 applies.
const (
	// maxAncestorReads and maxAncestorCount bound the search from one input, which finds the nearest ancestors first.
	maxAncestorReads = 1000
	maxAncestorCount = 50_000
	// maxRoundAncestorReads is the count of reads after which a round starts no further search.
	maxRoundAncestorReads = 256
	// maxReportedRuns bounds the memory that prevents repeated reports, and maxUnreportedPartitions the queue.
	maxReportedRuns         = 16_384
	maxUnreportedPartitions = 50_000
)

var ancestorsKey = model.Key{Kind: model.KindScheduler, Name: "ancestors"}

// ancestorReport is a model.Message of format version 2, which later versions ignore. It has the recipient's
// own instances from which the sender's run ID was built, directly or through other partitions of the sender.
type ancestorReport struct {
	ID        string `json:"id"`
	Ancestors struct {
		Instances []api.Instance `json:"instances"`
	} `json:"ancestors"`
}

// ancestorReporter sends them to model.Topology.MayHaveFormatV2. It outlives an epoch.
type ancestorReporter struct {
	core *schedulerCore
	// unreported has the partitions whose inputs may lack a report, and reporting those that the last round has examined.
	unreported, reporting keyQueue
	// changedJobs has the jobs whose constant inputs are not in unreported yet.
	changedJobs keyQueue
	// reportedRuns has the run IDs of the inputs whose reports have committed.
	reportedRuns *simplelru.LRU[string, struct{}]

	// These belong to the current round.
	plannedRuns map[string]bool
	readCount   int
}

func newAncestorReporter(core *schedulerCore) *ancestorReporter {
	r := &ancestorReporter{core: core, plannedRuns: make(map[string]bool)}
	r.reportedRuns, _ = simplelru.NewLRU[string, struct{}](maxReportedRuns, nil) // Only a size below 1 is an error.
	for _, run := range model.SortByCreation(core.state.Runs) {
		r.queuePartition(run.Partition)
	}
	return r
}

// queuePartition makes planReports examine the inputs of the live run and of the instance of the local partition name.
func (r *ancestorReporter) queuePartition(name string) {
	if r.unreported.Len() < maxUnreportedPartitions {
		r.unreported.push(newPartitionKey(name))
	}
}

// queueJobInputs queues the local constant inputs of changedJobs. They are exported without a want, and may be built already.
func (r *ancestorReporter) queueJobInputs() {
	local := r.core.state.Realm
	for r.changedJobs.Len() > 0 {
		job := r.core.state.Jobs[r.changedJobs.pop().Name]
		for _, realm := range r.core.topology.MayHaveFormatV2 {
			if job == nil || job.Info.Realm != local || !job.Spec.AppliesTo(local, realm) {
				continue
			}
			for _, input := range job.Spec.ListConstantInputs(realm) {
				if partition.Realm(input) == local {
					r.queuePartition(input)
				}
			}
		}
	}
}

func (r *ancestorReporter) countPartitions() int { return r.reporting.Len() + r.unreported.Len() }

// planReports examines a partition in each round until the reports for all its inputs have committed.
func (r *ancestorReporter) planReports() {
	core := r.core
	if !core.hasEpoch || core.topology.Statuses == nil || r.countPartitions()+r.changedJobs.Len() == 0 {
		return
	}
	if core.environment.HidesLineage == nil || !core.state.HasRemoteInputs || len(core.topology.MayHaveFormatV2) == 0 {
		r.unreported, r.reporting, r.changedJobs = keyQueue{}, keyQueue{}, keyQueue{}
		return
	}
	r.queueJobInputs()
	r.readCount = 0
	clear(r.plannedRuns)
	// The partitions of the last round come first, while reportedRuns still has their inputs.
	for count := r.reporting.Len(); r.readCount < maxRoundAncestorReads && (count > 0 || r.unreported.Len() > 0); count-- {
		queue := &r.unreported
		if count > 0 {
			queue = &r.reporting
		}
		key := queue.pop()
		var isComplete bool
		if _, succeeded := core.attemptStep(ancestorsKey, func() (err error) {
			isComplete, err = r.reportInputs(key.Name)
			return err
		}); !succeeded {
			r.unreported.push(key)
			return
		}
		if !isComplete {
			r.reporting.push(key)
		}
	}
	core.hasBacklog = core.hasBacklog || r.countPartitions() > 0
}

// reportInputs adds the missing reports for the inputs of the partition name, and returns whether none was missing.
func (r *ancestorReporter) reportInputs(name string) (isComplete bool, _ error) {
	inputs, err := r.listUnreportedInputs(name)
	if err != nil || len(inputs) == 0 {
		return true, err
	}
	if isHidden, err := r.core.environment.HidesLineage(r.core.topology.MayHaveFormatV2, name); err != nil || !isHidden {
		return true, err
	}
	for _, input := range inputs {
		if r.plannedRuns[input.RunID] || len(r.plannedRuns) > 0 && r.readCount >= maxRoundAncestorReads {
			continue
		}
		ancestors, err := r.findRemoteAncestors(input)
		if err == nil {
			err = r.sendReports(input.RunID, ancestors)
		}
		if err != nil {
			return false, err
		}
		r.plannedRuns[input.RunID] = true
	}
	return false, nil
}

// listUnreportedInputs includes the inputs of a stale instance, which stays in use during the run that replaces it.
func (r *ancestorReporter) listUnreportedInputs(name string) ([]api.Instance, error) {
	r.readCount++
	state, reader := r.core.state, r.core.environment.Reader
	head, err := reader.ReadPartition(name)
	if err == nil {
		head, err = reader.ReadInstance(name, head)
	}
	if err != nil && !model.IsUnreadable(err) {
		return nil, err
	}
	inputs := slices.Clone(head.Inputs)
	if target := state.Targets[name]; target != nil && target.Run != nil {
		inputs = append(inputs, target.Run.ListInputInstances()...)
	}
	return slices.DeleteFunc(inputs, func(input api.Instance) bool {
		return partition.Realm(input.Partition) != state.Realm || r.reportedRuns.Contains(input.RunID)
	}), nil
}

// findRemoteAncestors returns, by realm, the first instance of another realm on each path from root through the recorded inputs.
func (r *ancestorReporter) findRemoteAncestors(root api.Instance) (map[string][]api.Instance, error) {
	ancestors, ancestorCount := make(map[string][]api.Instance), 0
	isVisited := map[api.Instance]bool{root: true}
	for queue := []api.Instance{root}; len(queue) > 0 && ancestorCount < maxAncestorCount; queue = queue[1:] {
		r.readCount++
		// Unlike the head of its partition, this record also has the inputs of a replaced instance.
		built, err := r.core.environment.Reader.FindBuiltRecord(queue[0])
		if err != nil && !model.IsUnreadable(err) {
			return nil, err
		}
		for _, input := range built.Inputs {
			switch owner := partition.Realm(input.Partition); {
			case isVisited[input] || len(input.RunID) > api.MaxBuildIDBytes || partition.Validate(input.Partition) != nil:
			case owner == r.core.state.Realm:
				if len(isVisited)-ancestorCount < maxAncestorReads {
					isVisited[input] = true
					queue = append(queue, input)
				}
			case len(ancestors[owner]) < jobspec.MaxFormatV2Inputs && ancestorCount < maxAncestorCount:
				isVisited[input] = true
				ancestors[owner] = append(ancestors[owner], input)
				ancestorCount++
			}
		}
	}
	return ancestors, nil
}

// sendReports sends each recipient its own ancestors of runID, and adds that to reportedRuns once all have committed.
func (r *ancestorReporter) sendReports(runID string, ancestors map[string][]api.Instance) error {
	var decisions []*Decision
	for _, realm := range slices.Sorted(maps.Keys(ancestors)) {
		if _, isRecipient := slices.BinarySearch(r.core.topology.MayHaveFormatV2, realm); !isRecipient {
			continue
		}
		outbox := model.KindOutbox.Stream(r.core.state.Realm, realm)
		if isSealed, err := r.core.environment.Reader.IsSealed(outbox); err != nil {
			return err
		} else if isSealed {
			continue
		}
		if len(decisions) == 0 || decisions[len(decisions)-1].IsFull() {
			decisions = append(decisions, r.core.newDecision(ancestorsKey))
		}
		report := ancestorReport{ID: runID}
		report.Ancestors.Instances = ancestors[realm]
		decisions[len(decisions)-1].Add(outbox, api.AnyVersion, model.TypeMessageSent, report)
	}
	uncommittedCount := len(decisions)
	if uncommittedCount == 0 {
		r.reportedRuns.Add(runID, struct{}{})
	}
	for _, decision := range decisions {
		decision.onCommit = func() {
			if uncommittedCount--; uncommittedCount == 0 {
				r.reportedRuns.Add(runID, struct{}{})
			}
		}
	}
	r.core.decisions = append(r.core.decisions, decisions...)
	return nil
}
