// Package mirroring runs the mirrors of one node: it copies, syncs, indexes, repairs and
// relocates them, and commits their watermarks and placement. Packages plan and replica make the decisions.
package mirroring

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/memory"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/transport"
)

// Config connects a Set to the coordinator, the peers and the links of its node.
type Config struct {
	Node     string
	Store    *store.Store
	Policy   *plan.Policy
	Exporter *replica.Exporter
	// MinPlacedEvents is as in plan.CopysetPlanner.
	MinPlacedEvents api.Position
	// LoadView returns the coordinator's latest view. RequestStep asks for a new one, without blocking.
	LoadView    func() *plan.View
	ViewChanged *notify.Broadcaster
	RequestStep func()
	// Tasks counts the goroutines of the Set.
	Tasks    *sync.WaitGroup
	Peers    transport.Network
	DialPeer func(ctx context.Context, name string, channel transport.Channel) (*transport.Conn, error)
	// CommitAtLeader calls store.Store.CommitWatermarksInGroup on the leader.
	CommitAtLeader func(ctx context.Context, command []byte) error
	// FindLink returns nil unless this node carries the link.
	FindLink func(plan.LinkID) *link.Link
}

// Set has the mirrors of a node, which are never removed. Methods are safe for concurrent use.
type Set struct {
	config       Config
	store        *store.Store
	membership   membershipState
	journalSyncs *syncQueue
	fileSyncs    *syncQueue
	disk         diskHealth
	load         loadCounters
	mutex        sync.Mutex
	byOrigin     map[string]*Mirror
	// sorted is never modified. It is nil after an addition.
	sorted        []*Mirror
	markedOrigins notify.Queue[string]
	// The candidates are the mirrors that a step has visited since the last search for a proposal.
	watermarkCandidates, acceptanceCandidates notify.Queue[*Mirror]
	// lanBytes is transfer.FetchOptions.LANBytes.
	lanBytes       atomic.Int64
	packing        packingSlots
	linkEventCount atomic.Uint64
}

// NewSet registers its handler with config.Peers, and its repair over links with config.Store.
func NewSet(config Config) *Set {
	s := &Set{config: config, store: config.Store, journalSyncs: newSyncQueue(), fileSyncs: newSyncQueue(), byOrigin: map[string]*Mirror{}}
	s.packing = newPackingSlots(memory.ComputeLinkBytes())
	s.store.SetLinkRepair(s.repairOverLinks)
	s.store.SetLinkedSources(store.LinkedSources{Read: s.readLinked, ListDeletedPrefixes: s.listDeletedPrefixes})
	config.Peers.Handle(proxyChannel, s.serveProxy)
	config.Peers.Handle(partialBlockChannel, s.servePartialBlock)
	return s
}

// Run returns when ctx is done or a sync has failed. The goroutines that it adds to Config.Tasks end with ctx.
func (s *Set) Run(ctx context.Context) error {
	for _, task := range []func(context.Context){s.proposeWatermarks, s.proposeAcceptances, s.proposeCopysets, s.relocateSegments, s.promoteLearners} {
		s.config.Tasks.Go(func() { task(ctx) })
	}
	return s.runSyncs(ctx)
}

// AddOrigin starts mirroring origin, unless it is mirrored already.
func (s *Set) AddOrigin(origin string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byOrigin[origin] != nil || origin == s.config.Policy.Realm || api.ValidateRealm(origin) != nil {
		return
	}
	// The entry of a standby only tracks its link.
	if !s.config.Policy.IsOwnStandby(origin) {
		s.store.DeclareOrigin(origin)
	}
	s.byOrigin[origin] = &Mirror{Mirror: replica.NewMirror(s.store, origin), set: s}
	s.sorted = nil
	s.MarkOrigin(origin)
}

// AddCommittedOrigins calls AddOrigin for each origin in the store's state.
func (s *Set) AddCommittedOrigins() {
	for _, history := range s.store.View().Histories() {
		s.AddOrigin(history.Realm)
	}
}

// MarkOrigin requests a step that visits origin, whose mirror or links have changed.
func (s *Set) MarkOrigin(origin string) {
	s.markedOrigins.Add(origin)
	s.config.RequestStep()
}

// TakeMarkedOrigins returns the arguments of MarkOrigin since the last call.
func (s *Set) TakeMarkedOrigins() []string { return s.markedOrigins.TakeAll() }

// FindMirror returns the mirror of origin, or nil.
func (s *Set) FindMirror(origin string) *Mirror {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byOrigin[origin]
}

// CountLinkEvents returns the count of positions that this node has received from other realms, with repeats.
func (s *Set) CountLinkEvents() uint64 { return s.linkEventCount.Load() }

func (s *Set) countMirrors() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.byOrigin)
}

// List returns the mirrors sorted by origin.
func (s *Set) List() []*Mirror {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sorted == nil {
		s.sorted = slices.SortedFunc(maps.Values(s.byOrigin), func(a, b *Mirror) int { return strings.Compare(a.Origin, b.Origin) })
	}
	return s.sorted
}

// StepMirrors acts on view for the mirrors of dirty. Config.LoadView must return that view already.
func (s *Set) StepMirrors(ctx context.Context, now time.Time, view *plan.View, dirty []plan.Origin, isConfirmed bool) {
	isEnabled := isConfirmed && !s.store.DiskFull()
	var held []*Mirror
	for _, origin := range dirty {
		mirror := s.FindMirror(origin.Realm)
		if mirror == nil {
			continue
		}
		if isConfirmed && mirror.lifetime == nil {
			mirror.lifetime = ctx
			mirror.interruptWriter()
		}
		mirror.assignSource(now, view, isEnabled)
		if origin.Placement.Target().Nodes.Includes(s.config.Node) {
			held = append(held, mirror)
		}
	}
	s.watermarkCandidates.Add(held...)
	s.acceptanceCandidates.Add(held...)
}

// BuildReport returns the report on the mirror of origin, and false if there is none.
func (s *Set) BuildReport(origin string) (plan.MirrorReport, bool) {
	if mirror := s.FindMirror(origin); mirror != nil {
		return mirror.buildReport(), true
	}
	return plan.MirrorReport{}, false
}

// markChanged follows each change of what the mirror reports, or of the sources that it may use.
func (m *Mirror) markChanged() { m.set.MarkOrigin(m.Origin) }
