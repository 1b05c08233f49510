package archive

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/objectstore"
)

// fleetFixture archives logCount logs. Each has the events of the fixture, and is one event behind the previous one.
type fleetFixture struct {
	*fixture
	writer        *Writer
	logCount      int
	allowsBundles bool
}

func newFleetFixture(t testing.TB, logCount, eventCount int, segmentBytes int64) *fleetFixture {
	f := &fleetFixture{fixture: newSensorFixture(t, eventCount), logCount: logCount, allowsBundles: true}
	f.segmentBytes = segmentBytes
	config := f.newWriter().config
	config.Concurrency, config.LogConcurrency = 3, 16
	f.writer = NewWriter(config)
	return f
}

func (f *fleetFixture) archiveFleet(end api.Position) []Log {
	snapshot := f.buildSnapshot(end)
	snapshot.AllowsBundles, snapshot.Sources = f.allowsBundles, nil
	for index := range f.logCount {
		source := f.buildSnapshot(end - api.Position(index)).Sources[0]
		source.Name = fmt.Sprintf("site-%d.0", index)
		snapshot.Sources = append(snapshot.Sources, source)
	}
	logs, err := f.writer.Archive(f.t.Context(), snapshot)
	require.NoError(f.t, err)
	return logs
}

func (f *fleetFixture) requireFleetRestorable(end api.Position) {
	reader := f.newReader(1<<20, true)
	point, err := reader.LoadPoint(f.t.Context(), "hq", f.history)
	require.NoError(f.t, err)
	require.Len(f.t, point.Logs, f.logCount)
	require.NoError(f.t, reader.Verify(f.t.Context(), point.Logs, math.MaxInt, skipPacing))
	for index, log := range point.Logs {
		loaded, err := reader.LoadLog(log)
		require.NoError(f.t, err)
		eventlogtest.RequireEvents(f.t, loaded.EventLog(), f.events[:int(end)-index])
	}
}

func TestBundledPiecesAreRestorableAndDeletedWithTheirLastUse(t *testing.T) {
	t.Parallel()
	f := newFleetFixture(t, 6, 6000, 100<<10)
	for end := api.Position(500); end <= 6000; end += 500 {
		// The first rounds are those of a realm of format version 2.
		f.allowsBundles = end > 1000
		logs := f.archiveFleet(end)
		require.NoError(t, f.writer.Clean(t.Context()))
		require.NoError(t, f.writer.Clean(t.Context()))
		expectedKeys := map[string]bool{}
		for _, log := range logs {
			require.Equal(t, f.allowsBundles, hasBundledPiece(log))
			for _, piece := range log.pieces {
				expectedKeys[piece.Key] = true
			}
		}
		var pieceKeys []string
		for _, key := range f.listKeys(temporaryDirectory) {
			if strings.HasSuffix(key, ".events") {
				pieceKeys = append(pieceKeys, key)
			}
		}
		require.Len(t, pieceKeys, len(expectedKeys))
		f.requireFleetRestorable(end)
	}
}

func TestLostBundleIsUploadedAgainForAllItsLogs(t *testing.T) {
	t.Parallel()
	f := newFleetFixture(t, 5, 1200, 1<<20)
	f.archiveFleet(1100)
	f.archiveFleet(1200)
	keys := f.listKeys(".bundle")
	require.Len(t, keys, 2)
	require.NoError(t, f.store.Delete(t.Context(), keys[0]))
	require.NoError(t, f.writer.Clean(t.Context()))
	f.archiveFleet(1200)
	f.requireFleetRestorable(1200)
}

// deletionCounter counts one request for each call of Delete, as a bucket does.
type deletionCounter struct {
	objectstore.Store
	requestCount *atomic.Int64
}

func (c deletionCounter) Delete(ctx context.Context, keys ...string) error {
	c.requestCount.Add(1)
	return c.Store.Delete(ctx, keys...)
}

// BenchmarkRequestsOfAFleet archives the minutes in which 100 sites at 50 events/s each fill one segment.
func BenchmarkRequestsOfAFleet(b *testing.B) {
	const logCount, roundCount, roundEvents = 100, 140, 3000
	for _, allowsBundles := range []bool{false, true} {
		b.Run(fmt.Sprintf("bundles=%t", allowsBundles), func(b *testing.B) {
			var requestCount, uploadedBytes atomic.Int64
			for b.Loop() {
				f := newFleetFixture(b, logCount, roundCount*roundEvents, 12<<20)
				f.allowsBundles = allowsBundles
				f.writer.config.Pace = func(_ context.Context, byteCount int) error {
					uploadedBytes.Add(int64(byteCount))
					return nil
				}
				f.writer.store.objects = deletionCounter{f.store, &requestCount}
				f.store.Intercept = func(operation, _ string, run func() error) error {
					if operation != "delete" {
						requestCount.Add(1)
					}
					return run()
				}
				for round := 1; round <= roundCount; round++ {
					f.archiveFleet(api.Position(round * roundEvents))
					if round%10 == 0 {
						require.NoError(b, f.writer.Clean(b.Context()))
					}
				}
			}
			logDays := float64(b.N) * logCount * roundCount / (24 * 60)
			b.ReportMetric(float64(requestCount.Load())/logDays, "requests/site/day")
			b.ReportMetric(float64(uploadedBytes.Load())/float64(b.N*logCount*roundCount*roundEvents), "copied-bytes/event")
		})
	}
}
