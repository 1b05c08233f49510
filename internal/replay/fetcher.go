package replay

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

const (
	// targetGroupBytes is the size from which the length of a log's next fetch is derived.
	targetGroupBytes = MaxGroupBytes / 2
	// The first fetch of a log has initialFetchPositions. maxFetchPositions bounds a node's work for a selective filter.
	initialFetchPositions = 8 << 10
	maxFetchPositions     = 256 << 10
	// maxConcurrentFetches fills a path of 300 MB/s and 25 ms.
	maxConcurrentFetches = 16
	// The fetches ahead of the sequencer start at initialQueuedFetches, so that a reader that stops early
	// wastes little. maxQueuedFetches allows for interleaved logs, which need their next groups at about the same time.
	initialQueuedFetches = 4
	maxQueuedFetches     = 64
	// maxOpenGroupBytes bounds the sum of the target sizes for the logs of one plan.
	maxOpenGroupBytes = 32 << 20
)

// logState is what a replay keeps about one log from plan to plan.
type logState struct {
	filter        api.Filter
	reusesBuffers bool
	// fetchPositions is the length of the next fetch, and eventBytes the decoded size of a recent event.
	fetchPositions, eventBytes atomic.Int64
}

// plannedLog is one log of one plan.
type plannedLog struct {
	Log
	*logState
	targetBytes int64
	// last and requested are the last positions of the plan and of the fetches so far. They belong to the fetcher.
	last, requested api.Position
	// current is the group that has the next position. It belongs to the sequencer.
	current *fetch
	// remainders have, in order, the requested positions that short groups lacked. They belong to the sequencer.
	remainders []*fetch
}

// fetch is one call of FetchGroup, whose results are valid once done is closed. Until it starts, done is nil.
type fetch struct {
	first, last api.Position
	done        chan struct{}
	// covered is the last requested position that the group has.
	covered api.Position
	units   []*unit
	err     error
}

type activePlan struct {
	Plan
	logs []*plannedLog
}

// fetcher requests plans, and their groups in the order in which the sequencer needs them.
type fetcher struct {
	source Source
	logs   map[string]*logState
	// plans and fetches are closed after the last plan, or a failure.
	plans   chan *activePlan
	fetches chan *fetch
	// credits has an item for each fetch that may be queued.
	credits     chan struct{}
	concurrency *semaphore.Weighted
}

func startFetcher(ctx context.Context, source Source, request api.ReadEventsRequest) *fetcher {
	f := &fetcher{
		source: source, logs: map[string]*logState{}, plans: make(chan *activePlan, 1), fetches: make(chan *fetch, maxQueuedFetches),
		credits: make(chan struct{}, maxQueuedFetches), concurrency: semaphore.NewWeighted(maxConcurrentFetches),
	}
	f.addCredits(initialQueuedFetches)
	go f.fetchPlans(ctx, request)
	return f
}

func (f *fetcher) addCredits(count int) {
	for range min(count, cap(f.credits)-len(f.credits)) {
		f.credits <- struct{}{}
	}
}

// takeFetch returns the next fetch, or nil if the fetcher has stopped.
func (f *fetcher) takeFetch() *fetch {
	f.addCredits(2)
	return <-f.fetches
}

func sendItem[T any](ctx context.Context, channel chan<- T, item T) (isSent bool) {
	select {
	case channel <- item:
		return true
	case <-ctx.Done():
		return false
	}
}

func (f *fetcher) fetchPlans(ctx context.Context, replay api.ReadEventsRequest) {
	defer close(f.plans)
	defer close(f.fetches)
	for request := (PlanRequest{Replay: replay, MinEvents: minPlanEvents}); ; {
		plan, err := f.source.PlanReplay(ctx, request)
		if err != nil || len(plan.Runs) == 0 {
			return
		}
		active := f.activatePlan(plan, &replay)
		if !sendItem(ctx, f.plans, active) || !f.fetchRuns(ctx, active) {
			return
		}
		// MinHead keeps later plans as current as the first, so they need no leader.
		request.MinHead, request.Replay.Stale = plan.Head, true
		request.Replay.After, request.Replay.Token = 0, plan.Token
	}
}

