package system

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/orchestrator/runhistory"
)

// lineage is what the committed events of a realm say about its instances and its taints.
type lineage struct {
	// inputs is keyed by run ID, and current has the run ID of each built partition.
	inputs  map[string][]api.Instance
	current map[string]string
	// untainted has, by partition, the run IDs of the instances since its last taint.
	untainted map[string][]string
	// startPositions is keyed by run ID, and sourcePositions has those of the source events by partition.
	startPositions  map[string]api.Position
	sourcePositions map[string][]api.Position
	// taintPositions has, by the run ID of an instance of any realm, the position of the first taint here that named it.
	taintPositions map[string]api.Position
	// openTaints has that run ID by the ID of a taint of a local partition, and appliedPositions is keyed by it.
	openTaints       map[string]string
	appliedPositions map[string]api.Position
	// taintPartitions is keyed by taint ID.
	taintPartitions map[string]string
}

func newLineage() lineage {
	return lineage{
		inputs: map[string][]api.Instance{}, current: map[string]string{}, taintPositions: map[string]api.Position{},
		openTaints: map[string]string{}, appliedPositions: map[string]api.Position{}, taintPartitions: map[string]string{},
		untainted: map[string][]string{}, startPositions: map[string]api.Position{}, sourcePositions: map[string][]api.Position{},
	}
}

func (b *builds) findOwnerLineage(name string) lineage {
	return b.findRealm(partition.Realm(name)).builds.lineage
}

// checkLineage verifies that no want is satisfied by what an earlier taint of its realm invalidates. It precedes the fold of committed.
func (b *builds) checkLineage(committed api.Event, run *runhistory.Run) {
	if committed.Type == model.TypeTaintApplied || committed.Type == model.TypeTaintRefused {
		b.checkTaintPermission(committed)
	}
	switch _, name := model.SplitStream(committed.Stream); {
	case committed.Type == model.TypeRunSucceeded && run != nil:
		b.lineage.inputs[run.ID], b.lineage.current[run.Partition] = run.Inputs, run.ID
		b.lineage.untainted[run.Partition] = append(b.lineage.untainted[run.Partition], run.ID)
		b.lineage.startPositions[run.ID] = run.Scheduled.Position
	case committed.Type == model.TypePartitionTainted:
		delete(b.lineage.current, b.realm.name+"/"+name)
		delete(b.lineage.untainted, b.realm.name+"/"+name)
	case committed.Type == model.TypeTaintCreated:
		b.recordTaint(name, committed)
	case committed.Type == model.TypeTaintApplied && b.lineage.openTaints[name] != "":
		b.lineage.appliedPositions[b.lineage.openTaints[name]] = committed.Position
	case committed.Type == model.TypeWantSatisfied:
		outcome, _ := model.DecodeWantOutcome(committed)
		want := b.state.Wants[name]
		instance := api.Instance{Partition: want.Partition, RunID: outcome.RunID}
		b.checkAncestors(want, instance)
		if want.Source == model.SourceUser && !outcome.Stale {
			b.checkSourceEvents(want, instance)
		}
	}
}

func (b *builds) recordTaint(id string, committed api.Event) {
	taint, _ := model.Decode[model.TaintCreated](committed)
	if taint.Partition == "" {
		return
	}
	b.lineage.taintPartitions[id] = taint.Partition
	runID := b.findOwnerLineage(taint.Partition).current[taint.Partition]
	if runID != "" && b.lineage.taintPositions[runID] == 0 && !b.isHiddenFromRequester(id, taint.Partition) {
		b.lineage.taintPositions[runID], b.lineage.openTaints[id] = committed.Position, runID
	}
}

// checkAncestors allows for what the owner of a remote want can know when it decides: the
// taints that the requester has sent it or has applied, and none of a third realm's partitions.
func (b *builds) checkAncestors(want *model.Want, instance api.Instance) {
	positions := b.lineage.taintPositions
	if owner, realm := partition.Realm(want.Partition), partition.Realm(instance.Partition); owner != b.realm.name && realm != owner {
		if realm != b.realm.name {
			return
		}
		positions = b.lineage.appliedPositions
	}
	if position, isTainted := positions[instance.RunID]; isTainted && position < want.Position {
		b.Failf("taint: want %s/%s for %s is satisfied from %v, which was tainted at position %d", b.realm.name, want.ID, want.Partition, instance, position)
	}
	for _, input := range b.findOwnerLineage(instance.Partition).inputs[instance.RunID] {
		b.checkAncestors(want, input)
	}
}

// checkSourceEvents verifies that instance and its ancestors, as far as they stay in this realm, reflect each source event that precedes want.
func (b *builds) checkSourceEvents(want *model.Want, instance api.Instance) {
	if partition.Realm(instance.Partition) != b.realm.name {
		return
	}
	for _, position := range b.lineage.sourcePositions[instance.Partition] {
		if b.lineage.startPositions[instance.RunID] < position && position < want.Position {
			b.Failf("late event: want %s/%s for %s is satisfied from %v, which lacks position %d", b.realm.name, want.ID, want.Partition, instance, position)
		}
	}
	for _, input := range b.lineage.inputs[instance.RunID] {
		b.checkSourceEvents(want, input)
	}
}

// hasCurrentLineage reports whether every taint of an input has reached its consumers in this realm.
func (b *builds) hasCurrentLineage() bool {
	for _, runID := range b.lineage.current {
		for _, input := range b.lineage.inputs[runID] {
			if !slices.Contains(b.findOwnerLineage(input.Partition).untainted[input.Partition], input.RunID) {
				return false
			}
		}
	}
	return true
}
