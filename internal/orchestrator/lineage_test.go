package orchestrator

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func (r *testRealm) requireBlocked(wantID, expectedText string) {
	r.t.Helper()
	explanation := call(r.t, r.ExplainWant, api.GetRequest{ID: wantID})
	require.False(r.t, explanation.Want.State.IsTerminal(), "the want for %s is %s", explanation.Want.Partition, explanation.Want.State)
	require.Contains(r.t, string(model.Encode(explanation.Blockers)), strings.ReplaceAll(expectedText, `"`, `\"`))
}

func TestRealmDoesNotUseWhatItHasTaintedInACutOffRealm(t *testing.T) {
	for tainted, expectedText := range map[string]string{
		"site/forecast/1":    `realm site has yet to apply taint "t"`,
		"site/rollup/{0..1}": `realm site has yet to apply taint "t"`,
		"hq/model/1":         "realm site has yet to taint site/forecast/1",
	} {
		t.Run(tainted, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
				hq.applyJobs(newJob("model/{n}"), newSiteJob("rollup/{n}"), newSiteJob("forecast/{n}", "rollup/{n}", "@hq/model/{n}"),
					newJob("report/{n}/{name}", "@site/forecast/{n}"), newJob("summary/{n}", "report/{n}/built"))
				hq.build("hq/summary/1")
				hq.build("hq/summary/2")
				stale := site.getPartition("site/forecast/1")
				isLinkUp.Store(false)
				hq.setJobDuration(10 * time.Second)
				live := hq.createWant("hq/report/1/live")
				call(t, hq.CreateTaint, api.CreateTaintRequest{ID: "t", Partition: tainted})
				blocked := []string{live, hq.createWant("hq/summary/1"), hq.createWant("hq/report/1/new")}
				advanceTime(time.Minute)
				hq.restartNode()
				hq.build("hq/summary/2")
				hq.build("hq/report/2/new")
				for _, id := range blocked {
					hq.requireBlocked(id, expectedText)
				}
				require.Empty(t, hq.readRuns().ForPartition("hq/report/1/new"))

				isLinkUp.Store(true)
				for _, id := range blocked {
					want := hq.awaitWant(id, api.WantSatisfied)
					hq.requireIdle()
					require.Equal(t, hq.getPartition(want.Partition).RunID, want.RunID)
				}
				for _, name := range []string{"live", "built", "new"} {
					require.NotEqual(t, stale.RunID, hq.getPartition("hq/report/1/" + name).Inputs[0].RunID)
				}
			})
		})
	}
}

func TestRealmThatHasMirroredATaintDoesNotUseTheConsumerInACutOffThirdRealm(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		third := startRealm(t, "third")
		third.startWorker("w", 1)
		linkRealms(third, hq)
		isLinkUp := linkRealms(third, site)
		site.applyJobs(newJob("rollup"))
		third.applyJobs(newJob("forecast", "@site/rollup"))
		hq.applyJobs(newJob("report/{name}", "@third/forecast"))
		hq.build("hq/report/built")
		stale := third.getPartition("third/forecast")
		isLinkUp.Store(false)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup"})
		advanceTime(time.Second)
		blocked := []string{hq.createWant("hq/report/built"), hq.createWant("hq/report/new")}
		advanceTime(time.Minute)
		for _, id := range blocked {
			hq.requireBlocked(id, "realm third has yet to taint third/forecast")
		}
		isLinkUp.Store(true)
		for _, id := range blocked {
			want := hq.awaitWant(id, api.WantSatisfied)
			require.NotEqual(t, stale.RunID, hq.getPartition(want.Partition).Inputs[0].RunID)
		}
	})
}

