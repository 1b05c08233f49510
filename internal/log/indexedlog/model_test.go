package indexedlog

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/index"
)

func hashWithCollisions(stream, id string) uint64 { return index.HashID(stream, id) >> 62 << 62 }

var modelSeedCount = flag.Uint64("seeds", 16, "count of seeds in TestLogMatchesModel")

// This is not a fuzz target, because a seed takes up to a second of CPU time, and the
// fuzzing engine reports an input as failing after 10 s of elapsed time.
func TestLogMatchesModel(t *testing.T) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			checkRandomOperations(t, seed)
		})
	}
}

// checkRandomOperations selects the memtable size, hash collisions and tiny caches by the low bits of seed.
func checkRandomOperations(t *testing.T, seed uint64) {
	subject := newFixture(t, seed, []int{1, 7, 100, 1000}[seed&3], func(f *fixture) {
		if seed&4 != 0 {
			f.options.hashID = hashWithCollisions
		}
		if seed&8 != 0 {
			options := &f.resourceOptions.Index
			options.HeadCacheBytes, options.PageCacheBytes, options.MaxOpenFiles, options.MemtableBytes = 1024, 8192, 2, 30_000
			options.FilterBytes = 500
		}
	})
	for range 40 {
		subject.runRandomOperation()
		subject.checkQueries(2)
	}
	require.NoError(t, subject.log.Close())
}

func (f *fixture) runRandomOperation() {
	position := drawItem(f.random, []int{f.random.IntN(len(f.events) + 1), max(0, len(f.events)-f.random.IntN(4))})
	switch f.random.IntN(12) {
	case 0:
		f.truncateLog(position)
	case 1:
		f.reopenLog()
	case 2:
		*f = *f.openCopy(f.fs.Crash(f.random))
	case 3:
		f.log.SetStable(api.Position(position))
		_, err := f.log.Maintain()
		require.NoError(f.t, err)
	case 4, 5:
		f.finishMaintenance()
	case 6:
		f.syncLog()
	case 7:
		f.appendEvents(1 + f.random.IntN(3))
	default:
		f.appendEvents(1 + f.random.IntN(min(1200, 12*f.resourceOptions.Index.MemtableEvents)))
	}
}

func TestLargeRunsMatchModel(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 6000)
	f.appendEvents(33_000)
	f.finishMaintenance()
	f.reopenLog()
	f.checkQueries(30)
}

func TestReadersRunConcurrentlyWithWriterAndMaintenance(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 40, func(f *fixture) { f.resourceOptions.Index.MaxOpenFiles = 2 })
	events := model{}.extend(f.random, 6000)
	ctx, cancel := context.WithCancel(t.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { assert.NoError(t, f.options.Resources.Run(ctx)) })

	for round := range slices.Chunk(events, 200) {
		var readers sync.WaitGroup
		for range 3 {
			reader := *f
			reader.random = rand.New(rand.NewPCG(f.random.Uint64(), 0))
			readers.Go(func() {
				for range 3 {
					reader.events = events[:f.log.End()]
					reader.checkQueries(1)
					_, err := f.log.ScrubIndexes(16 << 10)
					assert.NoError(t, err)
				}
			})
		}
		for batch := range slices.Chunk(round, 3) {
			head, err := f.log.Head(batch[0].Stream, f.log.End())
			assert.NoError(t, err)
			assert.Equal(t, batch[0].Version-1, head.Version)
			assert.NoError(t, f.log.Append(batch))
			f.log.SetStable(f.log.End())
		}
		readers.Wait()
		end := f.log.End()
		after := end - api.Position(f.random.IntN(200))
		require.NoError(t, f.log.Truncate(after))
		require.NoError(t, f.log.Append(events[:after].extend(f.random, 100)[after:]))
		require.NoError(t, f.log.Truncate(after))
		require.NoError(t, f.log.Append(events[after:end]))
	}
	require.NoError(t, f.log.Close())
}
