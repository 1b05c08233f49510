package greenhouse_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestPythonForecastEqualsGoForecast(t *testing.T) {
	t.Parallel()
	skipWithoutProgram(t, "python3")
	exampleDirectory, err := filepath.Abs("../../examples/greenhouse")
	require.NoError(t, err)
	scriptPath := filepath.Join(exampleDirectory, "forecast.py")
	require.FileExists(t, scriptPath)
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, Workers: 1}})
	site := local.NewClient("site-01")
	_, err = site.ApplyJobs(t.Context(), api.ApplyJobsRequest{Jobs: []api.Job{
		{Name: "python", Partition: "python/{day}", Command: []string{"python3", scriptPath}, Inputs: []string{"rollup/{day}T{00..23}"}},
	}})
	require.NoError(t, err)
	for _, arguments := range [][]string{
		{"job", "apply", filepath.Join(exampleDirectory, "jobs.yaml")},
		{"greenhouse", "simulate", "site-01", "--from=2025-06-02", "--days=3"},
		{"backfill", "create", "site-01/forecast/{2025-06-02..2025-06-04}", "--wait"},
		{"backfill", "create", "site-01/python/{2025-06-02..2025-06-04}", "--wait"},
	} {
		result := local.RunCommand("site-01", arguments...)
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	for _, day := range []string{"2025-06-02", "2025-06-03", "2025-06-04"} {
		expected, _ := waitForOutput[map[string]any](t, site, "site-01/forecast/"+day)
		actual, _ := waitForOutput[map[string]any](t, site, "site-01/python/"+day)
		require.Positive(t, expected["yield_g_m2"])
		require.Equal(t, expected, actual)
	}
}
