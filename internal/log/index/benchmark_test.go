package index

import (
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/event/workload"
)

var mirrorCount = flag.Int("mirrors", 40, "count of indexes in BenchmarkMirrors")

// countingSource is a log without content, so that a benchmark measures the index alone.
type countingSource struct{ end, blockEvents api.Position }

func (s *countingSource) End() api.Position { return s.end }

func (*countingSource) MarkAt(position api.Position) (event.Mark, error) {
	return event.Mark{Position: position}, nil
}

func (s *countingSource) FindBlockEnd(position api.Position) (api.Position, error) {
	blockEvents := cmp.Or(s.blockEvents, 512)
	return (position + blockEvents - 1) / blockEvents * blockEvents, nil
}

func (*countingSource) VisitEntries(api.Position, func([]Entry)) error { return errNotIndexed }

const streamNameBytes = len("site-01/sensor-1000000")

// streamSequence is a cyclic sequence of stream names in one string, so that reading it causes no cache misses.
type streamSequence string

func generateStreams(length int, drawSensor func() uint64) streamSequence {
	names := allocateRegion[byte](length * streamNameBytes).items[:0]
	for range length {
		names = strconv.AppendUint(append(names, "site-01/sensor-"...), 1_000_000+drawSensor(), 10)
	}
	return streamSequence(unsafe.String(&names[0], len(names)))
}

func (s streamSequence) selectName(eventIndex int) string {
	return string(s[eventIndex*streamNameBytes%len(s):][:streamNameBytes])
}

func readUsage(b *testing.B) (cpuNanos, peakBytes float64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano() + usage.Stime.Nano()), float64(usage.Maxrss << 10)
}

// measureWithMaintenance runs write for b.N events and reports the cost including flushes and merges.
func measureWithMaintenance(b *testing.B, resources *Resources, write func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var background sync.WaitGroup
	background.Go(func() { _ = resources.Run(ctx) })
	startCPU, startBytes := readUsage(b)
	b.ResetTimer()
	write()
	b.StopTimer()
	cancel()
	background.Wait()
	cpuNanos, peakBytes := readUsage(b)
	var diskBytes, flushedCount, runCount int
	for _, x := range resources.listIndexes() {
		visitRuns(x.snapshotSpans(), func(r *run) {
			diskBytes, flushedCount, runCount = diskBytes+(r.countPages()+1)*pageBytes, flushedCount+r.countEvents(), runCount+1
		})
	}
	b.ReportMetric((cpuNanos-startCPU)/float64(b.N), "cpu-ns/event")
	b.ReportMetric((peakBytes-startBytes)/(1<<20), "peak-MiB")
	b.ReportMetric(float64(diskBytes)/float64(max(1, flushedCount)), "disk-B/event")
	b.ReportMetric(float64(runCount), "runs")
}

// BenchmarkApply evaluates and indexes appends to 2 million streams. Run one
// case at a time, with the event count as in -benchtime 100000000x.
func BenchmarkApply(b *testing.B) {
	const streamCount = 2_000_000
	random := rand.New(rand.NewPCG(1, 2))
	b.Run("zipf", func(b *testing.B) { measureApply(b, workload.NewSensorSelector(random, streamCount).Uint64) })
	b.Run("uniform", func(b *testing.B) { measureApply(b, func() uint64 { return random.Uint64N(streamCount) }) })
}

func measureApply(b *testing.B, drawSensor func() uint64) {
	streams, directory := generateStreams(min(b.N, 40_000_000), drawSensor), b.TempDir()
	options := Options{Resources: NewResources(ResourceOptions{}), IndexIDs: true}
	x, err := Open(&vfs.OS{}, directory, &countingSource{}, options)
	require.NoError(b, err)
	var slowest time.Duration
	measureWithMaintenance(b, options.Resources, func() {
		var entries [64]Entry
		for int(x.End()) < b.N {
			start := time.Now()
			for entryIndex := range entries {
				eventIndex := int(x.End()) + entryIndex
				stream := streams.selectName(eventIndex)
				hash := xxh3.HashStringSeed("00000000-0000-0000-0000-000000000000", hashName(stream)+uint64(eventIndex))
				head, headErr := x.Head(stream, x.End())
				if _, err := x.FindID(hash); err != nil || headErr != nil {
					b.Fatal(err, headErr)
				}
				entries[entryIndex] = Entry{Stream: stream, Type: workload.SensorEventType, Head: Head{Version: head.Version + 1}, IDHash: hash}
			}
			x.Append(entries[:])
			x.SetStable(x.End())
			slowest = max(slowest, time.Since(start))
		}
	})
	flushed := &countingSource{}
	visitRuns(x.snapshotSpans(), func(r *run) { flushed.end = r.last })
	x.Close()
	start := time.Now()
	x, err = Open(&vfs.OS{}, directory, flushed, options)
	require.NoError(b, err)
	b.ReportMetric(time.Since(start).Seconds()*1e3, "open-ms")
	b.ReportMetric(slowest.Seconds()*1e3, "slowest-batch-ms")
	x.Close()
}

// BenchmarkMirrors indexes blocks of events with 50,000 streams into many indexes in turn.
func BenchmarkMirrors(b *testing.B) {
	streams := generateStreams(min(b.N, 5_000_000), workload.NewSensorSelector(rand.New(rand.NewPCG(1, 2)), 50_000).Uint64)
	resources, directory := NewResources(ResourceOptions{}), b.TempDir()
	for mirrorIndex := range *mirrorCount {
		x, err := Open(&vfs.OS{}, filepath.Join(directory, strconv.Itoa(mirrorIndex)), &countingSource{}, Options{Resources: resources})
		require.NoError(b, err)
		defer x.Close()
	}
	measureWithMaintenance(b, resources, func() {
		var entries [512]Entry
		for blockIndex := range b.N / len(entries) {
			x := resources.listIndexes()[blockIndex%*mirrorCount]
			for entryIndex := range entries {
				eventIndex := int(x.End()) + entryIndex
				entries[entryIndex] = Entry{Stream: streams.selectName(eventIndex), Type: workload.SensorEventType, Head: Head{Version: api.Version(eventIndex)}}
			}
			x.Append(entries[:])
			x.SetStable(x.End())
		}
	})
}

// BenchmarkHotStream finds 1,000 positions from a random version of a stream with 100 million versions.
func BenchmarkHotStream(b *testing.B) {
	const versionCount, pageLength = 100_000_000, 1000
	x, err := Open(&vfs.OS{}, b.TempDir(), &countingSource{}, Options{Resources: NewResources(ResourceOptions{})})
	require.NoError(b, err)
	defer x.Close()
	var entries [101]Entry
	for batchIndex := range api.Version(versionCount / 100) {
		for offset := range api.Version(100) {
			entries[offset] = Entry{Stream: "site-01/hot", Type: "T", Head: Head{Version: 100*batchIndex + offset}}
		}
		entries[100] = Entry{Stream: "site-01/other", Type: "T", Head: Head{Version: batchIndex}}
		x.Append(entries[:])
		_, err := x.Maintain()
		require.NoError(b, err)
	}
	for b.Loop() {
		version := rand.N(api.Version(versionCount - pageLength))
		positions, err := x.ReadPositions("site-01/hot", version, pageLength, x.End())
		require.NoError(b, err)
		require.EqualValues(b, version+version/100+1, positions[0])
	}
}
