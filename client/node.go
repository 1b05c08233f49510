package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/base/socket"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// receiveWindowBytes bounds the pages that a node sends ahead of one subscriber.
// It covers 50 Mbit/s at a round trip of 600 ms.
const receiveWindowBytes = 4 << 20

// idleConnectionTimeout closes the connections that only a survey has used. WatchRoute keeps the one in use open.
const idleConnectionTimeout = 2 * time.Second

var clockOrigin = time.Now()

// readClock returns the monotonic time.
func readClock() time.Duration { return time.Since(clockOrigin) }

// node is the connection to one address.
type node struct {
	address    string
	dialer     dialer
	connection *grpc.ClientConn
	// lastReceipt is the readClock of the last received byte, or of the first call after a time without any.
	lastReceipt atomic.Int64
	// hasUnansweredCall is true if a call has started since the last received byte.
	hasUnansweredCall atomic.Bool
	// name is the string in the last answer.
	name atomic.Value
	// mayBeHTTP is true for a configured endpoint that has never answered gRPC.
	mayBeHTTP atomic.Bool
	// isReady is from the last answer, as is isImpaired, which is true for a ready follower that refuses some calls, as with a full disk.
	isReady, isImpaired atomic.Bool
}

func newNode(address string, dialer dialer, isEndpoint bool) (*node, error) {
	n := &node{address: address, dialer: dialer}
	n.mayBeHTTP.Store(isEndpoint)
	var err error
	n.connection, err = n.newConnection(newRenewingCredentials)
	return n, err
}

// newConnection returns a connection that dials at its first call. With TLS, it uses the result of newCredentials.
func (n *node) newConnection(newCredentials func(*tls.Config) credentials.TransportCredentials) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+n.address, append(n.dialer.buildSecurityOptions(newCredentials),
		grpc.WithContextDialer(n.dial),
		grpc.WithPerRPCCredentials(n.dialer.realm),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(protoconv.Codec{}), grpc.MaxCallRecvMsgSize(protoconv.MaxResponseBytes)),
		grpc.WithStaticStreamWindowSize(receiveWindowBytes),
		grpc.WithStaticConnWindowSize(receiveWindowBytes),
		experimental.WithBufferPool(protoconv.BufferPool{}),
		grpc.WithReadBufferSize(128<<10),
		grpc.WithWriteBufferSize(64<<10),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(idleConnectionTimeout),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: surveyTimeout,
		}),
	)...)
}

func (n *node) dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := socket.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return observedConn{connection, n}, nil
}

func (n *node) loadName() string {
	name, _ := n.name.Load().(string)
	return name
}

// measureIdleTime returns the time since the node last sent anything. A node
// whose answers queue behind a large transfer on a slow link is not silent.
func (n *node) measureIdleTime() time.Duration {
	return readClock() - time.Duration(n.lastReceipt.Load())
}

func (n *node) probe(ctx context.Context) answer {
	reply, err := pb.NewStoreClient(n.connection).GetStatus(ctx, &pb.StatusRequest{Brief: true})
	if err == nil {
		return n.recordStatus(reply)
	}
	if n.mayBeHTTP.Load() {
		status, httpError := n.dialer.fetchHTTPStatus(ctx, n.address)
		if httpError == nil {
			return answer{node: n, status: status, isHTTP: true}
		}
		if api.CodeOf(httpError) != api.CodeInternal {
			err = protoconv.ToStatusError(httpError)
		}
	}
	return answer{node: n, err: err}
}

// recordStatus converts a status that the node has sent over gRPC.
func (n *node) recordStatus(message *pb.Status) answer {
	result := answer{node: n, status: protoconv.FromMessage[api.Status](message)}
	n.mayBeHTTP.Store(false)
	n.isReady.Store(result.isReady())
	n.isImpaired.Store(result.isReady() && !result.isUsable())
	return result
}

// observedConn records when its node last sent bytes.
type observedConn struct {
	net.Conn
	node *node
}

func (c observedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.node.lastReceipt.Store(int64(readClock()))
		c.node.hasUnansweredCall.Store(false)
	}
	return byteCount, err
}
