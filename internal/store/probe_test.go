package store

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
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

func (n *testNode) requireAgreeingPeers(ctx context.Context, logCount int, expected ...string) (attemptCount int) {
	t := n.realm.t
	var report api.VerifyReport
	n.realm.retryIfStalled(func() bool {
		var err error
		report, err = n.Verify(ctx)
		require.NoError(t, err)
		attemptCount++
		return !slices.ContainsFunc(report.Logs, func(log api.LogReport) bool { return len(log.AgreeingPeers) < len(expected) })
	})
	require.Len(t, report.Logs, logCount)
	for _, log := range report.Logs {
		require.Equal(t, expected, log.AgreeingPeers, log.Name)
	}
	return attemptCount
}

func TestInitAndVerifyWaitForASlowMember(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, interceptProbes(func(ctx context.Context) error { return notify.Sleep(ctx, failoverTimeout+time.Millisecond) }))
	realm.nodes[0].requireAgreeingPeers(t.Context(), 2, "hq-2", "hq-3", "hq-4", "hq-5")
}

func TestVerifyDoesNotProbeAPeerAgainAfterATimeout(t *testing.T) {
	t.Parallel()
	// The nodes also compare their logs in the background, without this key.
	type verifyKey struct{}
	var timeoutCount atomic.Int64
	realm := startRealm(t, interceptProbes(func(ctx context.Context) error {
		if ctx.Value(verifyKey{}) == nil {
			return nil
		}
		timeoutCount.Add(1)
		return context.DeadlineExceeded
	}))
	attemptCount := realm.nodes[0].requireAgreeingPeers(context.WithValue(t.Context(), verifyKey{}, true), 2, "hq-2", "hq-4", "hq-5")
	require.EqualValues(t, attemptCount, timeoutCount.Load())
}
