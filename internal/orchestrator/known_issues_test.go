package orchestrator

import (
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

func TestKnownIssueCutOffSiteUsesNothingThatItsTaintReachesThroughAnUnreportedAncestor(t *testing.T) {
	runWithHiddenLineage(t, func(t *testing.T, hq, site *testRealm, setLinkState func(bool)) {
		// Like an earlier release, hq reports no ancestors.
		hq.settings.HidesLineage = nil
		hq.restartNode()
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
		site.requireIdle()
		setLinkState(false)
		advanceTime(time.Minute)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup/1"})
		id := site.createWant("site/forecast")
		advanceTime(time.Minute)
		knownissue.ExpectFailure(t, site.getWant(id).State != api.WantSatisfied, "the site cannot tell which instances of headquarters its taint will reach")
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

func TestKnownIssueFirstEventOfARealmKeepsItsTTLAfterACutAtAnOwnerWhoseClockIsAhead(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq, isLinkUp := linkOwnerWhoseClockIsAhead(site)
		isLinkUp.Store(false)
		advanceTime(2 * time.Minute)
		id := call(t, hq.CreateWant, api.CreateWantRequest{Partition: "site/a", TTL: api.Duration(time.Minute)}).ID
		isLinkUp.Store(true)
		want := call(t, hq.GetWant, api.GetRequest{ID: id, Wait: true})
		knownissue.ExpectFailure(t, want.State == api.WantSatisfied, "the owner's leader has seen no event that relates the two clocks")
	})
}

func TestKnownIssueCanceledWantGetsNoRunAfterAStallACutAndAChangeOfLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.interruptCatchUpAfterAStall()
		require.Empty(t, site.readRuns())
		site.restartNode()
		advanceTime(time.Minute)
		knownissue.ExpectFailure(t, len(site.readRuns()) == 0, "the log has only the end that was known at the import")
	})
}
