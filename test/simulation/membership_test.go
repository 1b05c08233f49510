package simulation_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/test/simulation"
)

func newChange(operation wire.Operation, member *simulation.Node) func(*core.Core) *core.Future {
	return func(c *core.Core) *core.Future {
		return c.ChangeMembership(operation, api.Member{Name: member.Name, PeerAddress: member.Name + ":1"})
	}
}

func (r *realmTest) changeMembership(operation wire.Operation, member *simulation.Node) api.Code {
	return api.CodeOf(r.awaitFuture(r.realm.FindLeader(), newChange(operation, member)))
}

func TestRemovalThatLeavesNoHealthyMajorityIsRefused(t *testing.T) {
	r := newRealmTest(t, *simulation.FirstSeed)
	nodes := r.bootstrapRealm(3)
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
	r.bootstrapRealm(1)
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
	nodes := r.bootstrapRealm(4)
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
			nodes := r.bootstrapRealm(4)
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

// startSlowChange starts a change that the leader knows to be committed long before any other disk records that.
func (r *realmTest) startSlowChange(leader *simulation.Node, change func(*core.Core) *core.Future) *core.Future {
	for _, node := range simulation.ExcludeNodes(r.realm.Nodes, leader) {
		node.SyncLatency = 3 * time.Second
	}
	before, outcome := leader.Status().Members, startFuture(leader, change)
	r.waitUntil(recoveryTimeout, "the leader commits the change", func() bool { return !slices.Equal(leader.Status().Members, before) })
	return outcome
}

func TestReportedMembershipChangeSurvivesPowerLossWithAnyMajority(t *testing.T) {
	for _, operation := range []wire.Operation{wire.OperationAdd, wire.OperationPromote, wire.OperationRemove} {
		for _, report := range []string{"answer", "answer to a retry", "status"} {
			t.Run(string(operation)+"/"+report, func(t *testing.T) {
				r := newRealmTest(t, *simulation.FirstSeed)
				nodes := r.bootstrapRealm(4)
				leader, member, survivors := nodes[0], nodes[3], nodes[1:3]
				if operation != wire.OperationRemove {
					member, survivors = r.realm.AddNodes(1)[0], nodes[1:]
					member.Start()
				}
				if operation == wire.OperationPromote {
					require.Empty(t, r.changeMembership(wire.OperationAdd, member))
					r.waitUntilServing(member)
					r.RunFor(2 * time.Second)
					survivors = []*simulation.Node{nodes[1], nodes[2], member}
				}

				change := newChange(operation, member)
				outcome := r.startSlowChange(leader, change)
				expected := leader.Status().Members
				if report == "answer to a retry" {
					outcome = startFuture(leader, change)
				}
				r.waitUntil(recoveryTimeout, "the change is reported", func() bool {
					if report == "status" {
						return slices.Equal(leader.Status().DurableMembers, expected)
					}
					return simulation.IsResolved(outcome)
				})

				simulation.CutPower(r.realm.Nodes...)
				for _, node := range survivors {
					node.Repair()
				}
				r.waitUntilServing(survivors...)
				for _, node := range survivors {
					require.Equal(t, expected, node.Status().DurableMembers)
				}
				require.NoError(t, outcome.Err())
			})
		}
	}
}
