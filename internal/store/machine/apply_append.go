package machine

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// streamState is the state of a stream before the append being evaluated.
type streamState struct {
	indexedlog.Head
	// isInBatch is true if the batch has events of the stream.
	isInBatch bool
	// lookups is parallel to the new events for the stream.
	lookups []indexedlog.Lookup
}

// eventKey identifies an event by its stream and its api.CanonicalEventID.
type eventKey struct{ stream, id string }

// evaluateAppend checks the event IDs of b.appends, then the seals and expected
// versions, and adds the events to the batch if all checks pass.
func (b *batch) evaluateAppend(result *outcome) error {
	if err := b.readStreamStates(); err != nil {
		return err
	}
	return b.checkAndAddAppend(result)
}

func (b *batch) readStreamStates() error {
	b.streams = b.streams[:0]
	for index := range b.appends {
		current, err := b.readStreamState(&b.appends[index])
		if err != nil {
			return err
		}
		b.streams = append(b.streams, current)
	}
	return nil
}

// checkAndAddAppend requires b.streams.
func (b *batch) checkAndAddAppend(result *outcome) error {
	isAccepted := true
	for index := range b.appends {
		isAccepted = isAccepted && acceptsAppend(b.streams[index].Head, &b.appends[index])
	}
	// A duplicate and a refusal both write nothing, so only the proposer tells them apart.
	if !isAccepted && result.proposal == nil {
		return nil
	}
	if expiredIndex, err := b.findExpiredPart(); expiredIndex >= 0 {
		result.refusal = newExpiredError(b.appends[expiredIndex].Stream)
		return err
	}
	hasOverlap, err := b.hasStoredID()
	switch {
	case err != nil:
		return err
	case hasOverlap && result.proposal != nil:
		return b.classifyOverlap(result)
	case hasOverlap:
	case isAccepted:
		b.addAppend(result)
	default:
		result.refusal = b.describeRefusal()
	}
	return nil
}

func acceptsAppend(head indexedlog.Head, part *api.StreamAppend) bool {
	if head.Sealed && len(part.Events) > 0 {
		return false
	}
	expected := part.ExpectedVersion
	return expected == head.Version || expected == api.AnyVersion || expected == api.StreamExists && head.Version != api.NoStream
}

// readStreamState takes the lookups of part, which must be the next part of the lookahead.
func (b *batch) readStreamState(part *api.StreamAppend) (current streamState, err error) {
	current.lookups, b.lookups = b.lookups[:countLookups(part)], b.lookups[countLookups(part):]
	lastIndex, isInBatch := b.lastIndexes[part.Stream]
	current.isInBatch = isInBatch
	switch {
	case current.isInBatch:
		current.Head = indexedlog.Head{Version: b.events[lastIndex].Version, Sealed: b.events[lastIndex].Seal}
	case current.lookups[0].HasHead:
		current.Head = current.lookups[0].Head
	default:
		current.Head, err = b.own.FindRetainedHead(b.deleted, part.Stream, b.storedEnd)
	}
	return current, err
}

// findEvent returns the applied event of stream with the given ID, or nil.
func (b *batch) findEvent(stream, id string, lookup *indexedlog.Lookup) (*api.Event, error) {
	if index, isInBatch := b.idIndexes[eventKey{stream, api.CanonicalEventID(id)}]; isInBatch {
		return &b.events[index], nil
	}
	if lookup.IsIDAbsent {
		return nil, nil
	}
	stored, found, err := b.own.FindEventUpTo(stream, id, b.storedEnd)
	if err != nil || !found {
		return nil, err
	}
	return new(stored), nil
}

