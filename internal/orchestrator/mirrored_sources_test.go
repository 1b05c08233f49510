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

var fleetRollupJob = newSourceJob("rollup/{hour}", api.JobSource{StreamPrefix: "@sit*/sensor/{hour}/"})

func TestLateEventOfAReconnectedSiteRebuildsOnlyItsPartition(t *testing.T) {
	for _, prefix := range []string{"@sit*/sensor/", "@site/sensor/", "site/sensor/"} {
		t.Run(prefix, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
				hq.applyJobs(newSourceJob("rollup/{day}", api.JobSource{StreamPrefix: prefix, TimeField: "at"}), newJob("report", "rollup/2022-02-02"))
				isLinkUp.Store(false)
				site.appendReading("sensor/a", `{"at": "2022-02-02 09:30"}`)
				site.appendReading("other/a", `{"at": "2022-02-03 09:30"}`)
				hq.build("hq/report")
				hq.build("hq/rollup/2022-02-03")
				hq.requireStale()

				isLinkUp.Store(true)
				advanceTime(time.Second)
				require.Equal(t, api.PartitionStale, hq.getPartition("hq/rollup/2022-02-02").State)
				require.Contains(t, hq.getPartition("hq/rollup/2022-02-02").Message, "site/sensor/a")
				hq.requireIdle()
				hq.restartNode()
				hq.requireIdle()
				hq.requireRunCount("hq/rollup/2022-02-02", 2)
				hq.requireRunCount("hq/report", 2)
				hq.requireRunCount("hq/rollup/2022-02-03", 1)
			})
		})
	}
}

func TestWantReflectsEachMirroredEventThatPrecedesItAndNoRunIsRepeated(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, isLinkUp *atomic.Bool) {
		isLinkUp.Store(false)
		hq.applyJobs(fleetRollupJob)
		for count := 1; count <= 3; count++ {
			site.appendReading("sensor/1/a", "{}")
			hq.store.UpdateMirror(t, site.store)
			hq.build("hq/rollup/1")
			hq.requireRunCount("hq/rollup/1", count)
			hq.restartNode()
		}
		hq.requireIdle()
		hq.requireRunCount("hq/rollup/1", 3)
	})
}

func TestEventOfASiteThatAppearsLaterIsLateAlsoWithoutAScheduler(t *testing.T) {
	for _, prefix := range []string{"@site-*/sensor/", "site-02/sensor/"} {
		t.Run(prefix, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, _ *testRealm, _ *atomic.Bool) {
				hq.applyJobs(newSourceJob("rollup", api.JobSource{StreamPrefix: prefix}))
				hq.build("hq/rollup")
				hq.stopNode()
				later := startRealm(t, "site-02")
				later.appendReading("sensor/a", "{}")
				linkRealms(hq, later)
				advanceTime(time.Second)
				hq.startNode()
				hq.requireStale("hq/rollup")
			})
		})
	}
}

func TestRealmOfASourceSelectsItsPartition(t *testing.T) {
	runWithHeadquarters(t, func(_ *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		hq.applyJobs(newSourceJob("rollup/{house}/{site}/{day}", api.JobSource{StreamPrefix: "@{site}/sensor/", TimeField: "at"}))
		for _, path := range []string{"north/site/2022-02-01", "north/site/2022-02-02", "north/other/2022-02-02", "south/site/2022-02-02", "west/site/2022-02-03"} {
			hq.build("hq/rollup/" + path)
		}
		site.appendReading("sensor/a", `{"at": "2022-02-02"}`)
		hq.requireStale("hq/rollup/north/site/2022-02-02", "hq/rollup/south/site/2022-02-02")
	})
}

func TestEventsThatARestoredRealmReceivesAgainAreLate(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		stopWorker := hq.startWorker("w", 1)
		hq.store.AddMirror("site", true)
		hq.applyJobs(fleetRollupJob)
		site.appendReading("sensor/1/a", "{}")
		hq.store.UpdateMirror(t, site.store)
		hq.requireIdle()
		stopWorker()
		hq.stopNode()
		hq.store.Restore(t, hq.store.CreateBackup())
		hq.store.AddMirror("site", true)
		hq.startNode()
		hq.startWorker("w", 1)
		hq.build("hq/rollup/1")
		hq.store.UpdateMirror(t, site.store)
		hq.requireStale("hq/rollup/1")
	})
}

// mergedReplayStore counts the replays of the merged order. While answer is set, it replaces the forward ones.
type mergedReplayStore struct {
	api.Store
	replayCount atomic.Int64
	answer      atomic.Pointer[func(api.ReadEventsRequest) (api.EventPage, error)]
}

