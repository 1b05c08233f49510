package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// minRenewalCheckInterval ends the checks of a certificate that is about to expire.
const minRenewalCheckInterval = 100 * time.Millisecond

// maxRenewalCheckInterval bounds how long a connection keeps the certificate of a CA that is being replaced.
const maxRenewalCheckInterval = 5 * time.Second

// newRenewingCredentials is credentials.NewTLS. A node refuses the calls of a connection once its certificate has expired, so each
// connection calls config.GetClientCertificate whenever half of the remaining validity has passed, and closes if the result lasts longer
// or has another issuer.
func newRenewingCredentials(config *tls.Config) credentials.TransportCredentials {
	if config.GetClientCertificate == nil && config.GetConfigForClient == nil {
		return credentials.NewTLS(config)
	}
	return renewingCredentials{TransportCredentials: credentials.NewTLS(config), config: config}
}

// canRenewCertificate accepts a nil config.
func canRenewCertificate(config *tls.Config) bool {
	return config != nil && config.GetClientCertificate != nil
}

type renewingCredentials struct {
	credentials.TransportCredentials
	config *tls.Config
}

// Clone implements credentials.TransportCredentials.
func (c renewingCredentials) Clone() credentials.TransportCredentials {
	return newRenewingCredentials(c.config)
}

// ClientHandshake implements credentials.TransportCredentials.
func (c renewingCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn := &renewingConn{getCertificate: c.config.GetClientCertificate}
	config := reloadRoots(c.config)
	if conn.getCertificate != nil {
		config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := conn.getCertificate(request)
			conn.request, conn.leaf = request, findLeaf(pair, err)
			return pair, err
		}
	}
	secured, info, err := credentials.NewTLS(config).ClientHandshake(ctx, authority, socket)
	if err != nil {
		return nil, nil, err
	}
	if conn.Conn = closeWhenRevoked(secured, config, info); conn.getCertificate == nil {
		return conn.Conn, info, nil
	}
	conn.scheduleCheck()
	tlsInfo, _ := info.(credentials.TLSInfo)
	return conn, renewingAuthInfo{tlsInfo, conn}, nil
}

// renewingAuthInfo leads from a call to its connection.
type renewingAuthInfo struct {
	credentials.TLSInfo
	conn *renewingConn
}

// convertRefusal makes err transient, and closes the connection to remote, if the node has refused a certificate that the client has since replaced.
func convertRefusal(remote *peer.Peer, err error) error {
	info, isRenewing := remote.AuthInfo.(renewingAuthInfo)
	if !isRenewing || status.Code(err) != codes.Unauthenticated {
		return err
	}
	if leaf := findLeaf(info.conn.getCertificate(info.conn.request)); leaf.Raw == nil || leaf.Equal(&info.conn.leaf) {
		return err
	}
	_ = info.conn.Close()
	return protoconv.ToStatusError(api.Errorf(api.CodeUnavailable, "the connection had the client's previous certificate: %s", status.Convert(err).Message()))
}

func interceptUnaryRefusal(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	var remote peer.Peer
	err := invoke(ctx, method, request, reply, connection, append(slices.Clip(options), grpc.Peer(&remote))...)
	return convertRefusal(&remote, err)
}

func interceptStreamRefusal(
	ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, description, connection, method, options...)
	if err != nil {
		return nil, err
	}
	return renewingStream{stream}, nil
}

type renewingStream struct{ grpc.ClientStream }

// RecvMsg implements grpc.ClientStream.
func (s renewingStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if err == nil {
		return nil
	}
	if remote, found := peer.FromContext(s.Context()); found {
		return convertRefusal(remote, err)
	}
	return err
}

// findLeaf returns the zero value without a parsed certificate.
func findLeaf(pair *tls.Certificate, err error) x509.Certificate {
	if err != nil || pair == nil || pair.Leaf == nil {
		return x509.Certificate{}
	}
	return *pair.Leaf
}

type renewingConn struct {
	net.Conn
	getCertificate func(*tls.CertificateRequestInfo) (*tls.Certificate, error)
	// request and leaf are those of the handshake.
	request *tls.CertificateRequestInfo
	leaf    x509.Certificate

	mutex    sync.Mutex
	timer    *time.Timer
	isClosed bool
}

func (c *renewingConn) scheduleCheck() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delay := min(time.Until(c.leaf.NotAfter)/2, maxRenewalCheckInterval); delay >= minRenewalCheckInterval && !c.isClosed {
		c.timer = time.AfterFunc(delay, c.closeIfRenewed)
	}
}

func (c *renewingConn) closeIfRenewed() {
	leaf := findLeaf(c.getCertificate(c.request))
	hasOtherIssuer := leaf.NotAfter.After(time.Now()) && !bytes.Equal(leaf.AuthorityKeyId, c.leaf.AuthorityKeyId)
	if hasOtherIssuer || leaf.NotAfter.After(c.leaf.NotAfter) {
		_ = c.Close()
	} else {
		c.scheduleCheck()
	}
}

// Close implements net.Conn.
func (c *renewingConn) Close() error {
	c.mutex.Lock()
	if c.isClosed = true; c.timer != nil {
		c.timer.Stop()
	}
	c.mutex.Unlock()
	return c.Conn.Close()
}
