package importer

import (
	"context"

	"github.com/kolvana/realmlog/api"
)

// A probe is an append that expects impossibleVersion. The store checks event IDs before seals and
// expected versions, so its answer shows whether the IDs are stored. It writes nothing and needs no read grant.
const (
	impossibleVersion = api.MinUnreachableVersion
	probeEventType    = "ImportProbe"
)

// probeRecords returns results if all records, which are of one realm, are stored with equal content.
// It fails with api.CodeWrongExpectedVersion if all are new and the store would accept them.
func probeRecords(ctx context.Context, store Store, records []record) ([]api.StreamAppend, []api.AppendResult, error) {
	// The store reports the first stream that refuses, so only the last has the condition.
	appends := buildAppends(records, api.AnyVersion)
	appends[len(appends)-1].ExpectedVersion = impossibleVersion
	results, err := store.Append(ctx, appends...)
	return appends, results, err
}

// probeIDs returns the refusal of a probe for ids in stream, or an error if that says nothing about them.
func probeIDs(ctx context.Context, store Store, stream string, ids ...string) (refusal api.Error, err error) {
	probe := api.StreamAppend{Stream: stream, ExpectedVersion: impossibleVersion, Events: make([]api.NewEvent, len(ids))}
	for index, id := range ids {
		probe.Events[index] = api.NewEvent{ID: id, Type: probeEventType}
	}
	_, err = store.Append(ctx, probe)
	if code := api.CodeOf(err); isIDUsed(code) || code == api.CodeWrongExpectedVersion || code == api.CodeStreamSealed {
		return *api.AsError(err, code), nil
	}
	return api.Error{}, err
}

// isIDUsed reports whether code says that a stored or deleted event has one of the IDs of an append.
func isIDUsed(code api.Code) bool {
	return code == api.CodeEventIDConflict || code == api.CodeEventIDExpired
}
