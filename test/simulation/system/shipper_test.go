package system

import (
	"errors"
	"fmt"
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
	stepDelay        = 20 * time.Millisecond
	proposalDelay    = 35 * time.Millisecond
	idleOriginPrefix = "idle-"
)

// shipper drives packages plan and replica for one server.
type shipper struct {
	*server
	exporter *replica.Exporter
	placer   replica.Placer
	view     *plan.View
	builder  replica.ViewBuilder
	dialers  []*plan.Dialer
	links    []*link
	// mirrors is sorted by origin.
	mirrors []*mirror
	// markedOrigins is that of replica.StepInput.
	markedOrigins []string
	reports       map[*simulation.Node]receivedReport
	publishers    map[*simulation.Node]*publisher

	isStepDue, isProposing, isAccepting, isPlacing bool
	flushCount                                     uint64
	flushTime                                      time.Duration
}

type receivedReport struct {
	*plan.Report
	// from is the connection, and sequence the number of its last message.
	from                  *publisher
	sequence              int
	sendTime, receiveTime time.Duration
}

// publisher is one connection for reports. A lost or reordered message resets it.
type publisher struct {
	plan.Publisher
	sequence int
	isReset  bool
}

func newShipper(owner *server) *shipper {
	s := &shipper{server: owner, exporter: owner.newExporter(), view: plan.NewView(&plan.Report{Node: owner.node.Name}, nil), reports: map[*simulation.Node]receivedReport{}}
	s.publishers = map[*simulation.Node]*publisher{}
	s.builder = replica.ViewBuilder{Reporter: s, Policy: &s.realm.policy}
	if s.node.BootCount%2 == 1 {
		// With few origins, the default sweep would hide a missing mark.
		s.builder.SweepTimePerOrigin = time.Second
	}
	s.placer = replica.Placer{Policy: &s.realm.policy, MinPlacedEvents: s.realm.minPlacedEvents}
	for index := range s.realm.idleOriginCount {
		s.addOrigin(fmt.Sprint(idleOriginPrefix, index))
	}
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
		s.markedOrigins = append(s.markedOrigins, origin)
	}
}

func (s *shipper) findMirror(origin string) *mirror {
	if index := slices.IndexFunc(s.mirrors, func(m *mirror) bool { return m.Origin == origin }); index >= 0 {
		return s.mirrors[index]
	}
	return nil
}

func (s *shipper) markOrigin(origin string) {
	s.markedOrigins = append(s.markedOrigins, origin)
	s.requestStep()
}

func (s *shipper) AddOrigin(origin string) { s.addOrigin(origin) }

func (s *shipper) BuildMirrorReport(origin string) (plan.MirrorReport, bool) {
	m := s.findMirror(origin)
	if m == nil {
		return plan.MirrorReport{}, false
	}
	report, isOutdated := m.BuildReport()
	m.needsAttempt = m.needsAttempt || isOutdated
	return report, true
}

func (s *shipper) BuildLinkReports(realm string, hasQuorum bool) (reports []plan.LinkReport) {
	for _, carried := range s.links {
		if carried.Realm == realm {
			reports = append(reports, carried.BuildReport(s, &s.realm.policy, hasQuorum))
		}
	}
	return reports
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
	view, dirty := s.buildView(&status)
	s.view = view
	if s.view.Local.CaughtUp && !s.node.DataLost && !s.realm.damagedNodes[s.node] {
		delete(s.realm.rebuildingNodes, s.node)
	}
	for _, m := range s.mirrors {
		if slices.ContainsFunc(dirty, func(origin plan.Origin) bool { return origin.Realm == m.Origin }) {
			m.isCandidate = true
			m.needsAttempt = m.AssignSource(s.WallTime(), s.view, status.Confirmed && !s.reserve.IsFull()) || m.needsAttempt
		}
		if status.Confirmed && m.needsAttempt {
			m.startAttempt()
		}
	}
	for _, reported := range s.view.Local.Links {
		if s.view.ShouldClose(reported.LinkID) {
			s.findLink(reported.LinkID).close()
		}
	}
	s.publishReport(status.Leader)
	if status.Confirmed {
		s.dialUplinks()
		s.proposeAcceptances()
		s.proposeCopysets(&status)
		s.proposeWatermarks(plan.NewQuorum(status.Members, status.Epochs, nil))
	}
}

