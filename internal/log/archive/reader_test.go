package archive

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// generateMixedEvents has streams that are in every block, streams that are in some, and short ones.
func generateMixedEvents(count int) []api.Event {
	random, events, versions := rand.New(rand.NewPCG(1, 2)), eventlogtest.GenerateSensorEvents(1, count), map[string]api.Version{}
	for index := range events {
		stream := fmt.Sprint("site/busy-", random.IntN(5))
		switch choice := random.IntN(100); {
		case choice == 0:
			stream = fmt.Sprint("site/rare-", random.IntN(10))
		case choice < 60:
			stream = fmt.Sprint("site/run-", index/5)
		}
		events[index].Stream, events[index].Version = stream, versions[stream]
		versions[stream]++
	}
	return events
}

func requireSameResult[Result any](t *testing.T, local, archived *indexedlog.Log, read func(*indexedlog.Log) (Result, error)) {
	t.Helper()
	expected, err := read(local)
	require.NoError(t, err)
	actual, err := read(archived)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func requireSameReads(t *testing.T, f *fixture, readCount int) {
	archived, err := f.newReader(8<<20, false).LoadLog(f.loadPoint())
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(3, 4))
	for range readCount {
		chosen, limit := f.events[random.IntN(len(f.events))], min(archived.End(), 1+api.Position(random.IntN(2*len(f.events))))
		request := api.ReadStreamRequest{Stream: chosen.Stream, From: &chosen.Version, Limit: 1 + random.IntN(100), Backward: random.IntN(2) == 0}
		if random.IntN(4) == 0 {
			request.Stream, request.From = fmt.Sprint("site/rare-", random.IntN(11)), new(api.Version(random.IntN(40)))
		}
		prefix := chosen.Stream[:5+random.IntN(6)]
		requireSameResult(t, f.log, archived, func(log *indexedlog.Log) (api.StreamPage, error) { return log.ReadStream(request, limit) })
		requireSameResult(t, f.log, archived, func(log *indexedlog.Log) ([]api.StreamInfo, error) {
			return log.ListStreams(prefix, request.Stream, 20, limit)
		})
		requireSameResult(t, f.log, archived, func(log *indexedlog.Log) ([]api.Event, error) {
			page, err := log.ReadRange(indexedlog.RangeRequest{First: chosen.Position, Last: limit, Filter: api.Filter{StreamPrefix: prefix}, MaxEvents: 10})
			return append([]api.Event{}, page.Events...), err
		})
	}
}

func TestArchivedReadsEqualLocalOnesAlsoWithoutStreamTables(t *testing.T) {
	t.Parallel()
	f := newFixture(t, generateMixedEvents(36_000))
	archived := f.archiveAndClean(f.newWriter(), f.log.End())
	require.Greater(t, len(f.listKeys(pageSuffix)), catalogFanout)
	requireSameReads(t, f, 200)

	require.NoError(t, f.store.Replace(t.Context(), archived.Catalog.tables[0].key, make([]byte, archived.Catalog.tables[0].bytes)))
	requireSameReads(t, f, 20)
	for writer, end := f.newWriter(), api.Position(0); end < archived.Catalog.End.Position; {
		rebuilt := f.archiveAndClean(writer, f.log.End()).Catalog.findTablesEnd()
		require.Greater(t, rebuilt, end)
		end = rebuilt
	}
	f.requireNoGarbage(f.log.End())
}

// countRequests returns the requests of a read that expects eventCount events.
func (f *fixture) countRequests(log *indexedlog.Log, request api.ReadStreamRequest, eventCount int) int {
	var requestCount atomic.Int64
	f.store.Intercept = func(_, _ string, run func() error) error {
		requestCount.Add(1)
		return run()
	}
	page, err := log.ReadStream(request, log.End())
	require.NoError(f.t, err)
	require.Len(f.t, page.Events, eventCount)
	return int(requestCount.Load())
}

