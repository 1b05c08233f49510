package client

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/socket"
	"github.com/kolvana/realmlog/internal/wire"
)

// receiveWindowBytes bounds the pages that a node sends ahead of one subscriber.
// It covers 50 Mbit/s at a round trip of 600 ms.
const receiveWindowBytes = 4 << 20

// node is the connection to one address.
type node struct {
	address    string
	dialer     dialer
	connection *grpc.ClientConn
	createdAt  time.Time
	// lastReceipt is the time of the last received byte, as a duration since createdAt.
	lastReceipt atomic.Int64
	// mayBeHTTP is true for a configured endpoint that has never answered gRPC.
	mayBeHTTP atomic.Bool
	// isReady is from the last answer.
	isReady atomic.Bool
}

func newNode(address string, dialer dialer, isEndpoint bool) (*node, error) {
	n := &node{address: address, dialer: dialer, createdAt: time.Now()}
	n.mayBeHTTP.Store(isEndpoint)
	var err error
	n.connection, err = grpc.NewClient("passthrough:///"+address, append(dialer.buildSecurityOptions(),
		grpc.WithContextDialer(n.dial),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(wire.Codec{}), grpc.MaxCallRecvMsgSize(wire.MaxResponseBytes)),
		grpc.WithStaticStreamWindowSize(receiveWindowBytes),
		grpc.WithStaticConnWindowSize(receiveWindowBytes),
		experimental.WithBufferPool(wire.BufferPool{}),
		grpc.WithReadBufferSize(128<<10),
		grpc.WithWriteBufferSize(maxBatchBytes),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(30*time.Second),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 10 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: surveyTimeout,
		}),
	)...)
	return n, err
}

func (n *node) dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := socket.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return observedConn{connection, n}, nil
}

// measureSilence returns the time since the node last sent anything. A node
// whose answers queue behind a large transfer on a slow link is not silent.
func (n *node) measureSilence() time.Duration {
	return time.Since(n.createdAt) - time.Duration(n.lastReceipt.Load())
}

func (n *node) probe(ctx context.Context) answer {
	reply, err := pb.NewStoreClient(n.connection).GetStatus(ctx, &pb.StatusRequest{Brief: true})
	if err == nil {
		result := answer{node: n, status: wire.FromMessage[api.Status](reply)}
		n.mayBeHTTP.Store(false)
		n.isReady.Store(result.isReady())
		return result
	}
	if n.mayBeHTTP.Load() {
		status, httpError := n.dialer.fetchHTTPStatus(ctx, n.address)
		if httpError == nil {
			return answer{node: n, status: status, isHTTP: true}
		}
		if api.CodeOf(httpError) != api.CodeInternal {
			err = wire.ToStatusError(httpError)
		}
	}
	return answer{node: n, err: err}
}

// observedConn records when its node last sent bytes.
type observedConn struct {
	net.Conn
	node *node
}

func (c observedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.node.lastReceipt.Store(int64(time.Since(c.node.createdAt)))
	}
	return byteCount, err
}
