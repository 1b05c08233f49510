package consensus_test

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/transport"
)

// bootstrapNodeWithoutListener returns a realm of one node. A pending Accept would stop virtual time.
func bootstrapNodeWithoutListener(t *testing.T) *testNode {
	node := newTestRealm(t, 1, nil)[0]
	node.machine = &digestMachine{}
	node.config.Machine = node.machine
	node.config.Network = &transport.Endpoint{Local: transport.Identity{Realm: node.config.Realm, Node: node.config.Node}}
	var err error
	node.Node, err = consensus.Open(node.config)
	require.NoError(t, err)
	runResult := make(chan error)
	go func() { runResult <- node.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-runResult) })
	require.NoError(t, node.Bootstrap(t.Context(), nil))
	return node
}

func TestStalledDiskCommitsOnlyProposalsWithAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := bootstrapNodeWithoutListener(t)
		node.commit(t, []byte("before"))
		stallEnded := make(chan struct{})
		node.config.FS.(*vfs.Memory).SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				<-stallEnded
			}
			return nil
		})
		// A node admits less than 64 MiB.
		command, outcomes := make([]byte, 1<<20), make(chan error, 64)
		for range cap(outcomes) {
			node.Propose(&proposal{command: command, done: func(err error) { outcomes <- err }})
		}
		counts := make(map[api.Code]int)
		for range cap(outcomes) {
			counts[api.CodeOf(<-outcomes)]++
		}
		close(stallEnded)
		require.ElementsMatch(t, []api.Code{api.CodeOverloaded, api.CodeUnavailable, api.CodeOutcomeUnknown}, slices.Collect(maps.Keys(counts)))
		node.commit(t, []byte("after"))
		require.EqualValues(t, 2+counts[api.CodeOutcomeUnknown], node.machine.readDigest().count)
	})
}
