package join

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

func TestNodeRestartsOnceForAMemberWhosePeerAddressAloneHasFollowedItsMove(t *testing.T) {
	const name = "site-1-node-2"
	machine := &Machine{}
	require.NoError(t, machine.recordUnreachable(t.Context(), nil, api.Status{Realm: "site-1", Node: "site-1-node-1", Members: []api.Member{
		{Name: name, PeerAddress: "10.0.3.2:7402", GRPCAddress: "10.0.1.2:7401", Reachable: true, Serving: true},
		{Name: "site-1-node-3", PeerAddress: "10.0.1.3:7402", GRPCAddress: "10.0.1.3:7401", Reachable: true, Serving: true},
	}}))
	state := State{Role: api.MachineNode, Admission: &enrollmentpb.Admission{}, MovedHosts: map[string]string{name: "10.0.2.2"}}
	// Headquarters may have lost the move of a member that works.
	site := &enrollmentpb.Site{NodeAddresses: map[string]string{name: "10.0.3.2:7401", "site-1-node-3": "10.0.0.3:7401"}}
	for _, expected := range []bool{true, false} {
		require.Equal(t, expected, state.applySite(site, false, false, machine.listUnreachable()))
		require.Equal(t, map[string]string{name: "10.0.3.2"}, state.MovedHosts)
	}
}
