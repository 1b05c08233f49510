package indexedlog

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// A node deletes a surplus copy while clients read it, its repair fills it and its index is maintained.
func TestSparseLogMatchesModelDuringDeletionsAndFills(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			origin := newFixture(t, seed, 700, disableIDs)
			origin.appendEvents(7000)
			origin.finishMaintenance()
			sparse := newFixture(t, seed, 900, disableIDs, func(f *fixture) {
				f.options.Locator, f.resourceOptions.SegmentBytes = origin.newLocator(), 1+int64(seed%2)*30_000
			})
			sparse.events = origin.events

			var isDone atomic.Bool
			var loops sync.WaitGroup
			defer loops.Wait()
			defer isDone.Store(true)
			for loopIndex, runStep := range []func(*fixture){
				func(f *fixture) { f.checkReadStream(drawItem(f.random, f.events).Stream, f.events) },
				func(f *fixture) { f.checkListStreams(f.events) },
				func(f *fixture) { f.checkReadRange(f.drawRangeRequest(len(f.events))) },
				(*fixture).fillAndMaintain,
			} {
				own := *sparse
				own.random = rand.New(rand.NewPCG(seed, uint64(loopIndex)))
				loops.Go(func() {
					for !isDone.Load() {
						runStep(&own)
					}
				})
			}
			for range 60 {
				sparse.deleteOrExtend(origin)
			}
			isDone.Store(true)
			loops.Wait()
			sparse.reopenLog()
			require.NoError(t, sparse.log.VerifyChain(t.Context()))
			require.Empty(t, sparse.log.Damaged())
		})
	}
}

// fillAndMaintain ignores errors, because a concurrent deletion may refuse either step.
func (f *fixture) fillAndMaintain() {
	if absent := f.log.ListAbsent(); len(absent) > 0 {
		_, _ = f.log.Fill(event.Mark{}, drawItem(f.random, absent), nil)
	}
	_, _ = f.log.Maintain()
}

func (f *fixture) deleteOrExtend(origin *fixture) {
	end := f.log.End()
	later, earlier := min(origin.log.End(), end+1+api.Position(f.random.IntN(3000))), api.Position(f.random.IntN(int(end)+1))
	switch operation := f.random.IntN(6); {
	case operation == 0:
		mark, err := origin.log.MarkAt(later)
		require.NoError(f.t, err)
		require.NoError(f.t, f.log.StartAt(mark))
	case operation == 1:
		require.NoError(f.t, f.log.Drop(eventlog.Range{First: earlier + 1, Last: earlier + 2500}))
	case operation == 2 && f.log.HasLocalMark(earlier):
		require.NoError(f.t, f.log.Truncate(earlier))
	default:
		for f.log.End() < later {
			raw, _, err := origin.log.Export(nil, eventlog.Range{First: f.log.End() + 1, Last: later}, 1)
			require.NoError(f.t, err)
			require.NoError(f.t, f.log.AppendUnindexed(raw, true))
		}
	}
	require.Empty(f.t, f.log.Damaged())
}
