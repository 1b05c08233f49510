package export_test

import (
	"context"
	"errors"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func newArchivingConfig(t *testing.T, fs vfs.FS, objects *objectstoretest.Memory) machine.Config {
	resources := indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1})
	reader := archive.NewReader(t.Context(), archive.ReaderConfig{Store: objects, Resources: resources, CacheBytes: 1 << 20})
	return machine.Config{Realm: "hq", FS: fs, Resources: resources, Archive: reader}
}

func (o *origin) newArchiveWriter(reader *archive.Reader) *archive.Writer {
	history, err := o.View().ReadOwnHistory()
	require.NoError(o.t, err)
	return archive.NewWriter(archive.WriterConfig{
		Reader: reader, Realm: "hq", History: history, SegmentBytes: 1, Concurrency: 1,
		RunStep: func(_ context.Context, step func() error) error { return step() }, Pace: func(context.Context, int) error { return nil },
	})
}

func (o *origin) uploadToArchive(ctx context.Context, reader *archive.Reader) {
	writer := o.newArchiveWriter(reader)
	if errors.Is(o.View().CheckArchive(ctx), archive.ErrMissing) {
		_, err := o.View().RepairArchive(ctx, writer, 0, archive.RepairOptions{AcceptsStore: true, DeclaresLoss: true})
		require.NoError(o.t, err)
	}
	command, err := o.View().UploadToArchive(ctx, writer, 0)
	require.NoError(o.t, err)
	o.Commit(command)
}

// deleteEventsAndRestart archives and deletes the whole log, and restarts hq with objects or with a new archive.
func (o *origin) deleteEventsAndRestart(t *testing.T, config machine.Config, objects *objectstoretest.Memory, isArchiveLost bool) {
	o.uploadToArchive(t.Context(), config.Archive)
	require.NoError(t, o.RaiseFloor(o.View().Position()))
	require.NoError(t, o.DeleteFiles())
	o.restartWithArchive(t, config, objects, isArchiveLost)
}

// restartWithArchive restarts hq with objects or with a new archive.
func (o *origin) restartWithArchive(t *testing.T, config machine.Config, objects *objectstoretest.Memory, isArchiveLost bool) {
	manifest := o.SaveCheckpoint()
	require.NoError(t, o.Close())

	if isArchiveLost {
		objects = new(objectstoretest.Memory)
	}
	config = newArchivingConfig(t, config.FS, objects)
	o.Node = machinetest.Open(t, config)
	require.NoError(t, o.Restore(manifest))
	o.uploadToArchive(t.Context(), config.Archive)
	o.electLeader("hq/prices/")
}

// startOriginWithGap returns an hq that has deleted a job, an event of stream and unexported events, and that may then have lost its archive.
func startOriginWithGap(t *testing.T, stream string, isArchiveLost bool) *origin {
	objects := new(objectstoretest.Memory)
	config := newArchivingConfig(t, vfs.NewMemory(), objects)
	hq := newOrigin(t, config)
	hq.electLeader("hq/prices/")
	hq.commitPlans()
	hq.appendEvents("hq/private/", 700)
	hq.publishJob("site")
	hq.commitAppends(hq.newAppend(stream))
	hq.appendEvents("hq/private/", 3000)
	hq.deleteEventsAndRestart(t, config, objects, isArchiveLost)
	require.Equal(t, isArchiveLost, hq.View().HasGaps())
	hq.commitAppends(hq.newAppend("hq/prices/today"))
	return hq
}

func TestNewSiteGetsJobsAndLaterExportsAfterAGap(t *testing.T) {
	for name, isArchiveLost := range map[string]bool{"kept archive": false, "new archive": true} {
		t.Run(name, func(t *testing.T) {
			hq := startOriginWithGap(t, "hq/private/old", isArchiveLost)
			site := hq.newReceiver(machine.Config{Realm: "site"}, "first")
			site.catchUp()
			site.requireExported("hq/prices/today")
			jobs, _ := readStream(site.Node, "hq/build/job/plan")
			require.Len(t, jobs, 1)

			// A transfer that is interrupted within the gap can continue.
			copied, err := site.View().OpenSnapshot("hq")
			require.NoError(t, err)
			subscriber, err := copied.DescribeSubscriber("first", 600)
			require.NoError(t, err)
			own, err := hq.View().OpenSnapshot("hq")
			require.NoError(t, err)
			filter := own.NewFilter(export.Access{Remote: "site"}, subscriber, event.Mark{Position: 600})
			_, err = filter.FindVerbatimEnd(own.End)
			require.NoError(t, err)
			isMatch, err := filter.MatchesFingerprint(subscriber.Fingerprint)
			require.True(t, isMatch, err)
			result, err := filter.Scan(eventlog.Range{First: 601, Last: own.End})
			require.NoError(t, err)
			require.Equal(t, own.End+1, result.Next)
		})
	}
}

func TestWantForAPartitionWithLostEventsIsRefusedAndDelaysNoOtherGrant(t *testing.T) {
	for name, isArchiveLost := range map[string]bool{"kept archive": false, "new archive": true} {
		t.Run(name, func(t *testing.T) {
			objects := new(objectstoretest.Memory)
			config := newArchivingConfig(t, vfs.NewMemory(), objects)
			hq := newOrigin(t, config)
			hq.electLeader("hq/prices/")
			site := hq.newReceiver(siteConfig, "id")
			hq.publishJob("site", "@hq/map/{day}")
			hq.buildPartition("hq/map/2026-01-01", "hq.0")
			site.catchUp()
			hq.appendEvents("hq/private/", 3000)
			site.catchUp()
			hq.deleteEventsAndRestart(t, config, objects, isArchiveLost)
			site.exchange = nil

			for _, name := range []string{"hq/map/2026-01-01", "hq/map/2027-01-01"} {
				batch := model.NewBatch("site", name)
				batch.CreateWant(path.Base(name), model.WantCreated{Partition: name})
				site.Commit(machine.EncodeAppend(batch.Appends()))
				hq.Mirror(site.Node, site.View().Position())
				site.catchUp()
			}
			hq.buildPartition("hq/map/2027-01-01", "hq.1")
			site.catchUp()
			site.requireExported("hq/build/partition/map/2027-01-01")
			require.Empty(t, hq.checkPartitions("site", "hq/map/2027-01-01"))
			if isArchiveLost {
				require.Equal(t, api.CodePermissionDenied, hq.checkPartitions("site", "hq/map/2026-01-01"))
			} else {
				site.requireExported("hq/build/output/hq.0")
			}
		})
	}
}
