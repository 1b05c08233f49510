package archive

import (
	"context"
	"errors"
	"iter"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/objectstore"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

// copyObjects returns a store with the objects whose keys contain substring.
func (f *fixture) copyObjects(substring string) *objectstoretest.Memory {
	copied := new(objectstoretest.Memory)
	for _, key := range f.listKeys(substring) {
		content, err := f.store.Read(f.t.Context(), key)
		require.NoError(f.t, err)
		require.NoError(f.t, copied.Create(f.t.Context(), key, content))
	}
	return copied
}

func TestNothingIsArchivedToAMountPointWithOldObjects(t *testing.T) {
	t.Parallel()
	for name, substring := range map[string]string{"stray manifest": manifestsDirectory, "earlier copy of the archive": ""} {
		t.Run(name, func(t *testing.T) {
			f := newSensorFixture(t, 3300)
			writer, mount := f.newMountedWriter()
			f.archiveAndClean(writer, 10)
			f.archivedHistory = testHistory
			mounted, unmounted := f.store, f.copyObjects(substring)
			if substring == "" {
				f.inherited = f.archiveAndClean(writer, 1100).Catalog
			} else {
				// The manifest of a failed commit has the sequence that the next epoch uses in the mounted store.
				stray := writer.committed
				stray.epochs = []epoch{{firstSequence: 1, writerID: "failed"}}
				require.NoError(t, unmounted.Replace(t.Context(), writer.formatManifestKey(stray.sequence), stray.encode()))
			}

			f.store, mount.Store = unmounted, unmounted
			require.Error(t, f.tryArchive(writer, 2200))
			require.ErrorIs(t, f.tryArchive(writer, 2200), ErrMissing)
			require.ErrorIs(t, f.tryArchive(f.newWriter(), 2200), ErrMissing)

			f.store, mount.Store = mounted, mounted
			f.archiveAndClean(writer, 2200)
			f.requireRestorable(2200)

			f.store = unmounted
			require.NoError(t, f.store.Create(t.Context(), newArchiveKey, nil))
			f.archiveAndClean(f.newWriter(), 3300)
			f.requireRestorable(3300)
		})
	}
}

// flappingDirectory is a directory whose filesystem is mounted for listings and manifests, and for no other request.
type flappingDirectory struct {
	objectstore.Store
	objectstore.MountObserver
	t           *testing.T
	path        string
	isFlapping  bool
	isUnmounted bool
}

func (d *flappingDirectory) prepareMount(key string) {
	if isUnmounted := d.isFlapping && !strings.Contains(key, manifestsDirectory); isUnmounted != d.isUnmounted {
		d.isUnmounted = isUnmounted
		require.NoError(d.t, os.Rename(d.path, d.path+".moved"))
		require.NoError(d.t, os.Rename(d.path+".other", d.path))
		require.NoError(d.t, os.Rename(d.path+".moved", d.path+".other"))
	}
}

func (d *flappingDirectory) Create(ctx context.Context, key string, data []byte) error {
	d.prepareMount(key)
	return d.Store.Create(ctx, key, data)
}

func (d *flappingDirectory) List(ctx context.Context, prefix, after string) iter.Seq2[objectstore.Object, error] {
	d.prepareMount(prefix)
	return d.Store.List(ctx, prefix, after)
}

func (d *flappingDirectory) ReadRange(ctx context.Context, key string, buffer []byte, offset int64) error {
	d.prepareMount(key)
	return d.Store.ReadRange(ctx, key, buffer, offset)
}

func TestTwoUnmountsDuringOneUploadCommitNothing(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 1100)
	store := &flappingDirectory{t: t, path: filepath.Join(t.TempDir(), "archive")}
	require.NoError(t, os.Mkdir(store.path, 0o700))
	require.NoError(t, os.Mkdir(store.path+".other", 0o700))
	var err error
	store.Store, err = objectstore.Open("file://" + store.path)
	require.NoError(t, err)
	store.MountObserver = store.Store.(objectstore.MountObserver)
	config := f.newWriter().config
	config.Reader = NewReader(t.Context(), ReaderConfig{Store: store, Resources: config.Reader.resources})
	writer := NewWriter(config)
	require.NoError(t, f.tryArchive(writer, 10))

	store.isFlapping = true
	require.ErrorIs(t, f.tryArchive(writer, 20), errRemounted)
	store.isFlapping = false
	require.NoError(t, f.tryArchive(writer, 20))
	point, err := config.Reader.LoadPoint(t.Context(), "hq", testHistory)
	require.NoError(t, err)
	require.NoError(t, config.Reader.Verify(t.Context(), point.Logs, 1, skipPacing))
}

