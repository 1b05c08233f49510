package indexedlog

import (
	"context"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// countReads returns the reads of index files and of the event log during action.
func (f *fixture) countReads(action func()) (indexReadCount, logReadCount int) {
	var indexReads, logReads atomic.Int64
	f.fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && strings.HasPrefix(path, indexPath) {
			indexReads.Add(1)
		} else if operation == vfs.OperationRead {
			logReads.Add(1)
		}
		return nil
	})
	defer f.fs.SetHook(nil)
	action()
	return int(indexReads.Load()), int(logReads.Load())
}

// appendToStreams appends count events to an empty log, each to the stream that selectStream returns.
func (f *fixture) appendToStreams(count int, selectStream func(eventIndex int) string) {
	versions := map[string]api.Version{}
	for eventIndex := range count {
		stream := selectStream(eventIndex)
		f.events = append(f.events, api.Event{
			NewEvent: api.NewEvent{ID: fmt.Sprint(eventIndex), Type: stream[:3]},
			Stream:   stream, Version: versions[stream], Position: api.Position(eventIndex + 1), Time: startTime,
		})
		versions[stream]++
	}
	require.NoError(f.t, f.log.Append(f.events))
	f.finishMaintenance()
}

func TestAppendBlockIndexesBlocksAndFragments(t *testing.T) {
	t.Parallel()
	origin := newFixture(t, 20, 0)
	origin.appendEvents(2700)
	mirror := newFixture(t, 21, 300)
	for _, last := range []int{10, 700, 701, 2048, 2700} {
		copyBlocks(t, origin.log, api.Position(last), mirror.log)
		mirror.events = origin.events[:last]
		mirror.checkQueries(10)
	}
	mirror.checkAllEvents()
}

func TestEventsAppendedToEventLogDirectlyAreIndexed(t *testing.T) {
	f := newFixture(t, 22, 30)
	f.events = f.events.extend(f.random, 100)
	require.NoError(t, f.log.EventLog().Append(f.events))
	f.checkAllEvents()
}

func TestOpenTruncates(t *testing.T) {
	f := newFlushedFixture(t, 23, 20)
	f.options.TruncateAfter = new(api.Position(50))
	f.reopenLog()
	f.events = f.events[:50]
	f.appendEvents(100)
	f.checkAllEvents()
}

func TestFilterReadsOnlyBlocksWithMatches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 24, 10_000, disableBlockCache)
	f.appendToStreams(45_000, func(eventIndex int) string {
		if eventIndex%11_000 == 5 {
			return fmt.Sprint("r/rare-", eventIndex)
		}
		return "r/hot"
	})
	for _, filter := range []api.Filter{{StreamPrefix: "r/rare"}, {Types: []string{"r/r"}}, {StreamPrefix: "r/", Types: []string{"r/r"}}} {
		for _, backward := range []bool{false, true} {
			_, logReadCount := f.countReads(func() {
				f.checkReadRange(RangeRequest{First: 1, Last: f.log.End(), Backward: backward, Filter: filter, MaxEvents: 100, MaxBytes: 1})
			})
			require.Equal(t, 5, logReadCount, "%+v", filter)
		}
	}
	indexReadCount, _ := f.countReads(func() {
		page, err := f.log.ReadStream(api.ReadStreamRequest{Stream: "r/hot", From: new(api.Version(20_000)), Limit: 10}, f.log.End())
		require.NoError(t, err)
		require.Len(t, page.Events, 10)
	})
	require.LessOrEqual(t, indexReadCount, 2, "a hot stream's posting list is not read from its start")
}

func TestRangeWithPrefixesHasTheUnionOfTheirStreamsInOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 27, 10_000)
	f.appendToStreams(30_000, func(eventIndex int) string {
		if eventIndex%7_000 == 5 {
			return "r/rare"
		}
		return []string{"r/hot", "r/other", fmt.Sprint("r/cold-", eventIndex)}[eventIndex%3]
	})
	for _, prefixes := range [][]string{{"r/hot", "r/rare"}, {"r/absent", "r/rare"}, {"r/rare", "r/cold", "r/hot"}} {
		for _, types := range [][]string{nil, {"r/r", "r/c", "r/o"}} {
			for _, backward := range []bool{false, true} {
				f.checkReadRange(RangeRequest{
					First: 3, Last: f.log.End() - 2, Backward: backward, Filter: api.Filter{StreamPrefix: "r/", Types: types},
					Prefixes: prefixes, MaxEvents: 700, MaxBytes: api.MaxPageBytes,
				})
			}
		}
	}
}

