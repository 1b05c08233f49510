package enrollment_test

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

const sharedHost = "10.0.1.1"

func (h *headquarters) enrollAtSharedHost(realm string) []*x509.Certificate {
	chain, err := certs.ParseCertificates(h.enroll(h.invite(api.InviteRequest{Realm: realm, Nodes: 1}), sharedHost).Chain)
	require.NoError(h.t, err)
	return chain
}

// isTrustedNode makes the checks of crypto/tls for a node at sharedHost.
func isTrustedNode(config *tls.Config, chain []*x509.Certificate) bool {
	_, err := chain[0].Verify(x509.VerifyOptions{DNSName: sharedHost, Roots: config.RootCAs, Intermediates: certs.Roots(chain[1:]).NewPool()})
	return err == nil && (config.VerifyConnection == nil || config.VerifyConnection(tls.ConnectionState{PeerCertificates: chain}) == nil)
}

func TestKnownIssueClientWithOnlyATokenRefusesANodeOfAnotherSiteAtTheSameAddress(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", t.TempDir())
	h := newHeadquarters(t)
	config, err := client.LoadTLS(client.TLSFiles{CA: filepath.Join(h.directory, certs.CAFileName)})
	require.NoError(t, err)
	require.True(t, isTrustedNode(config, h.enrollAtSharedHost("site-1")))
	knownissue.ExpectFailure(t, !isTrustedNode(config, h.enrollAtSharedHost("site-2")), "a client without a certificate or NodeRealm checks the address of a node, but not its realm")
}

func TestKnownIssueClientWithoutTheRevocationListRefusesARevokedNode(t *testing.T) {
	h := newHeadquarters(t)
	config, chain := &tls.Config{RootCAs: h.issuer.Roots().NewPool()}, h.enrollAtSharedHost("site-1")
	require.True(t, isTrustedNode(config, chain))
	require.NoError(t, h.revoke("site-1/site-1-node-1"))
	knownissue.ExpectFailure(t, !isTrustedNode(config, chain), "a third-party client that has only ca.crt accepts a revoked node")
}
