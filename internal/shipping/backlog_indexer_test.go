package shipping

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

type fakeIndexedLog struct{ unindexedCount atomic.Uint64 }

func (l *fakeIndexedLog) CountUnindexed() uint64 { return l.unindexedCount.Load() }

func (l *fakeIndexedLog) IndexNextBlock() int {
	eventCount := min(l.CountUnindexed(), 512)
	l.unindexedCount.Add(-eventCount)
	return int(eventCount)
}

func TestWritersIndexOnlyTheExcessAndTheIndexerFinishesAllLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		indexer, logs := newBacklogIndexer(), make([]fakeIndexedLog, 3)
		listCounts := func() []uint64 {
			return []uint64{logs[0].CountUnindexed(), logs[1].CountUnindexed(), logs[2].CountUnindexed()}
		}
		const backlog = maxUnindexedEvents / 8 * 3
		for index := range logs {
			logs[index].unindexedCount.Store(backlog)
			indexer.addLog(&logs[index])
			indexer.addLog(&logs[index])
		}
		require.Equal(t, []uint64{backlog, backlog, maxUnindexedEvents - 2*backlog}, listCounts())

		go indexer.run(t.Context())
		synctest.Wait()
		logs[1].unindexedCount.Add(1)
		indexer.addLog(&logs[1])
		synctest.Wait()
		require.Equal(t, []uint64{0, 0, 0}, listCounts())
	})
}
