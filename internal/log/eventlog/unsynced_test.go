package eventlog_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

// descriptorTracker fails the test if the last descriptor of an inode is closed between
// a write and its sync. It ignores index files, which are derived and never synced.
type descriptorTracker struct {
	*vfs.Memory
	t          *testing.T
	openCounts map[vfs.Stamp]int
	isDirty    map[vfs.Stamp]bool
}

func newDescriptorTracker(t *testing.T, fs *vfs.Memory) *descriptorTracker {
	return &descriptorTracker{Memory: fs, t: t, openCounts: map[vfs.Stamp]int{}, isDirty: map[vfs.Stamp]bool{}}
}

type trackedFile struct {
	vfs.File
	tracker *descriptorTracker
	path    string
	stamp   vfs.Stamp
}

func (d *descriptorTracker) Open(path string) (vfs.File, error) {
	return d.trackFile(d.Memory.Open, path)
}
func (d *descriptorTracker) Create(path string) (vfs.File, error) {
	return d.trackFile(d.Memory.Create, path)
}

func (d *descriptorTracker) trackFile(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	file, err := open(path)
	if err != nil || strings.HasSuffix(path, ".idx") {
		return file, err
	}
	stamp, err := d.Stamp(path)
	d.openCounts[stamp]++
	return trackedFile{file, d, path, stamp}, err
}

func (f trackedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.tracker.isDirty[f.stamp] = true
	return f.File.WriteAt(data, offset)
}

func (f trackedFile) Sync() error {
	delete(f.tracker.isDirty, f.stamp)
	return f.File.Sync()
}

func (f trackedFile) Close() error {
	f.tracker.openCounts[f.stamp]--
	if f.tracker.openCounts[f.stamp] == 0 {
		delete(f.tracker.openCounts, f.stamp)
		require.False(f.tracker.t, f.tracker.isDirty[f.stamp], f.path)
	}
	return f.File.Close()
}

func TestBoundedCountOfSegmentsStaysOpenUntilSynced(t *testing.T) {
	const segmentCount = 50
	tracker := newDescriptorTracker(t, vfs.NewMemory())
	log, err := eventlog.Open(tracker, eventlogtest.Directory, eventlog.Options{SegmentBytes: 1})
	require.NoError(t, err)
	for block := range slices.Chunk(eventlogtest.GenerateSensorEvents(1, 512*segmentCount), 512) {
		require.NoError(t, log.Append(block))
	}
	require.Less(t, len(tracker.openCounts), segmentCount)
	syncLog(t, log)
	require.Empty(t, tracker.openCounts)
}

func TestSegmentsThatOpenRewritesStayOpenUntilSynced(t *testing.T) {
	fs := vfs.NewMemory()
	eventlogtest.OpenLog(t, fs, eventlogtest.GenerateSensorEvents(1, 2600)...)
	tracker := newDescriptorTracker(t, fs.Clone())
	log := eventlogtest.OpenLog(t, tracker)
	require.NotEmpty(t, tracker.isDirty)
	syncLog(t, log)
	require.Empty(t, tracker.openCounts)
}

func TestTailFileThatOpenRewritesStaysOpenUntilSynced(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 20)
	fs, _ := openSyncedLog(t, events[:10])
	tracker, counts := newDescriptorTracker(t, fs), countOperations(fs)
	log := eventlogtest.OpenLog(t, tracker, events[10:]...)
	require.NotEmpty(t, tracker.isDirty)
	fs.SetCapacity(fs.UsedBytes())
	_, err := log.Sync()
	require.ErrorIs(t, err, syscall.ENOSPC)
	fs.SetCapacity(0)
	syncLog(t, log)
	require.Empty(t, tracker.openCounts)
	require.Equal(t, 1, counts[vfs.OperationSync])
}

func TestCloseReleasesEveryUnsyncedFile(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 3100)
	tracker, _, replica := openLogWithoutSegments(t, events[:2600])
	log := eventlogtest.OpenLog(t, tracker, events[2600:]...)
	require.NoError(t, log.RepairBlock(exportOne(t, replica, 1)))
	require.Len(t, tracker.openCounts, 3)
	clear(tracker.isDirty)
	require.NoError(t, log.Close())
	require.Empty(t, tracker.openCounts)
}
