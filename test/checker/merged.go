package checker

import (
	"slices"
	"sort"

	"github.com/kolvana/realmlog/api"
)

// mergedCheck checks the merged order of one realm and the operations that read it.
type mergedCheck struct {
	*historyCheck
	realm Realm
	// order is the final merged order, up to its first violation. It ends at the cursor end.
	order []Span
	end   api.Cursor
	// originEnds has the last position of each origin in order, and eventCount their sum.
	originEnds map[string]api.Position
	eventCount api.Cursor
	// deliveryCursor is where order has every position that an answer has shown in any realm.
	deliveryCursor api.Cursor
	frontier       frontier
	// finalCursors has, by node, how far its final replay has come without a gap.
	finalCursors map[string]api.Cursor
}

func (h *historyCheck) checkMergedOrder(realm Realm) error {
	c := &mergedCheck{historyCheck: h, realm: realm, originEnds: map[string]api.Position{}, finalCursors: map[string]api.Cursor{}}
	if err := readSection(h.directory, realm.Name, SectionOrder, c.addSpan); err != nil {
		return err
	}
	c.end = c.findMaxCursor()
	for _, section := range []Section{SectionMerged, SectionFinalReplays} {
		if err := readSection(h.directory, realm.Name, section, c.checkOperation); err != nil {
			return err
		}
	}
	c.checkDelivery()
	return nil
}

func (c *mergedCheck) checkOperation(operation *Operation) {
	if c.checkOutcome(operation, false); operation.Error == nil {
		c.checkReplay(operation)
	}
}

func (c *mergedCheck) addSpan(span *Span) {
	log := c.logs[span.Origin]
	// The order has no spans for hidden events, which have cursors too.
	minCursor := max(c.end+1, c.eventCount+api.Cursor(span.Position-c.originEnds[span.Origin]))
	if span.Cursor < minCursor || span.Cursor > c.findMaxCursor()+1 || span.Position != c.findOriginEnd(span.Origin)+1 || log != nil && span.lastPosition() > log.end() {
		c.addViolation(PromiseMergedOrder, "in %s, span %+v does not continue the origin's log from position %d at cursor %d",
			c.realm.Name, *span, c.originEnds[span.Origin], c.end)
		return
	}
	if c.end > 0 && c.order[len(c.order)-1].Origin != span.Origin && !c.endsAppend(c.end) {
		c.addViolation(PromiseAtomicity, "the merged order of %s splits an append after cursor %d", c.realm.Name, c.end)
	}
	if log != nil && span.Position <= log.observedEnd {
		c.deliveryCursor = span.Cursor + api.Cursor(min(log.observedEnd, span.lastPosition())-span.Position)
	}
	c.eventCount += api.Cursor(span.lastPosition() - c.originEnds[span.Origin])
	c.order, c.end, c.originEnds[span.Origin] = append(c.order, *span), span.lastCursor(), span.lastPosition()
}

// findOriginEnd returns the last position of origin in order, or that of the hidden events that follow it.
func (c *mergedCheck) findOriginEnd(origin string) api.Position {
	return c.skipHidden(c.realm.Name, origin, c.originEnds[origin])
}

// findMaxCursor returns the sum of findOriginEnd over all origins.
func (c *mergedCheck) findMaxCursor() api.Cursor {
	count := c.eventCount
	for origin := range c.manifest.Exports {
		count += api.Cursor(c.findOriginEnd(origin) - c.originEnds[origin])
	}
	return count
}

// listSpans returns the events in the cursor range (after, last] that the replay of operation selects.
func (c *mergedCheck) listSpans(operation *Operation, after, last api.Cursor) (spans []Span) {
	index := sort.Search(len(c.order), func(index int) bool { return c.order[index].lastCursor() > after })
	for cursor := after + 1; cursor <= last && index < len(c.order); index++ {
		span := &c.order[index]
		cursor = max(cursor, span.Cursor)
		for log := c.logs[span.Origin]; cursor <= min(last, span.lastCursor()); cursor++ {
			if position := span.Position + api.Position(cursor-span.Cursor); log == nil {
				spans = appendToSpans(spans, span.Origin, position, cursor, 0)
			} else if c.selectsEvent(operation, &log.attributes[position-1]) {
				spans = log.appendExpected(spans, operation, position, cursor)
			}
		}
	}
	return spans
}

// endsAppend is true also for a hidden event, and for an origin whose log is not in the history.
func (c *mergedCheck) endsAppend(cursor api.Cursor) bool {
	spans := c.listSpans(&Operation{Replay: &Replay{}}, cursor-1, cursor)
	return len(spans) == 0 || c.logs[spans[0].Origin] == nil || c.endsVisibleAppend(c.realm.Name, spans[0].Origin, spans[0].Position)
}

// matchesSpan ignores the checksum of an origin whose log is not in the history.
func (c *mergedCheck) matchesSpan(actual, expected Span) bool {
	if c.logs[actual.Origin] == nil {
		actual.Checksum = expected.Checksum
	}
	return actual == expected
}

func (c *mergedCheck) checkReplay(operation *Operation) {
	replay, promise := operation.Replay, PromiseMergedOrder
	if replay.Subscription {
		promise = PromiseSubscription
	}
	if !replay.hasValidRange(c.end) {
		c.rejectOperation(promise, operation, "the page exceeds its request or the end of the merged order, %d", c.end)
		return
	}
	after, last := replay.findExpectedRange()
	if expected := c.listSpans(operation, after, last); !slices.EqualFunc(replay.Spans, expected, c.matchesSpan) {
		c.rejectOperation(promise, operation, "expected spans %+v", expected)
	}
	if observed := api.Cursor(c.frontier.findValueBefore(operation.Call)); c.listSpans(operation, last, replay.findRequiredEnd(observed)) != nil {
		c.rejectOperation(PromiseMonotonicReads, operation, "the replay ends although cursor %d was visible before the call", observed)
	}
	if operation.showsHead() && !c.endsAppend(last) {
		c.rejectOperation(PromiseAtomicity, operation, "the replay ends within an append")
	}
	c.frontier = c.frontier.raiseTo(uint64(last), operation.Return)
	if replay.FinalNode != "" && replay.After == c.finalCursors[replay.FinalNode] {
		c.finalCursors[replay.FinalNode] = replay.Cursor
	}
}

// checkDelivery checks that every node finally replays all observed events of its realm and of its mirrors.
func (c *mergedCheck) checkDelivery() {
	for _, origin := range append([]string{c.realm.Name}, c.realm.Mirrors...) {
		// Position 1, which bootstraps a realm, exists even if no operation has shown it.
		if log := c.logs[origin]; log != nil && c.findOriginEnd(origin) < max(log.observedEnd, 1) {
			c.addViolation(PromiseDelivery, "%s replays %s up to position %d; answers have shown %d", c.realm.Name, origin, c.originEnds[origin], log.observedEnd)
		}
	}
	for _, node := range c.realm.Nodes {
		if c.finalCursors[node] < c.deliveryCursor {
			c.addViolation(PromiseDelivery, "node %s of %s replays up to cursor %d of %d", node, c.realm.Name, c.finalCursors[node], c.deliveryCursor)
		}
	}
}
