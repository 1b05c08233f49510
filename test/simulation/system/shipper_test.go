package system

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/storage"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/transfer"
	"github.com/kolvana/realmlog/test/simulation"
)

const (
	stepDelay     = 20 * time.Millisecond
	proposalDelay = 35 * time.Millisecond
)

// shipper drives packages plan and replica for one server.
type shipper struct {
	*server
	view    *plan.View
	health  plan.Health
	dialers []*plan.Dialer
	links   []*link
	// mirrors is sorted by origin.
	mirrors []*mirror
	reports map[*simulation.Node]receivedReport

	isStepDue, isProposing bool
	publishedReport        []byte
	publishTime            time.Duration
}

type receivedReport struct {
	*plan.Report
	sendTime, receiveTime time.Duration
}

func newShipper(owner *server) *shipper {
	s := &shipper{server: owner, view: plan.NewView(&plan.Report{Node: owner.node.Name}, nil), reports: map[*simulation.Node]receivedReport{}}
	for _, uplink := range s.realm.policy.Uplinks {
		s.dialers = append(s.dialers, plan.NewDialer(uplink.Addresses, s.Random))
		for _, origin := range uplink.ListOrigins() {
			s.addOrigin(origin)
		}
	}
	return s
}

func (s *shipper) addOrigin(origin string) {
	index, found := slices.BinarySearchFunc(s.mirrors, origin, func(m *mirror, origin string) int { return strings.Compare(m.Origin, origin) })
	if !found {
		s.DeclareOrigin(origin)
		s.mirrors = slices.Insert(s.mirrors, index, &mirror{Mirror: replica.NewMirror(s.server, origin), owner: s, needsAttempt: true})
	}
}

func (s *shipper) requestStep() {
	if !s.isStepDue && s.isRunning() {
		s.isStepDue = true
		s.schedule(s.DrawDuration(2*stepDelay), s.step)
	}
}

func (s *shipper) step() {
	s.isStepDue = false
	status := s.node.Status()
	s.view = s.buildView(&status)
	if s.view.Local.Whole && !s.node.DataLost && !s.realm.damagedNodes[s.node] {
		delete(s.realm.rebuildingNodes, s.node)
	}
	for _, m := range s.mirrors {
		if changed := m.AssignSource(s.WallTime(), s.view, status.Confirmed && !s.reserve.IsFull()); status.Confirmed && (changed || m.needsAttempt) {
			m.startAttempt()
		}
	}
	for _, reported := range s.view.Local.Links {
		if s.view.ShouldClose(reported.LinkID) {
			s.findLink(reported.LinkID).close()
		}
	}
	s.publishReport()
	if status.Confirmed {
		s.dialUplinks()
		s.proposeWatermarks(plan.NewQuorum(status.Members, status.Epochs, nil))
	}
}

func (s *shipper) buildView(status *consensus.Status) *plan.View {
	var peers []*plan.Report
	for _, node := range s.realm.Nodes {
		if received, found := s.reports[node]; found && s.Now()-received.receiveTime < plan.ReportTimeout {
			peers = append(peers, received.Report)
		}
	}
	local, origins := &plan.Report{Node: s.node.Name, BootEpoch: status.BootEpoch, AppliedIndex: s.view.Local.AppliedIndex}, replica.ListOrigins(s)
	if s.Now()-s.publishTime >= plan.LivenessInterval || s.DrawBool(0.2) {
		local.AppliedIndex = uint64(status.AppliedIndex)
	}
	for _, origin := range origins {
		s.addOrigin(origin.Realm)
	}
	for _, m := range s.mirrors {
		if status.Confirmed {
			report, isOutdated := m.BuildReport()
			local.Mirrors, m.needsAttempt = append(local.Mirrors, report), m.needsAttempt || isOutdated
		}
	}
	s.health.Update(s.WallTime(), plan.NodeState{Confirmed: status.Confirmed, HasLeader: status.Leader != "", Writable: !s.reserve.IsFull(), Origins: origins}, local, peers)
	for _, carried := range s.links {
		local.Links = append(local.Links, carried.BuildReport(s, &s.realm.policy, local.HasQuorum))
	}
	return plan.NewView(local, peers)
}

func (s *shipper) publishReport() {
	sent := receivedReport{Report: s.view.Local, sendTime: s.Now()}
	message, urgentFields := (&plan.Gossip{Report: *sent.Report}).Encode(), sent.EncodeUrgentFields()
	if bytes.Equal(urgentFields, s.publishedReport) && s.Now()-s.publishTime < plan.ReportInterval-plan.LivenessInterval {
		return
	}
	s.publishedReport, s.publishTime = urgentFields, s.Now()
	for _, node := range s.realm.Nodes {
		if peer := s.realm.findServer(node); peer != s.server && s.canReach(peer) {
			s.realm.Network.Send(s.node.Name, node.Name, len(message), func() { peer.shipper.receiveReport(s.node, sent) })
		}
	}
}