func TestOnlyWhatAnOpenTaintCanReachWaitsForIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"), newJob("b/{n}", "a/{n}"), newJob("c/{n}", "b/{n}"), newJob("d/{n}", "c/{n}"))
		site.startWorker("w", 2)
		site.build("site/c/1")
		unaffected := site.build("site/c/2")
		site.refuseTaintSteps(api.CodeInternal)
		site.appendTaint("t", "site/a/1")
		blocked := []string{site.createWant("site/c/1"), site.createWant("site/d/1")}
		require.Equal(t, unaffected.RunID, site.build("site/c/2").RunID)
		site.build("site/d/2")
		site.build("site/d/3")
		for _, id := range blocked {
			site.requireBlocked(id, `taint "t"`)
		}

		site.store.Intercept(nil)
		site.requireIdle()
		require.Len(t, site.readRuns().ForPartition("site/d/1"), 1)
	})
}

func TestTaintRebuildsWhatHasFailedOrWasLeftTainted(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		hq.applyJobs(newSiteJob("a/{n}"), newSiteJob("b/{n}", "a/{n}"), newSiteJob("c/{n}", "{a,b}/{n}"), newJob("report/{n}", "@site/c/{n}"))
		hq.build("hq/report/rebuilt")
		hq.build("hq/report/left")
		site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
			return 0, model.NewRunFailure(model.ReasonExitStatus, "exit status 1")
		})
		site.awaitWant(site.createWant("site/a/failed"), api.WantFailed)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/a/rebuilt"})
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/a/left", NoRebuild: true})
		site.requireIdle()

		site.setJobDuration(time.Second)
		request, runCount := api.CreateTaintRequest{Partition: "site/a/{failed,rebuilt,left,unknown}", DryRun: true}, len(site.readRuns())
		expected := []string{"site/a/failed", "site/a/rebuilt", "site/b/rebuilt", "site/c/rebuilt", "site/a/left", "site/b/left", "site/c/left"}
		preview := call(t, site.CreateTaint, request)
		request.DryRun = false
		taint := call(t, site.CreateTaint, request)
		site.requireIdle()
		require.ElementsMatch(t, expected, site.readRuns()[runCount:].ListPartitions())
		require.ElementsMatch(t, expected, taint.Partitions)
		require.ElementsMatch(t, expected, preview.Partitions)
		for _, name := range []string{"hq/report/rebuilt", "hq/report/left"} {
			require.Equal(t, api.PartitionBuilt, hq.getPartition(name).State)
		}
	})
}

func TestLineageThatExceedsARoundIsReadOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		const length = 1500
		site.applyJobs(newJob("total/{n}"), newJob("other/{name}"))
		site.setBehavior(discoverPrevious("site/total/%d"))
		site.startWorker("w", 1)
		site.build("site/other/1")
		site.build(fmt.Sprint("site/total/", length))
		site.refuseTaintSteps(api.CodeInternal)
		site.appendTaint("unrelated", "site/other/1")
		readCount := site.countReads()
		site.build(fmt.Sprint("site/total/", length+1))
		readCount.Store(0)
		site.build(fmt.Sprint("site/total/", length+2))
		require.Less(t, int(readCount.Load()), length/10)

		site.appendTaint("first", "site/total/1")
		wantID := site.createWant(fmt.Sprint("site/total/", length+2))
		advanceTime(time.Minute)
		site.requireBlocked(wantID, `taint "first"`)
	})
}

func TestPendingTaintsAreLimitedForEachRealm(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.store.AddMirror("hq", true)
		batch := model.NewBatch("site", "requests")
		for index := range model.MaxOpenTaints {
			batch.CreateTaint(fmt.Sprint(index), model.TaintCreated{Partition: "hq/a/1"})
		}
		_, err := site.store.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		request := api.CreateTaintRequest{Partition: "hq/a/1"}
		requireRefusal(t, site.CreateTaint, request, api.CodeOverloaded, `realm "hq" has reached the limit of 2000 open taints`)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/a/1"})
		site.sealStream(model.KindTaint.Stream("site", "0"))
		call(t, site.CreateTaint, request)
	})
}
