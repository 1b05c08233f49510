package orchestrator

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// replaceWithOffsetClock starts an empty realm whose clock has had offset from its bootstrap.
func (r *testRealm) replaceWithOffsetClock(offset time.Duration) {
	r.stopNode()
	r.settings.Now = func() time.Time { return time.Now().Add(offset) }
	r.store = buildtest.NewStore(r.t, r.store.Realm, r.settings.Now)
	r.settings.Store = r.store
	r.startNode()
}

// linkRealmsWithContact is linkRealms with the positions and contact times of mirrors.
func linkRealmsWithContact(first, second *testRealm) (isUp *atomic.Bool) {
	isUp = new(atomic.Bool)
	isUp.Store(true)
	for local, origin := range map[*testRealm]*testRealm{first: second, second: first} {
		local.store.AddMirror(origin.store.Realm, true)
		local.mirrorWithContact(origin, isUp)
	}
	advanceTime(time.Second)
	return isUp
}

func TestWantThatAwaitsItsBacklogDelaysNoLaterTaint(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		prefix := buildtest.NewStore(t, "hq", time.Now)
		site.applyJobs(newJob("a/{n}"))
		site.build("site/a/1")
		fleet.isShipping.Store(false)
		hq.createWant("site/a/2")
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/a/1"})
		prefix.Restore(t, hq.store.CreateBackup())
		for range 10 {
			hq.appendReading("backlog", "{}")
		}
		advanceTime(time.Second)
		site.store.UpdateMirror(t, prefix)
		advanceTime(time.Minute)
		site.requireRunCount("site/a/1", 2)
		site.requireRunCount("site/a/2", 0)
		fleet.isShipping.Store(true)
	})
}

func TestCanceledWantGetsNoRunBehindPagesOfInvalidations(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		site.applyJobs(newJob("a"))
		isLinkUp.Store(false)
		id := hq.createWant("site/a")
		for range 1100 {
			hq.appendJSON("scheduler/invalidations", model.TypeInstancesTainted, "{}")
		}
		call(t, hq.CancelWant, api.CancelRequest{ID: id})
		isLinkUp.Store(true)
		hq.awaitWant(id, api.WantCanceled)
		require.Empty(t, site.readRuns())
	})
}

func TestTTLOfAWantForAnotherRealmCountsOnTheRequestersClock(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.replaceWithOffsetClock(offset)
				hq := startRealm(t, "hq")
				isLinkUp := linkRealmsWithContact(hq, site)
				site.applyJobs(newJob("a/{n}"))
				site.startWorker("w", 1)
				createWant := func(name string) string {
					return call(t, hq.CreateWant, api.CreateWantRequest{Partition: name, TTL: api.Duration(time.Minute)}).ID
				}
				hq.awaitWant(createWant("site/a/1"), api.WantSatisfied)

				isLinkUp.Store(false)
				id := createWant("site/a/2")
				advanceTime(2 * time.Minute)
				isLinkUp.Store(true)
				hq.awaitWant(id, api.WantExpired)
				require.Len(t, site.readRuns(), 1)
			})
		})
	}
}

func TestUnneededWantsForInputsOfACutOffRealmEnd(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		hq.applyJobs(newJob("weather/{n}"))
		site.applyJobs(newJob("forecast", "@hq/weather/{1..400}"))
		isLinkUp.Store(false)
		for range 3 {
			site.awaitWant(call(t, site.CreateWant, api.CreateWantRequest{Partition: "site/forecast", TTL: api.Duration(time.Second)}).ID, api.WantExpired)
			advanceTime(time.Second)
		}
		site.requireIdle()
		isLinkUp.Store(true)
		hq.requireIdle()
		require.Empty(t, hq.readRuns(), "each cancel is in the mirror, although not in the page of its want")
	})
}

func TestWantThatWasCanceledDuringACutGetsNoRunDuringTheCatchUp(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		prefix := buildtest.NewStore(t, "hq", time.Now)
		site.applyJobs(newJob("a"))
		fleet.isShipping.Store(false)
		id := hq.createWant("site/a")
		prefix.Restore(t, hq.store.CreateBackup())
		call(t, hq.CancelWant, api.CancelRequest{ID: id})
		advanceTime(time.Second)
		site.store.UpdateMirror(t, prefix)
		advanceTime(time.Minute)
		fleet.isShipping.Store(true)
		hq.awaitWant(id, api.WantCanceled)
		require.Empty(t, site.readRuns())
	})
}

