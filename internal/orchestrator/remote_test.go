package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func newSiteJob(pattern string, inputs ...string) api.Job {
	job := newJob(pattern, inputs...)
	job.Realms = []string{"site*"}
	return job
}

func runWithHeadquarters(t *testing.T, test func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool)) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		hq.startWorker("w", 4)
		site.startWorker("w", 4)
		test(t, hq, site, linkRealms(hq, site))
		hq.requireIdle()
		site.requireIdle()
	})
}

func TestSiteRunsTheJobsOfTrustedRealmsOnly(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		job := newSiteJob("a/{n}")
		hq.applyJobs(job)
		site.build("site/a/1")
		require.Len(t, call(t, hq.ListJobs, api.BuildListRequest{Realm: api.AllRealms}).Jobs, 1)
		require.Len(t, call(t, hq.ListJobs, api.BuildListRequest{Realm: "site"}).Jobs, 1)
		job.Command = []string{"true", "again"}
		hq.applyJobs(job)
		run := call(t, hq.GetRun, api.GetRequest{ID: hq.build("site/a/2").RunID})
		require.Equal(t, []any{"hq", api.Version(1), job.Command}, []any{run.JobRealm, run.JobVersion, run.Command})
		requireRefusal(t, hq.CreateWant, api.CreateWantRequest{Partition: "hq/a/1"}, api.CodeInvalidArgument, "no job matches")

		site.applyJobs(api.Job{Name: "up", Partition: "up/{n}", Command: []string{"true"}, Realms: []string{"hq"}})
		require.Contains(t, site.awaitWant(site.createWant("hq/up/1"), api.WantFailed).Message, "no job matches")

		site.settings.TrustedRealms = nil
		site.restartNode()
		require.Contains(t, hq.awaitWant(hq.createWant("site/a/3"), api.WantFailed).Message, "no job matches")
		site.settings.TrustedRealms = []string{"h*"}
		site.restartNode()
		hq.build("site/a/3")

		call(t, hq.DeleteJob, api.JobRequest{Name: "a"})
		hq.awaitWant(hq.createWant("site/a/4"), api.WantFailed)
	})
}

func TestLocalJobReplacesAnImportedJobOfTheSameName(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		hq.applyJobs(newSiteJob("a/{n}"))
		advanceTime(time.Second)
		requireRefusal(t, site.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{{Name: "b", Partition: "a/1", Command: []string{"true"}}}}, api.CodeInvalidArgument, `realm "hq" publishes`)
		site.applyJobs(newJob("a/{n}"))
		require.Equal(t, "site", call(t, site.GetRun, api.GetRequest{ID: site.build("site/a/1").RunID}).JobRealm)
	})
}

func TestRequestsForACutOffSiteArePendingUntilItAnswers(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		site.applyJobs(newJob("a/{n}"))
		site.build("site/a/old")
		isLinkUp.Store(false)
		wantID := hq.createWant("site/a/new")
		require.True(t, call(t, hq.CreateTaint, api.CreateTaintRequest{ID: "t", Partition: "site/a/old"}).PendingDelivery)
		call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "kept", Partition: "site/a/{1..5}"})
		call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "canceled", Partition: "site/a/{6..9}"})
		require.True(t, call(t, hq.CancelBackfill, api.CancelRequest{ID: "canceled"}).PendingDelivery)
		advanceTime(10 * time.Minute)
		require.True(t, hq.getWant(wantID).PendingDelivery)
		require.Equal(t, []api.BlockerKind{api.BlockerDelivery}, hq.listBlockerKinds(wantID))

		isLinkUp.Store(true)
		require.False(t, hq.awaitWant(wantID, api.WantSatisfied).PendingDelivery)
		require.Equal(t, []string{"site/a/old"}, call(t, hq.GetTaint, api.GetRequest{ID: "t", Wait: true}).Partitions)
		require.Equal(t, 5, call(t, hq.GetBackfill, api.GetRequest{ID: "kept", Wait: true}).SatisfiedCount)
		require.Equal(t, api.BackfillCanceled, call(t, hq.GetBackfill, api.GetRequest{ID: "canceled", Wait: true}).State)
		site.requireIdle()
		require.Len(t, call(t, hq.ListRuns, api.BuildListRequest{Realm: api.AllRealms}).Runs, 8)
		require.Len(t, call(t, hq.ListWorkers, api.BuildListRequest{Realm: api.AllRealms}).Workers, 2)
	})
}

