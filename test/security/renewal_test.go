package security_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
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
