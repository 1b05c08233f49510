package replay

import (
	"runtime"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/history"
)

// pagePart is the events of one run within one unit.
type pagePart struct {
	log  *plannedLog
	run  *Run
	unit *unit
	// unitIndex and pageIndex are the indexes of the first of count events.
	unitIndex, pageIndex, count int
	// startsUnit is true for the first part of the unit.
	startsUnit bool
	// point is the last selected event. Its Position is 0 if there is none.
	point history.Point
}

// pendingPage is a page that the sequencer defines, one goroutine builds, and the reader then delivers.
type pendingPage struct {
	// Token is set by encodeTokens, and Events by buildEvents.
	api.EventPage
	parts          []pagePart
	eventCount     int
	blockFractions float64
	// plannedCount is the count of positions in the plan that this page ends, or else 0.
	plannedCount uint64
	// planDelivered is activePlan.delivered of that plan, or nil.
	planDelivered chan struct{}
	// cursorOffset is the Offset of the token of the plan.
	cursorOffset api.Cursor

	built  chan struct{}
	buffer *[]api.Event
	err    error
}

func (p *pendingPage) buildEvents(reusesBuffers bool) {
	defer close(p.built)
	p.decodeSharedUnits()
	p.buffer = pageEvents.allocate(p.eventCount, reusesBuffers)
	events := *p.buffer
	// The units that start in this page go first: earlier pages are decoding the others meanwhile.
	for _, startsUnit := range []bool{true, false} {
		for index := range p.parts {
			if part := &p.parts[index]; part.startsUnit == startsUnit && p.err == nil {
				p.err = part.unit.copyEvents(events[part.pageIndex:][:part.count], part.unitIndex, part.log.logState)
			}
		}
	}
	if p.err != nil {
		return
	}
	p.Events = events[:0]
	for index := range p.parts {
		p.selectEvents(&p.parts[index])
	}
	clear(events[len(p.Events):])
	event.RestoreResent(p.Events)
}

// decodeSharedUnits uses several cores for a page of short runs that starts many units, as the first of a replay does. The following pages wait for those.
func (p *pendingPage) decodeSharedUnits() {
	var parts []*pagePart
	for index := range p.parts {
		if part := &p.parts[index]; part.startsUnit && part.count < part.unit.count {
			parts = append(parts, part)
		}
	}
	var decoders sync.WaitGroup
	defer decoders.Wait()
	for chunk := range slices.Chunk(parts, max(maxPageScale*usualPageBlocks, 1+len(parts)/runtime.GOMAXPROCS(0))) {
		if len(chunk) < len(parts) {
			decoders.Go(func() {
				for _, part := range chunk {
					part.unit.decodeShared(part.log.logState)
				}
			})
		}
	}
}

// selectEvents completes the matching events of part and moves them to the end of p.Events.
func (p *pendingPage) selectEvents(part *pagePart) {
	events, count := *p.buffer, len(p.Events)
	isFiltered := !part.log.filter.IsZero()
	for index := range part.count {
		next := &events[part.pageIndex+index]
		if next.Stream == event.PlaceholderStream || isFiltered && !event.MatchesFilter(&part.log.filter, next) {
			continue
		}
		next.Position = part.unit.findPosition(part.unitIndex + index)
		next.History, next.Cursor = part.log.Lineage.FindHistory(next.Position), part.run.FindCursor(next.Position)
		if next != &events[count] {
			events[count] = *next
		}
		count++
	}
	if count > len(p.Events) {
		p.Events = events[:count]
		part.point = history.NewPoint(&events[count-1])
	}
}

// advanceToken moves token past the events of p.
func (p *pendingPage) advanceToken(token *history.Token) {
	token.History, token.Cursor, token.Offset = p.History, p.Cursor, p.cursorOffset
	for index := 0; index < len(p.parts) && !token.IsCompact; index++ {
		log, point := p.parts[index].log, p.parts[index].point
		if point.Position == 0 {
			continue
		}
		if log.pointIndex >= len(token.Points) || token.Points[log.pointIndex].Realm != point.Realm {
			token.AdvanceTo(point)
			log.pointIndex, _ = token.FindIndex(point.Realm)
		}
		stored := &token.Points[log.pointIndex]
		if point.Position > stored.Position {
			stored.History, stored.Position, stored.Checksum = point.History, point.Position, point.Checksum
		}
		stored.Holder = log.holder
	}
}

func (p *pendingPage) releaseBuffers(reusesBuffers bool) {
	for index := range p.parts {
		p.parts[index].unit.removeReference(reusesBuffers)
	}
	if reusesBuffers {
		pageEvents.put(p.buffer)
	}
}
