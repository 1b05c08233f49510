package e2e

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

func TestSiteLinksToAHalfConnectedNodeUntilItReachesAnother(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5}, ProxyPeers: true})
	leader, followers := local.WaitForLeader("hq").Name, local.ListFollowers("hq")
	halfConnected, stopped := followers[0].Name, followers[1].Name
	local.Stop("site-01-1", stopped)
	local.EditConfig(func(config *node.Config) {
		addresses, names := config.Uplinks[0].Addresses, local.ListNodeNames("hq")
		config.Uplinks[0].Addresses = []string{addresses[slices.Index(names, halfConnected)], addresses[slices.Index(names, stopped)]}
	}, "site-01-1")
	var blocked []fleet.NodePair
	for _, follower := range followers[1:] {
		blocked = append(blocked, fleet.NodePair{halfConnected, follower.Name}, fleet.NodePair{follower.Name, halfConnected})
	}
	local.BlockPeers("hq", blocked...)
	local.WaitForStatus(halfConnected, func(status api.Status) bool {
		return len(slices.DeleteFunc(status.Members, func(member api.Member) bool { return member.Reachable })) == 3
	})
	local.Restart("site-01-1")

	require.Equal(t, halfConnected, waitForLinkState(local, "site-01-1", "hq", true).RemoteNode)
	for sender, stream := range map[string]string{"site-01-1": "hq/inbox", leader: "site-01/inbox"} {
		store := newSingleAttemptClient(t, local, sender)
		harness.WaitUntil(t, func(ctx context.Context) error {
			_, err := store.Append(ctx, newNumberedAppend(stream, 1))
			return err
		})
	}
	local.WaitForMirror("hq", "site-01")
	local.WaitForMirror("site-01", "hq")

	local.Restart(stopped)
	local.WaitForStatus("site-01-1", func(status api.Status) bool { return fleet.FindLinkStatus(status, "hq").RemoteNode == stopped })
}
