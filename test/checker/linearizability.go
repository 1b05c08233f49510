package checker

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kolvana/realmlog/api"
)

const linearizabilityTimeout = 20 * time.Second

// groupModel is the sequential specification of a group's streams.
//
// The final log says which appends wrote events, and in which order. Those are
// the writers; replaying them gives every state that the group has had. All other
// operations are observers: reads, duplicates and refusals. An append with an
// unknown outcome is a writer or is left out.
//
// Porcupine then searches for an order that respects real time. During an outage
// dozens of observers are concurrent, and after one premature write it would try
// all their subsets. So a write is illegal while it precedes an observer that no later state explains.
type groupModel struct {
	log *indexedLog
	// streams are the group's streams that have events.
	streams []string
	// writers is keyed by a position that the operation wrote.
	writers   map[api.Position]*Operation
	observers []*Operation
	// versionsByID caches indexEventIDs by stream.
	versionsByID map[string]map[string]int
}

// groupState has the event count of each of groupModel.streams.
type groupState [GroupStreamCount]int

// searchState says which operations have been ordered.
type searchState struct {
	writerCount int
	isObserved  [GroupOperationCount]bool
}

// searchStep orders one operation next, if that is legal.
type searchStep func(searchState) (isLegal bool, next searchState)

func (m *groupModel) checkLinearizability() error {
	var history []porcupine.Operation
	states := []groupState{{}}
	// dueObservers has, for each state, the indexes of the observers that no later state explains.
	dueObservers := make([][]int, len(m.writers)+1)
	for index, position := range slices.Sorted(maps.Keys(m.writers)) {
		isLegal, next := m.applyWrite(states[index], m.writers[position].Append)
		if !isLegal {
			return fmt.Errorf("the write at position %d contradicts its request or answer: %s", position, m.writers[position])
		}
		states = append(states, next)
		history = append(history, newSearchOperation(m.writers[position], true, func(state searchState) (bool, searchState) {
			state.writerCount++
			isPremature := slices.ContainsFunc(dueObservers[index], func(observer int) bool { return !state.isObserved[observer] })
			return state.writerCount == index+1 && !isPremature, state
		}))
	}
	for index, observer := range m.observers {
		lastState := len(states) - 1
		for ; !m.explainsAnswer(states[lastState], observer); lastState-- {
			if lastState == 0 {
				return fmt.Errorf("no state of the streams explains the answer: %s", observer)
			}
		}
		dueObservers[lastState] = append(dueObservers[lastState], index)
		history = append(history, newSearchOperation(observer, false, func(state searchState) (bool, searchState) {
			state.isObserved[index] = true
			return m.explainsAnswer(states[state.writerCount], observer), state
		}))
	}
	return searchSequentialOrder(history)
}

func newSearchOperation(operation *Operation, isWriter bool, step searchStep) porcupine.Operation {
	returnTime := int64(operation.Return)
	if isWriter && operation.Error != nil {
		returnTime = math.MaxInt64
	}
	return porcupine.Operation{Input: step, Call: int64(operation.Call), Return: returnTime}
}

func searchSequentialOrder(history []porcupine.Operation) error {
	model := porcupine.Model{
		Init: func() any { return searchState{} },
		Step: func(state, step, _ any) (bool, any) { return step.(searchStep)(state.(searchState)) },
	}
	if result := porcupine.CheckOperationsTimeout(model, history, linearizabilityTimeout); result != porcupine.Ok {
		return fmt.Errorf("no order of %d operations that respects real time was found: %s", len(history), result)
	}
	return nil
}