func TestStreamReadsDoNotAskEverySegment(t *testing.T) {
	t.Parallel()
	f := newFixture(t, generateMixedEvents(30_000))
	archived := f.archiveAndClean(f.newWriter(), f.log.End())
	log, err := f.newReader(8<<20, false).LoadLog(archived)
	require.NoError(t, err)
	tableCount := len(archived.Catalog.tables)
	require.LessOrEqual(t, tableCount, 4)
	require.LessOrEqual(t, f.countRequests(log, api.ReadStreamRequest{Stream: "site/absent"}, 0), 2*tableCount)
	require.LessOrEqual(t, f.countRequests(log, api.ReadStreamRequest{Stream: "site/run-10", Limit: 1, Backward: true}, 1), 4)
	require.LessOrEqual(t, f.countRequests(log, api.ReadStreamRequest{Stream: "site/busy-1", From: new(api.Version(300)), Limit: 1}, 1), 10)
}

func TestPrefixSearchDoesNotAskEverySegment(t *testing.T) {
	t.Parallel()
	f := newFixture(t, generateMixedEvents(30_000))
	archived, bounds := f.archiveAndClean(f.newWriter(), f.log.End()), eventlog.Range{First: 1, Last: f.log.End()}
	segmentCount, requestCount := len(f.listKeys(pageSuffix)), 0
	f.store.Intercept = func(_, _ string, run func() error) error {
		requestCount++
		return run()
	}
	for _, prefix := range []string{"site/absent", "site/run-300", "site/run-590"} {
		log, err := f.newReader(8<<20, false).LoadLog(archived)
		require.NoError(t, err)
		requestCount = 0
		requireSameResult(t, f.log, log, func(log *indexedlog.Log) ([]api.Position, error) {
			return log.FindPrefixPositions(prefix, bounds, len(f.events), func(string) (bool, error) { return true, nil })
		})
		require.Less(t, requestCount, segmentCount/2, prefix)
	}
}

func TestReadersFinishWhenTheirWorkingSetExceedsTheCache(t *testing.T) {
	t.Parallel()
	const cacheBytes = 8 << 20
	f := newFixture(t, eventlogtest.GenerateBinaryEvents(1, 3000, 8<<10))
	f.segmentBytes = 3 << 20
	archived, reader := f.archiveAndClean(f.newWriter(), f.log.End()), f.newReader(cacheBytes, true)
	var readers sync.WaitGroup
	for readerIndex := range 8 {
		end, err := f.log.FindBlockBoundary(api.Position(300 * readerIndex))
		require.NoError(t, err)
		readers.Go(func() {
			remote := indexedlog.NewRemote(reader.OpenLog(archived))
			for end != archived.Catalog.End && !t.Failed() {
				blocks, err := remote.ReadBlocks(nil, eventlog.Range{First: end.Position + 1, Last: archived.Catalog.End.Position}, eventlog.MaxFetchBytes)
				assert.NoError(t, err)
				end, err = eventlog.VerifyBlocks(blocks, end)
				assert.NoError(t, err)
				reader.mutex.Lock()
				assert.LessOrEqual(t, reader.cachedBytes, int64(cacheBytes))
				reader.mutex.Unlock()
			}
		})
	}
	readers.Wait()
	require.NoError(t, reader.readAheadSlots.Acquire(t.Context(), cacheBytes/4/chunkBytes))
}

func generateCatalog(f *fixture, segmentCount int) (catalog Catalog) {
	const segmentEvents = 550_000
	var page []Entry
	for index := 1; index <= segmentCount; index++ {
		segment := Entry{Key: fmt.Sprintf("%s%s-site-01.0-%d.events", formatDirectory("hq", f.history), epoch{}.formatSegmentPrefix(uint64(index)), index)}
		segment.After, segment.End = catalog.End, event.Mark{Position: catalog.End.Position + segmentEvents}
		page, catalog = extendPage(page, segment), Catalog{End: segment.End, lastKey: segment.Key}
		// A search reads no other page.
		if index%catalogFanout == 0 || index == segmentCount {
			require.NoError(f.t, f.store.Create(f.t.Context(), segment.Key+pageSuffix, encodePage(page)))
		}
	}
	return catalog
}

