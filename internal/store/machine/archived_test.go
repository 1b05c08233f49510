package machine_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/objectstore"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

type archivedRealm struct {
	*machinetest.Node
	t       *testing.T
	fs      vfs.FS
	site    *machinetest.Node
	objects *objectstoretest.Memory
}

// openNode replaces the node with one on fs, which fetches from the previous one.
func (r *archivedRealm) openNode(fs vfs.FS) {
	peer, resources := r.Node, indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1})
	r.fs, r.Node = fs, machinetest.Open(r.t, machine.Config{
		FS: fs, Realm: "hq", Resources: resources,
		Archive:   archive.NewReader(r.t.Context(), archive.ReaderConfig{Store: r.objects, Resources: resources, CacheBytes: 1 << 20}),
		CallPeers: func(_ placement.Copyset, request []byte) ([]byte, error) { return peer.ServeSegmentRequest(request) },
		Fetch: func(_ context.Context, name string, sink transfer.Sink, target event.Mark) error {
			log, err := peer.FindLog(name)
			require.NoError(r.t, err)
			return machinetest.CopyLog(log, sink, target.Position)
		},
	})
}

// mirrorAndDelete adds one merge record for each of eventCount events, and deletes all that it can.
func (r *archivedRealm) mirrorAndDelete(eventCount int) (events []api.Event, manifest []byte) {
	for range eventCount {
		r.Mirror(r.site, r.ReadablePosition("site")+1)
	}
	events = r.Replay(api.ReadEventsRequest{})
	command := r.uploadView()
	for found := true; found; {
		r.Commit(command)
		var release machine.Release
		release, found = r.View().PlanRelease(r.t.Context(), machine.ReleaseRequest{NeedsSpace: true, Failures: map[string]error{}})
		command = release.Command
	}
	manifest = r.SaveCheckpoint()
	require.NoError(r.t, errors.Join(r.DropReleased(), r.DropDeletedFiles()))
	if eventCount > 0 {
		r.requireDeleted(machine.MergeLogName, "site")
	}
	return events, manifest
}

func (r *archivedRealm) requireDeleted(logNames ...string) {
	for _, name := range logNames {
		log, err := r.FindLog(name)
		require.NoError(r.t, err)
		last, isAbsent := log.FindExtentEnd(1)
		require.True(r.t, isAbsent && last+1024 >= log.End(), "log %s lacks %v of %d", name, log.ListAbsent(), log.End())
	}
}

func newArchivedRealm(t *testing.T) *archivedRealm {
	t.Parallel()
	r := &archivedRealm{t: t, site: machinetest.NewRealm(t, "site", 4000), objects: new(objectstoretest.Memory)}
	r.openNode(vfs.NewMemory())
	r.Commit()
	return r
}

func TestReleaseOfEventsThatAreNotArchivedHasNoEffect(t *testing.T) {
	r := newArchivedRealm(t)
	r.mirrorAndDelete(1200)
	r.Mirror(r.site, 3000)
	r.Commit(machine.EncodeRelease("site.0", r.site.ReadMark(2048)))
	origin, _ := r.View().Origin("site")
	require.EqualValues(t, 1024, origin.Placement.Released().Position)
}

func TestEmptyNodeSkipsTheReleasedMergeRecords(t *testing.T) {
	r := newArchivedRealm(t)
	expected, manifest := r.mirrorAndDelete(1700)
	r.openNode(vfs.NewMemory())
	require.NoError(t, r.Install(t.Context(), manifest))
	r.Receive(r.site, 1700)
	r.requireDeleted(machine.MergeLogName, "site")
	require.Equal(t, expected, r.Replay(api.ReadEventsRequest{}))
}

func TestRestoredRealmReadsItsLocalEventsWhileTheArchiveIsUnreachable(t *testing.T) {
	r := newArchivedRealm(t)
	original, _ := r.mirrorAndDelete(1200)
	points, err := machine.ListRestorePoints(archive.NewReader(t.Context(), archive.ReaderConfig{Store: r.objects, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{})}), "hq")
	require.NoError(t, err)
	r.openNode(vfs.NewMemory())
	staging, err := r.StartStaging(points[0].Manifest)
	require.NoError(t, err)
	require.NoError(t, staging.AddRestorePoint(points[0], runSequentially))
	restored, _, err := staging.Finish("restored", "")
	require.NoError(t, err)
	require.NoError(t, r.Install(t.Context(), restored.Encode()))
	r.requireDeleted(machine.MergeLogName, "site")
	require.Equal(t, original, r.Replay(api.ReadEventsRequest{})[:len(original)])

	expected, manifest := r.mirrorAndDelete(1700)
	require.Len(t, expected, len(original)+1701)
	mirror, err := r.MirrorLog("site")
	require.NoError(t, err)
	_, err = mirror.Sync()
	require.NoError(t, errors.Join(err, r.Close()))
	r.objects.Intercept = func(_, key string, _ func() error) error { return errors.New("unreachable: " + key) }
	r.openNode(r.fs)
	require.NoError(t, r.Restore(manifest))
	recent := expected[len(expected)-200:]
	require.Equal(t, recent[1:], r.Replay(api.ReadEventsRequest{After: recent[0].Cursor, History: api.CurrentHistory}))
	r.objects.Intercept = nil
	require.Equal(t, expected, r.Replay(api.ReadEventsRequest{}))
}

