// Package mirroring runs the mirrors of one node: it copies, syncs, indexes, repairs and
// relocates them, and commits their watermarks and placement. Packages plan and replica make the decisions.
package mirroring

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	// syncConcurrency lets the file system commit the syncs of a round together.
	syncConcurrency = 8
	// A round lasts at least minSyncRound, and syncRoundPerMirror for each mirror in
	// it. That leaves the disk to the WAL however many origins are live.
	minSyncRound       = 15 * time.Millisecond
	syncRoundPerMirror = time.Millisecond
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
	// FindLink returns nil unless this node carries the link.
	FindLink func(plan.LinkID) *link.Link
}

// Set has the mirrors of a node, which are never removed. Methods are safe for concurrent use.
type Set struct {
	config     Config
	store      *store.Store
	membership membershipState
	syncDue    chan struct{}
	mutex      sync.Mutex
	byOrigin   map[string]*Mirror
	// sorted is replaced, never modified.
	sorted []*Mirror
	// nextBacklogIndex is where runSyncs continues its search for a mirror with a backlog.
	nextBacklogIndex int
	// lanBytes is transfer.FetchOptions.LANBytes.
	lanBytes atomic.Int64
}

// NewSet registers its handler with config.Peers, and its repair over links with config.Store.
func NewSet(config Config) *Set {
	s := &Set{config: config, store: config.Store, syncDue: make(chan struct{}, 1), byOrigin: map[string]*Mirror{}}
	s.store.SetLinkRepair(s.repairOverLinks)
	config.Peers.Handle(proxyChannel, s.serveProxy)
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
	s.store.DeclareOrigin(origin)
	s.byOrigin[origin] = &Mirror{Mirror: replica.NewMirror(s.store, origin), set: s, indexDue: make(chan struct{}, 1)}
	s.sorted = append(slices.Clip(s.sorted), s.byOrigin[origin])
	slices.SortFunc(s.sorted, func(a, b *Mirror) int { return strings.Compare(a.Origin, b.Origin) })
}

// AddCommittedOrigins calls AddOrigin for each origin in the store's state, and returns them.
func (s *Set) AddCommittedOrigins() []plan.Origin {
	origins := replica.ListOrigins(s.store)
	for _, origin := range origins {
		s.AddOrigin(origin.Realm)
	}
	return origins
}

// FindMirror returns the mirror of origin, or nil.
func (s *Set) FindMirror(origin string) *Mirror {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byOrigin[origin]
}

// List returns the mirrors sorted by origin.
func (s *Set) List() []*Mirror {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sorted
}

// AssignSources selects the source of each mirror in view. Unless enabled, it stops the copying.
func (s *Set) AssignSources(now time.Time, view *plan.View, enabled bool) {
	for _, mirror := range s.List() {
		mirror.assignSource(now, view, enabled)
	}
}

// StartWriters starts the writer and the indexer of each new mirror.
func (s *Set) StartWriters(ctx context.Context) {
	for _, mirror := range s.List() {
		mirror.started.Do(func() {
			s.config.Tasks.Go(func() { (&writer{Mirror: mirror}).run(ctx) })
			s.config.Tasks.Go(func() { mirror.runIndexer(ctx) })
		})
	}
}

// BuildReports returns the report of each mirror, sorted by origin.
func (s *Set) BuildReports() []plan.MirrorReport {
	mirrors := s.List()
	reports := make([]plan.MirrorReport, len(mirrors))
	for index, mirror := range mirrors {
		reports[index] = mirror.buildReport()
	}
	return reports
}

// selectDueMirrors returns the mirrors of the next sync round: all that are current,
// and of those with a backlog only the next in round-robin order, which spreads their cost evenly.
func (s *Set) selectDueMirrors(now time.Time) (due []*Mirror) {
	mirrors, firstIndex, includesBacklog := s.List(), s.nextBacklogIndex, false
	for offset := range mirrors {
		index := (firstIndex + offset) % len(mirrors)
		switch mirror := mirrors[index]; {
		case !mirror.NeedsSync(now):
		case !mirror.HasBacklog.Load():
			due = append(due, mirror)
		case includesBacklog:
			mirror.requestSync()
		default:
			due, includesBacklog, s.nextBacklogIndex = append(due, mirror), true, index+1
		}
	}
	return due
}

// runSyncs syncs, in rounds, all mirrors that have grown. A failed sync is never retried.
func (s *Set) runSyncs(ctx context.Context) error {
	for notify.WaitForSignal(ctx, s.syncDue) {
		var round errgroup.Group
		round.SetLimit(syncConcurrency)
		start, duration := time.Now(), time.Duration(0)
		for _, mirror := range s.selectDueMirrors(start) {
			round.Go(mirror.syncLog)
			duration += syncRoundPerMirror
		}
		if err := round.Wait(); err != nil && ctx.Err() == nil {
			return err
		}
		if duration > 0 {
			s.config.RequestStep()
		}
		_ = notify.Sleep(ctx, max(minSyncRound, duration)-time.Since(start))
	}
	return nil
}