func (s *shipper) buildView(status *consensus.Status) (_ *plan.View, dirty []plan.Origin) {
	var peers []*plan.Report
	for _, node := range s.realm.Nodes {
		if received, found := s.reports[node]; found && s.Now()-received.receiveTime < plan.ReportTimeout {
			peers = append(peers, received.Report)
		}
	}
	local := &plan.Report{Node: s.node.Name, BootEpoch: status.BootEpoch, AppliedIndex: uint64(status.AppliedIndex), Load: s.realm.loads[s.node]}
	if status.Confirmed {
		local.OwnEnd = s.OwnLog().End()
	}
	node := plan.NodeState{Confirmed: status.Confirmed, HasLeader: status.Leader != "", Writable: !s.reserve.IsFull(), IsStalled: status.IsStalled, Members: status.Members}
	marked := s.markedOrigins
	s.markedOrigins = nil
	return s.builder.Build(s.WallTime(), replica.StepInput{Local: local, Peers: peers, Node: node, State: s.View(), MarkedOrigins: marked})
}

func (s *shipper) publishReport(leader string) {
	if s.Now()-s.flushTime >= plan.ReportInterval-plan.LivenessInterval {
		s.flushTime = s.Now()
		s.flushCount++
	}
	publication := &plan.Publication{Report: s.view.Local, Version: s.View().FormatVersion(), Leader: leader, FlushCount: s.flushCount}
	for _, node := range s.realm.Nodes {
		peer := s.realm.findServer(node)
		if peer == s.server || !s.canReach(peer) {
			delete(s.publishers, node)
			continue
		}
		if s.publishers[node] == nil || s.publishers[node].isReset {
			s.publishers[node] = &publisher{Publisher: plan.Publisher{Peer: node.Name}}
		}
		connection := s.publishers[node]
		if gossip, _ := connection.Step(publication); gossip != nil {
			connection.sequence++
			sent, message := receivedReport{from: connection, sequence: connection.sequence, sendTime: s.Now()}, gossip.Encode(publication.Version)
			s.realm.Network.Send(s.node.Name, node.Name, len(message), func() { peer.shipper.receiveReport(s.node, sent, message) })
		}
	}
}

func (s *shipper) receiveReport(from *simulation.Node, received receivedReport, message []byte) {
	previous := s.reports[from]
	gossip, err := plan.DecodeGossip(message)
	if err != nil || received.sendTime <= previous.sendTime {
		s.node.CheckError(err)
		return
	}
	if gossip.IsDelta && (received.from != previous.from || received.sequence != previous.sequence+1) {
		received.from.isReset = true
		return
	}
	received.Report, err = gossip.BuildReport(previous.Report)
	if s.node.CheckError(err) {
		received.receiveTime = s.Now()
		s.reports[from] = received
		s.requestStep()
	}
}

func (s *shipper) proposeWatermarks(quorum plan.Quorum) {
	if s.isProposing {
		return
	}
	var batch []machine.Watermark
	for _, m := range s.mirrors {
		if !m.isCandidate {
			continue
		}
		watermark, found := m.ChooseWatermark(s.realm.distortView(s.view), quorum)
		if m.isCandidate = found; found {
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
	// isCandidate is true if the mirror may have a watermark to propose.
	isCandidate  bool
	partialBlock transfer.PartialBlock
}

func (m *mirror) startAttempt() {
	m.fetch.cancel()
	m.needsAttempt = false
	attempt, err := m.StartAttempt()
	m.requestSync()
	m.owner.markOrigin(m.Origin)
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
			// Any step may report the unsynced end.
			s.markedOrigins = append(s.markedOrigins, m.Origin)
			if m.RecordProgress(&attempt, sinkEnd, sourceEnd) {
				s.requestStep()
			}
			m.requestSync()
			s.wakeUploads()
		},
	}
	if source.IsLink() {
		// Simulated work takes no time, so the share is fixed: half, all or none of the blocks.
		options.MaxPackedShare = transfer.FullShare / 2 * transfer.Share(s.node.BootCount%3)
		options.ReadTail = attempt.Log.Tail
		if attempt.FindLinkFormat(s.view) >= format.V3 {
			options.PartialBlock, options.Codec = &m.partialBlock, eventlog.LinkCodec
		}
	}
	carried := s.findLink(source.Link)
	if carried != nil {
		if err := s.exporter.Subscribe(&options, attempt); err != nil {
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
	s.schedule(failure.RetryDelay, func() { s.markOrigin(m.Origin) })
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
	if !m.NeedsSync(s.WallTime()) || m.syncThroughJournal() {
		return
	}
	if isBlocked, err := m.Sync(s.WallTime); s.node.CheckError(err) && isBlocked {
		s.schedule(replica.MaxRetryDelay, m.requestSync)
	}
	s.markOrigin(m.Origin)
}
