package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// applySourceJob defines source/N, whose output is the value at the time of its run.
func (b *buildClient) applySourceJob(value string) {
	b.setSourceValue(value)
	b.applyJobs(buildtest.NewShellJob("source/{n}", `cp "$TEST_DIRECTORY/value" "$REALMLOG_OUTPUT"`, b.directory))
}

func (b *buildClient) setSourceValue(value string) {
	require.NoError(b.t, os.WriteFile(filepath.Join(b.directory, "value"), []byte(value), 0o600))
}

// applyReportJob defines report/N, which copies source/N of sourceRealm.
func (b *buildClient) applyReportJob(sourceRealm string, realms ...string) {
	job := buildtest.NewShellJob("report/{day}", `cat "$REALMLOG_INPUT_DIR"/*/source/* > "$REALMLOG_OUTPUT"`, b.directory)
	job.Inputs, job.Realms = []string{"@" + sourceRealm + "/source/{day}"}, realms
	b.applyJobs(job)
}

// publishReportJob defines report/N for consumer, which permits it to request source/N. It returns once consumer has the job.
func (b *buildClient) publishReportJob(consumer *buildClient) {
	b.applyReportJob(b.realm, consumer.realm)
	harness.WaitUntil(b.t, func(ctx context.Context) error {
		_, err := consumer.GetJob(ctx, api.JobRequest{Name: "report"})
		return err
	})
}

func (b *buildClient) requireBuiltOutput(wantID, partition, expected string) {
	b.t.Helper()
	callBuilds(b.t, b.CreateWant, api.CreateWantRequest{ID: wantID, Partition: partition})
	b.awaitWant(wantID, api.WantSatisfied)
	require.Equal(b.t, expected, string(callBuilds(b.t, b.GetOutput, api.PartitionRequest{Partition: partition}).Data))
}

func TestTaintReachesTheConsumerOfAnInstanceThatARestoreLost(t *testing.T) {
	t.Parallel()
	for name, realms := range map[string][2]string{
		"restored hq": {"hq", "site-01"}, "restored hq without exports": {"hq", "site-01"},
		"restored site": {"site-01", "hq"}, "rolled-back site": {"site-01", "hq"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sourceRealm, reportRealm := realms[0], realms[1]
			options := harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1}}
			if name == "restored hq without exports" {
				options.HQExports = []string{}
			}
			local := restoreFleet{Fleet: harness.Start(t, options), t: t}
			source, consumer := connectBuilds(t, local.Fleet, sourceRealm), connectBuilds(t, local.Fleet, reportRealm)
			source.applySourceJob("wrong")
			if options.HQExports != nil {
				source.publishReportJob(consumer)
			} else {
				consumer.applyReportJob(sourceRealm)
			}
			consumer.requireBuiltOutput("kept", reportRealm+"/report/20270101", "wrong")
			path, worker := filepath.Join(t.TempDir(), "backup"), sourceRealm+"-worker-1"
			local.requireSuccess(sourceRealm, "backup", path)
			node := sourceRealm + "-1"
			local.Stop(node)
			oldData := local.CopyData(node)
			local.Restart(node)
			consumer.requireBuiltOutput("lost", reportRealm+"/report/20270102", "wrong")

			local.Cut("site-01")
			local.Kill(worker)
			if name == "rolled-back site" {
				local.ReplaceData(node, oldData)
				local.RestartAndAdopt(node)
			} else {
				local.replaceAllDisks(sourceRealm)
				local.requireSuccess(sourceRealm, "restore", path, "--yes")
			}
			local.Restart(worker)
			local.Heal("site-01")
			local.WaitForStatus(reportRealm+"-1", reportsFork)
			local.requireSuccess(reportRealm, "fork", "resolve", sourceRealm, "--yes")

			source.Client = local.NewClient(sourceRealm)
			source.requireBuiltOutput("again", sourceRealm+"/source/20270102", "wrong")
			source.setSourceValue("right")
			callBuilds(t, source.CreateTaint, api.CreateTaintRequest{ID: "t", Partition: sourceRealm + "/source/20270102"})
			source.requireBuiltOutput("after", reportRealm+"/report/20270102", "right")
			require.Len(t, consumer.readRuns().ForPartition(reportRealm+"/report/20270101"), 1)
		})
	}
}

func TestHeadquartersDoesNotUseWhatItHasTaintedAtACutOffSite(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1}})
	site, hq := connectBuilds(t, local, "site-01"), connectBuilds(t, local, "hq")
	site.applySourceJob("wrong")
	hq.applyReportJob("site-01")
	hq.requireBuiltOutput("before", "hq/report/20270101", "wrong")
	hq.requireBuiltOutput("other", "site-01/source/20270102", "wrong")

	local.Cut("site-01")
	site.setSourceValue("right")
	callBuilds(t, hq.CreateTaint, api.CreateTaintRequest{ID: "t", Partition: "site-01/source/20270101"})
	local.Kill("hq-1")
	local.Restart("hq-1")
	callBuilds(t, hq.CreateWant, api.CreateWantRequest{ID: "after", Partition: "hq/report/20270101"})
	hq.requireBuiltOutput("unaffected", "hq/report/20270102", "wrong")
	explanation := callBuilds(t, hq.ExplainWant, api.GetRequest{ID: "after"})
	require.Contains(t, fmt.Sprint(explanation.Blockers), `realm site-01 has yet to apply taint "t"`, "the want is %s", explanation.Want.State)
	local.Heal("site-01")
	hq.requireBuiltOutput("after", "hq/report/20270101", "right")
}
