package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// faultDurations lie on both sides of the election timeout and of the grace period of recovery.
var faultDurations = []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second, 8 * time.Second}

// realmInjector injects the faults of one realm.
type realmInjector struct {
	*injector
	realm *fleet.Realm
	// clockRandom is used only by injectNodeFaults, and leaves its other choices independent of classClock.
	clockRandom *rand.Rand
}

// injectNodeFaults runs one episode of faults and waits until the realm has recovered from it.
// Episodes do not overlap, so at most a minority of the disks is old or damaged at any time.
func (r realmInjector) injectNodeFaults(ctx context.Context, random *rand.Rand) error {
	episodes := slices.Repeat([]faultSource{r.withWrongClocks(r.failMinority)}, 5)
	if r.hasClass(classPartition) && len(r.realm.Nodes) >= 3 {
		episodes = append(episodes, r.blockRandomPeers)
	}
	if r.hasClass(classOutage) {
		episodes = append(episodes, r.killMajority)
	}
	if r.hasClass(classOutage) && r.hasClass(classDisk) && r.minoritySize() > 0 {
		episodes = append(episodes, r.killLastCopy)
	}
	if r.hasClass(classStall) {
		episodes = append(episodes, slices.Repeat([]faultSource{r.stallAllDisks}, 5)...)
	}
	if r.killsOnlyLastCopies {
		episodes = []faultSource{r.killLastCopy}
	}
	if err := traffic.ChooseItem(random, episodes...)(ctx, random); err != nil {
		return err
	}
	return callWithTimeout(ctx, harness.Timeout, func(ctx context.Context) error {
		for _, node := range r.realm.Nodes {
			if err := r.waitForRecovery(ctx, node); err != nil {
				return fmt.Errorf("after all faults of %s ended: %w", r.realm.Name, err)
			}
		}
		return nil
	})
}

// waitForRecovery waits until node is ready. If it is not yet, the wait counts as a fault of node.
func (r realmInjector) waitForRecovery(ctx context.Context, node *fleet.Node) error {
	if status, err := node.FetchStatus(ctx); err != nil || fleet.CheckReady(status) != nil {
		defer r.beginFault(newNodeFaultRecord(node), "node %s: recover", node.Name)()
	}
	return node.WaitForStatus(ctx, fleet.CheckReady)
}

func newNodeFaultRecord(node *fleet.Node) checker.Fault {
	return checker.Fault{Realm: node.Realm, Node: node.Name}
}

func (r realmInjector) minoritySize() int {
	return (len(slices.DeleteFunc(slices.Clone(r.realm.Nodes), func(node *fleet.Node) bool { return node.IsStorage })) - 1) / 2
}

// shuffleNodes returns the nodes in random order, but in half of the calls with the leader first.
func (r realmInjector) shuffleNodes(ctx context.Context, random *rand.Rand) ([]*fleet.Node, error) {
	nodes := shuffleItems(random, r.realm.Nodes)
	if random.IntN(2) == 0 {
		return nodes, nil
	}
	return nodes, callWithTimeout(ctx, harness.Timeout, func(ctx context.Context) error {
		leader, err := r.realm.WaitForLeader(ctx)
		if err == nil {
			nodes[slices.Index(nodes, leader)], nodes[0] = nodes[0], leader
		}
		return err
	})
}

// holdFault keeps a fault that leaves a majority for a random time. Most calls
// also wait for an acknowledgement, so that the end of a fault cannot hide a stuck realm.
func (r realmInjector) holdFault(ctx context.Context, random *rand.Rand) error {
	if sleepRandomly(ctx, random, faultDurations...); random.IntN(4) == 0 {
		return nil
	}
	servedRealm := r.realm.Name
	if servedRealm == fleet.Standby {
		servedRealm = fleet.HQ
	}
	return r.session.WaitForAcknowledgementWithin(ctx, servedRealm, checker.DefaultLimits.MaxUnavailability)
}