func (f *fetcher) activatePlan(plan Plan, replay *api.ReadEventsRequest) *activePlan {
	active := &activePlan{Plan: plan}
	targetBytes := int64(min(targetGroupBytes, maxOpenGroupBytes/len(plan.Logs)))
	for _, log := range plan.Logs {
		if f.logs[log.Name] == nil {
			f.logs[log.Name] = &logState{filter: replay.Filter.ResolveFor(log.Realm), reusesBuffers: replay.ReuseBuffers}
			f.logs[log.Name].fetchPositions.Store(initialFetchPositions)
		}
		active.logs = append(active.logs, &plannedLog{Log: log, logState: f.logs[log.Name], targetBytes: targetBytes, current: &fetch{}})
	}
	for _, run := range plan.Runs {
		active.logs[run.LogIndex].last = run.Last
	}
	return active
}

// fetchRuns returns false if ctx has ended.
func (f *fetcher) fetchRuns(ctx context.Context, plan *activePlan) bool {
	for _, run := range plan.Runs {
		for log := plan.logs[run.LogIndex]; log.requested < run.Last; {
			select {
			case <-f.credits:
			case <-ctx.Done():
				return false
			}
			first := max(run.First, log.requested+1)
			log.requested = log.findFetchEnd(first, log.last)
			if !sendItem(ctx, f.fetches, f.startFetch(ctx, log, first, log.requested)) {
				return false
			}
		}
	}
	return true
}

// startRemainders divides the remainders of log into fetches of the usual size, and starts the first maxCount.
func (f *fetcher) startRemainders(ctx context.Context, log *plannedLog, maxCount int) {
	for index := 0; index < min(len(log.remainders), maxCount); index++ {
		remainder := log.remainders[index]
		if remainder.done != nil {
			continue
		}
		last := log.findFetchEnd(remainder.first, remainder.last)
		log.remainders[index] = f.startFetch(ctx, log, remainder.first, last)
		if last < remainder.last {
			log.remainders = slices.Insert(log.remainders, index+1, &fetch{first: last + 1, last: remainder.last})
		}
	}
}

func (l *logState) findFetchEnd(first, limit api.Position) api.Position {
	return min(limit, first+api.Position(l.fetchPositions.Load())-1)
}

// startFetch blocks while maxConcurrentFetches are in progress.
func (f *fetcher) startFetch(ctx context.Context, log *plannedLog, first, last api.Position) *fetch {
	started := &fetch{first: first, last: last, done: make(chan struct{})}
	started.err = f.concurrency.Acquire(ctx, 1)
	go func() {
		defer close(started.done)
		if started.err == nil {
			defer f.concurrency.Release(1)
			started.err = f.fetchUnits(ctx, log, started)
		}
	}()
	return started
}

func (f *fetcher) fetchUnits(ctx context.Context, log *plannedLog, target *fetch) error {
	group, err := f.source.FetchGroup(ctx, FetchRequest{
		Log: log.Name, First: target.first, Last: target.last, History: log.Lineage.FindHistory(target.last),
		Filter: log.filter, Encodings: acceptedEncodings, Nodes: log.Nodes,
	})
	if err != nil {
		return err
	}
	if group.Last < target.first {
		return fmt.Errorf("%w: the group from position %d of %q ends at %d", bincodec.ErrMalformed, target.first, log.Name, group.Last)
	}
	target.covered = min(group.Last, target.last)
	coveredCount := int64(target.covered - target.first + 1)
	// A short fetch at the end of a plan is no sample, because its blocks have other positions too.
	if expectedCount := coveredCount * log.targetBytes / int64(len(group.Data)+1); expectedCount > log.fetchPositions.Load() || int64(len(group.Data)) > log.targetBytes {
		log.fetchPositions.Store(min(max(expectedCount, 1), maxFetchPositions))
	}
	target.units, err = splitGroup(group)
	return err
}
