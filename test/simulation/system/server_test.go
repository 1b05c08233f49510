package system

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/test/simulation"
)

const (
	storeDirectory      = "/data/store"
	stallTimeout        = 10 * time.Second
	maintenanceInterval = 500 * time.Millisecond
	reserveBytes        = 4 << 20
)

// server is one boot of a node. It is the node's consensus.StateMachine and replica.Store.
type server struct {
	*fleet
	*machine.Machine
	realm   *realm
	node    *simulation.Node
	shipper *shipper
	reserve *machine.DiskReserve

	uploads         []*upload
	restartHandlers []func()
	repairFetch     *fetch
	// installFetch belongs to the Install of installManifest. If it met another history, installFork says so.
	installFetch    *fetch
	installManifest []byte
	installFork     error
}

func (r *realm) bootServer(node *simulation.Node) (_ consensus.StateMachine, err error) {
	if previous := r.servers[node]; previous != nil {
		for _, handle := range previous.restartHandlers {
			handle()
		}
		previous.restartHandlers = nil
	}
	// Damage to the store may first show in a later boot.
	node.DataLost = node.DataLost || r.damagedNodes[node]
	r.rebuildingNodes[node] = r.rebuildingNodes[node] || node.DataLost
	s := &server{fleet: r.fleet, realm: r, node: node}
	s.Machine, err = machine.Open(machine.Config{
		RetentionPolicy: model.RetentionPolicy{}, JournalBytesPerLog: journalBytesPerLog,
		FS: node.FS, Directory: storeDirectory, Realm: r.name, Node: node.Name, CallPeers: s.callPeers, IsStorageNode: s.isStorageNode, Resources: indexedlog.NewResources(r.resources),
		Archive: r.newArchiveReader(), ReadLinked: s.readLinked, Fetch: s.fetchSnapshotLog, CallUplink: s.callUplink, OnChange: s.handleChange, IsConfirmed: func() bool { return node.Status().Confirmed },
	})
	if err != nil {
		return nil, err
	}
	r.servers[node], s.shipper = s, newShipper(s)
	s.reserve = &machine.DiskReserve{Machine: s.Machine, Node: node.Name, MinFreeBytes: r.minFreeBytes, ReadStatus: node.Status}
	s.reserve.CheckFreeSpace()
	s.After(0, func() {
		s.repeat(machine.DiskCheckInterval, s.monitorDisk)
		s.repeat(maintenanceInterval, s.maintainLogs)
		s.repeat(maintenanceInterval, s.fillArchives)
		s.repeat(maintenanceInterval, s.advanceCheckpoint)
		s.repeat(plan.LivenessInterval, s.shipper.requestStep)
		s.startRelocator()
		s.startRetention()
		s.startArchiver()
		s.repeat(exportPlanInterval, s.shipper.recordExports)
		s.repeat(planInterval, newPlanner(s).runRound)
	})
	return s, nil
}

func (s *server) isRunning() bool { return s.node.IsRunning() && s.node.Machine() == s }

// schedule runs action in this boot: a pause delays it and a crash cancels it.
func (s *server) schedule(delay time.Duration, action func()) {
	if s.isRunning() {
		s.node.After(delay, action)
	}
}

func (s *server) repeat(interval time.Duration, action func()) {
	s.schedule(interval, func() {
		action()
		s.repeat(interval, action)
	})
}

func (s *server) stepCore(input func(*core.Core)) {
	if s.isRunning() {
		s.node.Step(input)
	}
}

func (s *server) readRealmClock() (now time.Time) {
	s.stepCore(func(c *core.Core) { now = c.Now() })
	return now
}

// proposeCommand calls done from a later event, so that done may use the core.
func (s *server) proposeCommand(command []byte, done api.AppendCallback) {
	proposal := machine.NewProposal(command, func(results []api.AppendResult, err error) { s.schedule(0, func() { done(results, err) }) })
	s.stepCore(func(c *core.Core) { c.Propose(proposal) })
}

func (s *server) Origin(realm string) (machine.Origin, bool) { return s.View().Origin(realm) }
func (s *server) FormatVersion() format.Version              { return s.View().FormatVersion() }
func (s *server) Origins() []machine.Origin                  { return s.View().Origins() }

func (s *server) convertBlocked(err error) error {
	if machine.IsBlocked(err) {
		s.counts["blocked_operations"]++
		return simulation.ErrWouldBlock
	}
	return err
}

func (s *server) Apply(entries []consensus.Entry) error {
	for _, entry := range entries {
		s.realm.history.commitEntry(entry)
		s.checkEntryFormat(entry)
	}
	defer setUntil(&s.realm.isApplying)()
	return s.convertBlocked(s.Machine.Apply(entries))
}

func (s *server) Checkpoint() ([]byte, func() error, error) {
	manifest, sync, err := s.Machine.Checkpoint()
	return manifest, func() error { return s.convertBlocked(sync()) }, s.convertBlocked(err)
}

