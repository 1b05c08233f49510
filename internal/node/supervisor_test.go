package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus"
)

func TestConfiguredMembersOfAnEmptyNodeAreNoVotersOfANewSite(t *testing.T) {
	members := []api.Member{{Name: "first"}, {Name: "joining"}}
	require.Empty(t, listCommittedMembers(consensus.Status{DurableMembers: members}))
	require.Equal(t, members, listCommittedMembers(consensus.Status{Bootstrapped: true, DurableMembers: members}))
}