func TestCancelForACutOffSiteEndsInOneStateOnBothSides(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		site.applyJobs(newJob("a/{duration}"))
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			duration, _ := time.ParseDuration(run.Parameters["duration"])
			return duration, success
		})
		finished, running := hq.createWant("site/a/1m"), hq.createWant("site/a/1h")
		advanceTime(5 * time.Second)
		require.Equal(t, api.WantRunning, hq.getWant(running).State)
		isLinkUp.Store(false)
		undelivered := hq.createWant("site/a/0s")
		expired := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "site/a/1s", TTL: api.Duration(time.Minute)}).ID
		for _, id := range []string{finished, running, undelivered} {
			want := call(t, hq.CancelWant, api.CancelRequest{ID: id})
			require.True(t, want.CancelRequested && want.PendingDelivery)
		}
		advanceTime(10 * time.Minute)

		isLinkUp.Store(true)
		for id, expected := range map[string]api.WantState{finished: api.WantSatisfied, running: api.WantCanceled, undelivered: api.WantCanceled, expired: api.WantExpired} {
			hq.awaitWant(id, expected)
			require.Equal(t, expected, site.getWant(model.ImportedID("hq", id)).State)
		}
		require.Equal(t, []string{"succeeded", model.ReasonNoWants}, append(site.readRuns().ForPartition("site/a/1m"), site.readRuns().ForPartition("site/a/1h")...).ListOutcomes())
		require.Len(t, site.readRuns(), 2)
	})
}

func TestTaintCrossesRealmsAndReachesWhatWasPublishedMeanwhile(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		hq.applyJobs(newJob("model"), newSiteJob("forecast/{n}", "@hq/model"), newJob("report/{n}", "@site/forecast/{n}"))
		hq.build("hq/report/1")
		require.Equal(t, []string{"site/forecast/1", "hq/report/1"}, call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/forecast/1", DryRun: true}).Partitions)
		requireRefusal(t, hq.GetOutput, api.PartitionRequest{Partition: "site/forecast/2"}, api.CodeNotFound, "site has not been heard from")
		isLinkUp.Store(false)
		require.Equal(t, []string{"hq/model"}, call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/model"}).Partitions)
		site.build("site/forecast/2")
		site.setJobDuration(20 * time.Second)
		live := site.createWant("site/forecast/3")
		require.Equal(t, []api.BlockerKind{api.BlockerInput, api.BlockerDelivery}, hq.listBlockerKinds(hq.createWant("hq/report/4")))

		isLinkUp.Store(true)
		site.awaitWant(live, api.WantSatisfied)
		hq.requireIdle()
		for _, name := range []string{"site/forecast/1", "site/forecast/2", "site/forecast/3"} {
			require.Equal(t, hq.getPartition("hq/model").RunID, hq.getPartition(name).Inputs[0].RunID, name)
			require.Len(t, site.readRuns().ForPartition(name), 2)
		}
		require.Equal(t, site.getPartition("site/forecast/1").RunID, hq.getPartition("hq/report/1").Inputs[0].RunID)
		require.Len(t, hq.readRuns().ForPartition("hq/report/1"), 2)
	})
}

func TestRequestsOfARestoredRealmAreImportedOnce(t *testing.T) {
	requireImportAfterLostEvents(t, 0, -time.Second)
}

func TestRequestsOfAnotherHistoryAreImportedDespiteEarlierCommitTimes(t *testing.T) {
	requireImportAfterLostEvents(t, 0x100, 24*time.Hour)
}

