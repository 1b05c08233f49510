package orchestrator

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// linkStatusStore can hide what the node knew of that realm before a restart.
type linkStatusStore struct {
	api.Store
	hasLostContact, isRetired atomic.Bool
	// savedContact is the contact time that the node has kept.
	savedContact atomic.Pointer[time.Time]
}

func (s *linkStatusStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	if s.hasLostContact.Load() {
		position := status.Mirrors[0].Position
		status.Mirrors = []api.MirrorStatus{{Realm: "hq", Position: position, SourcePosition: position, Retired: s.isRetired.Load(), LastContact: s.savedContact.Load()}}
	}
	if s.isRetired.Load() {
		status.Links = nil
	}
	return status, err
}

func TestCanceledRequestGetsNoRunAfterAChangeOfLeaderDuringASecondCut(t *testing.T) {
	for _, variant := range []string{"want", "backfill", "want without a contact", "want with a saved contact", "want of a retired realm"} {
		t.Run(variant, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				hq, prefix := startRealm(t, "hq"), buildtest.NewStore(t, "hq", time.Now)
				site.store.AddMirror("hq", true)
				hq.mirrorRealm(site, true, nil)
				store := &linkStatusStore{Store: site.store}
				site.settings.Store = store
				site.restartNode()
				site.applyJobs(newJob("a/{n}"))
				site.startWorker("w", 1)
				if variant == "backfill" {
					id := call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "site/a/{1..3}"}).ID
					prefix.Restore(t, hq.store.CreateBackup())
					call(t, hq.CancelBackfill, api.CancelRequest{ID: id})
				} else {
					id := hq.createWant("site/a/1")
					prefix.Restore(t, hq.store.CreateBackup())
					call(t, hq.CancelWant, api.CancelRequest{ID: id})
				}
				site.store.RecordContact(hq.store)
				site.store.UpdateMirror(t, prefix)
				advanceTime(time.Minute)
				require.Empty(t, site.readRuns())
				site.stopNode()
				store.hasLostContact.Store(variant != "want" && variant != "backfill")
				if variant == "want with a saved contact" {
					store.savedContact.Store(new(time.Now().Add(-3 * time.Second)))
				}
				site.startNode()
				advanceTime(time.Minute)
				require.Empty(t, site.readRuns())
				site.build("site/a/local")

				if variant == "want of a retired realm" {
					store.isRetired.Store(true)
					site.requireIdle()
					site.requireRunCount("site/a/1", 1)
					return
				}
				store.hasLostContact.Store(false)
				site.mirrorWithContact(hq, nil)
				site.requireIdle()
				hq.requireIdle()
				require.Len(t, site.readRuns(), 1)
			})
		})
	}
}

func TestWantRunsOnceANewLeaderHasItsBacklog(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, prefix := startRealm(t, "hq"), buildtest.NewStore(t, "hq", time.Now)
		site.store.AddMirror("hq", true)
		hq.store.AddMirror("site", true)
		site.applyJobs(newJob("a"))
		id := hq.createWant("site/a")
		prefix.Restore(t, hq.store.CreateBackup())
		hq.appendReading("backlog", "{}")
		site.store.RecordContact(hq.store)
		site.store.UpdateMirror(t, prefix)
		advanceTime(time.Second)
		site.store.UpdateMirror(t, hq.store)
		site.store.RecordContact(hq.store)
		advanceTime(time.Minute)
		site.restartNode()
		site.startWorker("w", 1)
		site.awaitWant(model.ImportedID("hq", id), api.WantSatisfied)
	})
}

func TestCancelThatWasNotReportedAtTheImportOfItsWantTakesEffectAtItsOwnImport(t *testing.T) {
	for jobDuration, expected := range map[time.Duration]api.WantState{time.Second: api.WantSatisfied, time.Hour: api.WantCanceled} {
		t.Run(string(expected), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				hq, prefix := startRealm(t, "hq"), buildtest.NewStore(t, "hq", time.Now)
				isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
				site.applyJobs(newJob("a"))
				site.setJobDuration(jobDuration)
				site.startWorker("w", 1)
				advanceTime(time.Second)
				isLinkUp.Store(false)
				id := hq.createWant("site/a")
				prefix.Restore(t, hq.store.CreateBackup())
				call(t, hq.CancelWant, api.CancelRequest{ID: id})
				site.store.UpdateMirror(t, prefix)
				advanceTime(time.Minute)
				require.Len(t, site.readRuns(), 1)

				isLinkUp.Store(true)
				hq.awaitWant(id, expected)
				require.Equal(t, expected, site.getWant(model.ImportedID("hq", id)).State)
				site.requireIdle()
			})
		})
	}
}

func TestRecordedBacklogEndsWithARestoreOfItsOrigin(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		prefix := buildtest.NewStore(t, "hq", time.Now)
		site.applyJobs(newJob("a"))
		fleet.isShipping.Store(false)
		id := hq.createWant("site/a")
		backup := hq.store.CreateBackup()
		prefix.Restore(t, backup)
		for range 100 {
			hq.appendReading("backlog", "{}")
		}
		advanceTime(time.Second)
		site.store.UpdateMirror(t, prefix)
		advanceTime(time.Minute)
		require.Empty(t, site.readRuns())
		fleet.isShipping.Store(true)
		fleet.restoreRealm(hq, backup)
		hq.awaitWant(id, api.WantSatisfied)
	})
}

func TestWantWhoseBacklogHasArrivedRunsWhileANewLeaderCannotReadItsMirror(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		requester, prefix := startRealm(t, "site-0"), buildtest.NewStore(t, "site-0", time.Now)
		site.store.AddMirror("site-0", true)
		requester.store.AddMirror("site", true)
		site.applyJobs(newJob("a"))
		requester.createWant("site/a")
		prefix.Restore(t, requester.store.CreateBackup())
		requester.appendReading("backlog", "{}")
		site.store.RecordContact(requester.store)
		site.store.UpdateMirror(t, prefix)
		advanceTime(time.Second)
		site.store.UpdateMirror(t, requester.store)
		site.store.RecordContact(requester.store)
		advanceTime(time.Second)
		store := &stalledArchiveStore{Store: site.store}
		store.isStalled.Store(true)
		site.restartWithRemoteMirrors(store)
		site.startWorker("w", 1)
		advanceTime(5 * time.Second)
		require.Empty(t, site.readRuns(), "a slow import must not run a want that may be canceled")
		advanceTime(time.Minute)
		site.requireRunCount("site/a", 1)
		store.isStalled.Store(false)
		advanceTime(time.Minute)
	})
}
