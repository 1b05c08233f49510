package eventlog_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/storage/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/vfs"
)

// descriptorTracker fails the test if the last descriptor of a segment is closed between a write and its sync.
type descriptorTracker struct {
	vfs.FS
	t          *testing.T
	openCounts map[string]int
	isDirty    map[string]bool
}

type trackedFile struct {
	vfs.File
	tracker *descriptorTracker
	path    string
}

func (d *descriptorTracker) Open(path string) (vfs.File, error) { return d.trackFile(d.FS.Open, path) }
func (d *descriptorTracker) Create(path string) (vfs.File, error) {
	return d.trackFile(d.FS.Create, path)
}

func (d *descriptorTracker) trackFile(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	file, err := open(path)
	if err != nil || !strings.HasSuffix(path, ".seg") {
		return file, err
	}
	d.openCounts[path]++
	return trackedFile{file, d, path}, nil
}

func (f trackedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.tracker.isDirty[f.path] = true
	return f.File.WriteAt(data, offset)
}

func (f trackedFile) Sync() error {
	delete(f.tracker.isDirty, f.path)
	return f.File.Sync()
}

func (f trackedFile) Close() error {
	if f.tracker.openCounts[f.path]--; f.tracker.openCounts[f.path] == 0 {
		delete(f.tracker.openCounts, f.path)
		require.False(f.tracker.t, f.tracker.isDirty[f.path], f.path)
	}
	return f.File.Close()
}

func TestBoundedCountOfSegmentsStaysOpenUntilSynced(t *testing.T) {
	const segmentCount = 50
	tracker := &descriptorTracker{FS: vfs.NewMemory(), t: t, openCounts: map[string]int{}, isDirty: map[string]bool{}}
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
	tracker := &descriptorTracker{FS: fs.Clone(), t: t, openCounts: map[string]int{}, isDirty: map[string]bool{}}
	log := eventlogtest.OpenLog(t, tracker)
	require.NotEmpty(t, tracker.isDirty)
	syncLog(t, log)
	require.Empty(t, tracker.openCounts)
}
