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
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/internal/vfs"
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
	// Directory is the node's data directory in FS.
	FS        vfs.FS
	Directory string
	// Peers reaches the nodes of Realm, and Links those of other realms.
	Peers, Links transport.Network
	// AcceptsLinks is true if Links has a listener. Realms that dial it are mirrored.
	AcceptsLinks bool
	Uplinks      []Uplink
	Relays       []Relay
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
	config Config
	store  *store.Store
	policy plan.Policy

	view        atomic.Pointer[plan.View]
	viewChanged notify.Broadcaster
	// stepDue wakes the coordinator.
	stepDue chan struct{}
	// tasks counts every goroutine that Run waits for.
	tasks sync.WaitGroup

	peers      *peerSet
	links      *linkSet
	mirrors    *mirrorSet
	forwarder  *forwarder
	throttle   *throttle
	indexer    *backlogIndexer
	status     *statusTable
	membership membershipState
}

// New validates config and registers the handlers on its networks.
func New(config Config) (*Shipper, error) {
	s := &Shipper{
		config: config, store: config.Store, stepDue: make(chan struct{}, 1),
		policy:   plan.Policy{Realm: config.Realm, Uplinks: config.Uplinks, Relays: config.Relays},
		throttle: newThrottle(), indexer: newBacklogIndexer(), status: newStatusTable(),
	}
	if err := errors.Join(s.policy.Validate(), s.loadContacts()); err != nil {
		return nil, err
	}
	s.view.Store(plan.NewView(&plan.Report{Node: config.Node}, nil))
	s.mirrors, s.forwarder, s.peers, s.links = newMirrorSet(s), newForwarder(s), newPeerSet(s), &linkSet{shipper: s}
	for _, uplink := range config.Uplinks {
		for _, origin := range uplink.ListOrigins() {
			s.mirrors.addOrigin(origin)
		}
	}
	config.Peers.Handle(peerChannel, s.peers.servePeer)
	if config.AcceptsLinks {
		s.links.acceptLinks()
	}
	return s, nil
}

// Run ships until ctx is done, or returns the error of a failed sync.
func (s *Shipper) Run(ctx context.Context) error {
	defer s.tasks.Wait()
	defer s.links.shutDown()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.tasks.Go(func() { newCoordinator(s).run(ctx) })
	s.tasks.Go(func() { s.proposeWatermarks(ctx) })
	s.tasks.Go(func() { s.indexer.run(ctx) })
	s.tasks.Go(func() { s.promoteLearners(ctx) })
	s.tasks.Go(func() { s.repairMirrors(ctx) })
	s.tasks.Go(func() { s.saveContacts(ctx) })
	return s.mirrors.runSyncs(ctx)
}

func (s *Shipper) requestStep() { notify.Signal(s.stepDue) }

// readRealmClock returns the time that all nodes of the realm agree on.
func (s *Shipper) readRealmClock() time.Time { return s.store.Consensus().Now() }