// requireImportAfterLostEvents gives the site the cursor of a lost event, whose commit time is timeOffset from now.
func requireImportAfterLostEvents(t *testing.T, history api.HistoryID, timeOffset time.Duration) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		site.applyJobs(newJob("a/{n}"))
		hq.build("site/a/1")
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/a/1"})
		site.requireIdle()
		lost := model.ImportCursor{Stream: model.KindOutbox.Stream("hq", "site"), Version: 50, Time: time.Now().Add(timeOffset), History: history}
		site.appendRaw(model.InboxStream("site"), api.NewEvent{Type: model.TypeStreamImported, Data: model.Encode(lost)})
		hq.build("site/a/2")
		require.Equal(t, []string{"site/a/1", "site/a/1", "site/a/2"}, site.readRuns().ListPartitions())
	})
}

func TestCycleAcrossRealmsFailsWithTheCycleNamed(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		hq.applyJobs(newJob("a", "@site/b"), newJob("c", "@site/d"))
		site.applyJobs(newJob("b", "@hq/c"), newJob("d", "@hq/a"))
		advanceTime(time.Second)
		first := hq.createWant("hq/a")
		others := map[string]*testRealm{site.createWant("site/b"): site, hq.createWant("hq/c"): hq, site.createWant("site/d"): site}
		require.Contains(t, hq.awaitWant(first, api.WantFailed).Message, "dependency cycle: hq/a -> site/b -> hq/c -> site/d -> hq/a")
		for id, realm := range others {
			require.Contains(t, realm.awaitWant(id, api.WantFailed).Message, "dependency cycle")
		}
	})
}

func TestRequestNeedsRealmsThatMirrorEachOther(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		other := startRealm(t, "other")
		other.applyJobs(newJob("a/{n}"))
		other.startWorker("w", 1)
		site.applyJobs(newJob("b/{n}", "@other/a/{n}"))
		require.Contains(t, site.awaitWant(site.createWant("site/b/1"), api.WantFailed).Message, `"other"`)

		other.mirrorRealm(startRealm(t, "relay"), true, nil)
		site.mirrorRealm(other, false, nil)
		advanceTime(time.Second)
		requireRefusal(t, site.CreateWant, api.CreateWantRequest{Partition: "other/a/1"}, api.CodeFailedPrecondition, `does not mirror realm "site"`)
		require.Contains(t, site.awaitWant(site.createWant("site/b/1"), api.WantFailed).Message, `does not mirror realm "site"`)

		other.mirrorRealm(site, false, nil)
		advanceTime(time.Second)
		site.build("other/a/1")
	})
}

// A node knows of an accepted link only from an earlier contact, which a crash or an empty disk can erase.
func TestRequestIsAcceptedByANodeThatDoesNotKnowOfTheDirectLink(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		other := startRealm(t, "other")
		other.applyJobs(newJob("a/{n}"))
		other.startWorker("w", 1)
		other.mirrorRealm(site, true, nil)
		site.mirrorRealm(other, false, nil)
		advanceTime(time.Second)
		site.build("other/a/1")
	})
}

func TestRequestIsAcceptedBeforeTheOwnersDeclarationIsMirrored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		var isUp atomic.Bool
		other := startRealm(t, "other")
		other.applyJobs(newJob("a/{n}"))
		other.startWorker("w", 1)
		other.mirrorRealm(site, false, &isUp)
		site.mirrorRealm(other, false, &isUp)
		advanceTime(time.Second)
		want := site.createWant("other/a/1")
		isUp.Store(true)
		site.awaitWant(want, api.WantSatisfied)
	})
}

func TestWantThatFollowsATaintIsNotSatisfiedByTheTaintedInstance(t *testing.T) {
	// The site refuses the first append with an event of the given type.
	for tainted, refusedType := range map[string]string{"site/forecast/1": model.TypeTaintAdvanced, "hq/model": model.TypeTaintCreated} {
		t.Run(tainted, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
				hq.applyJobs(newJob("model"), newSiteJob("forecast/{n}", "@hq/model"))
				stale := hq.build("site/forecast/1")
				isLinkUp.Store(false)
				advanceTime(time.Second)
				call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: tainted})
				id := hq.createWant(stale.Partition)
				var hasRefused atomic.Bool
				site.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
					if buildtest.HasEventType(appends, refusedType) && !hasRefused.Swap(true) {
						return buildtest.RefuseAppends(appends, commit)
					}
					return commit()
				})
				isLinkUp.Store(true)
				require.NotEqual(t, stale.RunID, hq.awaitWant(id, api.WantSatisfied).RunID)
				require.True(t, hasRefused.Load())
			})
		})
	}
}

