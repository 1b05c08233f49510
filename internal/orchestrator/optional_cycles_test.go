package orchestrator

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func newJobWithOptionalInput(pattern, input string) api.Job {
	job := newJob(pattern)
	job.OptionalInputs, job.OptionalAfter = []string{input}, api.Duration(time.Second)
	return job
}

// requireNoFurtherRuns checks that realms start no run after a minute.
func requireNoFurtherRuns(t *testing.T, realms ...*testRealm) {
	t.Helper()
	countRuns := func() (runCount int) {
		advanceTime(time.Minute)
		for _, realm := range realms {
			runCount += len(realm.readRuns())
		}
		return runCount
	}
	earlierCount := countRuns()
	require.Equal(t, earlierCount, countRuns())
}

func TestCycleAcrossRealmsThroughAnOptionalInputEnds(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		hq.applyJobs(newJobWithOptionalInput("forecast", "@site/plan"), newJob("score", "forecast"))
		site.applyJobs(newJob("plan", "@hq/score"))
		advanceTime(time.Second)
		hq.createWant("hq/forecast")
		requireNoFurtherRuns(t, hq, site)
		hq.restartNode()
		hq.requireIdle()
		hq.requireRunCount("hq/forecast", 1)
		require.Equal(t, []string{"site/plan"}, hq.getPartition("hq/forecast").OmittedInputs)

		site.applyJobs(newJob("plan"))
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/plan"})
		hq.requireIdle()
		require.Len(t, hq.getPartition("hq/forecast").Inputs, 1)
	})
}

func TestCycleOfTwoOptionalInputsEnds(t *testing.T) {
	for _, offset := range []time.Duration{0, 100 * time.Millisecond, 700 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
				hq.applyJobs(newJobWithOptionalInput("forecast", "@site/plan"))
				site.applyJobs(newJobWithOptionalInput("plan", "@hq/forecast"))
				advanceTime(time.Second)
				isLinkUp.Store(false)
				hq.createWant("hq/forecast")
				advanceTime(offset)
				site.build("site/plan")
				isLinkUp.Store(true)
				requireNoFurtherRuns(t, hq, site)
			})
		})
	}
}

func TestCyclesThroughSeveralOptionalInputsOfOnePartitionEnd(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		hq.applyJobs(newJobWithOptionalInput("forecast", "@site/plan/{1..3}"), newJob("score", "forecast"))
		site.applyJobs(newJob("plan/{n}", "@hq/score"))
		advanceTime(time.Second)
		hq.createWant("hq/forecast")
		advanceTime(5 * time.Minute)
		requireNoFurtherRuns(t, hq, site)
	})
}

func TestArrivalOfRebuiltOptionalInputsWithManyAncestorsRebuildsAllReports(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		const reportCount = 40
		hq.applyJobs(newJobWithOptionalInput("report/{n}", "@site/forecast/{n}"))
		site.applyJobs(newJob("rollup/{n}"), newJob("forecast/{n}", "rollup/{1..130}"))
		hq.setJobDuration(0)
		site.setJobDuration(0)
		isLinkUp.Store(false)
		for realm, pattern := range map[*testRealm]string{hq: "hq/report/{1..%d}", site: "site/forecast/{1..%d}"} {
			id := call(t, realm.CreateBackfill, api.CreateBackfillRequest{Partition: fmt.Sprintf(pattern, reportCount)}).ID
			require.Equal(t, api.BackfillSucceeded, call(t, realm.GetBackfill, api.GetRequest{ID: id, Wait: true}).State)
		}
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
		site.requireIdle()
		isLinkUp.Store(true)
		advanceTime(5 * time.Second)
		for index := 1; index <= reportCount; index++ {
			require.Len(t, hq.getPartition(fmt.Sprint("hq/report/", index)).Inputs, 1, index)
		}
	})
}

func TestCycleThroughAnOptionalInputAndAHiddenPartitionEnds(t *testing.T) {
	runWithHiddenLineage(t, func(t *testing.T, hq, site *testRealm, _ func(bool)) {
		site.applyJobs(newJobWithOptionalInput("rollup/{n}", "@hq/model"))
		for range 2 {
			call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
			requireNoFurtherRuns(t, hq, site)
			// If hq's cycle failure reaches the site within optional_after, only a want builds the model again (a known issue).
			hq.build("hq/model")
			requireNoFurtherRuns(t, hq, site)
			require.True(t, hq.build("hq/model").Stale)
			site.build("site/plan")
		}
	})
}

func TestTaintRebuildsAnOptionalInputOnACycleAcrossRealms(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		hq.applyJobs(newJob("model", "@site/rollup"))
		site.applyJobs(newJob("rollup"))
		advanceTime(time.Second)
		hq.build("hq/model")
		// The failure from hq reaches the site before optional_after ends, so the run of the rollup requests no omitted input.
		rollup := newJobWithOptionalInput("rollup", "@hq/model")
		rollup.OptionalAfter = api.Duration(10 * time.Second)
		site.applyJobs(rollup)
		advanceTime(time.Second)

		// The site's rebuild is the older want, so its demand traverses the cycle, and hq detects that at the required input.
		isLinkUp.Store(false)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup"})
		advanceTime(time.Second)
		isLinkUp.Store(true)
		advanceTime(time.Minute)
		require.Equal(t, []string{"hq/model"}, site.getPartition("site/rollup").OmittedInputs)
		require.Equal(t, api.PartitionBuilt, hq.getPartition("hq/model").State)
		hq.requireInputRun("hq/model", site.getPartition("site/rollup").RunID)
		hq.requireRunCount("hq/model", 2)
	})
}
