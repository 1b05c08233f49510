package model

import (
	"github.com/kolvana/realmlog/api"
)

// Trace is what the scheduler knew at the start of a run. It is in RunScheduled and in the PartitionBuilding record.
// The position of that record, and the CodeVersion, Inputs and OmittedInputs of the run's last record, complete it.
// That last record repeats it, unless the worker has format version 2. A PartitionTainted record keeps the Tick.
type Trace struct {
	// SourcePosition is that of the last want for which the run is recent enough, whatever changes later.
	// It is 0 for a run of format version 2.
	SourcePosition api.Position `json:"source_position,omitempty"`
	// HasStaleInputs is true if the run reads a stale instance or a lagging source, because nothing later was available.
	HasStaleInputs bool `json:"has_stale_inputs,omitempty"`
	// Tick is that of the run's oldest want.
	Tick *TickTrace `json:"tick,omitempty"`
	// Replaces is the instance that the partition keeps until the run succeeds. It needs format version 3.
	Replaces *InstanceRecord `json:"replaces,omitempty"`
}

// InstanceRecord locates the PartitionBuilt event of an instance.
type InstanceRecord struct {
	api.Instance
	Version api.Version `json:"version"`
}

// ReadStart returns the PartitionBuilding record of the run that has written record, or the zero value.
func (r Reader) ReadStart(name string, record PartitionHead) (PartitionHead, error) {
	if record.recordedState == api.PartitionBuilding {
		return record, nil
	}
	if record.recordedState == api.PartitionTainted || record.Version <= 0 {
		return PartitionHead{}, nil
	}
	start, err := r.ReadPartitionAt(name, record.Version-1)
	if start.recordedState != api.PartitionBuilding || start.RunID != record.RunID {
		return PartitionHead{}, IgnoreLost(err)
	}
	return start, nil
}

// ReadTrace returns the Trace of the run that has written record.
func (r Reader) ReadTrace(name string, record PartitionHead) (Trace, error) {
	// A worker can append any record, so only the scheduler's own names another instance.
	if record.SourcePosition > 0 && record.Replaces == nil {
		return record.Trace, nil
	}
	start, err := r.ReadStart(name, record)
	return start.Trace, err
}

// ReadInstance returns the last PartitionBuilt record of the partition with head, or the zero value if a taint follows it.
func (r Reader) ReadInstance(name string, head PartitionHead) (PartitionHead, error) {
	if head.recordedState == api.PartitionBuilt {
		return head, nil
	}
	start, err := r.ReadTrace(name, head)
	if start.Replaces == nil {
		return PartitionHead{}, err
	}
	instance, err := r.ReadPartitionAt(name, start.Replaces.Version)
	if !instance.IsInstance(start.Replaces.RunID) {
		return PartitionHead{}, IgnoreLost(err)
	}
	return instance, nil
}

// IsFinalFailure reports whether the last attempt of the partition's wants has failed.
func (h PartitionHead) IsFinalFailure() bool {
	return h.recordedState == api.PartitionFailed && h.EndsWants
}

// instanceHistory is what the stream of a partition says about one of its instances.
type instanceHistory struct {
	// built is the zero value if the stream does not have the instance.
	built PartitionHead
	// taint is the zero value unless a PartitionTainted record follows the instance.
	taint PartitionHead
	// needsRebuild is true if one of those records lacks NoRebuild.
	needsRebuild bool
	isSuperseded bool
	// isAbsent is true if the whole stream is readable and does not have the instance.
	isAbsent  bool
	readCount int
}

// readInstanceHistory reads the stream of a partition from its end back to the record of instance.
func (r Reader) readInstanceHistory(instance api.Instance) (history instanceHistory, err error) {
	record, err := r.ReadPartition(instance.Partition)
	for ; err == nil && record.Version != api.NoStream; history.readCount++ {
		if record.recordedState == api.PartitionTainted {
			history.taint = record
			history.needsRebuild = history.needsRebuild || !record.NoRebuild
		}
		if record.IsInstance(instance.RunID) {
			history.built = record
			return history, nil
		}
		if record.recordedState == api.PartitionTainted && record.RunID == instance.RunID {
			return history, nil
		}
		history.isSuperseded = history.isSuperseded || record.recordedState == api.PartitionBuilt
		record, err = r.ReadPartitionAt(instance.Partition, record.Version-1)
	}
	return instanceHistory{isAbsent: err == nil, readCount: history.readCount}, IgnoreLost(err)
}

// ReadInputs returns the inputs of the run of consumer, or none if that is malformed. Once the run is deleted,
// they come from the partition's record, and an input that was never built has the Version api.StreamEnd.
func (r Reader) ReadInputs(consumer api.Instance) (inputs []Input, _ error) {
	realm, _ := api.SplitStream(consumer.Partition)
	first, _, err := r.ReadEvent(KindRun.Stream(realm, consumer.RunID), 0)
	if !IsDeleted(err) {
		scheduled, _ := Decode[RunScheduled](first)
		return scheduled.Inputs, err
	}
	record, err := r.FindBuiltRecord(consumer)
	for _, instance := range record.Inputs {
		built, err := r.FindBuiltRecord(instance)
		if err != nil && !IsUnreadable(err) {
			return nil, err
		}
		inputs = append(inputs, Input{Instance: instance, Version: built.Version})
	}
	return inputs, err
}

// FindBuiltRecord returns a record with the Version api.StreamEnd if the partition has never had instance.
func (r Reader) FindBuiltRecord(instance api.Instance) (PartitionHead, error) {
	record, err := r.ReadPartition(instance.Partition)
	for err == nil && record.Version != api.NoStream {
		if record.IsInstance(instance.RunID) {
			return record, nil
		}
		record, err = r.ReadPartitionAt(instance.Partition, record.Version-1)
	}
	return PartitionHead{Version: api.StreamEnd}, err
}
