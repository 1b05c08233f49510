package store

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/transport"
)

// probeInterceptor calls beforeDial for each probe of node hq-3, and fails the probe with its error.
type probeInterceptor struct {
	transport.Network
	beforeDial func(context.Context) error
}

func (i probeInterceptor) Dial(ctx context.Context, address string, remote transport.Identity, channel transport.Channel) (*transport.Conn, error) {
	if channel == probeChannel && remote.Node == "hq-3" {
		if err := i.beforeDial(ctx); err != nil {
			return nil, err
		}
	}
	return i.Network.Dial(ctx, address, remote, channel)
}

func interceptProbes(beforeDial func(context.Context) error) func(*Config) {
	return func(config *Config) { config.Network = probeInterceptor{config.Network, beforeDial} }
}

func (n *testNode) requireAgreeingPeers(expected ...string) {
	t := n.realm.t
	report, err := n.Verify(t.Context())
	require.NoError(t, err)
	require.Len(t, report.Logs, 2)
	for _, log := range report.Logs {
		require.Equal(t, expected, log.AgreeingPeers, log.Name)
	}
}

func TestInitAndVerifyWaitForASlowMember(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, interceptProbes(func(ctx context.Context) error { return notify.Sleep(ctx, failoverTimeout+time.Millisecond) }))
	realm.nodes[0].requireAgreeingPeers("hq-2", "hq-3", "hq-4", "hq-5")
}

func TestVerifyDoesNotProbeAPeerAgainAfterATimeout(t *testing.T) {
	t.Parallel()
	var isUnreachable atomic.Bool
	var timeoutCount atomic.Int64
	realm := startRealm(t, interceptProbes(func(context.Context) error {
		if !isUnreachable.Load() {
			return nil
		}
		timeoutCount.Add(1)
		return context.DeadlineExceeded
	}))
	isUnreachable.Store(true)
	realm.nodes[0].requireAgreeingPeers("hq-2", "hq-4", "hq-5")
	require.EqualValues(t, 1, timeoutCount.Load())
}
