package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestPlannedSwitchKeepsTheForkArchivesThatArosePastACutStandby(t *testing.T) {
	const stream = "site-01/readings"
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3, HasStandby: true}})
	local.appendIDs("site-01", stream, "shared")
	local.waitForIDs(fleet.Standby, "site-01", stream, "shared")
	path := local.createBackup("site-01")
	local.cutStandbyOff()
	for _, abandoned := range []string{"first", "second"} {
		local.appendIDs("site-01", stream, abandoned)
		local.waitForIDs("hq", "site-01", stream, "shared", abandoned)
		local.replaceAllDisks("site-01")
		local.runRestore("site-01", path, "--yes", "--ignore-copies", "*")
		local.WaitForStatus("hq-1", reportsFork)
		local.waitUntilForkIsResolvable()
		local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	}
	local.appendIDs("site-01", stream, "current")
	local.waitForIDs("hq", "site-01", stream, "shared", "current")
	// The standby needs no route to the site.
	local.Kill("site-01-1")

	local.Heal(fleet.Standby)
	local.waitForIDs(fleet.Standby, "site-01", stream, "shared", "current")
	local.WaitForStatus(local.WaitForLeader(fleet.Standby).Name, func(status api.Status) bool { return status.Failover.IsLinked })
	require.True(t, local.promote(fleet.Standby, "--planned").IsLossless)
	for index, abandoned := range []string{"first", "second"} {
		local.waitForIDs(fleet.Standby, fmt.Sprint("site-01-fork-", index+1), stream, "shared", abandoned)
	}
}
