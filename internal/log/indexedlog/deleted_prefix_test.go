package indexedlog

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// prefixLocator has nothing beyond the local end of its log, and counts the requests.
type prefixLocator struct {
	Locator
	requestCount atomic.Int64
}

func (*prefixLocator) End() api.Position { return 0 }

func (l *prefixLocator) Locate(position api.Position) (eventlog.Range, SegmentReader, error) {
	l.requestCount.Add(1)
	return l.Locator.Locate(position)
}

func TestDeletedPrefixIsFetchedInWholeBlocks(t *testing.T) {
	t.Parallel()
	const blockCount = 4
	locator := &prefixLocator{}
	f := newFixture(t, 1, 500, disableIDs, func(f *fixture) { f.options.Locator, f.resourceOptions.SegmentBytes = locator, 1 })
	for range 2 * blockCount {
		f.appendEvents(usualBlockEvents)
	}
	f.finishMaintenance()
	deleted := eventlog.Range{First: 1, Last: blockCount * usualBlockEvents}
	locator.Locator = &listLocator{ranges: []eventlog.Range{deleted}, readers: []SegmentReader{f.openCopy(f.fs.Copy()).log}}
	require.NoError(t, f.log.Drop(deleted))
	f.checkReadRange(RangeRequest{First: 1, Last: deleted.Last, MaxEvents: api.MaxPageEvents, MaxBytes: api.MaxPageBytes})
	require.Positive(t, locator.requestCount.Load())
	require.LessOrEqual(t, locator.requestCount.Load(), int64(2*blockCount))
}
