package orchestrator

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func (r *testRealm) countLiveRuns() int {
	return len(call(r.t, r.ListRuns, api.BuildListRequest{State: api.StateActive}).Runs)
}

// failBackfill starts a backfill of 30 forecasts, whose features fail on the model. The last one stays open.
func (r *testRealm) failBackfill(maxActive int) {
	unserved := newJob("forecast/open")
	unserved.Name, unserved.Labels = "unserved", []string{"absent"}
	r.applyJobs(newJob("model"), newJob("features/{n}", "model"), newJob("forecast/day/{n}", "features/{n}"), newJob("chart/{n}", "features/{n}"), unserved)
	r.startWorker("w", 10)
	r.setFailingPartitions("site/model")
	names := "open"
	for day := 30; day > 0; day-- {
		names = fmt.Sprintf("day/%d,%s", day, names)
	}
	call(r.t, r.CreateBackfill, api.CreateBackfillRequest{ID: "history", Partition: "site/forecast/{" + names + "}", MaxActive: maxActive})
	advanceTime(10 * time.Minute)
	require.Equal(r.t, 30, call(r.t, r.GetBackfill, api.GetRequest{ID: "history"}).FailedCount)
}

func TestRepeatedWantsKeepTheLimitAndRankOfTheirBackfill(t *testing.T) {
	for maxActive, expectedRunCount := range map[int]int{4: 4, 20: 9} {
		t.Run(fmt.Sprint(maxActive), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.failBackfill(maxActive)
				site.restartNode()
				site.setJobDuration(time.Minute)
				site.build("site/model")
				advanceTime(30 * time.Second)
				require.Equal(t, expectedRunCount, site.countLiveRuns())
				advanceTime(time.Hour)
				for day := 1; day <= 30; day++ {
					site.requireRunCount(fmt.Sprint("site/forecast/day/", day), 1)
				}
			})
		})
	}
}

func TestCancelOfABackfillEndsTheRepetitionsThatOnlyItNeeds(t *testing.T) {
	for _, isRepairedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(isRepairedFirst), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.failBackfill(4)
				site.awaitWant(site.createWant("site/chart/7"), api.WantFailed)
				site.setJobDuration(time.Minute)
				if isRepairedFirst {
					site.build("site/model")
					advanceTime(30 * time.Second)
				}
				call(t, site.CancelBackfill, api.CancelRequest{ID: "history"})
				site.build("site/model")
				advanceTime(time.Hour)
				site.requireIdle()
				var built []string
				for _, item := range call(t, site.ListPartitions, api.BuildListRequest{State: string(api.PartitionBuilt)}).Partitions {
					built = append(built, item.Partition)
				}
				require.ElementsMatch(t, []string{"site/model", "site/features/7", "site/chart/7"}, built)
			})
		})
	}
}

func TestOmittedInputsOfABackfillLeaveSlotsFree(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		report := newJob("report/{n}")
		report.OptionalInputs, report.OptionalAfter = []string{"@site/forecast/{n}"}, api.Duration(time.Second)
		site.applyJobs(newJob("forecast/{n}"))
		site.startWorker("large", 6)
		site.setJobDuration(time.Minute)
		hq.applyJobs(report)
		advanceTime(time.Second)
		isLinkUp.Store(false)
		call(t, hq.CreateBackfill, api.CreateBackfillRequest{ID: "reports", Partition: "hq/report/{1..20}", MaxActive: 4})
		require.Equal(t, api.BackfillSucceeded, call(t, hq.GetBackfill, api.GetRequest{ID: "reports", Wait: true}).State)
		isLinkUp.Store(true)
		advanceTime(30 * time.Second)
		require.Equal(t, 9, site.countLiveRuns())
		advanceTime(time.Hour)
		require.Len(t, hq.getPartition("hq/report/20").Inputs, 1)
	})
}

func TestOptionalPredecessorIsUsedButNotRequested(t *testing.T) {
	for input, expectedRunCount := range map[string]int{"soil/{day-1}": 1, "moisture/{day}": 1, "probe/{day-1}": 2} {
		t.Run(input, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				soil := newJob("soil/{day}")
				soil.OptionalInputs, soil.OptionalAfter = []string{input}, api.Duration(time.Minute)
				site.applyJobs(soil, newJob("moisture/{day}", "soil/{day-1}"), newJob("probe/{day}"))
				site.startWorker("w", 4)
				site.build("site/soil/2027-01-10")
				site.requireIdle()
				require.Len(t, site.readRuns(), expectedRunCount)

				call(t, site.CreateBackfill, api.CreateBackfillRequest{ID: "days", Partition: "site/soil/{2027-01-11..2027-01-13}"})
				call(t, site.GetBackfill, api.GetRequest{ID: "days", Wait: true})
				site.requireIdle()
				require.Len(t, site.getPartition("site/soil/2027-01-13").Inputs, 1)
			})
		})
	}
}

