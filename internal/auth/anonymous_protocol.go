package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/transport"
)

// AnonymousProtocol is a protocol that shares a port with the connections between nodes, but needs no node certificate.
type AnonymousProtocol struct {
	// Name selects it in the TLS handshake (ALPN).
	Name string
	// Serve must authenticate its client. It runs within the deadline and the concurrency limit of a handshake.
	Serve func(ctx context.Context, conn *tls.Conn)
}

// NodeSecurityWith is NodeSecurity for a port that also serves protocol. The parameter keys may be nil.
func (a *Authority) NodeSecurityWith(protocol AnonymousProtocol, keys KeyChecker) transport.Security {
	if a.config.TLS == nil {
		return nil
	}
	return nodeSecurity{authority: a, anonymous: protocol, keys: keys}
}

// selectConfig returns nil unless the client asks for p. It appends the roots to the node's chain, because
// the client may have only their fingerprints.
func (p AnonymousProtocol) selectConfig(current *snapshot, hello *tls.ClientHelloInfo) *tls.Config {
	if p.Serve == nil || !slices.Contains(hello.SupportedProtos, p.Name) {
		return nil
	}
	keyPair := current.keyPair
	keyPair.Certificate = slices.Clone(keyPair.Certificate)
	for _, root := range current.roots {
		keyPair.Certificate = append(keyPair.Certificate, root.Raw)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{p.Name}, Certificates: []tls.Certificate{keyPair},
		ClientAuth: tls.RequestClientCert, SessionTicketsDisabled: true,
	}
}

// Trust returns the roots and the revocation lists in effect.
func (a *Authority) Trust() (certs.Roots, certs.Revocations) {
	current := a.current.Load()
	return current.roots, current.revocations
}

// VerifyChain checks the signatures, expiry and revocation of a node's or client's certificate, and returns its path to a root.
func (a *Authority) VerifyChain(chain []*x509.Certificate) ([]*x509.Certificate, error) {
	if len(chain) == 0 {
		return nil, errors.New("no certificate was presented")
	}
	current := a.current.Load()
	if _, err := current.verifyCertificate(chain); err != nil {
		return nil, err
	}
	verified, err := current.verifyAgainstFiles(chain)
	if err != nil {
		return nil, err
	}
	return verified.path, nil
}
