package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"time"

	"github.com/kolvana/realmlog/internal/transport"
)

// ClientPortTLS returns the TLS configuration of the HTTP and gRPC ports, or nil
// without TLS. A client certificate is optional, and Authenticate verifies it.
func (a *Authority) ClientPortTLS() *tls.Config {
	if a.config.TLS == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		ClientAuth: tls.RequestClientCert,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &a.current.Load().keyPair, nil
		},
	}
}

// HasHostName reports whether the node's current certificate is valid for the DNS name.
func (a *Authority) HasHostName(name string) bool {
	return a.config.TLS != nil && a.current.Load().keyPair.Leaf.VerifyHostname(name) == nil
}

// CertificateExpiry returns when the node's certificate expires, or the zero time without TLS.
func (a *Authority) CertificateExpiry() time.Time {
	if a.config.TLS == nil {
		return time.Time{}
	}
	return a.current.Load().keyPair.Leaf.NotAfter
}

// CheckKeyPair returns the expiry of the certificate in config, or why a node could not use it with the roots and revocations in effect.
func (a *Authority) CheckKeyPair(config Config) (time.Time, error) {
	current := a.current.Load()
	probe := &snapshot{roots: current.roots, revocations: current.revocations, fleet: current.fleet}
	if err := probe.loadKeyPair(config); err != nil {
		return time.Time{}, err
	}
	return probe.keyPair.Leaf.NotAfter, nil
}

// NodeSecurity returns mutual TLS for connections between nodes, or nil without TLS.
func (a *Authority) NodeSecurity() transport.Security {
	return a.NodeSecurityWith(AnonymousProtocol{}, nil)
}

// KeyChecker decides about the nodes whose valid certificate proves too little. Its methods take a path to a root.
type KeyChecker interface {
	// NeedsKeyCheck must not block.
	NeedsKeyCheck(path []*x509.Certificate) bool
	CheckKey(ctx context.Context, path []*x509.Certificate) error
}

type nodeSecurity struct {
	authority *Authority
	anonymous AnonymousProtocol
	keys      KeyChecker
}

func (s nodeSecurity) SecureClient(ctx context.Context, socket net.Conn) (net.Conn, transport.Identity, error) {
	return s.runHandshake(ctx, socket, tls.Client)
}

func (s nodeSecurity) SecureServer(ctx context.Context, socket net.Conn) (net.Conn, transport.Identity, error) {
	return s.runHandshake(ctx, socket, tls.Server)
}

func (s nodeSecurity) runHandshake(
	ctx context.Context, socket net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn,
) (_ net.Conn, identity transport.Identity, err error) {
	current := s.authority.current.Load()
	conn := wrap(socket, &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{current.keyPair},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// VerifyConnection replaces the host name check: a node is identified by
		// its realm and name, because NAT changes its address.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			identity, err = current.verifyNode(state.PeerCertificates)
			return err
		},
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return s.anonymous.selectConfig(current, hello), nil
		},
	})
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, transport.Identity{}, err
	}
	if conn.ConnectionState().NegotiatedProtocol != "" {
		s.anonymous.Serve(ctx, conn)
		return nil, transport.Identity{}, transport.ErrOtherProtocol
	}
	chain := conn.ConnectionState().PeerCertificates
	needsKeyCheck, err := s.checkKey(ctx, current, chain)
	if err != nil {
		return nil, transport.Identity{}, err
	}
	release := s.authority.trackSession(current, &session{
		isValid: func(loaded *snapshot) bool {
			_, err := loaded.verifyNode(chain)
			return err == nil && !needsKeyCheck()
		},
		end: func() { _ = socket.Close() },
	})
	return &nodeConn{Conn: conn, release: release}, identity, nil
}

// checkKey returns a function that reports whether a check has become necessary since. The next connection then gets it.
func (s nodeSecurity) checkKey(ctx context.Context, current *snapshot, chain []*x509.Certificate) (needsKeyCheck func() bool, _ error) {
	verified, err := current.verifyAgainstFiles(chain)
	switch {
	case err != nil || s.keys == nil:
		return func() bool { return false }, err
	case s.keys.NeedsKeyCheck(verified.path):
		return func() bool { return false }, s.keys.CheckKey(ctx, verified.path)
	}
	return func() bool { return s.keys.NeedsKeyCheck(verified.path) }, nil
}

type nodeConn struct {
	*tls.Conn
	release func()
}

// Close skips the TLS close alert, whose write blocks for seconds on a silent link.
func (c *nodeConn) Close() error {
	c.release()
	return c.NetConn().Close()
}
