package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
)

// newTimedJob returns a job whose variable has a time in Amsterdam.
func newTimedJob(pattern, variable, timeFormat string, inputs ...string) api.Job {
	job := newJob(pattern, inputs...)
	job.Time = &api.JobTime{Variable: variable, Format: timeFormat, Zone: "Europe/Amsterdam"}
	return job
}

func TestRequestTakesItsTimesFromTheFormatOfItsJob(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newTimedJob("compact/{hour}", "hour", "%Y%m%d%H"), newTimedJob("climate/{day}/{compartment}", "day", "%Y-%m-%d"))
		site.startWorker("w", 8)
		for partitions, expected := range map[string][]string{
			"site/compact/20270328{01..03}":    {"site/compact/2027032801", "site/compact/2027032803"},
			"site/climate/2027-03-28/{01..02}": {"site/climate/2027-03-28/01", "site/climate/2027-03-28/02"},
		} {
			backfill := call(t, site.CreateBackfill, api.CreateBackfillRequest{Partition: partitions})
			site.restartNode()
			backfill = call(t, site.GetBackfill, api.GetRequest{ID: backfill.ID, Wait: true})
			require.Equal(t, api.BackfillSucceeded, backfill.State, partitions)
			require.ElementsMatch(t, expected, call(t, site.CreateTaint, api.CreateTaintRequest{Partition: partitions, NoRebuild: true}).Partitions)
		}
	})
}

func TestRangeWithALayoutIsNotSentToARealmOfFormatVersion3(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		site.applyJobs(newTimedJob("compact/{hour}", "hour", "%Y%m%d%H"))
		advanceTime(time.Second)
		hq.store.SetLinkFormat("site", format.V3)
		request := api.CreateBackfillRequest{Partition: "site/compact/20270328{01..03}"}
		requireRefusal(t, hq.CreateBackfill, request, api.CodeFailedPrecondition, `upgrade every node of realm "site"`)
		request.Partition = "site/compact/20270321{01..03}"
		require.Equal(t, request.Partition, call(t, hq.CreateBackfill, request).Partition)
	})
}

func TestInputsOfASiteUseTheTimeZoneOfAJobThatHeadquartersRuns(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		cost := newJob("cost/{day}", "@hq/prices/{day}T{00..23}%z")
		cost.Realms = []string{"site"}
		hq.applyJobs(newTimedJob("prices/{hour}", "hour", "%Y-%m-%dT%H%z"), cost)
		advanceTime(time.Minute)
		site.build("site/cost/2027-03-28")
		require.Len(t, site.getPartition("site/cost/2027-03-28").Inputs, 23)
	})
}

func TestEventWithAnUnreadableTimeMakesEveryTimeOfItsStreamStale(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
		site.applyJobs(newSourceJob("rollup/{meter}/{day}", api.JobSource{StreamPrefix: "meter/{meter}/", TimeField: "at"}))
		site.startWorker("w", 2)
		site.build("site/rollup/a/2026-12-01")
		site.build("site/rollup/b/2026-12-01")
		site.appendReading("meter/a/1", `{"at": "01/12/2026"}`)
		site.appendReading("meter/b/1", `{"status": "ok"}`)
		site.requireIdle()
		site.requireRunCount("site/rollup/a/2026-12-01", 2)
		site.requireRunCount("site/rollup/b/2026-12-01", 1)
	})
}

func TestBackfillCountsCompactTimesAsTimes(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		hq.store.SetLinkFormat("site", format.V4)
		scheduled := newJob("scheduled/{date}")
		scheduled.Schedule = &api.Schedule{Cron: "@yearly", Partition: "scheduled/%Y%m%d"}
		site.applyJobs(newTimedJob("days/{date}/{room}", "date", "%Y%m%d"), newTimedJob("hours/{hour}", "hour", "%Y%m%d%H"),
			newJob("named/{month}"), newJob("serials/{n}"), scheduled)
		advanceTime(time.Second)
		for partitions, expected := range map[string][]string{
			"site/days/{20270131..20270201}/{1..2}": {"site/days/20270131/1", "site/days/20270131/2", "site/days/20270201/1", "site/days/20270201/2"},
			"site/hours/{2027032723..2027032803}":   {"site/hours/2027032723", "site/hours/2027032800", "site/hours/2027032801", "site/hours/2027032803"},
			"site/named/{202612..202701}":           {"site/named/202612", "site/named/202701"},
			"site/scheduled/{20261231..20270101}":   {"site/scheduled/20261231", "site/scheduled/20270101"},
		} {
			backfill := call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: partitions})
			require.Equal(t, len(expected), backfill.TotalCount, partitions)
			require.Equal(t, api.BackfillSucceeded, call(t, hq.GetBackfill, api.GetRequest{ID: backfill.ID, Wait: true}).State, partitions)
			for _, name := range expected {
				site.requireRunCount(name, 1)
			}
		}
		require.Equal(t, 2, call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "site*/named/{202612..202701}", DryRun: true}).TotalCount)
		require.Equal(t, 71, call(t, hq.CreateBackfill, api.CreateBackfillRequest{Partition: "site/serials/{20270131..20270201}", DryRun: true}).TotalCount)
	})
}

func TestBackfillNamesTheUnitOfItsTimesOnlyToARealmOfFormatVersion4(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		site.applyJobs(newJob("days/{day}"))
		advanceTime(time.Second)
		short, long := api.CreateBackfillRequest{Partition: "site/days/{20270131..20270201}"}, api.CreateBackfillRequest{Partition: "site/days/{20250101..20261231}", DryRun: true}
		// A link that has not connected since a restart has version 0.
		for _, version := range []format.Version{0, format.V3} {
			hq.store.SetLinkFormat("site", version)
			require.Equal(t, "site/days/{20270131,20270201}", call(t, hq.CreateBackfill, short).Partition)
			requireRefusal(t, hq.CreateBackfill, long, api.CodeFailedPrecondition, "split it")
		}
		hq.store.SetLinkFormat("site", format.V4)
		require.Equal(t, "site/days/{20270131..20270201:day}", call(t, hq.CreateBackfill, short).Partition)
		require.Equal(t, 730, call(t, site.CreateBackfill, long).TotalCount)
	})
}

func TestConstantInputCountsCompactTimesAsTimes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newTimedJob("raw/{date}", "date", "%Y%m%d"), newJob("total", "raw/{20270130..20270202}"))
		site.startWorker("w", 8)
		site.build("site/total")
		require.Len(t, site.getPartition("site/total").Inputs, 4)
	})
}