func TestNothingIsArchivedToAStoreThatLacksTheArchive(t *testing.T) {
	r := newArchivedRealm(t)
	history, err := r.View().ReadOwnHistory()
	require.NoError(t, err)
	mounted, store := r.objects, &struct{ objectstore.Store }{r.objects}
	writer := archive.NewWriter(archive.WriterConfig{
		Reader: archive.NewReader(t.Context(), archive.ReaderConfig{Store: store, CacheBytes: 1 << 20}), Realm: "hq", History: history, SegmentBytes: 1, Concurrency: 1,
		RunStep: func(_ context.Context, step func() error) error { return step() }, Pace: func(context.Context, int) error { return nil },
	})
	mirrorAndUpload := func(eventCount api.Position) error {
		r.Mirror(r.site, r.ReadablePosition("site")+eventCount)
		command, err := r.View().UploadToArchive(t.Context(), writer, 0)
		if err == nil {
			r.Commit(command)
		}
		return err
	}
	require.NoError(t, mirrorAndUpload(600))

	// The first upload continues the writer's epoch, and the second starts a new one.
	store.Store = new(objectstoretest.Memory)
	require.ErrorContains(t, mirrorAndUpload(1), "lacks what this realm has archived")
	require.ErrorContains(t, mirrorAndUpload(600), "lacks what this realm has archived")
	store.Store = mounted
	require.NoError(t, mirrorAndUpload(600))

	store.Store = new(objectstoretest.Memory)
	require.Error(t, mirrorAndUpload(1))
	_, err = r.View().RepairArchive(t.Context(), writer, 0, archive.RepairOptions{AcceptsStore: true})
	require.NoError(t, err)
	require.NoError(t, mirrorAndUpload(600))
}

func TestStandbyWithAnArchiveBacksUpWhatItsUplinkHasDeleted(t *testing.T) {
	r := newArchivedRealm(t)
	r.site = openSmallFiles(t, nil, nil)
	r.site.AppendEvents("event", 2000)
	require.NoError(t, r.site.RaiseFloor(r.site.View().Position()))
	r.Mirror(r.site, r.site.View().Position())
	r.Commit(r.uploadView())
	manifest, _, err := r.View().PlanBackup(api.BackupRequest{Realm: "site"})
	require.NoError(t, err)
	require.Zero(t, manifest.Floor().Position)
}

// uploadView returns the command that records a new restore point.
func (r *archivedRealm) uploadView() []byte {
	command, err := r.tryUpload()
	require.NoError(r.t, err)
	return command
}

func (r *archivedRealm) newWriter() *archive.Writer {
	history, err := r.View().ReadOwnHistory()
	require.NoError(r.t, err)
	return archive.NewWriter(archive.WriterConfig{
		Reader: archive.NewReader(r.t.Context(), archive.ReaderConfig{Store: r.objects, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{})}),
		Realm:  "hq", History: history, SegmentBytes: 1, Concurrency: 1,
		RunStep: func(_ context.Context, step func() error) error { return step() }, Pace: func(context.Context, int) error { return nil },
	})
}

func (r *archivedRealm) tryUpload() ([]byte, error) {
	return r.View().UploadToArchive(r.t.Context(), r.newWriter(), 0)
}

// tryRepair accepts the store, declares what is lost, and returns the command that records the next restore point.
func (r *archivedRealm) tryRepair() ([]byte, error) {
	writer := r.newWriter()
	if _, err := r.View().RepairArchive(r.t.Context(), writer, 0, archive.RepairOptions{AcceptsStore: true, DeclaresLoss: true}); err != nil {
		return nil, err
	}
	return r.View().UploadToArchive(r.t.Context(), writer, 0)
}

func (r *archivedRealm) repairArchive() {
	command, err := r.tryRepair()
	require.NoError(r.t, err)
	r.Commit(command)
}

