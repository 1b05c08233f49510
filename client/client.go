// Package client is the Go client of realmlog.
//
// A Client talks to one realm. It discovers the realm's nodes from any one
// address, uses the leader unless that has too many clients, and retries on
// another node after a failure.
// Share one Client among goroutines: it coalesces their appends. Subscribe with
// api.SubscribeEvents and api.SubscribeStream, or with a Consumer.
//
// Errors contain an *api.Error; api.CodeOf returns its code.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// DefaultRetryTimeout is the default of Config.RetryTimeout.
const DefaultRetryTimeout = 10 * time.Second

// Config configures a Client.
type Config struct {
	// Endpoints are nodes of one realm, each as a gRPC or HTTP HOST:PORT or as a URL.
	Endpoints []string
	// Realm, if set, selects the endpoints that serve it at present. They may then include those of its standby.
	Realm string
	// DisableDiscovery restricts the client to the nodes in Endpoints.
	DisableDiscovery bool
	// TLS enables TLS. An https URL in Endpoints enables it with the system's roots.
	TLS *tls.Config
	// Token, or Username and Password, authenticate the client. They require TLS.
	Token    string
	Username string
	Password string
	// RetryTimeout is how long a call starts new attempts after its first
	// failure. 0 means DefaultRetryTimeout; a negative value disables retries.
	RetryTimeout time.Duration
}

// Client is a connection to a realm. It is safe for concurrent use.
type Client struct {
	router             *router
	retryTimeout       time.Duration
	overloadSlots      *semaphore.Weighted
	histories          seenHistories
	hedger, planHedger hedger
	unmirrored         unmirroredAppends
}

var (
	_ api.Store        = (*Client)(nil)
	_ api.PageStreamer = (*Client)(nil)
	_ api.Admin        = (*Client)(nil)
	_ api.Builds       = (*Client)(nil)
)

// New checks config and returns a Client that connects at its first call.
func New(config Config) (*Client, error) {
	nodes, err := newNodeSet(config)
	if err != nil {
		return nil, err
	}
	return &Client{router: startRouter(nodes, config.RetryTimeout >= 0), overloadSlots: semaphore.NewWeighted(maxOverloadRetries), retryTimeout: cmp.Or(config.RetryTimeout, DefaultRetryTimeout)}, nil
}

// Close ends the calls in progress and closes the connections.
func (c *Client) Close() error {
	c.router.stop()
	return nil
}

// Connect makes one attempt to reach a node. It is optional, and reports a wrong
// address sooner than a call that retries.
func (c *Client) Connect(ctx context.Context) error {
	_, err := c.router.acquireSession(ctx)
	return err
}

// Status returns the status of the node in use: the leader, unless it is unreachable or has too many clients.
func (c *Client) Status(ctx context.Context) (api.Status, error) {
	return c.ReadStatus(ctx, api.StatusRequest{})
}

// ReadStatus implements api.StatusReader.
func (c *Client) ReadStatus(ctx context.Context, request api.StatusRequest) (api.Status, error) {
	reply := &pb.Status{}
	err := c.invoke(ctx, readCall, pb.Store_GetStatus_FullMethodName, protoconv.ToMessage(request, &pb.StatusRequest{}), reply)
	return protoconv.FromMessage[api.Status](reply), err
}

// Init implements api.Admin.
func (c *Client) Init(ctx context.Context) error {
	return c.invoke(ctx, singleWrite, pb.Admin_Init_FullMethodName, &pb.InitRequest{}, &pb.AdminResponse{})
}

// Adopt implements api.Admin.
func (c *Client) Adopt(ctx context.Context) error {
	return c.invoke(ctx, singleWrite, pb.Admin_Adopt_FullMethodName, &pb.AdoptRequest{}, &pb.AdminResponse{})
}

// AddMember implements api.Admin.
func (c *Client) AddMember(ctx context.Context, member api.Member) error {
	return c.invoke(ctx, singleWrite, pb.Admin_AddMember_FullMethodName, protoconv.ToMessage(member, &pb.Member{}), &pb.AdminResponse{})
}

// RemoveMember implements api.Admin.
func (c *Client) RemoveMember(ctx context.Context, name string) error {
	return c.invoke(ctx, singleWrite, pb.Admin_RemoveMember_FullMethodName, &pb.RemoveMemberRequest{Name: name}, &pb.AdminResponse{})
}
