package machine_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/export"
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
		r.repairArchive()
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

func TestMirrorIsKnownToBeUnfilteredWithoutTheArchivedPrefix(t *testing.T) {
	r := newArchivedRealm(t)
	r.restartWithEmptyStore(false)
	r.Mirror(r.site, 1300)
	require.NoError(t, r.View().CheckRestorable("site"))

	placeholder := api.Event{NewEvent: api.NewEvent{Type: event.PlaceholderStream}, Stream: event.PlaceholderStream, Position: 1301, Time: r.site.View().CommitTime(), EndsAppend: true}
	log, err := r.MirrorLog("site")
	require.NoError(t, err)
	require.NoError(t, log.Append([]api.Event{placeholder}))
	isFiltered, err := export.NewLog("site", log).IsFiltered(placeholder.Position)
	require.NoError(t, err)
	require.True(t, isFiltered)
}

func TestKnownIssueMirrorIsRelayedWithoutTheArchivedPrefix(t *testing.T) {
	r := newArchivedRealm(t)
	r.restartWithEmptyStore(false)
	mirror, err := r.View().OpenSnapshot("site")
	require.NoError(t, err)
	access := export.Access{Remote: "other-site", ExpectsPolicy: func() bool { return false }}
	if _, err = mirror.NewFilter(access, nil, event.Mark{}).FindVerbatimEnd(mirror.End); err != nil {
		require.ErrorContains(t, err, "from the archive")
	}
	knownissue.ExpectFailure(t, err == nil, "only the archive tells whether the origin has restricted its exports")
}

func TestNewArchiveContinuesAfterADeletionDuringItsFirstUpload(t *testing.T) {
	r := newArchivedRealm(t)
	r.Mirror(r.site, 4000)
	r.Commit(r.uploadView())
	r.Commit(machine.EncodeRelease("site.0", r.View().ArchivedLog("site.0").Catalog.End))
	r.objects = new(objectstoretest.Memory)
	r.objects.Intercept = func(operation, key string, run func() error) error {
		if operation == "create" && strings.Contains(key, "site.0-2049-") {
			return errors.New("the second batch fails")
		}
		return run()
	}
	_, err := r.tryRepair()
	require.ErrorContains(t, err, "the second batch fails")

	manifest := r.SaveCheckpoint()
	require.NoError(t, errors.Join(r.DropReleased(), r.DropDeletedFiles()))
	mirror, err := r.MirrorLog("site")
	require.NoError(t, err)
	_, err = mirror.Sync()
	require.NoError(t, errors.Join(err, r.Close()))
	r.objects.Intercept = nil
	r.openNode(r.fs)
	require.NoError(t, r.Restore(manifest))
	r.site.AppendEvents("later", 10)
	r.Mirror(r.site, r.site.View().Position())
	r.repairArchive()
	require.Equal(t, r.site.View().Position(), r.View().ArchivedLog("site.0").Mark.Position)
}

// planResolutionWithoutArchive forks the mirror at position 1100, as a restore of the site does.
func planResolutionWithoutArchive(t *testing.T, isNewArchive bool) error {
	r := newArchivedRealm(t)
	r.restartWithEmptyStore(isNewArchive)
	lineage, err := r.View().Lineage("site")
	require.NoError(t, err)
	restored := machine.Incarnation{ID: "restored", ParentID: lineage[0].ID, Parent: r.site.ReadMark(1100)}
	r.Commit(machine.EncodeFork("site", 0, "conflict", append(lineage, restored)))
	_, _, err = r.View().PlanForkResolution("site", "")
	return err
}

// No node would be ready, or could upload, until it had copied the prefix.
func TestForkIsNotResolvedWhileItsSharedPrefixIsUnreadable(t *testing.T) {
	require.ErrorContains(t, planResolutionWithoutArchive(t, false), "from the archive")
}

func TestKnownIssueForkIsResolvedAfterItsSharedPrefixWasLostWithTheArchive(t *testing.T) {
	err := planResolutionWithoutArchive(t, true)
	if err != nil {
		require.ErrorContains(t, err, "from the archive")
	}
	knownissue.ExpectFailure(t, err == nil, "a resolution copies the shared prefix, which only the lost archive had")
}

