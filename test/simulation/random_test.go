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

func TestConsensusSurvivesRandomFaults(t *testing.T) {
	simulation.RunSeeds(t, 40, func(t *testing.T, seed uint64) { runRandomFaults(t, seed, false) })
}

func TestRandomFaultsCombineRollbacksWithFullDisks(t *testing.T) {
	simulation.RunSeeds(t, 20, func(t *testing.T, seed uint64) { runRandomFaults(t, seed, true) })
}

func TestOneSeedGivesOneRun(t *testing.T) {
	for seed := range uint64(3) {
		first, second := runRandomFaults(t, seed, false), runRandomFaults(t, seed, false)
		require.Equal(t, first.EventCount(), second.EventCount())
		require.Equal(t, first.history, second.history)
	}
}

// randomRun is one seed: a series of fault episodes under continuous load.
type randomRun struct {
	*realmTest
	faults *simulation.Faults
	// members is the membership between episodes.
	members []*simulation.Node
}

func runRandomFaults(t *testing.T, seed uint64, fillsDisksDuringRollbacks bool) *randomRun {
	return runRandomFaultsInRealm(newRealmTest(t, seed), fillsDisksDuringRollbacks)
}

func runRandomFaultsInRealm(test *realmTest, fillsDisksDuringRollbacks bool) *randomRun {
	r := &randomRun{realmTest: test}
	r.realm.Config.CheckpointEntries = simulation.DrawItem(r.Scheduler, 8, 40, 1000)
	r.fetchCount = simulation.DrawItem(r.Scheduler, 30, 1000)
	r.realm.Network.DrawConditions()
	r.members = r.realm.AddNodes(simulation.DrawItem(r.Scheduler, 1, 2, 3, 3, 3, 4, 5, 5, 5, 5, 5, 7))
	r.faults = &simulation.Faults{Realm: r.realm, FillsDisksDuringRollbacks: fillsDisksDuringRollbacks}

	r.bootstrapUnderFaults()
	r.faults.MaxLossCount = (len(r.members) - 1) / 2
	clocks := simulation.NewClockFaults(r.Scheduler, r.members)
	if len(r.members) >= 3 {
		r.Repeat(3*time.Second, clocks.Step)
	}
	stopLoad := r.Repeat(50*time.Millisecond, r.sendRequests)
	for range 2 {
		simulation.DrawItem(r.Scheduler, r.runAnyFaults, r.runRollbacks, r.replaceMember, r.runOutages)()
		if fillsDisksDuringRollbacks {
			r.runRollbacks()
		}
	}
	r.runAnyFaults()
	r.requireProgressOfMajority()
	stopLoad()
	r.requireConvergence()
	return r
}

func (r *randomRun) sendRequests() {
	for range 1 + r.Random.IntN(3) {
		switch node := simulation.DrawItem(r.Scheduler, r.realm.Nodes...); {
		case !node.IsResponsive():
		case r.DrawBool(0.3):
			r.startRead(node)
		default:
			r.propose(node, simulation.DrawItem(r.Scheduler, 0, 0, 0, 100, simulation.SmallMessageBytes))
		}
	}
}

// runEpisode calls inject repeatedly, and returns once the restarts that it scheduled have happened.
func (r *randomRun) runEpisode(maxDuration time.Duration, inject func()) {
	stop := r.Repeat(simulation.DrawItem(r.Scheduler, 30*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond), inject)
	r.RunFor(r.DrawDuration(maxDuration))
	stop()
	r.RunFor(simulation.MaxFaultDelay)
	r.stopOnViolation()
}

func (r *randomRun) bootstrapUnderFaults() {
	simulation.StartNodes(r.members...)
	stop := r.Repeat(200*time.Millisecond, func() {
		for _, node := range r.members {
			if node.IsResponsive() && r.DrawBool(0.4) {
				node.Step(func(c *core.Core) { c.Bootstrap(nil) })
			}
		}
	})
	defer stop()
	if r.DrawBool(0.3) {
		r.runEpisode(2*time.Second, r.faults.InjectAny)
	}
	r.repairRealm()
}

func (r *randomRun) repairRealm() {
	r.faults.RepairAll()
	r.waitUntilServing(r.members...)
}

