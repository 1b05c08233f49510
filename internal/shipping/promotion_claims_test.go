package shipping

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/transport"
)

func TestSiteFencesHeadquartersOnlyWithTheProofOfItsSuccessor(t *testing.T) {
	directory := t.TempDir()
	issuer, err := certs.CreateIssuer(directory)
	require.NoError(t, err)
	openNotary := func(realm, node string) Notary {
		files, err := issuer.Issue(certs.Subject{Realm: realm, Kind: certs.KindNode, Name: node}, nil, time.Hour)
		require.NoError(t, err)
		authority, err := auth.Open(auth.Config{
			Local: transport.Identity{Realm: realm, Node: node},
			TLS:   &auth.TLSFiles{CA: filepath.Join(directory, certs.CAFileName), Certificate: files.Certificate, Key: files.Key},
		})
		require.NoError(t, err)
		return authority
	}
	// The other data centre is a realm that serves no claims.
	failover := plan.Failover{Primary: "hq", Standby: "standby", Addresses: []string{startRealm(t, Config{Realm: "standby"}, nil).linkAddress}}
	hq := startRealm(t, Config{Realm: "hq", Failover: failover, Notary: openNotary("hq", "hq-1")}, nil)
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink()}}, nil)
	hq.waitForMirror(site)
	waitUntil(t, func() bool { return hq.store.FormatVersion() >= format.V3 })
	own, err := hq.store.Lineage("hq")
	require.NoError(t, err)
	sendProof := func(signer Notary, lineage ...machine.Incarnation) {
		proof, err := signer.SignStatement(machine.Lineage(lineage).Append([]byte(proofPrefix)))
		require.NoError(t, err)
		waitUntil(t, func() bool {
			_, err := link.ExchangeClaims(t.Context(), site.config.Links, hq.linkAddress, "hq", proof)
			return err == nil
		})
	}
	successor, promotion := openNotary("hq", "standby-1"), machine.Incarnation{ID: machine.NewPromotionID("first"), ParentID: own[0].ID}

	sendProof(openNotary("site", "site-1"), own[0], promotion)
	sendProof(successor, machine.Incarnation{ID: "another realm"}, promotion)
	sendProof(successor, own[0], machine.Incarnation{ID: "a restore"})
	hq.appendRandom(1, 1)

	waitUntil(t, func() bool {
		sendProof(successor, own[0], promotion)
		return hq.store.IsSuperseded()
	})
	refusal := make(chan error, 1)
	hq.store.Append(makeAppend("hq/late", 1, 1), func(_ []api.AppendResult, err error) { refusal <- err })
	require.ErrorContains(t, <-refusal, "fenced")
	_, err = hq.store.ReadEvents(t.Context(), api.ReadEventsRequest{})
	require.ErrorContains(t, err, "fenced")
	_, err = hq.store.ReadEvents(t.Context(), api.ReadEventsRequest{Stale: true})
	require.NoError(t, err)
	require.ErrorContains(t, hq.links.admitRealm("site"), "fenced")
	waitUntil(t, func() bool { return len(hq.links.list()) == 0 })
}

func TestSecondHeadquartersIsFencedByTheFirst(t *testing.T) {
	startHeadquarters := func(otherAddress string) *testRealm {
		notary, err := auth.Open(auth.Config{Local: transport.Identity{Realm: "hq", Node: "hq-1"}})
		require.NoError(t, err)
		return startRealm(t, Config{Realm: "hq", Notary: notary, Failover: plan.Failover{Primary: "hq", Standby: "standby", Addresses: []string{otherAddress}}}, nil)
	}
	first := startHeadquarters(startRealm(t, Config{Realm: "standby"}, nil).linkAddress)
	second := startHeadquarters(first.linkAddress)
	waitUntil(t, second.store.IsSuperseded)

	var claim link.HistoryClaim
	waitUntil(t, func() (isServing bool) {
		claim, isServing = first.buildServingClaim(t.Context())
		return isServing
	})
	// The same claim of a later init.
	claim.Rank.First, claim.Rank.Latest, claim.Rank.FoundedAt = claim.Rank.First+1, claim.Rank.Latest+1, claim.Rank.FoundedAt.Add(time.Second)
	first.fenceIfSuperseded(t.Context(), claim)
	first.appendRandom(1, 1)
}

func TestAppendThatAPeerForwardsInItsEarlierRoleCanBeRetried(t *testing.T) {
	hq := startRealm(t, Config{Realm: "hq"}, nil)
	response := hq.forwarder.routeRequest(t.Context(), hq.view.Load(), plan.ForwardRequest{Appends: makeAppend("hq/orders", 1, 1)})
	require.Equal(t, api.CodeUnavailable, response.Error.Code)
	require.ErrorContains(t, response.Error, "changing its role")
}
