package fault

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// The test is not parallel, because it has a deadline.
func TestNodeForwardsAlthoughTheNodeWithTheLinkDoesNotHearIt(t *testing.T) {
	site := fleet.FormatSiteName(1)
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5}, ProxyPeers: true})
	nodes := listNodesByRole(t, local, fleet.HQ, site)
	carrier, follower := nodes[1], nodes[2]
	forward := new(probeSet).newAppendSender(local.NewNodeClient(follower.Name), site)
	harness.WaitUntil(t, forward)

	require.NoError(t, local.Realm(fleet.HQ).SetBlockedPeers([]fleet.NodePair{{follower.Name, carrier.Name}}))
	// This append waits in the blocked connection. The client repeats it once the node has given it up, which must precede its forwardTimeout of 30 s.
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	require.NoError(t, forward(ctx))
}
