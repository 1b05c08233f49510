package orchestrator

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestKnownIssueTaintIsAppliedAfterASealOfTheInvalidationsThatThePreviousReleaseAccepted(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a"))
		site.startWorker("w", 1)
		built := site.build("site/a")
		site.sealStream(model.InvalidationStream("site"))
		site.appendJSON("taint/t", model.TypeTaintCreated, `{"partition":"site/a"}`)
		advanceTime(time.Minute)
		knownissue.ExpectFailure(t, site.getPartition("site/a").RunID != built.RunID, "other realms would not learn of the taint")
	})
}

func TestKnownIssueLargeOutputThatAnotherRealmMissesIsRebuilt(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		site.applyJobs(newJob("large"))
		hq.applyJobs(newJob("report", "@site/large"))
		site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
			return time.Second, model.RunOutcome{State: api.RunSucceeded, Output: &api.Output{SizeBytes: api.MaxOutputBytes + 1}}
		})
		lost := site.build("site/large")
		hq.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			if run.Inputs[0].RunID == lost.RunID {
				return time.Second, model.RunOutcome{State: api.RunFailed, Reason: model.ReasonLaunchFailed, AbsentInputs: []string{lost.Partition}}
			}
			return time.Second, success
		})
		want := call(t, hq.GetWant, api.GetRequest{ID: hq.createWant("hq/report"), Wait: true})
		knownissue.ExpectFailure(t, want.State == api.WantSatisfied, "a worker of another realm cannot tell a lost file from a directory that it does not share")
	})
}

func TestKnownIssueConsumerFinishesUnderContinuousLateEventsOfARealmAtFormatVersion2(t *testing.T) {
	runWithLongRemoteConsumer(t, "@site/rollup/1", func(t *testing.T, hq, site *testRealm, wantID string, _ *atomic.Bool) {
		for minute := range 30 {
			advanceTime(time.Minute)
			site.appendTaint(fmt.Sprint("@stale:", minute), "site/rollup/1")
		}
		knownissue.ExpectFailure(t, hq.getWant(wantID).State == api.WantSatisfied, "that realm announces each late event as a taint, which cancels the run of the consumer")
	})
}

func TestKnownIssueOwnerRepeatsNoInputOfACanceledBackfill(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		site.applyJobs(newJob("model"), newJob("forecast/{n}", "model"))
		hq.applyJobs(newJob("report/{n}", "@site/forecast/{n}"))
		site.setFailingPartitions("site/model")
		call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "b", Partition: "hq/report/{1..8}", MaxActive: 2})
		call(t, hq.GetBackfill, api.GetRequest{ID: "b", Wait: true})
		call(t, hq.CancelBackfill, api.CancelRequest{ID: "b"})
		site.setJobDuration(time.Second)
		site.build("site/model")
		advanceTime(time.Minute)
		knownissue.ExpectFailure(t, site.getPartition("site/forecast/1").State != api.PartitionBuilt, "a want for another realm's input does not name its backfill")
	})
}

func TestKnownIssueEarlyTickIsRebuiltAfterAPowerCutThatIsLongerThanTheClockError(t *testing.T) {
	runWithSteppedClock(t, func(t *testing.T, site *testRealm, clock *steppedClock) {
		site.applyJobs(newTickJob())
		site.startWorker("w", 4)
		name := "site/tick/" + time.Now().UTC().Add(10*time.Minute).Format(tickLayout)
		advanceTime(time.Second)
		clock.setOffset(12 * time.Minute)
		advanceTime(time.Minute)
		site.requireRunCount(name, 1)
		early := site.getPartition(name)
		clock.restartWithOffset(20*time.Minute, 0)
		advanceTime(time.Minute)
		knownissue.ExpectFailure(t, site.getPartition(name).RunID != early.RunID, "the log is the same after a correct step and a shorter power cut")
	})
}
