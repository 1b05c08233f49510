package index

import (
	"flag"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

var filterMiB = flag.Int64("filter-mib", 512, "filter budget in BenchmarkIDs")

const onlyStream = "site-01/sensor"

func hashPosition(position api.Position) uint64 {
	return xxh3.HashStringSeed("00000000-0000-0000-0000-000000000000", uint64(position))
}

// appendIDs indexes count more events of onlyStream, with the IDs of hashPosition.
func appendIDs(x *Index, count int) {
	var entries [maxBatchEntries]Entry
	for ; count > 0; count -= len(entries) {
		for entryIndex := range entries {
			position := x.End() + 1 + api.Position(entryIndex)
			entries[entryIndex] = Entry{Stream: onlyStream, Type: "T", Head: Head{Version: api.Version(position - 1)}, IDHash: hashPosition(position)}
		}
		x.Append(entries[:min(count, len(entries))])
	}
	x.SetStable(x.End())
}

// repeatStep calls step until it has no work, and returns the elapsed time.
func repeatStep(t require.TestingT, step func() (bool, error)) time.Duration {
	for start := time.Now(); ; {
		worked, err := step()
		require.NoError(t, err)
		if !worked {
			return time.Since(start)
		}
	}
}

// BenchmarkIDs measures the ID index alone, on one goroutine, with the event count
// as in -benchtime 1000000000x. Cold lookups need TMPDIR on a disk.
func BenchmarkIDs(b *testing.B) {
	directory, source := b.TempDir(), &countingSource{}
	options := Options{Resources: NewResources(ResourceOptions{FilterBytes: *filterMiB << 20}), IndexIDs: true}
	x, err := Open(&vfs.OS{}, directory, source, options)
	require.NoError(b, err)
	var flushTime, mergeTime time.Duration
	for ; int(source.end) < b.N; source.end = x.End() {
		appendIDs(x, options.Resources.options.MemtableEvents)
		flushTime += repeatStep(b, x.flushIfIdle)
		mergeTime += repeatStep(b, x.mergeIfIdle)
	}
	x.Close()
	start := time.Now()
	x, err = Open(&vfs.OS{}, directory, source, options)
	require.NoError(b, err)
	defer x.Close()
	b.ReportMetric(time.Since(start).Seconds()*1e3, "open-ms")
	b.ReportMetric(float64(flushTime)/float64(source.end), "flush-ns/event")
	b.ReportMetric(float64(mergeTime)/float64(source.end), "merge-ns/event")
	b.ReportMetric(measureMisses(b, x, 500_000), "warm-miss-ns")
	requireIDs(b, x, 1+source.end/100_000)
	var diskBytes, unfilteredCount int
	visitRuns(x.spans, func(r *run) {
		diskBytes += (r.countPages() + 1) * pageBytes
		if !r.idFilter.isResident() {
			unfilteredCount++
		}
		dropPageCache(b, r.path)
	})
	b.ReportMetric(measureMisses(b, x, 2000), "cold-miss-ns")
	b.ReportMetric(float64(diskBytes)/float64(source.end), "disk-B/event")
	b.ReportMetric(float64(len(x.spans)), "runs")
	b.ReportMetric(float64(unfilteredCount), "unfiltered-runs")
	_, peakBytes := readUsage(b)
	b.ReportMetric(peakBytes/(1<<20), "peak-MiB")
}

func dropPageCache(b *testing.B, path string) {
	file, err := os.Open(path)
	require.NoError(b, err)
	defer file.Close()
	require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// measureMisses looks up about count absent IDs as an append does, and returns the nanoseconds for each.
func measureMisses(b *testing.B, x *Index, count int) float64 {
	var lookups [MaxLookupCount]Lookup
	batchCount, start := count/len(lookups), time.Now()
	for range batchCount {
		for lookupIndex := range lookups {
			lookups[lookupIndex] = NewLookup(onlyStream, rand.Uint64())
		}
		x.LookUp(lookups[:])
		for _, lookup := range &lookups {
			if lookup.IsIDAbsent {
				continue
			}
			if _, err := x.FindID(lookup.IDHash); err != nil {
				b.Fatal(err)
			}
		}
	}
	return float64(time.Since(start)) / float64(batchCount*len(lookups))
}

func BenchmarkHashID(b *testing.B) {
	key := IDKey{1}
	for name, hashID := range map[string]func(stream, id string) uint64{"public": HashID, "keyed": key.HashID} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				hashID("site-01/sensor/77614", "0194f3a2-7c1e-7b6a-9d42-5e8f0c3b1a77")
			}
		})
	}
}
