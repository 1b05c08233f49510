package orchestrator

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestRebuildDropsADiscoveredInputThatItsJobNoLongerNeeds(t *testing.T) {
	for _, change := range []string{"input deleted", "job replaced before the taint", "job replaced after the taint"} {
		t.Run(change, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, site *testRealm) {
				replacement := newJob("report")
				replacement.Command = []string{"true", "replaced"}
				site.applyJobs(newJob("legacy"), newJob("report"))
				site.startWorker("w", 1)
				site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
					if run.Partition == "site/report" && len(run.Inputs) == 0 {
						return time.Second, model.RunOutcome{State: api.RunFailed, Reason: model.ReasonMissingInputs, Missing: []string{"site/legacy"}}
					}
					return time.Second, success
				})
				site.build("site/report")
				site.setJobDuration(time.Second)
				switch change {
				case "input deleted":
					call(t, site.DeleteJob, api.JobRequest{Name: "legacy"})
				case "job replaced before the taint":
					site.applyJobs(replacement)
				}
				call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/legacy"})
				if change == "job replaced after the taint" {
					site.applyJobs(replacement)
				}
				site.requireIdle()
				report := site.getPartition("site/report")
				require.Equal(t, api.PartitionBuilt, report.State)
				require.Empty(t, report.Inputs)
			})
		})
	}
}

func TestLaterWantDoesNotEndTheResumptionOfAnEarlierOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.applyJobs(newJob("input"), newJob("report", "input"))
		site.startWorker("w", 1)
		site.setFailingPartitions("site/input")
		for _, ttl := range []time.Duration{0, time.Hour} {
			site.awaitWant(call(t, site.CreateWant, api.CreateWantRequest{Partition: "site/report", TTL: api.Duration(ttl)}).ID, api.WantFailed)
		}
		site.setFailingPartitions()
		site.build("site/input")
		site.requireIdle()
		require.Equal(t, api.PartitionBuilt, site.getPartition("site/report").State)
	})
}

// offsetStore adds an offset to the cursors of replays, as a realm does after a restore.
type offsetStore struct{ api.Store }

func (s offsetStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	const offset = 1 << 44
	request.After %= offset
	page, err := s.Store.ReadEvents(ctx, request)
	page.Cursor, page.Events = page.Cursor+offset, slices.Clone(page.Events)
	for index := range page.Events {
		page.Events[index].Cursor += offset
	}
	return page, err
}

func TestRestoredRealmRecordsOnlyTheSourcePositionsThatItHasExamined(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.settings.Store = offsetStore{site.store}
		site.restartNode()
		site.applyJobs(hourlyRollupJob)
		site.requireIdle()
		count := site.countEvents()
		site.requireIdle()
		require.Equal(t, count, site.countEvents())

		for range 300 {
			site.appendReading("unrelated", "{}")
		}
		site.requireIdle()
		scanned, _, err := model.ReadLatest[model.SourcesScanned](site.newQuery(t.Context()).reader, model.ScanStream("site"), model.TypeSourcesScanned)
		require.NoError(t, err)
		require.Equal(t, api.Position(count+300), scanned.Positions["sensor/"])
	})
}

func TestConsumersFinishUnderContinuousArrivals(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startWorker("w", 4)
		site.applyJobs(hourlyRollupJob, newJob("forecast", "rollup/1"), newJob("report", "forecast"))
		site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
			if len(run.Inputs) == 0 {
				return time.Second, success
			}
			return 10 * time.Minute, success
		})
		id := site.createWant("site/report")
		for range 180 {
			site.appendReading("sensor/1/a", "{}")
			advanceTime(20 * time.Second)
		}
		require.Equal(t, api.WantSatisfied, site.getWant(id).State)
		require.Greater(t, len(site.readRuns().ForPartition("site/rollup/1")), 3)
	})
}

// deletedSourceStore refuses the reads of the oldest source events while isCutOff is true.
type deletedSourceStore struct {
	api.Store
	isCutOff atomic.Bool
}

func (s *deletedSourceStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if s.isCutOff.Load() && request.After == 0 && strings.HasPrefix(request.Filter.StreamPrefix, "site/sensor/") {
		return api.EventPage{}, api.Errorf(api.CodeOwnerUnreachable, "injected")
	}
	return s.Store.ReadEvents(ctx, request)
}

func (s *deletedSourceStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if s.isCutOff.Load() && strings.HasPrefix(request.Stream, "site/sensor/") {
		return api.StreamPage{}, api.Errorf(api.CodeOwnerUnreachable, "injected")
	}
	return s.Store.ReadStream(ctx, request)
}

func TestWantUsesAStaleInstanceOnlyIfItsSourcesAreUnreadableAfterIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store := &deletedSourceStore{Store: site.store}
		site.settings.Store = store
		site.restartNode()
		site.startWorker("w", 1)
		site.applyJobs(hourlyRollupJob)
		stale := site.build("site/rollup/1")
		store.isCutOff.Store(true)
		site.appendReading("sensor/1/a", "{}")
		for range 2 {
			want := site.build(stale.Partition)
			require.Equal(t, stale.RunID, want.RunID)
			require.True(t, want.Stale)
			require.Less(t, want.EndedAt.Sub(want.CreatedAt), 2*time.Second)
		}
		store.isCutOff.Store(false)
		require.NotEqual(t, stale.RunID, site.build(stale.Partition).RunID)
	})
}

func TestStalePartitionIsRebuiltAfterItsJobIsRenamed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		site.startWorker("w", 1)
		site.applyJobs(hourlyRollupJob)
		stale := site.build("site/rollup/1")
		site.appendReading("sensor/1/a", "{}")
		site.requireStale(stale.Partition)
		call(t, site.DeleteJob, api.JobRequest{Name: "rollup"})
		require.Equal(t, stale.RunID, site.build(stale.Partition).RunID, "without a job, no want waits for a rebuild")
		advanceTime(time.Hour)
		renamed := hourlyRollupJob
		renamed.Name = "renamed"
		site.applyJobs(renamed)
		site.requireIdle()
		site.requireRunCount(stale.Partition, 2)
	})
}

func TestDiscoveredInputsOfEarlierInstancesDoNotFailARebuild(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		const windowSize = api.MaxDiscoveredInputs/2 + 1
		site.applyJobs(newJob("part/{n}"), newJob("latest"))
		site.startWorker("w", 500)
		setWindow := func(start int) {
			site.setBehavior(func(run *model.RunScheduled) (time.Duration, model.RunOutcome) {
				if run.Partition != "site/latest" {
					return 0, success
				}
				outcome := model.RunOutcome{State: api.RunFailed, Reason: model.ReasonMissingInputs}
				for index := range windowSize {
					name := fmt.Sprint("site/part/", start+index)
					if !slices.ContainsFunc(run.Inputs, func(input model.Input) bool { return input.Partition == name }) {
						outcome.Missing = append(outcome.Missing, name)
					}
				}
				if len(outcome.Missing) == 0 {
					outcome = success
				}
				return 0, outcome
			})
		}
		setWindow(0)
		site.build("site/latest")
		setWindow(windowSize)
		call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/latest"})
		site.requireIdle()
		require.Equal(t, api.PartitionBuilt, site.getPartition("site/latest").State)
		require.Len(t, site.getPartition("site/latest").Inputs, windowSize)
	})
}
