package checker

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestHistoryWithEveryPermittedAnomalyPasses(t *testing.T) {
	h := newTestHistory()
	h.addUnstoredAppend(nil, newPart(streamA, 7, "a1")).Append.Results = []api.AppendResult{
		{Stream: streamA, FirstVersion: 1, LastVersion: 1, Position: 4, Duplicate: true},
	}
	h.addUnstoredAppend(newVersionError(1), newPart(streamA, 0, "late"))
	h.addUnstoredAppend(&api.Error{Code: api.CodeEventIDConflict}, newPart(streamA, 1, "new", "a1"))
	h.addUnstoredAppend(&api.Error{Code: api.CodeOutcomeUnknown}, newPart(streamA, 1, "lost"))
	h.addAppend(newPart(streamA, 1, "delayed"), newPart(streamB, api.StreamExists)).replaceAnswer(api.CodeOutcomeUnknown)
	h.addRead(site, streamA, 2)
	h.addRead(site, streamA, 3)
	h.addRead(site, streamA, 0).Read.Stale = true
	h.addOperation(Operation{Realm: hq, ConfirmedPosition: 3})
	h.addRead(hq, streamA, 1)
	h.addReplay(hq, Replay{Origin: site, End: true}, 1, 2, 3)
	h.addReplay(hq, Replay{After: 1}, 2)
	h.addReplay(site, Replay{Origin: site, Types: []string{"type-b0"}, Cursor: 5, End: true}, 3)
	h.addReplay(site, Replay{Origin: site, Backward: true, After: 4, Cursor: 2}, 2, 3)
	h.addReplay(site, Replay{Backward: true, Cursor: 1, End: true}, 2, 4).IsRestricted = true
	h.addReplay(site, Replay{Since: h.events[1].Time, Until: h.events[3].Time, Cursor: 4}, 2, 3)
	h.addListing(2, 0)
	h.addListing(2).IsRestricted = true
	h.addUnstoredAppend(&api.Error{Code: api.CodePermissionDenied}, newPart(streamB, 0, "denied")).IsRestricted = true
	h.addAppend(newPart(streamB, 0, "forwarded")).Realm = hq
	h.storeRun("1", "p", "w", typeRunScheduled, typeRunFailed)
	h.storeRun("2", "p", "w", typeRunScheduled, typeRunStarted, typeRunHeartbeat, typeRunSucceeded)
	h.storeBuildEvents(wantStream, "", "WantCreated", "WantCancelRequested", "WantSatisfied")
	h.addBuildQueries(site, wantStream, "", "", "running", "pending", "satisfied")
	h.addBuildQueries(hq, wantStream, "", "", "waiting")
	h.storeBuildEvents(partitionStream, "2", "PartitionBuilding", "PartitionBuilt", "PartitionTainted")
	h.addBuildQueries(site, partitionStream, "2", "built", "built", "tainted")
	h.addBuildQueries(site, h.storeTaintedLineage(), "consumer", "built", "tainted")
	h.manifest.LoadEnd = time.Hour
	h.manifest.Faults = []Fault{
		{RealmWithoutMajority: site, Start: time.Minute, End: time.Hour}, {RealmWithoutMajority: hq, End: time.Hour},
		{BlockedLink: Link{site, hq}, End: 5 * time.Second},
	}
	report := h.checkHistory(t)
	require.NoError(t, report.Err())
	require.Equal(t, 5, report.Counts[countAcknowledgedEvents])
}

func TestManyConcurrentOperationsAreDecided(t *testing.T) {
	h := newTestHistory()
	for index := range 20 {
		h.addAppend(newPart(streamA, api.AnyVersion, fmt.Sprint(index))).replaceAnswer(api.CodeOutcomeUnknown)
	}
	for range 70 {
		h.addRead(site, streamB, 1).Return = time.Hour
	}
	h.addRead(site, streamA, 2)
	require.NoError(t, h.checkHistory(t).Err())
}

func TestTruncatedHistoryIsAnError(t *testing.T) {
	writer, err := NewWriter(t.TempDir())
	require.NoError(t, err)
	h := newTestHistory()
	h.writeOrigin(writer, site)
	require.NoError(t, writer.Close(h.manifest))
	require.NoError(t, os.Truncate(buildSectionPath(writer.Directory, site, SectionOperations), 100))
	_, err = Check(writer.Directory, DefaultLimits)
	require.ErrorContains(t, err, "site.operations")
}

