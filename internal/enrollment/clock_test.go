package enrollment_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth"
	"github.com/kolvana/realmlog/internal/auth/certs"
	"github.com/kolvana/realmlog/internal/enrollment"
)

func TestRevocationsAndInvitationsKeepTheirOrderWithAFastClock(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		fast := h.config
		fast.Now = func() time.Time { return time.Now().Add(day / 2) }
		h.nodes[0] = enrollment.New(fast)
		enrolled := h.enroll(h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1}), "10.0.1.1")
		leaf, err := h.verifyLeaf(enrolled.Chain)
		require.NoError(t, err)
		h.nodes[0] = h.nodes[1]

		for _, target := range []auth.RevocationTarget{{Realm: "site-1"}, {Realm: "site-1", Name: leaf.Name}} {
			name, lastIssueTime, err := h.nodes[0].FindRevocationTarget(t.Context(), target)
			require.NoError(t, err)
			require.Equal(t, target.Name, name)
			h.authority.SetFleetRules(auth.FleetRules{Revocations: map[auth.RevocationTarget]time.Time{target: lastIssueTime}})
			_, err = h.verifyLeaf(enrolled.Chain)
			require.ErrorContains(t, err, "revoked")
		}
		h.authority.SetFleetRules(auth.FleetRules{Revocations: map[auth.RevocationTarget]time.Time{{Realm: "site-1"}: leaf.IssueTime}})
		h.enroll(h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1}), "10.0.1.2")
	})
}

func TestDelegationFromAWrongClockIsRefused(t *testing.T) {
	h := newHeadquarters(t)
	for _, offset := range []time.Duration{day, -day} {
		delegation := certs.Delegation{Realm: "hq", ExcludedRealms: []string{"standby"}, Time: time.Now().Add(offset)}
		requireError(t, api.CodeFailedPrecondition, "correct the clock")(h.nodes[0].InstallIssuer(t.Context(), h.signIssuer(h.nodes[0], h.issuer, delegation)))
	}
}