func (r *testRealm) interceptMergedReplays() *mergedReplayStore {
	store := &mergedReplayStore{Store: r.store}
	r.settings.Store = store
	r.restartNode()
	return store
}

func (s *mergedReplayStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.Realm == "" {
		s.replayCount.Add(1)
		if answer := s.answer.Load(); answer != nil && !request.Backward {
			return (*answer)(request)
		}
	}
	return s.Store.ReadEvents(ctx, request)
}

func TestMirrorThatIsUnreadableOnTheLeaderDelaysOnlyTheWantsThatDependOnIt(t *testing.T) {
	for name, answer := range map[string]func(api.ReadEventsRequest) (api.EventPage, error){
		"behind": func(request api.ReadEventsRequest) (api.EventPage, error) {
			return api.EventPage{Cursor: request.After, End: true}, nil
		},
		"unavailable": func(api.ReadEventsRequest) (api.EventPage, error) {
			return api.EventPage{}, api.Errorf(api.CodeUnavailable, "injected outage")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				store := hq.interceptMergedReplays()
				hq.applyJobs(fleetRollupJob, newSourceJob("local", api.JobSource{StreamPrefix: "meter"}))
				hq.build("hq/rollup/1")
				hq.build("hq/local")
				advanceTime(time.Second)
				store.answer.Store(&answer)
				site.appendReading("sensor/1/a", "{}")
				advanceTime(time.Second)
				id := hq.createWant("hq/rollup/1")
				hq.build("hq/local")
				advanceTime(5 * time.Second)
				require.NotEqual(t, api.WantSatisfied, hq.getWant(id).State)
				store.answer.Store(nil)
				hq.awaitWant(id, api.WantSatisfied)
				hq.requireRunCount("hq/rollup/1", 2)
			})
		})
	}
}

func TestDeletedSourceEventsMakeEveryPartitionOfTheirJobStale(t *testing.T) {
	runWithHeadquarters(t, func(_ *testing.T, hq, _ *testRealm, _ *atomic.Bool) {
		store := hq.interceptMergedReplays()
		hq.applyJobs(fleetRollupJob, newJob("other"))
		for _, name := range []string{"hq/rollup/1", "hq/rollup/2", "hq/other"} {
			hq.build(name)
		}
		store.answer.Store(new(func(api.ReadEventsRequest) (api.EventPage, error) {
			store.answer.Store(nil)
			return api.EventPage{}, api.Errorf(api.CodeEventsDeleted, "injected deletion")
		}))
		hq.requireStale("hq/rollup/1", "hq/rollup/2")
		hq.requireIdle()
		hq.requireRunCount("hq/rollup/1", 2)
	})
}

func TestSearchAndItsRecordsAreIndependentOfTheCountOfSites(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		store := hq.interceptMergedReplays()
		hq.applyJobs(fleetRollupJob)
		measureSearch := func() (replayCount int64, recordBytes int) {
			advanceTime(time.Minute)
			store.replayCount.Store(0)
			site.appendReading("sensor/1/a", "{}")
			hq.store.UpdateMirror(t, site.store)
			advanceTime(time.Minute)
			page := call(t, hq.store.ReadStream, api.ReadStreamRequest{Stream: model.ScanStream("hq"), Backward: true, Limit: 1})
			return store.replayCount.Load(), len(page.Events[0].Data)
		}
		hq.store.AddMirror("site", true)
		replayCount, recordBytes := measureSearch()
		for index := range 50 {
			other := startRealm(t, fmt.Sprintf("site-%02d", index))
			other.appendReading("sensor/2/a", "{}")
			hq.store.AddMirror(other.store.Realm, true)
			hq.store.UpdateMirror(t, other.store)
		}
		fleetReplayCount, fleetRecordBytes := measureSearch()
		require.InDelta(t, replayCount, fleetReplayCount, 5)
		require.InDelta(t, recordBytes, fleetRecordBytes, 2)
	})
}

func TestSourceThatCannotBeTrackedIsRefused(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, _ *testRealm, _ *atomic.Bool) {
		for prefix, expected := range map[string]string{
			"@sight/sensor/": "does not mirror", "hq/sensor/": "must not start with the realm", "site-*/sensor/": "@site-*/sensor/",
			"@site/build/partition/": "build streams are not tracked",
		} {
			request := api.ApplyJobsRequest{Jobs: []api.Job{newSourceJob("rollup", api.JobSource{StreamPrefix: prefix})}}
			requireRefusal(t, hq.ApplyJobs, request, api.CodeInvalidArgument, expected)
		}
	})
}

