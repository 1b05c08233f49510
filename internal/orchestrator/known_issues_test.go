package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// expectFailure skips a test that shows a known issue, and fails it once that is fixed.
func expectFailure(t *testing.T, isCorrect bool, issue string) {
	require.False(t, isCorrect, "remove this known issue: %s", issue)
	t.Skip("expected to fail: " + issue)
}

func TestBuildsContinueAfterASealOfTheEpochThatThePreviousReleaseAccepted(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a"))
		site.startWorker("w", 1)
		site.sealStream(model.EpochStream("site"))
		id := site.createWant("site/a")
		advanceTime(time.Minute)
		expectFailure(t, site.getWant(id).State == api.WantSatisfied, "no scheduler can start an epoch")
	})
}

func TestConsumerInAnotherRealmFinishesUnderContinuousArrivals(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		site.applyJobs(hourlyRollupJob)
		hq.applyJobs(newJob("report", "@site/rollup/1"))
		hq.setJobDuration(10 * time.Minute)
		id := hq.createWant("hq/report")
		for range 90 {
			site.appendReading("sensor/1/a", "{}")
			advanceTime(20 * time.Second)
		}
		expectFailure(t, hq.getWant(id).State == api.WantSatisfied, "each rebuild of the input cancels the run")
	})
}

func TestTaintForARelayedRealmWithoutJobsEnds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.store.AddMirror("other", false)
		site.mirrorWithContact(startRealm(t, "other"), nil)
		id := call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "other/a"}).ID
		advanceTime(15 * time.Minute)
		expectFailure(t, call(t, site.GetTaint, api.GetRequest{ID: id}).State != api.TaintPending, "a realm that does not mirror the requester never answers")
	})
}
