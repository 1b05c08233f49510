package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// splitNodes returns two survivors, of which the first leads if includesLeader is set, and the other three nodes.
func (r *testRealm) splitNodes(includesLeader bool) (survivors, others []*testNode) {
	leader := r.waitForLeader()
	followers := slices.DeleteFunc(slices.Clone(r.nodes), func(node *testNode) bool { return node == leader })
	if includesLeader {
		return []*testNode{leader, followers[0]}, followers[1:]
	}
	return followers[:2], append(followers[2:], leader)
}

// replaceDisks stops nodes, calls whileDown and starts them empty.
func (r *testRealm) replaceDisks(nodes []*testNode, whileDown func()) {
	for _, node := range nodes {
		if err := node.shutDown(); !errors.Is(err, ErrAbandoned) {
			require.NoError(r.t, err)
		}
	}
	whileDown()
	for _, node := range nodes {
		node.disk = vfs.NewMemory()
		node.start()
	}
}

// restartAbandonedNodes does what the process of a node does when that leaves the realm.
func (r *testRealm) restartAbandonedNodes() {
	for _, node := range r.nodes {
		if node.lifetime.Err() != nil {
			assert.ErrorIs(r.t, node.shutDown(), ErrAbandoned)
			node.start()
		}
	}
}

// waitUntilAbandonedOrCopied returns true once a node has a Raft entry, and false once no node is bootstrapped.
func (r *testRealm) waitUntilAbandonedOrCopied() (isCopied bool) {
	waitUntil(r.t, "the empty nodes leave the realm", func() bool {
		isBootstrapped := false
		r.restartAbandonedNodes()
		for _, node := range r.nodes {
			status := node.Consensus().Status()
			isCopied, isBootstrapped = isCopied || status.LastEntryTerm > 0, isBootstrapped || status.Bootstrapped
		}
		return isCopied || !isBootstrapped
	})
	return isCopied
}

func TestRealmIsRestoredAfterItsDisksWereEmptiedWhileSomeNodesRan(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct{ includesLeader, restartsSurvivors, mayStillLead bool }{
		"restarted survivors": {restartsSurvivors: true}, "running followers": {}, "running former leader": {includesLeader: true},
		"running leader": {includesLeader: true, mayStillLead: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			realm := startRealm(t, nil)
			realm.nodes[0].appendEvent("hq/orders", "first")
			data := realm.nodes[0].takeBackup(api.BackupRequest{})
			survivors, emptied := realm.splitNodes(scenario.includesLeader)
			realm.replaceDisks(emptied, func() {
				for _, node := range survivors {
					if scenario.restartsSurvivors {
						node.restart(func() {})
					}
					waitUntil(t, "a survivor does not lead", func() bool { return scenario.mayStillLead || node.Status().State != api.StateLeader })
				}
			})
			for _, node := range emptied {
				waitUntil(t, "an empty node joins the realm", func() bool { return node.Consensus().Status().Bootstrapped })
			}
			realm.replaceDisks(survivors, func() {})
			if realm.waitUntilAbandonedOrCopied() {
				// The leader has copied its log, which may be later than the backup.
				require.True(t, scenario.mayStillLead)
				waitUntil(t, "the restore is refused", func() bool {
					realm.restartAbandonedNodes()
					_, err := survivors[0].restoreBackup(data)
					return !assert.Error(t, err) || api.CodeOf(err) == api.CodeFailedPrecondition
				})
				realm.replaceDisks(realm.nodes, func() {})
			}
			_, err := survivors[0].restoreBackup(data)
			require.NoError(t, err)
			require.True(t, emptied[0].appendEvent("hq/orders", "first").Duplicate)
		})
	}
}
