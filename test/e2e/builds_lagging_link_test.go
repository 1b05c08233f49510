package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestLaggingNodeShipsNoWantWithoutItsCancel(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5, Workers: 1}, ProxyPeers: true})
	hq, site := connectBuilds(t, local, "hq"), connectBuilds(t, local, "site-01")
	site.applyScript("true")
	// The site selects the node that it dials, so each follower lags in at least one round.
	for round := range 4 {
		id := fmt.Sprint("withdrawn-", round)
		local.WaitForMirror("site-01", "hq")
		local.Cut("site-01")
		callBuilds(t, hq.CreateWant, api.CreateWantRequest{ID: id, Partition: "site-01/item/" + id})
		local.WaitForMirror("hq", "hq")
		leader := local.WaitForLeader("hq")
		followers := slices.DeleteFunc(slices.Clone(local.Realm("hq").ListNodes()), func(node *fleet.Node) bool { return node == leader })
		local.PartitionPeers("hq", followers[round%2*2].Name, followers[round%2*2+1].Name)
		callBuilds(t, hq.CancelWant, api.CancelRequest{ID: id})
		local.Heal("site-01")
		hq.awaitWant(id, api.WantCanceled)
		local.BlockPeers("hq")
		local.WaitForMirror("hq", "hq")
	}
	require.Empty(t, site.readRuns())
}
