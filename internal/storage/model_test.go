package storage

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/storage/index"
)

func hashWithCollisions(stream, id string) uint64 { return index.HashID(stream, id) >> 62 << 62 }

func TestLogMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		memtableEvents := rapid.SampledFrom([]int{1, 7, 100, 1000}).Draw(t, "memtableEvents")
		f := newFixture(t, rapid.Uint64().Draw(t, "seed"), memtableEvents, func(f *fixture) {
			if rapid.Bool().Draw(t, "hasCollisions") {
				f.options.hashID = hashWithCollisions
			}
			if rapid.Bool().Draw(t, "hasSmallCaches") {
				options := &f.resourceOptions.Index
				options.HeadCacheBytes, options.PageCacheBytes, options.MaxOpenFiles, options.MemtableBytes = 1024, 8192, 2, 30_000
			}
		})
		drawPosition := func(t *rapid.T) int { return len(f.events) - rapid.IntRange(0, len(f.events)).Draw(t, "distance") }
		appendEvents := func(t *rapid.T) {
			f.appendEvents(1 + f.random.IntN(rapid.SampledFrom([]int{3, min(1200, 12*memtableEvents)}).Draw(t, "maxCount")))
		}
		t.Repeat(map[string]func(*rapid.T){
			"":       func(*rapid.T) { f.checkQueries(2) },
			"append": appendEvents,
			"appendAndMerge": func(t *rapid.T) {
				appendEvents(t)
				f.finishMaintenance()
			},
			"maintain": func(t *rapid.T) {
				f.log.SetStable(api.Position(drawPosition(t)))
				_, err := f.log.Maintain()
				require.NoError(t, err)
			},
			"truncate": func(t *rapid.T) { f.truncateLog(drawPosition(t)) },
			"reopen":   func(*rapid.T) { f.reopenLog() },
			"crash":    func(*rapid.T) { *f = *f.openCopy(f.fs.Crash(f.random)) },
		})
		require.NoError(t, f.log.Close())
	})
}

func TestLargeRunsMatchModel(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 6000)
	f.appendEvents(33_000)
	f.finishMaintenance()
	f.reopenLog()
	f.checkQueries(60)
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
