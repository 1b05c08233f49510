package security_test

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/transport"
)

// reusedName needs quotes in YAML.
const reusedName = "007"

// credentialFiles is a CA with the certificate of one node, and a users file.
type credentialFiles struct {
	t                    *testing.T
	directory, usersPath string
}

func newCredentialFiles(t *testing.T) credentialFiles {
	t.Parallel()
	directory := t.TempDir()
	runCommand(t, "cert", "ca", "--dir", directory)
	runCommand(t, "cert", "node", "hq-1", "--realm", "hq", "--host", "localhost", "--dir", directory)
	return credentialFiles{t, directory, directory + "/users.yaml"}
}

func (f credentialFiles) runUserCommand(verb string, flags ...string) {
	runCommand(f.t, append([]string{"user", verb, reusedName, "--file", f.usersPath}, flags...)...)
}

// overwriteUsers changes only the list of users, as an editor would.
func (f credentialFiles) overwriteUsers(users ...auth.User) {
	file, err := auth.ReadUsersFile(f.usersPath)
	require.NoError(f.t, err)
	file.Users = users
	require.NoError(f.t, file.Write(f.usersPath))
}

func (f credentialFiles) issueCertificate(flags ...string) *x509.Certificate {
	runCommand(f.t, append([]string{"cert", "client", reusedName, "--realm", "hq", "--dir", f.directory}, flags...)...)
	certificate, err := certs.ReadCertificate(f.directory + "/hq/client-" + reusedName + ".crt")
	require.NoError(f.t, err)
	return certificate
}

func (f credentialFiles) authenticateCertificate(certificate *x509.Certificate) error {
	authority, err := auth.Open(auth.Config{
		Local: transport.Identity{Realm: "hq", Node: "hq-1"}, UsersFile: f.usersPath,
		TLS: &auth.TLSFiles{CA: f.directory + "/ca.crt", Certificate: f.directory + "/hq/node-hq-1.crt", Key: f.directory + "/hq/node-hq-1.key"},
	})
	require.NoError(f.t, err)
	_, release, err := authority.Authenticate(f.t.Context(), auth.Credentials{TLS: &tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}})
	if err == nil {
		release()
	}
	return err
}

func TestCertificatesOfARemovedUserDoNotAuthenticateALaterOne(t *testing.T) {
	f := newCredentialFiles(t)
	f.runUserCommand("add")
	earlier := f.issueCertificate()
	f.runUserCommand("remove", "--yes")
	f.runUserCommand("add")
	later := f.issueCertificate()
	f.runUserCommand("add", "--replace", "--grant", "admin")
	require.ErrorContains(t, f.authenticateCertificate(earlier), `issued before user "007" was removed`)
	require.NoError(t, f.authenticateCertificate(later))

	f.overwriteUsers(auth.User{Name: reusedName})
	require.ErrorContains(t, f.authenticateCertificate(earlier), `issued before user "007" was removed`)
	require.NoError(t, f.authenticateCertificate(later))
}

func TestCertificatesOfAUserDeletedInAnEditorDoNotAuthenticateALaterOne(t *testing.T) {
	f := newCredentialFiles(t)
	f.runUserCommand("add")
	for _, flags := range [][]string{nil, {"--replace"}} {
		earlier := f.issueCertificate()
		require.NoError(t, f.authenticateCertificate(earlier))
		f.overwriteUsers()
		f.runUserCommand("add", flags...)
		require.ErrorContains(t, f.authenticateCertificate(earlier), `issued before user "007" was added`)
	}
}

func TestBoundCertificateAuthenticatesOnlyItsOwnUser(t *testing.T) {
	f := newCredentialFiles(t)
	f.runUserCommand("add")
	bound := f.issueCertificate("--users-file", f.usersPath)
	f.runUserCommand("add", "--replace", "--grant", "read")
	require.NoError(t, f.authenticateCertificate(bound))
	// The second entry is from a machine whose clock is behind.
	for _, recreated := range []auth.User{{Name: reusedName}, {Name: reusedName, AdditionTime: time.Unix(1, 0)}} {
		f.overwriteUsers(recreated)
		require.ErrorContains(t, f.authenticateCertificate(bound), "belongs to another user")
		require.NoError(t, f.authenticateCertificate(f.issueCertificate("--users-file", f.usersPath)))
	}
}

func TestReplacedUserKeepsTheSameValidCertificates(t *testing.T) {
	f := newCredentialFiles(t)
	earlier := f.issueCertificate()
	f.runUserCommand("add")
	later := f.issueCertificate()
	f.runUserCommand("add", "--replace", "--grant", "admin")
	require.ErrorContains(t, f.authenticateCertificate(earlier), `issued before user "007" was added`)
	require.NoError(t, f.authenticateCertificate(later))

	f.overwriteUsers(auth.User{Name: reusedName})
	f.runUserCommand("add", "--replace")
	require.NoError(t, f.authenticateCertificate(earlier), "an entry without an addition time accepts every certificate")
}
