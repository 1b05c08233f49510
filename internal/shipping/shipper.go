// Package shipping mirrors logs and forwards appends between realms. It is the
// driver around the decisions of package plan: it owns the connections, the
// goroutines and the clock.
package shipping

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/directory"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/mirroring"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/transport"
)

type (
	// Uplink is a realm to dial.
	Uplink = plan.Uplink
	// Relay grants connected realms access to third realms.
	Relay = plan.Relay
)

// Config configures a Shipper.
type Config struct {
	Realm, Node string
	Store       *store.Store
	// Budget bounds the forwarded appends. Nil selects a new one of the default capacity.
	Budget *budget.Budget
	// Directory is the node's data directory in FS.
	FS        vfs.FS
	Directory string
	// Peers reaches the nodes of Realm, and Links those of other realms.
	Peers, Links transport.Network
	// AcceptsLinks is true if Links has a listener. Realms that dial it are mirrored.
	AcceptsLinks bool
	Uplinks      []Uplink
	Relays       []Relay
	Exports      api.PrefixRules
	Failover     plan.Failover
	// FindCurrentUplink, if set, returns one of Uplinks with the addresses that it has now, or nil if those are unchanged.
	FindCurrentUplink func(realm string) *Uplink
	// Notary is required with Failover, and with an uplink that has it.
	Notary Notary
	// Records, if set, is exchanged with peers and over links.
	Records *directory.Directory
	// MinPlacedEvents is as in plan.CopysetPlanner.
	MinPlacedEvents api.Position
	// Health may be nil in a realm of one node, which then reports nothing.
	Health HealthSource
	// AwaitsResults, if set, reports whether a client waits for a build of realm. It is called only while that mirror lags.
	AwaitsResults func(ctx context.Context, realm string) bool
	// ServeChunk, if set, answers the FetchChunk of the realm remote.
	ServeChunk func(ctx context.Context, remote string, request []byte) []byte
	// AuthorizeForwarded, if set, is called at the owner of a forwarded append:
	// for the realm of its client, and for each realm that relayed it.
	AuthorizeForwarded func(sourceRealm string, appends []api.StreamAppend) error
}

// Shipper is one node's part in shipping. Methods are safe for concurrent use.
//
// One goroutine, the coordinator, turns the state of the node and the reports of
// its peers into a plan.View and acts on it without blocking. The others each
// wait for one thing: a peer, a link, a mirror's source, the disk or a commit.
type Shipper struct {
	historyRequests plan.HistoryRequests

	config Config
	store  *store.Store
	policy plan.Policy

	view        atomic.Pointer[plan.View]
	viewChanged notify.Broadcaster
	// stepDue wakes the coordinator.
	stepDue chan struct{}
	// tasks counts every goroutine that Run waits for.
	tasks sync.WaitGroup
	// linkSettingMutex keeps an older link setting from replacing a newer one.
	linkSettingMutex sync.Mutex

	peers     *peerSet
	links     *linkSet
	mirrors   *mirroring.Set
	forwarder *forwarder
	exporter  *replica.Exporter
	status    *statusTable
	lag       lagMeter
	health    healthExchange
}

// New validates config and registers the handlers on its networks.
func New(config Config) (*Shipper, error) {
	if config.Budget == nil {
		config.Budget = budget.New(budget.DefaultCapacity)
	}
	s := &Shipper{
		config: config, store: config.Store, stepDue: make(chan struct{}, 1),
		policy: plan.Policy{Realm: config.Realm, Uplinks: config.Uplinks, Relays: config.Relays, Exports: config.Exports, Failover: config.Failover},
		status: newStatusTable(),
	}
	if err := errors.Join(s.policy.Validate(), s.loadContacts()); err != nil {
		return nil, err
	}
	s.lag.CoveredAt = time.Now()
	s.view.Store(plan.NewView(&plan.Report{Node: config.Node}, nil))
	s.forwarder, s.peers, s.links = newForwarder(s), newPeerSet(s), &linkSet{shipper: s, byRealm: map[string][]*link.Link{}}
	s.exporter = replica.NewExporter(&s.policy, config.AcceptsLinks, s.store.View)
	s.mirrors = mirroring.NewSet(mirroring.Config{
		Node: config.Node, Store: s.store, Policy: &s.policy, Exporter: s.exporter, MinPlacedEvents: config.MinPlacedEvents,
		LoadView: s.view.Load, ViewChanged: &s.viewChanged, RequestStep: s.requestStep, Tasks: &s.tasks,
		Peers: config.Peers, DialPeer: s.peers.dialPeer, FindLink: s.links.findLink, CommitAtLeader: s.commitAtLeader,
	})
	for _, uplink := range config.Uplinks {
		for _, origin := range uplink.ListOrigins() {
			s.mirrors.AddOrigin(origin)
		}
	}
	s.health.Shipper = s
	uplink := store.Uplink{
		Call: s.callUplink, IsCarrier: s.isUplinkCarrier, FindHistory: s.findLinkedHistory, FindPrimaryEnd: s.findPrimaryEnd,
		DialsRealm: func(realm string) bool { return s.policy.FindUplink(realm) != nil },
	}
	if s.policy.ExpectsStandby() {
		uplink.FindStandbyMark = s.findStandbyMark
	}
	s.store.SetUplink(uplink)
	config.Peers.Handle(peerChannel, s.peers.servePeer)
	if config.AcceptsLinks {
		s.links.acceptLinks()
	}
	return s, nil
}

// Run ships until ctx is done, or returns the error of a failed sync.
func (s *Shipper) Run(parent context.Context) error {
	defer s.tasks.Wait()
	defer s.links.shutDown()
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	s.tasks.Go(func() { newCoordinator(s).run(ctx) })
	s.tasks.Go(func() { s.recordExports(ctx) })
	s.tasks.Go(func() { s.saveContacts(ctx) })
	s.tasks.Go(func() { s.followLinkSettings(ctx) })
	if s.policy.ExpectsStandby() {
		s.tasks.Go(func() { s.probeStandby(ctx) })
	}
	if s.policy.IsStandby() {
		s.tasks.Go(func() { s.followRetirements(ctx) })
	}
	if s.config.Health != nil {
		s.tasks.Go(func() { s.health.run(ctx) })
	}
	// The end of parent may close the store before it reaches ctx.
	if err := s.mirrors.Run(ctx); parent.Err() == nil {
		return err
	}
	return nil
}

// RemoveMember removes the member name once no mirror depends on it, as in mirroring.Set.
func (s *Shipper) RemoveMember(ctx context.Context, name string) error {
	return s.mirrors.RemoveMember(ctx, name)
}

// findLinkedHistory implements machine.Config.FindLinkedHistory.
func (s *Shipper) findLinkedHistory(origin string, requested api.HistoryID) (latest api.HistoryID, isConfirmed bool) {
	isConfirmed = s.historyRequests.RecordRequest(time.Now(), origin, requested)
	if connected, found := s.view.Load().FindConnectedLink(origin); found && !connected.Degraded {
		return connected.History, isConfirmed
	}
	return 0, false
}

func (s *Shipper) requestStep() { notify.Signal(s.stepDue) }

// readRealmClock returns the time that all nodes of the realm agree on.
func (s *Shipper) readRealmClock() time.Time { return s.store.Consensus().Now() }
