//go:build analytics

package analytics

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/fleet"
)

const connectScript = `
import socket, sys
from realmlog import Credentials
host, port = sys.argv[1].split(":")
Credentials.from_environment().create_tls_context().wrap_socket(socket.create_connection((host, int(port))), server_hostname=host).close()
`

func TestPythonClientAcceptsAnEnrolledNodeUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	for _, revoked := range []string{"site-1/site-1-node-1", "site-1", "hq/issuer-hq-1", "serial"} {
		directory := t.TempDir()
		issuer, err := certs.CreateIssuer(directory)
		require.NoError(t, err)
		// A revocation covers no later certificate.
		require.NoError(t, issuer.RevokeUntil(time.Now().Add(-time.Hour), nil, "site-1/site-1-node-1", "site-1", "hq/issuer-hq-1"))
		address, certificate := startEnrolledNode(t, issuer, "site-1")
		connect := func() string { return connectFromPython(t, directory, address) }
		require.Empty(t, connect())

		if revoked == "serial" {
			record, err := certs.NewSerialRecord(certs.Subject{Realm: "site-1"}, certificate.SerialNumber.Text(16))
			require.NoError(t, err)
			require.NoError(t, issuer.Revoke([]certs.Record{record}))
		} else {
			require.NoError(t, issuer.Revoke(nil, revoked))
		}
		require.Contains(t, connect(), "the certificate of the node is revoked", revoked)
	}
}

// startEnrolledNode returns the address and the certificate of a TLS server.
func startEnrolledNode(t *testing.T, issuer *certs.Issuer, realm string) (string, *x509.Certificate) {
	key, err := certs.GenerateKey()
	require.NoError(t, err)
	chain, err := issuer.Delegate(certs.Delegation{Realm: "hq", Time: time.Now()}, "hq-1", key.Public())
	require.NoError(t, err)
	leaf := certs.Leaf{Subject: certs.Subject{Realm: realm, Kind: certs.KindNode, Name: realm + "-node-1"}, Hosts: []string{"127.0.0.1"}, IssueTime: time.Now()}
	chain, err = (&certs.Intermediate{Chain: chain, Key: key}).Sign(leaf, key.Public(), time.Now().Add(24*time.Hour))
	require.NoError(t, err)
	pair := tls.Certificate{PrivateKey: key}
	for _, certificate := range chain {
		pair.Certificate = append(pair.Certificate, certificate.Raw)
	}
	node := httptest.NewUnstartedServer(http.NotFoundHandler())
	node.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	node.StartTLS()
	t.Cleanup(node.Close)
	return node.Listener.Addr().String(), chain[0]
}

// connectFromPython returns the error output, which is empty after a success.
func connectFromPython(t *testing.T, caDirectory, address string, environment ...string) string {
	command := exec.CommandContext(t.Context(), findPython(), "-B", "-c", connectScript, address)
	command.Env = slices.Concat(fleet.ListInheritedEnvironment(), environment, []string{"PYTHONPATH=../../python", "REALMLOG_CA=" + filepath.Join(caDirectory, certs.CAFileName)})
	output, err := command.CombinedOutput()
	require.Equal(t, err == nil, len(output) == 0, "%v: %s", err, output)
	return string(output)
}

func TestPythonClientRefusesANodeOfAnotherSiteAtTheSameAddress(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	issuer, err := certs.CreateIssuer(directory)
	require.NoError(t, err)
	own, _ := startEnrolledNode(t, issuer, "site-1")
	other, _ := startEnrolledNode(t, issuer, "site-2")
	user, err := issuer.Issue(certs.Subject{Realm: "site-1", Kind: certs.KindClient, Name: "app"}, nil, certs.DefaultValidity)
	require.NoError(t, err)
	for _, variable := range []string{"REALMLOG_NODE_REALM=site-1", "REALMLOG_CERT=" + user.Certificate} {
		require.Empty(t, connectFromPython(t, directory, own, variable))
		require.Contains(t, connectFromPython(t, directory, other, variable), "the node belongs to realm 'site-2'")
	}
}