func TestNewArchiveStartsAfterADeletion(t *testing.T) {
	r := newArchivedRealm(t)
	_, manifest := r.mirrorAndDelete(1200)
	mirror, err := r.MirrorLog("site")
	require.NoError(t, err)
	_, err = mirror.Sync()
	require.NoError(t, errors.Join(err, r.Close()))
	lostObjects := r.objects
	r.objects = new(objectstoretest.Memory)
	r.openNode(r.fs)
	require.NoError(t, r.Restore(manifest))
	require.ErrorIs(t, r.View().CheckArchive(t.Context()), archive.ErrMissing)
	r.repairArchive()
	require.NoError(t, r.View().CheckArchive(t.Context()))
	snapshot, err := machine.DecodeManifest(r.SaveCheckpoint())
	require.NoError(t, err)
	require.NoError(t, r.Restore(snapshot.Encode()))
	require.Equal(t, []api.Gap{{Log: machine.MergeLogName, First: 1, Last: 512}, {Log: "site", First: 1, Last: 512}}, r.View().ListGaps())
	r.Mirror(r.site, 3000)
	r.Commit(r.uploadView())
	require.EqualValues(t, 3000, r.View().ArchivedLog("site.0").Mark.Position)
	release, found := r.View().PlanRelease(t.Context(), machine.ReleaseRequest{NeedsSpace: true, Failures: map[string]error{}})
	require.True(t, found)
	r.Commit(release.Command)
	require.NoError(t, r.DropReleased())
	require.Len(t, r.Replay(api.ReadEventsRequest{Realm: "site", After: 1024, History: api.CurrentHistory}), 3000-1024)
	_, err = r.View().ReadEvents(api.ReadEventsRequest{Realm: "site"})
	require.Equal(t, api.CodeEventsLost, api.CodeOf(err))
	require.Equal(t, &api.Gap{Log: "site", First: 1, Last: 512, ResumeAfter: 512}, api.AsError(err, "").Gap)

	for object, err := range lostObjects.List(t.Context(), "hq/", "") {
		require.NoError(t, err)
		if strings.Contains(object.Key, "/segments/") {
			content, err := lostObjects.Read(t.Context(), object.Key)
			require.NoError(t, err)
			require.NoError(t, r.objects.Create(t.Context(), object.Key, content))
		}
	}
	r.repairArchive()
	require.Empty(t, r.View().ListGaps())
	require.Len(t, r.Replay(api.ReadEventsRequest{Realm: "site"}), 3000, "the segments of the lost archive were copied back")
}

func TestSegmentAfterTheReleasedPrefixIsCopiedWhileTheArchiveIsUnreachable(t *testing.T) {
	r := newArchivedRealm(t)
	r.mirrorAndDelete(1200)
	r.Mirror(r.site, 3000)
	command, err := r.View().PlanCopysetChanges([]machine.CopysetChange{{Origin: "site", Epoch: 1, Nodes: []string{"", "b", "c"}}})
	require.NoError(t, err)
	r.Commit(command)
	origin, _ := r.View().Origin("site")
	watermark := r.site.NewWatermark(origin, 3000)
	watermark.Epoch = origin.Placement.Epoch
	r.Commit(machine.EncodeWatermarks([]machine.Watermark{watermark}))

	peer := r.Node
	r.openNode(vfs.NewMemory())
	require.NoError(t, r.Install(t.Context(), peer.SaveCheckpoint()))
	r.Receive(r.site, 3000)
	r.objects.Intercept = func(_, key string, _ func() error) error { return errors.New("unreachable: " + key) }
	history := r.View().Histories()[0]
	missing, err := r.ListMissingSegments(history)
	require.NoError(t, err)
	require.Len(t, missing, 1)
	for isComplete := false; !isComplete; {
		isComplete, err = r.FillSegment(history, missing[0])
		require.NoError(t, err)
	}
}

func TestNothingIsReleasedToAStoreThatLacksTheRecordedManifest(t *testing.T) {
	r := newArchivedRealm(t)
	r.Mirror(r.site, 2000)
	r.Commit(r.uploadView())
	for object, err := range r.objects.List(t.Context(), "hq/", "") {
		if require.NoError(t, err); strings.Contains(object.Key, "/manifests/") {
			require.NoError(t, r.objects.Delete(t.Context(), object.Key))
		}
	}
	request := machine.ReleaseRequest{NeedsSpace: true, Failures: map[string]error{}}
	_, found := r.View().PlanRelease(t.Context(), request)
	require.False(t, found)
	require.ErrorIs(t, request.Failures["site.0"], archive.ErrMissing)
}

func TestDelayedRecordOfAReplacedArchiveHasNoEffect(t *testing.T) {
	r := newArchivedRealm(t)
	r.Mirror(r.site, 2000)
	r.Commit(r.uploadView())
	delayed := r.uploadView()
	r.objects = new(objectstoretest.Memory)
	manifest := r.SaveCheckpoint()
	r.restartWith(r.objects, manifest)
	r.repairArchive()
	r.Commit(delayed)
	require.NoError(t, r.View().CheckArchive(t.Context()))
}