func TestJobCountsTheEventsWithoutAValidTime(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
		job := newSourceJob("rollup/{hour}", api.JobSource{StreamPrefix: "meter", TimeField: "at"})
		site.applyJobs(job)
		for _, data := range []string{`{"at": "01/12/2026"}`, `{"at": "2026-12-01 09:30"}`, `{"time": "2026-12-01 09:30"}`} {
			site.appendReading("meter", data)
			site.requireIdle()
			site.restartNode()
		}
		for _, realm := range []*testRealm{site, hq} {
			info := call(t, realm.GetJob, api.JobRequest{Name: "site/rollup"})
			require.Equal(t, 2, info.InvalidTimeCount)
			require.Contains(t, info.LastInvalidTime, "version 2 of stream site/meter has no valid time in at")
		}
		job.Sources[0].TimeField = "time"
		site.applyJobs(job)
		require.Zero(t, call(t, site.GetJob, api.JobRequest{Name: "rollup"}).InvalidTimeCount)
	})
}

func TestHourOffsetSkipsTheHourThatItsZoneSkips(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startWorker("w", 2)
		site.applyJobs(newLocalHourJob(""), newJob("delta/{hour}", "hour/{hour-1}"), newJob("night/{day}", "hour/{day}T02"))
		site.build("site/delta/2026-03-29T03")
		inputs := site.getPartition("site/delta/2026-03-29T03").Inputs
		require.Len(t, inputs, 1)
		require.Equal(t, "site/hour/2026-03-29T01", inputs[0].Partition)
		require.Contains(t, site.awaitWant(site.createWant("site/night/2026-03-29"), api.WantFailed).Message, "hour/{day}T02")
	})
}

func TestEventWhileItsJobIsDeletedIsLateOnceTheJobReturns(t *testing.T) {
	for name, test := range map[string]struct {
		prefix          string
		hasSharedPrefix bool
	}{
		"own": {"sensor/{hour}/", false}, "own and shared": {"sensor/{hour}/", true},
		"mirrored": {"@site/sensor/{hour}/", false}, "mirrored and shared": {"@site/sensor/{hour}/", true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				job := newSourceJob("rollup/{hour}", api.JobSource{StreamPrefix: test.prefix})
				hq.applyJobs(job)
				if test.hasSharedPrefix {
					hq.applyJobs(newSourceJob("other/{hour}", job.Sources[0]))
				}
				hq.build("hq/rollup/1")
				hq.build("hq/rollup/2")
				call(t, hq.DeleteJob, api.JobRequest{Name: job.Name})
				for range 2100 { // The search reads several pages.
					hq.appendReading("sensor/3/a", "{}")
					site.appendReading("sensor/3/a", "{}")
				}
				hq.appendReading("sensor/1/a", "{}")
				site.appendReading("sensor/1/a", "{}")
				hq.requireIdle()
				hq.restartNode()

				job.Name = "renamed"
				hq.applyJobs(job)
				require.Equal(t, api.PartitionStale, hq.getPartition("hq/rollup/1").State)
				hq.build("hq/rollup/1")
				hq.requireRunCount("hq/rollup/1", 2)
				hq.requireIdle()
				hq.requireRunCount("hq/rollup/2", 1)
				require.NoError(t, hq.fold.withState(t.Context(), func(state *model.State) { require.Empty(t, state.SourceGaps) }))
			})
		})
	}
}

func TestLocalTimeInARepeatedHourIsLateForBothOccurrences(t *testing.T) {
	runInVirtualTime(t, func(_ *testing.T, site *testRealm) {
		job := newSourceJob("rollup/{hour}", api.JobSource{StreamPrefix: "meter", TimeField: "at"})
		job.Time = &api.JobTime{Variable: "hour", Format: "%Y-%m-%dT%H%z", Zone: "Europe/Paris"}
		site.startWorker("w", 2)
		site.applyJobs(job)
		first, second := "site/rollup/2026-10-25T02+0200", "site/rollup/2026-10-25T02+0100"
		site.build(first)
		site.build(second)
		site.appendReading("meter", `{"at": "2026-10-25 02:30+01"}`)
		site.requireStale(second)
		site.requireIdle()
		site.appendReading("meter", `{"at": "2026-10-25 02:30"}`)
		site.requireStale(second, first)
	})
}
