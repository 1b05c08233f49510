package storage

import (
	"cmp"
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/storage/index"
)

// ResourceOptions sizes Resources. A zero field selects its default.
type ResourceOptions struct {
	// CacheShare scales the default sizes of the caches and memtables. The default is 1.
	CacheShare float64
	// BlockCacheBytes bounds the cache of decoded blocks. The default is 32 MiB.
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
	indexes            *index.Resources
	readConcurrency    int
	readAheadSlots     *semaphore.Weighted
	segmentBytes       int64
	encodeInBackground bool
}

// NewResources returns Resources that allocate memory only as it is needed.
func NewResources(options ResourceOptions) *Resources {
	options.Index.CacheShare = cmp.Or(options.CacheShare, 1)
	return &Resources{
		blocks:             eventlog.NewCache(cmp.Or(options.BlockCacheBytes, int64(options.Index.CacheShare*(32<<20)))),
		indexes:            index.NewResources(options.Index),
		segmentBytes:       options.SegmentBytes,
		encodeInBackground: options.EncodeInBackground,
		readAheadSlots:     semaphore.NewWeighted(maxReadAheadCount),
		readConcurrency:    cmp.Or(options.ReadConcurrency, min(8, max(2, runtime.GOMAXPROCS(0)/2))),
	}
}

// ClearCaches drops the decoded blocks and index pages.
func (r *Resources) ClearCaches() {
	r.blocks.Clear()
	r.indexes.ClearPages()
}

// Run maintains the indexes of the open logs until ctx is canceled, and then
// returns nil. It retries after failures. The logs stay correct without it.
func (r *Resources) Run(ctx context.Context) error { return r.indexes.Run(ctx) }
