package orchestrator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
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
