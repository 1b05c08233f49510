package machine

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/storage"
)

// eventKey identifies an event by its stream and canonical ID.
type eventKey struct{ stream, id string }

func newEventKey(stream, id string) eventKey {
	return eventKey{stream: stream, id: api.CanonicalEventID(id)}
}

// evaluateAppend checks the event IDs, then the seals and expected versions,
// and adds the events to the batch if all checks pass.
func (b *batch) evaluateAppend(payload []byte, result *outcome) (err error) {
	if b.appends, err = event.DecodeAppends(payload, b.appends); err != nil {
		return err
	}
	b.heads = b.heads[:0]
	isAccepted := true
	for index := range b.appends {
		head, err := b.readHead(b.appends[index].Stream)
		if err != nil {
			return err
		}
		b.heads = append(b.heads, head)
		isAccepted = isAccepted && acceptsAppend(head, &b.appends[index])
	}
	// A duplicate and a refusal both write nothing, so only the proposer tells them apart.
	if !isAccepted && result.proposal == nil {
		return nil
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

func acceptsAppend(head storage.Head, part *api.StreamAppend) bool {
	if head.Sealed && len(part.Events) > 0 {
		return false
	}
	expected := part.ExpectedVersion
	return expected == head.Version || expected == api.AnyVersion || expected == api.StreamExists && head.Version != api.NoStream
}

func (b *batch) readHead(stream string) (storage.Head, error) {
	if index, found := b.lastEvents[stream]; found {
		return storage.Head{Version: b.events[index].Version, Sealed: b.events[index].Seal}, nil
	}
	return b.own.Head(stream, b.storedEnd)
}

// findEvent returns the applied event of stream with the given ID, or nil.
func (b *batch) findEvent(stream, id string) (*api.Event, error) {
	if index, found := b.eventIDs[newEventKey(stream, id)]; found {
		return &b.events[index], nil
	}
	stored, found, err := b.own.FindEvent(stream, id)
	if err != nil || !found || stored.Position > b.storedEnd {
		return nil, err
	}
	return new(stored), nil
}

func (b *batch) hasStoredID() (bool, error) {
	for partIndex := range b.appends {
		part := &b.appends[partIndex]
		if b.heads[partIndex].Version == api.NoStream {
			continue
		}
		for index := range part.Events {
			if stored, err := b.findEvent(part.Stream, part.Events[index].ID); stored != nil || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}

func (b *batch) addAppend(result *outcome) {
	if result.proposal != nil {
		result.results = make([]api.AppendResult, len(b.appends))
	}
	firstIndex := len(b.events)
	for partIndex := range b.appends {
		part, version := &b.appends[partIndex], b.heads[partIndex].Version
		answer := api.AppendResult{Stream: part.Stream, FirstVersion: version, LastVersion: version}
		for index := range part.Events {
			answer.FirstVersion, answer.LastVersion, answer.Position = version+1, answer.LastVersion+1, b.state.ownEnd+1
			b.addEvent(api.Event{
				NewEvent: part.Events[index], Stream: part.Stream,
				Version: answer.LastVersion, Position: answer.Position, Time: b.entryTime,
			})
		}
		if result.proposal != nil {
			result.results[partIndex] = answer
		}
	}
	if len(b.events) > firstIndex {
		b.events[len(b.events)-1].EndsAppend = true
	}
}

func (b *batch) addEvent(added api.Event) {
	b.lastEvents[added.Stream] = len(b.events)
	b.eventIDs[newEventKey(added.Stream, added.ID)] = len(b.events)
	b.events = append(b.events, added)
	b.state.ownEnd, b.state.commitTime = added.Position, added.Time
}

// classifyOverlap answers an append of which at least one event ID is stored:
// with the original versions if it repeats stored events exactly, and otherwise
// with a conflict.
func (b *batch) classifyOverlap(result *outcome) error {
	results := make([]api.AppendResult, len(b.appends))
	for partIndex := range b.appends {
		part, version := &b.appends[partIndex], b.heads[partIndex].Version
		answer := api.AppendResult{Stream: part.Stream, FirstVersion: version, LastVersion: version, Duplicate: true}
		for index := range part.Events {
			stored, err := b.findEvent(part.Stream, part.Events[index].ID)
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
		results[partIndex] = answer
	}
	result.results = results
	return nil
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
	for acceptsAppend(b.heads[index], &b.appends[index]) {
		index++
	}
	part, head := &b.appends[index], b.heads[index]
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
