package eventlog_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// requireOtherTailSurvivesPowerLoss syncs events of another history after the end of log, which has a prefix of events.
func requireOtherTailSurvivesPowerLoss(t *testing.T, fs *vfs.Memory, log *eventlog.Log, events []api.Event) {
	end := log.End()
	expected := eventlogtest.GenerateSensorEvents(2, int(end)+10)
	copy(expected, events[:end])
	require.NoError(t, log.Append(expected[end:]))
	syncLog(t, log)
	eventlogtest.RequireEvents(t, eventlogtest.OpenLog(t, fs.Crash(nil)), expected)
	require.Empty(t, log.Damaged())
}

func TestBlocksOfAKilledTruncationDoNotReplaceASyncedTail(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 2600)
	for _, after := range []api.Position{0, 700, 1536, 2100} {
		fs, log := openSyncedLog(t, events)
		runBeforeEachChange(fs, func() {
			restarted := fs.Clone()
			requireOtherTailSurvivesPowerLoss(t, restarted, eventlogtest.OpenLog(t, restarted), events)
		})
		require.NoError(t, log.Truncate(after))
	}
}

// shortWriteFS has files that, while isFull is set, lose the last byte of each write. The other bytes reach the disk at once.
type shortWriteFS struct {
	*vfs.Memory
	isFull bool
}

type shortWriteFile struct {
	vfs.File
	fs *shortWriteFS
}

func (s *shortWriteFS) Open(path string) (vfs.File, error) {
	file, err := s.Memory.Open(path)
	return shortWriteFile{file, s}, err
}

func (s *shortWriteFS) Create(path string) (vfs.File, error) {
	file, err := s.Memory.Create(path)
	return shortWriteFile{file, s}, err
}

func (f shortWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	if !f.fs.isFull {
		return f.File.WriteAt(data, offset)
	}
	count, err := f.File.WriteAt(data[:len(data)-1], offset)
	return count, errors.Join(err, f.Sync(), syscall.ENOSPC)
}

func TestBlocksOfARefusedAppendDoNotReplaceASyncedTail(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 3100)
	for _, storedCount := range []int{0, 700, 1100, 1600} {
		fs := &shortWriteFS{Memory: vfs.NewMemory()}
		log := eventlogtest.OpenLog(t, fs, events[:storedCount]...)
		fs.isFull = true
		require.ErrorIs(t, log.Append(events[storedCount:]), syscall.ENOSPC)
		fs.isFull = false
		requireOtherTailSurvivesPowerLoss(t, fs.Memory, log, events)
	}
}