func TestCanceledWantGetsNoRunIfItsCutHasInterruptedTheCatchUpOfAnother(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		prefix := buildtest.NewStore(t, "hq", time.Now)
		shipPrefix := func(backup buildtest.Backup) {
			advanceTime(time.Second)
			prefix.Restore(t, backup)
			site.store.UpdateMirror(t, prefix)
			advanceTime(time.Minute)
		}
		site.applyJobs(newJob("a/{n}"))
		fleet.isShipping.Store(false)
		firstID := hq.createWant("site/a/1")
		backup := hq.store.CreateBackup()
		hq.appendReading("backlog", "{}")
		shipPrefix(backup)

		secondID := hq.createWant("site/a/2")
		backup = hq.store.CreateBackup()
		call(t, hq.CancelWant, api.CancelRequest{ID: secondID})
		shipPrefix(backup)
		site.awaitWant(model.ImportedID("hq", firstID), api.WantSatisfied)
		fleet.isShipping.Store(true)
		hq.awaitWant(secondID, api.WantCanceled)
		site.requireRunCount("site/a/2", 0)
	})
}

func TestCanceledWantGetsNoRunAfterAChangeOfLeaderDuringTheCatchUp(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		prefix := buildtest.NewStore(t, "hq", time.Now)
		site.applyJobs(newJob("a"))
		fleet.isShipping.Store(false)
		id := hq.createWant("site/a")
		prefix.Restore(t, hq.store.CreateBackup())
		call(t, hq.CancelWant, api.CancelRequest{ID: id})
		advanceTime(time.Second)
		site.store.UpdateMirror(t, prefix)
		advanceTime(time.Second)
		site.restartNode()
		advanceTime(time.Minute)
		fleet.isShipping.Store(true)
		hq.awaitWant(id, api.WantCanceled)
		require.Empty(t, site.readRuns())
	})
}

func TestNewLeaderOfACutOffSiteDelaysNoImportedBackfill(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
		site.applyJobs(newJob("a/{n}"))
		id := call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "site/a/{1..3}"}).ID
		advanceTime(time.Second)
		isLinkUp.Store(false)
		hq.appendReading("reported but not shipped", "{}")
		site.store.RecordContact(hq.store)
		site.restartNode()
		site.startWorker("w", 1)
		require.Equal(t, api.BackfillSucceeded, call(t, site.GetBackfill, api.GetRequest{ID: model.ImportedID("hq", id), Wait: true}).State)
	})
}

func TestWantThatHadItsWholeBacklogRunsDuringTheNextCut(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		isLinkUp := linkRealmsWithoutContactInCuts(hq, site)
		site.applyJobs(newJob("a"))
		site.startWorker("w", 1)
		advanceTime(time.Second)
		isLinkUp.Store(false)
		id := hq.createWant("site/a")
		advanceTime(time.Minute)
		isLinkUp.Store(true)
		advanceTime(2 * time.Second)
		isLinkUp.Store(false)
		hq.appendReading("reported but not shipped", "{}")
		site.store.RecordContact(hq.store)
		advanceTime(time.Minute)
		require.Equal(t, api.WantSatisfied, site.getWant(model.ImportedID("hq", id)).State)
	})
}

func TestCanceledWantGetsNoRunAfterAnImportWithAnUnknownOutcome(t *testing.T) {
	runWithRestorableFleet(t, func(t *testing.T, fleet *restorableFleet, hq, site *testRealm) {
		prefix := buildtest.NewStore(t, "hq", time.Now)
		site.applyJobs(newJob("a"))
		fleet.isShipping.Store(false)
		id := hq.createWant("site/a")
		prefix.Restore(t, hq.store.CreateBackup())
		call(t, hq.CancelWant, api.CancelRequest{ID: id})
		advanceTime(time.Second)
		site.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			results, err := commit()
			if buildtest.HasEventType(appends, model.TypeWantCreated) {
				return nil, api.Errorf(api.CodeOutcomeUnknown, "injected timeout")
			}
			return results, err
		})
		site.store.UpdateMirror(t, prefix)
		advanceTime(time.Minute)
		fleet.isShipping.Store(true)
		hq.awaitWant(id, api.WantCanceled)
		require.Empty(t, site.readRuns())
	})
}

// statusHookStore calls afterStatus once, between a read of the status and its return.
type statusHookStore struct {
	api.Store
	afterStatus atomic.Pointer[func()]
}

func (s *statusHookStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	if hook := s.afterStatus.Swap(nil); hook != nil {
		(*hook)()
	}
	return status, err
}