func (r *randomRun) runAnyFaults() {
	r.runEpisode(20*time.Second, func() {
		node := simulation.DrawItem(r.Scheduler, r.realm.Nodes...)
		switch {
		case r.DrawBool(0.03) && r.faults.CanLoseData(node):
			node.Kill()
			node.DataLost, r.lostMachines[node] = true, true
			node.Start()
		case r.DrawBool(0.1) && node.IsResponsive():
			node.Step(func(c *core.Core) { c.TransferLeadership() })
		default:
			r.faults.InjectAny()
		}
	})
}

func (r *randomRun) runRollbacks() {
	if r.faults.MaxLossCount == 0 {
		return
	}
	r.repairRealm()
	r.RunFor(3 * time.Second)
	victims := simulation.DrawItems(r.Scheduler, r.faults.MaxLossCount, r.members)
	r.runEpisode(15*time.Second, func() { r.faults.InjectRollback(victims) })
	r.repairRealm()
}

func (r *randomRun) runOutages() {
	for range 3 {
		r.repairRealm()
		r.faults.RunOutageWithDamage(r.members)
	}
	r.repairRealm()
	r.waitUntilServing(r.faults.RunHarmlessOutage(r.members)...)
}

// replaceMember adds and promotes one node and removes another, through random nodes and during faults.
func (r *randomRun) replaceMember() {
	if len(r.realm.Nodes) == len(r.members) {
		simulation.StartNodes(r.realm.AddNodes(1)...)
	}
	added, removed := simulation.ExcludeNodes(r.realm.Nodes, r.members...)[0], simulation.DrawItem(r.Scheduler, r.members...)
	operations, stage := []wire.Operation{wire.OperationAdd, wire.OperationPromote, wire.OperationRemove}, 0
	stop := r.Repeat(300*time.Millisecond, func() {
		node := simulation.DrawItem(r.Scheduler, r.realm.Nodes...)
		if !node.IsResponsive() || !node.Status().Confirmed {
			return
		}
		stage = max(stage, findReplacementStage(node.Status().Members, added.Name, removed.Name))
		if stage < len(operations) {
			name := []string{added.Name, added.Name, removed.Name}[stage]
			node.Step(func(c *core.Core) {
				c.ChangeMembership(operations[stage], api.Member{Name: name, PeerAddress: name + ":1"})
			})
		}
	})
	r.runAnyFaults()
	r.faults.RepairAll()
	r.waitUntil(recoveryTimeout, "the member is replaced", func() bool { return stage == len(operations) })
	stop()
	r.members = append(simulation.ExcludeNodes(r.members, removed), added)
	r.waitUntilServing(r.members...)
	r.RunFor(3 * time.Second)
}

// findReplacementStage returns how many of the three changes of a replacement members reflects.
func findReplacementStage(members []api.Member, added, removed string) int {
	findIndex := func(name string) int {
		return slices.IndexFunc(members, func(member api.Member) bool { return member.Name == name })
	}
	switch index := findIndex(added); {
	case index < 0:
		return 0
	case members[index].Learner:
		return 1
	case findIndex(removed) >= 0:
		return 2
	}
	return 3
}

// requireProgressOfMajority repairs a bare majority and its links. The other nodes are stopped or keep their faults.
func (r *randomRun) requireProgressOfMajority() {
	majority := r.faults.RepairMajority(r.members)
	if r.DrawBool(0.5) {
		simulation.CutPower(simulation.ExcludeNodes(r.realm.Nodes, majority...)...)
		r.waitUntilServing(majority...)
	}
	r.requireLargeProposal()
}

// requireLargeProposal runs until a new proposal of more than simulation.SmallMessageBytes is acknowledged.
func (r *randomRun) requireLargeProposal() {
	first, hasProgress := len(r.proposals), false
	stop := r.Repeat(200*time.Millisecond, func() {
		hasProgress = slices.ContainsFunc(r.proposals[first:], func(p *proposal) bool { return p.isAcknowledged() && len(p.command) > simulation.SmallMessageBytes })
	})
	defer stop()
	r.waitUntil(recoveryTimeout, "a large proposal is acknowledged with a majority repaired", func() bool { return hasProgress })
}

func (r *randomRun) requireConvergence() {
	r.repairRealm()
	r.RunFor(time.Second)
	for _, pending := range r.proposals {
		r.waitUntil(recoveryTimeout, "every proposal of a running process ends", func() bool { return pending.resolved || pending.bootCount != pending.node.BootCount })
	}
	r.waitUntil(recoveryTimeout, "every member has the whole history", func() bool {
		return !slices.ContainsFunc(r.members, func(node *simulation.Node) bool { return findMachine(node).length < len(r.history) })
	})
}