func TestPendingWantNamesTheOwnersMissingMirror(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		other := startRealm(t, "other")
		other.mirrorRealm(startRealm(t, "relay"), true, nil)
		site.mirrorRealm(other, false, nil)
		request := api.GetRequest{ID: site.createWant("other/a/1")}
		taint := api.CreateTaintRequest{ID: "t", Partition: "other/a/2"}
		call(t, site.CreateTaint, taint)
		require.Contains(t, call(t, site.ExplainWant, request).Blockers[0].Message, "is not known to mirror realm site")

		other.applyJobs(newJob("a/{n}"))
		advanceTime(time.Second)
		require.Contains(t, call(t, site.ExplainWant, request).Blockers[0].Message, `realm "other" does not mirror realm "site"`)
		require.True(t, call(t, site.CreateTaint, taint).PendingDelivery, "the retry of a stored request is not refused")

		other.startWorker("w", 1)
		other.mirrorRealm(site, false, nil)
		site.awaitWant(request.ID, api.WantSatisfied)
	})
}

func TestWaitForAnotherRealmsTaintIncludesTheLocalCascade(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, _ *testRealm, _ *atomic.Bool) {
		hq.applyJobs(newSiteJob("forecast/{n}"), newJob("report/{n}", "@site/forecast/{n}"), newJob("summary/{n}", "report/{n}"))
		hq.build("hq/summary/1")
		hq.delayAppends(10 * time.Millisecond)
		for _, name := range []string{"site/forecast/unbuilt", "site/forecast/1"} {
			id := call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: name}).ID
			require.Equal(t, api.TaintApplied, call(t, hq.GetTaint, api.GetRequest{ID: id, Wait: true}).State)
		}
		requireRefusal(t, hq.GetOutput, api.PartitionRequest{Partition: "hq/summary/1"}, api.CodeNotFound, "tainted")
	})
}

func (r *testRealm) delayAppends(delay time.Duration) {
	r.store.Intercept(func(_ []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
		time.Sleep(delay)
		return commit()
	})
}

func TestWantThatFollowsATaintIsNotSatisfiedByARunThatEndsDuringIt(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		site.applyJobs(newJob("a/{n}"))
		site.setJobDuration(3 * time.Second)
		staleRunID := site.getWant(site.createWant("site/a/1")).RunID
		require.NotEmpty(t, staleRunID)
		site.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			if buildtest.HasEventType(appends, model.TypeRunCanceled) {
				time.Sleep(4 * time.Second)
			}
			return commit()
		})
		call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "site/a/1"})
		require.NotEqual(t, staleRunID, hq.build("site/a/1").RunID)
		require.Equal(t, []string{"succeeded", "succeeded"}, site.readRuns().ListOutcomes())
	})
}

func TestWantThatIsDeliveredAfterItsTTLExpiresUnlessThePartitionIsBuiltAtTheImport(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		site.applyJobs(newJob("a/{n}"))
		isLinkUp.Store(false)
		for _, id := range []string{"early", "late", "unbuilt"} {
			call(t, hq.CreateWant, api.CreateWantRequest{ID: id, Partition: "site/a/" + id, TTL: api.Duration(time.Minute)})
		}
		built := site.build("site/a/early")
		advanceTime(2 * time.Minute)
		site.build("site/a/late")
		isLinkUp.Store(true)
		require.Equal(t, built.RunID, hq.awaitWant("early", api.WantSatisfied).RunID)
		hq.awaitWant("late", api.WantSatisfied)
		hq.awaitWant("unbuilt", api.WantExpired)
		site.requireRunCount("site/a/unbuilt", 0)
	})
}
