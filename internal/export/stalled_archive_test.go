package export_test

import (
	"context"
	"fmt"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/export"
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

// slowArchiveFixture has two sites, and archivedPartitionCount partitions of hq whose events are only in the archive.
type slowArchiveFixture struct {
	*origin
	first, second *receiver
	logError      func(...any)
	others        []*receiver
	// requestDelay is the time.Duration of each request to the archive. From archiveRequestTimeout on, the request fails.
	requestDelay atomic.Int64
	tasks        sync.WaitGroup
	stepEnded    <-chan struct{}
}

const archivedPartitionCount = 12

// runWithSlowArchive calls test in virtual time, after site-01 has sent a want for each archived partition.
func runWithSlowArchive(t *testing.T, requestDelay time.Duration, test func(t *testing.T, hq *slowArchiveFixture)) {
	runWithIdleSites(t, requestDelay, 0, func(t *testing.T, hq *slowArchiveFixture) {
		for index := range archivedPartitionCount {
			hq.first.sendWant(formatMapPartition(2026, index))
		}
		test(t, hq)
	})
}

// runWithIdleSites calls test in virtual time, before any want for an archived partition. The fixture has otherSiteCount further sites.
func runWithIdleSites(t *testing.T, requestDelay time.Duration, otherSiteCount int, test func(t *testing.T, hq *slowArchiveFixture)) {
	synctest.Test(t, func(t *testing.T) {
		objects := new(objectstoretest.Memory)
		config := newArchivingConfig(t, vfs.NewMemory(), objects)
		hq := &slowArchiveFixture{origin: newOrigin(t, config), logError: t.Log}
		defer hq.tasks.Wait()
		hq.electLeader("hq/prices/")
		hq.first, hq.second = hq.newReceiver(machine.Config{Realm: "site-01"}, "first"), hq.newReceiver(machine.Config{Realm: "site-02"}, "second")
		hq.publishJob("site-*", "@hq/map/{day}")
		for index := range archivedPartitionCount {
			hq.buildPartition(formatMapPartition(2026, index), fmt.Sprint("hq.", index))
		}
		hq.first.catchUp()
		hq.second.catchUp()
		for index := range otherSiteCount {
			hq.others = append(hq.others, hq.newReceiver(machine.Config{Realm: fmt.Sprint("site-00-", index)}, "other"))
			hq.others[index].catchUp()
		}
		hq.appendEvents("hq/private/", 3000)
		hq.deleteEventsAndRestart(t, config, objects, false)
		hq.first.exchange = nil // The restart has ended its transfer.
		// This grant caches the archive's metadata, so that the next new partition needs no request.
		hq.second.sendWant("hq/map/2025-01-01")
		hq.commitPlans()

		hq.requestDelay.Store(int64(requestDelay))
		objects.Intercept = func(_, _ string, run func() error) error {
			delay := time.Duration(hq.requestDelay.Load())
			time.Sleep(delay)
			if delay >= archiveRequestTimeout {
				return context.DeadlineExceeded
			}
			return run()
		}
		hq.stepEnded = hq.planner.EnableBackgroundSteps(hq.tasks.Go)
		test(t, hq)
	})
}

// planUntil commits plans until isDone, and returns the elapsed time. After an empty plan it waits for a result, or for a second.
func (f *slowArchiveFixture) planUntil(isDone func() bool) time.Duration {
	start := time.Now()
	for range 200 {
		// A plan can have both an error for site-01 and the grant of site-02.
		appends, err := f.planner.Plan(f.openSnapshot("hq"), f.openMirrors(), true)
		if err != nil {
			f.logError("plan error:", err)
		}
		if len(appends) == 0 {
			select {
			case <-f.stepEnded:
			case <-time.After(time.Second):
			}
			continue
		}
		if f.commitAppends(appends); isDone() {
			return time.Since(start)
		}
	}
	require.FailNow(f.t, "isDone is false after 200 plans")
	return 0
}

// planUntilExported is planUntil for the export of the partition name to realm.
func (f *slowArchiveFixture) planUntilExported(realm, name string) time.Duration {
	return f.planUntil(func() bool {
		isExported, err := f.config.ArePartitionsExported(f.openSnapshot("hq"), realm, []string{name})
		require.NoError(f.t, err)
		return isExported
	})
}

func TestStalledArchiveDelaysNoGrantOfAnotherSite(t *testing.T) {
	runWithIdleSites(t, archiveRequestTimeout, 0, func(t *testing.T, hq *slowArchiveFixture) {
		hq.second.sendWant("hq/map/2024-01-01")
		require.Zero(t, hq.planUntilExported("site-02", "hq/map/2024-01-01"), "the grant of a new partition must need no archive request")
	})
	runWithSlowArchive(t, archiveRequestTimeout, func(t *testing.T, hq *slowArchiveFixture) {
		// The stall outlasts the steps for the grants of site-01, and several for their backfill.
		for index := range 30 {
			name := formatMapPartition(2027, index)
			hq.second.sendWant(name)
			require.Zero(t, hq.planUntilExported("site-02", name))
			time.Sleep(archiveRequestTimeout)
		}
		hq.requestDelay.Store(0)
		hq.planUntilExported("site-01", "hq/map/2026-01-01")
		hq.first.catchUp()
		for index := range archivedPartitionCount {
			hq.first.requireExported(model.PartitionStream(formatMapPartition(2026, index)))
		}
	})
}

func TestSlowArchiveYieldsTheGrantsOfArchivedPartitions(t *testing.T) {
	runWithSlowArchive(t, time.Second, func(_ *testing.T, hq *slowArchiveFixture) {
		hq.planUntilExported("site-01", "hq/map/2026-01-01")
		hq.first.catchUp()
		hq.first.requireExported(model.PartitionStream("hq/map/2026-01-01"))
	})
}

func TestStalledArchiveDelaysNoRemovalOfAPrefix(t *testing.T) {
	runWithSlowArchive(t, archiveRequestTimeout, func(t *testing.T, hq *slowArchiveFixture) {
		hq.electLeader()
		hq.stepEnded = hq.planner.EnableBackgroundSteps(hq.tasks.Go)
		planCount := 0
		require.Less(t, hq.planUntil(func() bool { planCount++; return planCount == 2 }), time.Second, "the policy, and then the selections")
		hq.appendEvents("hq/prices/", 1)
		hq.requestDelay.Store(0)
		hq.planUntilExported("site-01", "hq/map/2026-01-01")
		hq.first.catchUp()
		require.Zero(t, hq.first.countStored("hq/prices/0"))
	})
}

func TestArchiveReadsOfManySitesDelayNoGrantOfAnotherSite(t *testing.T) {
	runWithIdleSites(t, archiveRequestTimeout, 65, func(t *testing.T, hq *slowArchiveFixture) {
		for _, site := range hq.others {
			site.sendWant("hq/map/2026-01-01")
		}
		hq.second.sendWant("hq/map/2024-01-01")
		delay := hq.planUntilExported("site-02", "hq/map/2024-01-01")
		hq.requestDelay.Store(0)
		require.Zero(t, delay)
	})
}

func TestArchiveReadsOfAFirstSelectionDelayNoGrantOfAnotherSite(t *testing.T) {
	runWithIdleSites(t, archiveRequestTimeout, 0, func(t *testing.T, hq *slowArchiveFixture) {
		// The request dates from a position that is now only in the archive.
		hq.commitAppends([]api.StreamAppend{export.NewRequestAppend("hq", export.Request{Origin: "hq", Realm: "site-03", ID: "third", UntimedEnd: 100})})
		hq.second.sendWant("hq/map/2024-01-01")
		delay := hq.planUntilExported("site-02", "hq/map/2024-01-01")
		hq.requestDelay.Store(0)
		require.Zero(t, delay)
	})
}

func formatMapPartition(year, dayIndex int) string {
	return "hq/map/" + time.Date(year, time.January, 1+dayIndex, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
}
