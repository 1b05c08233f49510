package checker

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// observePosition records that the answer of operation showed position, and so its whole append, in realm.
func (c *originCheck) observePosition(realm string, position api.Position, operation *Operation) {
	position = c.log.findAppendEnd(position)
	c.frontiers[realm] = c.frontiers[realm].raiseTo(uint64(position), operation.Return)
	c.log.observedEnd = max(c.log.observedEnd, position)
}

// findObservedPosition returns the highest position that realm had shown before operation was called.
func (c *originCheck) findObservedPosition(realm string, operation *Operation) api.Position {
	return api.Position(c.frontiers[realm].findValueBefore(operation.Call))
}

// selectPromises returns the promises that wrong events and an outdated answer to operation violate.
func (c *originCheck) selectPromises(operation *Operation) (content, recency Promise) {
	content, recency = PromiseOneOrder, PromiseLinearizability
	if operation.Realm != c.origin {
		content, recency = PromiseRemotePrefix, PromiseMonotonicReads
	}
	if operation.Replay != nil && operation.Replay.Subscription {
		content = PromiseSubscription
	}
	return content, recency
}

func (c *originCheck) checkRead(operation *Operation) {
	read := operation.Read
	contentPromise, recencyPromise := c.selectPromises(operation)
	positions := c.log.streams[read.Stream]
	if read.LastVersion < api.NoStream || int(read.LastVersion) >= len(positions) {
		c.rejectOperation(contentPromise, operation, "the stream has %d events in the final log", len(positions))
		return
	}
	visible, hidden := positions[:read.LastVersion+1], positions[read.LastVersion+1:]
	var expected []Span
	for _, position := range selectPage(visible, read) {
		expected = appendToSpans(expected, c.origin, position, 0, c.log.fingerprints[position-1])
	}
	if isSealed := c.log.isSealedAt(read.Stream, read.LastVersion); !slices.Equal(read.Spans, expected) || read.Sealed != isSealed {
		c.rejectOperation(contentPromise, operation, "expected sealed %t and spans %+v", isSealed, expected)
	}
	if observed := c.findObservedPosition(operation.Realm, operation); !read.Stale && len(hidden) > 0 && hidden[0] <= observed {
		c.rejectOperation(recencyPromise, operation, "position %d is missing although %d was visible before the call", hidden[0], observed)
	}
	if len(visible) > 0 {
		c.observePosition(operation.Realm, visible[len(visible)-1], operation)
	}
}

// selectPage returns the positions that read must return of a stream with the given positions.
func selectPage(positions []api.Position, read *Read) (page []api.Position) {
	version, step := int(read.From), 1
	if read.Backward {
		version, step = min(version, len(positions)-1), -1
	}
	for ; version >= 0 && version < len(positions) && len(page) < read.Limit; version += step {
		page = append(page, positions[version])
	}
	return page
}

func (c *originCheck) checkReplay(operation *Operation) {
	replay := operation.Replay
	contentPromise, recencyPromise := c.selectPromises(operation)
	after, cursor := api.Position(replay.After), api.Position(replay.Cursor)
	if cursor < after || cursor > c.log.end() {
		c.rejectOperation(contentPromise, operation, "the cursor is not between %d and the end of the final log, %d", after, c.log.end())
		return
	}
	if expected := c.listMatches(replay, after, cursor); !slices.Equal(replay.Spans, expected) {
		c.rejectOperation(contentPromise, operation, "expected spans %+v", expected)
	}
	if observed := c.findObservedPosition(operation.Realm, operation); replay.End && !replay.Stale && c.listMatches(replay, cursor, observed) != nil {
		c.rejectOperation(recencyPromise, operation, "the replay ends although position %d was visible before the call", observed)
	}
	if cursor == after {
		return
	}
	if isFiltered := replay.StreamPrefix != "" || replay.Types != nil; replay.End && !isFiltered && !c.log.endsAppend[cursor-1] {
		c.rejectOperation(PromiseAtomicity, operation, "the replay ends within an append")
	}
	c.observePosition(operation.Realm, cursor, operation)
}

// listMatches returns the events in the range (after, last] that match the filters of replay.
func (c *originCheck) listMatches(replay *Replay, after, last api.Position) (spans []Span) {
	for position := after + 1; position <= last; position++ {
		event := c.log.eventAt(position)
		if strings.HasPrefix(event.stream.Value(), replay.StreamPrefix) && (replay.Types == nil || slices.Contains(replay.Types, event.eventType.Value())) {
			spans = appendToSpans(spans, c.origin, position, api.Cursor(position), c.log.fingerprints[position-1])
		}
	}
	return spans
}
