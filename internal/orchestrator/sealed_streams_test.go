package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestBuildsContinueAfterASealOfASchedulerStreamThatThePreviousReleaseAccepted(t *testing.T) {
	for _, name := range []string{"epoch", "clock", "cancels", "inbox", "time", "scans", "open", "relayed"} {
		t.Run(name, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				withoutWorker, onBoard := newJob("blocked/{n}"), newJob("board")
				withoutWorker.Labels, onBoard.Labels = []string{"absent"}, []string{"board"}
				site.applyJobs(hourlyRollupJob, withoutWorker, onBoard)
				site.build("site/rollup/1")
				site.sealStream(model.KindScheduler.Stream("site", name))
				hq.build("site/rollup/2")

				// The search records its position after 256 events.
				for range 300 {
					site.appendReading("sensor/1/a", "{}")
				}
				site.build("site/rollup/1")
				site.requireRunCount("site/rollup/1", 2)

				call(t, site.CreateBackfill, api.CreateBackfillRequest{ID: "b", Partition: "site/blocked/{1..3}"})
				require.Equal(t, api.BackfillCanceled, call(t, site.CancelBackfill, api.CancelRequest{ID: "b"}).State)

				site.setJobDuration(10 * time.Second)
				destroyWorker := site.startWorker("first", 1, "board")
				id := site.createWant("site/board")
				advanceTime(time.Second)
				destroyWorker()
				site.startWorker("second", 1, "board")
				site.awaitWant(id, api.WantSatisfied)

				site.stopNode()
				site.appendJSON("want/early", model.TypeWantCreated, `{"partition":"site/rollup/3","ttl":"2h"}`)
				site.settings.Now = func() time.Time { return time.Now().Add(-time.Hour) }
				site.startNode()
				site.awaitWant("early", api.WantSatisfied)
				site.foldFrom(nil)
			})
		})
	}
}

func TestSchedulerIsFencedAfterASealOfTheEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 1)
		site.sealStream(model.EpochStream("site"))
		site.build("site/a/1")
		var conditions []api.StreamAppend
		site.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
			if buildtest.HasEventType(appends, model.TypeRunScheduled) {
				conditions = appends[:1]
			}
			return commit()
		})
		site.build("site/a/2")
		site.store.Intercept(nil)
		_, err := site.store.Append(t.Context(), conditions...)
		require.NoError(t, err)
		site.restartNode()
		site.build("site/a/3")
		_, err = site.store.Append(t.Context(), conditions...)
		require.Equal(t, api.CodeWrongExpectedVersion, api.CodeOf(err))
	})
}