func TestBroadPrefixSkipsHistoryWithoutMatches(t *testing.T) {
	t.Parallel()
	const eventCount = 60_000
	f := newFixture(t, 25, eventCount, disableBlockCache, disableIDs)
	f.appendToStreams(eventCount, func(eventIndex int) string {
		if eventIndex < 3000 || eventIndex >= eventCount-3000 {
			return fmt.Sprint("r/cold-", eventIndex)
		}
		return "r/hot"
	})
	for _, types := range [][]string{nil, {"r/c"}, {"r/h"}} {
		for _, backward := range []bool{false, true} {
			_, logReadCount := f.countReads(func() {
				filter := api.Filter{StreamPrefix: "r/cold", Types: types}
				f.checkReadRange(RangeRequest{First: 1, Last: eventCount, Backward: backward, Filter: filter, MaxEvents: 10_000, MaxBytes: 1})
			})
			require.Less(t, logReadCount, 40, "the log has 117 blocks, of which 12 have the prefix")
		}
	}
}

func TestPagesOfLargeEventsAreCutWithoutReadingThemAll(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 26, 0, disableBlockCache)
	f.events = eventlogtest.GenerateBinaryEvents(1, 20, api.MaxEventBytes)
	for eventIndex := range f.events {
		f.events[eventIndex].Stream, f.events[eventIndex].Version = "r/large", api.Version(eventIndex)
	}
	require.NoError(t, f.log.Append(f.events))
	_, logReadCount := f.countReads(func() {
		page, err := f.log.ReadStream(api.ReadStreamRequest{Stream: "r/large"}, f.log.End())
		require.NoError(t, err)
		f.requireEvents(f.events[:8], page.Events, nil)
	})
	require.Equal(t, 8, logReadCount)
}

func TestOpenReadsOnlyEventsAfterLastRun(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, 27, 2048, disableBlockCache)
	_, eventLogReadCount := f.countReads(func() { eventlogtest.OpenLog(t, f.fs) })
	_, logReadCount := f.countReads(f.reopenLog)
	require.Equal(t, 4, logReadCount-eventLogReadCount, "one block for each of two runs, and two for the memtable")
}

func TestLogsShareMemtableBudget(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 28, 0, disableIDs, func(f *fixture) { f.resourceOptions.Index.MemtableBytes = 400_000 })
	f.appendEvents(1000)
	worked, err := f.log.Maintain()
	require.NoError(t, err)
	require.False(t, worked)
	for range 20 {
		other, err := Open(vfs.NewMemory(), logDirectory, f.options)
		require.NoError(t, err)
		require.NoError(t, other.Append(f.events[:400]))
	}
	f.finishMaintenance()
	require.Len(t, f.listIndexFiles(), 1, "the largest memtable is flushed although its log is idle")
	f.checkReadStream("r/hot", f.events)
}

func TestRunRetriesUntilDiskHasSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 29, 20)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { assert.NoError(t, f.options.Resources.Run(ctx)) }()
		isFull := f.failIndexWrites()
		f.appendEvents(90)
		synctest.Wait()
		require.Empty(t, f.listIndexFiles())

		isFull.Store(false)
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Len(t, f.listIndexFiles(), 4, "runs above the stable position are not merged")
		f.log.SetStable(f.log.End())
		synctest.Wait()
		require.Len(t, f.listIndexFiles(), 1)
	})
}

func TestLookupsFailWithoutIDsAndAfterClose(t *testing.T) {
	f := newFlushedFixture(t, 30, 10, disableIDs)
	_, _, err := f.log.FindEvent("r/hot", "id-0")
	require.ErrorContains(t, err, "IndexIDs")
	require.NoError(t, f.log.Close())
	_, err = f.log.Head("r/hot", f.log.End())
	require.ErrorIs(t, err, fs.ErrClosed)

	f.options.IndexIDs = true
	f.openLog()
	f.checkAllEvents()
}

// runDuringIndexRead calls action once, in the middle of the next read of an index file.
func (f *fixture) runDuringIndexRead(action func()) {
	f.fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && strings.HasPrefix(path, indexPath) {
			f.fs.SetHook(nil)
			action()
		}
		return nil
	})
}

func TestSlowReaderSurvivesMergeAndCachesNoStaleHead(t *testing.T) {
	// The second count is enough for a merge that deletes the run being read.
	for _, appendCount := range []int{15, 100} {
		f := newFixture(t, 31, 10)
		f.appendToStreams(10, func(int) string { return "r/hot" })
		f.reopenLog()
		f.runDuringIndexRead(func() {
			f.appendEvents(appendCount)
			f.finishMaintenance()
		})
		head, err := f.log.Head("r/hot", 10)
		require.NoError(t, err)
		require.Equal(t, Head{Version: 9}, head)
		require.Greater(t, f.events.collectHeads()["r/hot"].Version, head.Version)
		f.checkAllEvents()
	}
}
