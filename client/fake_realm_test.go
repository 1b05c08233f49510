package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/server/grpcapi"
	"github.com/kolvana/realmlog/internal/server/httpapi"
	"github.com/kolvana/realmlog/internal/server/service"
)

// appendScript answers an append that has reached node.
type appendScript func(node *fakeNode, appends []api.StreamAppend, done api.AppendCallback)

// fakeRealm is three gRPC servers, each behind a proxy, whose answers a test scripts.
type fakeRealm struct {
	name    string
	nodes   []*fakeNode
	members []api.Member
	// term also selects the leader: the node with index term modulo 3.
	term   atomic.Uint64
	script appendScript
	// termChanged is notified by advanceTerm.
	termChanged notify.Broadcaster
}

// advanceTerm returns the name of the new leader.
func (r *fakeRealm) advanceTerm() string {
	defer r.termChanged.Broadcast()
	return r.members[r.term.Add(1)%3].Name
}

type fakeNode struct {
	httpConnectionCount, statusCallCount atomic.Int64
	hasMirror, isUnready, isFull         atomic.Bool
	// stalledStatusCount is the count of further status calls that end only with their context.
	stalledStatusCount atomic.Int64

	service.Backend
	realm  *fakeRealm
	index  int
	link   *linkproxy.Link
	budget *budget.Budget
}

func startFakeRealm(t *testing.T, name string, script appendScript) *fakeRealm {
	realm := &fakeRealm{name: name, script: script}
	for index := range 3 {
		node := &fakeNode{realm: realm, index: index, link: linkproxy.New(), budget: budget.New(budget.DefaultCapacity)}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		address, err := node.link.AddRoute("", listener.Addr().String())
		require.NoError(t, err)
		server := grpcapi.NewServer(grpcapi.Config{Backend: node, Maintenance: fakeMaintenance{node: node}, StatusChanged: realm.termChanged.Changed})
		go func() { _ = server.Serve(node.budget.WrapListener(listener, 100)) }()
		t.Cleanup(server.Stop)
		// This runs first, because Stop waits for a handshake that the link has blocked.
		t.Cleanup(node.link.Close)
		httpServer := httptest.NewUnstartedServer(httpapi.NewHandler(httpapi.Config{Backend: node}))
		httpServer.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			node.httpConnectionCount.Add(1)
			return ctx
		}
		httpServer.Start()
		t.Cleanup(httpServer.Close)
		realm.nodes = append(realm.nodes, node)
		realm.members = append(realm.members, api.Member{Name: fmt.Sprint("node-", index), GRPCAddress: address, HTTPAddress: httpServer.Listener.Addr().String()})
	}
	return realm
}

func (n *fakeNode) ReadStatus(ctx context.Context, _ api.StatusRequest) (api.Status, error) {
	return n.BriefStatus(ctx)
}

func (n *fakeNode) BriefStatus(ctx context.Context) (api.Status, error) {
	if _, isCall := grpc.Method(ctx); isCall {
		n.statusCallCount.Add(1)
		if n.stalledStatusCount.Add(-1) >= 0 {
			<-ctx.Done()
			return api.Status{}, ctx.Err()
		}
	}
	term, members := n.realm.term.Load(), n.realm.members
	status := api.Status{Realm: n.realm.name, Node: members[n.index].Name, State: api.StateFollower, Leader: members[term%3].Name, Term: term, Ready: !n.isUnready.Load(), Members: members}
	if n.isFull.Load() {
		status.Detail = "the disk is full"
	}
	if status.Node == status.Leader {
		status.State = api.StateLeader
	}
	return status, nil
}

func (n *fakeNode) AppendAsync(_ context.Context, requests []event.AppendRequest, done event.OutcomeHandler) {
	for _, request := range requests {
		// Scripts keep parts of a request, whose memory the server reuses.
		appends, _ := event.DecodeAppends(event.EncodeAppends(nil, request.Appends), nil)
		n.realm.script(n, appends, done.BindTag(request.Tag))
	}
}

func openClient(t *testing.T, config client.Config) *client.Client {
	opened, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

// connectToLeader returns a client that knew only the last node and now uses the first.
func (r *fakeRealm) connectToLeader(t *testing.T) *client.Client {
	connection := openClient(t, client.Config{Endpoints: []string{r.members[2].GRPCAddress}, RetryTimeout: time.Hour})
	waitForNode(t, connection, "node-0")
	return connection
}

// connectToLeaderOnly returns a client that knows no other node, so a late probe cannot make it repeat a call elsewhere.
func (r *fakeRealm) connectToLeaderOnly(t *testing.T) *client.Client {
	connection := openClient(t, client.Config{Endpoints: []string{r.members[0].GRPCAddress}, DisableDiscovery: true, RetryTimeout: time.Hour})
	waitForNode(t, connection, "node-0")
	return connection
}

func waitForNode(t *testing.T, connection *client.Client, name string) {
	require.Eventually(t, func() bool {
		status, err := connection.Status(t.Context())
		return err == nil && status.Node == name
	}, time.Minute, 10*time.Millisecond)
}
