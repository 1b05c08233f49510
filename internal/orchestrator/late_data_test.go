package orchestrator

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func newSourceJob(pattern string, sources ...api.JobSource) api.Job {
	job := newJob(pattern)
	job.Sources = sources
	return job
}

var hourlyRollupJob = newSourceJob("rollup/{hour}", api.JobSource{StreamPrefix: "sensor/{hour}/"})

func (r *testRealm) appendReading(streamName, data string) {
	_, err := r.store.Append(r.t.Context(), api.StreamAppend{
		Stream: r.store.Realm + "/" + streamName, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: model.GenerateNonce(), Type: "Reading", Data: []byte(data)}},
	})
	require.NoError(r.t, err)
}

func (r *testRealm) requireRunCount(name string, expected int) {
	r.t.Helper()
	require.Len(r.t, r.readRuns().ForPartition(name).ListOutcomes(), expected, name)
}

func (r *testRealm) requireStale(expected ...string) {
	r.t.Helper()
	advanceTime(time.Second)
	var names []string
	for _, listed := range call(r.t, r.ListPartitions, api.BuildListRequest{Realm: api.AllRealms, State: "stale"}).Partitions {
		names = append(names, listed.Partition)
	}
	require.Equal(r.t, expected, names)
}

func TestLateEventRebuildsItsPartitionAndConsumersWhileCutOff(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		isUp := linkRealms(site, hq)
		site.startWorker("w", 4)
		hq.startWorker("w", 1)
		site.applyJobs(hourlyRollupJob, newJob("forecast/{day}", "rollup/{1,2}"))
		hq.applyJobs(newJob("report/{day}", "@site/forecast/{day}"))
		site.appendReading("sensor/1/a", "{}")
		hq.build("hq/report/1")
		hq.requireStale()

		site.appendReading("sensor/1/b", "{}")
		site.appendReading("sensor/22/a", "{}")
		hq.requireStale("hq/report/1", "site/forecast/1", "site/rollup/1")
		require.Contains(t, hq.getPartition("site/rollup/1").Message, "site/sensor/1/b")
		require.Equal(t, api.PartitionStale, call(t, site.GetOutput, api.PartitionRequest{Partition: "site/rollup/1"}).Outdated)
		isUp.Store(false)
		advanceTime(28 * time.Second)
		site.requireRunCount("site/rollup/1", 1)
		advanceTime(5 * time.Second)
		site.requireRunCount("site/rollup/1", 2)
		site.requireRunCount("site/forecast/1", 2)
		isUp.Store(true)
		hq.requireIdle()
		hq.requireStale()
		hq.requireRunCount("hq/report/1", 2)
		require.Len(t, site.readRuns(), 5)
	})
}

func TestContinuousArrivalsAndRestartsDelayARebuildByFiveMinutesAtMost(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
		site.startWorker("w", 1)
		site.applyJobs(hourlyRollupJob)
		site.build("site/rollup/1")
		for range 15 {
			site.requireRunCount("site/rollup/1", 1)
			site.stopNode()
			site.appendReading("sensor/1/a", "{}")
			site.startNode()
			advanceTime(20500 * time.Millisecond)
		}
		site.requireRunCount("site/rollup/1", 2)
	})
}

func TestEventDuringARunRebuildsWithoutCancelingIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startWorker("w", 1)
		site.setJobDuration(10 * time.Minute)
		site.applyJobs(hourlyRollupJob)
		site.createWant("site/rollup/1")
		advanceTime(time.Second)
		site.appendReading("sensor/1/a", "{}")
		advanceTime(22 * time.Minute)
		require.Equal(t, []string{"succeeded", "succeeded"}, site.readRuns().ListOutcomes())
	})
}

func TestWantReflectsEverySourceEventThatPrecedesIt(t *testing.T) {
	for _, name := range []string{"site/rollup/1", "site/summary/built", "site/summary/new"} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.startWorker("w", 2)
				site.applyJobs(hourlyRollupJob, newJob("forecast", "rollup/1"), newJob("summary/{name}", "forecast"))
				site.build("site/summary/built")
				site.build("site/rollup/2")
				site.appendReading("sensor/1/a", "{}")
				site.appendReading("sensor/2/a", "{}")
				want := site.build(name)
				site.requireRunCount("site/rollup/1", 2)
				site.requireRunCount("site/rollup/2", 1)
				site.requireIdle()
				require.Equal(t, want.RunID, site.getPartition(name).RunID)
			})
		})
	}
}

