package replay

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// targetBatchBytes is the expected size of the answer to one call.
	targetBatchBytes = MaxGroupBytes / 2
	// maxConcurrentBatches of targetBatchBytes fill a path of 300 MB/s and 25 ms.
	maxConcurrentBatches = 16
	// minBatchWeight is what a smaller batch counts as, in bytes.
	minBatchWeight = targetBatchBytes / 2
	// The pages wait for the slowest node. So the concurrent calls and the windows grow with each holdersPerDepthScale nodes, up to maxDepthScale times.
	holdersPerDepthScale = 3
	maxDepthScale        = 4
	maxBatchFetches      = 1 + MaxFurtherRanges
	// maxBatchCalls bounds the memory of a batch whose size was underestimated.
	maxBatchCalls = 3
)

// batch is fetches for one call of FetchGroup, whose results are valid once done is closed.
type batch struct {
	fetches       []*fetch
	expectedBytes int64
	done          chan struct{}
	answeredCount int
	err           error
}

// completedBatch is that of each fetch that needs no call.
var completedBatch = func() *batch {
	completed := &batch{done: make(chan struct{})}
	close(completed.done)
	return completed
}()

func (b *batch) addFetch(added *fetch) {
	added.batch, b.fetches, b.expectedBytes = b, append(b.fetches, added), b.expectedBytes+added.expectedBytes
}

func (b *batch) isDone() bool {
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}

// batcher sends fetches of many logs to the nodes that store them, in few calls.
type batcher struct {
	source      Source
	concurrency *semaphore.Weighted
	// lastSample stands for the logs that have none.
	lastSample atomic.Pointer[groupSample]
	depthScale atomic.Int64
}

func newBatcher(source Source) *batcher {
	b := &batcher{source: source, concurrency: semaphore.NewWeighted(maxConcurrentBatches * targetBatchBytes)}
	b.lastSample.Store(&groupSample{positionBytes: initialPositionBytes})
	b.depthScale.Store(1)
	return b
}

// startFetches starts those of fetches that need a call, at most maxFetchCount in each. It blocks while too many calls are in progress.
func (b *batcher) startFetches(ctx context.Context, fetches []*fetch, maxFetchCount int) {
	selectHolder := func(nodes []string) string { return nodes[0] }
	if selector, isSelector := b.source.(HolderSelector); isSelector {
		selectHolder = selector.NewHolderSelection()
	}
	var batches []*batch
	lastBatches := map[string]*batch{}
	for _, next := range fetches {
		if next.batch != nil {
			continue
		}
		holder := ""
		if len(next.nodes) > 0 {
			holder = selectHolder(next.nodes)
		}
		last := lastBatches[holder]
		if last == nil || last.expectedBytes+next.expectedBytes > targetBatchBytes || len(last.fetches) == maxFetchCount {
			last = &batch{}
			lastBatches[holder], batches = last, append(batches, last)
		}
		last.addFetch(next)
	}
	b.depthScale.Store(max(b.depthScale.Load(), int64(min(len(lastBatches)/holdersPerDepthScale, maxDepthScale))))
	for _, next := range batches {
		b.startBatch(ctx, next)
	}
}

// retryUnanswered sets the retry of each fetch that completed has no answer for. It selects the holders again,
// because another node may have answered instead of a slow one. The new batches are about as long as the answered part.
func (b *batcher) retryUnanswered(ctx context.Context, completed *batch) {
	var retries []*fetch
	for _, unanswered := range completed.fetches[completed.answeredCount:] {
		unanswered.retry = &fetch{log: unanswered.log, first: unanswered.first, last: unanswered.last, nodes: unanswered.nodes}
		retries = append(retries, unanswered.retry)
	}
	b.startFetches(ctx, retries, max(completed.answeredCount, 1+(len(retries)-1)/maxConcurrentBatches))
}

func (b *batcher) startBatch(ctx context.Context, started *batch) {
	weight := min(max(started.expectedBytes, minBatchWeight), targetBatchBytes) / b.depthScale.Load()
	started.done, started.err = make(chan struct{}), b.concurrency.Acquire(ctx, weight)
	go func() {
		defer close(started.done)
		if started.err == nil {
			defer b.concurrency.Release(weight)
			started.err = b.fetchBatch(ctx, started)
		}
	}()
}

// fetchBatch repeats the call for the unanswered fetches, because the sequencer would wait for each retry in turn.
func (b *batcher) fetchBatch(ctx context.Context, target *batch) (err error) {
	for callCount := 0; err == nil && callCount < maxBatchCalls && target.answeredCount < len(target.fetches); callCount++ {
		err = b.fetchUnanswered(ctx, target)
	}
	return err
}

func (b *batcher) fetchUnanswered(ctx context.Context, target *batch) error {
	fetches := target.fetches[target.answeredCount:]
	request := fetches[0].newRequest()
	request.Encodings, request.Nodes, request.FirstNodes = acceptedEncodings, slices.Clone(fetches[0].nodes), fetches[0].nodes
	for _, further := range fetches[1:] {
		request.Further = append(request.Further, further.newRequest())
		request.Nodes = slices.DeleteFunc(request.Nodes, func(node string) bool { return !slices.Contains(further.nodes, node) })
	}
	first, err := b.source.FetchGroup(ctx, request)
	if err != nil {
		return err
	}
	groups := append([]Group{first}, first.Further...)
	for index, answered := range fetches[:min(len(groups), len(fetches))] {
		if err := answered.takeGroup(groups[index], len(groups) > 1); err != nil {
			return err
		}
		target.answeredCount++
		sample := answered.computeSample(len(groups[index].Data))
		answered.log.sample.Store(sample)
		b.lastSample.Store(sample)
	}
	return nil
}
