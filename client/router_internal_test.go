package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
)

type leaderServer struct{ pb.UnimplementedStoreServer }

func (leaderServer) GetStatus(context.Context, *pb.StatusRequest) (*pb.Status, error) {
	return protoconv.ToMessage(api.Status{Realm: "site", Node: "leader", Leader: "leader", State: api.StateLeader, Ready: true}, &pb.Status{}), nil
}

func TestBusyConnectionIsLeftOnlyForAnotherMember(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	pb.RegisterStoreServer(server, leaderServer{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	nodes, err := newNodeSet(Config{Endpoints: []string{listener.Addr().String()}})
	require.NoError(t, err)
	defer nodes.close()
	r := &router{nodes: nodes, ctx: t.Context()}
	for name, staysConnected := range map[string]bool{"leader": true, "follower": false} {
		// No survey has an answer on this connection, although bytes keep arriving.
		busy := &node{}
		busy.name.Store(name)
		busy.lastReceipt.Store(int64(readClock() + time.Hour))
		current := newSession(t.Context(), busy)
		r.session.Store(current)
		for r.selectNode(current); r.surveyError != nil; {
			r.selectNode(current)
		}
		require.Equal(t, staysConnected, r.session.Load() == current, name)
	}
}
