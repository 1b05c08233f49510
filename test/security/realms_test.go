package security_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/test/harness"
)

func TestNoRealmAppendsToBuildOrConsumerStreamsOfAnother(t *testing.T) {
	t.Parallel()
	for name, usesTLS := range map[string]bool{"tls": true, "plain": false} {
		t.Run(name, func(t *testing.T) {
			f := fixture{harness.Start(t, harness.Options{TLS: usesTLS, Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}}), t}
			for source, owner := range map[string]string{"site-01": "hq", "hq": "site-01", "site-02": "site-01"} {
				admin := f.NewClient(source)
				f.waitForCode("", func() error { return f.appendEvent(admin, owner+"/building") })
				for _, kind := range []string{"job", "run", "queue", "want"} {
					requireDenied(t, f.appendEvent(admin, owner+"/build/"+kind+"/a"))
				}
				requireDenied(t, f.appendEvent(admin, owner+"/consumer/a"))
			}
		})
	}
}

func TestAnotherRealmAppendsOnlyWhereARuleAllowsIt(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}, ConfigureNode: func(config *node.Config) {
		config.RemoteAppends = map[string]api.PrefixRules{"hq": {
			{Realms: []string{"site-*"}, Prefixes: []string{"hq/inbox/{realm}/"}},
			{Realms: []string{"site-02"}, Prefixes: []string{"hq/orders"}},
		}}[config.Realm]
	}})
	site := f.NewClient("site-01")
	f.waitForCode("", func() error { return f.appendEvent(site, "hq/inbox/site-01/a") })
	requireDenied(t, f.appendEvent(site, "hq/inbox/site-02/a"), f.appendEvent(site, "hq/orders"),
		extractError(site.Append(t.Context(), newAppend("hq/inbox/site-01/a", "Reading"), newAppend("hq/orders", "Reading"))))
	f.waitForCode(api.CodePermissionDenied, func() error { return f.appendEvent(f.NewClient("hq"), "site-01/a") })
}

// Both site-01 and site-02 request site-03, and headquarters allows it to site-02 only.
func TestSiteReachesThirdRealmOnlyThroughConfiguredRelay(t *testing.T) {
	f := startFleet(t, harness.Options{
		Shape:   harness.Shape{Sites: 3},
		Mirrors: map[string][]string{"site-01": {"site-03"}, "site-02": {"site-03"}},
		ConfigureNode: func(config *node.Config) {
			config.Relays = []node.Relay{{Realms: []string{"site-02", "hq"}, Read: []string{"site-03"}, Append: []string{"site-03"}}}
		},
	})
	f.waitForCode("", func() error { return f.appendEvent(f.NewClient("site-02"), "site-03/a") })
	f.WaitForMirror("site-02", "site-03")
	requireDenied(t, f.appendEvent(f.NewClient("site-01"), "site-03/a"))
	require.NoError(t, f.appendEvent(f.NewClient("hq"), "hq/later"))
	f.WaitForMirror("site-01", "hq")
	require.Zero(t, fleet.FindReadablePosition(f.FetchStatus("site-01-1"), "site-03"))
}

func TestSiteCannotRelayLogThatHeadquartersHasNotConfigured(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 2}, DirectLinks: []fleet.DirectLink{{From: "site-02", To: "site-01"}}})
	f.Cut("site-02")
	results, err := f.NewClient("site-02").Append(t.Context(), newAppend("site-02/a", "Reading"))
	require.NoError(t, err)
	f.WaitForMirror("site-01", "site-02")
	require.NoError(t, f.appendEvent(f.NewClient("site-01"), "site-01/later"))
	f.WaitForMirror("hq", "site-01")
	require.Less(t, fleet.FindReadablePosition(f.FetchStatus("hq-1"), "site-02"), results[0].Position)
}

func TestNodeCannotClaimAnotherRealm(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}})
	hq, err := node.LoadConfig(f.Node("hq-1").ConfigPath)
	require.NoError(t, err)
	site, files := transport.Identity{Realm: "site-01", Node: "site-01-1"}, login.Identity{Certificate: f.locateCertificate("site-01", "node-site-01-1")}
	authority, err := auth.Open(auth.Config{Local: site, TLS: &auth.TLSFiles{CA: hq.TLS.CA, Certificate: files.Certificate, Key: files.ResolveKey()}})
	require.NoError(t, err)
	dialAs := func(claimed transport.Identity, security transport.Security, address string) error {
		endpoint := &transport.Endpoint{Local: claimed, Security: security}
		return extractError(endpoint.Dial(t.Context(), address, transport.Identity{Realm: "hq"}, "absent"))
	}
	require.ErrorContains(t, dialAs(site, authority.NodeSecurity(), hq.Listen.Link), `channel "absent" is not served`)
	require.ErrorContains(t, dialAs(transport.Identity{Realm: "site-02", Node: "site-02-1"}, authority.NodeSecurity(), hq.Listen.Link), "presented the certificate of")
	require.ErrorContains(t, dialAs(transport.Identity{Realm: "hq", Node: "hq-2"}, authority.NodeSecurity(), hq.LocalMember().PeerAddress), "presented the certificate of")
	require.ErrorContains(t, dialAs(site, authority.NodeSecurity(), hq.LocalMember().PeerAddress), "does not accept nodes of realm")
	f.waitForLog("hq-1", "presented the certificate of")

	start := time.Now()
	for range 50 {
		require.NotContains(t, dialAs(site, nil, hq.Listen.Link).Error(), "is not served")
	}
	require.Less(t, strings.Count(f.readLog("hq-1"), "handshake with another node failed"), 10+int(time.Since(start).Seconds()))
}

func TestRevokedSiteIsDisconnectedWithoutRestart(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 2}})
	// This client connects before the revocation, which it would otherwise observe too.
	site := f.NewClient("site-01")
	f.waitForCode("", func() error { return f.appendEvent(site, "hq/a") })
	f.runCert("revoke", "site-01", "--yes")
	f.waitForLog("hq-1", "is revoked")
	f.waitForLog("site-01-1", "bad certificate")
	f.WaitForStatus("hq-1", func(status api.Status) bool { return !fleet.FindLinkStatus(status, "site-01").Connected })
	require.Equal(t, api.CodeOwnerUnreachable, api.CodeOf(f.appendEvent(site, "hq/a")))
	require.ErrorContains(t, f.appendEvent(f.NewClient("site-01"), "site-01/a"), "is revoked")
	require.NoError(t, f.appendEvent(f.NewClient("site-02"), "hq/a"))
}
