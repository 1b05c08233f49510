package system

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/objectstore"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/test/simulation"
)

var errStoreFailed = errors.New("the object store has failed")

// enableArchive gives r a store that refuses some requests and loses the answers to others, and a budget that keeps nothing.
func (r *realm) enableArchive() {
	failureProbability := simulation.DrawItem(r.Scheduler, 0, 0.02)
	r.objects = &objectstoretest.Memory{Intercept: func(_, _ string, run func() error) error {
		if !r.fleet.DrawBool(failureProbability) {
			return run()
		}
		if r.fleet.DrawBool(0.5) {
			_ = run()
		}
		r.fleet.counts["archive/failed_requests"]++
		return errStoreFailed
	}}
}

func (r *realm) newArchiveReader() *archive.Reader {
	if r.objects == nil {
		return nil
	}
	return r.newArchiveReaderOf(r.objects)
}

func (r *realm) newArchiveReaderOf(store objectstore.Store) *archive.Reader {
	return archive.NewReader(context.Background(), archive.ReaderConfig{Store: store, Resources: indexedlog.NewResources(r.resources), CacheBytes: 1 << 20})
}

func skipPacing(context.Context, int) error { return nil }

// startArchiver lets a node upload long after it has lost the leadership, and commit the result later still.
func (s *server) startArchiver() {
	if s.realm.objects == nil {
		return
	}
	var writer *archive.Writer
	mount := &mountPoint{Store: s.realm.objects}
	tail := &archive.TailWriter{Reader: s.realm.newArchiveReaderOf(mount), Realm: s.realm.name}
	upload := func(view *machine.View) {
		history, err := view.ReadOwnHistory()
		if err != nil {
			return
		}
		if writer == nil {
			writer = archive.NewWriter(archive.WriterConfig{
				Reader: s.realm.newArchiveReaderOf(mount), Realm: s.realm.name, History: history, SegmentBytes: 1, Concurrency: 1,
				RunStep: func(_ context.Context, step func() error) error { return step() }, Pace: skipPacing,
			})
		}
		// Before the first restore point, nothing distinguishes an empty mount point from the store.
		if s.realm.unmountsArchive && view.ArchivedLog(s.realm.name).Mark.Position > 0 && s.DrawBool(0.3) {
			defer s.scheduleUnmount(mount)()
		}
		var command []byte
		_ = s.reserve.ReadWithFallback(view, func(view *machine.View) (err error) {
			tail.History = history
			_ = view.UploadTail(context.Background(), tail)
			s.repairArchive(view, writer)
			command, err = view.UploadToArchive(context.Background(), writer, s.Now())
			return err
		})
		if command != nil {
			s.schedule(s.DrawDuration(time.Second), func() { s.proposeCommand(command, ignoreAnswer) })
		}
		_ = writer.Clean(context.Background())
	}
	s.repeat(time.Second, func() {
		if s.node.Status().State == api.StateLeader || !s.realm.hasOnlyLeaderUploads && s.DrawBool(0.05) {
			s.admitRead(false, upload)
		}
	})
	s.repeat(maintenanceInterval, s.deleteArchived)
}

// mountPoint is a store whose content can be replaced.
type mountPoint struct {
	objectstore.Store
	// changeCount stays 0 without realm.mountPointObjects, so that those runs depend on the order of the writer's checks alone.
	changeCount uint64
}

func (m *mountPoint) CountMountChanges() uint64 { return m.changeCount }

// scheduleUnmount sends a random range of the next requests of mount to an empty store, and returns the function that ends that.
func (s *server) scheduleUnmount(mount *mountPoint) (remount func()) {
	mounted, unmounted := s.realm.objects, new(objectstoretest.Memory)
	if s.realm.mountPointObjects != nil {
		unmounted = s.realm.mountPointObjects
	}
	injectFailure, requestCount := mounted.Intercept, 0
	firstCount := simulation.DrawItem(s.realm.Scheduler, 1, 2, 3, 4, 6, 8, 12)
	endCount := firstCount + simulation.DrawItem(s.realm.Scheduler, 1, 2, 3, 4, 8, 100)
	unmounted.Intercept = func(operation, key string, run func() error) error {
		if s.realm.mountPointObjects != nil && (requestCount == firstCount || requestCount == endCount) {
			mount.changeCount++
		}
		requestCount++
		mount.Store = mounted
		if firstCount <= requestCount && requestCount < endCount {
			mount.Store = unmounted
		}
		if injectFailure == nil {
			return run()
		}
		return injectFailure(operation, key, run)
	}
	mounted.Intercept = unmounted.Intercept
	return func() {
		mount.Store, mounted.Intercept = mounted, nil
		s.realm.requireIntactPoint()
		mounted.Intercept = injectFailure
	}
}

func (s *server) deleteArchived() {
	if !s.node.Status().Confirmed || s.realm.keepsArchived {
		return
	}
	if release, found := s.View().PlanRelease(context.Background(), machine.ReleaseRequest{NeedsSpace: true, Failures: map[string]error{}}); found {
		s.counts["archive/releases"]++
		s.proposeCommand(release.Command, ignoreAnswer)
	}
	_ = s.DropReleased() // As in production, a failed step is repeated later.
}

// requireIntactPoint verifies and returns the only restore point.
func (r *realm) requireIntactPoint() machine.RestorePoint {
	t, reader := r.fleet.t, r.newArchiveReader()
	points, err := machine.ListRestorePoints(reader, r.name)
	require.NoError(t, err)
	require.Len(t, points, 1)
	require.NoError(t, reader.Verify(t.Context(), points[0].Logs, math.MaxInt, skipPacing))
	return points[0]
}