func (m *groupModel) explainsAnswer(state groupState, observer *Operation) bool {
	if observer.Read != nil {
		return observer.Read.LastVersion == m.findLastVersion(state, observer.Read.Stream)
	}
	hasOverlap, isDuplicate := m.compareEventIDs(state, observer.Append)
	switch {
	case observer.Error == nil:
		return isDuplicate && (observer.IsKurrentDB || observer.Append.isDuplicate())
	case observer.Error.Code == api.CodeEventIDConflict:
		return hasOverlap && !isDuplicate
	case observer.Error.Code == api.CodeEventIDExpired:
		// The IDs of the traffic are not UUIDv7, so only a stored one can expire.
		return hasOverlap || slices.ContainsFunc(observer.Append.Streams, func(part StreamAppend) bool {
			return m.causesRefusal(state, part, &api.Error{Code: api.CodeStreamSealed, Stream: part.Stream})
		})
	}
	return !hasOverlap && slices.ContainsFunc(observer.Append.Streams, func(part StreamAppend) bool {
		refusal := observer.Error
		if observer.HasTextError {
			refusal = &api.Error{Code: refusal.Code, Stream: part.Stream, CurrentVersion: new(m.findLastVersion(state, part.Stream))}
		}
		return m.causesRefusal(state, part, refusal)
	})
}

func (m *groupModel) applyWrite(state groupState, request *Append) (isLegal bool, next groupState) {
	if request.isDuplicate() && !request.HasRetries {
		return false, state
	}
	next = state
	for index, part := range request.Streams {
		lastVersion := m.findLastVersion(state, part.Stream)
		if !matchesVersion(part.ExpectedVersion, lastVersion) {
			return false, state
		}
		if index < len(request.Results) && !request.isDuplicate() && request.Results[index].LastVersion != lastVersion+api.Version(len(part.Events)) {
			return false, state
		}
		if len(part.Events) > 0 {
			if !m.log.hasEventsAt(part, lastVersion+1) {
				return false, state
			}
			next[slices.Index(m.streams, part.Stream)] += len(part.Events)
		}
	}
	return true, next
}

func (m *groupModel) findLastVersion(state groupState, stream string) api.Version {
	if index := slices.Index(m.streams, stream); index >= 0 {
		return api.Version(state[index] - 1)
	}
	return api.NoStream
}

// compareEventIDs reports whether any event ID of request is stored, and whether all its events are, unchanged and in order.
func (m *groupModel) compareEventIDs(state groupState, request *Append) (hasOverlap, isDuplicate bool) {
	isDuplicate = true
	for _, part := range request.Streams {
		storedCount, versionsByID := int(m.findLastVersion(state, part.Stream))+1, m.indexEventIDs(part.Stream)
		for index, event := range part.Events {
			version, isLogged := versionsByID[event.ID]
			hasOverlap = hasOverlap || isLogged && version < storedCount
			if index == 0 && (!isLogged || version+len(part.Events) > storedCount || !m.log.hasEventsAt(part, api.Version(version))) {
				isDuplicate = false
			}
		}
	}
	return hasOverlap, hasOverlap && isDuplicate
}

// indexEventIDs returns the first version of each event ID of stream in the final log.
func (m *groupModel) indexEventIDs(stream string) map[string]int {
	if m.versionsByID[stream] == nil {
		versions := make(map[string]int, len(m.log.streams[stream]))
		for version, position := range slices.Backward(m.log.streams[stream]) {
			versions[m.log.eventAt(position).ID] = version
		}
		m.versionsByID[stream] = versions
	}
	return m.versionsByID[stream]
}

func (m *groupModel) causesRefusal(state groupState, part StreamAppend, refusal *api.Error) bool {
	if part.Stream != refusal.Stream {
		return false
	}
	lastVersion := m.findLastVersion(state, part.Stream)
	if refusal.Code == api.CodeStreamSealed {
		return len(part.Events) > 0 && m.log.isSealedAt(part.Stream, lastVersion)
	}
	return !matchesVersion(part.ExpectedVersion, lastVersion) && refusal.CurrentVersion != nil && *refusal.CurrentVersion == lastVersion
}

func matchesVersion(expected, last api.Version) bool {
	return expected == last || expected == api.AnyVersion || expected == api.StreamExists && last != api.NoStream
}
