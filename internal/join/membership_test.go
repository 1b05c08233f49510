package join

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/enrollment/enrollmentpb"
)

func TestNodeAwaitsNoVotersIfTheMemberThatItJoinsAcceptsAppends(t *testing.T) {
	m := &Machine{directory: t.TempDir(), state: State{Admission: &enrollmentpb.Admission{InitialNodeCount: new(uint32(5))}}}
	listMembers := func() []api.Member { return []api.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}} }
	require.Error(t, m.CheckVoters(listMembers))
	require.NoError(t, m.adoptInitialNodeCount(api.Status{}))
	require.NoError(t, m.CheckVoters(listMembers))
}

func TestNodeDoesNotCountTheVoterThatItReplaces(t *testing.T) {
	m := &Machine{state: State{Admission: &enrollmentpb.Admission{InitialNodeCount: new(uint32(3)), Replaces: []string{"a"}}}}
	require.ErrorContains(t, m.CheckVoters(func() []api.Member { return []api.Member{{Name: "a"}, {Name: "b"}} }), "but has 1")
}
