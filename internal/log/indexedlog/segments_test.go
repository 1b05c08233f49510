package indexedlog

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

// listLocator has segments at fixed locations.
type listLocator struct {
	ranges  []eventlog.Range
	readers []SegmentReader
}

func (l *listLocator) End() api.Position { return l.ranges[len(l.ranges)-1].Last }

func (l *listLocator) Locate(position api.Position) (eventlog.Range, SegmentReader, error) {
	segmentIndex := slices.IndexFunc(l.ranges, func(positions eventlog.Range) bool { return position <= positions.Last })
	return l.ranges[segmentIndex], l.readers[segmentIndex], nil
}

// encodingReader passes index queries through their wire form, as a peer does.
type encodingReader struct{ *Log }

func (r encodingReader) QueryIndex(request index.Request) (index.Response, error) {
	reader := bincodec.NewReader(request.Append(nil))
	request = index.ReadRequest(reader)
	if reader.Finish() != nil {
		return index.Response{}, reader.Finish()
	}
	response, err := r.Log.QueryIndex(request)
	return index.ReadResponse(bincodec.NewReader(response.Append(nil))), err
}

func (f *fixture) findBoundary(position int) api.Position {
	boundary, err := f.log.FindBlockBoundary(api.Position(position))
	require.NoError(f.t, err)
	return boundary.Position
}

func (f *fixture) writeSegment(positions eventlog.Range, isPacked bool) ([]byte, SegmentInfo) {
	var file bytes.Buffer
	info, err := WriteSegment(&file, f.log.EventLog(), positions, SegmentOptions{HasIndex: true, IsPacked: isPacked})
	require.NoError(f.t, err)
	require.EqualValues(f.t, file.Len(), info.Bytes)
	return file.Bytes(), info
}

// newLocator divides the log of f into segments, of which about half are files.
func (f *fixture) newLocator() *listLocator {
	locator := &listLocator{}
	for first := api.Position(1); first <= f.log.End(); first = locator.End() + 1 {
		positions := eventlog.Range{First: first, Last: f.log.End()}
		if last := int(first) + 600 + f.random.IntN(1500); last < len(f.events) {
			positions.Last = f.findBoundary(last)
		}
		var reader SegmentReader = encodingReader{f.log}
		if f.random.IntN(2) == 0 {
			data, info := f.writeSegment(positions, len(locator.readers)%2 == 0)
			file, err := f.options.Resources.OpenSegment(bytes.NewReader(data), info)
			require.NoError(f.t, err)
			require.NoError(f.t, file.Verify())
			reader = file
		}
		locator.ranges, locator.readers = append(locator.ranges, positions), append(locator.readers, reader)
	}
	return locator
}

func TestSparseLogMatchesModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			origin := newFixture(t, seed, 700, disableIDs)
			origin.appendEvents(7000)
			origin.finishMaintenance()
			sparse := newFixture(t, seed, 900, disableIDs, func(f *fixture) {
				f.options.Locator, f.resourceOptions.SegmentBytes = origin.newLocator(), 1+int64(seed%2)*30_000
			})
			sparse.events = origin.events
			for range 40 {
				sparse.runSparseOperationWithCrash(origin)
				visible := origin.events[:drawItem(sparse.random, []int{len(origin.events), sparse.random.IntN(len(origin.events))})]
				sparse.checkReadStream(drawItem(sparse.random, origin.events).Stream, visible)
				sparse.checkListStreams(visible)
				sparse.checkReadRange(sparse.drawRangeRequest(len(visible)))
				sparse.checkExport(origin, api.Position(len(visible)))
				require.NoError(t, sparse.log.VerifyChain(t.Context()))
				require.Empty(t, sparse.log.Damaged())
			}
		})
	}
}

// runSparseOperationWithCrash sometimes continues from a power loss before one of the operation's file system calls.
func (f *fixture) runSparseOperationWithCrash(origin *fixture) {
	var crashed *vfs.Memory
	remainingCalls := f.random.IntN(50)
	f.fs.SetHook(func(vfs.Operation, string) error {
		remainingCalls--
		if remainingCalls == 0 {
			crashed = f.fs.Crash(f.random)
		}
		return nil
	})
	f.runSparseOperation(origin)
	f.fs.SetHook(nil)
	if crashed != nil {
		f.fs = crashed
		f.openLog()
	}
}

