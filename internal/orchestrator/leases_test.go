package orchestrator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
)

func TestRunOfADestroyedWorkerEndsDespiteRepeatedFailovers(t *testing.T) {
	for _, failoverInterval := range []time.Duration{300 * time.Millisecond, 3 * time.Second, time.Minute} {
		t.Run(failoverInterval.String(), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.applyJobs(newJob("a/{n}"))
				site.setJobDuration(time.Hour)
				destroy := site.startWorker("w", 2)
				started := site.createWant("site/a/1")
				destroy()
				neverStarted := site.createWant("site/a/2")
				for range time.Minute / failoverInterval {
					site.restartNode()
					advanceTime(failoverInterval)
				}
				runs := site.readRuns()
				require.Equal(t, []string{model.ReasonLeaseExpired, model.ReasonNotStarted}, runs.ListOutcomes())
				require.GreaterOrEqual(t, runs[0].Ended.Time.Sub(runs[0].Started.Time), scheduler.DefaultLeaseTimeout)
				require.Equal(t, api.WorkerLost, call(t, site.ListWorkers, api.BuildListRequest{}).Workers[0].State)

				site.setJobDuration(0)
				site.startWorker("w", 2)
				require.Equal(t, 2, call(t, site.GetRun, api.GetRequest{ID: site.awaitWant(started, api.WantSatisfied).RunID}).Attempt)
				require.Equal(t, 1, call(t, site.GetRun, api.GetRequest{ID: site.awaitWant(neverStarted, api.WantSatisfied).RunID}).Attempt)
			})
		})
	}
}

func TestFailoversAndOutagesCostNoLease(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.setJobDuration(90 * time.Second)
		site.startWorker("w", 200)
		for index := range 200 {
			site.createWant(fmt.Sprint("site/a/", index))
		}
		for range 20 {
			site.store.Intercept(buildtest.RefuseAppends)
			advanceTime(2 * time.Second)
			site.store.Intercept(nil)
			site.restartNode()
			advanceTime(time.Second)
		}
		site.requireIdle()
		require.Equal(t, slices.Repeat([]string{"succeeded"}, 200), site.readRuns().ListOutcomes())
	})
}

func TestLeaseDoesNotElapseWhileTheStoreRefusesAppends(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.setJobDuration(10 * time.Second)
		site.startWorker("w", 1)
		id := site.createWant("site/a/1")
		advanceTime(4 * time.Second)
		site.store.Intercept(buildtest.RefuseAppends)
		advanceTime(10 * time.Minute)
		// The scheduler reaches the store before the worker does.
		site.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			if appends[0].Stream == model.EpochStream("site") {
				return commit()
			}
			return buildtest.RefuseAppends(appends, commit)
		})
		advanceTime(15 * time.Second)
		site.store.Intercept(nil)
		site.awaitWant(id, api.WantSatisfied)
		require.Len(t, site.readRuns(), 1)
	})
}

func TestRestartedWorkerGetsItsUnstartedRunAtOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 1)()
		require.Contains(t, call(t, site.ExplainWant, api.GetRequest{ID: site.createWant("site/a/1")}).Blockers[0].Message, "worker w has not started")
		site.startWorker("w", 1)
		advanceTime(0)
		require.Equal(t, []string{model.ReasonNotStarted, "live"}, site.readRuns().ListOutcomes())
	})
}

func TestIdleRealmAppendsNothing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		linkRealms(site, startRealm(t, "hq"))
		advanceTime(time.Minute)
		require.EqualValues(t, 1, site.countEvents(), "a realm without builds has only its bootstrap event")
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 1)
		site.build("site/a/1")
		eventCount := site.countEvents()
		advanceTime(10 * time.Minute)
		require.Equal(t, eventCount, site.countEvents())
	})
}

func TestLeaseShorterThanTwoHeartbeatsIsRefused(t *testing.T) {
	err := New(Config{HeartbeatInterval: 5 * time.Second, LeaseTimeout: 6 * time.Second}).Run(t.Context())
	require.ErrorContains(t, err, "lease_timeout 6s")
}

// A scheduler that is replaced after little more than one poll interval records no other time than this.
func TestLeaseClockFirstAdvancesOnePollIntervalAfterTheTakeoverHasCommitted(t *testing.T) {
	const pollInterval, commitDelay = 250 * time.Millisecond, 200 * time.Millisecond
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.setJobDuration(time.Hour)
		destroy := site.startWorker("w", 1)
		site.createWant("site/a/1")
		destroy()
		site.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			if startsEpoch := len(appends[0].Events) > 0; startsEpoch {
				time.Sleep(commitDelay)
			}
			return commit()
		})
		for _, tickPhase := range []time.Duration{0, pollInterval / 3, 2 * pollInterval / 3} {
			site.stopNode()
			require.NoError(t, notify.SleepUntilTick(t.Context(), pollInterval))
			advanceTime(tickPhase)
			request := api.ReadEventsRequest{Realm: "site", After: site.countEvents()}
			site.startNode()
			advanceTime(commitDelay + pollInterval)
			events := call(t, site.store.ReadEvents, request).Events
			require.Equal(t, 2, len(events), "expected EpochStarted and LeaseClockAdvanced at tick phase %s", tickPhase)
			require.JSONEq(t, `{"elapsed": "250ms"}`, string(events[1].Data))
		}
	})
}
