package enrollment_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

// loseEvents calls commit, and then starts a history that lacks its events, as an unplanned promotion or a restore can.
func (h *headquarters) loseEvents(commit func()) {
	keptEvents := maps.Clone(h.log.lastEvents)
	commit()
	h.log.lastEvents, h.histories = keptEvents, append(h.histories, 3)
}

func TestKnownIssueInvitationStaysCanceledInANewHistory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1})
		h.loseEvents(func() {
			canceled, err := h.nodes[0].CancelInvitations(t.Context(), api.CancelInvitationsRequest{Realm: "site-1"})
			require.NoError(t, err)
			require.EqualValues(t, 1, canceled.Count)
		})
		_, err := h.join(0, newJoinRequest(t, token, "10.0.1.1"))
		knownissue.ExpectFailure(t, err != nil, "an invitation admits a machine after its cancellation was lost")
	})
}

func TestKnownIssueMachineStaysListedInANewHistory(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1})
		h.loseEvents(func() {
			h.enroll(token, "10.0.1.1")
			require.Len(t, h.listMachineNames(), 1)
		})
		knownissue.ExpectFailure(t, len(h.listMachineNames()) == 1, "a machine whose record was lost is not listed, so a rotation of the CA does not check it")
	})
}
