package model

import "github.com/kolvana/realmlog/api"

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
	record := head.PartitionRecord
	if head.recordedState != api.PartitionBuilt {
		if !rebuilds || head.IsSealed || head.State == api.PartitionBuilding || head.Version == api.NoStream {
			return nil, nil
		}
		built, _, err := ReadLatest[PartitionRecord](r, PartitionStream(instance.Partition), TypePartitionBuilt)
		switch {
		case err != nil:
			return nil, err
		case built.RunID != "":
			record = built
		case head.State == api.PartitionMissing:
			return nil, nil
		default:
			// The failed run may have reported an invalid name in DiscoveredInputs, which would also fail the rebuild.
			record.DiscoveredInputs = nil
		}
	}
	if !record.isWithinLimits() {
		record = PartitionRecord{}
	}
	isFailedRun := head.recordedState == api.PartitionFailed && instance.RunID == head.RunID
	if instance.RunID != "" && instance.RunID != record.RunID && !isFailedRun {
		return nil, nil
	}
	return &record, nil
}
