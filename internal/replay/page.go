package replay

import (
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
}

// pendingPage is a page that the sequencer defines, one goroutine builds, and the reader then delivers.
type pendingPage struct {
	// Token is set at delivery, and Events by buildEvents.
	api.EventPage
	parts                 []pagePart
	eventCount, unitCount int
	// plannedCount is the count of positions in the plan that this page ends, or else 0.
	plannedCount uint64
	// planToken has the holders of the points in filtered copies.
	planToken *history.Token

	built  chan struct{}
	buffer *[]api.Event
	// points has the last event of each log in the page.
	points map[*plannedLog]history.Point
	err    error
}

func (p *pendingPage) buildEvents(reusesBuffers bool) {
	defer close(p.built)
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
	p.Events, p.points = events[:0], map[*plannedLog]history.Point{}
	for index := range p.parts {
		p.selectEvents(&p.parts[index])
	}
	clear(events[len(p.Events):])
	event.RestoreResent(p.Events)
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
		p.points[part.log] = history.NewPoint(&events[count-1])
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
