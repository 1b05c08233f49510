package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/transport"
)

type fixture struct {
	*testing.T
	directory string
	issuer    *certs.Issuer
}

func newFixture(t *testing.T) fixture {
	directory := t.TempDir()
	issuer, err := certs.CreateIssuer(directory)
	require.NoError(t, err)
	return fixture{T: t, directory: directory, issuer: issuer}
}

func (f fixture) openNode(realm, name, usersFile string) *Authority {
	files, err := f.issuer.Issue(certs.Subject{Realm: realm, Kind: certs.KindNode, Name: name}, nil, time.Hour)
	require.NoError(f, err)
	authority, err := Open(Config{
		Local: transport.Identity{Realm: realm, Node: name}, UsersFile: usersFile,
		TLS: &TLSFiles{CA: filepath.Join(f.directory, certs.CAFileName), Certificate: files.Certificate, Key: files.Key},
	})
	require.NoError(f, err)
	return authority
}

func (f fixture) issueCredentials(realm string, kind certs.Kind, name string, validity time.Duration) Credentials {
	files, err := f.issuer.Issue(certs.Subject{Realm: realm, Kind: kind, Name: name}, nil, validity)
	require.NoError(f, err)
	certificate, err := certs.ReadCertificate(files.Certificate)
	require.NoError(f, err)
	return Credentials{TLS: &tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}}
}

func (f fixture) revokeName(name string) {
	records, err := f.issuer.List()
	require.NoError(f, err)
	require.NoError(f, f.issuer.Revoke(slices.DeleteFunc(records, func(record certs.Record) bool { return record.Name != name })))
}

func encodeBasic(userAndPassword string) Credentials {
	return Credentials{Authorization: "Basic " + base64.StdEncoding.EncodeToString([]byte(userAndPassword))}
}

func TestClientsAuthenticateUntilTheirCredentialsAreWithdrawn(t *testing.T) {
	f := newFixture(t)
	usersFile := filepath.Join(f.directory, "users.yaml")
	user := User{Name: "app", Grants: []Grant{{Role: RoleRead, Prefix: "hq/a"}}}
	token := user.GenerateToken()
	require.NoError(t, user.SetPassword("secret"))
	require.NoError(t, UsersFile{Users: []User{user, {Name: "certificate-only"}}}.Write(usersFile))
	authority := f.openNode("hq", "hq-1", usersFile)

	var sessions []context.Context
	for _, credentials := range []Credentials{
		f.issueCredentials("hq", certs.KindClient, "app", time.Hour), {Authorization: "Bearer " + token}, encodeBasic("app:secret"),
	} {
		ctx, release, err := authority.Authenticate(t.Context(), credentials)
		require.NoError(t, err)
		defer release()
		require.Equal(t, &Principal{Name: "app", Grants: user.Grants}, PrincipalFrom(ctx))
		sessions = append(sessions, ctx)
	}
	for name, credentials := range map[string]Credentials{
		"none":                  {},
		"wrong password":        encodeBasic("app:other"),
		"unknown user":          encodeBasic("other:secret"),
		"user without password": encodeBasic("certificate-only:"),
		"empty token":           {Authorization: "Bearer "},
		"hash as token":         {Authorization: "Bearer " + user.TokenSHA256},
		"expired":               f.issueCredentials("hq", certs.KindClient, "app", -time.Hour),
		"client of other realm": f.issueCredentials("site-01", certs.KindClient, "app", time.Hour),
		"node of other realm":   f.issueCredentials("site-01", certs.KindNode, "app", time.Hour),
		"unlisted client":       f.issueCredentials("hq", certs.KindClient, "other", time.Hour),
		"other CA":              newFixture(t).issueCredentials("hq", certs.KindClient, "app", time.Hour),
	} {
		_, _, err := authority.Authenticate(t.Context(), credentials)
		require.Equal(t, api.CodeUnauthenticated, api.CodeOf(err), name)
	}

	f.revokeName("app")
	require.NoError(t, authority.Reload())
	require.Error(t, sessions[0].Err())
	require.NoError(t, sessions[1].Err())
	require.NoError(t, sessions[2].Err())
	require.NoError(t, UsersFile{}.Write(usersFile))
	require.NoError(t, authority.Reload())
	require.Error(t, sessions[1].Err())
	require.Error(t, sessions[2].Err())
}

