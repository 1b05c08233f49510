package store

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestNodeWithoutAMajorityOffersNoCancel(t *testing.T) {
	realm := startNodes(t, 3, func(config *Config) { config.Roles = Roles{Primary: testRealmName, Standby: "standby"} })
	node := realm.nodes[0]
	require.NoError(t, retryCommand(t, func(ctx context.Context) error { return node.CommitSupersession(ctx, nil) }))
	planCancel := func(ctx context.Context) error {
		_, err := node.Promote(ctx, api.PromoteRequest{Cancel: true, DryRun: true}, nil)
		return err
	}
	require.NoError(t, retryCommand(t, planCancel))

	for _, other := range realm.nodes[1:] {
		require.NoError(t, other.shutDown())
	}
	waitUntil(t, "the node refuses a dry run from its own state", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		return planCancel(ctx) != nil
	})
}
