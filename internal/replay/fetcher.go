package replay

import (
	"context"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

const (
	// The window starts at targetBatchBytes, so that a reader that stops early wastes little, and doubles up to maxWindowBytes.
	maxWindowBytes = 8 << 20
	// maxWindowFetches bounds the delay of a window of fetches that need few bytes.
	maxWindowFetches = 4096
	// maxQueuedWindows wait for the sequencer, besides the one that it reads and the one that the fetcher offers.
	maxQueuedWindows = 3
	// minPrefetchEvents is the backlog after a plan from which the next plan is requested at once. A shorter one would make short plans.
	minPrefetchEvents = 16 * minPlanEvents
)

type activePlan struct {
	Plan
	token history.Token
	logs  []*plannedLog
	// delivered is closed once the reader has received the last page.
	delivered chan struct{}
}

// fetcher requests plans, and their groups in the order in which the sequencer needs them.
// It collects fetches in a window, and then sends those of the same node together.
type fetcher struct {
	*batcher
	replay api.ReadEventsRequest
	logs   map[string]*logState
	// lastEventBytes is logState.eventBytes of any log.
	lastEventBytes atomic.Int64
	// history is that of the previous plan.
	history api.HistoryID
	// plans and windows are closed after the last plan, or a failure.
	plans   chan *activePlan
	windows chan []*fetch

	window           []*fetch
	windowBytes      int64
	windowLimitBytes atomic.Int64
	// taken is the rest of the last window that the sequencer has received. It belongs to the sequencer.
	taken []*fetch
}

func startFetcher(ctx context.Context, source Source, request api.ReadEventsRequest) *fetcher {
	f := &fetcher{
		batcher: newBatcher(source), replay: request, logs: map[string]*logState{},
		plans: make(chan *activePlan, 1), windows: make(chan []*fetch, maxQueuedWindows),
	}
	f.windowLimitBytes.Store(targetBatchBytes)
	go f.fetchPlans(ctx)
	return f
}

// takeFetch returns the next fetch, or nil if the fetcher has stopped.
func (f *fetcher) takeFetch() *fetch {
	if len(f.taken) == 0 {
		f.windowLimitBytes.Store(min(2*f.windowLimitBytes.Load(), f.depthScale.Load()*maxWindowBytes))
		if f.taken = <-f.windows; f.taken == nil {
			return nil
		}
	}
	next := f.taken[0]
	f.taken = f.taken[1:]
	return next
}

func sendItem[T any](ctx context.Context, channel chan<- T, item T) (isSent bool) {
	select {
	case channel <- item:
		return true
	case <-ctx.Done():
		return false
	}
}

func (f *fetcher) fetchPlans(ctx context.Context) {
	defer close(f.plans)
	defer close(f.windows)
	request := PlanRequest{Replay: f.replay, MinEvents: minPlanEvents}
	for plan := <-f.requestPlan(ctx, request); plan != nil; {
		// MinHead keeps later plans as current as the first, so they need no leader.
		request.MinHead, request.Replay.Stale = plan.Head, true
		request.Replay.After, request.Replay.Token = 0, plan.Token
		var next <-chan *activePlan
		if index, _ := plan.token.FindCursorIndex(); plan.Head >= uint64(index)+minPrefetchEvents {
			next = f.requestPlan(ctx, request)
		}
		f.activatePlan(plan)
		if !sendItem(ctx, f.plans, plan) || !f.fetchRuns(ctx, plan) {
			return
		}
		if next == nil {
			next = f.requestPlan(ctx, request)
		}
		// The backlog counts once the reader has the pages so far. Ending before that would discard the open blocks.
		previous := plan
		if plan = <-next; plan == nil && awaitDelivery(ctx, previous) {
			plan = <-f.requestPlan(ctx, request)
		}
	}
}

// awaitDelivery returns false if ctx ends before the reader has received the last page of plan.
func awaitDelivery(ctx context.Context, plan *activePlan) bool {
	select {
	case <-plan.delivered:
		return true
	case <-ctx.Done():
		return false
	}
}

// requestPlan returns a channel that receives the plan, or nil if it is empty or has failed.
func (f *fetcher) requestPlan(ctx context.Context, request PlanRequest) <-chan *activePlan {
	result := make(chan *activePlan, 1)
	go func() {
		defer close(result)
		plan, err := f.source.PlanReplay(ctx, request)
		if err != nil || len(plan.Runs) == 0 {
			return
		}
		if token, err := history.DecodeAnyToken(plan.Token); err == nil {
			result <- &activePlan{Plan: plan, token: token, delivered: make(chan struct{})}
		}
	}()
	return result
}

func (f *fetcher) activatePlan(plan *activePlan) {
	// Another history of this realm can have another filtered copy of a log. Only a merged plan names that history.
	keepsBlocks := f.replay.Realm == "" && plan.History == f.history
	f.history = plan.History
	for _, state := range f.logs {
		if !keepsBlocks {
			state.lastFetch = nil
		}
	}
	targetBytes := int64(min(targetBatchBytes, maxOpenGroupBytes/len(plan.Logs)))
	for _, log := range plan.Logs {
		state := f.logs[log.Name]
		if state == nil {
			state = &logState{filter: f.replay.Filter.ResolveFor(log.Realm), reusesBuffers: f.replay.ReuseBuffers, lastEventBytes: &f.lastEventBytes}
			f.logs[log.Name] = state
		}
		plan.logs = append(plan.logs, &plannedLog{Log: log, logState: state, targetBytes: targetBytes, holder: plan.token.FindPoint(log.Realm).Holder})
	}
	for _, run := range plan.Runs {
		plan.logs[run.LogIndex].last = run.Last
	}
}

// fetchRuns returns false if ctx has ended.
func (f *fetcher) fetchRuns(ctx context.Context, plan *activePlan) bool {
	for _, run := range plan.Runs {
		for log := plan.logs[run.LogIndex]; log.requested < run.Last; {
			first := max(run.First, log.requested+1)
			next := log.extendLastFetch(first)
			if next == nil {
				next = f.newFetch(log, first, run.Last, log.last)
			}
			log.requested, log.lastFetch = next.last, next
			f.window, f.windowBytes = append(f.window, next), f.windowBytes+next.expectedBytes
			if (f.windowBytes >= f.windowLimitBytes.Load() || len(f.window) == maxWindowFetches) && !f.sendWindow(ctx) {
				return false
			}
		}
	}
	return len(f.window) == 0 || f.sendWindow(ctx)
}

func (f *fetcher) sendWindow(ctx context.Context) bool {
	window := f.window
	f.window, f.windowBytes = nil, 0
	f.startFetches(ctx, window, maxBatchFetches)
	return sendItem(ctx, f.windows, window)
}