func (r realmInjector) failMinority(ctx context.Context, random *rand.Rand) error {
	faults := slices.DeleteFunc(listNodeFaults(r.diskFaults.all), func(fault nodeFault) bool { return !r.hasClass(fault.class) })
	if len(faults) == 0 || r.minoritySize() == 0 {
		return nil
	}
	var failed []*fleet.Node
	var undoSteps []func() error
	for range 1 + random.IntN(r.minoritySize()) {
		nodes := shuffleItems(random, r.realm.Nodes)
		if len(failed) == 0 {
			var err error
			if nodes, err = r.shuffleNodes(ctx, random); err != nil {
				return err
			}
		}
		node := nodes[slices.IndexFunc(nodes, func(node *fleet.Node) bool { return !slices.Contains(failed, node) })]
		fault := traffic.ChooseItem(random, faults...)
		record := newNodeFaultRecord(node)
		record.FillsDisk = fault.class == classFull
		defer r.beginFault(record, "node %s: %s", node.Name, fault.name)()
		undo, err := fault.inject(ctx, faultTarget{realmInjector: r, node: node, random: traffic.DeriveRandom(random)})
		if err != nil {
			return fmt.Errorf("inject %q into %s: %w", fault.name, node.Name, err)
		}
		failed, undoSteps = append(failed, node), append(undoSteps, undo)
		sleepRandomly(ctx, random, 0, time.Second)
	}
	if err := r.holdFault(ctx, random); err != nil {
		return err
	}
	return runConcurrently(undoSteps)
}

// blockRandomPeers blocks random directions between nodes. Without classOutage, one majority stays fully connected.
func (r realmInjector) blockRandomPeers(ctx context.Context, random *rand.Rand) error {
	nodes, err := r.shuffleNodes(ctx, random)
	if err != nil {
		return err
	}
	majority, fault := nodes[r.minoritySize():], checker.Fault{Realm: r.realm.Name}
	if r.hasClass(classOutage) && random.IntN(3) == 0 {
		majority, fault.RealmWithoutMajority = nil, r.realm.Name
	}
	var blocked []fleet.NodePair
	for _, sender := range nodes {
		for _, receiver := range nodes {
			isProtected := sender == receiver || slices.Contains(majority, sender) && slices.Contains(majority, receiver)
			if random.IntN(2) == 0 && !isProtected {
				blocked = append(blocked, fleet.NodePair{sender.Name, receiver.Name})
			}
		}
	}
	defer r.beginFault(fault, "realm %s: block %v", r.realm.Name, blocked)()
	if err := r.realm.SetBlockedPeers(blocked); err != nil {
		return err
	}
	if majority == nil {
		sleepRandomly(ctx, random, faultDurations...)
	} else if err := r.holdFault(ctx, random); err != nil {
		return err
	}
	return r.realm.SetBlockedPeers(nil)
}

func (r realmInjector) injectWorkerFault(ctx context.Context, random *rand.Rand) (err error) {
	worker := traffic.ChooseItem(random, r.realm.Workers...)
	if err := worker.CheckCrash(); err != nil {
		return err
	}
	action := traffic.ChooseItem(random, "kill", "stop", "pause", string(linkproxy.StateCut), string(linkproxy.StateBlackhole))
	defer r.beginFault(checker.Fault{FailsNoNode: true}, "worker %s: %s", worker.Name, action)()
	undo := worker.Start
	switch action {
	case "kill":
		worker.Kill()
	case "stop":
		worker.Stop()
	case "pause":
		undo, err = worker.Resume, worker.Pause()
	default:
		undo, err = func() error { return worker.Link.SetState(linkproxy.StateUp) }, worker.Link.SetState(linkproxy.State(action))
	}
	sleepRandomly(ctx, random, time.Second, 2*leaseTimeout)
	return errors.Join(err, undo())
}
