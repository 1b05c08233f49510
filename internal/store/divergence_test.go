package store

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/transport"
)

// probeTimeoutInjector fails the probes for which isTimedOut returns true, as a stalled peer does.
type probeTimeoutInjector struct {
	transport.Network
	isTimedOut func() bool
}

func (i probeTimeoutInjector) Dial(ctx context.Context, address string, remote transport.Identity, channel transport.Channel) (*transport.Conn, error) {
	if channel == probeChannel && i.isTimedOut() {
		return nil, context.DeadlineExceeded
	}
	return i.Network.Dial(ctx, address, remote, channel)
}

func TestComparisonAtBootOutlastsProbesThatTimeOut(t *testing.T) {
	t.Parallel()
	var remainingTimeouts atomic.Int64
	realm := startNodes(t, 3, func(config *Config) {
		config.ComparisonInterval = time.Hour
		config.Network = probeTimeoutInjector{config.Network, func() bool { return remainingTimeouts.Add(-1) >= 0 }}
	})
	faulty := realm.nodes[0]
	faulty.appendEvent("hq/sensor", "first")
	realm.waitUntilEqual()
	altered := faulty.replay(api.ReadEventsRequest{})[1]
	altered.Data = []byte("a flipped bit in memory")
	require.NoError(t, faulty.OwnLog().Truncate(altered.Position-1))
	require.NoError(t, faulty.OwnLog().Append([]api.Event{altered}))

	// An election ends an attempt without a result.
	waitUntil(t, "the comparison detects the divergence after timeouts of the leader and of all peers", func() bool {
		if faulty.Status().State == api.StateLeader {
			_ = faulty.consensus.TransferLeadership(t.Context())
			return false
		}
		remainingTimeouts.Store(5)
		err := faulty.compareWithLeader(t.Context())
		if err != nil {
			require.ErrorIs(t, err, ErrDiverged)
		}
		return err != nil
	})
}

func TestNodeThatHasMissedARoleChangeComparesNoLogs(t *testing.T) {
	t.Parallel()
	servedRealm := testRealmName
	realm := startNodes(t, 1, func(config *Config) {
		config.Realm, config.Roles = servedRealm, Roles{Primary: testRealmName, Standby: "standby", Initial: testRealmName}
	})
	node := realm.nodes[0]
	earlier := node.Store
	command := earlier.machine.View().EncodeRoleChange(machine.RoleChange{Realm: "standby", IncarnationID: "demotion", IsDemotion: true})
	waitUntil(t, "the role change ends the store", func() bool {
		_ = earlier.commit(t.Context(), command)
		return earlier.lifetime.Err() != nil
	})
	require.ErrorIs(t, node.shutDown(), ErrRoleChanged)
	servedRealm = "standby"
	node.start()

	var response probeResponse
	waitUntil(t, "the node is confirmed", func() bool {
		response, _ = node.probePeer(t.Context(), realm.members[0], probeRequest{logName: machine.MergeLogName, position: 1}, probeTimeout)
		return response.isConfirmed
	})
	require.True(t, node.isComparable(response))
	require.False(t, earlier.isComparable(response))
}
