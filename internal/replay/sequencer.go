package replay

import (
	"context"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

const (
	// maxPageEvents keeps a page within the cache of the core that builds it.
	maxPageEvents = 2048
	// maxPageUnits bounds the units that start in one page, and so its bytes.
	maxPageUnits = 4
)

// sequencer cuts the runs of each plan into pages. It decodes nothing, and starts a goroutine that builds each page.
// Its methods return false once a fetch has failed or the context has ended.
type sequencer struct {
	fetcher   *fetcher
	request   api.ReadEventsRequest
	pageLimit int
	// pages has the pages in order. Its capacity bounds the concurrent decoding.
	pages chan<- *pendingPage
	plan  *activePlan
	page  *pendingPage
	// planToken is the decoded token of plan.
	planToken *history.Token
}

func (s *sequencer) cutPlans(ctx context.Context) {
	defer close(s.pages)
	s.page = &pendingPage{}
	for s.plan = range s.fetcher.plans {
		token, err := history.DecodeToken(s.plan.Token)
		if err != nil {
			return
		}
		s.planToken = &token
		var plannedCount uint64
		for index := range s.plan.Runs {
			run := &s.plan.Runs[index]
			if !s.cutRun(ctx, run) {
				return
			}
			plannedCount += uint64(run.Last - run.First + 1)
		}
		for _, log := range s.plan.logs {
			s.dropUnits(log.current, len(log.current.units))
		}
		s.page.Cursor, s.page.History, s.page.plannedCount = s.plan.Cursor, s.plan.History, plannedCount
		if !s.finishPage(ctx) {
			return
		}
	}
}

func (s *sequencer) cutRun(ctx context.Context, run *Run) bool {
	log := s.plan.logs[run.LogIndex]
	for first := run.First; first <= run.Last; first = log.current.covered + 1 {
		if first > log.current.covered && !s.openNextGroup(ctx, log) {
			return false
		}
		if !s.cutUnits(ctx, log, run, first) {
			return false
		}
	}
	return true
}

func (s *sequencer) openNextGroup(ctx context.Context, log *plannedLog) bool {
	s.dropUnits(log.current, len(log.current.units))
	var next *fetch
	if len(log.remainders) > 0 {
		next = log.remainders[0]
		log.remainders = slices.Delete(log.remainders, 0, 1)
	} else {
		next = s.fetcher.takeFetch()
	}
	if next == nil {
		return false
	}
	<-next.done
	if next.err != nil {
		return false
	}
	log.current = next
	if next.covered < next.last {
		log.remainders = slices.Insert(log.remainders, 0, &fetch{first: next.covered + 1, last: next.last})
	}
	s.fetcher.startRemainders(ctx, log, max(1, maxConcurrentFetches/len(s.plan.logs)))
	return true
}

// cutUnits assigns the events of run from position first that the current group of log covers.
func (s *sequencer) cutUnits(ctx context.Context, log *plannedLog, run *Run, first api.Position) bool {
	for group := log.current; len(group.units) > 0; s.dropUnits(group, 1) {
		next := group.units[0]
		end := next.countBefore(min(run.Last, group.covered) + 1)
		for start := next.countBefore(first); start < end; start += s.pageLimit {
			if !s.addPart(ctx, pagePart{log: log, run: run, unit: next, unitIndex: start, count: min(end-start, s.pageLimit)}) {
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
	isFull := s.page.eventCount+part.count > s.pageLimit || part.startsUnit && s.page.unitCount == maxPageUnits
	if isFull && !s.finishPage(ctx) {
		return false
	}
	page := s.page
	part.unit.referenceCount.Add(1)
	if part.startsUnit {
		part.unit.referenceCount.Add(1)
		part.unit.isAssigned = true
		page.unitCount++
	}
	part.pageIndex = page.eventCount
	page.parts = append(page.parts, part)
	page.eventCount += part.count
	last := part.unit.findPosition(part.unitIndex + part.count - 1)
	page.Cursor, page.History = part.run.FindCursor(last), s.plan.History
	if s.request.Realm != "" {
		page.History = part.log.Lineage.FindHistory(last)
	}
	return true
}

func (s *sequencer) finishPage(ctx context.Context) bool {
	page := s.page
	s.page = &pendingPage{parts: make([]pagePart, 0, len(page.parts)+maxPageUnits)}
	page.Mirror, page.planToken, page.built = s.plan.Mirror, s.planToken, make(chan struct{})
	go page.buildEvents(s.request.ReuseBuffers)
	return sendItem(ctx, s.pages, page)
}
