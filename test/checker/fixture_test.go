package checker

import (
	"encoding/json"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

const (
	site, hq         = "site", "hq"
	streamA, streamB = "site/scope/1/a", "site/scope/1/b"
	wantStream       = "site/build/want/w"
	partitionStream  = "site/build/partition/p"
)

// testHistory builds the history of one site whose log is mirrored at hq. Its
// methods add right answers, one per second, which a test then makes wrong.
type testHistory struct {
	manifest   Manifest
	events     []api.Event
	operations []*Operation
	deliveries []Delivery
	// processSamples is the content of ProcessSamplesFileName.
	processSamples string
	// alterOrder edits the final merged order of hq, and alterFinalReplay what the node of hq returns.
	alterOrder, alterFinalReplay func([]api.Event) []api.Event
}

// newTestHistory returns a history whose site has the events a0, b0 (one append) and a1 at positions 2 to 4.
func newTestHistory() *testHistory {
	keepEvents := func(events []api.Event) []api.Event { return events }
	h := &testHistory{alterOrder: keepEvents, alterFinalReplay: keepEvents, manifest: Manifest{
		Scope: "scope", Start: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), LoadEnd: time.Minute, Links: []Link{{site, hq}},
		GrantedPrefixes: []string{streamA},
		Realms:          []Realm{{Name: site, Nodes: []string{site}}, {Name: hq, Nodes: []string{hq}, Mirrors: []string{site}}},
	}}
	h.processSamples = "site/p first 1.00\nsite/q other 1.50\nsite/p first 2.00\nsite/p second 2.00\nsite/p second 3.00\n"
	h.storeEvent("site/$realm", api.NewEvent{ID: "created"}).EndsAppend = true
	h.addAppend(newPart(streamA, api.NoStream, "a0"), newPart(streamB, api.AnyVersion, "b0"))
	h.addAppend(newPart(streamA, 0, "a1"))
	return h
}

func newPart(stream string, expectedVersion api.Version, ids ...string) api.StreamAppend {
	part := api.StreamAppend{Stream: stream, ExpectedVersion: expectedVersion}
	for _, id := range ids {
		part.Events = append(part.Events, api.NewEvent{ID: id, Type: "type-" + id})
	}
	return part
}

func (h *testHistory) listStream(stream string) (events []api.Event) {
	for _, event := range h.events {
		if event.Stream == stream {
			events = append(events, event)
		}
	}
	return events
}

func (h *testHistory) storeEvent(stream string, content api.NewEvent) *api.Event {
	h.events = append(h.events, api.Event{
		NewEvent: content, Stream: stream, Version: api.Version(len(h.listStream(stream))), Position: api.Position(len(h.events) + 1),
		Time: h.manifest.Start.Add(time.Duration(len(h.operations)) * time.Second),
	})
	return &h.events[len(h.events)-1]
}

// storeRun adds events to a run. A terminal event seals the stream.
func (h *testHistory) storeRun(runID, partition, wantID string, eventTypes ...string) {
	data, _ := json.Marshal(ScheduledRun{Partition: "site/scope/" + partition, WantIDs: []string{wantID}})
	for _, eventType := range eventTypes {
		content := api.NewEvent{ID: eventType, Type: eventType, Data: data, Seal: runTransitions[eventType] == nil}
		h.storeEvent("site/build/run/"+runID, content).EndsAppend = true
	}
}

func (h *testHistory) addOperation(operation Operation) *Operation {
	operation.ID = uint64(len(h.operations) + 1)
	operation.Call = time.Duration(operation.ID) * time.Second
	operation.Return = operation.Call + time.Millisecond
	h.operations = append(h.operations, &operation)
	return &operation
}

// addUnstoredAppend adds an append that wrote nothing and was answered with failure.
func (h *testHistory) addUnstoredAppend(failure *api.Error, parts ...api.StreamAppend) *Operation {
	owner, _ := api.SplitStream(parts[0].Stream)
	return h.addOperation(Operation{Realm: owner, Group: path.Dir(parts[0].Stream), Append: &Append{Streams: SummarizeAppends(parts)}, Error: failure})
}

func (h *testHistory) addAppend(parts ...api.StreamAppend) *Operation {
	operation := h.addUnstoredAppend(nil, parts...)
	for _, part := range parts {
		result := api.AppendResult{Stream: part.Stream, FirstVersion: api.Version(len(h.listStream(part.Stream)))}
		result.LastVersion = result.FirstVersion + api.Version(len(part.Events)) - 1
		for _, content := range part.Events {
			content.Metadata = EncodeMetadata(operation.ID)
			result.Position = h.storeEvent(part.Stream, content).Position
		}
		operation.Append.Results = append(operation.Append.Results, result)
	}
	h.events[len(h.events)-1].EndsAppend = true
	return operation
}

func (o *Operation) replaceAnswer(code api.Code) {
	o.Error, o.Append.Results = &api.Error{Code: code}, nil
}

func newVersionError(currentVersion api.Version) *api.Error {
	return &api.Error{Code: api.CodeWrongExpectedVersion, Stream: streamA, CurrentVersion: &currentVersion}
}

