package compat_test

import (
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/gossip"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/test/harness"
)

func TestAnonymousDiscoveryRevealsOnlyTheDialedAddress(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, TLS: true})
	_, port, err := net.SplitHostPort(local.Realm("hq").Endpoints()[0])
	require.NoError(t, err)
	discover := func(identity login.Identity) []*gossip.MemberInfo {
		credentials, err := login.Load(login.Settings{CA: local.Certificates().AdminLogin().CA, Identity: identity})
		require.NoError(t, err)
		connection, err := credentials.DialGRPC(net.JoinHostPort("localhost", port))
		require.NoError(t, err)
		defer connection.Close()
		cluster, err := gossip.NewGossipClient(connection).Read(t.Context(), &shared.Empty{})
		require.NoError(t, err)
		return cluster.Members
	}
	for _, identity := range []login.Identity{{}, {Token: "unknown"}} {
		members := discover(identity)
		require.Len(t, members, 1)
		require.Equal(t, "localhost:"+port, fmt.Sprint(members[0].HttpEndPoint.Address, ":", members[0].HttpEndPoint.Port))
	}
	require.Len(t, discover(local.Certificates().AdminLogin().Identity), 3)
}

func TestNewClientsThatPreferFollowersAvoidDeadNodes(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 5}})
	followers := local.ListFollowers("hq")
	deadNames := []string{followers[0].Name, followers[1].Name}
	local.Kill(deadNames...)
	for _, name := range local.ListNodeNames("hq") {
		if !slices.Contains(deadNames, name) {
			local.WaitForStatus(name, func(status api.Status) bool {
				return !slices.ContainsFunc(status.Members, func(member api.Member) bool { return member.Reachable == slices.Contains(deadNames, member.Name) })
			})
		}
	}
	for range 20 {
		// Further attempts would hide that the first selected a dead node.
		config, err := kurrentdb.ParseConnectionString("kurrentdb://" + followers[2].GRPCAddress + "," + followers[3].GRPCAddress +
			"?tls=false&nodePreference=follower&maxDiscoverAttempts=1&gossipTimeout=120")
		require.NoError(t, err)
		config.Logger = kurrentdb.NoopLogging()
		client, err := kurrentdb.NewClient(config)
		require.NoError(t, err)
		connection{client, t, t.Context()}.appendEvents("door", newEvents("Opened")...)
		require.NoError(t, client.Close())
	}
}