func TestUnrecordedPrefixIsReadableOnceItsObjectsAreCopiedBack(t *testing.T) {
	t.Parallel()
	f, lost, other := newSensorFixture(t, 2200), newSensorFixture(t, 2200), newFixture(t, eventlogtest.GenerateSensorEvents(2, 2200))
	// The segments of another fleet have the same positions, and precede the lost ones in a listing.
	other.history = testHistory / 2
	for _, archived := range []*fixture{other, lost} {
		archived.logName = "hq"
		require.NoError(t, archived.tryArchive(archived.newWriter(), 2200))
	}
	deleted, err := f.log.EventLog().FindBlockBoundary(1100)
	require.NoError(t, err)
	restored, err := eventlog.Open(vfs.NewMemory(), "/log", eventlog.Options{})
	require.NoError(t, errors.Join(err, restored.SkipTo(deleted), restored.Append(f.events[deleted.Position:])))
	end, err := restored.MarkAt(restored.End())
	require.NoError(t, err)
	f.store, f.history = new(objectstoretest.Memory), 2*testHistory
	require.NoError(t, f.store.Create(t.Context(), newArchiveKey, nil))
	logs, err := f.newWriter().Archive(t.Context(), Snapshot{
		Sources:     []Source{{Name: "hq", Events: restored, End: end, Deleted: deleted, HasNoOtherSource: true}},
		EncodeState: func([]Log) []byte { return nil }, IsStateChanged: func([]byte) bool { return false },
	})
	require.NoError(t, err)
	reader := f.newReader(0, false)
	for _, copied := range []*fixture{other, lost} {
		_, err = reader.FindSegment(logs[0].Catalog, 1)
		require.True(t, event.IsLost(err), err)
		for _, key := range copied.listKeys(segmentsDirectory) {
			content, err := copied.store.Read(t.Context(), key)
			require.NoError(t, errors.Join(err, f.store.Create(t.Context(), key, content)))
		}
	}
	loaded, err := reader.LoadLog(logs[0])
	require.NoError(t, err)
	eventlogtest.RequireEvents(t, loaded.EventLog(), f.events)
	require.NoError(t, reader.Verify(t.Context(), logs, math.MaxInt, skipPacing))
}

func TestKnownIssueNothingIsArchivedToAMountPointThatTheRealmCannotTellFromItsArchive(t *testing.T) {
	t.Parallel()
	for name, hasRecordedUpload := range map[string]bool{"copy with the last recorded upload": true, "no recorded upload": false} {
		t.Run(name, func(t *testing.T) {
			f := newSensorFixture(t, 2200)
			writer, mount := f.newMountedWriter()
			mounted, unmounted := f.store, new(objectstoretest.Memory)
			if hasRecordedUpload {
				f.archiveAndRecord(writer, 10)
				unmounted = f.copyObjects("")
			}
			f.archiveAndClean(writer, 20)

			f.store, mount.Store = unmounted, unmounted
			err := f.tryArchive(f.newWriter(), 2200)
			f.store = mounted
			f.requireRestorable(20)
			knownissue.ExpectFailure(t, err != nil, "a new writer uploads to the mount point of an unmounted archive")
		})
	}
}
