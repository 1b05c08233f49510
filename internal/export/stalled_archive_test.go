package export_test

import (
	"context"
	"fmt"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// archiveRequestTimeout is the virtual time after which a request to the stalled archive fails.
const archiveRequestTimeout = 10 * time.Second

// sendWant commits a want for the partition name, and mirrors it to the origin.
func (r *receiver) sendWant(name string) {
	batch := model.NewBatch(r.Realm, name)
	batch.CreateWant(path.Base(name), model.WantCreated{Partition: name})
	r.Commit(machine.EncodeAppend(batch.Appends()))
	r.origin.Mirror(r.Node, r.View().Position())
}

// measureGrantDelay returns the virtual time until site-02 is granted a new partition, while the archive
// is stalled and site-01 has archivedWantCount wants for partitions whose events are only in the archive.
func measureGrantDelay(t *testing.T, archivedWantCount int) (delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		objects := new(objectstoretest.Memory)
		config := newArchivingConfig(t, vfs.NewMemory(), objects)
		hq := newOrigin(t, config)
		hq.electLeader("hq/prices/")
		first, second := hq.newReceiver(machine.Config{Realm: "site-01"}, "first"), hq.newReceiver(machine.Config{Realm: "site-02"}, "second")
		hq.publishJob("site-*", "@hq/map/{area}")
		for index := range 12 {
			hq.buildPartition(fmt.Sprint("hq/map/old-", index), fmt.Sprint("hq.", index))
		}
		first.catchUp()
		second.catchUp()
		hq.appendEvents("hq/private/", 3000)
		hq.deleteEventsAndRestart(t, config, objects, false)
		// This grant caches the archive's metadata, so that the next new partition needs no request.
		second.sendWant("hq/map/before-stall")
		hq.commitPlans()

		objects.Intercept = func(string, string, func() error) error {
			time.Sleep(archiveRequestTimeout)
			return context.DeadlineExceeded
		}
		for index := range archivedWantCount {
			first.sendWant(fmt.Sprint("hq/map/old-", index))
		}
		second.sendWant("hq/map/new")
		start := time.Now()
		for range 10 {
			// A plan can have both an error for site-01 and the grant of site-02.
			appends, err := hq.planner.Plan(hq.openSnapshot("hq"), hq.openMirrors(), true)
			if err != nil {
				t.Log("plan error:", err)
			}
			if len(appends) > 0 {
				hq.commitAppends(appends)
			}
			isExported, err := hq.config.ArePartitionsExported(hq.openSnapshot("hq"), "site-02", []string{"hq/map/new"})
			require.NoError(t, err)
			if isExported {
				delay = time.Since(start)
				return
			}
		}
		require.FailNow(t, "site-02 has no grant for hq/map/new after 10 plans")
	})
	return delay
}

func TestKnownIssueStalledArchiveDelaysNoGrantOfAnotherSite(t *testing.T) {
	require.Zero(t, measureGrantDelay(t, 0), "the grant of a new partition must need no archive request")
	delay := measureGrantDelay(t, 12)
	knownissue.ExpectFailure(t, delay < archiveRequestTimeout,
		fmt.Sprintf("one plan serves all subscribers, so the archive reads for site-01 delay the grant of site-02 by %v of virtual time", delay))
}
