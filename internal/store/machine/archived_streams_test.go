package machine_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// restartWithEmptyStore deletes a prefix of the mirror, and restarts the node with empty caches and an empty object store.
func (r *archivedRealm) restartWithEmptyStore(isNewArchive bool) {
	_, manifest := r.mirrorAndDelete(1200)
	mirror, err := r.MirrorLog("site")
	require.NoError(r.t, err)
	_, err = mirror.Sync()
	require.NoError(r.t, errors.Join(err, r.Close()))
	r.objects = new(objectstoretest.Memory)
	r.openNode(r.fs)
	require.NoError(r.t, r.Restore(manifest))
	if isNewArchive {
		require.NoError(r.t, r.objects.Create(r.t.Context(), "new-archive", nil))
		r.Commit(r.uploadView())
	}
}

func TestMirroredStreamWithLocalEventsIsReadableWithoutTheArchivedPrefix(t *testing.T) {
	for name, isNewArchive := range map[string]bool{"new archive": true, "outage": false} {
		t.Run(name, func(t *testing.T) {
			r := newArchivedRealm(t)
			r.restartWithEmptyStore(isNewArchive)
			r.site.Commit(machine.EncodeAppend(machinetest.NewAppend("site/new", "first")))
			end := r.site.View().Position()
			r.Mirror(r.site, end)

			page, err := r.View().ReadStream(api.ReadStreamRequest{Stream: "site/new"})
			require.NoError(t, err)
			require.Len(t, page.Events, 1)
			require.Equal(t, end, page.Events[0].Position)
			_, err = r.View().ReadStream(api.ReadStreamRequest{Stream: "site/sensor-1"})
			require.ErrorContains(t, err, "from the archive", "version 0 of this stream is in the deleted prefix")
		})
	}
}

// Builds continue past a lost prefix, but must wait out an outage.
func TestOnlyANewArchiveReportsAStreamWithoutLocalEventsAsLost(t *testing.T) {
	for name, isNewArchive := range map[string]bool{"new archive": true, "outage": false} {
		t.Run(name, func(t *testing.T) {
			r := newArchivedRealm(t)
			r.restartWithEmptyStore(isNewArchive)
			_, err := r.View().ReadStream(api.ReadStreamRequest{Stream: "site/empty"})
			require.ErrorContains(t, err, "from the archive")
			require.Equal(t, isNewArchive, event.IsLost(err))
		})
	}
}

func TestReplaySinceALocalEventNeedsNoArchivedPrefix(t *testing.T) {
	r := newArchivedRealm(t)
	r.site = machinetest.NewRealm(t, "site", 2300)
	r.site.AppendEvents("later", 100)
	r.mirrorAndDelete(1200)
	r.restartWithEmptyStore(false)
	r.objects.Intercept = func(_, key string, _ func() error) error { return errors.New("unreachable: " + key) }
	local := r.Replay(api.ReadEventsRequest{Realm: "site", After: 2048, History: api.CurrentHistory})
	since := local[len(local)-1].Time
	expected := slices.DeleteFunc(slices.Clone(local), func(stored api.Event) bool { return stored.Time.Before(since) })
	require.Less(t, len(expected), len(local))
	require.Equal(t, expected, r.Replay(api.ReadEventsRequest{Realm: "site", Filter: api.Filter{Since: since}}))
	_, err := r.View().ReadEvents(api.ReadEventsRequest{Realm: "site", Filter: api.Filter{Since: local[0].Time}})
	require.ErrorContains(t, err, "from the archive", "deleted events may have that time too")
}
