package model

import "github.com/kolvana/realmlog/api"

// maxSearchedRecords bounds a search of the records of a partition that follow a failed run.
const maxSearchedRecords = 64

// IsUnreadable reports whether err says that this realm has no copy of a stream: its name
// is invalid, its realm is not mirrored, that realm does not export it, or its events are lost.
func IsUnreadable(err error) bool {
	code := api.CodeOf(err)
	return code == api.CodeInvalidArgument || code == api.CodeUnknownRealm || IsNotExported(err) || IsLost(err)
}

// readLastRecord returns the last record of the run of instance. Its recordedState is api.PartitionMissing if there is none.
func (r Reader) readLastRecord(instance api.Instance) (PartitionHead, error) {
	record, err := r.ReadPartition(instance.Partition)
	for err == nil && record.RunID != instance.RunID && record.Version != api.NoStream {
		record, err = r.ReadPartitionAt(instance.Partition, record.Version-1)
	}
	return record, err
}

// ReadInputs returns the inputs of the run of consumer, or none if that is malformed. Once the run is
// deleted, they come from the partition's record, and an input that was never built has the Version api.StreamEnd.
func (r Reader) ReadInputs(consumer api.Instance) (inputs []Input, _ error) {
	realm, _ := api.SplitStream(consumer.Partition)
	first, _, err := r.ReadEvent(KindRun.Stream(realm, consumer.RunID), 0)
	if !IsDeleted(err) {
		scheduled, _ := Decode[RunScheduled](first)
		return scheduled.Inputs, err
	}
	record, err := r.readLastRecord(consumer)
	for _, instance := range record.Inputs {
		version, err := r.findBuiltVersion(instance)
		if err != nil && !IsUnreadable(err) {
			return nil, err
		}
		inputs = append(inputs, Input{Instance: instance, Version: version})
	}
	return inputs, err
}

func (r Reader) findBuiltVersion(instance api.Instance) (api.Version, error) {
	record, err := r.ReadPartition(instance.Partition)
	for ; err == nil && record.Version != api.NoStream; record, err = r.ReadPartitionAt(instance.Partition, record.Version-1) {
		if record.IsInstance(instance.RunID) {
			return record.Version, nil
		}
	}
	return api.StreamEnd, err
}

// FindTaintedRecord returns the record of instance if a taint that reaches it has an effect, and otherwise nil.
// The parameter head is that of its partition. instance.RunID is empty for a root of the taint.
//
// A taint that rebuilds also affects a partition that has failed, and one that has not been built since an earlier taint.
// The result is then the record of its last successful run, so that the cascade also rebuilds that run's consumers.
func (r Reader) FindTaintedRecord(instance api.Instance, head PartitionHead, rebuilds bool) (*PartitionRecord, error) {
	record, endState := head.PartitionRecord, api.PartitionState("")
	if head.recordedState != api.PartitionBuilt {
		if !rebuilds || head.IsSealed || head.State == api.PartitionBuilding || head.Version == api.NoStream {
			return nil, nil
		}
		built, _, err := ReadLatest[PartitionRecord](r, PartitionStream(instance.Partition), TypePartitionBuilt)
		if err == nil && instance.RunID != "" && instance.RunID != built.RunID {
			endState, err = r.findUnsuccessfulEnd(instance, head)
		}
		switch {
		case err != nil:
			return nil, err
		case built.RunID != "":
			record = built
		case head.State == api.PartitionMissing && endState != api.PartitionFailed:
			return nil, nil
		default:
			// The failed run may have reported an invalid name in DiscoveredInputs, which would also fail the rebuild.
			record.DiscoveredInputs = nil
		}
	}
	if !record.isWithinLimits() {
		record = PartitionRecord{}
	}
	if instance.RunID != "" && instance.RunID != record.RunID && endState == "" {
		return nil, nil
	}
	return &record, nil
}

// findUnsuccessfulEnd returns the state in which the run of instance has left its partition, whose current record is head.
// It returns "" if the partition has been built or tainted since.
func (r Reader) findUnsuccessfulEnd(instance api.Instance, head PartitionHead) (_ api.PartitionState, err error) {
	for record := head; err == nil && record.Version > max(0, head.Version-maxSearchedRecords); record, err = r.ReadPartitionAt(instance.Partition, record.Version-1) {
		if record.recordedState == api.PartitionBuilt || record.recordedState == api.PartitionTainted {
			break
		}
		if record.RunID == instance.RunID {
			return record.recordedState, nil
		}
	}
	return "", IgnoreLost(err)
}

// IsBuiltSince reports whether the partition name has had an instance since the run runID, or since position of its realm.
// Either may be the zero value.
func (r Reader) IsBuiltSince(name, runID string, position api.Position) (bool, error) {
	record, err := r.ReadPartition(name)
	for isBuilt, lastVersion := false, record.Version; err == nil && record.Version > lastVersion-maxSearchedRecords; record, err = r.ReadPartitionAt(name, record.Version-1) {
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
