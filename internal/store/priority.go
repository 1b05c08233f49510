package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/peercall"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	// priorityMaintenanceInterval is also the least time for which an obsolete batch remains, for the reads of an earlier view.
	priorityMaintenanceInterval = 5 * time.Second
	priorityCommitTimeout       = 10 * time.Second
	// priorityCommitPause lets the updates of many origins share a command, each of which copies the table of marks.
	priorityCommitPause = 10 * time.Millisecond
)

// priorityState is a node's part in keeping the priority events of the mirrors, which package priority describes.
type priorityState struct {
	cache  *priority.Cache
	client *peercall.Client
	// marks is the table of the latest view, and marksChanged signals another one.
	marks        atomic.Pointer[priority.Marks]
	marksChanged chan struct{}
	commits      chan priorityCommit

	fetchSlots *semaphore.Weighted
	fetchMutex sync.Mutex
	// fetches has the keys whose batches are being fetched, or could not be fetched.
	fetches map[string]priorityFetch
}

type priorityCommit struct {
	update priority.Update
	done   chan error
}

func (s *Store) openPriority() {
	cache, err := priority.OpenCache(s.config.FS, s.buildPath("priority"))
	if err != nil {
		slog.Warn("cannot read the stored priority events; fetching them again", "error", err)
	}
	s.priority.cache = cache
	s.priority.client = peercall.NewClient(s.lifetime, maxPriorityPeerBytes, func(ctx context.Context, peer api.Member) (*transport.Conn, error) {
		return s.dialPeer(ctx, peer, priorityChannel, failoverTimeout)
	})
	s.priority.marksChanged = make(chan struct{}, 1)
	s.priority.commits = make(chan priorityCommit)
	s.priority.fetchSlots = semaphore.NewWeighted(maxPriorityFetches)
	s.priority.fetches = map[string]priorityFetch{}
}

// PriorityRules returns Config.Priority.
func (s *Store) PriorityRules() priority.Rules { return s.config.Priority }

// observePriorityMarks runs on the apply goroutine.
func (s *Store) observePriorityMarks() {
	if s.machine == nil {
		return
	}
	if marks := s.machine.View().PriorityMarks(); s.priority.marks.Load() != marks {
		s.priority.marks.Store(marks)
		notify.Signal(s.priority.marksChanged)
	}
}

func (s *Store) runPriority(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.commitPriorityUpdates(ctx) })
	tasks.Go(func() { s.maintainPriorityCache(ctx) })
	for notified := s.priority.marks.Load(); ; {
		select {
		case <-s.priority.marksChanged:
		case <-ctx.Done():
			return nil
		}
		current := s.priority.marks.Load()
		for mark := range current.All() {
			if notified.Find(mark.Key).Head != mark.Head {
				s.watchers.notifyRealm(priority.ExtractOrigin(mark.Key))
			}
		}
		notified = current
	}
}

// commitPriorityUpdates commits the waiting updates of all origins in one command.
func (s *Store) commitPriorityUpdates(ctx context.Context) {
	for notify.Sleep(ctx, priorityCommitPause) == nil {
		var waiting []priorityCommit
		select {
		case first := <-s.priority.commits:
			waiting = append(waiting, first)
		case <-ctx.Done():
			return
		}
		for hasMore := true; hasMore; {
			select {
			case next := <-s.priority.commits:
				waiting = append(waiting, next)
			default:
				hasMore = false
			}
		}
		updates := make([]priority.Update, len(waiting))
		for index, commit := range waiting {
			updates[index] = commit.update
		}
		err := s.commitPriorityCommand(ctx, updates)
		for _, commit := range waiting {
			commit.done <- err
		}
	}
}

func (s *Store) commitPriorityCommand(ctx context.Context, updates []priority.Update) error {
	ctx, cancel := context.WithTimeout(ctx, priorityCommitTimeout)
	defer cancel()
	return s.commit(ctx, machine.EncodePriorityUpdates(updates))
}

// CommitPriorityUpdate returns once this node has applied update, or an error if its condition did not hold.
func (s *Store) CommitPriorityUpdate(ctx context.Context, update priority.Update) error {
	commit := priorityCommit{update: update, done: make(chan error, 1)}
	select {
	case s.priority.commits <- commit:
	case <-ctx.Done():
		return ctx.Err()
	case <-s.lifetime.Done():
		return s.lifetime.Err()
	}
	if err := <-commit.done; err != nil {
		return err
	}
	if s.machine.View().PriorityMarks().Find(update.Key).Head != update.Head {
		return fmt.Errorf("another update of the priority mark %q was committed first", update.Key)
	}
	return nil
}

