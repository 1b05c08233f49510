package e2e

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// The lineage is site-01/source, the hidden hq/total, hq/model and site-01/forecast.
func TestAnswerOfAnOwnerOnTheReleaseConfirmsNoLateEventInItsHiddenLineage(t *testing.T) {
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
	upgradeRealm("site-01")
	site, hq := connectBuilds(t, local, "site-01"), connectBuilds(t, local, "hq")
	newCopyJob := func(pattern, realm, input string) api.Job {
		job := buildtest.NewShellJob(pattern, `cat "$REALMLOG_INPUT_DIR"/*/*/* > "$REALMLOG_OUTPUT"`, hq.directory)
		job.Realms, job.Inputs = []string{realm}, []string{input}
		return job
	}
	source := buildtest.NewShellJob("source/{day}", `cp "$TEST_DIRECTORY/value" "$REALMLOG_OUTPUT"`, site.directory)
	source.Sources, source.RebuildDelay = []api.JobSource{{StreamPrefix: "late/"}}, api.Duration(time.Hour)
	site.setSourceValue("first")
	site.applyJobs(source)
	hq.applyJobs(newCopyJob("total/{day}", "hq", "@site-01/source/{day}"), newCopyJob("model/{day}", "hq", "total/{day}"),
		newCopyJob("forecast/{day}", "site-01", "@hq/model/{day}"))
	hq.requireBuiltOutput("first", "site-01/forecast/20270101", "first")

	site.setSourceValue("late")
	_, err := site.Append(t.Context(), api.StreamAppend{
		Stream: "site-01/late/1", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: "late", Type: "Reading", Data: []byte("{}")}},
	})
	require.NoError(t, err)
	site.requireBuiltOutput("release", "site-01/forecast/20270101", "first")
	require.True(t, callBuilds(t, site.GetWant, api.GetRequest{ID: "release"}).Unconfirmed)

	upgradeRealm("hq")
	// On a slow host, an owner can take longer than a want waits for its confirmation.
	harness.WaitUntil(t, func(context.Context) error {
		created := callBuilds(t, site.CreateWant, api.CreateWantRequest{ID: api.NewID(), Partition: "site-01/forecast/20270101"})
		site.awaitWant(created.ID, api.WantSatisfied)
		if callBuilds(t, site.GetWant, api.GetRequest{ID: created.ID}).Unconfirmed {
			return errors.New("the want is unconfirmed")
		}
		return nil
	})
	require.Equal(t, "late", string(callBuilds(t, site.GetOutput, api.PartitionRequest{Partition: "site-01/forecast/20270101"}).Data))
}
