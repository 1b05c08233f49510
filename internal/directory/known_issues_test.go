package directory

import (
	"crypto/tls"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueClientRefusesANodeThatOnlyHeadquartersHasRevoked(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", t.TempDir())
	runFleetTest(t, func(f *testFleet) {
		hq, stolen := f.addNode("hq", "hq-1"), f.addNode("site-1", "a")
		config, err := client.LoadTLS(client.TLSFiles{CA: filepath.Join(f.certificateDirectory, certs.CAFileName)})
		require.NoError(f, err)
		handshake := tls.ConnectionState{PeerCertificates: f.readChain(stolen.files)}

		f.revokeName(hq, "site-1", "a")
		require.ErrorContains(f, f.checkNode(hq, stolen), "is revoked")
		knownissue.ExpectFailure(f, config.VerifyConnection(handshake) != nil, "a client learns of a stolen node only from revoked.crl")

		require.NoError(f, f.issuer.Revoke(nil, "site-1/a"))
		require.ErrorContains(f, config.VerifyConnection(handshake), "revoked")
	})
}