func (s *shipper) receiveReport(from *simulation.Node, report receivedReport) {
	if report.receiveTime = s.Now(); report.sendTime > s.reports[from].sendTime {
		s.reports[from] = report
		for _, reported := range report.Mirrors {
			s.addOrigin(reported.Origin)
		}
		s.requestStep()
	}
}

func (s *shipper) proposeWatermarks(quorum plan.Quorum) {
	if s.isProposing {
		return
	}
	var batch []machine.Watermark
	for _, m := range s.mirrors {
		if watermark, found := m.ChooseWatermark(s.view, quorum); found {
			batch = append(batch, watermark)
		}
	}
	if command, err := s.View().PlanWatermarks(batch); len(batch) > 0 && err == nil {
		s.isProposing = true
		s.proposeCommand(command, func([]api.AppendResult, error) { s.schedule(proposalDelay, func() { s.isProposing = false }) })
	}
}

// mirror is the writer of a replica.Mirror.
type mirror struct {
	*replica.Mirror
	owner                   *shipper
	fetch                   *fetch
	needsAttempt, isSyncDue bool
}

func (m *mirror) startAttempt() {
	m.fetch.cancel()
	m.needsAttempt = false
	attempt, err := m.StartAttempt()
	m.requestSync()
	m.owner.requestStep()
	if err != nil {
		m.owner.schedule(replica.MaxRetryDelay, func() { m.needsAttempt = true })
	} else if attempt.Source != (plan.Source{}) {
		if m.fetch, err = m.startFetch(attempt); err != nil {
			m.failAttempt(attempt, err)
		}
	}
}

// unindexedSink stores blocks as a node does during a catch-up. Only reads index them.
type unindexedSink struct{ *storage.Log }

func (s unindexedSink) AppendBlock(raw []byte, verifyChain bool) error {
	return s.AppendUnindexed(raw, verifyChain)
}

// selectSink defers indexing in every second boot, because no simulated backlog is long enough to cause that.
func (m *mirror) selectSink(log *storage.Log) transfer.Sink {
	if m.owner.node.BootCount%2 == 0 {
		return unindexedSink{log}
	}
	return log
}

func (m *mirror) startFetch(attempt replica.Attempt) (*fetch, error) {
	s, source, onEnd := m.owner, attempt.Source, func(err error) { m.failAttempt(attempt, err) }
	receiver, err := transfer.NewReceiver(attempt.LogName(), m.selectSink(attempt.Log), transfer.FetchOptions{
		VerifyChain: source.IsLink(), MaxWindowBytes: s.realm.maxWindowBytes,
		OnProgress: func(_, _ api.Position) {
			m.requestSync()
			s.wakeUploads()
		},
	})
	if err != nil {
		return nil, err
	}
	if carried := s.findLink(source.Link); carried != nil {
		return carried.startFetch(receiver, onEnd), nil
	}
	if !source.IsLink() {
		if peer := s.realm.findServer(s.realm.FindNode(source.Peer)); s.canReach(peer) {
			return s.fetchFromPeer(peer, receiver, onEnd), nil
		}
	}
	return nil, errConnectionClosed
}

func (m *mirror) failAttempt(attempt replica.Attempt, err error) {
	s := m.owner
	s.logger.Info("a transfer failed", "node", s.node.Name, "origin", m.Origin, "source", attempt.Source, "error", err)
	m.FailAttempt(s.WallTime(), s.view, attempt, err)
	m.needsAttempt = true
	if _, isFork := errors.AsType[*transfer.ForkError](err); isFork || errors.Is(err, eventlog.ErrChainMismatch) || errors.Is(err, codec.ErrMalformed) {
		s.Failf("remote prefix: node %s cannot continue its mirror of %s from %s: %w", s.node.Name, m.Origin, attempt.Source, err)
	}
}

func (m *mirror) requestSync() {
	if s := m.owner; !m.isSyncDue {
		m.isSyncDue = true
		s.schedule(s.DrawDuration(4*s.node.SyncLatency), m.syncLog)
	}
}

func (m *mirror) syncLog() {
	s := m.owner
	if m.isSyncDue = false; !m.NeedsSync(s.WallTime()) {
		return
	}
	if isBlocked, err := m.Sync(s.WallTime); s.node.CheckError(err) && isBlocked {
		s.schedule(replica.MaxRetryDelay, m.requestSync)
	}
	s.requestStep()
}
