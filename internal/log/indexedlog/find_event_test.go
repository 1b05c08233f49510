package indexedlog

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// appendLargeEvents appends events that fill blocks of irregular lengths.
func (f *fixture) appendLargeEvents(count int) {
	f.events = f.events.extend(f.random, count)
	added := f.events[len(f.events)-count:]
	for eventIndex := range added {
		added[eventIndex].Data = bytes.Repeat([]byte{'1'}, drawItem(f.random, []int{10, 10, 10, 100_000}))
	}
	require.NoError(f.t, f.log.Append(added))
	f.syncLog()
}

func TestFindEventReadsOnlyTheBlockOfTheEvent(t *testing.T) {
	f := newFixture(t, 1, 50, disableBlockCache)
	f.appendLargeEvents(250)
	f.finishMaintenance()
	readCount := 0
	f.fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && strings.HasSuffix(path, ".seg") {
			readCount++
		}
		return nil
	})
	for _, event := range f.events {
		readCount = 0
		f.checkFindEvent(event)
		require.LessOrEqual(t, readCount, 2, "one read confirms the ID and one loads the event")
		for _, limit := range []api.Position{event.Position, event.Position - 1, 0} {
			readCount = 0
			_, found, err := f.log.FindEventUpTo(event.Stream, event.ID, limit)
			require.NoError(t, err)
			require.Equal(t, limit == event.Position, found)
		}
		require.Zero(t, readCount, "no block is within limit 0")
	}
}

func TestFlushIndexesIDsOfBlocksThatCannotBeLocated(t *testing.T) {
	f := newFixture(t, 2, 100, disableBlockCache, func(f *fixture) { f.resourceOptions.SegmentBytes = 1 })
	for range 5 {
		f.appendLargeEvents(20)
	}
	segmentPrefix := strings.TrimSuffix(eventlogtest.ListFiles(t, f.fs, ".seg")[0], ".seg")
	f.fs.SetHook(func(_ vfs.Operation, path string) error {
		if strings.HasPrefix(path, segmentPrefix) {
			return bincodec.ErrCorrupt
		}
		return nil
	})
	_, err := f.log.FindBlockEnd(api.Position(1))
	require.Error(t, err)
	f.finishMaintenance()
	require.Len(t, f.listIndexFiles(), 1)
	f.fs.SetHook(nil)
	f.checkAllEvents()
}
