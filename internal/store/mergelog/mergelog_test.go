package mergelog

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// buildLog writes recordCount records with the runs of nextRuns, which may also add own events.
func buildLog(t testing.TB, disk vfs.FS, recordCount int, nextRuns func(recordIndex int, ownCount *uint64) []Run) (log *eventlog.Log, tip Tip, ownCount uint64) {
	log, err := eventlog.Open(disk, "merge", eventlog.Options{})
	require.NoError(t, err)
	var records []api.Event
	for index := range recordCount {
		runs := nextRuns(index, &ownCount)
		var record api.Event
		record, tip = tip.Extend(ownCount, runs)
		records = append(records, record)
		if len(records) == 1000 || index == recordCount-1 {
			require.NoError(t, log.Append(records))
			records = records[:0]
		}
	}
	return log, tip, ownCount
}

func TestOrderTranslatesEveryCursor(t *testing.T) {
	for _, recordCount := range []int{0, 1, recordsPerFrame - 1, recordsPerFrame, recordsPerFrame + 1, 2 * recordsPerFrame, 1100} {
		random := rand.New(rand.NewPCG(uint64(recordCount), 0))
		// counts[c] is the state after cursor c, and sources[c] the source of the event at c+1.
		counts, sources := []Counts{nil}, []Source(nil)
		addEvents := func(run Run) {
			for range run.Count {
				counts, sources = append(counts, counts[len(sources)].clone().add(Run{Source: run.Source, Count: 1})), append(sources, run.Source)
			}
		}
		log, tip, ownCount := buildLog(t, vfs.NewMemory(), recordCount, func(recordIndex int, ownCount *uint64) (runs []Run) {
			own := Run{Source: OwnSource, Count: random.Uint64N(3)}
			addEvents(own)
			*ownCount += own.Count
			for range 1 + random.IntN(2) {
				runs = append(runs, Run{Source: Source(1 + random.IntN(2+recordIndex/100)), Count: 1 + random.Uint64N(3)})
				addEvents(runs[len(runs)-1])
			}
			return runs
		})
		addEvents(Run{Source: OwnSource, Count: 2})
		order := NewReader(log).NewOrder(tip, ownCount+2)
		require.EqualValues(t, len(sources), order.End())
		for _, cursor := range random.Perm(len(counts)) {
			actual, err := order.CountsAt(api.Cursor(cursor))
			require.NoError(t, err)
			require.Equal(t, counts[cursor].clone().add(Run{Source: 20}), actual.add(Run{Source: 20}))
			if cursor > 0 {
				ordinal := counts[cursor].Of(sources[cursor-1])
				span, err := order.FindSpan(sources[cursor-1], ordinal)
				require.NoError(t, err)
				require.EqualValues(t, cursor, span.CursorOf(ordinal))
			}
		}
	}
}

func TestFindingRareSourceReadsFewBlocks(t *testing.T) {
	const recordCount, rareIndex = 200_000, 123_456
	disk := vfs.NewMemory()
	log, tip, _ := buildLog(t, disk, recordCount, func(recordIndex int, _ *uint64) []Run {
		if recordIndex == rareIndex {
			return []Run{{Source: 2, Count: 1}}
		}
		return []Run{{Source: 1, Count: 1}}
	})
	var readCount atomic.Int64
	disk.SetHook(func(vfs.Operation, string) error {
		readCount.Add(1)
		return nil
	})
	span, err := NewReader(log).NewOrder(tip, 0).FindSpan(2, 1)
	require.NoError(t, err)
	require.EqualValues(t, rareIndex+1, span.CursorOf(1))
	require.Positive(t, readCount.Load())
	require.Less(t, readCount.Load(), int64(30), "the log has 390 blocks")
}

func FuzzFrame(f *testing.F) {
	first, tip := Tip{}.Extend(3, []Run{{Source: 1, Count: 5}})
	second, _ := tip.Extend(4, []Run{{Source: 2, Count: 1}})
	f.Add(first.Data, second.Data)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if decoded := new(frame); decoded.addRecord(first, true) == nil && decoded.addRecord(second, false) == nil {
			require.EqualValues(t, decoded.end.sum(), decoded.endCursor)
		}
	})
}

// BenchmarkSeek resolves random cursors in one day of watermarks: 20 records per second with 40 sources each.
func BenchmarkSeek(b *testing.B) {
	const recordCount = 20 * 86_400
	disk, random := vfs.NewMemory(), rand.New(rand.NewPCG(1, 0))
	log, tip, ownCount := buildLog(b, disk, recordCount, func(_ int, ownCount *uint64) (runs []Run) {
		*ownCount += 25 + random.Uint64N(25)
		for source := range Source(40) {
			runs = append(runs, Run{Source: source + 1, Count: 25 + random.Uint64N(25)})
		}
		return runs
	})
	order := NewReader(log).NewOrder(tip, ownCount)
	for b.Loop() {
		cursor := random.Uint64N(uint64(order.End()))
		counts, err := order.CountsAt(api.Cursor(cursor))
		require.NoError(b, err)
		require.Equal(b, cursor, counts.sum())
	}
	b.ReportMetric(float64(disk.UsedBytes())/recordCount, "B/record")
}
