package orchestrator

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestOptionalInputIsOmittedUntilItsChunksHaveArrived(t *testing.T) {
	for name, hasFetchFailed := range map[string]bool{"cut": false, "lost": true} {
		t.Run(name, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, site *testRealm, _ *atomic.Bool) {
				var isFetched atomic.Bool
				var demandCount atomic.Int64
				lacksOutput := func(input model.Input) bool { return input.Output.IsChunked() && !isFetched.Load() }
				hq.settings.LacksOutput = lacksOutput
				hq.settings.AwaitsOutput = func(input model.Input) bool {
					demandCount.Add(1)
					return lacksOutput(input) && !hasFetchFailed
				}
				hq.restartNode()
				hash := strings.Repeat("0", 64)
				site.setBehavior(func(*model.RunScheduled) (time.Duration, model.RunOutcome) {
					return time.Second, model.RunOutcome{State: api.RunSucceeded, Output: &api.Output{URI: api.ChunkTree{Root: hash}.FormatURI(hash)}}
				})
				report := newJob("report/{day}")
				report.OptionalInputs, report.OptionalAfter = []string{"@site/forecast/{day}"}, api.Duration(time.Minute)
				hq.applyJobs(newSiteJob("forecast/{day}"), report)

				id := hq.createWant("hq/report/1")
				advanceTime(59 * time.Second)
				require.False(t, hq.getWant(id).State.IsTerminal())
				advanceTime(5 * time.Second)
				require.Equal(t, api.WantSatisfied, hq.getWant(id).State)
				require.Equal(t, []string{"site/forecast/1"}, hq.getPartition("hq/report/1").OmittedInputs)

				hq.restartNode()
				hq.build("hq/report/1")
				advanceTime(10 * time.Minute)
				demandCount.Store(0)
				advanceTime(10 * time.Second)
				require.Positive(t, demandCount.Load(), "the fetch continues")
				require.Equal(t, api.PartitionStale, hq.getPartition("hq/report/1").State)
				hq.requireRunCount("hq/report/1", 1)

				id = hq.createWant("hq/report/2")
				advanceTime(20 * time.Second)
				isFetched.Store(true)
				advanceTime(10 * time.Second)
				require.Equal(t, api.WantSatisfied, hq.getWant(id).State, "it does not wait for optional_after")
				hq.requireIdle()
				for partition, runCount := range map[string]int{"hq/report/1": 2, "hq/report/2": 1} {
					require.Len(t, hq.getPartition(partition).Inputs, 1)
					hq.requireRunCount(partition, runCount)
				}
			})
		})
	}
}
