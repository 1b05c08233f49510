package replay

import (
	"cmp"
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
)

const (
	// usualPageEvents keeps a page within the cache of the core that builds it.
	usualPageEvents = 2048
	// usualPageBlocks bounds the sum of the fractions of blocks in one page, and so about its bytes.
	usualPageBlocks = 4
	// Each page encodes its token. So the limits of a page grow with each pointsPerPageScale points of that, up to maxPageScale times.
	pointsPerPageScale = 512
	maxPageScale       = 4
)

// sequencer cuts the runs of each plan into pages. It decodes nothing, and starts a goroutine that builds each page.
// Its methods return false once a fetch has failed or the context has ended.
type sequencer struct {
	fetcher *fetcher
	request api.ReadEventsRequest
	// maxPageEvents and maxPageBlocks apply to the current plan.
	maxPageEvents int
	maxPageBlocks float64
	// pages has the pages in order. Its capacity bounds the concurrent decoding.
	pages chan<- *pendingPage
	plan  *activePlan
	page  *pendingPage
}

func (s *sequencer) cutPlans(ctx context.Context) {
	defer close(s.pages)
	s.page = &pendingPage{}
	for s.plan = range s.fetcher.plans {
		scale := min(1+len(s.plan.token.Points)/pointsPerPageScale, maxPageScale)
		s.maxPageEvents, s.maxPageBlocks = min(cmp.Or(s.request.Limit, api.MaxPageEvents), scale*usualPageEvents), float64(scale*usualPageBlocks)
		var plannedCount uint64
		for index := range s.plan.Runs {
			run := &s.plan.Runs[index]
			if !s.cutRun(ctx, run) {
				return
			}
			plannedCount += uint64(run.Last - run.First + 1)
		}
		s.page.Cursor, s.page.History, s.page.plannedCount = s.plan.Cursor, s.plan.History, plannedCount
		s.page.planDelivered = s.plan.delivered
		if !s.finishPage(ctx) {
			return
		}
	}
}

func (s *sequencer) cutRun(ctx context.Context, run *Run) bool {
	log := s.plan.logs[run.LogIndex]
	for first := run.First; first <= run.Last; first = log.current.findCoveredEnd() + 1 {
		if (log.current == nil || first > log.current.findCoveredEnd()) && !s.openNextGroup(ctx, log) {
			return false
		}
		if !s.cutUnits(ctx, log, run, first) {
			return false
		}
	}
	return true
}

func (s *sequencer) openNextGroup(ctx context.Context, log *plannedLog) bool {
	var next *fetch
	if len(log.remainders) > 0 {
		next = log.remainders[0]
		log.remainders = slices.Delete(log.remainders, 0, 1)
	} else {
		next = s.fetcher.takeFetch()
	}
	if next = s.awaitAnswer(ctx, next); next == nil {
		return false
	}
	if extended := next.extended; extended != nil {
		next.units, extended.units, next.extended = extended.units, nil, nil
	}
	if log.current != nil {
		s.dropUnits(log.current, len(log.current.units))
	}
	log.current = next
	if next.groupEnd < next.last {
		log.remainders = slices.Insert(log.remainders, 0, &fetch{first: next.groupEnd + 1, last: next.last})
	}
	s.startRemainders(ctx, log, max(1, maxConcurrentBatches/len(s.plan.logs)))
	return true
}

// awaitAnswer returns started or its retry once that has a group. It returns nil after a failure, or if started is nil.
func (s *sequencer) awaitAnswer(ctx context.Context, started *fetch) *fetch {
	for ; started != nil; started = started.retry {
		<-started.batch.done
		if started.batch.err != nil {
			break
		}
		if started.groupEnd > 0 {
			return started
		}
		if started.retry == nil {
			s.fetcher.retryUnanswered(ctx, started.batch)
		}
	}
	return nil
}

// startRemainders divides the remainders of log into fetches of the usual size, and starts the first maxCount.
func (s *sequencer) startRemainders(ctx context.Context, log *plannedLog, maxCount int) {
	for index := 0; index < min(len(log.remainders), maxCount); index++ {
		remainder := log.remainders[index]
		if remainder.batch != nil {
			continue
		}
		started := s.fetcher.newFetch(log, remainder.first, remainder.first, remainder.last)
		s.fetcher.startFetches(ctx, []*fetch{started}, 1)
		log.remainders[index] = started
		if started.last < remainder.last {
			log.remainders = slices.Insert(log.remainders, index+1, &fetch{first: started.last + 1, last: remainder.last})
		}
	}
}

// cutUnits assigns the events of run from position first that the current group of log covers.
func (s *sequencer) cutUnits(ctx context.Context, log *plannedLog, run *Run, first api.Position) bool {
	for group := log.current; len(group.units) > 0; s.dropUnits(group, 1) {
		next := group.units[0]
		end := next.countBefore(min(run.Last, group.findCoveredEnd()) + 1)
		for start := next.countBefore(first); start < end; start += s.maxPageEvents {
			if !s.addPart(ctx, pagePart{log: log, run: run, unit: next, unitIndex: start, count: min(end-start, s.maxPageEvents)}) {
				return false
			}
		}
		if end < next.count {
			break
		}
	}
	return true
}

func (s *sequencer) dropUnits(group *fetch, count int) {
	for _, dropped := range group.units[:count] {
		if dropped.isAssigned {
			dropped.removeReference(s.request.ReuseBuffers)
		}
	}
	clear(group.units[:count])
	group.units = group.units[count:]
}

func (s *sequencer) addPart(ctx context.Context, part pagePart) bool {
	part.startsUnit = !part.unit.isAssigned
	fraction := part.unit.blockFraction * float64(part.count) / float64(part.unit.count)
	isFull := s.page.eventCount+part.count > s.maxPageEvents || s.page.blockFractions+fraction > s.maxPageBlocks
	if isFull && !s.finishPage(ctx) {
		return false
	}
	page := s.page
	part.unit.referenceCount.Add(1)
	if part.startsUnit {
		part.unit.referenceCount.Add(1)
		part.unit.isAssigned = true
	}
	part.pageIndex = page.eventCount
	page.parts = append(page.parts, part)
	page.eventCount += part.count
	page.blockFractions += fraction
	last := part.unit.findPosition(part.unitIndex + part.count - 1)
	page.Cursor, page.History = part.run.FindCursor(last), s.plan.History
	if s.request.Realm != "" {
		page.History = part.log.Lineage.FindHistory(last)
	}
	return true
}

func (s *sequencer) finishPage(ctx context.Context) bool {
	page := s.page
	s.page = &pendingPage{parts: make([]pagePart, 0, len(page.parts)+usualPageBlocks)}
	page.Mirror, page.cursorOffset, page.built = s.plan.Mirror, s.plan.token.Offset, make(chan struct{})
	go page.buildEvents(s.request.ReuseBuffers)
	return sendItem(ctx, s.pages, page)
}
