package system

import (
	"errors"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/test/simulation"
)

// setPaths passes traffic between the nodes of the uplink's realms for which isOpen holds, and blocks the rest.
func (u uplink) setPaths(isOpen func(from, to *simulation.Node) bool) {
	network := u[0].fleet.uplinkNetwork
	for index, source := range u {
		for _, from := range source.Nodes {
			for _, to := range u[1-index].Nodes {
				network.Block(from.Name, to.Name)
				if isOpen(from, to) && u[0] != u[0].fleet.absentSite {
					network.Unblock(from.Name, to.Name)
				}
			}
		}
	}
}

func (u uplink) cut()  { u.setPaths(func(_, _ *simulation.Node) bool { return false }) }
func (u uplink) heal() { u.setPaths(func(_, _ *simulation.Node) bool { return true }) }

// disturbUplinks changes the state of random uplinks until stop is called. At least one is always cut.
func (f *fleet) disturbUplinks() (stop func()) {
	alwaysCut := f.uplinks[0]
	return f.Repeat(simulation.DrawItem(f.Scheduler, 500*time.Millisecond, 3*time.Second), func() {
		changed := simulation.DrawItem(f.Scheduler, f.uplinks...)
		side := simulation.DrawItem(f.Scheduler, changed[:]...)
		gateway := simulation.DrawItem(f.Scheduler, side.Nodes...)
		simulation.DrawItem(f.Scheduler, changed.heal, changed.heal, changed.heal, changed.cut,
			func() {
				changed.setPaths(func(from, to *simulation.Node) bool { return from == gateway || to == gateway })
			},
			func() {
				changed.setPaths(func(from, _ *simulation.Node) bool { return slices.Contains(side.Nodes, from) })
			},
		)()
		if changed == alwaysCut && f.DrawBool(0.5) {
			alwaysCut = simulation.DrawItem(f.Scheduler, f.uplinks...)
		}
		alwaysCut.cut()
	})
}

// rotateUplinks heals each uplink in turn while all others are cut.
func (f *fleet) rotateUplinks(index int) {
	const uptime = 10 * time.Second
	for _, other := range f.uplinks {
		other.cut()
	}
	f.uplinks[index%len(f.uplinks)].heal()
	f.After(uptime, func() { f.rotateUplinks(index + 1) })
}

// disturbNodes injects faults into r until stop is called. Every node must have been serving.
func (r *realm) disturbNodes() (stop func()) {
	f, inject := r.fleet, r.injectFault
	if r.faults.MaxLossCount > 0 && (r.faults.FillsDisksDuringRollbacks || f.DrawBool(0.25)) {
		victims := simulation.DrawItems(f.Scheduler, r.faults.MaxLossCount, r.Nodes)
		inject, r.hasRollbacks = func() { r.faults.InjectRollback(victims) }, true
	}
	clocks := simulation.NewClockFaults(f.Scheduler, r.Nodes)
	return f.Repeat(simulation.DrawItem(f.Scheduler, 200*time.Millisecond, time.Second, 3*time.Second), func() {
		inject()
		if len(r.Nodes) >= 3 && f.DrawBool(0.2) {
			clocks.Step()
		}
	})
}

func (r *realm) injectFault() {
	f := r.fleet
	switch node := simulation.DrawItem(f.Scheduler, r.Nodes...); {
	case f.DrawBool(0.1):
		operation := simulation.DrawItem(f.Scheduler, vfs.OperationSync, vfs.OperationSync, vfs.OperationSyncDir, vfs.OperationWrite,
			vfs.OperationRead, vfs.OperationCreate, vfs.OperationRename, vfs.OperationRemove)
		node.ArmIOError(operation, f.Random.IntN(8))
	case f.DrawBool(0.04):
		f.logger.Info("fault: limiting the disk", "node", node.Name)
		node.FS.SetCapacity(node.FS.UsedBytes() + f.Random.Int64N(simulation.DrawItem[int64](f.Scheduler, 20<<10, reserveBytes)))
	case f.DrawBool(0.1) && r.faults.CanLoseData(node):
		r.damagedNodes[node] = true
		r.faults.LoseData(node, r.damageStore)
	case f.DrawBool(0.04):
		node.ArmPowerLoss(f.Random.IntN(200))
	case f.DrawBool(0.04) && node.IsResponsive():
		node.Step(func(c *core.Core) { c.TransferLeadership() })
	default:
		r.faults.InjectAny()
	}
}

func (r *realm) damageStore(node *simulation.Node) (err error) {
	for range 1 + r.fleet.Random.IntN(6) {
		damage := simulation.DrawItem(r.Scheduler, r.faults.FlipBit, r.faults.TruncateFile, r.faults.RemoveFile)(storeDirectory)
		err = errors.Join(err, damage(node))
	}
	return err
}
