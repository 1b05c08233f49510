package eventlog_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

func openBackgroundLog(t *testing.T) (*vfs.Memory, *eventlog.Log) {
	fs := vfs.NewMemory()
	log, err := eventlog.Open(fs, eventlogtest.Directory, eventlog.Options{SegmentBytes: 40 << 10, EncodeInBackground: true})
	require.NoError(t, err)
	return fs, log
}

// openPendingLog returns a log whose blocks are all pending, because its disk is full.
func openPendingLog(t *testing.T, events []api.Event) (*vfs.Memory, *eventlog.Log) {
	fs, log := openBackgroundLog(t)
	fs.SetCapacity(1)
	require.NoError(t, log.Append(events))
	return fs, log
}

func TestPendingBlocksAreReadLikeSealedOnes(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 1700)
	_, log := openPendingLog(t, events)
	reference, replica := eventlogtest.OpenLog(t, vfs.NewMemory(), events...), eventlogtest.OpenLog(t, vfs.NewMemory())
	eventlogtest.RequireEvents(t, log, events)
	for _, position := range []api.Position{0, 1, 511, 512, 513, 1024, 1536, 1537, 1700} {
		require.Equal(t, readMark(t, reference, position), readMark(t, log, position))
	}
	var sealedFlags []bool
	for _, last := range []api.Position{700, 1700} {
		exportEach(t, log, eventlog.Range{First: replica.End() + 1, Last: last}, func(raw []byte) error {
			header, err := eventlog.ParseHeader(raw)
			require.NoError(t, err)
			sealedFlags = append(sealedFlags, header.IsSealed)
			return replica.AppendBlock(raw, true)
		})
	}
	require.Equal(t, []bool{true, false, false, true, false}, sealedFlags)
	eventlogtest.RequireEvents(t, replica, events)
	require.Zero(t, log.SealedEnd())
}

func TestPendingBlocksAreBoundedAndSurviveAFullDisk(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 9100)
	fs, log := openPendingLog(t, events[:9000])
	require.ErrorIs(t, log.Append(events[9000:]), syscall.ENOSPC)
	_, err := log.Sync()
	require.ErrorIs(t, err, syscall.ENOSPC)
	eventlogtest.RequireEvents(t, log, events[:9000])

	fs.SetCapacity(1 << 30)
	require.NoError(t, log.Append(events[9000:]))
	require.EqualValues(t, len(events), syncLog(t, log))
	eventlogtest.RequireEvents(t, eventlogtest.OpenLog(t, fs.Crash(nil)), events)
}

func TestTruncationAndTransferFollowPendingBlocks(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 2200)
	source := eventlogtest.OpenLog(t, vfs.NewMemory(), events...)
	for _, test := range []struct{ pendingEnd, finalEnd api.Position }{{1024, 2200}, {1100, 2200}, {1700, 700}} {
		fs, log := openPendingLog(t, events[:test.pendingEnd])
		fs.SetCapacity(1 << 30)
		exportEach(t, source, eventlog.Range{First: test.pendingEnd + 1, Last: test.finalEnd}, func(raw []byte) error { return log.AppendBlock(raw, true) })
		require.NoError(t, log.Truncate(test.finalEnd))
		eventlogtest.RequireEvents(t, log, events[:test.finalEnd])
		eventlogtest.RequireEvents(t, eventlogtest.OpenLog(t, fs.Crash(nil)), events[:test.finalEnd])
	}
}

func TestSyncCoversEarlierAppendsDuringBackgroundEncoding(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 30_000)
	fs, log := openBackgroundLog(t)
	var writer errgroup.Group
	writer.Go(func() error {
		for batch := range slices.Chunk(events, 300) {
			if err := log.Append(batch); !assert.NoError(t, err) {
				return log.Close()
			}
		}
		return nil
	})
	for durableEnd := api.Position(0); int(durableEnd) < len(events); {
		end := log.End()
		durableEnd = syncLog(t, log)
		require.GreaterOrEqual(t, durableEnd, end)
		recovered := eventlogtest.OpenLog(t, fs.Crash(nil))
		require.GreaterOrEqual(t, recovered.End(), durableEnd)
		eventlogtest.RequireEvents(t, recovered, events[:recovered.End()])
	}
	require.NoError(t, writer.Wait())
	require.NoError(t, log.VerifyChain(t.Context()))
	require.Empty(t, log.Damaged())
}

func TestMarksAreTheSameWhoeverComputesThemFirst(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 6000)
	reference := eventlogtest.OpenLog(t, vfs.NewMemory(), events...)
	_, log := openBackgroundLog(t)
	var readers errgroup.Group
	for batch := range slices.Chunk(events, 64) {
		refused := eventlogtest.GenerateSensorEvents(1, 2)
		refused[0].Position, refused[1].Position = batch[0].Position, 0
		require.ErrorIs(t, log.Append(refused), eventlog.ErrOutOfRange)
		require.NoError(t, log.Append(batch))
		for _, position := range []api.Position{log.End(), log.End() - 1} {
			expected := readMark(t, reference, position)
			readers.Go(func() error {
				actual, err := log.MarkAt(position)
				assert.Equal(t, expected, actual)
				return err
			})
		}
	}
	require.NoError(t, readers.Wait())
	syncLog(t, log)
	require.NoError(t, log.VerifyChain(t.Context()))
}