var nextPart = newPart(streamA, api.AnyVersion, "a2")

// badHistories has, by promise, changes that must each be reported as a violation of it.
var badHistories = map[Promise]map[string]func(h *testHistory){
	PromiseDurability: {
		"lost event":     func(h *testHistory) { h.events = h.events[:3] },
		"changed data":   func(h *testHistory) { h.events[3].Data = []byte("1") },
		"other position": func(h *testHistory) { h.addAppend(nextPart).Append.Results[0].Position++ },
		"lost want":      func(h *testHistory) { h.addOperation(Operation{Realm: site, WantID: "w"}) },
	},
	PromiseRefusal: {
		"refused append is stored": func(h *testHistory) { h.addAppend(nextPart).replaceAnswer(api.CodeUnavailable) },
		"refused want is stored": func(h *testHistory) {
			h.addOperation(Operation{Realm: site, WantID: "w", Error: &api.Error{Code: api.CodeUnavailable}})
			h.storeEvent("site/build/want/w", api.NewEvent{}).EndsAppend = true
		},
	},
	PromiseNoPhantom: {
		"event in a used group":    func(h *testHistory) { h.storeEvent(streamA, api.NewEvent{ID: "x"}).EndsAppend = true },
		"event in an unused group": func(h *testHistory) { h.storeEvent("site/scope/2/a", api.NewEvent{ID: "x"}).EndsAppend = true },
	},
	PromiseNoDuplicate: {"retry is stored again": func(h *testHistory) { h.addAppend(newPart(streamA, api.AnyVersion, "a1")) }},
	PromiseGapless: {
		"version":  func(h *testHistory) { h.events[3].Version++ },
		"position": func(h *testHistory) { h.events[3].Position++ },
	},
	PromiseSeal: {"event after a seal": func(h *testHistory) { h.events[1].Seal = true }},
	PromiseAtomicity: {
		"half of an append is stored": func(h *testHistory) {
			h.addAppend(nextPart, newPart(streamB, 0, "b1")).replaceAnswer(api.CodeOutcomeUnknown)
			h.events, h.events[4].EndsAppend = h.events[:5], true
		},
		"log ends within an append":           func(h *testHistory) { h.events[3].EndsAppend = false },
		"replay ends within an append":        func(h *testHistory) { h.addReplay(hq, Replay{Origin: site, End: true}, 1, 2) },
		"merged replay ends within an append": func(h *testHistory) { h.addReplay(hq, Replay{End: true}, 1, 2) },
		"merged order splits an append": func(h *testHistory) {
			h.alterOrder = func(events []api.Event) []api.Event { return slices.Concat(events[:2], events[4:], events[2:4]) }
		},
	},
	PromiseLinearizability: {
		"stale backward replay": func(h *testHistory) { h.addReplay(site, Replay{Origin: site, Backward: true, Cursor: 2}, 2, 3) },
		"false conflict as text": func(h *testHistory) {
			h.addUnstoredAppend(&api.Error{Code: api.CodeWrongExpectedVersion}, newPart(streamA, 1, "a2")).HasTextError = true
		},
		"stale read":                func(h *testHistory) { h.addRead(site, streamA, 1) },
		"stale replay":              func(h *testHistory) { h.addReplay(site, Replay{Origin: site, End: true}, 1, 2, 3) },
		"wrong version accepted":    func(h *testHistory) { h.addAppend(newPart(streamA, 0, "a2")) },
		"false condition accepted":  func(h *testHistory) { h.addAppend(nextPart, newPart(streamB, api.NoStream)) },
		"stale version conflict":    func(h *testHistory) { h.addUnstoredAppend(newVersionError(0), newPart(streamA, 1, "a2")) },
		"version checked before ID": func(h *testHistory) { h.addUnstoredAppend(newVersionError(1), newPart(streamA, 0, "a1")) },
		"false ID conflict": func(h *testHistory) {
			h.addUnstoredAppend(&api.Error{Code: api.CodeEventIDConflict}, newPart(streamA, 0, "a1"))
		},
		"false seal": func(h *testHistory) {
			h.addUnstoredAppend(&api.Error{Code: api.CodeStreamSealed, Stream: streamA}, nextPart)
		},
		"first attempt is a duplicate": func(h *testHistory) { h.addAppend(nextPart).Append.Results[0].Duplicate = true },
		"read precedes its append": func(h *testHistory) {
			read := h.addRead(site, streamA, 2)
			read.Call, read.Return = 0, 1
		},
		"later append has an earlier position": func(h *testHistory) {
			first, second := h.addAppend(nextPart), h.addAppend(newPart("site/scope/2/a", api.AnyVersion, "x"))
			first.Call, first.Return, h.operations[2], h.operations[3] = second.Return+1, second.Return+2, second, first
		},
	},
	PromiseListing: {
		"missing stream":         func(h *testHistory) { h.addListing(1) },
		"old version":            func(h *testHistory) { h.addListing(0, 0) },
		"uncommitted version":    func(h *testHistory) { h.addListing(1, 1) },
		"reordered":              func(h *testHistory) { slices.Reverse(h.addListing(1, 0).Listing.Streams) },
		"false seal":             func(h *testHistory) { h.addListing(1, 0).Listing.Streams[0].Sealed = true },
		"over the limit":         func(h *testHistory) { h.addListing(1, 0).Listing.Limit = 1 },
		"stream without a grant": func(h *testHistory) { h.addListing(1, 0).IsRestricted = true },
	},
	PromiseAuthorization: {
		"read":   func(h *testHistory) { h.addRead(site, streamB, 1).IsRestricted = true },
		"append": func(h *testHistory) { h.addAppend(nextPart, newPart(streamB, 0, "b1")).IsRestricted = true },
		"conflict": func(h *testHistory) {
			h.addUnstoredAppend(newVersionError(0), newPart(streamB, 1, "b1")).IsRestricted = true
		},
	},
	PromisePromptRefusal: {
		"late refusal": func(h *testHistory) {
			late := h.addUnstoredAppend(&api.Error{Code: api.CodeOwnerUnreachable}, nextPart)
			late.Realm, late.Call, late.Return = hq, 20*time.Second, 24*time.Second
			h.manifest.Faults = []Fault{{BlockedLink: Link{site, hq}, End: time.Minute}}
		},
	},
	PromiseOneOrder: {
		"backward gap": func(h *testHistory) { h.addReplay(site, Replay{Origin: site, Backward: true, Cursor: 2}, 2, 4) },
		"backward repeat": func(h *testHistory) {
			h.addReplay(site, Replay{Origin: site, Backward: true, After: 4, Cursor: 3}, 3, 4)
		},
		"backward replay ends early": func(h *testHistory) {
			h.addReplay(site, Replay{Origin: site, Backward: true, Cursor: 3, End: true}, 3, 4)
		},
		"since is exclusive":       func(h *testHistory) { h.addReplay(site, Replay{Origin: site, Since: h.events[1].Time}, 4) },
		"until is inclusive":       func(h *testHistory) { h.addReplay(site, Replay{Origin: site, Until: h.events[3].Time}, 1, 2, 3, 4) },
		"unmapped KurrentDB event": func(h *testHistory) { h.addRead(site, streamA, 2).IsKurrentDB = true },
		"changed event":            func(h *testHistory) { h.addRead(site, streamA, 2).Read.Spans[0].Checksum++ },
		"reordered":                func(h *testHistory) { slices.Reverse(h.addRead(site, streamA, 2).Read.Spans) },
		"missed match":             func(h *testHistory) { h.addReplay(site, Replay{Origin: site, StreamPrefix: streamA}, 4) },
	},
	PromiseRemotePrefix: {
		"gap":                               func(h *testHistory) { h.addReplay(hq, Replay{Origin: site}, 1, 4) },
		"uncommitted position is confirmed": func(h *testHistory) { h.addOperation(Operation{Realm: hq, ConfirmedPosition: 5}) },
		"uncommitted event":                 func(h *testHistory) { h.addRead(hq, streamA, 2).Read.LastVersion++ },
	},
	PromiseMonotonicReads: {
		"stream shrinks": func(h *testHistory) { h.addRead(hq, streamA, 2); h.addRead(hq, streamA, 1) },
		"confirmed event is missing": func(h *testHistory) {
			h.addOperation(Operation{Realm: hq, ConfirmedPosition: 4})
			h.addRead(hq, streamA, 1)
		},
		"half of an append": func(h *testHistory) { h.addRead(hq, streamA, 1); h.addRead(hq, streamB, 0) },
		"merged order shrinks": func(h *testHistory) {
			h.addReplay(hq, Replay{}, 1, 2, 3)
			h.addReplay(hq, Replay{End: true}, 1)
		},
	},
	PromiseMergedOrder: {
		"missed match":          func(h *testHistory) { h.addReplay(hq, Replay{StreamPrefix: streamA}, 4) },
		"backward gap":          func(h *testHistory) { h.addReplay(hq, Replay{Backward: true, Cursor: 2}, 2, 4) },
		"event without a grant": func(h *testHistory) { h.addReplay(hq, Replay{}, 2, 3, 4).IsRestricted = true },
		"repeated event": func(h *testHistory) {
			h.alterOrder = func(events []api.Event) []api.Event { return append(events, events[3]) }
		},
		"node has other cursors": func(h *testHistory) {
			h.alterFinalReplay = func(events []api.Event) []api.Event { return slices.Concat(events[4:], events[:4]) }
		},
	},
	PromiseSubscription: {
		"gap":    func(h *testHistory) { h.addReplay(site, Replay{Origin: site, Subscription: true}, 1, 3) },
		"repeat": func(h *testHistory) { h.addReplay(hq, Replay{After: 2, Subscription: true}, 2, 3) },
	},
	PromiseDelivery: {
		"mirror stops early": func(h *testHistory) {
			h.alterOrder = func(events []api.Event) []api.Event { return slices.Delete(events, 3, 4) }
		},
		"node stops early": func(h *testHistory) { h.alterFinalReplay = func(events []api.Event) []api.Event { return events[:3] } },
	},
	PromiseCommitTime: {
		"decreases": func(h *testHistory) { h.events[3].Time = h.manifest.Start },
		"ahead":     func(h *testHistory) { h.events[3].Time = h.manifest.Start.Add(time.Hour) },
		"behind":    func(h *testHistory) { h.manifest.Start = h.manifest.Start.Add(time.Hour) },
	},
	PromiseAvailability: {
		"no acknowledgement after an outage": func(h *testHistory) {
			h.manifest.LoadEnd = time.Hour
			h.manifest.Faults = []Fault{{RealmWithoutMajority: site, End: 58 * time.Minute}, {RealmWithoutMajority: hq, End: time.Hour}}
		},
		"no append at all": func(h *testHistory) { h.events, h.operations = h.events[:1], nil },
	},
	PromiseOwnership: {
		"acknowledged across a cut": func(h *testHistory) {
			h.addAppend(nextPart).Realm = hq
			h.manifest.Faults = []Fault{{BlockedLink: Link{site, hq}, End: time.Minute}}
		},
		"foreign stream": func(h *testHistory) { h.storeEvent("other/a", api.NewEvent{}).EndsAppend = true },
	},
	PromiseErrorCodes: {
		"internal error": func(h *testHistory) { h.addUnstoredAppend(&api.Error{Code: api.CodeInternal}, nextPart) },
		"false denial": func(h *testHistory) {
			h.addUnstoredAppend(&api.Error{Code: api.CodePermissionDenied}, nextPart).IsRestricted = true
		},
	},
	PromiseBuildState: {
		"other outcome": func(h *testHistory) {
			h.storeBuildEvents(wantStream, "", "WantCreated", "WantCanceled")
			h.addBuildQueries(site, wantStream, "", "satisfied")
		},
		"ended want is open": func(h *testHistory) {
			h.storeBuildEvents(wantStream, "", "WantCreated", "WantCanceled")
			h.addBuildQueries(hq, wantStream, "", "canceled", "pending")
		},
		"want is absent after a later append": func(h *testHistory) {
			h.storeBuildEvents(wantStream, "", "WantCreated")
			h.addAppend(nextPart)
			h.addBuildQueries(site, wantStream, "", "")
		},
		"instance of another run": func(h *testHistory) {
			h.storeBuildEvents(partitionStream, "1", "PartitionBuilt")
			h.addBuildQueries(site, partitionStream, "2", "built")
		},
		"tainted without a taint": func(h *testHistory) {
			h.storeBuildEvents(partitionStream, "1", "PartitionBuilt")
			h.addBuildQueries(site, partitionStream, "1", "tainted")
		},
		"consumer of a tainted instance is built again": func(h *testHistory) {
			h.addBuildQueries(hq, h.storeTaintedLineage(), "consumer", "tainted", "built")
		},
		"consumer of a tainted instance is built after a later append": func(h *testHistory) {
			stream := h.storeTaintedLineage()
			h.addAppend(nextPart)
			h.addBuildQueries(site, stream, "consumer", "built")
		},
		"tainted instance is built": func(h *testHistory) {
			h.storeBuildEvents(partitionStream, "1", "PartitionBuilt", "PartitionTainted")
			h.addBuildQueries(site, partitionStream, "1", "tainted", "built")
		},
	},
	PromiseOneLiveRun: {
		"one partition": func(h *testHistory) { h.storeOverlappingRuns("p", "other") },
		"one want":      func(h *testHistory) { h.storeOverlappingRuns("other", "w") },
	},
	PromiseOneJobProcess: {
		"overlap":                       func(h *testHistory) { h.processSamples += "site/p first 2.01\n" },
		"one sample within another job": func(h *testHistory) { h.processSamples += "site/p third 1.50\n" },
	},
	PromiseOneRunOutcome: {
		"no terminal event":       func(h *testHistory) { h.storeRun("1", "p", "w", typeRunScheduled, typeRunStarted) },
		"two terminal events":     func(h *testHistory) { h.storeRun("1", "p", "w", typeRunScheduled, typeRunFailed, typeRunCanceled) },
		"success without a start": func(h *testHistory) { h.storeRun("1", "p", "w", typeRunScheduled, typeRunSucceeded) },
		"no seal": func(h *testHistory) {
			h.storeRun("1", "p", "w", typeRunScheduled, typeRunFailed)
			h.events[5].Seal = false
		},
	},
}

