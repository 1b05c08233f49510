package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

func TestSiteTaintsAndBackfillsOnlyWhatItMayWant(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, Workers: 1}, HQExports: []string{"hq/build/partition/public/"}})
	hq, site := connectBuilds(t, local.Fleet, "hq"), connectBuilds(t, local.Fleet, "site-01")
	reading, hidden := buildtest.NewShellJob("reading/{day}", "true", hq.directory), buildtest.NewShellJob("hidden/{n}", "true", hq.directory)
	reading.Realms, reading.Inputs, hidden.Inputs = []string{"site-*"}, []string{"@hq/model/{day}"}, []string{"@site-01/reading/{n}"}
	hq.applyJobs(reading, hidden, buildtest.NewShellJob("model/{n}", "true", hq.directory), buildtest.NewShellJob("public/{n}", "true", hq.directory))
	buildPartition := func(name string) (runID string) {
		id := api.NewID()
		callBuilds(t, hq.CreateWant, api.CreateWantRequest{ID: id, Partition: name})
		hq.awaitWant(id, api.WantSatisfied)
		return callBuilds(t, hq.GetWant, api.GetRequest{ID: id}).RunID
	}
	taintFromSite := func(partitions string) api.Taint {
		created := callBuilds(t, site.CreateTaint, api.CreateTaintRequest{ID: api.NewID(), Partition: partitions})
		return callBuilds(t, site.GetTaint, api.GetRequest{ID: created.ID, Wait: true})
	}
	backfillFromSite := func(partitions string) api.Backfill {
		created := callBuilds(t, site.CreateBackfill, api.CreateBackfillRequest{ID: api.NewID(), Partition: partitions})
		return callBuilds(t, site.GetBackfill, api.GetRequest{ID: created.ID, Wait: true})
	}
	hiddenRunID, publicRunID := buildPartition("hq/hidden/20270101"), buildPartition("hq/public/20270101")

	taint := taintFromSite("hq/{public,hidden}/20270101")
	require.Equal(t, api.TaintFailed, taint.State)
	require.Contains(t, taint.Message, `realm "hq" does not export partition "hq/hidden/20270101"`)
	require.Len(t, callBuilds(t, site.ListTaints, api.BuildListRequest{State: string(api.TaintFailed)}).Taints, 1)
	local.requireFailure("ended as failed", "site-01", "taint", "wait", taint.ID)
	backfill := backfillFromSite("hq/{public,hidden}/{20270101..20270103}")
	require.Equal(t, api.BackfillFailed, backfill.State)
	require.Equal(t, taint.Message, backfill.Message)
	require.Zero(t, backfill.SatisfiedCount)
	require.Empty(t, callBuilds(t, hq.ListWants, api.BuildListRequest{Source: "backfill"}).Wants)
	require.Equal(t, hiddenRunID, buildPartition("hq/hidden/20270101"))
	require.Equal(t, publicRunID, buildPartition("hq/public/20270101"))
	callBuilds(t, site.CreateWant, api.CreateWantRequest{ID: "after-refusal", Partition: "hq/public/20270101"})
	site.awaitWant("after-refusal", api.WantSatisfied)

	require.Equal(t, 6, backfillFromSite("hq/{public,model}/{20270101..20270103}").SatisfiedCount)
	for _, ancestor := range []string{"site-01/reading/20270101", "hq/model/20270101"} {
		require.Equal(t, api.TaintApplied, taintFromSite(ancestor).State)
		previousRunID := hiddenRunID
		require.True(t, buildtest.PollUntil(func() bool {
			hiddenRunID = buildPartition("hq/hidden/20270101")
			return hiddenRunID != previousRunID
		}), "the taint of %s reaches its hidden consumer", ancestor)
	}
}
