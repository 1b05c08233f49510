package system

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/test/simulation"
)

const (
	stepDelay     = 20 * time.Millisecond
	proposalDelay = 35 * time.Millisecond
)

// shipper drives packages plan and replica for one server.
type shipper struct {
	*server
	exporter *replica.Exporter
	placer   replica.Placer
	view     *plan.View
	health   plan.Health
	dialers  []*plan.Dialer
	links    []*link
	// mirrors is sorted by origin.
	mirrors []*mirror
	reports map[*simulation.Node]receivedReport

	isStepDue, isProposing, isAccepting, isPlacing bool
	publishedReport                                []byte
	publishTime                                    time.Duration
}

type receivedReport struct {
	*plan.Report
	sendTime, receiveTime time.Duration
}

func newShipper(owner *server) *shipper {
	s := &shipper{server: owner, exporter: owner.newExporter(), view: plan.NewView(&plan.Report{Node: owner.node.Name}, nil), reports: map[*simulation.Node]receivedReport{}}
	s.placer = replica.Placer{Policy: &s.realm.policy, MinPlacedEvents: s.realm.minPlacedEvents}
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
	if s.view.Local.CaughtUp && !s.node.DataLost && !s.realm.damagedNodes[s.node] {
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
		s.proposeAcceptances()
		s.proposeCopysets(&status)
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
	if status.Confirmed {
		local.OwnEnd = s.OwnLog().End()
	}
	s.health.Update(s.WallTime(), plan.NodeState{Confirmed: status.Confirmed, HasLeader: status.Leader != "", Writable: !s.reserve.IsFull(), IsStalled: status.IsStalled, Origins: origins, Members: status.Members}, local, peers)
	for _, carried := range s.links {
		local.Links = append(local.Links, carried.BuildReport(s, &s.realm.policy, local.HasQuorum))
	}
	return plan.NewView(local, peers)
}

func (s *shipper) publishReport() {
	sent := receivedReport{Report: s.view.Local, sendTime: s.Now()}
	message, urgentFields := (&plan.Gossip{Report: *sent.Report}).Encode(s.View().FormatVersion()), sent.EncodeUrgentFields()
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
	report.receiveTime = s.Now()
	if report.sendTime > s.reports[from].sendTime {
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
		if watermark, found := m.ChooseWatermark(s.realm.distortView(s.view), quorum); found {
			batch = append(batch, watermark)
		}
	}
	if command, err := s.View().PlanWatermarks(batch); len(batch) > 0 && err == nil {
		s.isProposing = true
		s.proposeCommand(command, func([]api.AppendResult, error) { s.schedule(proposalDelay, func() { s.isProposing = false }) })
	}
}

func (s *shipper) proposeAcceptances() {
	for _, m := range s.mirrors {
		if acceptance, found := m.ChooseAcceptance(s.view); found && !s.isAccepting {
			s.isAccepting = true
			s.proposeCommand(machine.EncodeAcceptances([]machine.Acceptance{acceptance}), func([]api.AppendResult, error) { s.isAccepting = false })
		}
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
		m.fetch, err = m.startFetch(attempt)
		if err != nil {
			m.failAttempt(attempt, err)
		}
	}
}

// unindexedSink stores blocks as a node does during a catch-up. Only reads index them.
type unindexedSink struct{ *indexedlog.Log }

func (s unindexedSink) AppendBlock(raw []byte, verifyChain bool) error {
	return s.AppendUnindexed(raw, verifyChain)
}

// selectSink defers indexing in every second boot, because no simulated backlog is long enough to cause that.
func (m *mirror) selectSink(log *indexedlog.Log) transfer.Sink {
	if m.owner.node.BootCount%2 == 0 {
		return unindexedSink{log}
	}
	return log
}

func (m *mirror) startFetch(attempt replica.Attempt) (*fetch, error) {
	s, source, onEnd := m.owner, attempt.Source, func(err error) { m.failAttempt(attempt, err) }
	options := transfer.FetchOptions{
		VerifyChain: source.IsLink(), MaxWindowBytes: s.realm.maxWindowBytes,
		OnProgress: func(sinkEnd, sourceEnd api.Position) {
			m.RecordProgress(&attempt, sinkEnd, sourceEnd)
			m.requestSync()
			s.wakeUploads()
		},
	}
	carried := s.findLink(source.Link)
	if carried != nil {
		if carried.Format >= format.V2 {
			// Simulated work takes no time, so the share is fixed: half, all or none of the blocks.
			options.MaxPackedShare = transfer.FullShare / 2 * transfer.Share(s.node.BootCount%3)
			options.ReadTail = attempt.Log.Tail
		}
		if err := s.exporter.Subscribe(&options, attempt, carried.Format); err != nil {
			return nil, err
		}
	}
	receiver, err := transfer.NewReceiver(attempt.LogName(), m.selectSink(attempt.Log), options)
	if err != nil {
		return nil, err
	}
	if carried != nil {
		return carried.startFetch(receiver, onEnd), nil
	}
	if source.Carrier != "" {
		return s.fetchThroughCarrier(source, receiver, onEnd)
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
	failure := m.FailAttempt(s.WallTime(), s.view, attempt, err)
	m.needsAttempt = true
	if len(s.findRealm(m.Origin).replacedLogs) > 0 {
		m.reportFork(attempt, failure)
	} else if _, isFork := errors.AsType[*transfer.ForkError](err); isFork || errors.Is(err, eventlog.ErrChainMismatch) || errors.Is(err, bincodec.ErrMalformed) {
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
	m.isSyncDue = false
	if !m.NeedsSync(s.WallTime()) {
		return
	}
	if isBlocked, err := m.Sync(s.WallTime); s.node.CheckError(err) && isBlocked {
		s.schedule(replica.MaxRetryDelay, m.requestSync)
	}
	s.requestStep()
}