func (s *server) Install(ctx context.Context, manifest []byte) error {
	if !bytes.Equal(manifest, s.installManifest) {
		s.checkSnapshotFormat(manifest)
		s.installFetch.cancel()
		s.installManifest, s.installFork = manifest, nil
	}
	if s.installFetch.isActive() {
		return simulation.ErrWouldBlock
	}
	defer setUntil(&s.realm.isCutOff)()
	if s.node.Status().AwaitsFirstLeader {
		if err := s.InstallMirrors(ctx, manifest); err != nil {
			return s.convertBlocked(err)
		}
	}
	err := s.Machine.Install(ctx, manifest)
	if err == nil {
		s.counts["installed_snapshots"]++
	}
	return s.convertBlocked(err)
}

// fetchSnapshotLog starts a transfer from a peer that holds target. A later Install sees its result.
func (s *server) fetchSnapshotLog(_ context.Context, name string, sink transfer.Sink, target event.Mark) error {
	if err := s.installFork; err != nil {
		s.installFork = nil
		return err
	}
	receiver, err := transfer.NewReceiver(name, sink, transfer.FetchOptions{Until: target.Position})
	if err != nil {
		return err
	}
	if peer := s.drawPeer(); peer != nil && peer.holdsMark(name, target) {
		s.installFetch = s.fetchFromPeer(peer, receiver, func(err error) {
			if _, isFork := errors.AsType[*transfer.ForkError](err); isFork {
				s.installFork = err
			}
		})
		s.installFetch.failWhenStalled(stallTimeout)
	}
	return simulation.ErrWouldBlock
}

// drawPeer returns a random other node, or nil if that node is unreachable.
func (s *server) drawPeer() *server {
	if peer := s.realm.drawServer(); peer != s && s.canReach(peer) {
		return peer
	}
	return nil
}

func (s *server) holdsMark(name string, mark event.Mark) bool {
	log, err := s.FindLog(name)
	return err == nil && log.Contains(mark)
}

func (s *server) handleChange(change machine.Change) {
	s.realm.history.checkApplied(s.node.Name, change.Events)
	s.reserve.CountWrittenBytes(change.Events)
	if change.Origins {
		s.realm.observeWatermarks(s.View())
		s.realm.observePlacements(s.View())
		s.shipper.requestStep()
	}
	if len(s.uploads) > 0 {
		s.schedule(0, s.wakeUploads)
	}
}

func (s *server) monitorDisk() {
	s.reserve.CheckFreeSpace()
	if s.reserve.ShouldTransferLeadership() {
		s.stepCore(func(c *core.Core) { c.TransferLeadership() })
	}
	if command := s.reserve.PlanDiskState(); command != nil {
		s.proposeCommand(command, ignoreAnswer)
	}
}

// maintainLogs takes one step of index maintenance, scrubbing and repair. As in production, a failed step is repeated later.
func (s *server) maintainLogs() {
	defer setUntil(&s.realm.isCutOff)()
	if !s.node.CheckError(s.CheckWritable()) {
		return
	}
	logs, err := s.View().OpenLogs()
	isIntact := err == nil && s.node.Status().Confirmed
	for _, log := range logs {
		if log.Indexed != nil {
			if worked, err := log.Indexed.Maintain(); worked && err == nil {
				s.counts["index_steps"]++
			}
		}
		if s.realm.damagedNodes[s.node] && isIntact || s.DrawBool(0.01) {
			_, err := log.Events.Scrub(0, math.MaxInt)
			isIntact = isIntact && err == nil && len(log.Events.Damaged()) == 0
		}
		if damaged := log.Events.Damaged(); len(damaged) > 0 && !s.repairFetch.isActive() {
			s.repairRange(log, simulation.DrawItem(s.Scheduler, damaged...))
		}
		s.fillSegments(log.History)
	}
	if isIntact {
		delete(s.realm.damagedNodes, s.node)
	}
}

func (s *server) repairRange(log machine.Log, damaged eventlog.Range) {
	receiver, err := transfer.NewRepairReceiver(log.PeerName, log.Events, damaged)
	peer := s.drawPeer()
	if err != nil || peer == nil {
		_, _ = log.Events.ConfirmDamage(damaged)
		return
	}
	s.repairFetch = s.fetchFromPeer(peer, receiver, func(err error) {
		if err == nil {
			s.counts["repaired_ranges"]++
		}
	})
	s.repairFetch.failWhenStalled(stallTimeout)
}

// admitRead calls read with a view that is as current as isStale requires, or never.
func (s *server) admitRead(isStale bool, read func(*machine.View)) {
	if isStale {
		if !s.node.Status().Damaged {
			read(s.View())
		}
		return
	}
	s.stepCore(func(c *core.Core) {
		s.node.AfterFuture(c.ReadBarrier(), func(err error) {
			if err == nil && s.View().Position() > 0 {
				read(s.View())
			}
		})
	})
}
