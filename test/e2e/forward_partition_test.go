package e2e

import (
	"context"
	"slices"
	"testing"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// separateNodeFromLink returns a node of headquarters that has a leader, but does not reach the node with the link to site-01.
func separateNodeFromLink(local *harness.Fleet) string {
	local.WaitForMirror("hq", "site-01")
	leader := local.WaitForLeader("hq").Name
	carrier := waitForLinkState(local, leader, "site-01", true).Node
	// If the leader carries the link, the third node takes over its leadership.
	separated := slices.DeleteFunc(local.ListNodeNames("hq"), func(name string) bool { return name == leader || name == carrier })[0]
	local.BlockPeers("hq", fleet.NodePair{separated, carrier}, fleet.NodePair{carrier, separated})
	local.WaitForStatus(separated, func(status api.Status) bool {
		return status.Leader != "" && status.Leader != carrier &&
			slices.ContainsFunc(status.Members, func(member api.Member) bool { return member.Name == carrier && !member.Reachable })
	})
	return separated
}

func TestNodeThatDoesNotSeeTheLinkForwardsThroughAPeer(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}, ProxyPeers: true})
	store := newSingleAttemptClient(t, local, separateNodeFromLink(local))
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := store.Append(ctx, newNumberedAppend("site-01/inbox", 1))
		return err
	})
}
