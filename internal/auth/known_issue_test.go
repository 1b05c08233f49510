package auth

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueNodeWithoutASavedListRefusesARevokedCertificate(t *testing.T) {
	f := newFixture(t)
	stolen, path := f.issueCredentials("site", certs.KindNode, "stolen", time.Hour), filepath.Join(f.directory, certs.RevocationsFileName)
	olderList, err := os.ReadFile(path)
	require.NoError(t, err)
	f.revokeName("stolen")
	require.NoError(t, os.WriteFile(path, olderList, 0o600))
	_, err = f.openNode("site", "replacement", "").current.Load().verifyCertificate(stolen.TLS.PeerCertificates[0])
	knownissue.ExpectFailure(t, err != nil, "a process without a saved revocation list accepts an older one at its start")
}
