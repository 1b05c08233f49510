package enrollment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueMachineIsListedInANewHistoryBeforeItReports(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, h *headquarters) {
		token := h.invite(api.InviteRequest{Realm: "site-1", Nodes: 1})
		h.loseEvents(func() {
			h.enroll(token, "10.0.1.1")
			require.Len(t, h.listMachineNames(), 1)
		})
		knownissue.ExpectFailure(t, len(h.listMachineNames()) == 1, "a machine whose record was lost is not listed until it reports, so a rotation of the CA does not check it")
	})
}