func TestCatalogOfFiveYearsHasAConstantSizeAndShortSearches(t *testing.T) {
	t.Parallel()
	// One site at 750 events/s.
	const segmentCount = 215_000
	f, requestCount, maxRequestCount := newFixture(t, nil), 0, 0
	catalog := generateCatalog(f, segmentCount)
	require.Less(t, len(catalog.Append(nil)), 200)
	f.store.Intercept = func(_, _ string, run func() error) error {
		requestCount++
		return run()
	}
	for position := api.Position(1); position <= catalog.End.Position; position += catalog.End.Position / 499 {
		requestCount = 0
		segment, err := f.newReader(0, false).FindSegment(catalog, position)
		require.NoError(t, err)
		require.True(t, segment.After.Position < position && position <= segment.End.Position && segment.End.Position-segment.After.Position == catalog.End.Position/segmentCount)
		maxRequestCount = max(maxRequestCount, requestCount)
	}
	require.Equal(t, 3, maxRequestCount)
	t.Logf("the catalog has %d bytes", len(catalog.Append(nil)))
}

// BenchmarkLastEventOfAStream logs the requests of reads that start with an empty cache, each in another segment.
func BenchmarkLastEventOfAStream(b *testing.B) {
	const eventCount, runEvents = 5_000_000, 1000
	events := eventlogtest.GenerateSensorEvents(1, eventCount)
	versions := map[string]api.Version{}
	for index := range events {
		if index%runEvents == 0 {
			events[index].Stream = "site-01/build/run/" + events[index].ID
		}
		events[index].Version = versions[events[index].Stream]
		versions[events[index].Stream]++
	}
	f := newFixture(b, events)
	f.segmentBytes = 16 << 20
	start := time.Now()
	archived := f.archiveAndClean(f.newWriter(), f.log.End())
	uploadTime := time.Since(start)
	for b.Loop() {
		log, err := f.newReader(128<<20, true).LoadLog(archived)
		require.NoError(b, err)
		var counts []int
		for index := 0; index < int(archived.Catalog.End.Position); index += 600 * runEvents {
			counts = append(counts, f.countRequests(log, api.ReadStreamRequest{Stream: events[index].Stream, Limit: 1, Backward: true}, 1))
		}
		b.Log("requests:", counts, "tables:", archived.Catalog.tables)
	}
	b.ReportMetric(float64(uploadTime.Nanoseconds())/eventCount, "upload-ns/event")
}

func TestLostAndDamagedCatalogPagesAreRebuilt(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, (catalogFanout+4)*512)
	end := f.log.End() - 1024
	f.archiveAndClean(f.newWriter(), end)
	pages := map[string][]byte{}
	for index, key := range f.listKeys(pageSuffix) {
		var err error
		pages[key], err = f.store.Read(t.Context(), key)
		require.NoError(t, err)
		if index%2 == 0 {
			require.NoError(t, f.store.Delete(t.Context(), key))
		} else {
			require.NoError(t, f.store.Replace(t.Context(), key, pages[key][:index]))
		}
	}
	require.Greater(t, len(pages), catalogFanout)

	f.store.Intercept = func(operation, _ string, run func() error) error {
		if operation == "replace" {
			return errInjected
		}
		return run()
	}
	f.requireRestorable(end)
	require.Len(t, f.listKeys(pageSuffix), len(pages)/2)
	f.store.Intercept = nil
	f.archiveAndClean(f.newWriter(), f.log.End())
	f.requireRestorable(f.log.End())
	for key, expected := range pages {
		stored, err := f.store.Read(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, expected, stored)
	}
}

func TestDamagedCopyOfACatalogPageIsReportedAndReplaced(t *testing.T) {
	f := newSensorFixture(t, 2000)
	archived, reader := f.archiveAndClean(f.newWriter(), f.log.End()), f.newReader(0, false)
	segment, err := reader.FindSegment(archived.Catalog, 1)
	require.NoError(t, err)
	content, err := f.store.Read(t.Context(), segment.Key)
	require.NoError(t, err)
	require.NoError(t, f.store.Replace(t.Context(), segment.Key, content[:len(content)-1]))
	require.ErrorContains(t, reader.Verify(t.Context(), []Log{archived}, math.MaxInt, skipPacing), segment.Key)
	require.NoError(t, reader.VerifySegment(t.Context(), segment, f.log.EventLog(), true))
	f.requireRestorable(f.log.End())
}
