package shipping

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

const (
	peerChannel    transport.Channel = "shipping.peer"
	maxGossipBytes                   = 16 << 20
	minRedialDelay                   = 25 * time.Millisecond
	maxRedialDelay                   = 400 * time.Millisecond
)

const (
	kindGossip mux.Kind = iota + 1
	kindForward
	kindHealth
	// kindWatermarks needs format.V3.
	kindWatermarks
	kindDirectory
	kindFailover
)

// peerSet connects a node to each of its peers. A node receives a peer's reports
// on the connection that it also uses to forward appends through that peer, so a
// report in the view implies a working route.
type peerSet struct {
	shipper *Shipper
	mutex   sync.Mutex
	peers   map[string]*peer

	publication        atomic.Pointer[plan.Publication]
	publicationChanged notify.Broadcaster
	// paddedBytes is the last result of plan.Padder.
	paddedBytes atomic.Int64
}

type peer struct {
	member api.Member
	cancel context.CancelFunc
	// session is set before report, which is nil while the peer is unreachable.
	session atomic.Pointer[mux.Session]
	report  atomic.Pointer[plan.Report]
}

func newPeerSet(shipper *Shipper) *peerSet {
	return &peerSet{shipper: shipper, peers: map[string]*peer{}}
}

// setMembers connects to new members and disconnects from removed ones.
func (p *peerSet) setMembers(ctx context.Context, members []api.Member) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for name, known := range p.peers {
		if !slices.ContainsFunc(members, func(member api.Member) bool {
			return member.Name == name && member.PeerAddress == known.member.PeerAddress
		}) {
			known.cancel()
			delete(p.peers, name)
		}
	}
	for _, member := range members {
		if member.Name != p.shipper.config.Node && p.peers[member.Name] == nil {
			peerCtx, cancel := context.WithCancel(ctx)
			added := &peer{member: member, cancel: cancel}
			p.peers[member.Name] = added
			p.shipper.tasks.Go(func() { p.followPeer(peerCtx, added) })
		}
	}
}

func (p *peerSet) findPeer(name string) *peer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.peers[name]
}

func (p *peerSet) listReports() (reports []*plan.Report) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, known := range p.peers {
		if report := known.report.Load(); report != nil {
			reports = append(reports, report)
		}
	}
	return reports
}

func (p *peerSet) dialPeer(ctx context.Context, name string, channel transport.Channel) (*transport.Conn, error) {
	known := p.findPeer(name)
	if known == nil {
		return nil, fmt.Errorf("node %q is not a member", name)
	}
	ctx, cancel := context.WithTimeout(ctx, plan.ReportTimeout)
	defer cancel()
	return p.shipper.config.Peers.Dial(ctx, known.member.PeerAddress, transport.Identity{Realm: p.shipper.config.Realm, Node: name}, channel)
}

func (p *peerSet) followPeer(ctx context.Context, followed *peer) {
	for delay := time.Duration(0); notify.Sleep(ctx, delay) == nil; delay = min(max(2*delay, minRedialDelay), maxRedialDelay) {
		err := p.receiveGossip(ctx, followed)
		if followed.report.Swap(nil) != nil {
			slog.Debug("reports of a peer ended", "peer", followed.member.Name, "error", err)
			p.shipper.requestStep()
			delay = 0
		}
	}
}

func (p *peerSet) receiveGossip(ctx context.Context, followed *peer) error {
	conn, err := p.dialPeer(ctx, followed.member.Name, peerChannel)
	if err != nil {
		return err
	}
	session := mux.NewSession(conn, mux.Options{Dialed: true})
	defer session.Close()
	defer context.AfterFunc(ctx, session.Close)()
	timeout := time.AfterFunc(plan.ReportTimeout, session.Close)
	defer timeout.Stop()
	followed.session.Store(session)
	stream, err := session.Open(kindGossip)
	if err != nil {
		return err
	}
	p.shipper.tasks.Go(func() {
		if records, err := session.Open(kindDirectory); err == nil {
			p.shipper.exchangeWithPeer(ctx, conn.Remote, records)
		}
	})
	for {
		message, err := stream.ReadMessage(maxGossipBytes)
		if err != nil {
			return err
		}
		gossip, err := plan.DecodeGossip(message)
		if err != nil {
			return err
		}
		timeout.Reset(plan.ReportTimeout)
		gossip.Node = conn.Remote.Node
		previous := followed.report.Load()
		report, err := gossip.BuildReport(previous)
		if err != nil {
			return err
		}
		p.shipper.status.mergeContacts(p.shipper.readRealmClock(), gossip.Contacts)
		followed.report.Store(report)
		// The report of an idle peer can wait for the next periodic step.
		if !gossip.IsDelta || gossip.HasItems() || !report.HasQuorum || !report.HasStateOf(previous) || report.Pacing != previous.Pacing {
			p.shipper.requestStep()
		}
	}
}

// publish replaces what the peers are told. A slow peer skips to the latest.
func (p *peerSet) publish(publication *plan.Publication) {
	p.publication.Store(publication)
	p.publicationChanged.Broadcast()
}

func (p *peerSet) servePeer(ctx context.Context, conn *transport.Conn) {
	_ = mux.NewSession(conn, mux.Options{}).Serve(ctx, map[mux.Kind]mux.Handler{
		kindGossip:     func(ctx context.Context, stream *mux.Stream) { p.sendGossip(ctx, conn.Remote.Node, stream) },
		kindDirectory:  func(ctx context.Context, stream *mux.Stream) { p.shipper.exchangeWithPeer(ctx, conn.Remote, stream) },
		kindHealth:     p.shipper.health.servePeer,
		kindWatermarks: p.shipper.serveWatermarks,
		kindFailover:   p.shipper.relayFailoverCall,
		kindForward:    p.shipper.forwarder.servePeer,
	})
}

func (p *peerSet) sendGossip(ctx context.Context, peerName string, stream *mux.Stream) {
	publisher := plan.Publisher{Peer: peerName}
	var paddedAt time.Time
	var contactsRevision uint64
	_ = p.publicationChanged.WaitUntil(ctx, func() (failed bool) {
		publication := p.publication.Load()
		if publication == nil {
			return false
		}
		gossip, isFlush := publisher.Step(publication)
		if gossip == nil {
			return false
		}
		// A new link causes a flush. So its contact precedes its events, and no node takes a mirror that is catching up for a complete one.
		if isFlush {
			gossip.Contacts, contactsRevision = p.shipper.status.listContactsAfter(contactsRevision)
		}
		if isFlush && (paddedAt.IsZero() || p.shipper.view.Load().HearsMoreThan(peerName)) {
			gossip.Contacts = p.shipper.status.listContacts()
		}
		message := gossip.Encode(publication.Version)
		if time.Since(paddedAt) >= plan.ReportInterval {
			message, paddedAt = plan.PadGossip(message, int(p.paddedBytes.Load())), time.Now()
		}
		return stream.WriteMessage(message) != nil
	})
}

// callPeer is mux.Session.Call with the peer name.
func (p *peerSet) callPeer(ctx context.Context, name string, kind mux.Kind, request []byte, maxResponseBytes int) ([]byte, error) {
	known := p.findPeer(name)
	if known == nil || known.report.Load() == nil {
		return nil, fmt.Errorf("%w: node %q is unreachable", mux.ErrNotSent, name)
	}
	return known.session.Load().Call(ctx, kind, request, maxResponseBytes)
}
