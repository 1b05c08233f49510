package monitoring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

func TestMetricsCountAQuarantinedWorker(t *testing.T) {
	t.Parallel()
	local, brokenDirectory := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 1}}), t.TempDir()
	harness.StartCommand(t, "worker", "--name=broken", "--slots=10", "--work-dir", brokenDirectory, "--endpoint", local.Node("hq-1").GRPCAddress)
	waitForSamples(t, local, "hq-1", map[string]float64{`realmlog_build_workers{state="ready"}`: 2})
	builds := local.NewClient("hq")
	job := buildtest.NewShellJob("item/{n}", `case $REALMLOG_OUTPUT in "$TEST_DIRECTORY"/*) exit 1; esac`, brokenDirectory)
	_, err := builds.ApplyJobs(t.Context(), api.ApplyJobsRequest{Jobs: []api.Job{job}})
	require.NoError(t, err)
	_, err = builds.CreateBackfill(t.Context(), api.CreateBackfillRequest{Partition: "hq/item/{1..20}"})
	require.NoError(t, err)
	waitForSamples(t, local, "hq-1", map[string]float64{`realmlog_build_workers{state="quarantined"}`: 1})
}
