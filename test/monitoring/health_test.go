package monitoring

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

func TestEveryNodeOfHeadquartersShowsTheHealthOfASite(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3, Workers: 1}, OmitsHQWorkers: true, TLS: true})
	waitForHealth := func(expected api.HealthState, problemKind string) (health *api.RealmHealth) {
		t.Helper()
		for _, node := range local.ListNodeNames("hq") {
			local.WaitForStatus(node, func(status api.Status) bool {
				health = status.Mirrors[0].Health
				hasProblem := slices.ContainsFunc(health.Problems, func(problem api.HealthProblem) bool { return problem.Kind == problemKind })
				return health.State == expected && (problemKind == "" || hasProblem)
			})
		}
		return health
	}
	require.Len(t, waitForHealth(api.HealthHealthy, "").Nodes, 3)

	local.Kill("site-01-1")
	waitForHealth(api.HealthDegraded, "node_unreachable")
	local.Kill("site-01-2")
	waitForHealth(api.HealthUnavailable, "no_majority")
	waitForSamples(t, local, "hq-1", map[string]float64{
		`realmlog_remote_health{remote_realm="site-01",state="unavailable"}`:      1,
		`realmlog_remote_node_serving{member="site-01-2",remote_realm="site-01"}`: 0,
	})
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Regexp(t, `site-01 +unavailable +1/3 .*unreachable: site-01-1, site-01-2`, local.RunCommand("hq", "status").Stdout)
	}, harness.Timeout, 100*time.Millisecond)
	local.Cut("site-01")
	waitForHealth(api.HealthUnknown, "")

	local.Restart("site-01-1", "site-01-2")
	local.WaitForReady(local.ListNodeNames("site-01")...)
	local.Heal("site-01")
	local.SetSyncDelay(local.ListFollowers("site-01")[0].Name, 500*time.Millisecond)
	site, job := local.NewClient("site-01"), buildtest.NewShellJob("report/{day}", "exit 3", t.TempDir())
	job.MaxAttempts = 1
	_, err := site.ApplyJobs(t.Context(), api.ApplyJobsRequest{Jobs: []api.Job{job}})
	require.NoError(t, err)
	_, err = site.CreateWant(t.Context(), api.CreateWantRequest{Partition: "site-01/report/1"})
	require.NoError(t, err)
	require.EqualValues(t, 1, waitForHealth(api.HealthDegraded, "build_failed").Builds.FailedWants)
	go func() {
		for notify.Sleep(t.Context(), time.Second) == nil {
			_, _ = site.Append(t.Context(), api.StreamAppend{Stream: "site-01/a", ExpectedVersion: api.AnyVersion})
		}
	}()
	waitForHealth(api.HealthDegraded, "disk_slow")
}
