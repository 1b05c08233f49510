package orchestrator

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestKnownIssueTaintRebuildsAnOptionalInputOnACycleAcrossRealms(t *testing.T) {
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
		knownissue.ExpectFailure(t, hq.getPartition("hq/model").State != api.PartitionTainted, "hq does not know that the cycle has an optional input, and fails its rebuild")

		failed := call(t, hq.ListWants, api.BuildListRequest{State: string(api.WantFailed)}).Wants
		require.NotEmpty(t, failed)
		require.Contains(t, failed[0].Message, "dependency cycle")
		hq.build("hq/model")
	})
}
