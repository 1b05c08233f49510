package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
)

func (r *testRealm) sealAsApplication(stream, eventType string) {
	batch := model.NewBatch(r.store.Realm, "application")
	batch.AddFinal(stream, api.AnyVersion, eventType, model.Empty{})
	_, err := r.store.Append(r.t.Context(), batch.Appends()...)
	require.NoError(r.t, err)
}

// earlyEnds end the only run, that of site/a/1, without its worker.
var earlyEnds = map[string]func(site *testRealm){
	"taint": func(site *testRealm) { call(site.t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/a/1"}) },
	"want cancel": func(site *testRealm) {
		call(site.t, site.CancelWant, api.CancelRequest{ID: site.readRuns()[0].WantIDs[0]})
	},
	"run cancel": func(site *testRealm) { call(site.t, site.CancelRun, api.CancelRequest{ID: site.readRuns()[0].ID}) },
	"seal": func(site *testRealm) {
		site.sealAsApplication(site.readRuns()[0].Scheduled.Stream, model.TypeRunCanceled)
	},
}

// startLongRun returns once site/a/1 is running on the worker "first".
func (r *testRealm) startLongRun(job api.Job) (wantID string, destroyWorker func()) {
	r.applyJobs(job)
	r.setJobDuration(time.Hour)
	destroyWorker = r.startWorker("first", 1)
	return r.createWant("site/a/1"), destroyWorker
}

func TestSuccessorWaitsForTheLeaseOfAnUnreachableWorkerAcrossFailovers(t *testing.T) {
	for name, endRun := range earlyEnds {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				_, destroyWorker := site.startLongRun(newJob("a/{n}"))
				destroyWorker()
				endRun(site)
				advanceTime(0)
				site.setJobDuration(0)
				// A new process with the worker's name says nothing about the jobs of the old one.
				site.startWorker("first", 2)
				wantID := site.createWant("site/a/1")
				for range scheduler.DefaultLeaseTimeout / (3 * time.Second) {
					require.Len(t, site.readRuns(), 1)
					require.Contains(t, call(t, site.ExplainWant, api.GetRequest{ID: wantID}).Blockers[0].Message, "worker first confirms its exit")
					site.restartNode()
					advanceTime(3 * time.Second)
				}
				advanceTime(scheduler.DefaultLeaseTimeout / 2)
				require.Equal(t, api.WantSatisfied, site.getWant(wantID).State)
				site.requireIdle()
			})
		})
	}
}

func TestRevokedRunKeepsItsShareOfMaxConcurrencyUntilItsOwnProcessConfirms(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("a/{n}")
		job.MaxConcurrency = 1
		_, destroyWorker := site.startLongRun(job)
		destroyWorker()
		earlyEnds["run cancel"](site)
		site.startWorker("second", 1)
		site.createWant("site/a/2")
		require.Equal(t, api.WorkerDraining, call(t, site.DrainWorker, api.DrainWorkerRequest{Name: "first"}).State)

		revoked := site.readRuns()[0]
		process, err := model.Decode[model.WorkerProcess](revoked.Started)
		require.NoError(t, err)
		for _, nonce := range []string{"another-process", process.Nonce} {
			require.Len(t, site.readRuns(), 1)
			_, err = site.store.Append(t.Context(), model.NewExitConfirmation(revoked.ID, nonce).Appends()...)
			require.NoError(t, err)
			advanceTime(0)
		}
		require.Len(t, site.readRuns(), 2)
	})
}

func TestLiveRunEndsWhenItsPartitionStreamIsSealed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		wantID, _ := site.startLongRun(newJob("a/{n}"))
		site.sealAsApplication(model.PartitionStream("site/a/1"), "Closed")
		require.Contains(t, site.awaitWant(wantID, api.WantFailed).Message, "is sealed")
		require.Equal(t, []string{"stream_sealed"}, site.readRuns().ListOutcomes())
		site.requireIdle()
	})
}

func TestLeaseExpiresAlthoughAStreamOfItsWorkerIsSealed(t *testing.T) {
	for _, kind := range []model.Kind{model.KindQueue, model.KindWorker} {
		t.Run(string(kind), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				wantID, destroyWorker := site.startLongRun(newJob("a/{n}"))
				destroyWorker()
				site.sealAsApplication(kind.Stream("site", "first"), "Closed")
				site.setJobDuration(0)
				site.startWorker("second", 1)
				site.awaitWant(wantID, api.WantSatisfied)
				require.Equal(t, []string{model.ReasonLeaseExpired, "succeeded"}, site.readRuns().ListOutcomes())
			})
		})
	}
}
