package eventlog_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

func TestCheckFilesReportsADeletedSegmentThatAnAppendHasCreatedAgain(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 1024)
	fs, log := openSyncedLog(t, events[:512])
	require.NoError(t, log.CheckFiles())
	require.NoError(t, fs.Remove(eventlogtest.ListFiles(t, fs, ".seg")[0]))
	require.NoError(t, log.Append(events[512:]))
	require.ErrorIs(t, log.CheckFiles(), vfs.ErrReplaced)
}

func TestCheckFilesAcceptsTheLogsOwnChanges(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 8000)
	_, log, raw := openLogWithUnreadableBlock(t, events)
	for _, change := range []func() error{
		func() error { return log.RepairBlock(raw) },
		func() error { return log.Append(events[512:1024]) },
		func() error { return log.Append(events[1024:4096]) },
		func() error { return log.Append(events[4096:6144]) },
		func() error { return log.Append(events[6144:]) },
		func() error { return log.Truncate(5000) },
		func() error { return log.Drop(eventlog.Range{First: 1, Last: 4096}) },
	} {
		require.NoError(t, log.CheckFiles())
		require.NoError(t, change())
	}
	require.NotEmpty(t, log.ListAbsent())
	require.NoError(t, log.CheckFiles())
}

func TestCheckFilesReportsATruncatedSegmentAlsoOnceAnAppendHasExtendedIt(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 1024)
	for _, keptBytes := range []int64{0, 1000} {
		for _, appended := range [][]api.Event{nil, events[512:]} {
			fs, log := openSyncedLog(t, events[:512])
			require.NoError(t, log.CheckFiles())
			file, err := fs.Open(eventlogtest.ListFiles(t, fs, ".seg")[0])
			require.NoError(t, err)
			require.NoError(t, errors.Join(file.Truncate(keptBytes), file.Close(), log.Append(appended)))
			require.ErrorIs(t, log.CheckFiles(), vfs.ErrReplaced)
		}
	}
}

func TestCheckFilesLeavesAZeroedSectorToTheRepair(t *testing.T) {
	fs, log := openSyncedLog(t, eventlogtest.GenerateSensorEvents(1, 512))
	require.NoError(t, log.CheckFiles())
	file, err := fs.Open(eventlogtest.ListFiles(t, fs, ".seg")[0])
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 512), 0)
	require.NoError(t, errors.Join(err, file.Close()))
	require.NoError(t, log.CheckFiles())
}
