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
		hq.requireRunCount("hq/forecast", 2)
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
