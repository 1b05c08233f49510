package fault

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
)

// absenceDuration exceeds the grace period after which recovery stops waiting for a node.
const absenceDuration = 9 * time.Second

// killMajority kills a majority or all nodes, perhaps damages the disks of a minority, and starts the nodes in random order.
func (r realmInjector) killMajority(ctx context.Context, random *rand.Rand) error {
	nodes, err := r.shuffleNodes(ctx, random)
	if err != nil {
		return err
	}
	nodes = nodes[:len(nodes)-traffic.ChooseItem(random, 0, r.minoritySize())]
	var damaged []*fleet.Node
	if r.hasClass(classDisk) {
		damaged = nodes[:random.IntN(r.minoritySize()+1)]
	}
	damageSteps, repairs, err := r.prepareDamage(ctx, random, damaged, r.diskFaults.all)
	if err != nil {
		return err
	}
	endOutage := r.beginFault(checker.Fault{Realm: r.realm.Name, RealmWithoutMajority: r.realm.Name}, "realm %s: kill %d nodes", r.realm.Name, len(nodes))
	err = errors.Join(killDuringSlowWrites(ctx, nodes), runConcurrently(damageSteps))
	sleepRandomly(ctx, random, faultDurations...)
	for _, node := range shuffleItems(random, nodes) {
		// A delay could leave intact nodes absent while others are rolled back without a trace, which exceeds the fault bound.
		if err = errors.Join(err, node.Start()); len(damaged) == 0 {
			sleepRandomly(ctx, random, 0, time.Second)
		}
	}
	endOutage()
	return errors.Join(err, runConcurrently(repairs))
}

// killLastCopy lets a minority lag, damages the disks of another, and keeps down the others, which alone have the latest events.
func (r realmInjector) killLastCopy(ctx context.Context, random *rand.Rand) error {
	nodes, size := shuffleItems(random, r.realm.Nodes), r.minoritySize()
	damagedEnd := 2 * size
	if r.diskFaults.mayDamageOneDisk {
		damagedEnd = size + traffic.ChooseItem(random, min(1, size), size)
	}
	lagging, damaged, intact := nodes[:size], nodes[size:damagedEnd], nodes[damagedEnd:]
	defer r.beginFault(checker.Fault{Realm: r.realm.Name}, "realm %s: kill %d nodes, so that they lag", r.realm.Name, size)()
	if err := killNodes(lagging...); err != nil {
		return err
	}
	damageSteps, repairs, err := r.prepareDamage(ctx, random, damaged, r.diskFaults.detectable)
	if err := errors.Join(err, r.holdFault(ctx, random)); err != nil {
		return err
	}
	endOutage := r.beginFault(checker.Fault{Realm: r.realm.Name, RealmWithoutMajority: r.realm.Name}, "realm %s: kill all nodes, and start %s last", r.realm.Name, intact[0].Name)
	err = errors.Join(killNodes(nodes...), runConcurrently(damageSteps))
	for _, node := range nodes {
		if node == intact[0] {
			err = errors.Join(err, notify.Sleep(ctx, absenceDuration))
		}
		err = errors.Join(err, node.Start())
	}
	endOutage()
	return errors.Join(err, runConcurrently(repairs))
}

func (r realmInjector) prepareDamage(ctx context.Context, random *rand.Rand, nodes []*fleet.Node, faults []diskFault) (damageSteps, repairs []func() error, err error) {
	for _, node := range nodes {
		fault, target := traffic.ChooseItem(random, faults...), faultTarget{realmInjector: r, node: node, random: traffic.DeriveRandom(random)}
		endPreparation := r.beginFault(newNodeFaultRecord(node), "node %s: prepare %s", node.Name, fault.name)
		damage, err := fault.prepare(ctx, target)
		endPreparation()
		if err != nil {
			return nil, nil, err
		}
		damageSteps = append(damageSteps, func() error {
			defer r.beginFault(newNodeFaultRecord(node), "node %s: %s", node.Name, fault.name)()
			return damage()
		})
		repairs = append(repairs, func() error {
			defer r.beginFault(newNodeFaultRecord(node), "node %s: repair", node.Name)()
			return target.waitForRepair(ctx)
		})
	}
	return damageSteps, repairs, nil
}

// killDuringSlowWrites slows the disks first, so that many appends are written but not yet acknowledged.
func killDuringSlowWrites(ctx context.Context, nodes []*fleet.Node) error {
	setSyncDelays := func(milliseconds float64) (err error) {
		for _, node := range nodes {
			err = errors.Join(err, node.SetDisk(ctx, fleet.DiskSettings{SyncDelayMilliseconds: milliseconds}))
		}
		return err
	}
	return errors.Join(setSyncDelays(1000), notify.Sleep(ctx, 1500*time.Millisecond), killNodes(nodes...), setSyncDelays(0))
}