func TestLinksNeedAnUnrevokedCertificateOfTheClaimedRealm(t *testing.T) {
	f := newFixture(t)
	hq := f.openNode("hq", "hq-1", "")
	server := &transport.Endpoint{Local: hq.config.Local, AcceptsOtherRealms: true, Security: hq.NodeSecurity()}
	server.Handle("echo", func(_ context.Context, conn *transport.Conn) { _, _ = io.Copy(conn, conn) })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(t.Context(), listener) }()
	dialAs := func(authority *Authority, realm string) (*transport.Conn, error) {
		client := &transport.Endpoint{Local: transport.Identity{Realm: realm, Node: "node"}, Security: authority.NodeSecurity()}
		return client.Dial(t.Context(), listener.Addr().String(), server.Local, "echo")
	}

	site := f.openNode("site-01", "node", "")
	_, err = dialAs(site, "site-02")
	require.ErrorContains(t, err, "presented the certificate")
	_, err = dialAs(newFixture(t).openNode("site-01", "node", ""), "site-01")
	require.ErrorContains(t, err, "unknown authority")
	conn, err := dialAs(site, "site-01")
	require.NoError(t, err)
	defer conn.Close()

	f.revokeName("node")
	require.NoError(t, hq.Reload())
	_, err = conn.Read(make([]byte, 1))
	require.Error(t, err)
	_, err = dialAs(site, "site-01")
	require.Error(t, err)
}

func TestRevocationTakesEffectWhileAnotherFileIsInvalid(t *testing.T) {
	for name, invalidate := range map[string]func(fixture, Config) error{
		"users":           func(_ fixture, config Config) error { return os.WriteFile(config.UsersFile, []byte("users: ["), 0o600) },
		"key":             func(_ fixture, config Config) error { return os.Remove(config.TLS.Key) },
		"CA":              func(_ fixture, config Config) error { return os.Truncate(config.TLS.CA, 10) },
		"own certificate": func(f fixture, config Config) error { f.revokeName(config.Local.Node); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			authority := f.openNodeWithUser(User{Name: "app"})
			session := f.openSession(authority, f.issueCredentials("hq", certs.KindClient, "app", time.Hour))
			require.NoError(t, invalidate(f, authority.config))
			require.Error(t, authority.Reload())
			require.NoError(t, session.Err())
			require.NotZero(t, authority.CertificateExpiry())
			f.revokeName("app")
			require.Error(t, authority.Reload())
			require.Error(t, session.Err())
		})
	}
}

func TestOlderRevocationListUndoesNoRevocationAndDoesNotBlockRemovingAUser(t *testing.T) {
	f, user := newFixture(t), User{Name: "app"}
	token := user.GenerateToken()
	authority := f.openNodeWithUser(user)
	session, path := f.openSession(authority, Credentials{Authorization: "Bearer " + token}), authority.config.TLS.revocationsPath()
	olderList, err := os.ReadFile(path)
	require.NoError(t, err)
	revoked := f.issueCredentials("hq", certs.KindNode, "hq-2", time.Hour)
	f.revokeName("hq-2")
	require.NoError(t, authority.Reload())

	require.NoError(t, os.WriteFile(path, olderList, 0o600))
	require.NoError(t, UsersFile{}.Write(authority.config.UsersFile))
	require.NoError(t, authority.Reload())
	require.Error(t, session.Err())
	_, _, err = authority.Authenticate(t.Context(), revoked)
	require.ErrorContains(t, err, "is revoked")
}

