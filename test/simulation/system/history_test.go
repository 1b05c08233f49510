package system

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"reflect"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// maxTimeError is far above any delay of a run and far below the injected clock error.
const maxTimeError = time.Hour

// history is what a realm must contain. It evaluates each append when the first
// node takes its entry, with the rules of docs/guarantees.md and no code of the store.
type history struct {
	*fleet
	realm   string
	lineage machine.Lineage
	// events has no commit times until a node has applied them.
	events  []api.Event
	streams map[string][]api.Position
	// positionsByID is keyed by stream and event ID.
	positionsByID map[[2]string]api.Position
	// attempts is keyed by command.
	attempts    map[string]*attempt
	entryHashes map[consensus.RaftIndex]uint32
	lastIndex   consensus.RaftIndex
	// onAppend receives the events of each append once they have commit times, up to timedEnd.
	onAppend func([]api.Event)
	timedEnd api.Position
	// floor is the highest one that is committed.
	floor api.Position
}

// attempt is one request to append.
type attempt struct {
	appends []api.StreamAppend
	// expected is set when the attempt commits, and answer when its client is answered.
	expected, answer *outcome
}

type outcome struct {
	code    api.Code
	results []api.AppendResult
}

func (h *history) end() api.Position { return api.Position(len(h.events)) }

func (h *history) eventAt(position api.Position) *api.Event { return &h.events[position-1] }

func (h *history) findLastVersion(stream string) api.Version {
	return api.Version(len(h.streams[stream]) - 1)
}

func (h *history) commitEntry(entry consensus.Entry) {
	hash := crc32.ChecksumIEEE(binary.AppendVarint(nil, entry.Time.UnixNano()))
	for _, command := range entry.Commands {
		hash = crc32.Update(hash, crc32.IEEETable, command)
	}
	if entry.Index <= h.lastIndex {
		if known, found := h.entryHashes[entry.Index]; !found || known != hash {
			h.Failf("durability: realm %s has replaced its committed entry %d", h.realm, entry.Index)
		}
		return
	}
	h.lastIndex, h.entryHashes[entry.Index] = entry.Index, hash
	h.recordTrace(h.realm, entry.Index, hash)
	if h.end() == 0 {
		h.lineage = machine.Lineage{{ID: entry.RealmID}}
		data := fmt.Appendf(nil, `{"realm_id":%q}`, entry.RealmID)
		h.addEvents([]api.StreamAppend{{Stream: h.realm + "/$realm", Events: []api.NewEvent{{ID: entry.RealmID, Type: "RealmCreated", Data: data}}}})
	}
	for _, command := range entry.Commands {
		if committed := h.findAttempt(command); committed != nil {
			if committed.expected != nil {
				h.Failf("no duplicate: one attempt on %s was committed twice", committed.appends[0].Stream)
			}
			committed.expected = new(h.evaluateAppend(committed.appends))
			h.checkAnswer(committed)
		}
	}
	for _, command := range entry.Commands {
		h.floor = max(h.floor, h.findRealm(h.realm).floors[string(command)])
	}
}

func (h *history) evaluateAppend(appends []api.StreamAppend) outcome {
	if slices.ContainsFunc(appends, h.isLogOfDeletedRun) || slices.ContainsFunc(appends, h.isOvertaken) {
		return outcome{code: api.CodeEventIDExpired}
	}
	for _, part := range appends {
		if slices.ContainsFunc(part.Events, func(sent api.NewEvent) bool { return h.positionsByID[[2]string{part.Stream, sent.ID}] > 0 }) {
			return h.evaluateRetry(appends)
		}
	}
	for _, part := range appends {
		switch last := h.findLastVersion(part.Stream); {
		case last >= 0 && len(part.Events) > 0 && h.eventAt(h.streams[part.Stream][last]).Seal:
			return outcome{code: api.CodeStreamSealed}
		case part.ExpectedVersion != last && part.ExpectedVersion != api.AnyVersion && (part.ExpectedVersion != api.StreamExists || last < 0):
			return outcome{code: api.CodeWrongExpectedVersion}
		}
	}
	return outcome{results: h.addEvents(appends)}
}

