package mirroring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/log/transfer"
)

func TestTransfersBeyondTheBudgetDoNotPack(t *testing.T) {
	slots := newPackingSlots(100 * usualModelBytes)
	var release func()
	for range 100 {
		var share transfer.Share
		share, release = slots.acquireShare(minLongBacklog)
		require.Equal(t, transfer.FullShare, share)
	}
	share, releaseExcess := slots.acquireShare(minLongBacklog)
	require.Zero(t, share)
	releaseExcess()
	share, _ = slots.acquireShare(minLongBacklog)
	require.Zero(t, share)
	release()
	share, _ = slots.acquireShare(minLongBacklog)
	require.Equal(t, transfer.FullShare, share)
}
