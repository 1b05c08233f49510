package indexedlog

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

type unindexedSink struct{ *Log }

func (s unindexedSink) AppendBlock(raw []byte, verifyChain bool) error {
	return s.AppendUnindexed(raw, verifyChain)
}

func TestOnlyQueriesThatNeedTheIndexBuildIt(t *testing.T) {
	origin, mirror := newFixture(t, 40, 0), newFixture(t, 41, 300)
	origin.appendEvents(2700)
	mirror.events = origin.events
	copyBlocks(t, origin.log, 2700, unindexedSink{mirror.log})
	mirror.checkReadRange(RangeRequest{First: 1, Last: 2700, MaxEvents: 1000, MaxBytes: api.MaxPageBytes})
	mirror.truncateLog(2600)
	require.EqualValues(t, 2600, mirror.log.CountUnindexed())

	require.Equal(t, 512, mirror.log.IndexNextBlock())
	mirror.checkReadStream(origin.events[0].Stream, origin.events[:600])
	require.EqualValues(t, 1024, mirror.log.IndexEnd())
	mirror.checkReadRange(RangeRequest{First: 1, Last: 2600, MaxEvents: 1000, MaxBytes: api.MaxPageBytes, Filter: api.Filter{Types: []string{origin.events[2599].Type}}})
	require.Zero(t, mirror.log.CountUnindexed())

	copyBlocks(t, origin.log, 2700, unindexedSink{mirror.log})
	mirror.events = origin.events
	closedLog := mirror.log
	mirror.reopenLog()
	require.Zero(t, closedLog.CountUnindexed())
	mirror.checkAllEvents()
}

func TestQueriesRunConcurrentlyWithUnindexedAppendsAndAnIndexer(t *testing.T) {
	t.Parallel()
	origin, mirror := newFixture(t, 42, 0), newFixture(t, 43, 300)
	origin.appendEvents(9000)
	for last := 1500; last <= len(origin.events); last += 1500 {
		var tasks sync.WaitGroup
		for range 3 {
			reader := *mirror
			reader.random = rand.New(rand.NewPCG(mirror.random.Uint64(), 0))
			tasks.Go(func() { reader.checkQueries(3) })
			tasks.Go(func() { mirror.log.IndexNextBlock() })
		}
		copyBlocks(t, origin.log, api.Position(last), unindexedSink{mirror.log})
		mirror.events = origin.events
		mirror.truncateLog(last - mirror.random.IntN(700))
		tasks.Wait()
	}
	mirror.checkAllEvents()
}
