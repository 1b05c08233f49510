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

// observeEarlyPosition is observePosition for an answer that can be ahead of the mirror. It raises only the entry of frontiers.
func (c *originCheck) observeEarlyPosition(frontiers map[string]frontier, position api.Position, operation *Operation) {
	position = c.log.findAppendEnd(position)
	frontiers[operation.Realm] = frontiers[operation.Realm].raiseTo(uint64(position), operation.Return)
	c.log.observedEnd = max(c.log.observedEnd, position)
}

// findObservedPosition returns the highest position that realm had shown before operation was called.
func (c *originCheck) findObservedPosition(realm string, operation *Operation) api.Position {
	return api.Position(c.frontiers[realm].findValueBefore(operation.Call))
}

// checkConfirmation requires the confirmed position in all later reads of the mirror.
func (c *originCheck) checkConfirmation(operation *Operation) {
	if operation.ConfirmedPosition > c.log.end() {
		c.rejectOperation(PromiseRemotePrefix, operation, "the final log ends at position %d", c.log.end())
		return
	}
	c.observePosition(operation.Realm, operation.ConfirmedPosition, operation)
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
	mayBeUnreachable := func(position api.Position) bool {
		return c.mayLackDeletedEvents(operation) && c.precedesCheckpoint(position, operation)
	}
	for _, position := range trimDeleted(selectPage(visible, read), read, mayBeUnreachable) {
		expected = c.log.appendExpected(expected, operation, position, 0)
	}
	if isSealed := c.log.isSealedAt(read.Stream, read.LastVersion); !slices.Equal(read.Spans, expected) || read.Sealed != isSealed && !operation.IsKurrentDB {
		c.rejectOperation(contentPromise, operation, "expected sealed %t and spans %+v", isSealed, expected)
	}
	observed, hasPriority := c.findObservedPosition(operation.Realm, operation), c.isPriorityRead(operation)
	if hasPriority {
		observed = max(observed, api.Position(c.priorityFrontiers[operation.Realm].findValueBefore(operation.Call)))
	}
	if !read.Stale && len(hidden) > 0 && hidden[0] <= observed {
		c.rejectOperation(recencyPromise, operation, "position %d is missing although %d was visible before the call", hidden[0], observed)
	}
	switch {
	case len(visible) == 0:
	case hasPriority:
		c.observeEarlyPosition(c.priorityFrontiers, visible[len(visible)-1], operation)
	default:
		c.observePosition(operation.Realm, visible[len(visible)-1], operation)
	}
}

// isPriorityRead reports whether the stream read of operation can be ahead of the mirror.
func (c *originCheck) isPriorityRead(operation *Operation) bool {
	_, name := api.SplitStream(operation.Read.Stream)
	return operation.Realm != c.origin && !operation.IsKurrentDB &&
		slices.ContainsFunc(c.manifest.PriorityPrefixes[operation.Realm], func(prefix string) bool { return strings.HasPrefix(name, prefix) })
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

// trimDeleted shortens page to the length of a backward read that has events and ends before one that retention may have deleted.
func trimDeleted(page []api.Position, read *Read, mayBeDeleted func(api.Position) bool) []api.Position {
	eventCount := len(read.Spans) // Descending positions share no span.
	if read.Backward && 0 < eventCount && eventCount < len(page) && mayBeDeleted(page[eventCount]) {
		return page[:eventCount]
	}
	return page
}

func (c *originCheck) checkReplay(operation *Operation) {
	replay := operation.Replay
	contentPromise, recencyPromise := c.selectPromises(operation)
	if !replay.hasValidRange(api.Cursor(c.log.end())) {
		c.rejectOperation(contentPromise, operation, "the page exceeds its request or the end of the final log, %d", c.log.end())
		return
	}
	after, last := replay.findExpectedRange()
	if expected := c.listMatches(operation, after, last); !slices.Equal(replay.Spans, expected) {
		c.rejectOperation(contentPromise, operation, "expected spans %+v", expected)
	}
	if observed := c.findObservedPosition(operation.Realm, operation); c.listMatches(operation, last, replay.findRequiredEnd(api.Cursor(observed))) != nil {
		c.rejectOperation(recencyPromise, operation, "the replay ends although position %d was visible before the call", observed)
	}
	if operation.showsHead() && !c.endsVisibleAppend(operation.Realm, c.origin, api.Position(last)) {
		c.rejectOperation(PromiseAtomicity, operation, "the replay ends within an append")
	}
	if last > after {
		c.observePosition(operation.Realm, api.Position(last), operation)
	}
}

// listMatches returns the events in the range (after, last] that the replay of operation selects.
func (c *originCheck) listMatches(operation *Operation, after, last api.Cursor) (spans []Span) {
	for cursor := after + 1; cursor <= last; cursor++ {
		if c.selectsEvent(operation, &c.log.attributes[cursor-1]) {
			spans = c.log.appendExpected(spans, operation, api.Position(cursor), cursor)
		}
	}
	return spans
}
