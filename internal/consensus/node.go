package consensus

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/disk"
	"github.com/kolvana/realmlog/internal/consensus/mesh"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// timerSlack is how much too early the timer may stay set, so that most steps do not reset it.
const timerSlack = 20 * time.Millisecond

// Node is one member of a realm. Its methods are safe for concurrent use.
//
// There is no event loop, because waking a thread costs more than a step.
// Whichever goroutine has an input takes the mutex and steps the Core. Then it
// writes the small messages, which does not wait.
// Work that can block goes to other goroutines: one per peer connection, one for
// the WAL and one for the state machine. So heartbeats never wait for a disk or a socket.
type Node struct {
	config  Config
	disk    *disk.Disk
	mesh    *mesh.Mesh
	started time.Time
	changed notify.Broadcaster

	// writes is never full, because the Core has one record in flight.
	writes chan *wire.Record

	taskSignal, maintenanceSignal chan struct{}
	failure                       chan error

	// requestMutex is held by a request while it waits for mutex, so that the timer, the peers and the disk wait
	// behind at most one request. Without spare CPU, each waiter can add a round of the scheduler to that time.
	requestMutex sync.Mutex

	mutex sync.Mutex
	core  *core.Core
	// elapsed is the monotonic time of the current step.
	elapsed time.Duration
	timer   *time.Timer
	// timerDeadline is the monotonic time at which timer fires; 0 if it is not set.
	timerDeadline time.Duration
	cancelInstall context.CancelFunc
}

// Open opens the node's directory and restores its state machine. Run releases the directory.
func Open(config Config) (*Node, error) {
	protocol, storage, err := Load(config, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	if err != nil {
		return nil, err
	}
	n := &Node{
		config: config, core: protocol, disk: storage, started: time.Now(), timer: time.NewTimer(0),
		writes: make(chan *wire.Record, 1), taskSignal: make(chan struct{}, 1), maintenanceSignal: make(chan struct{}, 1),
		failure: make(chan error, 1), cancelInstall: func() {},
	}
	n.mesh = mesh.New(mesh.Config{
		Realm: config.Realm, Network: config.Network, MaxMessageBytes: core.MaxMessageBytes,
		OnMessage: func(from string, message wire.Message) { n.step(func() { n.core.Receive(from, message) }) },
		OnRefusal: func(name string) { n.step(func() { n.core.ReportUnreachable(name) }) },
	})
	return n, nil
}

// Run operates the node until ctx is done, and then returns nil. Any error is
// fatal, such as a failed sync. It may be called once.
func (n *Node) Run(ctx context.Context) error {
	group, runContext := errgroup.WithContext(ctx)
	startWorker := func(work func(context.Context) error) {
		group.Go(func() error {
			// The state machine reports shutdown as an error of its own choice.
			if err := work(runContext); ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	n.mesh.Start()
	defer n.mesh.Close()
	startWorker(n.runTimer)
	startWorker(n.runWriter)
	startWorker(n.runMaintenance)
	startWorker(func(ctx context.Context) error { return n.runMachine(ctx, startWorker) })
	return errors.Join(group.Wait(), n.disk.Close())
}

// runTimer also ends all pending requests at shutdown, even if another worker is blocked.
func (n *Node) runTimer(ctx context.Context) error {
	defer n.changed.Broadcast()
	defer n.step(n.core.Stop)
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-n.failure:
			return err
		case <-n.timer.C:
			n.step(func() { n.timerDeadline = 0 })
		}
	}
}

// step runs input on the Core and dispatches the output.
func (n *Node) step(input func()) {
	n.lockCore()
	input()
	n.flushAndUnlock()
}

func (n *Node) lockCore() {
	now := time.Now()
	elapsed := now.Sub(n.started)
	if n.config.Now != nil {
		now = n.config.Now()
	}
	n.mutex.Lock()
	// The clocks are read outside the mutex, so an earlier reading can arrive later.
	if elapsed >= n.elapsed {
		n.elapsed = elapsed
		n.core.Advance(elapsed, now)
	}
}

// lockForRequest calls lock, which takes mutex, for an exported method with any number of concurrent callers.
func (n *Node) lockForRequest(lock func()) {
	n.requestMutex.Lock()
	defer n.requestMutex.Unlock()
	lock()
}

func (n *Node) flushAndUnlock() {
	output := n.core.Flush()
	for _, envelope := range output.Messages {
		n.mesh.Send(envelope.To, envelope.Address, envelope.Message)
	}
	clear(output.Messages)
	record := n.core.TakeWrite()
	if output.HasTask {
		notify.Signal(n.taskSignal)
	}
	if output.CancelInstall {
		n.cancelInstall()
	}
	if deadline := n.elapsed + output.TimerDelay; n.timerDeadline == 0 || deadline < n.timerDeadline || deadline > n.timerDeadline+timerSlack {
		n.timerDeadline = deadline
		n.timer.Reset(output.TimerDelay)
	}
	if output.Err != nil {
		n.reportFailure(output.Err)
	}
	n.mutex.Unlock()

	if len(output.Messages) > 0 {
		n.mesh.Flush()
	}
	if record != nil {
		n.writes <- record
	}
	if output.StatusChanged {
		n.changed.Broadcast()
	}
	for _, failure := range output.Failures {
		for _, proposal := range failure.Proposals {
			proposal.Fail(failure.Err)
		}
	}
}

// reportFailure ends Run with err, unless an earlier failure does.
func (n *Node) reportFailure(err error) {
	select {
	case n.failure <- err:
	default:
	}
}

// Status returns the node's view of its realm.
func (n *Node) Status() Status {
	n.lockForRequest(n.mutex.Lock)
	defer n.mutex.Unlock()
	return n.core.Status()
}

// ListUnappliedEntries is core.Core.ListUnappliedEntries.
func (n *Node) ListUnappliedEntries() []Entry {
	n.lockForRequest(n.mutex.Lock)
	defer n.mutex.Unlock()
	return n.core.ListUnappliedEntries()
}

// Changed returns a channel that is closed at the next change of Status, other than of its indexes and latencies.
func (n *Node) Changed() <-chan struct{} { return n.changed.Changed() }

// Now returns the realm clock.
func (n *Node) Now() time.Time {
	n.lockForRequest(n.lockCore)
	defer n.mutex.Unlock()
	return n.core.Now()
}

// ClockStatus describes the realm clock, without CommitTimeOffset.
func (n *Node) ClockStatus() api.ClockStatus {
	n.lockForRequest(n.lockCore)
	defer n.mutex.Unlock()
	return n.core.ClockStatus()
}

// ObserveLinkedClock records the current reading of a linked realm's clock.
func (n *Node) ObserveLinkedClock(realm string, reading time.Time) {
	n.lockForRequest(n.lockCore)
	defer n.mutex.Unlock()
	n.core.ObserveLinkedClock(realm, reading)
}
