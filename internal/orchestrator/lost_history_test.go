package orchestrator

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// restorableFleet is two linked realms that can be stopped for a restore.
type restorableFleet struct {
	hq, site *testRealm
	// isShipping is false while the realms are in contact, but their mirrors do not grow.
	isShipping atomic.Bool
	stopTasks  []func()
}

func runWithRestorableFleet(t *testing.T, test func(t *testing.T, fleet *restorableFleet, hq, site *testRealm)) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		fleet := &restorableFleet{hq: startRealm(t, "hq"), site: site}
		fleet.isShipping.Store(true)
		fleet.startTasks()
		test(t, fleet, fleet.hq, site)
		fleet.hq.requireIdle()
		site.requireIdle()
	})
}

func (f *restorableFleet) startTasks() {
	for local, origin := range map[*testRealm]*testRealm{f.hq: f.site, f.site: f.hq} {
		local.store.AddMirror(origin.store.Realm, true)
		f.stopTasks = append(f.stopTasks, local.stopNode, local.startWorker(fmt.Sprint("w", len(f.stopTasks)), 400), local.mirrorWithContact(origin, &f.isShipping))
	}
}

func (r *testRealm) mirrorWithContact(origin *testRealm, isShipping *atomic.Bool) (stop func()) {
	return startTask(r.t, func(ctx context.Context) {
		for notify.Sleep(ctx, 200*time.Millisecond) == nil {
			if isShipping == nil || isShipping.Load() {
				r.store.UpdateMirror(r.t, origin.store)
			}
			r.store.RecordContact(origin.store)
		}
	})
}

// restoreRealm also resolves the fork in the other realm.
func (f *restorableFleet) restoreRealm(restored *testRealm, backup buildtest.Backup) {
	for _, stop := range f.stopTasks {
		stop()
	}
	restored.store.Restore(restored.t, backup)
	for _, realm := range []*testRealm{f.hq, f.site} {
		realm.store.RemoveMirrors(realm.t)
		realm.startNode()
	}
	f.startTasks()
}

func TestConsumersOfInstancesThatARestoreLostAreRebuilt(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		hq.applyJobs(newJob("base"), newJob("source/{n}", "base"), newSiteJob("report/{n}", "@hq/source/{n}"), newSiteJob("summary/{n}", "report/{n}"))
		kept := site.build("site/summary/0")
		backup := hq.store.CreateBackup()
		// More than one step of the audit examines.
		const lostCount = 250
		call(t, site.CreateBackfill, api.CreateBackfillRequest{ID: "b", Partition: fmt.Sprintf("site/summary/{1..%d}", lostCount)})
		require.Equal(t, lostCount, call(t, site.GetBackfill, api.GetRequest{ID: "b", Wait: true}).SatisfiedCount)
		stale := site.getPartition("site/summary/1")

		fleet.restoreRealm(hq, backup)
		require.NotEqual(t, stale.RunID, hq.build(stale.Partition).RunID)
		site.requireIdle()
		for index := range lostCount + 1 {
			report := site.getPartition(fmt.Sprint("site/report/", index))
			require.Equal(t, hq.getPartition(fmt.Sprint("hq/source/", index)).RunID, report.Inputs[0].RunID)
			require.Equal(t, report.RunID, site.getPartition(fmt.Sprint("site/summary/", index)).Inputs[0].RunID)
		}
		require.Equal(t, kept.RunID, site.getPartition(kept.Partition).RunID)
	})
}

// hidingStore refuses to read one stream while isHidden is true, as a filtered mirror does.
type hidingStore struct {
	api.Store
	stream   string
	isHidden atomic.Bool
}

func (s *hidingStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if request.Stream == s.stream && s.isHidden.Load() {
		return api.StreamPage{}, api.Errorf(api.CodePermissionDenied, "stream %q is not exported", request.Stream)
	}
	return s.Store.ReadStream(ctx, request)
}

func TestLostInputThatIsNoLongerExportedDelaysNoImportAndIsExaminedLater(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		hq.applyJobs(newJob("source"))
		site.applyJobs(newJob("report", "@hq/source"), newJob("unrelated"))
		backup := hq.store.CreateBackup()
		site.build("site/report")
		store := &hidingStore{Store: site.store, stream: "hq/build/partition/source"}
		store.isHidden.Store(true)
		site.settings.Store = store
		fleet.restoreRealm(hq, backup)
		hq.build("site/unrelated")
		site.requireRunCount("site/report", 1)
		store.isHidden.Store(false)
		advanceTime(2 * time.Minute)
		require.Equal(t, hq.getPartition("hq/source").RunID, site.getPartition("site/report").Inputs[0].RunID)
	})
}

