package shipping

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

const (
	// syncConcurrency lets the file system commit the syncs of a round together.
	syncConcurrency = 8
	// A round lasts at least minSyncRound, and syncRoundPerMirror for each mirror in
	// it. That leaves the disk to the WAL however many origins are live.
	minSyncRound       = 15 * time.Millisecond
	syncRoundPerMirror = time.Millisecond
)

// mirrorSet has the mirrors of a node. Mirrors are never removed.
type mirrorSet struct {
	shipper  *Shipper
	syncDue  chan struct{}
	mutex    sync.Mutex
	byOrigin map[string]*mirror
	// sorted is replaced, never modified.
	sorted []*mirror
	// nextBacklogIndex is where runSyncs continues its search for a mirror with a backlog.
	nextBacklogIndex int
}

func newMirrorSet(shipper *Shipper) *mirrorSet {
	return &mirrorSet{shipper: shipper, syncDue: make(chan struct{}, 1), byOrigin: map[string]*mirror{}}
}

// addOrigin starts mirroring origin, unless it is mirrored already.
func (s *mirrorSet) addOrigin(origin string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byOrigin[origin] != nil || origin == s.shipper.config.Realm || api.ValidateRealm(origin) != nil {
		return
	}
	s.shipper.store.DeclareOrigin(origin)
	s.byOrigin[origin] = &mirror{Mirror: replica.NewMirror(s.shipper.store, origin), shipper: s.shipper}
	s.sorted = append(slices.Clip(s.sorted), s.byOrigin[origin])
	slices.SortFunc(s.sorted, func(a, b *mirror) int { return strings.Compare(a.Origin, b.Origin) })
}

// addCommittedOrigins calls addOrigin for each origin in the store's state, and returns them.
func (s *mirrorSet) addCommittedOrigins() []plan.Origin {
	origins := replica.ListOrigins(s.shipper.store)
	for _, origin := range origins {
		s.addOrigin(origin.Realm)
	}
	return origins
}

func (s *mirrorSet) findMirror(origin string) *mirror {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byOrigin[origin]
}

// list returns the mirrors sorted by origin.
func (s *mirrorSet) list() []*mirror {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sorted
}

func (s *mirrorSet) startWriters(ctx context.Context) {
	for _, mirror := range s.list() {
		mirror.started.Do(func() { s.shipper.tasks.Go(func() { (&mirrorWriter{mirror: mirror}).run(ctx) }) })
	}
}

func (s *mirrorSet) buildReports() []plan.MirrorReport {
	mirrors := s.list()
	reports := make([]plan.MirrorReport, len(mirrors))
	for index, mirror := range mirrors {
		reports[index] = mirror.buildReport()
	}
	return reports
}

// selectDueMirrors returns the mirrors of the next sync round: all that are current,
// and of those with a backlog only the next in turn, which spreads their cost evenly.
func (s *mirrorSet) selectDueMirrors(now time.Time) (due []*mirror) {
	mirrors, firstIndex, includesBacklog := s.list(), s.nextBacklogIndex, false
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
func (s *mirrorSet) runSyncs(ctx context.Context) error {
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
			s.shipper.requestStep()
		}
		_ = notify.Sleep(ctx, max(minSyncRound, duration)-time.Since(start))
	}
	return nil
}
