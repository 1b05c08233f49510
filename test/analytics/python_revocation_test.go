//go:build analytics

package analytics

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth/certs"
)

const connectScript = `
import socket, sys
from realmlog import Credentials
host, port = sys.argv[2].split(":")
Credentials(ca=sys.argv[1]).create_tls_context().wrap_socket(socket.create_connection((host, int(port))), server_hostname=host).close()
`

func TestPythonClientAcceptsAnEnrolledNodeUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	for _, revoked := range []string{"site-1/site-1-node-1", "site-1", "hq/issuer-hq-1", "serial"} {
		directory := t.TempDir()
		issuer, err := certs.CreateIssuer(directory)
		require.NoError(t, err)
		// A revocation covers no later certificate.
		require.NoError(t, issuer.RevokeUntil(time.Now().Add(-time.Hour), nil, "site-1/site-1-node-1", "site-1", "hq/issuer-hq-1"))
		key, err := certs.GenerateKey()
		require.NoError(t, err)
		chain, err := issuer.Delegate(certs.Delegation{Realm: "hq", Time: time.Now()}, "hq-1", key.Public())
		require.NoError(t, err)
		leaf := certs.Leaf{Subject: certs.Subject{Realm: "site-1", Kind: certs.KindNode, Name: "site-1-node-1"}, Hosts: []string{"127.0.0.1"}, IssueTime: time.Now()}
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
		connect := func() string {
			command := exec.CommandContext(t.Context(), findPython(), "-B", "-c", connectScript, filepath.Join(directory, certs.CAFileName), node.Listener.Addr().String())
			command.Env = append(os.Environ(), "PYTHONPATH=../../python")
			output, err := command.CombinedOutput()
			require.Equal(t, err == nil, len(output) == 0, "%v: %s", err, output)
			return string(output)
		}
		require.Empty(t, connect())

		if revoked == "serial" {
			record, err := certs.NewSerialRecord(leaf.Subject, chain[0].SerialNumber.Text(16))
			require.NoError(t, err)
			require.NoError(t, issuer.Revoke([]certs.Record{record}))
		} else {
			require.NoError(t, issuer.Revoke(nil, revoked))
		}
		require.Contains(t, connect(), "the certificate of the node is revoked", revoked)
	}
}