func TestRestoredRealmTaintsNothingWhileItsMirrorIsRefilled(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		prefix := buildtest.NewStore(t, "hq", time.Now)
		hq.applyJobs(newJob("source"), newSiteJob("report", "@hq/source"))
		prefix.Restore(t, hq.store.CreateBackup())
		built := site.build("site/report")
		fleet.isShipping.Store(false)
		fleet.restoreRealm(hq, hq.store.CreateBackup())
		site.store.UpdateMirror(t, prefix)
		advanceTime(time.Minute)
		require.Equal(t, built.RunID, site.build(built.Partition).RunID)
		fleet.isShipping.Store(true)
		require.Equal(t, built.RunID, hq.build(built.Partition).RunID)
	})
}

func TestOwnerActsOnRequestsThatReuseTheIDsOfLostOnes(t *testing.T) {
	for _, name := range []string{"site/a/lost", "site/a/other"} {
		t.Run(name, func(t *testing.T) {
			runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
				site.applyJobs(newJob("a/{n}"))
				backup, awaited := hq.store.CreateBackup(), api.GetRequest{ID: "x", Wait: true}
				for _, requested := range []string{"site/a/lost", name, name} {
					stale := site.build(requested)
					for range 2 {
						call(t, hq.CreateTaint, api.CreateTaintRequest{ID: "x", Partition: requested, NoRebuild: true})
						call(t, hq.CreateWant, api.CreateWantRequest{ID: "x", Partition: requested})
						call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "x", Partition: requested})
					}
					require.Equal(t, []string{requested}, call(t, hq.GetTaint, awaited).Partitions)
					require.Equal(t, 1, call(t, hq.GetBackfill, awaited).SatisfiedCount)
					hq.requireIdle()
					require.NotEqual(t, stale.RunID, hq.awaitWant("x", api.WantSatisfied).RunID)
					fleet.restoreRealm(hq, backup)
				}

				site.setJobDuration(time.Hour)
				call(t, hq.CreateWant, api.CreateWantRequest{ID: "x", Partition: "site/a/slow"})
				call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "x", Partition: "site/a/slow"})
				call(t, hq.CancelWant, api.CancelRequest{ID: "x"})
				hq.awaitWant("x", api.WantCanceled)
				call(t, hq.CancelBackfill, api.CancelRequest{ID: "x"})
				require.Equal(t, api.BackfillCanceled, call(t, hq.GetBackfill, awaited).State)
			})
		})
	}
}

func TestWantForARelayedRealmThatNeverMirrorsTheRequesterFails(t *testing.T) {
	for name, hasJobs := range map[string]bool{"with jobs": true, "without jobs": false} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				other := startRealm(t, "other")
				other.store.AddMirror("hq", true)
				site.applyJobs(newJob("b/{n}", "@other/a/{n}"))
				site.store.AddMirror("other", false)
				stopContact := site.mirrorWithContact(other, nil)
				ids := []string{site.createWant("other/a/1"), site.createWant("site/b/2")}
				advanceTime(time.Second)
				stopContact()
				if hasJobs {
					other.applyJobs(newJob("a/{n}"))
				}
				advanceTime(20 * time.Minute)
				require.True(t, site.getWant(ids[0]).PendingDelivery, "an owner without contact may have answered")

				site.mirrorWithContact(other, nil)
				advanceTime(time.Minute)
				require.Equal(t, hasJobs, site.getWant(ids[0]).PendingDelivery, "an owner with jobs may yet add the mirror")
				for _, id := range ids {
					require.Contains(t, site.awaitWant(id, api.WantFailed).Message, `realm "other" does not mirror realm "site"`)
				}
				site.requireIdle()
			})
		})
	}
}

func TestTaintAndBackfillForARelayedRealmWithoutJobsFail(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.store.AddMirror("other", false)
		site.mirrorWithContact(startRealm(t, "other"), nil)
		taintID := call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "other/a"}).ID
		backfillID := call(t, site.CreateBackfill, api.CreateBackfillRequest{Partition: "other/a/{1..3}"}).ID
		advanceTime(4 * time.Minute)
		require.Equal(t, api.TaintPending, call(t, site.GetTaint, api.GetRequest{ID: taintID}).State, "the owner may yet add the mirror")
		advanceTime(11 * time.Minute)
		taint := call(t, site.GetTaint, api.GetRequest{ID: taintID})
		require.Equal(t, api.TaintFailed, taint.State)
		require.Contains(t, taint.Message, `realm "other" does not mirror realm "site"`)
		backfill := call(t, site.GetBackfill, api.GetRequest{ID: backfillID})
		require.Equal(t, api.BackfillFailed, backfill.State)
		require.Equal(t, taint.Message, backfill.Message)
		site.requireIdle()
	})
}

func TestWaitForATaintOfACutOffRealmEndsOnceItIsAbandoned(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, _ *testRealm, isLinkUp *atomic.Bool) {
		isLinkUp.Store(false)
		id := call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/a"}).ID
		time.AfterFunc(time.Second, func() { hq.sealStream(model.KindTaint.Stream("hq", id)) })
		require.Equal(t, api.TaintFailed, call(t, hq.GetTaint, api.GetRequest{ID: id, Wait: true}).State)
	})
}
