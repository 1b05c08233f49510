package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

func TestStandbyMirrorsHeadquartersAndEverySite(t *testing.T) {
	local := startExportFleet(t, harness.Options{
		Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 4, HasStandby: true}, TLS: true, HQExports: []string{"hq/prices/"},
		ConfigureNode: func(config *node.Config) { config.MinPlacedEvents = 1 },
	})
	_, err := local.AddSite(t.Context())
	require.NoError(t, err)
	for _, origin := range []string{"hq", "site-01", "site-02"} {
		local.appendIDs(origin, origin+"/"+secret, "a", "b")
		local.WaitForMirror(fleet.Standby, origin)
		require.False(t, fleet.FindMirrorStatus(local.FetchStatus("standby-1"), origin).Filtered, origin)
	}
	local.WaitForStatus("standby-1", func(status api.Status) bool { return status.Failover.IsLinked && status.Failover.LagEvents == 0 })
	// A job would wait for the inputs of every listed mirror.
	require.Zero(t, fleet.FindMirrorStatus(local.FetchStatus("hq-1"), fleet.Standby))

	local.Cut(fleet.Standby)
	local.WaitForStatus("standby-1", func(status api.Status) bool { return !status.Failover.IsLinked && status.Failover.LagSeconds > 1 })
	local.WaitForStatus("hq-1", func(status api.Status) bool { return !status.Failover.IsLinked })
	require.Contains(t, local.RunCommand(fleet.Standby, "status").Stdout, "events behind")
}
