package client

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
)

func TestRedirectFindsTheLeaderAtAnEndpointThatHasNotAnsweredYet(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterStoreServer(server, leaderServer{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	// The endpoint is a proxy, so it differs from the address that the leader advertises.
	nodes, err := newNodeSet(Config{Endpoints: []string{listener.Addr().String()}, DisableDiscovery: true})
	require.NoError(t, err)
	defer nodes.close()
	leader, err := nodes.getNode(listener.Addr().String())
	require.NoError(t, err)
	r, current := &router{nodes: nodes, ctx: t.Context()}, newSession(t.Context(), &node{})
	r.session.Store(current)
	source := api.Status{Realm: "site", Leader: "leader", Members: []api.Member{{Name: "leader", GRPCAddress: "127.0.0.1:1"}}}
	// A probe can time out on a busy host.
	for attempt := 0; attempt < 100 && r.session.Load() == current; attempt++ {
		(&monitor{router: r, session: current}).followRedirect(source, "leader")
	}
	require.Same(t, leader, r.session.Load().node)
}
