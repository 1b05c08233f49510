package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

const pipelineJobFile = `
jobs:
  - name: rollup
    partition: "rollup/{hour}"
    realms: ["site-*"]
    command: [sh, -ec, 'echo "rolling up $REALMLOG_PARAM_HOUR"; echo $REALMLOG_RUN_ID > "$REALMLOG_OUTPUT"']
  - name: report
    partition: "report/{day}"
    inputs: ["@site-01/rollup/{day}T{00..01}"]
    command: [sh, -ec, 'cat "$REALMLOG_INPUT_DIR"/site-01/rollup/* > "$REALMLOG_OUTPUT"']
`

func TestHeadquartersRunsAPipelineOverASiteThatIsCutOff(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3, Workers: 1}})
	hq, site := connectBuilds(t, local, "hq"), connectBuilds(t, local, "site-01")
	runCommand := func(realm string, arguments ...string) string {
		result := local.RunCommand(realm, arguments...)
		require.Zero(t, result.ExitCode, result.Stderr)
		return result.Stdout
	}
	jobFile := filepath.Join(t.TempDir(), "jobs.yaml")
	require.NoError(t, os.WriteFile(jobFile, []byte(pipelineJobFile), 0o600))
	runCommand("hq", "job", "apply", jobFile)
	local.WaitForMirror("site-01", "hq")

	local.Cut("site-01")
	runCommand("site-01", "want", "create", "site-01/rollup/08T00", "--wait")
	runCommand("hq", "want", "create", "hq/report/08", "--id", "report")
	runCommand("hq", "want", "create", "site-01/rollup/09T00", "--id", "withdrawn")
	require.Contains(t, runCommand("hq", "want", "why", "withdrawn"), "site-01 was last heard from")
	runCommand("hq", "want", "cancel", "withdrawn")
	// Any node can carry the link. One that has not applied the cancel would ship the want alone, and the site would start a run.
	local.WaitForMirror("hq", "hq")
	local.Heal("site-01")
	hq.awaitWant("report", api.WantSatisfied)
	hq.awaitWant("withdrawn", api.WantCanceled)
	site.awaitWant("@from:hq:withdrawn", api.WantCanceled)
	rollups := site.awaitOutcomes("succeeded", "succeeded")
	require.Equal(t, rollups[0].ID+"\n"+rollups[1].ID+"\n", runCommand("hq", "partition", "cat", "hq/report/08"))
	require.Equal(t, "rolling up 08T00\n", runCommand("hq", "run", "logs", rollups[0].ID))

	local.Cut("site-01")
	runCommand("hq", "taint", "create", "site-01/rollup/08T01", "--reason", "miscalibrated")
	local.Heal("site-01")
	hq.awaitOutcomes("succeeded", "succeeded")
	rollups = site.awaitOutcomes("succeeded", "succeeded", "succeeded")
	require.Equal(t, rollups[0].ID+"\n"+rollups[2].ID+"\n", runCommand("hq", "partition", "cat", "hq/report/08"))
}

func TestBuildQueriesOnAnyNodeSeeEarlierWrites(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	for _, writerName := range local.ListNodeNames("hq") {
		for _, readerName := range local.ListNodeNames("hq") {
			writer, reader, name := local.NewNodeClient(writerName), local.NewNodeClient(readerName), writerName+"."+readerName
			callBuilds(t, writer.ApplyJobs, api.ApplyJobsRequest{Jobs: []api.Job{{Name: name, Partition: name, Command: []string{"true"}}}})
			created := callBuilds(t, reader.CreateWant, api.CreateWantRequest{ID: name, Partition: "hq/" + name})
			require.Equal(t, []api.Want{created}, callBuilds(t, writer.ListWants, api.BuildListRequest{State: api.StateActive}).Wants)
			callBuilds(t, writer.CancelWant, api.CancelRequest{ID: name})
			require.Empty(t, callBuilds(t, reader.ListWants, api.BuildListRequest{State: api.StateActive}).Wants)
		}
	}
}
