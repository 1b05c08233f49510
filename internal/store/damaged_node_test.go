package store

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// runStaleReads returns the error of each kind of stale read, by method name.
func (n *testNode) runStaleReads(stream string) map[string]error {
	ctx := n.realm.t.Context()
	_, streamErr := n.ReadStream(ctx, api.ReadStreamRequest{Stream: stream, Stale: true})
	_, eventsErr := n.ReadEvents(ctx, api.ReadEventsRequest{Stale: true})
	_, listErr := n.ListStreams(ctx, api.ListStreamsRequest{Stale: true})
	return map[string]error{"ReadStream": streamErr, "ReadEvents": eventsErr, "ListStreams": listErr}
}

// copyDiskWithCheckpoint returns a copy of the disk of a running node, once its checkpoint includes position.
func (n *testNode) copyDiskWithCheckpoint(position api.Position) (copied *vfs.Memory) {
	waitUntil(n.realm.t, "a checkpoint includes the position", func() bool {
		copied = n.disk.Copy()
		config, _ := n.newConfig()
		config.FS = copied.Clone()
		store, err := Open(config)
		if !assert.NoError(n.realm.t, err) {
			return true
		}
		defer store.Close()
		return store.Status().Position >= position
	})
	return copied
}

func TestDamagedNodeWithEventsRefusesStaleReadsUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	const stream = "hq/sensor"
	realm := startRealm(t, useFrequentCheckpoints)
	node := realm.nodes[0]
	firstPosition := node.appendEvent(stream, "first").Position
	node.appendBatches("checkpoint", 20)
	oldCopy := node.copyDiskWithCheckpoint(firstPosition)
	node.appendEvent(stream, "second")
	realm.waitUntilEqual()
	for _, member := range realm.nodes {
		require.NoError(t, member.shutDown())
	}

	// On its intact disk, the node answers without any peer.
	node.start()
	for method, err := range node.runStaleReads(stream) {
		require.NoError(t, err, method)
	}

	node.restart(func() { node.disk = oldCopy })
	// The node has events, so the checks for an empty node do not refuse the reads.
	require.GreaterOrEqual(t, node.Status().Position, firstPosition)
	for method, err := range node.runStaleReads(stream) {
		require.Equal(t, api.CodeUnavailable, api.CodeOf(err), method)
	}

	for _, peer := range realm.nodes[1:] {
		peer.start()
	}
	firstAnswer, err := node.readStream(api.ReadStreamRequest{Stream: stream, Stale: true})
	require.NoError(t, err)
	require.Len(t, firstAnswer.Events, 2)
}
