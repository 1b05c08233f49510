package shipping

import (
	"context"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/internal/notify"
)

const (
	// maxUnindexedEvents takes one core about 2 s, which bounds the wait of a read
	// by stream. Their blocks, about 120 MB, are still in the page cache.
	maxUnindexedEvents = 4 << 20
	// indexTurnBlocks is how long the indexer stays with one mirror, whose memtable is then in the CPU cache.
	indexTurnBlocks = 128
)

// indexedLog is the part of storage.Log that a backlogIndexer uses.
type indexedLog interface {
	CountUnindexed() uint64
	IndexNextBlock() (eventCount int)
}

// backlogIndexer indexes the backlogs of a node's mirrors after they are stored,
// on one goroutine. Storing, copying and replay by position do not wait for it.
// A read that needs the index builds what it lacks, so no result depends on it.
type backlogIndexer struct {
	workAdded chan struct{}
	mutex     sync.Mutex
	// queue has the logs with unindexed events. The first is being indexed.
	queue []indexedLog
}

func newBacklogIndexer() *backlogIndexer { return &backlogIndexer{workAdded: make(chan struct{}, 1)} }

// addLog is called after events were appended to log without indexing. While the
// node has more than maxUnindexedEvents, the caller indexes log itself.
func (x *backlogIndexer) addLog(log indexedLog) {
	x.mutex.Lock()
	if !slices.Contains(x.queue, log) {
		x.queue = append(x.queue, log)
	}
	excessCount := -maxUnindexedEvents
	for _, queued := range x.queue {
		excessCount += int(queued.CountUnindexed())
	}
	x.mutex.Unlock()
	notify.Signal(x.workAdded)
	for eventCount := 1; excessCount > 0 && eventCount > 0; excessCount -= eventCount {
		eventCount = log.IndexNextBlock()
	}
}

func (x *backlogIndexer) run(ctx context.Context) {
	for ctx.Err() == nil {
		log := x.selectNextLog()
		if log == nil {
			notify.WaitForSignal(ctx, x.workAdded)
			continue
		}
		for range indexTurnBlocks {
			if log.IndexNextBlock() == 0 {
				break
			}
		}
	}
}

// selectNextLog returns the next log in turn that has unindexed events, or nil.
func (x *backlogIndexer) selectNextLog() indexedLog {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if len(x.queue) > 1 {
		x.queue = append(x.queue[1:], x.queue[0])
	}
	if x.queue = slices.DeleteFunc(x.queue, func(log indexedLog) bool { return log.CountUnindexed() == 0 }); len(x.queue) == 0 {
		return nil
	}
	return x.queue[0]
}
