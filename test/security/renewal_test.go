package security_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/test/harness"
)

func TestConnectedClientContinuesWithItsRenewedCertificate(t *testing.T) {
	const validity = 30 * time.Second
	f := startFleet(t, harness.Options{})
	f.addUser("sensor", "append:hq/", "read:hq/")
	f.runCert("client", "sensor", "--realm", "hq", "--validity", validity.String())
	expiry := time.Now().Add(validity)
	store := f.connectClient(f.loadCredentials(login.Identity{Certificate: f.locateCertificate("hq", "client-sensor")}), "hq")
	require.NoError(t, f.appendEvent(store, "hq/readings"))

	f.runCert("client", "sensor", "--realm", "hq")
	// Appends share one stream, which the node authenticates only at its start.
	for ; time.Since(expiry) < 2*time.Second; time.Sleep(200 * time.Millisecond) {
		require.NoError(t, f.appendEvent(store, "hq/readings"))
		require.NoError(t, extractError(store.ReadStream(t.Context(), api.ReadStreamRequest{Stream: "hq/readings", Limit: 1})))
	}
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(data []byte) (int, error) { return w(data) }

// connectExpiringAdmin returns a client that takes its valid certificate to end at expiry, until isRenewed is set.
func (f fixture) connectExpiringAdmin(expiry time.Time, isRenewed *atomic.Bool) *client.Client {
	settings := f.Certificates().AdminLogin()
	ca, err := certs.ReadCertificate(settings.CA)
	require.NoError(f.t, err)
	f.runCert("client", "admin", "--realm", "hq")
	identity := login.Settings{Identity: login.Identity{Certificate: f.locateCertificate("hq", "client-admin")}}
	config := &tls.Config{RootCAs: x509.NewCertPool(), GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(identity.Certificate, identity.ResolveKey())
		if err == nil && !isRenewed.Load() {
			pair.Leaf.NotAfter = expiry
		}
		return &pair, err
	}}
	config.RootCAs.AddCert(ca)
	store, err := client.New(client.Config{Endpoints: f.Realm("hq").Endpoints(), TLS: config})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestBackupEndsWithItsClientButNotAtACertificateRenewal(t *testing.T) {
	// The backup exceeds the receive window, so the node is still sending during the first write.
	const eventCount, eventBytes = 48, 256 << 10
	f := startFleet(t, harness.Options{})
	writer := f.NewClient("hq")
	for range eventCount {
		request := newAppend("hq/camera", "Image")
		request.Events[0].Data = make([]byte, eventBytes)
		_, _ = rand.Read(request.Events[0].Data)
		require.NoError(t, extractError(writer.Append(t.Context(), request)))
	}
	var isRenewed atomic.Bool
	var output bytes.Buffer
	expiry := time.Now().Add(3 * time.Second)
	store := f.connectExpiringAdmin(expiry, &isRenewed)
	require.NoError(t, store.Backup(t.Context(), api.BackupRequest{}, writerFunc(func(data []byte) (int, error) {
		isRenewed.Store(true)
		time.Sleep(time.Until(expiry))
		return output.Write(data)
	})))
	require.Greater(t, output.Len(), eventCount*eventBytes)

	require.Error(t, store.Backup(t.Context(), api.BackupRequest{}, writerFunc(func(data []byte) (int, error) { return len(data), store.Close() })))
}

func TestClientUsesItsRenewedCertificateAsSoonAsThePreviousOneIsRefused(t *testing.T) {
	f := startFleet(t, harness.Options{})
	f.addUser("sensor", "append:hq/", "read:hq/")
	path := f.locateCertificate("hq", "client-sensor")
	f.runCert("client", "sensor", "--realm", "hq")
	store := f.connectClient(f.loadCredentials(login.Identity{Certificate: path}), "hq")
	calls := []func() error{
		func() error {
			return extractError(store.ReadStream(t.Context(), api.ReadStreamRequest{Stream: "hq/$realm"}))
		},
		func() error { return f.appendEvent(store, "hq/readings") },
	}
	for _, call := range calls {
		f.waitForCode("", call)
		previous, err := certs.ReadCertificate(path)
		require.NoError(t, err)
		f.runCert("client", "sensor", "--realm", "hq")
		f.waitForCode("", func() error {
			request := api.RevokeRequest{Realm: "hq", Name: "sensor", Serial: previous.SerialNumber.Text(16)}
			return extractError(f.NewClient("hq").RevokeCertificates(t.Context(), request))
		})
		f.waitForCode("", func() error {
			err := call()
			require.NotEqual(t, api.CodeUnauthenticated, api.CodeOf(err), err)
			return err
		})
	}
}

func TestCommandWarnsBeforeItsCertificateExpires(t *testing.T) {
	f := startFleet(t, harness.Options{})
	for validity, isWarningExpected := range map[string]bool{"700h": true, "750h": false} {
		f.runCert("client", "admin", "--realm", "hq", "--validity", validity)
		result := harness.RunCommand(t, "status", "--endpoint", f.Realm("hq").Endpoints()[0], "--ca", f.Certificates().AdminLogin().CA, "--cert", f.locateCertificate("hq", "client-admin"))
		require.Equal(t, isWarningExpected, strings.Contains(result.Stderr, "expires soon"), result.Stderr)
	}
}
