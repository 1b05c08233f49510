package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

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

// The lineage is site-01/source, hq/total, hq/model and site-01/forecast. A headquarters that filters its exports hides hq/total.
func TestBuildsThroughHiddenLineageContinueBetweenVersions(t *testing.T) {
	t.Parallel()
	for upgradedRealm, earlierRealm := range map[string]string{"hq": "site-01", "site-01": "hq"} {
		t.Run("release at "+earlierRealm, func(t *testing.T) {
			t.Parallel()
			current := harness.BuildBinary(t)
			local := harness.Start(t, harness.Options{
				Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1}, Executable: harness.FindReleaseBinary(t, format.V2), HQExports: []string{},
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
			hq.applyJobs(newCopyJob("total/{n}", "hq", "@site-01/source/{n}"), newCopyJob("model/{n}", "hq", "total/{n}"), newCopyJob("forecast/{day}", "site-01", "@hq/model/{day}"))
			hq.requireBuiltOutput("first", "site-01/forecast/20270101", "first")

			replaceSource := func(requester *buildClient, id, value string) {
				site.setSourceValue(value)
				callBuilds(t, requester.CreateTaint, api.CreateTaintRequest{ID: id, Partition: "site-01/source/20270101"})
			}
			replaceSource(site, "second", "second")
			site.awaitOutput("site-01/forecast/20270101", "second")

			// The upgraded realm records a failed run as a consumer, which a cascade from the other realm then reaches.
			failingJob := map[string]string{"hq": "total", "site-01": "forecast"}[upgradedRealm]
			replaceSource(hq, "rejected", "rejected by "+failingJob)
			upgraded.awaitPartition(upgradedRealm+"/"+failingJob+"/20270101", func(current api.Partition) bool {
				return current.State == api.PartitionFailed
			})
			replaceSource(hq, "third", "third")
			upgraded.awaitOutput(upgradedRealm+"/"+failingJob+"/20270101", "third")
			site.requireBuiltOutput("third", "site-01/forecast/20270101", "third")

			// The want is imported from a backlog, whose end the owner records.
			local.Cut("site-01")
			callBuilds(t, hq.CreateWant, api.CreateWantRequest{ID: "backlog", Partition: "site-01/forecast/20270102"})
			callBuilds(t, site.CreateWant, api.CreateWantRequest{ID: "backlog", Partition: "hq/model/20270103"})
			local.Heal("site-01")
			hq.requireBuiltOutput("backlog", "site-01/forecast/20270102", "third")
			site.requireBuiltOutput("backlog", "hq/model/20270103", "third")

			// A late event in either realm rebuilds the consumer in the other.
			for owner, consumerRealm := range map[*buildClient]string{site: "hq", hq: "site-01"} {
				realm := map[string]string{"hq": "site-01", "site-01": "hq"}[consumerRealm]
				counter := buildtest.NewShellJob("counter/{n}", `echo "$REALMLOG_RUN_ID" > "$REALMLOG_OUTPUT"`, hq.directory)
				counter.Realms, counter.Sources, counter.RebuildDelay = []string{realm}, []api.JobSource{{StreamPrefix: "late/"}}, api.Duration(time.Millisecond)
				counter.Name += "-" + realm
				hq.applyJobs(counter, newCopyJob("copy-"+consumerRealm+"/{day}", consumerRealm, "@"+realm+"/counter/{day}"))
				copied := consumerRealm + "/copy-" + consumerRealm + "/20270101"
				callBuilds(t, hq.CreateWant, api.CreateWantRequest{ID: "copy-" + consumerRealm, Partition: copied})
				hq.awaitWant("copy-"+consumerRealm, api.WantSatisfied)
				first := callBuilds(t, owner.GetPartition, api.PartitionRequest{Partition: realm + "/counter/20270101"})
				_, err := owner.Append(t.Context(), api.StreamAppend{
					Stream: realm + "/late/1", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: "late", Type: "Reading", Data: []byte("{}")}},
				})
				require.NoError(t, err)
				hq.awaitPartition(copied, func(current api.Partition) bool {
					return current.State == api.PartitionBuilt && current.Inputs[0].RunID != first.RunID
				})
			}

			upgradeRealm(earlierRealm)
			replaceSource(site, "fourth", "fourth")
			site.awaitOutput("site-01/forecast/20270101", "fourth")
			site.readRuns()
			hq.readRuns()
		})
	}
}