func TestCanceledWantGetsNoRunIfTheLinkHealsWithinAPoll(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store := &statusHookStore{Store: site.store}
		site.settings.Store = store
		site.restartNode()
		hq, prefix := startRealm(t, "hq"), buildtest.NewStore(t, "hq", time.Now)
		site.store.AddMirror("hq", true)
		hq.mirrorRealm(site, true, nil)
		site.applyJobs(newJob("a"))
		site.startWorker("w", 1)
		id := hq.createWant("site/a")
		prefix.Restore(t, hq.store.CreateBackup())
		call(t, hq.CancelWant, api.CancelRequest{ID: id})
		advanceTime(time.Second)
		store.afterStatus.Store(new(func() {
			site.store.UpdateMirror(t, prefix)
			site.store.RecordContact(hq.store)
		}))
		advanceTime(time.Minute)
		site.mirrorWithContact(hq, nil)
		hq.awaitWant(id, api.WantCanceled)
		require.Empty(t, site.readRuns())
	})
}

func TestConsumerIsRebuiltAlthoughItsInputsRealmDoesNotMirrorIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		other := startRealm(t, "other")
		other.store.AddMirror("hq", true)
		site.mirrorRealm(other, false, nil)
		other.applyJobs(newJob("weather"))
		site.applyJobs(newJob("forecast", "@other/weather"))
		other.startWorker("w", 1)
		site.startWorker("w", 1)
		other.build("other/weather")
		advanceTime(time.Second)
		site.build("site/forecast")
		other.setJobDuration(10 * time.Second)
		call(t, other.CreateTaint, api.CreateTaintRequest{Partition: "other/weather"})
		site.requireIdle()
		require.Equal(t, []api.Instance{{Partition: "other/weather", RunID: other.getPartition("other/weather").RunID}}, site.getPartition("site/forecast").Inputs)
	})
}

func TestExplanationOfAnotherRealmsWantReportsNoFailureForAnInputThatIsNotMirrored(t *testing.T) {
	for _, input := range []string{"@other/forecast", "@oth*/forecast"} {
		t.Run(input, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				other := startRealm(t, "other")
				linkRealms(hq, other)
				other.applyJobs(newJob("forecast"))
				hq.applyJobs(newJob("report", input))
				id := site.createWant("hq/report")
				advanceTime(time.Minute)
				require.Equal(t, api.WantWaiting, site.getWant(id).State)
				require.Equal(t, []api.BlockerKind{api.BlockerInput, api.BlockerScheduler}, site.listBlockerKinds(id))
				other.startWorker("w", 1)
				site.awaitWant(id, api.WantSatisfied)
			})
		})
	}
}

func TestWantStaysRunningUntilItsDecidedOutcomeIsRecorded(t *testing.T) {
	for _, expected := range []api.WantState{api.WantFailed, api.WantCanceled} {
		t.Run(string(expected), func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				job := newJob("a")
				job.MaxAttempts = 1
				site.applyJobs(job)
				site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
					return 5 * time.Second, model.NewRunFailure(model.ReasonExitStatus, "injected")
				})
				id := hq.createWant("site/a")
				advanceTime(2 * time.Second)
				site.stopNode()
				if expected == api.WantCanceled {
					call(t, site.CancelRun, api.CancelRequest{ID: hq.getWant(id).RunID})
				}
				advanceTime(10 * time.Second)
				require.Equal(t, api.WantRunning, hq.getWant(id).State)
				require.Equal(t, api.WantRunning, site.getWant(model.ImportedID("hq", id)).State)
				site.startNode()
				hq.awaitWant(id, expected)
			})
		})
	}
}

func TestWantReflectsALateEventWhoseLineagePassesThroughAnotherRealm(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		linkRealmsWithoutContactInCuts(hq, site)
		hq.startWorker("w", 4)
		site.startWorker("w", 4)
		hq.applyJobs(newSourceJob("prices", api.JobSource{StreamPrefix: "price/"}), newSiteJob("forecast", "@hq/prices"), newJob("report/{n}", "@site/forecast"))
		hq.build("hq/report/0")
		for index := range 2 {
			hq.appendReading("price/a", "{}")
			require.False(t, hq.build(fmt.Sprint("hq/report/", index)).Stale)
			site.requireRunCount("site/forecast", index+2)
		}
	})
}

func TestAbandonedTaintForACutOffRealmIsFailed(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, _ *testRealm, isLinkUp *atomic.Bool) {
		isLinkUp.Store(false)
		id := call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/a"}).ID
		hq.sealStream(model.KindTaint.Stream("hq", id))
		require.Equal(t, api.TaintFailed, call(t, hq.GetTaint, api.GetRequest{ID: id, Wait: true}).State)
	})
}
