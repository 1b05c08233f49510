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
	"github.com/kolvana/realmlog/internal/base/knownissue"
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
	requestDelay  atomic.Int64
	tasks         sync.WaitGroup
	lateStepEnded <-chan struct{}
}

const archivedPartitionCount = 12

// runWithSlowArchive calls test in virtual time, after site-01 has sent a want for each archived partition.
func runWithSlowArchive(t *testing.T, requestDelay time.Duration, test func(t *testing.T, hq *slowArchiveFixture)) {
	runWithIdleSites(t, requestDelay, 0, func(t *testing.T, hq *slowArchiveFixture) {
		for index := range archivedPartitionCount {
			hq.first.sendWant(fmt.Sprint("hq/map/old-", index))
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
		hq.publishJob("site-*", "@hq/map/{area}")
		for index := range archivedPartitionCount {
			hq.buildPartition(fmt.Sprint("hq/map/old-", index), fmt.Sprint("hq.", index))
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
		hq.second.sendWant("hq/map/before-stall")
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
		hq.lateStepEnded = hq.planner.EnableBackgroundSteps(hq.tasks.Go)
		test(t, hq)
	})
}

// planUntil commits plans until isDone, and returns the elapsed time. After an empty plan it waits for the end of a late step.
func (f *slowArchiveFixture) planUntil(isDone func() bool) time.Duration {
	start := time.Now()
	for range 20 {
		// A plan can have both an error for site-01 and the grant of site-02.
		appends, err := f.planner.Plan(f.openSnapshot("hq"), f.openMirrors(), true)
		if err != nil {
			f.logError("plan error:", err)
		}
		if len(appends) == 0 {
			<-f.lateStepEnded
			continue
		}
		if f.commitAppends(appends); isDone() {
			return time.Since(start)
		}
	}
	require.FailNow(f.t, "isDone is false after 20 plans")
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
		hq.second.sendWant("hq/map/new")
		require.Zero(t, hq.planUntilExported("site-02", "hq/map/new"), "the grant of a new partition must need no archive request")
	})
	runWithSlowArchive(t, archiveRequestTimeout, func(t *testing.T, hq *slowArchiveFixture) {
		// The stall outlasts the steps for the grants of site-01, and several for their backfill.
		for index := range 30 {
			name := fmt.Sprint("hq/map/new-", index)
			hq.second.sendWant(name)
			require.Less(t, hq.planUntilExported("site-02", name), time.Second)
			time.Sleep(archiveRequestTimeout)
		}
		hq.requestDelay.Store(0)
		hq.planUntilExported("site-01", "hq/map/old-0")
		hq.first.catchUp()
		for index := range archivedPartitionCount {
			hq.first.requireExported(model.PartitionStream(fmt.Sprint("hq/map/old-", index)))
		}
	})
}

func TestSlowArchiveYieldsTheGrantsOfArchivedPartitions(t *testing.T) {
	runWithSlowArchive(t, time.Second, func(_ *testing.T, hq *slowArchiveFixture) {
		hq.planUntilExported("site-01", "hq/map/old-0")
		hq.first.catchUp()
		hq.first.requireExported(model.PartitionStream("hq/map/old-0"))
	})
}

func TestStalledArchiveDelaysNoRemovalOfAPrefix(t *testing.T) {
	runWithSlowArchive(t, archiveRequestTimeout, func(t *testing.T, hq *slowArchiveFixture) {
		hq.electLeader()
		hq.lateStepEnded = hq.planner.EnableBackgroundSteps(hq.tasks.Go)
		planCount := 0
		require.Less(t, hq.planUntil(func() bool { planCount++; return planCount == 2 }), time.Second, "the policy, and then the selections")
		hq.appendEvents("hq/prices/", 1)
		hq.requestDelay.Store(0)
		hq.planUntilExported("site-01", "hq/map/old-0")
		hq.first.catchUp()
		require.Zero(t, hq.first.countStored("hq/prices/0"))
	})
}

func TestKnownIssueArchiveReadsOfManySitesDelayNoGrantOfAnotherSite(t *testing.T) {
	runWithIdleSites(t, archiveRequestTimeout, 65, func(t *testing.T, hq *slowArchiveFixture) {
		for _, site := range hq.others {
			site.sendWant("hq/map/old-0")
		}
		hq.second.sendWant("hq/map/new")
		delay := hq.planUntilExported("site-02", "hq/map/new")
		hq.requestDelay.Store(0)
		knownissue.ExpectFailure(t, delay < archiveRequestTimeout/2, fmt.Sprintf("beyond 64 late steps a plan waits for each step, which delays the grant by %v", delay))
	})
}

func TestKnownIssueArchiveReadsOfAFirstSelectionDelayNoGrantOfAnotherSite(t *testing.T) {
	runWithIdleSites(t, archiveRequestTimeout, 0, func(t *testing.T, hq *slowArchiveFixture) {
		// The request dates from a position that is now only in the archive.
		hq.commitAppends([]api.StreamAppend{export.NewRequestAppend("hq", export.Request{Origin: "hq", Realm: "site-03", ID: "third", UntimedEnd: 100})})
		hq.second.sendWant("hq/map/new")
		delay := hq.planUntilExported("site-02", "hq/map/new")
		hq.requestDelay.Store(0)
		knownissue.ExpectFailure(t, delay < archiveRequestTimeout/2, fmt.Sprintf("a first selection is planned without a timeout, which delays the grant by %v", delay))
	})
}