// storeOverlappingRuns adds a run of partition for wantID while a run of p for w is live. Both end.
func (h *testHistory) storeOverlappingRuns(partition, wantID string) {
	h.storeRun("1", "p", "w", typeRunScheduled)
	h.storeRun("2", partition, wantID, typeRunScheduled, typeRunFailed)
	h.storeRun("1", "p", "w", typeRunFailed)
}

func TestEveryCheckFailsOnABadHistory(t *testing.T) {
	for promise, changes := range badHistories {
		for name, change := range changes {
			t.Run(fmt.Sprint(promise, "/", name), func(t *testing.T) {
				h := newTestHistory()
				change(h)
				require.Contains(t, h.checkHistory(t).Violations, promise)
			})
		}
	}
}

func TestIncompleteManifestIsAnError(t *testing.T) {
	for expected, manifest := range map[string]Manifest{"lacks the final replays": {LacksFinalState: true}, "names no realm": {}} {
		writer, err := NewWriter(t.TempDir())
		require.NoError(t, err)
		require.NoError(t, writer.Close(manifest))
		_, err = Check(writer.Directory, DefaultLimits)
		require.ErrorContains(t, err, expected)
	}
}

func TestPriorityReadBindsOnlyLaterPriorityReads(t *testing.T) {
	h := newTestHistory()
	_, name := api.SplitStream(streamA)
	h.manifest.PriorityPrefixes = map[string][]string{hq: {name}}
	h.addRead(hq, streamA, 1)
	h.addReplay(hq, Replay{Origin: site, End: true}, 1)
	require.NoError(t, h.checkHistory(t).Err())
	h.addRead(hq, streamA, 0)
	require.ErrorContains(t, h.checkHistory(t).Err(), string(PromiseMonotonicReads))
}

func TestEarlyResultBindsOnlyLaterEarlyResults(t *testing.T) {
	const stream = "site/build/partition/scope/p"
	h := newTestHistory()
	h.storeBuildEvents(stream, "run", "PartitionBuilding", "PartitionBuilt")
	h.addBuildQueries(hq, stream, "run", "built")
	h.addRead(hq, streamA, 1)
	require.NoError(t, h.checkHistory(t).Err())

	h.manifest.Links = []Link{{hq, site}}
	require.ErrorContains(t, h.checkHistory(t).Err(), string(PromiseMonotonicReads), "a realm that dials gets no early result")

	h.manifest.Links, h.manifest.HasAllFaults = []Link{{site, hq}}, true
	require.ErrorContains(t, h.checkHistory(t).Err(), string(PromiseMonotonicReads), "there is no backlog without a fault")

	h.manifest.Faults = []Fault{{End: time.Millisecond, BlockedLink: Link{site, hq}}}
	require.NoError(t, h.checkHistory(t).Err())

	h.addBuildQueries(hq, stream, "run", "building")
	require.ErrorContains(t, h.checkHistory(t).Err(), string(PromiseBuildState))
}
