package export_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/index"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

// startSiteBeyondGap returns a site that has copied hq up to its end. Then hq has deleted a job, an event of stream and
// unexported events, and has appended to hq/prices/today and hq/stock/today. loseArchive makes the deleted events a gap.
func startSiteBeyondGap(t *testing.T, stream string) (_ *origin, _ *receiver, loseArchive func()) {
	objects := new(objectstoretest.Memory)
	config := newArchivingConfig(t, vfs.NewMemory(), objects)
	hq := newOrigin(t, config)
	hq.electLeader("hq/prices/")
	site := hq.newReceiver(siteConfig, "id")
	hq.appendEvents("hq/private/", 700)
	hq.publishJob("site")
	hq.commitAppends(hq.newAppend(stream))
	site.catchUp()
	hq.appendEvents("hq/private/", 3000)
	site.catchUp()
	hq.deleteEventsAndRestart(t, config, objects, false)
	site.exchange = nil
	hq.commitAppends(hq.newAppend("hq/prices/today"), hq.newAppend("hq/stock/today"))
	site.catchUp()
	return hq, site, func() {
		hq.restartWithArchive(t, config, objects, true)
		require.True(t, hq.View().HasGaps())
		site.exchange = nil
	}
}

func TestBackfillOfARestoredSitePassesAGap(t *testing.T) {
	hq, site, loseArchive := startSiteBeyondGap(t, "hq/private/old")
	backup := site.takeBackup("")
	loseArchive()
	hq.commitAppends(hq.newAppend("hq/prices/today"))
	restored := hq.restoreReceiver(t, backup)
	restored.catchUp()
	restored.requireExported("hq/prices/today")
	jobs, code := readStream(restored.Node, "hq/build/job/plan")
	require.Len(t, jobs, 1, code)
}

func TestBackfillHasTheSameRowsWithAGapAsWithTheArchive(t *testing.T) {
	hq, site, loseArchive := startSiteBeyondGap(t, "hq/private/old")
	backup := site.takeBackup("")
	withArchive := hq.restoreReceiver(t, backup)
	withArchive.catchUp()
	loseArchive()
	withGap := hq.restoreReceiver(t, backup)
	require.NoError(t, withGap.transferLog())
	require.True(t, withGap.receivedStreams["hq/build/job/plan"])
	require.Equal(t, withArchive.readBoundary(), withGap.readBoundary())
}

func TestAddedExportIsBackfilledAfterAGapInAnEarlierExport(t *testing.T) {
	hq, site, loseArchive := startSiteBeyondGap(t, "hq/prices/old")
	loseArchive()
	hq.electLeader("hq/prices/", "hq/stock/")
	site.catchUp()
	site.requireExported("hq/stock/today")
	events, code := readStream(site.Node, "hq/prices/old")
	require.Len(t, events, 1, code)
}

func TestKnownIssueSiteWhoseCopyEndsInAGapGetsLaterExports(t *testing.T) {
	objects := new(objectstoretest.Memory)
	config := newArchivingConfig(t, vfs.NewMemory(), objects)
	hq := newOrigin(t, config)
	hq.electLeader("hq/prices/")
	site := hq.newReceiver(siteConfig, "id")
	hq.appendEvents("hq/private/", 700)
	site.catchUp()
	hq.appendEvents("hq/private/", 3000)
	hq.deleteEventsAndRestart(t, config, objects, true)
	hq.commitAppends(hq.newAppend("hq/prices/today"))
	site.exchange = nil
	err := site.transferLog()
	knownissue.ExpectFailure(t, err == nil, "the placeholders after the first selection need the commit times of the lost events")
	require.ErrorContains(t, err, "lost")

	// The remedy is a restore of the site without its copy.
	restored := hq.restoreReceiver(t, site.takeBackup("site"))
	restored.catchUp()
	restored.requireExported("hq/prices/today")
}

func TestBackfillPassesAGapWhoseIndexHasOutlastedItsBlocks(t *testing.T) {
	objects := new(objectstoretest.Memory)
	config := newArchivingConfig(t, vfs.NewMemory(), objects)
	config.Resources = indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1, Index: index.ResourceOptions{MemtableEvents: 3000}})
	hq := newOrigin(t, config)
	hq.electLeader("hq/prices/")
	site := hq.newReceiver(siteConfig, "id")
	hq.appendEvents("hq/private/", 700)
	hq.publishJob("site")
	hq.appendEvents("hq/private/", 3000)
	site.catchUp()
	hq.uploadToArchive(t.Context(), config.Archive)
	// One file of the index has positions on both sides of the floor.
	hq.OwnLog().SetStable(hq.View().Position())
	for hasWorked := true; hasWorked; {
		var err error
		hasWorked, err = hq.OwnLog().Maintain()
		require.NoError(t, err)
	}
	require.NoError(t, hq.RaiseFloor(2048))
	require.NoError(t, hq.DeleteFiles())
	hq.restartWithArchive(t, config, objects, true)
	require.True(t, hq.View().HasGaps())

	restored := hq.restoreReceiver(t, site.takeBackup(""))
	restored.catchUp()
	jobs, code := readStream(restored.Node, "hq/build/job/plan")
	require.Len(t, jobs, 1, code)
}