func TestOptionalPredecessorInAListIsNotRequested(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
		soil := newJob("soil/{day}")
		soil.OptionalInputs, soil.OptionalAfter = []string{"{weather,soil}/{day-1}"}, api.Duration(time.Second)
		site.applyJobs(soil, newJob("weather/{day}"))
		site.startWorker("w", 4)
		site.createWant("site/soil/2027-01-10")
		advanceTime(10 * time.Second)
		site.requireRunCount("site/soil/2027-01-09", 0)
		site.requireRunCount("site/weather/2027-01-09", 1)
	})
}

func TestOptionalPredecessorBehindAHiddenJobIsRequestedOnce(t *testing.T) {
	for name, test := range map[string]struct {
		optionalInput, modelInput string
		optionalAfter             time.Duration
	}{
		"omitted":       {"@hq/model/{day-1}", "@site/forecast/{day}", 100 * time.Millisecond},
		"awaited":       {"@hq/model/{day-1}", "@site/forecast/{day}", 10 * time.Second},
		"hidden offset": {"@hq/model/{day}", "@site/forecast/{day-1}", time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				store := &hidingStore{Store: site.store, stream: "hq/build/job/model"}
				store.isHidden.Store(true)
				site.settings.Store, site.settings.TrustedRealms = store, nil
				site.restartNode()
				forecast := newJob("forecast/{day}")
				forecast.OptionalInputs, forecast.OptionalAfter = []string{test.optionalInput, "@hq/weather/{day}"}, api.Duration(test.optionalAfter)
				site.applyJobs(forecast)
				hq.applyJobs(newJob("model/{day}", test.modelInput), newJob("weather/{day}"))
				site.createWant("site/forecast/2027-01-10")
				advanceTime(time.Minute)
				require.Len(t, call(t, site.ListPartitions, api.BuildListRequest{}).Partitions, 2)
				require.Len(t, site.getPartition("site/forecast/2027-01-10").Inputs, 2)
				require.Len(t, site.getPartition("site/forecast/2027-01-09").Inputs, 1)
			})
		})
	}
}

func TestCancelOfAFailedBackfillEndsItsRepetitions(t *testing.T) {
	for _, partitions := range []string{"site/forecast/{1..8}", "site*/forecast/{1..8}"} {
		for _, requester := range []string{"site", "hq"} {
			if requester == "site" && hasRealmPattern(partitions) {
				continue
			}
			t.Run(requester+" "+partitions, func(t *testing.T) {
				runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
					realm := map[string]*testRealm{"site": site, "hq": hq}[requester]
					site.applyJobs(newJob("model"), newJob("forecast/{n}", "model"))
					site.setFailingPartitions("site/model")
					call(t, realm.CreateBackfill, api.CreateBackfillRequest{ID: "b", Partition: partitions, MaxActive: 2})
					require.Equal(t, api.BackfillFailed, call(t, realm.GetBackfill, api.GetRequest{ID: "b", Wait: true}).State)
					site.setJobDuration(time.Minute)
					site.build("site/model")
					advanceTime(30 * time.Second)
					require.Equal(t, 2, site.countLiveRuns())

					require.Equal(t, api.BackfillFailed, call(t, realm.CancelBackfill, api.CancelRequest{ID: "b"}).State)
					site.requireIdle()
					require.Len(t, call(t, site.ListPartitions, api.BuildListRequest{State: string(api.PartitionBuilt)}).Partitions, 1)
				})
			})
		}
	}
}

func TestOptionalInputIsRequestedIfItsJobOccursTwiceOnAFinitePath(t *testing.T) {
	for name, test := range map[string]struct{ rawRealm, first, second string }{
		"known jobs": {"site", "2", "1"},
		"hidden job": {"hq", "merged", "base"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				store := &hidingStore{Store: site.store, stream: "hq/build/job/merged"}
				store.isHidden.Store(true)
				site.settings.Store, site.settings.TrustedRealms = store, nil
				site.restartNode()
				clean, merged, base := newJob("clean/{name}"), newJob("raw/"+test.first, "@site/clean/"+test.second), newJob("raw/"+test.second)
				clean.OptionalInputs, clean.OptionalAfter = []string{"@" + test.rawRealm + "/raw/{name}"}, api.Duration(time.Hour)
				merged.Name = "merged"
				site.applyJobs(clean)
				map[string]*testRealm{"site": site, "hq": hq}[test.rawRealm].applyJobs(merged, base)
				site.buildWithin("site/clean/"+test.first, time.Minute)
				require.Len(t, site.getPartition("site/clean/"+test.second).Inputs, 1)
			})
		})
	}
}