// addRead adds a read in realm that sees the first eventCount events of stream.
func (h *testHistory) addRead(realm, stream string, eventCount int) *Operation {
	read := &Read{Stream: stream, Limit: 100, LastVersion: api.Version(eventCount - 1), Spans: AppendSpans(nil, h.listStream(stream)[:eventCount]...)}
	return h.addOperation(Operation{Realm: realm, Group: path.Dir(stream), Read: read})
}

// addReplay adds a page with the site's events at positions, which are also their cursors in both merged orders.
func (h *testHistory) addReplay(realm string, replay Replay, positions ...int) *Operation {
	for _, position := range positions {
		replay.Spans = AppendSpans(replay.Spans, assignCursors(h.events)[position-1])
		if !replay.Backward {
			replay.Cursor = max(replay.Cursor, api.Cursor(position))
		}
	}
	return h.addOperation(Operation{Realm: realm, Replay: &replay})
}

// addListing adds a complete page with the given last versions of streamA and streamB.
func (h *testHistory) addListing(lastVersions ...api.Version) *Operation {
	listing := &Listing{Prefix: "site/scope/", Limit: 2, StreamList: api.StreamList{End: true}}
	for index, version := range lastVersions {
		listing.Streams = append(listing.Streams, api.StreamInfo{Stream: []string{streamA, streamB}[index], LastVersion: version})
	}
	return h.addOperation(Operation{Realm: site, Listing: listing})
}

// storeBuildEvents adds events that name the run runID to stream, each in an append of its own.
func (h *testHistory) storeBuildEvents(stream, runID string, eventTypes ...string) {
	data, _ := json.Marshal(api.Instance{RunID: runID})
	for _, eventType := range eventTypes {
		h.storeEvent(stream, api.NewEvent{ID: runID + eventType, Type: eventType, Data: data}).EndsAppend = true
	}
}

// storeTaintedLineage builds q from source, and then taints that. The taint has no step yet.
func (h *testHistory) storeTaintedLineage() (consumerStream string) {
	h.storeRun("input", "source", "w1", typeRunScheduled, typeRunStarted, typeRunSucceeded)
	scheduled, _ := json.Marshal(ScheduledRun{Partition: "site/scope/q", WantIDs: []string{"w2"}, Inputs: []api.Instance{{RunID: "input"}}})
	h.storeEvent("site/build/run/consumer", api.NewEvent{ID: "1", Type: typeRunScheduled, Data: scheduled}).EndsAppend = true
	h.storeRun("consumer", "q", "w2", typeRunStarted, typeRunSucceeded)
	h.storeBuildEvents("site/build/partition/scope/q", "consumer", "PartitionBuilding", "PartitionBuilt")
	h.storeEvent("site/build/taint/t", api.NewEvent{ID: "1", Type: "TaintCreated", Data: []byte(`{"partition": "site/scope/source"}`)}).EndsAppend = true
	return "site/build/partition/scope/q"
}

// addBuildQueries adds one query in realm for each of states.
func (h *testHistory) addBuildQueries(realm, stream, runID string, states ...string) {
	for _, state := range states {
		h.addOperation(Operation{Realm: realm, BuildQuery: &BuildQuery{Stream: stream, State: state, RunID: runID}})
	}
}

func assignCursors(events []api.Event) (numbered []api.Event) {
	for index, event := range events {
		event.Cursor = api.Cursor(index + 1)
		numbered = append(numbered, event)
	}
	return numbered
}

// checkHistory gives hq one event of its own, which is last in its merged order.
func (h *testHistory) checkHistory(t *testing.T) *Report {
	writer, err := NewWriter(t.TempDir())
	require.NoError(t, err)
	headquarters := &testHistory{manifest: h.manifest}
	headquarters.addAppend(newPart("hq/scope/1/a", api.NoStream, "h0"))
	h.writeOrigin(writer, site)
	headquarters.writeOrigin(writer, hq)
	writeMergedOrder(writer, site, h.events, h.events)
	order := h.alterOrder(append(assignCursors(h.events), headquarters.events...))
	writeMergedOrder(writer, hq, order, h.alterFinalReplay(assignCursors(order)))
	for _, delivery := range h.deliveries {
		writer.Write(hq, SectionDeliveries, delivery)
	}
	require.NoError(t, writer.Close(h.manifest))
	require.NoError(t, os.WriteFile(path.Join(writer.Directory, ProcessSamplesFileName), []byte(h.processSamples), 0o600))
	report, err := Check(writer.Directory, DefaultLimits)
	require.NoError(t, err)
	return report
}

func (h *testHistory) writeOrigin(writer *Writer, origin string) {
	for index := range h.events {
		writer.Write(origin, SectionLog, SummarizeLogEvent(&h.events[index]))
	}
	for _, operation := range h.operations {
		if operation.Replay != nil && operation.Replay.Origin == "" {
			writer.Write(operation.Realm, SectionMerged, operation)
		} else {
			writer.Write(origin, SectionOperations, operation)
		}
	}
}

func writeMergedOrder(writer *Writer, realm string, order, finalReplay []api.Event) {
	for _, span := range AppendSpans(nil, assignCursors(order)...) {
		writer.Write(realm, SectionOrder, span)
	}
	replay := &Replay{FinalNode: realm, Cursor: api.Cursor(len(finalReplay)), Spans: AppendSpans(nil, assignCursors(finalReplay)...)}
	writer.Write(realm, SectionFinalReplays, Operation{Realm: realm, Call: time.Hour, Return: time.Hour, Replay: replay})
}
