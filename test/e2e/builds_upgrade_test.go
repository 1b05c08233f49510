package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// awaitOutput waits for a rebuild that no want requests.
func (b *buildClient) awaitOutput(partition, expected string) {
	b.t.Helper()
	harness.WaitUntil(b.t, func(ctx context.Context) error {
		output, err := b.GetOutput(ctx, api.PartitionRequest{Partition: partition})
		if err == nil && string(output.Data) != expected {
			return fmt.Errorf("partition %s has output %q, expected %q", partition, output.Data, expected)
		}
		return err
	})
}

// hasEventWithText reports whether the data of an event of stream contains text.
func (b *buildClient) hasEventWithText(stream, text string) bool {
	for _, stored := range callBuilds(b.t, b.ReadStream, api.ReadStreamRequest{Stream: stream, Limit: api.MaxPageEvents}).Events {
		if strings.Contains(string(stored.Data), text) {
			return true
		}
	}
	return false
}

// The lineage is site-01/source, hq/total, hq/model and site-01/forecast. A headquarters that filters its exports hides hq/total.
func TestBuildsThroughHiddenLineageContinueBetweenVersions(t *testing.T) {
	t.Parallel()
	for version, findBinary := range map[string]func(testing.TB) string{"release": harness.ReleaseBinary, "format 2": harness.FindFormat2Binary} {
		for upgradedRealm, earlierRealm := range map[string]string{"hq": "site-01", "site-01": "hq"} {
			t.Run(version+" at "+earlierRealm, func(t *testing.T) {
				t.Parallel()
				current := harness.BuildBinary(t)
				local := harness.Start(t, harness.Options{
					Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1}, Executable: findBinary(t), HQExports: []string{},
				})
				upgradeRealm := func(realm string) {
					local.ReplaceBinary(current, realm+"-1", realm+"-worker-1")
					local.WaitForFormat(realm, format.Newest)
				}
				local.WaitForMirror("hq", "site-01")
				local.WaitForMirror("site-01", "hq")
				upgradeRealm(upgradedRealm)
				site, hq := connectBuilds(t, local, "site-01"), connectBuilds(t, local, "hq")
				upgraded := map[string]*buildClient{"hq": hq, "site-01": site}[upgradedRealm]
				newCopyJob := func(pattern, realm, input string) api.Job {
					job := buildtest.NewShellJob(pattern, `cat "$REALMLOG_INPUT_DIR"/*/*/* > "$REALMLOG_OUTPUT"; ! grep -q "$REJECTED" "$REALMLOG_OUTPUT"`, hq.directory)
					job.Realms, job.Inputs, job.MaxAttempts, job.Env["REJECTED"] = []string{realm}, []string{input}, 1, "rejected by "+job.Name
					return job
				}
				site.applySourceJob("first")
				hq.applyJobs(newCopyJob("total/{n}", "hq", "@site-01/source/{n}"), newCopyJob("model/{n}", "hq", "total/{n}"), newCopyJob("forecast/{n}", "site-01", "@hq/model/{n}"))
				hq.requireBuiltOutput("first", "site-01/forecast/1", "first")
				require.Equal(t, upgradedRealm == "hq", hq.hasEventWithText("hq/build/outbox/site-01", `"ancestors":{"instances"`))

				replaceSource := func(requester *buildClient, id, value string) {
					site.setSourceValue(value)
					callBuilds(t, requester.CreateTaint, api.CreateTaintRequest{ID: id, Partition: "site-01/source/1"})
				}
				replaceSource(site, "second", "second")
				site.awaitOutput("site-01/forecast/1", "second")

				// The upgraded realm records a failed run as a consumer, which a cascade from the other realm then reaches.
				failingJob := map[string]string{"hq": "total", "site-01": "forecast"}[upgradedRealm]
				replaceSource(hq, "rejected", "rejected by "+failingJob)
				upgraded.awaitPartition(upgradedRealm+"/"+failingJob+"/1", func(current api.Partition) bool {
					return current.State == api.PartitionFailed
				})
				replaceSource(hq, "third", "third")
				upgraded.awaitOutput(upgradedRealm+"/"+failingJob+"/1", "third")
				site.requireBuiltOutput("third", "site-01/forecast/1", "third")

				// The want is imported from a backlog, whose end the owner records.
				local.Cut("site-01")
				callBuilds(t, hq.CreateWant, api.CreateWantRequest{ID: "backlog", Partition: "site-01/forecast/2"})
				callBuilds(t, site.CreateWant, api.CreateWantRequest{ID: "backlog", Partition: "hq/model/3"})
				local.Heal("site-01")
				hq.requireBuiltOutput("backlog", "site-01/forecast/2", "third")
				site.requireBuiltOutput("backlog", "hq/model/3", "third")

				// A run that repeats a tainted one reserves its input in the other realm.
				blocking := buildtest.NewShellJob("blocking/{n}", buildtest.AwaitReleaseScript, hq.directory)
				blocking.Inputs = []string{map[string]string{"hq": "@site-01/source/{n}", "site-01": "@hq/model/{n}"}[upgradedRealm]}
				upgraded.applyJobs(blocking)
				callBuilds(t, upgraded.CreateWant, api.CreateWantRequest{ID: "blocking", Partition: upgradedRealm + "/blocking/2"})
				upgraded.awaitPartition(upgradedRealm+"/blocking/2", func(current api.Partition) bool { return current.State == api.PartitionBuilding })
				callBuilds(t, site.CreateTaint, api.CreateTaintRequest{ID: "blocking", Partition: "site-01/source/2"})
				require.True(t, buildtest.PollUntil(func() bool {
					return upgraded.hasEventWithText(upgradedRealm+"/build/outbox/"+earlierRealm, `"reserved_inputs"`)
				}))
				buildtest.ReleaseJobs(t, hq.directory)
				upgraded.awaitWant("blocking", api.WantSatisfied)
				upgraded.requireBuiltOutput("after reservation", map[string]string{"hq": "site-01/source/4", "site-01": "hq/model/4"}[upgradedRealm], "third")

				upgradeRealm(earlierRealm)
				replaceSource(site, "fourth", "fourth")
				site.awaitOutput("site-01/forecast/1", "fourth")
				site.readRuns()
				hq.readRuns()
			})
		}
	}
}
