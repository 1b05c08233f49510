package indexedlog

import (
	"flag"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

var benchmarkEventCount = flag.Int("events", 3_000_000, "count of events in BenchmarkLog")

// copyBlocks appends the events of source up to last to sink, as a mirror does.
func copyBlocks(t require.TestingT, source *Log, last api.Position, sink interface {
	End() api.Position
	AppendBlock(raw []byte, verifyChain bool) error
}) {
	var buffer []byte
	for sink.End() < last {
		var err error
		buffer, _, err = source.Export(buffer[:0], eventlog.Range{First: sink.End() + 1, Last: last}, 1)
		require.NoError(t, err)
		require.NoError(t, sink.AppendBlock(buffer, false))
	}
}

func reportEventRate(b *testing.B, eventCount int) {
	if eventCount > 0 {
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(eventCount), "ns/event")
	}
}

func BenchmarkLog(b *testing.B) {
	fs, directory := &vfs.OS{}, b.TempDir()
	options := Options{IndexIDs: true, Resources: NewResources(ResourceOptions{})}
	openLog := func(directory string, options Options) *Log {
		log, err := Open(fs, directory, options)
		require.NoError(b, err)
		return log
	}
	f := &fixture{t: b, log: openLog(directory, options)}
	for batch := range slices.Chunk(eventlogtest.GenerateSensorEvents(1, *benchmarkEventCount), 5000) {
		batch[0].Type = "Alarm"
		for eventIndex := 50; eventIndex < len(batch); eventIndex += 100 {
			batch[eventIndex].Type = "Calibrated"
		}
		require.NoError(b, f.log.Append(batch))
	}
	f.syncLog()
	f.finishMaintenance()
	measureReads(b, f.log)
	b.Run("mirror", func(b *testing.B) {
		for b.Loop() {
			mirror := &fixture{t: b, log: openLog(b.TempDir(), Options{})}
			copyBlocks(b, f.log, f.log.End(), mirror.log)
			mirror.finishMaintenance()
			require.NoError(b, mirror.log.Close())
		}
		reportEventRate(b, b.N**benchmarkEventCount)
	})
	b.Run("mirror_without_index", func(b *testing.B) {
		for b.Loop() {
			copyBlocks(b, f.log, f.log.End(), openLog(b.TempDir(), Options{}).EventLog())
		}
		reportEventRate(b, b.N**benchmarkEventCount)
	})
	for _, name := range []string{"open", "rebuild"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, f.log.Close())
				if name == "rebuild" {
					require.NoError(b, fs.Remove(filepath.Join(directory, IndexDirectory)))
				}
				f.log = openLog(directory, options)
			}
			reportEventRate(b, b.N**benchmarkEventCount)
		})
	}
	require.NoError(b, f.log.Close())
}

func measureReads(b *testing.B, log *Log) {
	random, end := rand.New(rand.NewPCG(1, 2)), log.End()
	measureRange := func(name string, request RangeRequest) {
		b.Run(name, func(b *testing.B) {
			eventCount := 0
			for b.Loop() {
				next := request
				next.Last = end
				if next.First == 0 {
					next.First = 1 + api.Position(random.IntN(int(end)/2))
				}
				page, err := log.ReadRange(next)
				require.NoError(b, err)
				eventCount += len(page.Events)
			}
			reportEventRate(b, eventCount)
		})
	}
	measureRange("range_unfiltered", RangeRequest{MaxEvents: api.MaxPageEvents})
	measureRange("range_realm_prefix", RangeRequest{MaxEvents: api.MaxPageEvents, Filter: api.Filter{StreamPrefix: "site-01/"}})
	measureRange("range_broad_prefix", RangeRequest{MaxEvents: api.MaxPageEvents, Filter: api.Filter{StreamPrefix: "site-01/sensor-00"}})
	measureRange("range_broad_sparse_prefix", RangeRequest{Filter: api.Filter{StreamPrefix: "site-01/sensor-04"}})
	measureRange("range_narrow_prefix", RangeRequest{Filter: api.Filter{StreamPrefix: "site-01/sensor-04000"}})
	measureRange("range_absent_prefix", RangeRequest{Filter: api.Filter{StreamPrefix: "site-01/build/"}})
	measureRange("range_one_percent_type", RangeRequest{MaxEvents: api.MaxPageEvents, Filter: api.Filter{Types: []string{"Calibrated"}}})
	measureRange("range_rare_type", RangeRequest{Filter: api.Filter{Types: []string{"Alarm"}}})
	measureRange("poll_prefix", RangeRequest{First: end - 9, Filter: api.Filter{StreamPrefix: "site-01/build/"}})
	b.Run("find_event", func(b *testing.B) {
		events := make([]api.Event, 2000)
		for eventIndex := range events {
			_, err := log.ReadSparse([]api.Position{1 + api.Position(random.IntN(int(end)/2))}, events[eventIndex:])
			require.NoError(b, err)
		}
		for b.Loop() {
			event := drawItem(random, events)
			_, found, err := log.FindEvent(event.Stream, event.ID)
			require.True(b, found, err)
		}
	})
	for _, sensor := range []string{"sensor-000000", "sensor-000200"} {
		b.Run("stream_"+sensor, func(b *testing.B) {
			eventCount, from := 0, api.Version(0)
			for b.Loop() {
				page, err := log.ReadStream(api.ReadStreamRequest{Stream: "site-01/" + sensor, From: new(from)}, end)
				require.NoError(b, err)
				eventCount, from = eventCount+len(page.Events), api.Version(random.IntN(int(page.LastVersion)))
			}
			reportEventRate(b, eventCount)
		})
	}
}
