package security_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/test/harness"
)

func TestCommandsLearnOfARevokedNodeFromItsPeer(t *testing.T) {
	t.Parallel()
	f := fixture{harness.Start(t, harness.Options{TLS: true, Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 1}}), t}
	admin := f.Certificates().AdminLogin()
	// The empty text stands for a success.
	waitForResult := func(name, expected string) {
		harness.WaitUntil(t, func(context.Context) error {
			result := harness.RunCommand(t, "status", "--no-discovery", "--endpoint", f.Node(name).GRPCAddress, "--ca", admin.CA, "--token-file", admin.TokenFile)
			require.True(t, expected == "" || result.ExitCode != 0, "the command has sent its token to %s", name)
			if expected == "" && result.ExitCode != 0 || !strings.Contains(result.Stderr, expected) {
				return errors.New(result.Stderr)
			}
			return nil
		})
	}
	waitForResult("site-01-3", "")
	// The directory has no CA, so revoked.crl stays as it is.
	f.sendCommand("hq", "cert", "revoke", "site-01/site-01-3", "--yes", "--dir", t.TempDir())
	f.waitForRevocations("site-01-1", 1)
	waitForResult("site-01-1", "")
	waitForResult("site-01-3", "is revoked")
}

func TestRevocationListCoversBothCertificatesOfADataCentreNodeAndNoLaterIntermediate(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	issuer, err := certs.CreateIssuer(directory)
	require.NoError(t, err)
	for _, realm := range []string{"hq", "standby", "site-1"} {
		_, err := issuer.Issue(certs.Subject{Realm: realm, Kind: certs.KindNode, Name: "first"}, nil, certs.DefaultValidity)
		require.NoError(t, err)
	}
	key, err := certs.GenerateKey()
	require.NoError(t, err)
	delegate := func() *certs.Intermediate {
		chain, err := issuer.Delegate(certs.Delegation{Realm: "hq", Time: time.Now()}, "first", key.Public())
		require.NoError(t, err)
		return &certs.Intermediate{Chain: chain, Key: key}
	}
	stolen := delegate()
	runCommand(t, "cert", "revoke", "hq/first", "--yes", "--dir", directory)
	current := delegate()
	runCommand(t, "cert", "revoke", "hq/issuer-first", "--yes", "--dir", directory)
	records, err := issuer.List()
	require.NoError(t, err)
	require.Len(t, records, 5)
	for _, record := range records {
		require.Equal(t, record.Realm != "site-1" && record.Serial != current.Chain[0].SerialNumber.Text(16), record.Revoked, record)
	}

	leaf := certs.Leaf{Subject: certs.Subject{Realm: "site-2", Kind: certs.KindNode, Name: "site-2-node-1"}, IssueTime: time.Now()}
	verifyEnrolled := func(intermediate *certs.Intermediate) error {
		chain, err := intermediate.Sign(leaf, key.Public(), time.Now().Add(time.Hour))
		require.NoError(t, err)
		list, err := certs.ReadRevocations(filepath.Join(directory, certs.RevocationsFileName), issuer.Roots()...)
		require.NoError(t, err)
		return extractError(issuer.Roots().Verify(chain, list.CheckCertificate))
	}
	require.ErrorIs(t, verifyEnrolled(stolen), certs.ErrRevoked)
	require.NoError(t, verifyEnrolled(current))
	runCommand(t, "cert", "revoke", "site-2/site-2-node-1", "--yes", "--dir", directory)
	require.ErrorIs(t, verifyEnrolled(current), certs.ErrRevoked)
}

func TestRevocationCoversACertificateFromAClockThatIsAheadOfHeadquarters(t *testing.T) {
	f := startFleet(t, harness.Options{})
	// The nodes do not read the list of this copy.
	directory := filepath.Join(t.TempDir(), "ca")
	require.NoError(t, os.CopyFS(directory, os.DirFS(string(f.Certificates()))))
	issuer, err := certs.OpenIssuer(directory)
	require.NoError(t, err)
	// A certificate is issued after the last revocation of its name.
	require.NoError(t, issuer.RevokeUntil(time.Now().Add(24*time.Hour), nil, "hq/job"))
	files, err := issuer.Issue(certs.Subject{Realm: "hq", Kind: certs.KindClient, Name: "job"}, nil, certs.DefaultValidity)
	require.NoError(t, err)
	credentials := f.loadCredentials(login.Identity{Certificate: files.Certificate})
	f.waitForLogin("", credentials, "hq-1")

	f.sendCommand("hq", "cert", "revoke", "hq/job", "--yes", "--dir", directory)
	require.Equal(t, api.CodeUnauthenticated, api.CodeOf(f.fetchStatusAs(credentials, "hq-1")))
}
