package export_test

import (
	"context"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/archive"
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

func (o *origin) uploadToArchive(ctx context.Context, reader *archive.Reader) {
	history, err := o.View().ReadOwnHistory()
	require.NoError(o.t, err)
	command, err := o.View().UploadToArchive(ctx, archive.NewWriter(archive.WriterConfig{
		Reader: reader, Realm: "hq", History: history, SegmentBytes: 1, Concurrency: 1,
		RunStep: func(_ context.Context, step func() error) error { return step() }, Pace: func(context.Context, int) error { return nil },
	}), 0)
	require.NoError(o.t, err)
	o.Commit(command)
}

// deleteEventsAndRestart archives and deletes the whole log, and restarts hq with objects or with a new archive.
func (o *origin) deleteEventsAndRestart(t *testing.T, config machine.Config, objects *objectstoretest.Memory, isArchiveLost bool) {
	o.uploadToArchive(t.Context(), config.Archive)
	require.NoError(t, o.RaiseFloor(o.View().Position()))
	require.NoError(t, o.DeleteFiles())
	manifest := o.SaveCheckpoint()
	require.NoError(t, o.Close())

	if isArchiveLost {
		objects = new(objectstoretest.Memory)
		require.NoError(t, objects.Create(t.Context(), "new-archive", nil))
	}
	config = newArchivingConfig(t, config.FS, objects)
	o.Node = machinetest.Open(t, config)
	require.NoError(t, o.Restore(manifest))
	o.uploadToArchive(t.Context(), config.Archive)
	o.electLeader("hq/prices/")
}

// transferToNewSite deletes only unexported events of hq, restarts it, and returns the result of a new site's last transfer.
func transferToNewSite(t *testing.T, isArchiveLost bool) (err error) {
	fs, objects := vfs.NewMemory(), new(objectstoretest.Memory)
	config := newArchivingConfig(t, fs, objects)
	hq := newOrigin(t, config)
	hq.electLeader("hq/prices/")
	hq.commitPlans()
	hq.appendEvents("hq/private/", 3000)
	hq.deleteEventsAndRestart(t, config, objects, isArchiveLost)
	hq.commitAppends(hq.newAppend("hq/prices/today"))

	site := hq.newReceiver(machine.Config{Realm: "site"}, "first")
	for range 3 { // The first transfer only subscribes.
		hq.commitPlans()
		err = site.transferLog()
	}
	require.Equal(t, err == nil, site.receivedStreams["hq/prices/today"], "transfer error: %v", err)
	return err
}

func TestKnownIssueNewSiteGetsLaterExportsAfterANewArchive(t *testing.T) {
	require.NoError(t, transferToNewSite(t, false))
	err := transferToNewSite(t, true)
	if err != nil {
		require.ErrorContains(t, err, "from the archive")
	}
	knownissue.ExpectFailure(t, err == nil, "a filtered transfer starts at position 1, which only the lost archive had")
}

func TestWantForAPartitionWithLostEventsIsRefusedAndDelaysNoOtherGrant(t *testing.T) {
	for name, isArchiveLost := range map[string]bool{"kept archive": false, "new archive": true} {
		t.Run(name, func(t *testing.T) {
			objects := new(objectstoretest.Memory)
			config := newArchivingConfig(t, vfs.NewMemory(), objects)
			hq := newOrigin(t, config)
			hq.electLeader("hq/prices/")
			site := hq.newReceiver(siteConfig, "id")
			hq.publishJob("site", "@hq/map/{area}")
			hq.buildPartition("hq/map/old", "hq.0")
			site.catchUp()
			hq.appendEvents("hq/private/", 3000)
			site.catchUp()
			hq.deleteEventsAndRestart(t, config, objects, isArchiveLost)
			site.exchange = nil

			for _, name := range []string{"hq/map/old", "hq/map/new"} {
				batch := model.NewBatch("site", name)
				batch.CreateWant(path.Base(name), model.WantCreated{Partition: name})
				site.Commit(machine.EncodeAppend(batch.Appends()))
				hq.Mirror(site.Node, site.View().Position())
				site.catchUp()
			}
			hq.buildPartition("hq/map/new", "hq.1")
			site.catchUp()
			site.requireExported("hq/build/partition/map/new")
			require.Empty(t, hq.checkPartitions("site", "hq/map/new"))
			if isArchiveLost {
				require.Equal(t, api.CodePermissionDenied, hq.checkPartitions("site", "hq/map/old"))
			} else {
				site.requireExported("hq/build/output/hq.0")
			}
		})
	}
}
