package mergelog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// listSources returns the source of each event of order after cursor.
func listSources(t *testing.T, order *Order, cursor api.Cursor) []Source {
	sources := []Source{}
	require.NoError(t, order.VisitSpans(cursor, func(source Source, span Span) bool {
		require.LessOrEqual(t, span.CursorOf(span.First), cursor+1)
		for ; cursor < span.CursorOf(span.Last); cursor++ {
			sources = append(sources, source)
		}
		return true
	}))
	return sources
}

func TestOrdersOfAGrowingLogShareFramesAndEndAtTheirOwnTips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	log, tip, ownCount := buildLog(t, vfs.NewMemory(), 0, nil)
	reader := NewReader(log)
	var orders []*Order
	expected := []Source{}
	for range 2*recordsPerFrame + 10 {
		runs := []Run{{Source: Source(1 + random.IntN(5)), Count: 1 + random.Uint64N(3)}, {Source: 6, Count: 1}}
		var record api.Event
		record, tip = tip.Extend(ownCount, runs)
		require.NoError(t, log.Append([]api.Event{record}))
		own := Run{Source: OwnSource, Count: random.Uint64N(2)}
		for _, run := range append(runs, own) {
			for range run.Count {
				expected = append(expected, run.Source)
			}
		}
		ownCount += own.Count
		orders = append(orders, reader.NewOrder(tip, ownCount))
		for _, order := range []*Order{orders[len(orders)-1], orders[random.IntN(len(orders))]} {
			order.lastFrame = nil
			cursor := random.Uint64N(uint64(order.End()) + 1)
			require.Equal(t, expected[cursor:order.End()], listSources(t, order, api.Cursor(cursor)))
		}
	}
	require.Less(t, int(reader.loadCount.Load()), 10, "a new record extends the last frame")
}