func (b *batch) hasStoredID() (bool, error) {
	for partIndex := range b.appends {
		part, current := &b.appends[partIndex], &b.streams[partIndex]
		if current.Version == api.NoStream {
			continue
		}
		for index := range part.Events {
			if current.lookups[index].IsIDAbsent && !current.isInBatch {
				continue
			}
			if stored, err := b.findEvent(part.Stream, part.Events[index].ID, &current.lookups[index]); stored != nil || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}

func (b *batch) addAppend(result *outcome) {
	if result.proposal != nil {
		result.results = b.allocateResults(len(b.appends))
	}
	firstIndex := len(b.events)
	for partIndex := range b.appends {
		part, version := &b.appends[partIndex], b.streams[partIndex].Version
		answer := api.AppendResult{Stream: part.Stream, FirstVersion: version, LastVersion: version}
		for index := range part.Events {
			answer.FirstVersion, answer.LastVersion, answer.Position = version+1, answer.LastVersion+1, b.state.ownEnd+1
			b.events = append(b.events, api.Event{})
			added := &b.events[len(b.events)-1]
			added.NewEvent = part.Events[index]
			added.Stream, added.Version, added.Position, added.Time = part.Stream, answer.LastVersion, answer.Position, b.entryTime
			b.registerLastEvent()
		}
		if result.proposal != nil {
			result.results[partIndex] = answer
		}
	}
	if len(b.events) > firstIndex {
		b.events[len(b.events)-1].EndsAppend = true
	}
}

// allocateResults returns count results, which the proposer may keep.
func (b *batch) allocateResults(count int) (results []api.AppendResult) {
	if len(b.freeResults) < count {
		const maxSharedCount = 64
		b.freeResults = make([]api.AppendResult, max(count, min(len(b.outcomes), maxSharedCount)))
	}
	results, b.freeResults = b.freeResults[:count:count], b.freeResults[count:]
	return results
}

// registerLastEvent adds the last item of b.events to the maps and the state.
func (b *batch) registerLastEvent() {
	lastIndex := len(b.events) - 1
	added := &b.events[lastIndex]
	if b.lastIndexes == nil {
		b.lastIndexes, b.idIndexes = map[string]int{}, map[eventKey]int{}
	}
	b.lastIndexes[added.Stream] = lastIndex
	b.idIndexes[eventKey{added.Stream, api.CanonicalEventID(added.ID)}] = lastIndex
	b.state.ownEnd, b.state.commitTime = added.Position, added.Time
}

// classifyOverlap answers an append of which at least one event ID is stored:
// with the original versions if it repeats stored events exactly, and otherwise
// with a conflict.
func (b *batch) classifyOverlap(result *outcome) error {
	results := make([]api.AppendResult, len(b.appends))
	var originalEnd api.Position
	for partIndex := range b.appends {
		part := &b.appends[partIndex]
		answer := api.AppendResult{Stream: part.Stream, Duplicate: true}
		for index := range part.Events {
			stored, err := b.findEvent(part.Stream, part.Events[index].ID, &b.streams[partIndex].lookups[index])
			if err != nil {
				return err
			}
			if index == 0 && stored != nil {
				answer.FirstVersion = stored.Version
			}
			if reason := describeDifference(stored, &part.Events[index], answer.FirstVersion+api.Version(index)); reason != "" {
				result.refusal = newStreamError(api.CodeEventIDConflict, part.Stream, "event id %q %s", part.Events[index].ID, reason)
				return nil
			}
			answer.LastVersion, answer.Position = stored.Version, stored.Position
		}
		results[partIndex], originalEnd = answer, max(originalEnd, answer.Position)
	}
	for partIndex := range b.appends {
		if condition := &results[partIndex]; len(b.appends[partIndex].Events) == 0 {
			version, err := b.findVersionAt(condition.Stream, originalEnd)
			if err != nil {
				return err
			}
			condition.FirstVersion, condition.LastVersion = version, version
		}
	}
	result.results = results
	return nil
}

// findVersionAt returns the last version of stream as of position, which is above the floor.
func (b *batch) findVersionAt(stream string, position api.Position) (api.Version, error) {
	if lastIndex, isInBatch := b.lastIndexes[stream]; isInBatch && position > b.storedEnd {
		for index := lastIndex; index >= 0; index-- {
			if added := &b.events[index]; added.Position <= position && added.Stream == stream {
				return added.Version, nil
			}
		}
	}
	head, err := b.own.FindRetainedHead(b.deleted, stream, min(position, b.storedEnd))
	return head.Version, err
}

// describeDifference says why sent is not a retry of stored at expectedVersion, or returns "".
func describeDifference(stored *api.Event, sent *api.NewEvent, expectedVersion api.Version) string {
	switch {
	case stored == nil:
		return "is new, but other events of the append are already stored"
	case stored.Type != sent.Type || stored.Seal != sent.Seal || !bytes.Equal(stored.Data, sent.Data):
		return fmt.Sprintf("is already stored at version %d with a different type, data or seal", stored.Version)
	case stored.Version != expectedVersion:
		return fmt.Sprintf("is already stored at version %d, which does not follow the previous event of the append", stored.Version)
	}
	return ""
}

// describeRefusal returns the error for the first stream that does not accept its part of the append.
func (b *batch) describeRefusal() error {
	index := 0
	for acceptsAppend(b.streams[index].Head, &b.appends[index]) {
		index++
	}
	part, head := &b.appends[index], b.streams[index].Head
	if head.Sealed && len(part.Events) > 0 {
		return newStreamError(api.CodeStreamSealed, part.Stream, "sealed at version %d", head.Version)
	}
	refusal := newStreamError(api.CodeWrongExpectedVersion, part.Stream, "expected version %s, current version %s",
		formatVersion(part.ExpectedVersion), formatVersion(head.Version))
	refusal.CurrentVersion = &head.Version
	return refusal
}

func newStreamError(code api.Code, stream, format string, arguments ...any) *api.Error {
	message := fmt.Sprintf("stream %q: %s", stream, fmt.Sprintf(format, arguments...))
	return &api.Error{Code: code, Message: message, Stream: strings.Clone(stream)}
}

func formatVersion(version api.Version) string {
	switch version {
	case api.NoStream:
		return "no_stream"
	case api.StreamExists:
		return "stream_exists"
	}
	return strconv.FormatInt(int64(version), 10)
}