func (h *history) evaluateRetry(appends []api.StreamAppend) (retry outcome) {
	var originalEnd api.Position
	for _, part := range appends {
		result := api.AppendResult{Stream: part.Stream, Duplicate: true}
		for index, sent := range part.Events {
			result.Position = h.positionsByID[[2]string{part.Stream, sent.ID}]
			if result.Position == 0 {
				return outcome{code: api.CodeEventIDConflict}
			}
			stored := h.eventAt(result.Position)
			if index > 0 && stored.Version != result.LastVersion+1 || stored.Type != sent.Type || stored.Seal != sent.Seal || !bytes.Equal(stored.Data, sent.Data) {
				return outcome{code: api.CodeEventIDConflict}
			}
			result.FirstVersion, result.LastVersion = stored.Version-api.Version(index), stored.Version
		}
		retry.results, originalEnd = append(retry.results, result), max(originalEnd, result.Position)
	}
	for index, part := range appends {
		if len(part.Events) == 0 {
			// A condition reports the version that the original append checked.
			earlierCount, _ := slices.BinarySearch(h.streams[part.Stream], originalEnd)
			retry.results[index].FirstVersion, retry.results[index].LastVersion = api.Version(earlierCount-1), api.Version(earlierCount-1)
		}
	}
	return retry
}

func (h *history) addEvents(appends []api.StreamAppend) (results []api.AppendResult) {
	for _, part := range appends {
		result := api.AppendResult{Stream: part.Stream, FirstVersion: h.findLastVersion(part.Stream) + api.Version(min(1, len(part.Events)))}
		for _, sent := range part.Events {
			result.Position = h.end() + 1
			h.events = append(h.events, api.Event{NewEvent: sent, Stream: part.Stream, Version: h.findLastVersion(part.Stream) + 1, Position: result.Position})
			h.streams[part.Stream] = append(h.streams[part.Stream], result.Position)
			h.positionsByID[[2]string{part.Stream, sent.ID}] = result.Position
		}
		result.LastVersion = h.findLastVersion(part.Stream)
		results = append(results, result)
	}
	h.eventAt(h.end()).EndsAppend = true
	return results
}

// checkAnswer runs when an attempt is answered and when it commits, which may be later.
func (h *history) checkAnswer(checked *attempt) {
	faultCodes := []api.Code{api.CodeUnavailable, api.CodeOverloaded, api.CodeOwnerUnreachable, api.CodeDiskFull}
	switch answer, expected, stream := checked.answer, checked.expected, checked.appends[0].Stream; {
	case answer == nil || answer.code == api.CodeOutcomeUnknown:
	case slices.Contains(faultCodes, answer.code):
		if expected != nil {
			h.Failf("refusal: an append to %s was committed, but refused with %s", stream, answer.code)
		}
	case answer.code == api.CodeEventIDExpired && expected != nil && h.mayExpire(checked):
	case expected == nil || answer.code != expected.code || !slices.EqualFunc(answer.results, expected.results, h.isSameResult):
		h.Failf("append outcome: stream %s: got %+v, expected %+v", stream, answer, expected)
	}
}

// isSameResult accepts a result without a history, because a disk fault may hide the first event of the log.
func (h *history) isSameResult(actual, expected api.AppendResult) bool {
	expected.History = h.lineage.HistoryID()
	actual.History = cmp.Or(actual.History, expected.History)
	return reflect.DeepEqual(actual, expected)
}

func (h *history) checkApplied(node string, events []api.Event) {
	for _, applied := range events {
		if applied.Position > h.timedEnd && applied.Position <= h.end() {
			h.recordCommitTime(applied)
		}
		h.checkEvent(node, applied)
	}
}

func (h *history) recordCommitTime(applied api.Event) {
	h.eventAt(applied.Position).Time = applied.Time
	if h.WallTime().Sub(applied.Time).Abs() > maxTimeError || applied.Time.Before(h.eventAt(max(1, applied.Position-1)).Time) {
		h.Failf("commit time: position %d of realm %s has the time %v at %v", applied.Position, h.realm, applied.Time, h.WallTime())
	}
	if applied.EndsAppend {
		h.onAppend(h.events[h.timedEnd:applied.Position])
		h.timedEnd = applied.Position
	}
}

// checkEvent verifies an event that node has applied or read.
func (h *history) checkEvent(node string, actual api.Event) {
	var expected api.Event
	if actual.Position > 0 && actual.Position <= h.end() {
		expected = *h.eventAt(actual.Position)
	}
	if actual.Stream != expected.Stream || actual.Version != expected.Version || actual.ID != expected.ID || actual.Type != expected.Type ||
		actual.Seal != expected.Seal || actual.Binary != expected.Binary || actual.EndsAppend != expected.EndsAppend ||
		!actual.Time.Equal(expected.Time) || !bytes.Equal(actual.Data, expected.Data) || !bytes.Equal(actual.Metadata, expected.Metadata) {
		h.Failf("one order: node %s has %s at position %d of realm %s, expected %s", node, formatEvent(actual), actual.Position, h.realm, formatEvent(expected))
	}
}

func formatEvent(stored api.Event) string {
	if stored.Stream == "" {
		return "no event"
	}
	return fmt.Sprintf("%s@%d (ID %s, %s, %d bytes, %v)", stored.Stream, stored.Version, stored.ID, stored.Type, len(stored.Data), stored.Time)
}
