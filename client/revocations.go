package client

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/published"
	"github.com/kolvana/realmlog/internal/base/notify"
)

// revocationCheckInterval spaces a connection's requests for revocations, and the checks of its node's certificate.
const revocationCheckInterval = 5 * time.Second

var unsavedRevocationsWarning sync.Once

// revocationFetcher adds a request for the revocations of headquarters to some unary calls of one connection.
type revocationFetcher struct {
	// nextRequest is a readClock.
	nextRequest atomic.Int64
	digest      atomic.Value
}

func (f *revocationFetcher) interceptUnary(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if int64(readClock()) < f.nextRequest.Load() {
		return invoke(ctx, method, request, reply, connection, options...)
	}
	var remote peer.Peer
	var trailers metadata.MD
	digest, _ := f.digest.Load().(string)
	ctx = metadata.AppendToOutgoingContext(ctx, published.DigestKey, digest)
	err := invoke(ctx, method, request, reply, connection, append(slices.Clip(options), grpc.Peer(&remote), grpc.Trailer(&trailers))...)
	if err == nil {
		f.nextRequest.Store(int64(readClock() + revocationCheckInterval))
	}
	if state, values := findTLSState(remote.AuthInfo), trailers.Get(published.BatchKey); len(values) > 0 && len(state.VerifiedChains) > 0 {
		batch := published.NewBatch([]byte(values[0]))
		f.digest.Store(batch.Digest)
		// During a rotation, the node and the signer can have different roots.
		for _, path := range state.VerifiedChains {
			if err := published.Save(batch, state.PeerCertificates, path[len(path)-1]); err != nil {
				unsavedRevocationsWarning.Do(func() {
					slog.Warn("the revocations of headquarters are in effect, but were not saved; set XDG_STATE_HOME to a writable directory", "error", err)
				})
			}
		}
	}
	return err
}

func findTLSState(info credentials.AuthInfo) tls.ConnectionState {
	if renewing, isRenewing := info.(renewingAuthInfo); isRenewing {
		return renewing.State
	}
	plain, _ := info.(credentials.TLSInfo)
	return plain.State
}

// verifiedConn closes itself once the certificate of its node is revoked.
type verifiedConn struct {
	net.Conn
	stopChecks context.CancelFunc
}

// closeWhenRevoked returns conn unless config checks revocations.
func closeWhenRevoked(conn net.Conn, config *tls.Config, info credentials.AuthInfo) net.Conn {
	if config.VerifyConnection == nil {
		return conn
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for notify.Sleep(ctx, revocationCheckInterval) == nil {
			if errors.Is(config.VerifyConnection(findTLSState(info)), certs.ErrRevoked) {
				_ = conn.Close()
				return
			}
		}
	}()
	return verifiedConn{conn, cancel}
}

// Close implements net.Conn.
func (c verifiedConn) Close() error {
	c.stopChecks()
	return c.Conn.Close()
}
