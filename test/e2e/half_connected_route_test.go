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

// routeSiteToHalfConnectedNode separates followers[0] from the other followers, and leaves the site the addresses of the first addressCount of them.
func routeSiteToHalfConnectedNode(local *harness.Fleet, followers []*fleet.Node, addressCount int) {
	halfConnected := followers[0].Name
	local.Stop("site-01-1")
	local.EditConfig(func(config *node.Config) {
		var addresses []string
		for _, follower := range followers[:addressCount] {
			addresses = append(addresses, config.Uplinks[0].Addresses[slices.Index(local.ListNodeNames("hq"), follower.Name)])
		}
		config.Uplinks[0].Addresses = addresses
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
}

func TestPlacedMirrorAdvancesOverALinkAtAHalfConnectedNode(t *testing.T) {
	t.Parallel()
	options := harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5}, ConfigureNode: placeEveryMirror, ProxyPeers: true}
	local := restoreFleet{t: t, Fleet: harness.Start(t, options)}
	writer := newRecordingWriter(t, local.Fleet, placedSite)
	local.findCopyset(writer)
	routeSiteToHalfConnectedNode(local.Fleet, local.ListFollowers("hq"), 1)
	local.WaitForReady("site-01-1")
	writer.appendEvents(100)
	local.WaitForMirror("hq", placedSite)
}

func TestSiteLinksToAHalfConnectedNodeUntilItReachesAnother(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5}, ProxyPeers: true})
	leader, followers := local.WaitForLeader("hq").Name, local.ListFollowers("hq")
	halfConnected, stopped := followers[0].Name, followers[1].Name
	local.Stop(stopped)
	routeSiteToHalfConnectedNode(local, followers, 2)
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