func TestRestartUsesTheNewerOfTheFileAndTheSavedRevocationList(t *testing.T) {
	f := newFixture(t)
	config := f.openNode("hq", "hq-1", "").config
	config.SavedRevocations = filepath.Join(t.TempDir(), "applied.crl")
	authenticateAfterRestart := func(credentials Credentials) error {
		authority, err := Open(config)
		require.NoError(t, err)
		stopped, stop := context.WithCancel(t.Context())
		stop()
		require.NoError(t, authority.Run(stopped))
		_, _, err = authority.Authenticate(t.Context(), credentials)
		return err
	}
	olderList, err := os.ReadFile(config.TLS.revocationsPath())
	require.NoError(t, err)
	var revoked Credentials
	for _, name := range []string{"hq-2", "hq-3"} {
		revoked = f.issueCredentials("hq", certs.KindNode, name, time.Hour)
		require.NoError(t, authenticateAfterRestart(revoked))
		f.revokeName(name)
		require.ErrorContains(t, authenticateAfterRestart(revoked), "is revoked")
	}
	require.NoError(t, os.Truncate(config.SavedRevocations, 10))
	require.ErrorContains(t, authenticateAfterRestart(revoked), "is revoked", "a damaged copy is replaced")
	require.NoError(t, os.WriteFile(config.TLS.revocationsPath(), olderList, 0o600))
	for range 2 {
		require.ErrorContains(t, authenticateAfterRestart(revoked), "is revoked")
	}

	replacement := newFixture(t)
	config.TLS = replacement.openNode("hq", "hq-1", "").config.TLS
	require.NoError(t, authenticateAfterRestart(replacement.issueCredentials("hq", certs.KindNode, "hq-3", time.Hour)), "another CA starts again at list 1")
}

func TestListsOfARestoredCAUndoNoRevocation(t *testing.T) {
	f := newFixture(t)
	authority := f.openNode("hq", "hq-1", "")
	authority.config.SavedRevocations = filepath.Join(t.TempDir(), "applied.crl")
	path := authority.config.TLS.revocationsPath()
	backup, err := os.ReadFile(path)
	require.NoError(t, err)
	var revoked []Credentials
	requireAllRevoked := func(authority *Authority) {
		for index, credentials := range revoked {
			_, _, err := authority.Authenticate(t.Context(), credentials)
			require.ErrorContains(t, err, "is revoked", "certificate %d of %d", index, len(revoked))
		}
	}
	revokeNode := func(name string) {
		revoked = append(revoked, f.issueCredentials("hq", certs.KindNode, name, time.Hour))
		f.revokeName(name)
		require.NoError(t, authority.Reload())
		requireAllRevoked(authority)
	}
	revokeNode("before-restore")
	require.NoError(t, os.WriteFile(path, backup, 0o600))
	revokeNode("equal-number")
	revokeNode("higher-number")

	stopped, stop := context.WithCancel(t.Context())
	stop()
	require.NoError(t, authority.Run(stopped))
	restarted, err := Open(authority.config)
	require.NoError(t, err)
	requireAllRevoked(restarted)

	require.NoError(t, os.Rename(authority.config.SavedRevocations, path))
	revokeNode("after-repair")
	require.Len(t, authority.current.Load().revocations, 1)
	requireAllRevoked(f.openNode("hq", "empty-node", ""))
}

func (f fixture) openNodeWithUser(user User) *Authority {
	usersFile := filepath.Join(f.directory, "users.yaml")
	require.NoError(f, UsersFile{Users: []User{user}}.Write(usersFile))
	return f.openNode("hq", "hq-1", usersFile)
}

func (f fixture) openSession(authority *Authority, credentials Credentials) context.Context {
	session, release, err := authority.Authenticate(f.Context(), credentials)
	require.NoError(f, err)
	f.Cleanup(release)
	return session
}
