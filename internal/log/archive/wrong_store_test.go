package archive

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/objectstore"
)

func TestNothingIsArchivedToAnEarlierCopyOrAnotherStore(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		copied              string
		isRestored, lacksID bool
	}{
		"empty store": {copied: "nothing"}, "stray manifests": {copied: manifestsDirectory}, "earlier copy": {},
		"earlier copy after a restore": {isRestored: true}, "earlier copy of format version 2": {lacksID: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSensorFixture(t, 2200)
			writer, mount := f.newMountedWriter()
			f.archiveAndRecord(writer, 10)
			mounted, unmounted := f.store, f.copyObjects(test.copied)
			recorded := f.archiveAndRecord(writer, 20)
			if test.lacksID {
				f.record = Record{History: testHistory, Marks: map[string]event.Mark{f.logName: recorded.End()}}
			}

			f.store, mount.Store = unmounted, unmounted
			require.ErrorIs(t, f.tryArchive(writer, 30), ErrMissing)
			if test.isRestored {
				f.history = 2 * testHistory
			}
			require.ErrorIs(t, f.tryArchive(f.newWriter(), 2200), ErrMissing)
			_, err := f.newWriter().Repair(t.Context(), f.buildSnapshot(2200), RepairOptions{DeclaresLoss: true})
			require.ErrorIs(t, err, ErrMissing)

			f.store = mounted
			f.archiveAndClean(f.newWriter(), 2200)
			f.requireRestorable(2200)

			f.store = unmounted
			f.repairAndRecord(2200)
			f.requireRestorable(2200)
			// The replaced store has as many manifests, but not the new ID.
			f.store = mounted
			f.record.Sequence = 1
			require.ErrorIs(t, f.tryArchive(f.newWriter(), 2200), ErrMissing)
		})
	}
}

func TestArchiveOfFormatVersion2GetsAnID(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 1100)
	recorded := f.archiveAndRecord(f.newWriter(), 1100)
	require.NoError(t, f.store.Delete(t.Context(), formatIDKey("hq", f.record.ID)))
	f.record = Record{History: testHistory, Marks: map[string]event.Mark{f.logName: recorded.End()}}
	require.Equal(t, recorded.Catalog, f.archiveAndRecord(f.newWriter(), 1100).Catalog)
	require.NotEmpty(t, f.record.ID)
	require.NoError(t, f.newReader(0, false).CheckRecord(t.Context(), "hq", f.record))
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