// requireCompleteArchive compares the last restore point with the histories of the origins.
func (r *realm) requireCompleteArchive() {
	t := r.fleet.t
	r.objects.Intercept, r.unmountsArchive = nil, false
	r.fleet.RunFor(3 * time.Second)
	reader, point := r.newArchiveReader(), r.requireIntactPoint()
	for _, site := range r.fleet.realms[1:] {
		log, err := reader.LoadLog(archive.FindLog(point.Logs, machine.Origin{Realm: site.name}.LogName()))
		require.NoError(t, err)
		require.Positive(t, log.End())
		for page := (indexedlog.RangePage{}); !page.Done; {
			page, err = log.ReadRange(indexedlog.RangeRequest{First: page.Next, Last: log.End()})
			require.NoError(t, err)
			for _, stored := range page.Events {
				site.history.checkEvent("archive", stored)
			}
		}
	}
}

func runArchivedFaults(t *testing.T, seed uint64, unmountsArchive bool, addFaults ...func(headquarters *realm)) *fleet {
	f := newFleet(t, seed)
	headquarters := f.addPlacedRealms(simulation.DrawItem(f.Scheduler, 3, 3, 5))
	headquarters.enableArchive()
	headquarters.unmountsArchive = unmountsArchive
	for _, addFault := range addFaults {
		addFault(headquarters)
	}
	// Blocks are the unit of deletion.
	for range 100 {
		site := simulation.DrawItem(f.Scheduler, f.realms[1:]...)
		f.After(5*time.Second+f.DrawDuration(time.Minute), func() { site.sendAppend(site.newAppend(blockBytes), clientTimeout, ignoreAnswer) })
	}
	f.runFaultPhases()
	headquarters.requireCompleteArchive()
	return f
}

func TestArchivedMirrorsSurviveRandomFaults(t *testing.T) {
	simulation.RunSeeds(t, 8, func(t *testing.T, seed uint64) { runArchivedFaults(t, seed, false) })
}

func TestArchiveSurvivesUnmountsDuringUploads(t *testing.T) {
	simulation.RunSeeds(t, 3, func(t *testing.T, seed uint64) { runArchivedFaults(t, seed, true) })
}

func (r *realm) listObjectKeys(substring string) (keys []string) {
	defer r.suspendStoreFailures()()
	for object, err := range r.objects.List(context.Background(), "", "") {
		require.NoError(r.fleet.t, err)
		if strings.Contains(object.Key, substring) {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

func (r *realm) suspendStoreFailures() (resume func()) {
	injectFailure := r.objects.Intercept
	r.objects.Intercept = nil
	return func() { r.objects.Intercept = injectFailure }
}

func (r *realm) damageLatestManifest() {
	defer r.suspendStoreFailures()()
	if keys := r.listObjectKeys("/manifests/"); len(keys) > 0 {
		require.NoError(r.fleet.t, r.objects.Replace(context.Background(), slices.Max(keys), []byte("damaged")))
	}
}

// copyManifestsToMountPoint leaves the current manifests in the mount point, where they precede every later one.
func (r *realm) copyManifestsToMountPoint() {
	defer r.suspendStoreFailures()()
	r.mountPointObjects = new(objectstoretest.Memory)
	keys := r.listObjectKeys("/manifests/")
	for _, key := range keys[:max(0, len(keys)-1)] {
		content, err := r.objects.Read(context.Background(), key)
		require.NoError(r.fleet.t, errors.Join(err, r.mountPointObjects.Create(context.Background(), key, content)))
	}
}

// scheduleRepeatedly runs fault during the shortest phase of node faults.
func (r *realm) scheduleRepeatedly(fault func()) {
	for range 20 {
		r.fleet.After(3*time.Second+r.fleet.DrawDuration(10*time.Second), fault)
	}
}

func TestArchiveSurvivesAMountPointWithStrayManifests(t *testing.T) {
	simulation.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		runArchivedFaults(t, seed, true, func(r *realm) { r.scheduleRepeatedly(r.copyManifestsToMountPoint) })
	})
}

// deletePieces removes what a replica may lack although it has the latest manifest.
// Those of the own log stay, because the writer refuses a store without any event.
func (r *realm) deletePieces() {
	defer r.suspendStoreFailures()()
	for _, key := range r.listObjectKeys("/temporary/") {
		if strings.HasSuffix(key, ".events") && !strings.Contains(key, "-"+r.name+"-") {
			require.NoError(r.fleet.t, r.objects.Delete(context.Background(), key))
		}
	}
}

func TestArchiveReplacesMissingPieces(t *testing.T) {
	simulation.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		headquarters := runArchivedFaults(t, seed, false, func(r *realm) { r.scheduleRepeatedly(r.deletePieces) }).realms[0]
		headquarters.deletePieces()
		headquarters.requireCompleteArchive()
	})
}

func TestArchiveContinuesAfterDamagedManifests(t *testing.T) {
	simulation.RunSeeds(t, 3, func(t *testing.T, seed uint64) {
		runArchivedFaults(t, seed, false, func(r *realm) { r.scheduleRepeatedly(r.damageLatestManifest) })
	})
}

func TestArchivedRunsReachEveryMechanism(t *testing.T) {
	t.Parallel()
	missing := []string{"releases", "failed_requests"}
	for seed := uint64(1); seed <= 20 && len(missing) > 0; seed++ {
		counts := runArchivedFaults(t, seed, false).counts
		t.Log("releases:", counts["archive/releases"])
		missing = slices.DeleteFunc(missing, func(name string) bool { return counts["archive/"+name] > 0 })
	}
	require.Empty(t, missing)
}
