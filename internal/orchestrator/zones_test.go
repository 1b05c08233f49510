package orchestrator

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// newLocalHourJob returns a job whose partitions are named after the hours of Amsterdam.
func newLocalHourJob(suffix string) api.Job {
	job := newJob("hour/{hour}")
	job.Realms = []string{"site"}
	job.Schedule = &api.Schedule{Cron: "0 0 1 6 *", TimeZone: "Europe/Amsterdam", Partition: "hour/%Y-%m-%dT%H" + suffix}
	return job
}

func TestRangesUseTheTimeZoneOfTheirPartitionsSchedule(t *testing.T) {
	for hours, expectedCount := range map[string]int{
		"2027-03-28T{00..23}": 23, "2027-03-28T{00..23}%z": 23, "2027-10-31T{00..23}": 24, "2027-10-31T{00..23}%z": 25,
	} {
		t.Run(hours, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				day, suffix, _ := strings.Cut(hours, "T{00..23}")
				site.applyJobs(newLocalHourJob(suffix), newJob("day/{day}", "hour/{day}T{00..23}"+suffix))
				site.startWorker("w", 8)
				site.build("site/day/" + day)
				require.Len(t, site.getPartition("site/day/"+day).Inputs, expectedCount)

				call(t, site.CreateBackfill, api.CreateBackfillRequest{ID: "day", Partition: "site/hour/" + hours})
				require.Equal(t, expectedCount, call(t, site.GetBackfill, api.GetRequest{ID: "day", Wait: true}).SatisfiedCount)
				require.Len(t, site.readRuns(), expectedCount+1)
				require.Len(t, call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/hour/" + hours}).Partitions, expectedCount+1)
			})
		})
	}
}

func TestInvalidRangeOfLocalTimesIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("a/{hour}"))
		for text, message := range map[string]string{
			"2027-03-28T{00..23}%z":                           "end it with one, such as @Europe/Amsterdam",
			"2027-03-28T{00..23}@Holland":                     `"Holland" is not an IANA time zone`,
			"2027-03-28T02@Europe/Amsterdam":                  "only local times that its time zone skips",
			"{1..3}%z@Europe/Amsterdam":                       "no date with an hour",
			"{2000-01-01T00..9999-01-01T00}@Europe/Amsterdam": "more than 200 years",
		} {
			requireRefusal(t, site.CreateBackfill, api.CreateBackfillRequest{Partition: "site/a/" + text}, api.CodeInvalidArgument, message)
		}
	})
}

func TestInputsOfAnotherRealmUseTheTimeZoneOfAPublishedJob(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		hq.applyJobs(newLocalHourJob(""), newJob("day/{day}", "@site/hour/{day}T{00..23}"))
		hq.build("hq/day/2027-03-28")
		require.Len(t, site.readRuns(), 23)
	})
}
