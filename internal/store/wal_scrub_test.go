package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

func TestVerifyReplacesADamagedWALBeforeARestartNeedsIt(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	node := realm.nodes[0]
	node.appendBatches("batch", 2)
	const path = "data/raft/wal/0000000000000001.wal"
	eventlogtest.FlipBit(t, node.disk, path, 600)

	waitUntil(t, "the node passes its verification", func() bool {
		report, err := node.Verify(t.Context())
		return err == nil && len(report.Problems) == 0
	})
	_, err := vfs.ReadFile(node.disk, path)
	require.Error(t, err, "the damaged file is still in the WAL")

	expected := node.replay(api.ReadEventsRequest{})
	for _, member := range realm.nodes {
		require.NoError(t, member.shutDown())
	}
	node.start()
	require.False(t, node.Consensus().Status().Damaged)
	for _, peer := range realm.nodes[1:] {
		peer.start()
	}
	require.Equal(t, expected, node.replay(api.ReadEventsRequest{}))
}
