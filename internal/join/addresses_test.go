package join

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/certs"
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

func TestNodeMovesToTheAddressOfAMemberOnceThatHasMovedToo(t *testing.T) {
	state := State{Name: "a", MovedHosts: map[string]string{"a": "10.0.0.2"}}
	for name, host := range map[string]string{"a": "10.0.0.1", "b": "10.0.0.2", "c": "10.0.0.3"} {
		state.Members = append(state.Members, api.Member{Name: name, GRPCAddress: host + ":7401", PeerAddress: host + ":7402", HTTPAddress: host + ":7400"})
	}
	site := &enrollmentpb.Site{NodeAddresses: map[string]string{"a": "10.0.0.2:7401", "b": "10.0.0.3:7401", "c": "10.0.0.3:7401"}}
	require.Equal(t, api.CodeUnavailable, api.CodeOf(state.resolveAddressConflicts(site)))
	site.NodeAddresses["c"] = "10.0.0.1:7401"
	require.NoError(t, state.resolveAddressConflicts(site))
	require.Equal(t, map[string]string{"a": "10.0.0.2", "b": "10.0.0.3", "c": "10.0.0.1"}, state.MovedHosts)
}

func TestIsolatedWorkerDoesNotRestartForAnAddressThatDoesNotServe(t *testing.T) {
	key, err := certs.GenerateKey()
	require.NoError(t, err)
	machine, err := Open(t.TempDir(), key)
	require.NoError(t, err)
	machine.state = State{Realm: "site-1", Role: api.MachineWorker, Admission: &enrollmentpb.Admission{Peers: []string{"127.0.0.1:7401"}}}
	machine.isIsolated.Store(true)
	// The directory has no certificate, so no call succeeds.
	site := &enrollmentpb.Site{Admission: &enrollmentpb.Admission{Peers: []string{"127.0.0.1:7401", "127.0.0.2:7401"}}}
	require.False(t, machine.state.applySite(site, false, machine.hasRealmMoved(t.Context(), site), nil))
	require.True(t, machine.state.applySite(site, false, true, nil))
}
