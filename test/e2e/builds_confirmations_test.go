package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// The rebuild_delay exceeds the test's duration, so only the want of the consumer's realm can start the rebuild.
func TestWantReflectsAnEarlierLateEventAtTheOwnerOfItsInput(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1}, HQExports: []string{}})
	hq, site := connectBuilds(t, local, "hq"), connectBuilds(t, local, "site-01")
	for owner, consumer := range map[*buildClient]*buildClient{hq: site, site: hq} {
		source := buildtest.NewShellJob("source-"+owner.realm, `cp "$TEST_DIRECTORY/value" "$REALMLOG_OUTPUT"`, owner.directory)
		source.Realms = []string{owner.realm}
		source.Sources = []api.JobSource{{StreamPrefix: "late/"}}
		source.RebuildDelay = api.Duration(time.Hour)
		report := buildtest.NewShellJob("report-"+consumer.realm, `cat "$REALMLOG_INPUT_DIR"/*/* > "$REALMLOG_OUTPUT"`, consumer.directory)
		report.Realms = []string{consumer.realm}
		report.Inputs = []string{"@" + owner.realm + "/" + source.Partition}
		name := consumer.realm + "/" + report.Partition
		owner.setSourceValue("first")
		hq.applyJobs(source, report)
		hq.requireBuiltOutput("first-"+consumer.realm, name, "first")

		owner.setSourceValue("late")
		owner.appendLateSourceEvent()
		created := callBuilds(t, consumer.CreateWant, api.CreateWantRequest{Partition: name})
		want := callBuilds(t, consumer.GetWant, api.GetRequest{ID: created.ID, Wait: true})
		require.Equal(t, api.WantSatisfied, want.State, want.Message)
		// On a slow host, the owner can take longer than the want waits.
		if !want.Unconfirmed {
			require.Equal(t, "late", string(callBuilds(t, consumer.GetOutput, api.PartitionRequest{Partition: name}).Data))
		}
		consumer.awaitOutput(name, "late")
	}
}
