package model

import (
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// Reader is api.Store.ReadStream on one node. Everything that has ended is read
// through it on demand, so that State holds only what has not.
type Reader func(request api.ReadStreamRequest) (api.StreamPage, error)

// IsNotExported reports whether a Reader's error says that another realm has not exported the stream to this one.
func IsNotExported(err error) bool { return api.CodeOf(err) == api.CodePermissionDenied }

// IsUnreadable reports whether err says that this realm has no copy of a stream: its name
// is invalid, its realm is not mirrored, that realm does not export it, or its events are lost.
func IsUnreadable(err error) bool {
	code := api.CodeOf(err)
	return code == api.CodeInvalidArgument || code == api.CodeUnknownRealm || IsNotExported(err) || IsLost(err)
}

// ReadPage is a stale read that returns an empty page for a stream that does not exist.
func (r Reader) ReadPage(request api.ReadStreamRequest) (api.StreamPage, error) {
	request.Stale = true
	page, err := r(request)
	if api.CodeOf(err) == api.CodeNotFound {
		return api.StreamPage{LastVersion: api.NoStream}, nil
	}
	return page, err
}

// ReadEvent returns the last event of stream with at most the given version, which may be api.StreamEnd.
func (r Reader) ReadEvent(stream string, version api.Version) (event api.Event, found bool, err error) {
	page, err := r.ReadPage(api.ReadStreamRequest{Stream: stream, From: new(version), Backward: true, Limit: 1})
	if len(page.Events) == 0 {
		return api.Event{Version: api.NoStream}, false, err
	}
	return page.Events[0], true, nil
}

// Exists reports whether stream has an event.
func (r Reader) Exists(stream string) (bool, error) {
	_, found, err := r.ReadEvent(stream, api.StreamEnd)
	return found || IsDeleted(err), IgnoreDeleted(err)
}

// IsSealed reports whether the last event of stream seals it.
func (r Reader) IsSealed(stream string) (bool, error) {
	last, _, err := r.ReadEvent(stream, api.StreamEnd)
	return last.Seal || IsDeleted(err), IgnoreDeleted(err)
}

// VisitEvents calls visit for the events of stream from the given version, until it returns false or an error.
func (r Reader) VisitEvents(stream string, from api.Version, visit func(api.Event) (bool, error)) error {
	for request := (api.ReadStreamRequest{Stream: stream, From: new(from), History: api.CurrentHistory}); ; {
		page, err := r.ReadPage(request)
		for _, event := range page.Events {
			if continues, err := visit(event); !continues || err != nil {
				return err
			}
		}
		if !request.Advance(page) {
			return err
		}
	}
}

// VisitConsumers is VisitEvents for the instances of realm that were built from
// the output of the run runID. They need not be current, and their runs may have failed.
func (r Reader) VisitConsumers(realm, runID string, from api.Version, visit func(api.Instance, api.Version) (bool, error)) error {
	stream := KindConsumer.Stream(realm, runID)
	if api.ValidateStream(stream) != nil {
		return nil
	}
	return r.VisitEvents(stream, from, func(event api.Event) (bool, error) {
		consumer, err := Decode[api.Instance](event)
		if err != nil || partition.Realm(consumer.Partition) != realm || partition.Validate(consumer.Partition) != nil {
			return true, nil
		}
		return visit(consumer, event.Version)
	})
}

// ReadLatest returns the data of the last well-formed event of eventType, or
// the zero value, and the last version of stream.
func ReadLatest[T any](reader Reader, stream, eventType string) (T, api.Version, error) {
	data, _, last, err := findLatest[T](reader, stream, api.StreamEnd, func(candidate string) bool { return candidate == eventType })
	return data, last.Version, err
}

func findLatest[T any](reader Reader, stream string, from api.Version, acceptsType func(string) bool) (data T, event, last api.Event, err error) {
	last.Version = api.NoStream
	for version := from; version >= 0; version = event.Version - 1 {
		event, _, err = reader.ReadEvent(stream, version)
		if err != nil {
			break
		}
		if version == from {
			last = event
		}
		if !acceptsType(event.Type) {
			continue
		}
		if decoded, err := Decode[T](event); err == nil {
			return decoded, event, last, nil
		}
	}
	return data, api.Event{}, last, err
}

// ReadJobs returns the well-formed definitions that a catalog of realm lists: the canaries and then the main ones, each in name order.
func (r Reader) ReadJobs(realm string, catalog CatalogPublished) (JobSet, error) {
	var jobs JobSet
	for _, versions := range []map[string]api.Version{catalog.Canaries, catalog.Jobs} {
		for _, name := range slices.Sorted(maps.Keys(versions)) {
			event, _, err := r.ReadEvent(KindJob.Stream(realm, name), versions[name])
			if err != nil && api.CodeOf(err) != api.CodeInvalidArgument {
				return nil, err
			}
			if job, err := DecodeJob(event); err == nil && event.Type != TypeJobImported {
				jobs = append(jobs, job)
			}
		}
	}
	return jobs, nil
}

// ReadPublishedJobs returns the jobs of the last catalog of realm, and the last version of its stream.
func (r Reader) ReadPublishedJobs(realm string) (JobSet, api.Version, error) {
	catalog, version, err := ReadLatest[CatalogPublished](r, CatalogStream(realm), TypeCatalogPublished)
	if err != nil {
		return nil, version, err
	}
	jobs, err := r.ReadJobs(realm, catalog)
	return jobs, version, err
}

// ReadWant returns the first event of a want, with its Outcome if it has ended. It returns nil if the want does not exist, is malformed or is deleted.
func (r Reader) ReadWant(realm, id string) (*Want, error) {
	stream := KindWant.Stream(realm, id)
	page, err := r.ReadPage(api.ReadStreamRequest{Stream: stream, Limit: 1})
	if len(page.Events) == 0 {
		return nil, IgnoreDeleted(err)
	}
	want, err := DecodeWant(page.Events[0])
	if err != nil {
		return nil, nil
	}
	if page.Sealed {
		last, _, err := r.ReadEvent(stream, api.StreamEnd)
		if err != nil {
			return nil, err
		}
		outcome, _ := DecodeWantOutcome(last)
		want.Outcome = &outcome
	}
	return want, nil
}

// ReadScheduledRun returns the first event of a run, or the zero value if the run does not exist, is malformed or is deleted.
func (r Reader) ReadScheduledRun(realm, id string) (RunScheduled, error) {
	first, _, err := r.ReadEvent(KindRun.Stream(realm, id), 0)
	scheduled, _ := Decode[RunScheduled](first)
	if IsUnreadable(err) {
		err = nil
	}
	return scheduled, IgnoreDeleted(err)
}

// PartitionHead is the current record of a partition.
type PartitionHead struct {
	PartitionRecord
	State api.PartitionState
	// Version is the last version of the stream. Position and Time are those of the record.
	Version  api.Version
	Position api.Position
	Time     time.Time
	// IsSealed is true if an application has sealed the stream. It cannot record a taint
	// then, so State is api.PartitionFailed, whatever recordedState is.
	IsSealed      bool
	recordedState api.PartitionState
}

// IsInstance reports whether the run built the partition's current instance, and no taint of it is recorded.
func (h PartitionHead) IsInstance(runID string) bool {
	return h.recordedState == api.PartitionBuilt && h.RunID == runID
}

// ReadPartition returns the head of a partition of any readable realm.
func (r Reader) ReadPartition(name string) (PartitionHead, error) {
	return r.ReadPartitionAt(name, api.StreamEnd)
}

// ReadPartitionAt returns the head that a partition had at a version of its stream.
func (r Reader) ReadPartitionAt(name string, version api.Version) (PartitionHead, error) {
	record, event, last, err := findLatest[PartitionRecord](r, PartitionStream(name), version, func(eventType string) bool {
		_, found := PartitionTypes.FindState(eventType)
		return found
	})
	state, found := PartitionTypes.FindState(event.Type)
	if !found {
		state = api.PartitionMissing
	} else if state == api.PartitionBuilt && !record.isWithinLimits() {
		state, record = api.PartitionFailed, PartitionRecord{Message: "the partition's last record has an invalid run_id, job or discovered_inputs"}
	}
	head := PartitionHead{PartitionRecord: record, State: state, Version: last.Version, Position: event.Position, Time: event.Time, IsSealed: last.Seal, recordedState: state}
	if head.IsSealed {
		head.State, head.Message = api.PartitionFailed, FormatMessage("stream %q is sealed, so the partition cannot be built or used", last.Stream)
	}
	return head, err
}
