package simulation_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/log/wal"
	"github.com/kolvana/realmlog/test/simulation"
)

const (
	// recoveryTimeout bounds the virtual time that a repaired realm may need.
	recoveryTimeout = 90 * time.Second
	year            = 365 * 24 * time.Hour
)

// realmTest is a realm of prefixMachines with the history that they must agree on.
type realmTest struct {
	*simulation.Scheduler
	t         *testing.T
	realm     *simulation.Realm
	history   []historyEntry
	proposals []*proposal
	// lostMachines has the nodes whose state machine cannot restore its checkpoint.
	lostMachines map[*simulation.Node]bool
	// keepsStoreFiles lets Install find all entries locally, as the store does if only its WAL was damaged.
	keepsStoreFiles bool
	// fetchCount is the count of entries that one call of Install fetches.
	fetchCount   int
	installCount int
	// minInstallDuration is the time that an install spends in syncs, however little it fetches.
	minInstallDuration time.Duration
}

func newRealmTest(t *testing.T, seed uint64) *realmTest {
	r := &realmTest{Scheduler: simulation.NewScheduler(seed), t: t, lostMachines: map[*simulation.Node]bool{}, fetchCount: 100}
	r.realm = &simulation.Realm{
		Scheduler: r.Scheduler, Network: simulation.NewNetwork(r.Scheduler),
		Config: consensus.Config{Realm: "site", WAL: wal.Options{MinFileBytes: 4 << 10, MaxFileBytes: 16 << 10}},
		NewMachine: func(node *simulation.Node) (consensus.StateMachine, error) {
			return &prefixMachine{test: r, node: node}, nil
		},
	}
	r.realm.Config.Logger = simulation.NewLogger(t, r.Scheduler)
	simulation.ReportViolation(t, r.Scheduler, seed)
	return r
}

// bootstrapRealm adds nodeCount nodes and returns them once they serve, the leader first.
func (r *realmTest) bootstrapRealm(nodeCount int) []*simulation.Node {
	nodes := r.realm.AddNodes(nodeCount)
	simulation.StartNodes(nodes...)
	require.NoError(r.t, r.awaitFuture(nodes[0], func(c *core.Core) *core.Future { return c.Bootstrap(nil) }))
	r.waitUntilServing(nodes...)
	r.RunFor(2 * time.Second)
	leader := r.realm.FindLeader()
	return append([]*simulation.Node{leader}, simulation.ExcludeNodes(nodes, leader)...)
}

// isolateGroup replaces all link faults by a partition between group and the other nodes.
func (r *realmTest) isolateGroup(group ...*simulation.Node) {
	r.realm.Network.Heal()
	r.realm.Partition(group, simulation.ExcludeNodes(r.realm.Nodes, group...))
}

func (r *realmTest) stopOnViolation() {
	if r.Err() != nil {
		r.t.FailNow()
	}
}

func (r *realmTest) waitUntil(timeout time.Duration, description string, condition func() bool) {
	r.realm.Require(timeout, description, condition)
	r.stopOnViolation()
}

func (r *realmTest) waitUntilServing(nodes ...*simulation.Node) {
	r.realm.WaitUntilServing(recoveryTimeout, nodes)
	r.stopOnViolation()
}

func startFuture(node *simulation.Node, start func(*core.Core) *core.Future) (future *core.Future) {
	node.Step(func(c *core.Core) { future = start(c) })
	return future
}

func (r *realmTest) awaitFuture(node *simulation.Node, start func(*core.Core) *core.Future) error {
	future := startFuture(node, start)
	r.waitUntil(recoveryTimeout, "the request ends", func() bool { return simulation.IsResolved(future) })
	return future.Err()
}

func (r *realmTest) propose(node *simulation.Node, paddingBytes int) *proposal {
	command := append(binary.BigEndian.AppendUint64(nil, uint64(len(r.proposals))), make([]byte, paddingBytes)...)
	created := &proposal{test: r, command: command, node: node, bootCount: node.BootCount}
	r.proposals = append(r.proposals, created)
	node.Step(func(c *core.Core) { c.Propose(created) })
	return created
}

// awaitOutcome proposes a command and returns its outcome.
func (r *realmTest) awaitOutcome(node *simulation.Node, paddingBytes int) error {
	pending := r.propose(node, paddingBytes)
	r.waitUntil(recoveryTimeout, "the proposal ends", func() bool { return pending.resolved })
	return pending.err
}

// commit requires one proposal to succeed and returns its latency.
func (r *realmTest) commit(node *simulation.Node) time.Duration {
	r.t.Helper()
	start := r.Now()
	require.NoError(r.t, r.awaitOutcome(node, 0))
	return r.Now() - start
}

// startRead verifies that a successful barrier covers everything that any node had applied before it.
func (r *realmTest) startRead(node *simulation.Node) {
	expectedLength := len(r.history)
	node.AfterFuture(startFuture(node, (*core.Core).ReadBarrier), func(err error) {
		if length := findMachine(node).length; err == nil && length < expectedLength {
			r.Failf("node %s read %d entries after %d had been applied", node.Name, length, expectedLength)
		}
	})
}
