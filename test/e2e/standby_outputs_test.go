package e2e

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

// startStandbyOutputFleet returns a fleet with the job hq/model, each of whose runs writes other chunks.
func startStandbyOutputFleet(t *testing.T) (outputFleet, exportFleet) {
	t.Parallel()
	f := startOutputFleet(t, harness.Shape{HQNodes: 1, HasStandby: true, Workers: 1})
	f.applyJobs(newOutputJob("model", `mkdir "$REALMLOG_OUTPUT"; head -c 1200000 /dev/urandom > "$REALMLOG_OUTPUT/weights"`))
	return f, exportFleet{restoreFleet{t: t, Fleet: f.Fleet}}
}

// requirePromotedOutput returns the output with which the promoted standby satisfies a want for hq/model, once it has read all of it.
func (f outputFleet) requirePromotedOutput() api.OutputContent {
	f.WaitForStatus("standby-1", func(status api.Status) bool { return status.Realm == fleet.HQ })
	promoted := exportFleet{restoreFleet{t: f.t, Fleet: f.Fleet}}.connectBothDataCentres()
	model := f.buildPartitionWith(promoted, "hq/model")
	f.requireContent(model, func(ctx context.Context) (io.ReadCloser, error) { return promoted.OpenOutput(ctx, model) })
	return model
}

func TestPromotedStandbyHasTheOutputsOfHeadquarters(t *testing.T) {
	f, operator := startStandbyOutputFleet(t)
	model := f.buildPartition(fleet.HQ, "hq/model")
	f.waitUntilFetched(fleet.Standby)
	f.WaitForMirror(fleet.Standby, fleet.HQ)
	f.Kill("hq-1")
	operator.promote(fleet.Standby, "--force")
	require.Equal(t, model.RunID, f.requirePromotedOutput().RunID)
}

func TestPlannedSwitchFetchesAnOutputThatWasJustBuiltBeforeItFences(t *testing.T) {
	f, operator := startStandbyOutputFleet(t)
	f.SetLink(fleet.Standby, linkproxy.Settings{DownloadMbitPerSecond: 4, RTTMilliseconds: 600})
	model := f.buildPartition(fleet.HQ, "hq/model")
	var promotions sync.WaitGroup
	defer promotions.Wait()
	promotions.Go(func() { assert.True(t, operator.promote(fleet.Standby, "--planned").IsLossless) })
	f.WaitForStatus("hq-1", func(status api.Status) bool {
		return status.Realm != fleet.HQ || status.Failover != nil && status.Failover.IsFenced
	})
	require.NoError(t, f.checkFetched(fleet.Standby), "appends must not pause for the transfer")
	promotions.Wait()
	f.Kill("hq-1")
	require.Equal(t, model.RunID, f.requirePromotedOutput().RunID)
}

func TestOutputThatAPromotionHasLostIsRebuiltForAWant(t *testing.T) {
	f, operator := startStandbyOutputFleet(t)
	model := f.buildPartition(fleet.HQ, "hq/model")
	f.WaitForMirror(fleet.Standby, fleet.HQ)
	f.Kill("hq-1", "standby-1")
	require.NoError(t, os.RemoveAll(filepath.Join(f.Node("standby-1").DataDirectory, "outputs")))
	f.Restart("standby-1")
	operator.promote(fleet.Standby, "--force")
	require.NotEqual(t, model.RunID, f.requirePromotedOutput().RunID)
}
