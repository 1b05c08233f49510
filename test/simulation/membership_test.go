package simulation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/test/simulation"
)

func (r *realmTest) changeMembership(operation wire.Operation, member *simulation.Node) api.Code {
	return api.CodeOf(r.awaitFuture(r.realm.FindLeader(), func(c *core.Core) *core.Future {
		return c.ChangeMembership(operation, api.Member{Name: member.Name})
	}))
}

func TestRemovalThatLeavesNoHealthyMajorityIsRefused(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.foundRealm(3)
	nodes[2].Kill()
	r.RunFor(time.Second)
	require.Equal(t, api.CodeFailedPrecondition, r.changeMembership(wire.OperationRemove, nodes[1]))
	require.Empty(t, r.changeMembership(wire.OperationRemove, nodes[2]))
	require.Empty(t, r.changeMembership(wire.OperationRemove, nodes[1]))
	require.Equal(t, api.CodeFailedPrecondition, r.changeMembership(wire.OperationRemove, nodes[0]))
	r.commit(nodes[0])
}

func TestPromotedLearnerSurvivesAnImmediatePowerLoss(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	r.foundRealm(1)
	learner := r.realm.AddNodes(1)[0]
	learner.Start()
	require.Empty(t, r.changeMembership(wire.OperationAdd, learner))
	r.waitUntil(recoveryTimeout, "the learner is confirmed", func() bool { return learner.Status().Confirmed })
	learner.SyncLatency = time.Hour
	r.RunFor(time.Second)
	r.changeMembership(wire.OperationPromote, learner)
	r.RunFor(time.Second)
	learner.CutPower()
	learner.Repair()
	r.realm.Nodes[0].Kill()
	r.realm.Nodes[0].Start()
	r.waitUntilServing(r.realm.Nodes...)
}

func TestElectionDoesNotNeedARemovedNode(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.foundRealm(4)
	survivors, removed, commitIndex := nodes[1:3], nodes[3], uint64(nodes[0].Status().CommitIndex)
	// Only the removed node learns that its removal is committed.
	r.realm.Intercept = func(_, to *simulation.Node, message wire.Message, _ func()) bool {
		return to != removed && to != nodes[0] && (message.Control != nil || message.Raft.GetCommit() > commitIndex)
	}
	removal := startFuture(nodes[0], func(c *core.Core) *core.Future {
		return c.ChangeMembership(wire.OperationRemove, api.Member{Name: removed.Name})
	})
	r.waitUntil(recoveryTimeout, "the leader commits the removal", func() bool { return len(nodes[0].Status().Members) == 3 })
	require.False(t, simulation.IsResolved(removal))
	simulation.CutPower(survivors...)
	r.RunFor(2 * time.Second)
	simulation.CutPower(nodes...)
	r.realm.Intercept = nil
	simulation.StartNodes(nodes[1:]...)
	r.waitUntilServing(survivors...)
}

func TestAnyRemainingMajorityElectsAfterAnAcknowledgedRemoval(t *testing.T) {
	for name, requesterIndex := range map[string]int{"through the leader": 0, "through the removed node": 3} {
		t.Run(name, func(t *testing.T) {
			r := newRealmTest(t, *simulation.FirstSeed)
			nodes := r.foundRealm(4)
			survivors := nodes[1:3]
			for _, node := range survivors {
				// The survivors know of the commit for more than one probe interval before it is on their disks.
				node.SyncLatency = 3 * time.Second
			}
			require.NoError(t, r.awaitFuture(nodes[requesterIndex], func(c *core.Core) *core.Future {
				return c.ChangeMembership(wire.OperationRemove, api.Member{Name: nodes[3].Name})
			}))
			simulation.CutPower(nodes...)
			for _, node := range survivors {
				node.Repair()
			}
			r.waitUntilServing(survivors...)
		})
	}
}
