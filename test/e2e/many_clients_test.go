package e2e

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/test/harness"
)

func TestLeaderRedirectsExcessClientsAndTheyLeaveAPausedFollower(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	// The leader keeps 1,024.
	clients := make([]*client.Client, 1100)
	for index := range clients {
		clients[index] = local.NewClient("hq")
		harness.WaitUntil(t, clients[index].Connect)
	}
	var redirected *client.Client
	var status api.Status
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		for _, redirected = range clients {
			if status, err = redirected.Status(ctx); err != nil || status.State == api.StateFollower {
				return err
			}
		}
		return fmt.Errorf("all %d clients use the leader", len(clients))
	})

	require.NoError(t, local.Node(status.Node).Pause())
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := redirected.Append(ctx, newNumberedAppend("hq/a", 0))
		return err
	})
}
