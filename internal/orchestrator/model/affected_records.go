package model

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

// FindTaintedRecord returns the record that a taint replaces when it reaches the run of consumer, or nil.
// The parameter head is that of its partition. consumer.RunID is empty for a root of the taint.
//
// A taint that rebuilds also affects a partition that has failed, and one that has not been built since an earlier taint.
// The result is then the record of its last successful run, so that the taint also rebuilds that run's consumers.
func (r Reader) FindTaintedRecord(consumer api.Instance, head PartitionHead, rebuilds bool) (*PartitionHead, error) {
	record, err := r.ReadInstance(consumer.Partition, head)
	if err != nil {
		return nil, err
	}
	isRoot := consumer.RunID == ""
	if record.RunID != "" && (isRoot || consumer.RunID == record.RunID) {
		return &record, nil
	}
	if !rebuilds || head.IsSealed || head.recordedState == api.PartitionBuilt || head.State == api.PartitionBuilding || head.Version == api.NoStream {
		return nil, nil
	}
	built, _, err := ReadLatest[PartitionRecord](r, PartitionStream(consumer.Partition), TypePartitionBuilt)
	endState := api.PartitionState("")
	if err == nil && !isRoot && consumer.RunID != built.RunID {
		if endState, err = r.FindUnsuccessfulEnd(consumer, head); endState == "" {
			return nil, err
		}
	}
	switch {
	case err != nil:
		return nil, err
	case record.RunID != "":
	case built.RunID != "":
		record.PartitionRecord = built
	case head.State == api.PartitionMissing && endState != api.PartitionFailed:
		return nil, nil
	default:
		// The failed run may have reported an invalid name in DiscoveredInputs, which would also fail the rebuild.
		record.PartitionRecord = PartitionRecord{RunID: head.RunID, Job: head.Job}
	}
	if !record.isWithinLimits() {
		record.PartitionRecord = PartitionRecord{}
	}
	return &record, nil
}

// FindUnsuccessfulEnd returns the state in which the run of consumer has left its partition, whose current record is head.
// It returns "" if the partition has been built or tainted since.
func (r Reader) FindUnsuccessfulEnd(consumer api.Instance, head PartitionHead) (_ api.PartitionState, err error) {
	for record := head; err == nil && record.Version > 0; record, err = r.ReadPartitionAt(consumer.Partition, record.Version-1) {
		if record.recordedState == api.PartitionBuilt || record.recordedState == api.PartitionTainted {
			break
		}
		if record.RunID == consumer.RunID {
			return record.recordedState, nil
		}
	}
	return "", IgnoreLost(err)
}

// IsBuiltSince reports whether the partition name has had an instance since the run runID, or since position of its realm.
// Either may be the zero value.
func (r Reader) IsBuiltSince(name, runID string, position api.Position) (isBuilt bool, _ error) {
	if runID == "" && position == 0 {
		return false, nil
	}
	record, err := r.ReadPartition(name)
	for ; err == nil; record, err = r.ReadPartitionAt(name, record.Version-1) {
		if runID != "" && record.RunID == runID || position > 0 && record.Position <= position {
			return isBuilt, nil
		}
		isBuilt = isBuilt || record.recordedState == api.PartitionBuilt
		if record.Version <= 0 {
			return isBuilt && position > 0, nil
		}
	}
	if IsUnreadable(err) {
		err = nil
	}
	return false, err
}

// IsReplacedSeparately reports whether consumer, which has read the run inputRunID, is a replaced instance that a taint of that input
// reaches, although it need not reach the successors. The parameter head is that of its partition.
func (r Reader) IsReplacedSeparately(consumer api.Instance, head PartitionHead, inputRunID string) (isSeparate bool, readCount int, _ error) {
	current, err := r.ReadInstance(consumer.Partition, head)
	if err != nil || current.RunID == consumer.RunID || slices.ContainsFunc(current.Inputs, func(input api.Instance) bool { return input.RunID == inputRunID }) {
		return false, 0, err
	}
	// A taint of the partition has named all its earlier instances.
	history, err := r.readInstanceHistory(consumer)
	return history.isSuperseded && history.built.RunID != "" && history.taint.State == "", history.readCount, err
}