func TestWantDuringARunWaitsForOneRebuildUnderContinuousArrivals(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startWorker("w", 1)
		site.setJobDuration(10 * time.Second)
		site.applyJobs(hourlyRollupJob)
		var ids []string
		for range 12 {
			site.appendReading("sensor/1/a", "{}")
			ids = append(ids, site.createWant("site/rollup/1"))
			advanceTime(3 * time.Second)
		}
		site.restartNode()
		for _, id := range ids {
			want := site.awaitWant(id, api.WantSatisfied)
			require.False(t, call(t, site.GetRun, api.GetRequest{ID: want.RunID}).ScheduledAt.Before(want.CreatedAt))
			require.Less(t, want.EndedAt.Sub(want.CreatedAt), 21*time.Second)
		}
	})
}

func TestConsumerOfManyInputsFinishesUnderContinuousArrivals(t *testing.T) {
	for _, name := range []string{"site/forecast", "site/report"} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				site.startWorker("w", 2)
				site.setJobDuration(3 * time.Second)
				rollup := hourlyRollupJob
				rollup.RebuildDelay = api.Duration(4 * time.Second)
				site.applyJobs(rollup, newJob("forecast", "rollup/{0..11}"), newJob("half/{n}", "rollup/{n}{0..5}"), newJob("report", "half/{1,2}"))
				id := site.createWant(name)
				// All inputs together take 18 s, and each is rebuilt 4 s after an event.
				// The consumer must finish within five times those 18 s.
				for range 11 {
					for hour := range 26 {
						site.appendReading(fmt.Sprint("sensor/", hour, "/a"), "{}")
					}
					advanceTime(8 * time.Second)
				}
				require.Equal(t, api.WantSatisfied, site.getWant(id).State)
				site.requireIdle()
				site.requireStale()
			})
		})
	}
}

func TestConsumerThatCannotProgressDelaysNoRebuildOfItsOtherInput(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
		site.startWorker("w", 2)
		withoutWorker := newJob("blocked")
		withoutWorker.Labels = []string{"absent"}
		site.applyJobs(hourlyRollupJob, withoutWorker, newJob("forecast", "rollup/1", "blocked"))
		site.createWant("site/forecast")
		advanceTime(5 * time.Second)
		site.appendReading("sensor/1/a", "{}")
		advanceTime(35 * time.Second)
		site.requireRunCount("site/rollup/1", 2)
	})
}

func TestSourcesSelectPartitionsByTimeFieldOrByTheVariablesThatTheyHave(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
		site.startWorker("w", 4)
		site.applyJobs(newSourceJob("mean/{hour}/{bay}", api.JobSource{StreamPrefix: "sensor/{bay}/", TimeField: "reading.at"}, api.JobSource{StreamPrefix: "calibration/{bay}"}))
		for _, name := range []string{"2025-06-02T09/a", "2025-06-02T09/b", "2025-06-02T10/a"} {
			site.build("site/mean/" + name)
		}
		site.appendReading("sensor/a/1", `{"reading": {"at": "2025-06-02T11:30:00+02:00"}}`)
		site.requireStale("site/mean/2025-06-02T09/a")
		site.appendReading("calibration/a", "{}")
		site.requireStale("site/mean/2025-06-02T09/a", "site/mean/2025-06-02T10/a")
		site.requireIdle()
		site.requireStale()
	})
}

// sourceStore counts the application events that the orchestrator reads.
type sourceStore struct {
	api.Store
	eventCount atomic.Int64
}

func (s *sourceStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	page, err := s.Store.ReadEvents(ctx, request)
	for _, event := range page.Events {
		if event.Type == "Reading" {
			s.eventCount.Add(1)
		}
	}
	return page, err
}

func TestSearchForLateEventsReadsOnlyTheSourcesAndResumesAfterARestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store := &sourceStore{Store: site.store}
		site.settings.Store = store
		site.restartNode()
		site.applyJobs(hourlyRollupJob)
		// A pass of the search among the last appends would leave an unrecorded remainder, which a restart may read again.
		advanceTime(time.Second)
		for index := range 3000 {
			site.appendReading(fmt.Sprint("sensor/", index, "/a"), "{}")
			site.appendReading("orders", "{}")
		}
		advanceTime(time.Second)
		site.restartNode()
		advanceTime(time.Second)
		end := site.countEvents()
		advanceTime(time.Minute)
		require.EqualValues(t, 3000, store.eventCount.Load())
		require.Equal(t, end, site.countEvents(), "an idle realm appended events")
	})
}

