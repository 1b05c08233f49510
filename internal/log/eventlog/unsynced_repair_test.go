package eventlog_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// openLogWithoutSegments returns a synced log whose segment files were deleted, and an intact replica.
func openLogWithoutSegments(t *testing.T, events []api.Event) (tracker *descriptorTracker, log, replica *eventlog.Log) {
	original, replica := openSyncedLog(t, events)
	tracker = newDescriptorTracker(t, original.Clone())
	for _, path := range eventlogtest.ListFiles(t, tracker, ".seg") {
		require.NoError(t, tracker.Remove(path))
	}
	log = eventlogtest.OpenLog(t, tracker)
	syncLog(t, log)
	return tracker, log, replica
}

func TestRepairKeepsOneSegmentOpenAndSyncsEachOnce(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 2600)
	tracker, log, replica := openLogWithoutSegments(t, events)
	counts := countOperations(tracker.Memory)
	for first := api.Position(1); first < replica.SealedEnd(); first += 512 {
		require.NoError(t, log.RepairBlock(exportOne(t, replica, first)))
		require.LessOrEqual(t, len(tracker.openCounts), 1)
	}
	require.Empty(t, tracker.openCounts)
	require.Len(t, eventlogtest.ListFiles(t, tracker, ".seg"), counts[vfs.OperationSync])
	eventlogtest.RequireEvents(t, eventlogtest.OpenLog(t, tracker.Crash(nil)), events)
}

func TestIncompleteRepairIsSyncedBeforeThatOfAnotherSegment(t *testing.T) {
	tracker, log, replica := openLogWithoutSegments(t, eventlogtest.GenerateSensorEvents(1, 2600))
	require.NoError(t, log.RepairBlock(exportOne(t, replica, 1)))
	require.NotEmpty(t, tracker.isDirty)
	require.NoError(t, log.RepairBlock(exportOne(t, replica, 2049)))
	require.Empty(t, tracker.openCounts)
}

func TestTruncateMakesAnIncompleteRepairDurable(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 2600)
	tracker, log, replica := openLogWithoutSegments(t, events)
	require.NoError(t, log.RepairBlock(exportOne(t, replica, 1)))
	require.NoError(t, log.Truncate(512))
	eventlogtest.RequireEvents(t, eventlogtest.OpenLog(t, tracker.Crash(nil)), events[:512])
}

// openLogWithUnreadableBlock returns a log with one unsynced block that has a bad sector, and a copy of that block.
func openLogWithUnreadableBlock(t *testing.T, events []api.Event) (*descriptorTracker, *eventlog.Log, []byte) {
	tracker := newDescriptorTracker(t, vfs.NewMemory())
	log := eventlogtest.OpenLog(t, tracker, events[:512]...)
	raw := exportOne(t, log, 1)
	require.NoError(t, tracker.MarkUnreadable(eventlogtest.ListFiles(t, tracker, ".seg")[0], 100))
	require.NotEmpty(t, eventlogtest.FindDamage(t, log))
	return tracker, log, raw
}

func TestReplacementOfAnUnreadableSegmentStaysOpenUntilSynced(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 1024)
	tracker, log, raw := openLogWithUnreadableBlock(t, events)
	require.NoError(t, log.RepairBlock(raw))
	require.NoError(t, log.Append(events[512:]))
	syncLog(t, log)
	require.Empty(t, tracker.openCounts)
	eventlogtest.RequireEvents(t, eventlogtest.OpenLog(t, tracker.Crash(nil)), events)
}

func TestWritebackErrorOfAnUnreadableSegmentIsReportedBeforeItsReplacement(t *testing.T) {
	tracker, log, raw := openLogWithUnreadableBlock(t, eventlogtest.GenerateSensorEvents(1, 512))
	segmentPath, isReplaced := eventlogtest.ListFiles(t, tracker, ".seg")[0], false
	tracker.SetHook(func(operation vfs.Operation, path string) error {
		isReplaced = isReplaced || operation == vfs.OperationRename
		if operation == vfs.OperationSync && path == segmentPath && !isReplaced {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, log.RepairBlock(raw), syscall.EIO)
	require.ErrorIs(t, log.CheckWritable(), syscall.EIO)
}
