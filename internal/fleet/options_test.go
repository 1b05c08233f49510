package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEstimateOfOpenFilesCountsOneListenerPerSiteAndNodeOfHeadquarters(t *testing.T) {
	var small, large Options
	small.Sites, small.Nodes, small.HQNodes = 985, 1, 5
	large = small
	large.HQStorageNodes = 10
	require.GreaterOrEqual(t, large.countOpenFiles()-small.countOpenFiles(), 985*10)
}
