package export_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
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

// transferToNewSite deletes only unexported events of hq, restarts it, and returns the result of a new site's last transfer.
func transferToNewSite(t *testing.T, isArchiveLost bool) (err error) {
	fs, objects := vfs.NewMemory(), new(objectstoretest.Memory)
	config := newArchivingConfig(t, fs, objects)
	hq := newOrigin(t, config)
	hq.electLeader("hq/prices/")
	hq.commitPlans()
	hq.appendEvents("hq/private/", 3000)
	hq.uploadToArchive(t.Context(), config.Archive)
	require.NoError(t, hq.RaiseFloor(hq.View().Position()))
	require.NoError(t, hq.DeleteFiles())
	manifest := hq.SaveCheckpoint()
	require.NoError(t, hq.Close())

	if isArchiveLost {
		objects = new(objectstoretest.Memory)
		require.NoError(t, objects.Create(t.Context(), "new-archive", nil))
	}
	config = newArchivingConfig(t, fs, objects)
	hq.Node = machinetest.Open(t, config)
	require.NoError(t, hq.Restore(manifest))
	hq.uploadToArchive(t.Context(), config.Archive)
	hq.electLeader("hq/prices/")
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
