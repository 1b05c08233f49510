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
