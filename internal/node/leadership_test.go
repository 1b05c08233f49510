package node

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/transport"
)

func TestLeadershipWaiterWakesAfterTheCancelOfAPlannedSwitch(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	primary, err := store.Open(store.Config{
		RetentionPolicy: model.RetentionPolicy{}, FS: vfs.NewMemory(), Directory: "data", Realm: "hq", Node: "hq-1", ScrubInterval: time.Hour,
		Members: []api.Member{{Name: "hq-1", PeerAddress: "hq-1"}}, Roles: store.Roles{Primary: "hq", Standby: "standby"},
		Network: &transport.Endpoint{Local: transport.Identity{Realm: "hq", Node: "hq-1"}},
	})
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, primary.Run(ctx)) })
	t.Cleanup(running.Wait)
	waitUntil := func(condition func() bool) { require.Eventually(t, condition, time.Minute, 10*time.Millisecond) }
	waitUntil(func() bool { return primary.Init(ctx) == nil || primary.Consensus().Status().Bootstrapped })
	waitUntil(func() bool { return primary.FormatVersion() == format.Newest })
	waitUntil(func() bool { return primary.CommitHandoverFence(ctx, format.Newest) == nil && primary.IsSuperseded() })

	n := &node{store: primary}
	isLeader, changed := n.readLeadership()
	require.False(t, isLeader)
	waitUntil(func() bool {
		_, _ = primary.Promote(ctx, api.PromoteRequest{Cancel: true}, nil)
		return !primary.IsSuperseded()
	})
	for !isLeader {
		select {
		case <-changed:
			isLeader, changed = n.readLeadership()
		case <-ctx.Done():
			require.FailNow(t, "readLeadership has not reported the end of the fence")
		}
	}
}