func (f *fixture) runSparseOperation(origin *fixture) {
	end, absent := f.log.End(), f.log.ListAbsent()
	later, earlier := min(origin.log.End(), end+1+api.Position(f.random.IntN(1500))), api.Position(f.random.IntN(int(end)+1))
	switch operation := f.random.IntN(9); {
	case operation == 0:
		mark, err := origin.log.MarkAt(later)
		require.NoError(f.t, err)
		require.NoError(f.t, f.log.StartAt(mark))
	case operation == 1:
		dropped := eventlog.Range{First: earlier + 1, Last: earlier + 2500}
		require.NoError(f.t, f.log.Drop(dropped))
		f.requireLocalOutside(append(slices.Clip(absent), dropped))
	case operation == 2 && len(absent) > 0:
		positions := drawItem(f.random, absent)
		positions.First = f.findBoundary(int(positions.First)-1+f.random.IntN(int(positions.Last-positions.First))) + 1
		filled, err := f.log.Fill(event.Mark{}, positions, nil)
		require.NoError(f.t, err)
		require.True(f.t, f.log.IsLocal(filled))
	case operation == 3 && f.log.HasLocalMark(earlier):
		require.NoError(f.t, f.log.Truncate(earlier))
	case operation == 4:
		f.reopenLog()
		require.Equal(f.t, end, f.log.End())
		require.True(f.t, slices.Equal(absent, f.log.ListAbsent()))
	case operation == 5:
		f.finishMaintenance()
	case operation == 6 && f.log.IsLocal(eventlog.Range{First: earlier + 1, Last: earlier + 1}):
		run, err := origin.log.ExportIndexRun(eventlog.Range{First: earlier + 1, Last: origin.log.End()}, 1<<20)
		require.NoError(f.t, err)
		if err := f.log.ImportIndexRun(run); err != nil {
			require.False(f.t, f.log.IsLocal(eventlog.Range{First: earlier + 1, Last: origin.log.End()}))
			require.ErrorContains(f.t, err, "at which the index run ends")
		}
	default:
		for f.log.End() < later {
			raw, _, err := origin.log.Export(nil, eventlog.Range{First: f.log.End() + 1, Last: later}, 1)
			require.NoError(f.t, err)
			require.NoError(f.t, f.log.AppendUnindexed(raw, true))
		}
	}
}

func (f *fixture) requireLocalOutside(ranges []eventlog.Range) {
	for position := api.Position(1); position <= f.log.End(); position++ {
		if !slices.ContainsFunc(ranges, func(excluded eventlog.Range) bool { return excluded.First <= position && position <= excluded.Last }) {
			require.True(f.t, f.log.IsLocal(eventlog.Range{First: position, Last: position}))
		}
	}
}

func (f *fixture) checkExport(origin *fixture, last api.Position) {
	for first := 1 + api.Position(f.random.IntN(int(last)+1)); first <= last; {
		raw, exportedEnd, err := f.log.Export(nil, eventlog.Range{First: first, Last: last}, 40_000)
		require.NoError(f.t, err)
		require.LessOrEqual(f.t, exportedEnd, last)
		header, err := eventlog.ParseHeader(raw)
		require.NoError(f.t, err)
		require.Equal(f.t, first, header.Range().First)
		require.True(f.t, origin.log.Contains(header.Previous) && origin.log.Contains(header.End) && f.log.Contains(header.End))
		first = exportedEnd + 1
	}
}

func TestDroppedRangeFailsWithoutLocatorAndSurvivesLostTailFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 500, func(f *fixture) { f.resourceOptions.SegmentBytes = 1 })
	for range 8 {
		f.appendEvents(usualBlockEvents)
	}
	f.finishMaintenance()
	usedBytes := f.fs.UsedBytes()
	require.NoError(t, f.log.Drop(eventlog.Range{First: 1, Last: 3500}))
	require.Less(t, f.fs.UsedBytes(), usedBytes*3/4)
	require.NoError(t, f.log.Close())
	require.NoError(t, f.fs.Remove(logDirectory+"/tail"))
	f.openLog()

	require.Equal(t, []eventlog.Range{{First: 1, Last: 3072}}, f.log.ListAbsent())
	_, err := f.log.ReadRange(RangeRequest{First: 3072, Last: 4000})
	require.ErrorIs(t, err, eventlog.ErrNotLocal)
	f.appendEvents(10)
	f.checkReadRange(RangeRequest{First: 3073, Last: f.log.End(), MaxEvents: 100, MaxBytes: 1 << 20})
	f.checkFindEvent(f.events[4000])
}

func TestBlocksBesideAnAbsentRangeAreRepaired(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, 2*usualBlockEvents, func(f *fixture) { f.resourceOptions.SegmentBytes = 1 })
	for range 3 {
		f.appendEvents(2 * usualBlockEvents)
	}
	f.finishMaintenance()
	intact := f.openCopy(f.fs.Copy())
	require.NoError(t, f.log.Drop(eventlog.Range{First: 1025, Last: 2048}))
	for _, first := range []int{1, 2049} {
		require.NoError(t, f.fs.Remove(fmt.Sprintf("%s/%020d.seg", logDirectory, first)))
	}
	f.reopenLog()

	for _, first := range []api.Position{1, 513, 2049, 2561} {
		raw, _, err := intact.log.Export(nil, eventlog.Range{First: first, Last: intact.log.End()}, 1)
		require.NoError(t, err)
		require.NoError(t, f.log.RepairBlock(raw))
	}
	require.Empty(t, f.log.Damaged())
}

