package orchestrator

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestScheduleFiresEachTickOnceAcrossDaylightSavingAndOutages(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("daily/{day}")
		job.Schedule = &api.Schedule{Cron: "30 2 * * *", TimeZone: "Europe/Amsterdam", Partition: "daily/%Y-%m-%d", Offset: api.Duration(-24 * time.Hour)}
		site.applyJobs(job)
		site.startWorker("w", 1)
		var expected []string
		for range 73 {
			site.stopNode()
			for range 5 {
				expected = append(expected, "site/daily/"+time.Now().UTC().AddDate(0, 0, -1).Format(time.DateOnly))
				advanceTime(24 * time.Hour)
			}
			site.startNode()
			advanceTime(0)
			site.restartNode()
			advanceTime(10 * time.Second)
		}
		require.Equal(t, expected, site.readRuns().ListPartitions())
		require.Len(t, call(t, site.ListWants, api.BuildListRequest{Limit: 1000}).Wants, len(expected))
	})
}

func TestScheduleCatchesUpOnlyOnTheLatestTicksSinceItsDefinition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("a/{hour}")
		job.Schedule = &api.Schedule{Cron: "@hourly", Partition: "a/%dT%H", CatchUp: 2}
		site.startWorker("w", 1)
		site.stopNode()
		site.applyJobs(job)
		advanceTime(50 * time.Hour)
		job.Command = []string{"true", "changed"}
		site.applyJobs(job)
		site.startNode()
		site.requireIdle()

		site.stopNode()
		call(t, site.DeleteJob, api.JobRequest{Name: "a"})
		advanceTime(50 * time.Hour)
		site.applyJobs(job)
		site.startNode()
		site.requireIdle()
		require.Equal(t, []string{"site/a/03T01", "site/a/03T02"}, site.readRuns().ListPartitions())
	})
}

func TestBackfillOfAYearSurvivesARestartAndDelaysNoScheduledRun(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newJob("rollup/{hour}")
		job.Schedule = &api.Schedule{Cron: "*/10 * * * * *", Partition: "rollup/current-%M-%S"}
		site.applyJobs(job)
		site.setJobDuration(3 * time.Second)
		site.startWorker("w", 200)
		site.build("site/rollup/2026-03-01T00")
		request := api.CreateBackfillRequest{ID: "year", Partition: "site/rollup/{2026-01-01T00..2026-12-31T23}", DryRun: true}
		preview := call(t, site.CreateBackfill, request)
		require.Equal(t, []any{8760, 1, "site/rollup/2026-12-31T23"}, []any{preview.TotalCount, preview.SatisfiedCount, preview.LastPartition})

		request.DryRun = false
		call(t, site.CreateBackfill, request)
		advanceTime(70 * time.Second)
		progress := call(t, site.GetBackfill, api.GetRequest{ID: "year"})
		require.InDelta(t, 4000, progress.SatisfiedCount, 1000)
		require.LessOrEqual(t, progress.ActiveCount, 256)
		site.restartNode()
		ended := call(t, site.GetBackfill, api.GetRequest{ID: "year", Wait: true})
		require.Equal(t, []any{api.BackfillSucceeded, 8760}, []any{ended.State, ended.SatisfiedCount})

		runs, scheduledCount := site.readRuns(), 0
		for _, run := range runs {
			if tick, isScheduled := strings.CutPrefix(run.Partition, "site/rollup/current-"); isScheduled {
				scheduledCount++
				require.Equal(t, tick, run.Scheduled.Time.Format("04-05"))
			}
		}
		require.Greater(t, scheduledCount, 10)
		require.Len(t, runs, 8760+scheduledCount)
	})
}

func TestBackfillCountsFailuresAndCancelEndsItsWants(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{n}"))
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			if run.Partition == "site/a/2" {
				return 0, model.NewRunFailure(model.ReasonExitStatus, "exit status 1")
			}
			return time.Minute, success
		})
		site.startWorker("w", 10)
		call(t, site.CreateBackfill, api.CreateBackfillRequest{ID: "failing", Partition: "site/a/{1..3}", MaxActive: 1})
		ended := call(t, site.GetBackfill, api.GetRequest{ID: "failing", Wait: true})
		require.Equal(t, []any{api.BackfillFailed, 2, 1}, []any{ended.State, ended.SatisfiedCount, ended.FailedCount})

		runCount := len(site.readRuns())
		call(t, site.CreateBackfill, api.CreateBackfillRequest{ID: "long", Partition: "site/a/{10..9999999}"})
		advanceTime(time.Second)
		require.Equal(t, api.BackfillCanceled, call(t, site.CancelBackfill, api.CancelRequest{ID: "long"}).State)
		site.requireIdle()
		require.Equal(t, slices.Repeat([]string{model.ReasonNoWants}, 9), site.readRuns()[runCount:].ListOutcomes())
		requireRefusal(t, site.CreateBackfill, api.CreateBackfillRequest{Partition: "site/typo/{1..3}"}, api.CodeInvalidArgument, "no job matches")
	})
}
