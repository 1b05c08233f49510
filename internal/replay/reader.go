package replay

import (
	"context"
	"iter"
	"runtime"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

const (
	// initialPagedEvents are read as pages before the first plan, so a short replay makes no further call.
	initialPagedEvents = 4096
	// maxPagedEvents bounds the exponential backoff after plans that delivered little.
	maxPagedEvents = 256 << 10
	// minSampleEvents is the count of events from which the selectivity of a replay is estimated.
	minSampleEvents = 64
	// maxEventDistance is the mean distance between matches beyond which pages are faster. Their
	// cost depends only on the matches, whereas a plan also grows with the events in between.
	maxEventDistance = 4096
	// skippedEventsPerEvent that a filter skips in the blocks of a page cost a node about as much as one that it sends.
	skippedEventsPerEvent = 16
	// maxDecoderCount bounds the pages that one replay builds at a time.
	maxDecoderCount = 32
)

// OpenPages returns the ordinary pages of request, as limited by StopAtPlan.
type OpenPages func(ctx context.Context, request api.ReadEventsRequest, planAfterEvents uint64) iter.Seq2[api.EventPage, error]

// ReadPages is api.PageStreamer.StreamEvents. It alternates between ordinary pages and those that it builds from source.
func ReadPages(ctx context.Context, source Source, openPages OpenPages, first api.ReadEventsRequest) iter.Seq2[api.EventPage, error] {
	return func(yield func(api.EventPage, error) bool) {
		for request, planAfterEvents := first, uint64(initialPagedEvents); ; {
			var unverifiedOrigins []string
			for page, err := range openPages(ctx, request, planAfterEvents) {
				unverifiedOrigins = page.UnverifiedOrigins
				hasMore := err == nil && request.Advance(page)
				if !yield(page, err) || !hasMore {
					return
				}
			}
			var eventCount uint64
			for page := range ReadPlannedPages(ctx, source, request) {
				request.Advance(page)
				unverifiedOrigins = removeOriginsOf(page.Events, unverifiedOrigins)
				page.UnverifiedOrigins = unverifiedOrigins
				eventCount += uint64(len(page.Events))
				if !yield(page, nil) {
					return
				}
			}
			planAfterEvents = min(max(2*planAfterEvents, initialPagedEvents), maxPagedEvents)
			if eventCount >= initialPagedEvents {
				planAfterEvents = minSampleEvents
			}
		}
	}
}

// removeOriginsOf returns a copy of origins without the realms of events. A plan has events only of verified origins, but names no others.
func removeOriginsOf(events []api.Event, origins []string) []string {
	if len(origins) == 0 {
		return nil
	}
	origins = slices.Clone(origins)
	for run := range history.SplitRuns(events) {
		realm, _ := api.SplitStream(run[0].Stream)
		origins = slices.DeleteFunc(origins, func(origin string) bool { return origin == realm })
	}
	return origins
}

// StopAtPlan yields pages, which are those of request. Unless planAfterEvents is 0, it ends
// early once it has yielded that many events, or skipped their equivalent, and source can plan a long continuation.
func StopAtPlan(ctx context.Context, source Source, pages iter.Seq2[api.EventPage, error], request api.ReadEventsRequest, planAfterEvents uint64) iter.Seq2[api.EventPage, error] {
	if planAfterEvents == 0 || request.Backward {
		return pages
	}
	return func(yield func(api.EventPage, error) bool) {
		var eventCount, sampleCount uint64
		probe := PlanRequest{Replay: request, MaxEvents: minPlanEvents}
		probe.Replay.Stale, probe.Replay.TokenFormat = true, api.TokenCompact
		for page, err := range pages {
			if !yield(page, err) || err != nil {
				return
			}
			eventCount += uint64(len(page.Events))
			sampleCount += uint64(len(page.Events))
			if sampleCount < minSampleEvents {
				continue
			}
			distance := uint64(page.Cursor-probe.Replay.After) / sampleCount
			probe.Replay.Advance(page)
			probe.MinEvents, sampleCount = minPlanEvents*max(distance, 1), 0
			if page.End || max(eventCount, uint64(page.Cursor-request.After)/skippedEventsPerEvent) < planAfterEvents || distance > maxEventDistance {
				continue
			}
			if plan, err := source.PlanReplay(ctx, probe); err == nil && len(plan.Runs) > 0 {
				return
			}
		}
	}
}

// ReadPlannedPages yields pages that follow request.Token. It ends near the head, where the filter becomes
// too selective, and at any failure. An ordinary read from the last page then reports an error that persists.
func ReadPlannedPages(ctx context.Context, source Source, request api.ReadEventsRequest) iter.Seq[api.EventPage] {
	return func(yield func(api.EventPage) bool) {
		token, err := history.DecodeAnyToken(request.Token)
		if err != nil {
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pages := make(chan *pendingPage, min(2*runtime.GOMAXPROCS(0), maxDecoderCount))
		cutter := &sequencer{fetcher: startFetcher(ctx, source, request), request: request, pages: pages}
		go cutter.cutPlans(ctx)
		completedPages := make(chan *pendingPage, 1)
		token.Realm = request.Realm
		go encodeTokens(ctx, &token, pages, completedPages)
		var matchCount uint64
		for page := range completedPages {
			if ctx.Err() != nil {
				return
			}
			if !yield(page.EventPage) {
				return
			}
			page.releaseBuffers(request.ReuseBuffers)
			matchCount += uint64(len(page.Events))
			if page.plannedCount > 2*maxEventDistance*matchCount {
				return
			}
			if page.plannedCount > 0 {
				matchCount = 0
				close(page.planDelivered)
			}
		}
	}
}

// encodeTokens sends each of pages to completed once it is built and has its token. It closes completed at the first failure.
func encodeTokens(ctx context.Context, token *history.Token, pages <-chan *pendingPage, completed chan<- *pendingPage) {
	defer close(completed)
	for page := range pages {
		if <-page.built; page.err != nil {
			return
		}
		page.advanceToken(token)
		page.Token = token.Encode()
		if !sendItem(ctx, completed, page) {
			return
		}
	}
}