type countingReader struct {
	io.ReaderAt
	readCount int
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.readCount++
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestSegmentFileServesLastEventInFourReadsAndDetectsDamage(t *testing.T) {
	t.Parallel()
	origin := newFixture(t, 1, 1<<19, disableIDs)
	origin.appendEvents(100_000)
	require.Less(t, checkSegmentFile(t, origin, true), checkSegmentFile(t, origin, false))
}

func checkSegmentFile(t *testing.T, origin *fixture, isPacked bool) (byteCount int) {
	data, info := origin.writeSegment(eventlog.Range{First: 1, Last: origin.log.End()}, isPacked)
	for range 10 {
		counter := &countingReader{ReaderAt: bytes.NewReader(data)}
		file, err := NewResources(ResourceOptions{}).OpenSegment(counter, info)
		require.NoError(t, err)
		empty := newFixture(t, 1, 1, func(f *fixture) {
			f.options.Locator = &listLocator{[]eventlog.Range{info.Range()}, []SegmentReader{file}}
		})
		page, err := empty.log.ReadStream(api.ReadStreamRequest{Stream: drawItem(origin.random, origin.events).Stream, Backward: true, Limit: 1}, info.End.Position)
		require.NoError(t, err)
		require.Len(t, page.Events, 1)
		require.LessOrEqual(t, counter.readCount, 4)
	}
	for _, offset := range []int{100, len(data) / 2, len(data) - 10_000, len(data) - 10, len(data) - 1} {
		damaged := slices.Clone(data)
		damaged[offset] ^= 1
		file, err := origin.options.Resources.OpenSegment(bytes.NewReader(damaged), info)
		if err == nil {
			err = file.Verify()
		}
		require.ErrorIs(t, err, bincodec.ErrCorrupt, "offset %d", offset)
	}
	return len(data)
}

// meteredReader counts what a log fetches.
type meteredReader struct {
	*Log
	requestCount, byteCount atomic.Int64
}

func (r *meteredReader) ReadBlocks(buffer []byte, positions eventlog.Range, maxBytes int) ([]byte, error) {
	blocks, err := r.Log.ReadBlocks(buffer, positions, maxBytes)
	r.requestCount.Add(1)
	r.byteCount.Add(int64(len(blocks) - len(buffer)))
	return blocks, err
}

func TestInterleavedReplaysOfRemoteLogsFetchEachBlockAboutOnce(t *testing.T) {
	t.Parallel()
	const logCount, eventCount = 10, 60_000
	origin := newFixture(t, 1, 1<<19, disableIDs)
	origin.appendEvents(eventCount)
	whole := eventlog.Range{First: 1, Last: eventCount}
	info, err := WriteSegment(io.Discard, origin.log.EventLog(), whole, SegmentOptions{})
	require.NoError(t, err)
	for _, maxBytes := range []int{20_000, api.MaxPageBytes} {
		peer, resources := &meteredReader{Log: origin.log}, NewResources(ResourceOptions{BlockCacheBytes: 1 << 20})
		logs := make([]*Log, logCount)
		for logIndex := range logs {
			logs[logIndex], err = Open(vfs.NewMemory(), logDirectory, Options{Resources: resources, Locator: &listLocator{[]eventlog.Range{whole}, []SegmentReader{peer}}})
			require.NoError(t, err)
		}
		var pageCount int64
		for page := (RangePage{Next: 1}); !page.Done; {
			request := RangeRequest{First: page.Next, Last: eventCount, MaxEvents: api.MaxPageEvents, MaxBytes: maxBytes}
			for _, log := range logs {
				page, err = log.ReadRange(request)
				require.NoError(t, err)
				pageCount++
			}
		}
		t.Logf("%d pages, %d requests, %.2f times the stored bytes", pageCount, peer.requestCount.Load(), float64(peer.byteCount.Load())/float64(logCount*info.Bytes))
		assert.LessOrEqual(t, peer.requestCount.Load(), 2*pageCount)
		assert.Less(t, peer.byteCount.Load(), 2*logCount*info.Bytes)
	}
}

// The archive ends its segments where an exported block ends.
func TestBlockInWhichTheLocalCopyEndsIsExportedWhole(t *testing.T) {
	t.Parallel()
	origin := newFixture(t, 1, 700, disableIDs)
	origin.appendEvents(3 * usualBlockEvents)
	sparse := newFixture(t, 1, 700, disableIDs, func(f *fixture) { f.options.Locator = origin.newLocator() })
	mark, err := origin.log.MarkAt(usualBlockEvents + 10)
	require.NoError(t, err)
	require.NoError(t, sparse.log.StartAt(mark))

	positions := eventlog.Range{First: usualBlockEvents + 1, Last: origin.log.End()}
	expected, _, err := origin.log.Export(nil, positions, 1)
	require.NoError(t, err)
	exported, last, err := sparse.log.Export(nil, positions, 1)
	require.NoError(t, err)
	require.EqualValues(t, 2*usualBlockEvents, last)
	require.Equal(t, expected, exported)
}
