package model

import (
	"cmp"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// The record of another realm's instance arrives before its chunks. An instance is held once the local realm has its whole output.

// maxHeldInstanceDepth bounds the predecessors that findHeldRecord reads.
const maxHeldInstanceDepth = 1000

// ReadLatestInstance returns Status.Instance without evaluating it.
func (e *Evaluator) ReadLatestInstance(name string) (PartitionHead, error) {
	node, err := e.readNode(name)
	return node.instance, cmp.Or(err, node.readErr)
}

// FindHeldInstance returns the latest held instance of another realm's partition name if that is valid, and otherwise the zero value.
// Unlike ReadUsableInstance, it ignores a later failure. It passes consumer to Facts.IsUndelivered.
func (e *Evaluator) FindHeldInstance(consumer, name string) (PartitionHead, error) {
	node, err := e.loadNode(name)
	if err != nil || node.head.IsSealed {
		return PartitionHead{}, err
	}
	held, err := e.findHeldRecord(consumer, node)
	if err != nil || held.RunID == "" {
		return PartitionHead{}, err
	}
	// A taint that reaches the latest instance also names its predecessors.
	for _, runID := range []string{node.instance.RunID, held.RunID} {
		if verdict, err := e.evaluateRun(node, verdictKey{runID: runID}); err != nil || verdict.IsInvalid {
			return PartitionHead{}, err
		}
	}
	if held.RunID != node.instance.RunID {
		if isInvalid, err := e.isAnnouncedAsInvalid(node, held); isInvalid || err != nil {
			return PartitionHead{}, err
		}
	}
	return held, nil
}

// findHeldRecord follows Trace.Replaces from the instance of node to the first held one, or returns the zero value.
func (e *Evaluator) findHeldRecord(consumer string, node *partitionNode) (record PartitionHead, err error) {
	record = node.instance
	for depth := 0; e.isUndelivered(consumer, node.name, record); depth++ {
		e.Budget -= 2
		start, err := e.reader.ReadStart(node.name, record)
		if err == nil {
			record, err = e.reader.ReadInstance(node.name, start)
		}
		if err != nil || depth == maxHeldInstanceDepth {
			return PartitionHead{}, err
		}
	}
	if record.RunID == node.instance.RunID || record.Output == nil || record.Output.URI != "" || record.Output.SizeBytes == 0 {
		return record, nil
	}
	// The output of a predecessor can precede the grant of its partition, or retention can have deleted it.
	_, found, err := e.reader.ReadEvent(KindOutput.Stream(partition.Realm(node.name), record.RunID), api.StreamEnd)
	if !found {
		return PartitionHead{}, ignoreUnreadable(IgnoreDeleted(err))
	}
	return record, nil
}

func (e *Evaluator) isUndelivered(consumer, name string, record PartitionHead) bool {
	return e.facts.IsUndelivered != nil && record.Output.IsChunked() &&
		e.facts.IsUndelivered(consumer, Input{Instance: api.Instance{Partition: name, RunID: record.RunID}, Output: record.Output})
}

// excludeUndeliveredSuccessor returns a verdict that causes no rebuild if the local realm holds no successor of the instance runID of node.
func (e *Evaluator) excludeUndeliveredSuccessor(verdict *Verdict, consumer string, node *partitionNode, runID string) (*Verdict, error) {
	if !e.isUndelivered(consumer, node.name, node.instance) {
		return verdict, nil
	}
	if held, err := e.findHeldRecord(consumer, node); err != nil || held.RunID != "" && held.RunID != runID {
		return verdict, err
	}
	undelivered := *verdict
	undelivered.isSuperseded, undelivered.hasUndeliveredSuccessor = false, true
	undelivered.Staleness = StaleVersion
	return &undelivered, nil
}
