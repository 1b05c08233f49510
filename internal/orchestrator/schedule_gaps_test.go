package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func (r *testRealm) readTicks(job string) (ticks []model.ScheduleFired) {
	for _, event := range call(r.t, r.store.ReadStream, api.ReadStreamRequest{Stream: model.KindSchedule.Stream(r.store.Realm, job)}).Events {
		fired, err := model.Decode[model.ScheduleFired](event)
		require.NoError(r.t, err)
		ticks = append(ticks, fired)
	}
	return ticks
}

func TestTickWithoutValidPartitionsIsRecordedAndLaterOnesFire(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("a/{n}")
		job.Schedule = &api.Schedule{Cron: "*/20 * * * *", Partition: "a/%H-{%M..20}"}
		site.applyJobs(job)
		advanceTime(time.Hour + time.Minute)
		ticks := site.readTicks("a")
		require.Len(t, ticks, 3)
		require.Contains(t, ticks[1].Error, "ends before it starts")
		require.Equal(t, 1+21, site.countWants())
	})
}

func TestTicksBeyondTheCatchUpAreRecordedAsSkipped(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("a/{n}")
		job.Schedule = &api.Schedule{Cron: "@hourly", Partition: "a/%H", CatchUp: 2}
		site.applyJobs(job)
		start := time.Now().UTC()
		site.stopNode()
		advanceTime(5 * time.Hour)
		site.startNode()
		advanceTime(time.Minute)
		require.Equal(t, []model.ScheduleFired{{Tick: start.Add(4 * time.Hour), FirstSkippedTick: start.Add(time.Hour)}, {Tick: start.Add(5 * time.Hour)}}, site.readTicks("a"))
	})
}

func TestChangeOfTheCronExpressionSkipsNoPeriod(t *testing.T) {
	const changeTime = 150 * time.Second
	for _, test := range []struct {
		name, changedCron string
		// isStopped is true if no tick can fire in the last minute before the change.
		isStopped       bool
		expectedSeconds []int
	}{
		{"the new tick of the period has passed", "10 * * * * *", false, []int{45, 105, 130, 190}},
		{"the new tick of the period is ahead", "40 * * * * *", false, []int{45, 105, 160}},
		{"a later tick of the period follows", "10,55 * * * * *", false, []int{45, 105, 175, 190}},
		{"the new tick precedes a missed one", "10 * * * * *", true, []int{45, 70, 130, 190}},
		{"the new tick follows a missed one", "55 * * * * *", true, []int{45, 115, 175}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				start := time.Now().UTC()
				job := newJob("a/{minute}")
				job.Schedule = &api.Schedule{Cron: "45 * * * * *", Partition: "a/%M"}
				site.applyJobs(job)
				advanceTime(changeTime - time.Minute)
				site.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
					if test.isStopped && buildtest.HasEventType(appends, model.TypeScheduleFired) {
						return buildtest.RefuseAppends(appends, commit)
					}
					return commit()
				})
				advanceTime(time.Minute)
				job.Schedule.Cron = test.changedCron
				site.applyJobs(job)
				site.store.Intercept(nil)
				advanceTime(45 * time.Second)
				var seconds []int
				for _, fired := range site.readTicks("a") {
					seconds = append(seconds, int(fired.Tick.Sub(start).Seconds()))
				}
				require.Equal(t, test.expectedSeconds, seconds)
			})
		})
	}
}
