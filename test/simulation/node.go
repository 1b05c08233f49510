package simulation

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/consensus/core"
)

// DefaultSyncLatency is the Node.SyncLatency of a healthy disk.
const DefaultSyncLatency = 4 * time.Millisecond

// ErrPowerLoss is returned by a disk operation during which the power fails, and by all later ones.
var ErrPowerLoss = errors.New("simulated power loss")

// Node is a machine: a disk, a wall clock and at most one process.
type Node struct {
	Name string
	// Config is passed to consensus.Load, with FS and Machine filled in.
	Config consensus.Config
	// FS may be replaced while the node is down.
	FS *vfs.Memory
	// A write takes between half of SyncLatency and all of it.
	SyncLatency time.Duration
	// ClockOffset is the error of the wall clock.
	ClockOffset time.Duration
	// DataLost is set with a disk fault. It is cleared once the node has durably caught up.
	DataLost bool
	// DataLossCount is the count of disk faults that Faults has injected.
	DataLossCount int
	// BootCount is the count of processes started so far.
	BootCount int
	// ExpectedError, if set, ends the process without a violation.
	ExpectedError error

	realm *Realm
	// isJoining is DataLost for the empty disk of a node that is not an initial member.
	isJoining bool
	// process is nil while the node is down.
	process *process
}

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool { return n.process != nil }

// IsResponsive reports whether the node has a process that is not paused.
func (n *Node) IsResponsive() bool { return n.process != nil && !n.process.paused }

// Machine returns the state machine of the running process.
func (n *Node) Machine() consensus.StateMachine { return n.process.machine }

// Status returns the zero Status while the node is down.
func (n *Node) Status() consensus.Status {
	if n.process == nil {
		return consensus.Status{}
	}
	return n.process.core.Status()
}

// Step passes an input to the core of the running process and dispatches the output.
func (n *Node) Step(input func(*core.Core)) {
	current := n.process
	current.step(func() { input(current.core) })
}

// After schedules action in the running process: a pause delays it and a crash cancels it.
func (n *Node) After(delay time.Duration, action func()) { n.process.after(delay, action) }

// AfterFuture calls action in the running process soon after future is resolved.
func (n *Node) AfterFuture(future *core.Future, action func(error)) {
	delay := 100 * time.Microsecond
	var poll func()
	poll = func() {
		delay += delay / 2
		if IsResolved(future) {
			action(future.Err())
		} else {
			n.After(delay, poll)
		}
	}
	n.After(0, poll)
}

// StartNodes calls Start on each of nodes.
func StartNodes(nodes ...*Node) {
	for _, node := range nodes {
		node.Start()
	}
}

// CutPower calls CutPower on each of nodes.
func CutPower(nodes ...*Node) {
	for _, node := range nodes {
		node.CutPower()
	}
}

// Start boots the node unless it is running. It stays down if it loses power or finds its disk full.
func (n *Node) Start() {
	if n.process != nil {
		return
	}
	n.BootCount++
	n.Config.Logger.Info("booting", "boot_count", n.BootCount)
	config, random := n.Config, n.realm.Scheduler.Random
	config.FS = n.FS
	started := &process{node: n, scheduler: n.realm.Scheduler, startedAt: n.realm.Scheduler.Now()}
	var err error
	config.Machine, err = n.realm.NewMachine(n)
	if err == nil {
		started.machine = config.Machine
		started.core, started.disk, err = consensus.Load(config, rand.New(rand.NewPCG(random.Uint64(), random.Uint64())))
	}
	if !errors.Is(err, syscall.ENOSPC) && n.CheckError(err) {
		n.process = started
		started.step(func() {})
	}
}

// CheckError reports whether the process continues after an operation that
// returned err. An armed power loss crashes the node, EIO ends the process, and
// any other error is a violation.
func (n *Node) CheckError(err error) bool {
	if errors.Is(err, ErrPowerLoss) {
		n.CutPower()
	} else if errors.Is(err, syscall.EIO) || err != nil && errors.Is(err, n.ExpectedError) {
		n.Kill()
	} else if err != nil {
		n.realm.Scheduler.Failf("node %s: %w", n.Name, err)
	}
	return err == nil
}

// Kill ends the process. Unsynced data survives, and peers find their connections refused.
func (n *Node) Kill() {
	n.Config.Logger.Info("fault: the process ends")
	n.process, n.FS = nil, n.FS.Clone()
	for _, peer := range n.realm.Nodes {
		n.realm.Network.Send(n.Name, peer.Name, 0, func() {
			if peer.IsResponsive() {
				peer.Step(func(c *core.Core) { c.ReportUnreachable(n.Name) })
			}
		})
	}
}

// CutPower ends the process silently and keeps a random part of the unsynced data.
func (n *Node) CutPower() {
	n.Config.Logger.Info("fault: power loss")
	n.process, n.FS = nil, n.FS.Crash(n.realm.Scheduler.Random)
}

// ArmPowerLoss cuts the power after operationCount further disk operations.
func (n *Node) ArmPowerLoss(operationCount int) {
	n.FS.SetHook(func(vfs.Operation, string) error {
		operationCount--
		if operationCount < 0 {
			return n.StartPowerLoss()
		}
		return nil
	})
}

// StartPowerLoss is for a vfs.Hook, which returns its result. The power is cut even if the caller ignores that error.
func (n *Node) StartPowerLoss() error {
	failed := n.FS
	n.realm.Scheduler.After(0, func() {
		if n.FS == failed {
			n.CutPower()
		}
	})
	return ErrPowerLoss
}

// ArmIOError makes one call of operation return EIO, after skipCount further calls.
func (n *Node) ArmIOError(operation vfs.Operation, skipCount int) {
	n.FS.SetHook(func(current vfs.Operation, path string) error {
		if current != operation {
			return nil
		}
		skipCount--
		if skipCount == -1 {
			n.Config.Logger.Info("fault: EIO", "operation", operation, "path", path)
			return syscall.EIO
		}
		return nil
	})
}

// RefuseGrowth makes every write that extends a file return ENOSPC, until another file shrinks.
func (n *Node) RefuseGrowth() { n.FS.SetCapacity(n.FS.UsedBytes() + 1) }

// RefuseWrites makes every write return ENOSPC, also one into a preallocated WAL file.
func (n *Node) RefuseWrites() {
	n.FS.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationWrite {
			return syscall.ENOSPC
		}
		return nil
	})
}

// Pause stops the process, if any. Its monotonic clock continues.
func (n *Node) Pause() {
	if n.process != nil {
		n.process.paused = true
	}
}

// Resume continues a paused process, which handles its pending events in random order.
func (n *Node) Resume() {
	if n.process == nil {
		return
	}
	pending := n.process.pending
	n.process.paused, n.process.pending = false, nil
	for _, action := range pending {
		n.After(n.realm.Scheduler.DrawDuration(time.Millisecond), action)
	}
}

// Repair ends every fault of the machine except a wrong clock and lost data, and starts it.
func (n *Node) Repair() {
	n.SyncLatency = DefaultSyncLatency
	n.FS.SetHook(nil)
	n.FS.SetCapacity(0)
	n.Resume()
	n.Start()
}
