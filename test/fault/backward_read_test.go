package fault

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestStaleBackwardReadSkipsNoEventOnAPartitionedFollower(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, ProxyPeers: true})
	follower := local.ListFollowers("hq")[0]
	local.WaitForReady(follower.Name)
	local.PartitionPeers("hq", follower.Name)
	leader, stream := local.NewNodeClient(local.WaitForLeader("hq").Name), "hq/log"
	_, err := leader.Append(t.Context(), api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: "0", Type: "T"}, {ID: "1", Type: "T"}}})
	require.NoError(t, err)
	lagging := local.NewNodeClient(follower.Name)

	replay := api.ReadEventsRequest{Backward: true, Limit: 1, Stale: true}
	page, err := leader.ReadEvents(t.Context(), replay)
	require.NoError(t, err)
	replay.Advance(page)
	_, err = lagging.ReadEvents(t.Context(), replay)
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err))

	local.BlockPeers("hq")
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		page, err = lagging.ReadEvents(ctx, replay)
		return err
	})
	require.Equal(t, "0", page.Events[0].ID)
}
