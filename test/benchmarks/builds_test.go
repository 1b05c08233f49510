package benchmarks_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/test/harness"
)

func TestBuildsKeepTheirLeasesWhileUplinksFlap(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.BuildsResult](t, "builds --sites=2 --nodes=1 --hq-nodes=1 --workers=2 --runs=5 --want-rate=2 --duration=4s --heartbeat-interval=200ms --flap")
	require.Equal(t, 10, result.SustainedRuns)
	require.True(t, result.GateHolds, result.GateViolations)
	require.GreaterOrEqual(t, result.UplinkCuts, 2)
	require.Positive(t, result.HeartbeatsPerSecond)
	require.EqualValues(t, 10+result.WantToStart.Count, result.VerifiedRuns)
}

func TestBuildsReportLatencyThroughputAndTakeover(t *testing.T) {
	t.Parallel()
	result := runBenchmark[bench.BuildsResult](t, "builds --nodes=3 --hq-nodes=0 --workers=2 --runs=4 --noop-runs=50 --want-rate=5 --duration=1s --sync-delay=10ms --takeovers=1")
	require.Equal(t, 4, result.SustainedRuns)
	require.EqualValues(t, 50+result.WantToStart.Count+1, result.SucceededRuns)
	require.GreaterOrEqual(t, result.WantToStart.P50, 20.0, "the want and RunStarted each commit before the process starts")
	require.Positive(t, result.NoopRunsPerSecond)
	require.Len(t, result.Takeovers, 1)
	require.Positive(t, result.MaxTakeoverSeconds)
}

func TestBuildsLeaveNoLiveRunInARunningRealm(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 1}})
	builds, words := local.NewClient("hq"), "builds --runs=3 --noop-runs=5 --endpoint="+local.Node("hq-1").GRPCAddress
	waitForLiveRuns := func(expectedCount int) {
		harness.WaitUntil(t, func(ctx context.Context) error {
			list, err := builds.ListRuns(ctx, api.BuildListRequest{Job: "bench-live", State: api.StateActive})
			if err == nil && len(list.Runs) != expectedCount {
				return fmt.Errorf("%d runs are live, expected %d", len(list.Runs), expectedCount)
			}
			return err
		})
	}
	interrupted := startBenchmark(t, words+" --duration=1h")
	waitForLiveRuns(3)
	interrupted.SendSignal(syscall.SIGINT)
	require.NotZero(t, interrupted.WaitForExit().ExitCode)
	waitForLiveRuns(0)

	result := runBenchmark[bench.BuildsResult](t, words+" --duration=1ms --want-rate=0")
	require.Equal(t, 3+5, result.VerifiedRuns)
}

func TestBuildScenariosVerifyTheirRuns(t *testing.T) {
	t.Parallel()
	for scenario, expectedRunCount := range map[string]int{"shared-inputs": 4 + 3, "rebuilds": 2 * (4 + 1), "chain": 4, "lists": 4, "subscribers": 0, "burst": 4} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			result := runBenchmark[bench.BuildsResult](t, "builds --nodes=1 --hq-nodes=1 --workers=1 --runs=1 --free-slots=2 --duration=200ms --append-rate=50 --size=4 --inputs=3 --scenario="+scenario)
			require.EqualValues(t, expectedRunCount+int(result.WantToStart.Count), result.SucceededRuns)
		})
	}
}
