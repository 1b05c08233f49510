package index

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// ResourceOptions sizes what the indexes of one node share. A zero field selects its default.
type ResourceOptions struct {
	// Memory has the defaults of the sizes in bytes. Its own default is the budget of the process.
	Memory memory.Budget
	// PageCacheBytes bounds the cached pages of posting lists.
	PageCacheBytes int64
	// HeadCacheBytes bounds the cached stream heads of each index with IDs.
	// 96 MiB hold 2 million streams with names of 25 bytes.
	HeadCacheBytes int64
	// FilterBytes bounds the resident filters of each index with IDs, apart from those
	// of a run that is being written.
	FilterBytes int64
	// MemtableBytes bounds the sum of the memtables that take events.
	MemtableBytes int64
	// MemtableEvents bounds one memtable. The default is 524,288.
	MemtableEvents int
	// MaxOpenFiles bounds the index files that are kept open. The default is 128.
	MaxOpenFiles int
	// NewIDKey is the key of an index that has none yet, for a deterministic simulation. The default is random.
	NewIDKey IDKey
}

// Resources holds the caches, the memtable budget and the background
// maintenance that all indexes of a node share.
type Resources struct {
	options ResourceOptions
	// maxFrozenBytes bounds the memtables that are kept while flushes fail.
	maxFrozenBytes int64
	pages          *lru.Cache[pageKey, []byte]
	files          *lru.Cache[*run, vfs.File]

	activeBytes, frozenBytes atomic.Int64
	workAdded                notify.Broadcaster
	// changedIndexes has, for each worker, the indexes that it must visit.
	changedIndexes  [1 + maintenanceWorkerCount]notify.Queue[*Index]
	failureLog      rate.Sometimes
	filterBudgetLog rate.Sometimes
	// isStopping aborts the writing of runs while Run waits for its workers.
	isStopping atomic.Bool
	// isRunning is true during Run. Without workers, changedIndexes would keep closed indexes.
	isRunning atomic.Bool

	mutex sync.Mutex
	// indexes is copied on write.
	indexes []*Index
}

type pageKey struct {
	run        *run
	pageNumber int
}

// NewResources returns Resources that allocate memory only as it is needed.
func NewResources(options ResourceOptions) *Resources {
	budget := cmp.Or(options.Memory, memory.ComputeBudget(false))
	options.PageCacheBytes = cmp.Or(options.PageCacheBytes, budget[memory.IndexPageCache])
	options.HeadCacheBytes = cmp.Or(options.HeadCacheBytes, budget[memory.StreamHeadCache])
	options.MemtableBytes = cmp.Or(options.MemtableBytes, budget[memory.ActiveMemtables])
	options.FilterBytes = cmp.Or(options.FilterBytes, budget[memory.Filters])
	options.MemtableEvents = min(cmp.Or(options.MemtableEvents, 1<<19), maxRunEvents)
	options.MaxOpenFiles = cmp.Or(options.MaxOpenFiles, 128)
	return &Resources{
		options: options, maxFrozenBytes: budget[memory.FrozenMemtables],
		pages:      newCache[pageKey, []byte](int(options.PageCacheBytes/pageBytes), nil),
		files:      newCache(options.MaxOpenFiles, func(_ *run, file vfs.File) { _ = file.Close() }),
		failureLog: rate.Sometimes{Interval: time.Minute}, filterBudgetLog: rate.Sometimes{Interval: time.Hour},
	}
}

func newCache[K comparable, V any](itemCount int, onEvict func(K, V)) *lru.Cache[K, V] {
	cache, _ := lru.NewWithEvict(max(1, itemCount), onEvict) // Fails only for a size below 1.
	return cache
}

// readFile reads the file of source through the cache of descriptors.
func (r *Resources) readFile(source *run, buffer []byte, offset int64) error {
	if file, found := r.files.Get(source); found {
		// An eviction may close the file at any time.
		if _, err := file.ReadAt(buffer, offset); !errors.Is(err, fs.ErrClosed) {
			return err
		}
	}
	file, err := source.fs.Open(source.path)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(buffer, offset)
	if isCached, _ := r.files.ContainsOrAdd(source, file); isCached {
		_ = file.Close()
	} else if source.isReleased.Load() {
		r.files.Remove(source)
	}
	return err
}

// ClearPages empties the cache of pages.
func (r *Resources) ClearPages() { r.pages.Purge() }

func (r *Resources) register(x *Index) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.indexes = append(slices.Clip(r.indexes), x)
	r.requestMaintenance(x)
}

func (r *Resources) requestMaintenance(x *Index) {
	if r.isRunning.Load() {
		for worker := range r.changedIndexes {
			r.changedIndexes[worker].Add(x)
		}
		r.workAdded.Broadcast()
	}
}

func (r *Resources) unregister(x *Index) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.indexes = slices.DeleteFunc(slices.Clone(r.indexes), func(other *Index) bool { return other == x })
}

func (r *Resources) listIndexes() []*Index {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.indexes
}

func (r *Resources) isFull(table *memtable) bool {
	return table.countEvents() >= r.options.MemtableEvents || table.countBytes() >= r.options.MemtableBytes/3
}

// enforceBudget freezes the largest memtable if the sum of all exceeds the budget.
func (r *Resources) enforceBudget() {
	if r.activeBytes.Load() <= r.options.MemtableBytes {
		return
	}
	if indexes := r.listIndexes(); len(indexes) > 0 {
		slices.MaxFunc(indexes, func(a, b *Index) int {
			return cmp.Compare(a.activeBytes.Load(), b.activeBytes.Load())
		}).freezeActiveMemtable()
	}
}

const (
	maintenanceWorkerCount = 3
	retryDelay             = 2 * time.Second
)

// Run maintains the open indexes until ctx is canceled, and then returns nil.
// It logs and retries failures, because the indexes stay correct without it.
func (r *Resources) Run(ctx context.Context) error {
	r.isRunning.Store(true)
	defer r.isRunning.Store(false)
	var workers sync.WaitGroup
	// One worker only flushes, so that long merges cannot hold up a writer.
	workers.Go(func() { r.runWorker(ctx, &r.changedIndexes[0], (*Index).flushIfIdle) })
	for worker := range maintenanceWorkerCount {
		workers.Go(func() { r.runWorker(ctx, &r.changedIndexes[1+worker], (*Index).Maintain) })
	}
	<-ctx.Done()
	r.isStopping.Store(true)
	defer r.isStopping.Store(false)
	workers.Wait()
	return nil
}

// runWorker calls step for the indexes in round-robin order, and sleeps while none has work.
// It skips an index for retryDelay after a failure.
func (r *Resources) runWorker(ctx context.Context, changed *notify.Queue[*Index], step func(*Index) (bool, error)) {
	changed.Add(r.listIndexes()...)
	var failed []*Index
	var retry <-chan time.Time
	for ctx.Err() == nil {
		// A step that works changes a list of spans, which queues its index again.
		workAdded := r.workAdded.Changed()
		for _, x := range changed.TakeAll() {
			if ctx.Err() != nil || x.closed.Load() || slices.Contains(failed, x) {
				continue
			}
			if _, err := step(x); err != nil && ctx.Err() == nil {
				r.failureLog.Do(func() { slog.Warn("index maintenance failed and will be retried", "error", err) })
				failed = append(failed, x)
				if retry == nil {
					retry = time.After(retryDelay)
				}
			}
		}
		select {
		case <-workAdded:
		case <-retry:
			changed.Add(failed...)
			failed, retry = nil, nil
		case <-ctx.Done():
		}
	}
}