// DescribePriorityMirror is View.DescribePriorityMirror, which it repeats while this node is behind.
func (s *Store) DescribePriorityMirror(ctx context.Context, key string) (mirror priority.Mirror, err error) {
	err = s.readCommitted(ctx, true, func(view *machine.View) (err error) {
		mirror, err = view.DescribePriorityMirror(key)
		return err
	})
	return mirror, err
}

// HasPriorityRoom is priority.Cache.HasRoom.
func (s *Store) HasPriorityRoom(key string) bool { return s.priority.cache.HasRoom(key) }

// maintainPriorityCache removes what the mirrors have passed. It also copies the chains that remain to
// this node, so that the priority events of a site that stays cut off survive the replacement of nodes.
func (s *Store) maintainPriorityCache(ctx context.Context) {
	previous := s.machine.View()
	for notify.Sleep(ctx, priorityMaintenanceInterval) == nil {
		view := s.machine.View()
		for _, key := range s.priority.cache.ListKeys() {
			state, _ := previous.Origin(priority.ExtractOrigin(key))
			s.priority.cache.Trim(key, state.Generation, state.Watermark.Position)
		}
		var passedKeys []string
		for mark := range view.PriorityMarks().All() {
			if view.FindPriorityEnd(mark.Key) == 0 {
				passedKeys = append(passedKeys, mark.Key)
			} else if previous.FindPriorityEnd(mark.Key) > 0 {
				state, _ := view.Origin(priority.ExtractOrigin(mark.Key))
				_, _ = s.loadPriorityChain(mark, state.Watermark.Position) // It only starts the fetch.
			}
		}
		err := s.priority.cache.Sync()
		if len(passedKeys) > 0 && s.consensus.Status().State == api.StateLeader {
			err = errors.Join(err, s.removePriorityMarks(ctx, passedKeys))
		}
		if err != nil {
			slog.Debug("the maintenance of the priority events failed; retrying", "error", err)
		}
		previous = view
	}
}

// removePriorityMarks commits View.PlanPriorityRemoval for as many of keys as it can plan within priorityMaintenanceInterval.
func (s *Store) removePriorityMarks(ctx context.Context, keys []string) (err error) {
	planContext, cancel := context.WithTimeout(ctx, priorityMaintenanceInterval)
	defer cancel()
	var removals []priority.Update
	for _, key := range keys {
		err = errors.Join(err, s.readCommitted(planContext, true, func(view *machine.View) error {
			removal, isDue, err := view.PlanPriorityRemoval(key, s.loadPriorityChain)
			if isDue {
				removals = append(removals, removal)
			}
			return err
		}))
		if planContext.Err() != nil {
			break
		}
	}
	if len(removals) == 0 {
		return err
	}
	return errors.Join(err, s.commitPriorityCommand(ctx, removals))
}

// readPriorityStream is View.ReadPriorityStream that commits a loss which the read finds, and then uses a later view.
func (s *Store) readPriorityStream(ctx context.Context, view *machine.View, request api.ReadStreamRequest, maxBytes int) (api.StreamPage, error) {
	page, err := view.ReadPriorityStream(request, maxBytes, s.loadPriorityChain)
	if !errors.Is(err, machine.ErrPriorityLossUnrecorded) {
		return page, err
	}
	origin, _ := api.SplitStream(request.Stream)
	removalErr := s.removePriorityMarks(ctx, []string{origin})
	page, err = s.machine.View().ReadPriorityStream(request, maxBytes, s.loadPriorityChain)
	if errors.Is(err, machine.ErrPriorityLossUnrecorded) {
		return page, api.Errorf(api.CodeUnavailable, "cannot continue stream %q: %v", request.Stream, errors.Join(err, removalErr))
	}
	return page, err
}

// readPriorityEvents is ReadEvents for a resolved request with Priority.
func (s *Store) readPriorityEvents(ctx context.Context, request api.ReadEventsRequest) (page api.EventPage, err error) {
	plan := readPlan{isStale: request.Stale, allowsRemoteMirrors: true}
	if request.Wait {
		plan.watchKey = watchKey{name: request.Filter.LiteralPrefix(), isPrefix: true}
		plan.interval = progressInterval
	}
	firstToken := request.Token
	err = s.runRead(ctx, plan, func(view *machine.View, isOverdue bool) (isComplete bool, err error) {
		err = budget.ReadRepeatablePage(ctx, request.Limit, func(limit budget.PageLimit) (_ int, err error) {
			limited := request
			limited.Limit = limit.MaxItems
			page, err = view.ReadPriorityEvents(limited, limit.MaxBytes, s.config.Priority, s.loadPriorityChain)
			return budget.CountEventBytes(page.Events), err
		}, func() { page = api.EventPage{} })
		if err != nil {
			return false, err
		}
		request.Token = page.Token
		return len(page.Events) > 0 || !page.End || isOverdue && page.Token != firstToken, nil
	})
	return page, err
}
