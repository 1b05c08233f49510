package orchestrator

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestReportThatPrecedesANewSiteIsStale(t *testing.T) {
	optional := newJob("report")
	optional.OptionalInputs, optional.OptionalAfter = []string{"@site*/forecast"}, api.Duration(time.Hour)
	for name, report := range map[string]api.Job{"required": newJob("report", "@site*/forecast"), "optional": optional} {
		t.Run(name, func(t *testing.T) {
			runWithHeadquarters(t, func(t *testing.T, hq, _ *testRealm, _ *atomic.Bool) {
				hq.applyJobs(newSiteJob("forecast"), report, newJob("summary", "report"))
				advanceTime(time.Second)
				first := hq.build("hq/summary")
				linkRealms(hq, startRealm(t, "office"))
				require.False(t, hq.build("hq/summary").Stale, "the pattern does not match that realm")

				added := startRealm(t, "site-2")
				added.startWorker("w", 1)
				linkRealms(hq, added)
				second := hq.build("hq/summary")
				require.Equal(t, first.RunID, second.RunID)
				require.True(t, second.Stale)
				shown := hq.getPartition("hq/report")
				require.Equal(t, api.PartitionStale, shown.State)
				require.Contains(t, shown.Message, "site-2/forecast")
				hq.restartNode()
				hq.requireIdle()
				hq.requireRunCount("hq/report", 1)

				call(t, hq.CreateTaint, api.CreateTaintRequest{Partition: "hq/report"})
				require.False(t, hq.build("hq/summary").Stale)
				require.Len(t, hq.getPartition("hq/report").Inputs, 2)
			})
		})
	}
}

func TestPatternThatAJobGainsWithinOneVersionMakesNoInstanceStale(t *testing.T) {
	runWithHeadquarters(t, func(t *testing.T, hq, _ *testRealm, _ *atomic.Bool) {
		report := newJob("report")
		report.Version = "1"
		hq.applyJobs(newSiteJob("forecast"), report)
		hq.build("hq/report")
		report.Inputs = []string{"@site*/forecast"}
		hq.applyJobs(report)
		require.False(t, hq.build("hq/report").Stale)
	})
}