func TestRestartAfterAPassAmongTheAppendsReadsOnlyTheUnrecordedEventsAgain(t *testing.T) {
	// A pass records its position once that is 16 past the recorded one, or after 5 s. Each iteration appends two events.
	for passIndex, repeatedCount := range map[int]int{1: 0, 1500: 0, 2870: 0, 2880: 0, 2999: 1} {
		t.Run(fmt.Sprint(passIndex), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				store := &sourceStore{Store: site.store}
				site.settings.Store = store
				site.restartNode()
				site.applyJobs(hourlyRollupJob)
				site.startWorker("w", 1)
				builtNames := []string{"site/rollup/0", "site/rollup/2999"}
				for _, name := range builtNames {
					site.build(name)
				}
				advanceTime(time.Second)
				for index := range 3000 {
					if index == passIndex {
						advanceTime(time.Second)
					}
					site.appendReading(fmt.Sprint("sensor/", index, "/a"), "{}")
					site.appendReading("orders", "{}")
				}
				advanceTime(time.Second)
				require.EqualValues(t, 3000, store.eventCount.Load())
				site.restartNode()
				site.requireIdle()
				end := site.countEvents()
				advanceTime(time.Minute)
				// Each rebuild first checks that its one source event is readable.
				require.EqualValues(t, 3000+repeatedCount+len(builtNames), store.eventCount.Load())
				require.Equal(t, end, site.countEvents(), "an idle realm appended events")
				for _, name := range builtNames {
					site.requireRunCount(name, 2)
				}
			})
		})
	}
}

func TestSourcePrefixWithItsRealmIsRefused(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		job := newSourceJob("rollup/{hour}", api.JobSource{StreamPrefix: "site/sensor/{hour}/"})
		requireRefusal(t, site.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{job}}, api.CodeInvalidArgument, "must not start with the realm")
	})
}

// deletingStore refuses the replays of the site's sources that start before deletedEnd, as retention does at a cut-off site.
type deletingStore struct {
	api.Store
	deletedEnd api.Cursor
}

func (s deletingStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.Filter.StreamPrefix == "site/sensor/" && request.After < s.deletedEnd {
		return api.EventPage{}, api.Errorf(api.CodeEventsDeleted, "the events up to cursor %d are deleted", s.deletedEnd)
	}
	return s.Store.ReadEvents(ctx, request)
}

func TestNewLeaderNeedsNoSourceEventThatWasExaminedLongAgo(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(hourlyRollupJob, newJob("prices"), newJob("invoice", "prices"))
		site.startWorker("w", 1)
		for range 2 {
			site.appendReading("sensor/1/a", "{}")
			advanceTime(time.Second)
		}
		lastSourceCursor := call(t, site.store.ReadEvents, api.ReadEventsRequest{Realm: "site", Filter: api.Filter{StreamPrefix: "site/sensor/"}, Backward: true, Limit: 1}).Events[0].Cursor
		advanceTime(10 * time.Second)
		eventCount := site.countEvents()
		advanceTime(time.Minute)
		require.Equal(t, eventCount, site.countEvents(), "an idle realm appends nothing")
		site.settings.Store = deletingStore{site.store, lastSourceCursor}
		site.restartNode()
		id := site.createWant("site/invoice")
		advanceTime(time.Minute)
		require.Equal(t, api.WantSatisfied, site.getWant(id).State)
	})
}

// A checkpoint with over 2,048 streams of a prefix cannot show that no source event follows the recorded position.
func TestNewLeaderOfAQuietRealmNeedsNoEventThatRetentionHasDeletedByAge(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(hourlyRollupJob)
		site.startWorker("w", 1)
		site.build("site/rollup/1")
		site.appendReading("other", "{}")
		deletedEnd := site.countEvents()
		advanceTime(30 * time.Minute)
		eventCount := site.countEvents()
		advanceTime(30 * time.Minute)
		require.Equal(t, eventCount, site.countEvents(), "an idle realm appends nothing")
		site.settings.Store = deletingStore{site.store, deletedEnd}
		site.restartNode()
		id := site.createWant("site/rollup/1")
		advanceTime(time.Minute)
		require.Equal(t, api.WantSatisfied, site.getWant(id).State)
	})
}