func copyObjects(t *testing.T, source, target *objectstoretest.Memory, substring string) {
	for object, err := range source.List(t.Context(), "hq/", "") {
		require.NoError(t, err)
		if strings.Contains(object.Key, substring) {
			content, err := source.Read(t.Context(), object.Key)
			require.NoError(t, errors.Join(err, target.Replace(t.Context(), object.Key, content)))
		}
	}
}

// restartWith restarts the node with empty caches on objects.
func (r *archivedRealm) restartWith(objects *objectstoretest.Memory, manifest []byte) {
	mirror, err := r.MirrorLog("site")
	require.NoError(r.t, err)
	_, err = mirror.Sync()
	require.NoError(r.t, errors.Join(err, r.Close()))
	r.objects = objects
	r.openNode(r.fs)
	require.NoError(r.t, r.Restore(manifest))
}

func TestNewArchiveKeepsTheSegmentsOfAnEarlierCopy(t *testing.T) {
	r := newArchivedRealm(t)
	r.site = machinetest.NewRealm(t, "site", 6000)
	readAfter := func(position api.Cursor) error {
		_, err := r.View().ReadEvents(api.ReadEventsRequest{Realm: "site", After: position, History: api.CurrentHistory, Limit: 10})
		return err
	}
	// The second copy already has a gap.
	var lostStores []*objectstoretest.Memory
	for _, end := range []api.Position{1100, 3700} {
		r.Mirror(r.site, end)
		r.Commit(r.uploadView())
		earlierCopy := new(objectstoretest.Memory)
		copyObjects(t, r.objects, earlierCopy, "")
		r.Mirror(r.site, end+1600)
		r.Commit(r.uploadView())
		r.Commit(machine.EncodeRelease("site.0", r.View().ArchivedLog("site.0").Catalog.End))
		manifest := r.SaveCheckpoint()
		require.NoError(t, errors.Join(r.DropReleased(), r.DropDeletedFiles()))
		lostStores = append(lostStores, r.objects)
		r.restartWith(earlierCopy, manifest)
		r.Mirror(r.site, end+1610)
		r.repairArchive()
		require.Equal(t, end+1610, r.View().ArchivedLog("site.0").Mark.Position)
		require.NoError(t, errors.Join(readAfter(0), readAfter(api.Cursor(end)-200)))
		require.True(t, event.IsLost(readAfter(api.Cursor(end)+100)))
	}
	require.True(t, event.IsLost(readAfter(1200)))

	lineage, err := r.View().Lineage("site")
	require.NoError(t, err)
	r.Commit(machine.EncodeFork("site", 0, "conflict", append(lineage, machine.Incarnation{ID: "restored", ParentID: lineage[0].ID, Parent: r.site.ReadMark(5300)})))
	_, _, err = r.View().PlanForkResolution("site", "")
	require.ErrorContains(t, err, "from the archive", "no node could copy the shared prefix")

	for _, lost := range lostStores {
		copyObjects(t, lost, r.objects, "/segments/")
	}
	r.restartWith(r.objects, r.SaveCheckpoint())
	r.repairArchive()
	require.Len(t, r.Replay(api.ReadEventsRequest{Realm: "site"}), 5310)
}

func TestReplaySinceNeedsNoArchiveOnANodeWithoutLocalEvents(t *testing.T) {
	r := newArchivedRealm(t)
	r.site = machinetest.NewRealm(t, "site", 2300)
	r.site.AppendEvents("later", 100)
	r.mirrorAndDelete(1200)
	_, manifest := r.mirrorAndDelete(1200)
	recent := r.Replay(api.ReadEventsRequest{Realm: "site", After: 2399, History: api.CurrentHistory})
	r.openNode(vfs.NewMemory())
	require.NoError(t, r.Install(t.Context(), manifest))
	r.objects.Intercept = func(_, key string, _ func() error) error { return errors.New("unreachable: " + key) }
	page, err := r.View().WithRemoteMirrors().ReadEvents(api.ReadEventsRequest{Realm: "site", Filter: api.Filter{Since: recent[0].Time}})
	require.NoError(t, err)
	require.Equal(t, recent[0].ID, page.Events[len(page.Events)-1].ID)
}
