package indexedlog

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

// ResourceOptions sizes Resources. A zero field selects its default.
type ResourceOptions struct {
	// Memory has the default sizes of the caches and memtables. Its own default is the budget of the process.
	Memory memory.Budget
	// BlockCacheBytes bounds the cache of decoded blocks.
	BlockCacheBytes int64
	// SegmentBytes is as in eventlog.Options.
	SegmentBytes int64
	// ReadConcurrency bounds the goroutines that decode blocks for one read. With
	// 1, as a simulation needs, none is started. The default is half of the
	// cores, from 2 to 8.
	ReadConcurrency int
	// EncodeInBackground is as in eventlog.Options.
	EncodeInBackground bool
	Index              index.ResourceOptions
}

// Resources is what all logs of a node share.
type Resources struct {
	blocks             *eventlog.Cache
	checkpointPages    *checkpoint.PageCache
	indexes            *index.Resources
	readConcurrency    int
	readAheadSlots     *semaphore.Weighted
	segmentBytes       int64
	segmentLimit       atomic.Int64
	encodeInBackground bool
}

// NewResources returns Resources that allocate memory only as it is needed.
func NewResources(options ResourceOptions) *Resources {
	options.Index.Memory = cmp.Or(options.Memory, memory.ComputeBudget(false))
	return &Resources{
		blocks:             eventlog.NewCache(cmp.Or(options.BlockCacheBytes, options.Index.Memory[memory.BlockCache])),
		checkpointPages:    checkpoint.NewPageCache(options.Index.Memory[memory.CheckpointPageCache]),
		indexes:            index.NewResources(options.Index),
		segmentBytes:       options.SegmentBytes,
		encodeInBackground: options.EncodeInBackground,
		readAheadSlots:     semaphore.NewWeighted(maxReadAheadCount),
		readConcurrency:    cmp.Or(options.ReadConcurrency, min(8, max(2, runtime.GOMAXPROCS(0)/2))),
	}
}

// SegmentBytes returns ResourceOptions.SegmentBytes.
func (r *Resources) SegmentBytes() int64 { return r.segmentBytes }

// SegmentLimit returns the eventlog.Options.SegmentLimit of all logs.
func (r *Resources) SegmentLimit() *atomic.Int64 { return &r.segmentLimit }

// OpenCheckpoint is checkpoint.Open with the shared cache of pages.
func (r *Resources) OpenCheckpoint(log *eventlog.Log, root checkpoint.Root) *checkpoint.Checkpoint {
	return checkpoint.Open(log, root, r.checkpointPages)
}

// ClearCaches drops the decoded blocks and pages.
func (r *Resources) ClearCaches() {
	r.blocks.Clear()
	r.checkpointPages.Clear()
	r.indexes.ClearPages()
}

// Run maintains the indexes of the open logs until ctx is canceled, and then
// returns nil. It retries after failures. The logs stay correct without it.
func (r *Resources) Run(ctx context.Context) error { return r.indexes.Run(ctx) }
