package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// The check of an expected_history asks for the head at the end of that history.
func TestHeadBelowTheFloorNeedsNoArchiveAfterTheLastDeletedEvent(t *testing.T) {
	node := openSmallFiles(t, nil, nil)
	require.Empty(t, tryAppend(node, "site/a", "first", false))
	require.Empty(t, tryAppend(node, "site/a", "second", false))
	lastPosition := node.View().Position()
	deleteEverything(t, node)
	require.Empty(t, tryAppend(node, "site/a", "third", false))

	head, err := node.OwnLog().Head("site/a", lastPosition)
	require.NoError(t, err)
	require.Equal(t, api.Version(1), head.Version)
	_, err = node.OwnLog().Head("site/a", lastPosition-1)
	require.Error(t, err)
}
