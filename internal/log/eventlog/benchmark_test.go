package eventlog_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

func BenchmarkSensorEvents(b *testing.B) {
	const blockCount, eventCount = 200, 200 * 512
	events := eventlogtest.GenerateSensorEvents(1, eventCount)
	source := eventlogtest.OpenDiskLog(b, events...)
	var blocks [][]byte
	exportEach(b, source, eventlog.Range{First: 1, Last: eventCount}, func(raw []byte) error {
		blocks = append(blocks, raw)
		return nil
	})
	runBenchmark := func(name string, resultCount int, processLog func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				processLog(b)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*resultCount), "ns/event")
			b.ReportMetric(float64(len(slices.Concat(blocks...)))/eventCount, "stored-B/event")
		})
	}
	runAppendBlock := func(name string, verifyChain bool) {
		runBenchmark(name, eventCount, func(b *testing.B) {
			sink := eventlogtest.OpenDiskLog(b)
			for _, raw := range blocks {
				require.NoError(b, sink.AppendBlock(raw, verifyChain))
			}
		})
	}
	runRead := func(name string, resultCount int, read func(api.Position) error) {
		runBenchmark(name, resultCount, func(b *testing.B) {
			for position := api.Position(1); position <= eventCount; position += eventCount / blockCount {
				require.NoError(b, read(position))
			}
		})
	}
	runBenchmark("Append", eventCount, func(b *testing.B) { eventlogtest.OpenDiskLog(b, events...) })
	runAppendBlock("AppendBlock", false)
	runAppendBlock("AppendVerifiedBlock", true)
	runRead("Replay", eventCount, func(position api.Position) error {
		block, err := source.ReadBlock(position, eventlog.AllColumns)
		for index := 0; err == nil && index < block.Len(); index++ {
			if len(block.Event(index).Data) == 0 {
				b.Fatalf("event %d after position %d has no data", index, position)
			}
		}
		return err
	})
	runRead("VisitHeaders", eventCount, func(position api.Position) error {
		return source.VisitBlock(position, eventlog.Headers, func(*eventlog.Block) {})
	})
	runRead("ReadOnePerBlock", blockCount, func(position api.Position) error {
		_, err := source.ReadSparse([]api.Position{position + 100}, make([]api.Event, 1))
		return err
	})
}
