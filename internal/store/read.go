package store

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/readbudget"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// progressInterval is how long a waiting filtered replay holds back a page that only advances the cursor.
	progressInterval = time.Second
	// recheckInterval is how often a waiting read checks that this node can still
	// answer, so that a subscription leaves a node that is cut off.
	recheckInterval = 5 * time.Second
)

// ReadStream implements api.Store, except that the page has no Mirror.
func (s *Store) ReadStream(ctx context.Context, request api.ReadStreamRequest) (page api.StreamPage, err error) {
	if err := machine.ResolveStreamRequest(&request); err != nil {
		return page, err
	}
	plan := readPlan{isStale: request.Stale, minPosition: request.MinPosition, foundingID: request.FoundingID}
	plan.checkGeneration = func(view *machine.View) error { return view.CheckStreamGeneration(&request) }
	plan.realm, _ = api.SplitStream(request.Stream)
	if request.Wait && !request.Backward {
		plan.watchKey, plan.interval = watchKey{name: request.Stream}, recheckInterval
	}
	err = s.runRead(ctx, plan, func(view *machine.View, _ bool) (isComplete bool, err error) {
		err = readbudget.ReadPage(ctx, request.Limit, func(limit readbudget.PageLimit) (_ int, err error) {
			limited := request
			limited.Limit = limit.MaxItems
			page, err = view.ReadStreamWithin(limited, limit.MaxBytes)
			return readbudget.CountEventBytes(page.Events), err
		})
		if err != nil {
			return false, err
		}
		page.FoundingID = s.getFoundingID()
		request.Generation = new(page.Generation)
		return len(page.Events) > 0 || page.Sealed, nil
	})
	return page, err
}

// ReadEvents implements api.Store, except that the page has no Mirror.
func (s *Store) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (page api.EventPage, err error) {
	if err := machine.ResolveEventsRequest(&request); err != nil {
		return page, err
	}
	plan := readPlan{realm: request.Realm, isStale: request.Stale, minPosition: request.MinPosition, foundingID: request.FoundingID}
	plan.checkGeneration = func(view *machine.View) error { return view.CheckReplayStart(request) }
	if request.Wait && !request.Backward {
		plan.watchKey, plan.interval = watchKey{name: request.Filter.StreamPrefix, isPrefix: true}, recheckInterval
		if request.Realm != "" && !strings.HasPrefix(plan.watchKey.name, request.Realm+"/") {
			plan.watchKey.name = request.Realm + "/"
		}
		if machine.IsFiltered(request.Filter) {
			plan.interval = progressInterval
		}
	}
	after := request.After
	err = s.runRead(ctx, plan, func(view *machine.View, isOverdue bool) (isComplete bool, err error) {
		err = readbudget.ReadPage(ctx, request.Limit, func(limit readbudget.PageLimit) (_ int, err error) {
			limited := request
			limited.Limit = limit.MaxItems
			page, err = view.ReadEventsWithin(limited, limit.MaxBytes)
			return readbudget.CountEventBytes(page.Events), err
		})
		if err != nil {
			return false, err
		}
		page.FoundingID = s.getFoundingID()
		request.Advance(page)
		return len(page.Events) > 0 || !page.End || isOverdue && page.Cursor != after, nil
	})
	return page, err
}

// ListStreams implements api.Store.
func (s *Store) ListStreams(ctx context.Context, request api.ListStreamsRequest) (list api.StreamList, err error) {
	if err := machine.ResolveListRequest(&request); err != nil {
		return list, err
	}
	err = s.readOnce(ctx, request.Stale, func(view *machine.View) error {
		return readbudget.ReadPage(ctx, request.Limit, func(readbudget.PageLimit) (_ int, err error) {
			list, err = view.ListStreams(request)
			return len(list.Streams) * api.MaxStreamBytes, err
		})
	})
	return list, err
}

// AssignCursors sets the Cursor of events of stream, which this node has already
// returned or acknowledged, to their cursor in the merged order.
func (s *Store) AssignCursors(ctx context.Context, stream string, events []api.Event) error {
	realm, _ := api.SplitStream(stream)
	return s.readOnce(ctx, true, func(view *machine.View) error { return view.AssignCursors(realm, events) })
}

// ReadRealmID returns the random ID that `realmlog init` gave the realm. A restore keeps it.
func (s *Store) ReadRealmID(ctx context.Context) (realmID string, err error) {
	err = s.readOnce(ctx, true, func(view *machine.View) (err error) {
		realmID, err = view.ReadRealmID()
		return err
	})
	return realmID, err
}

// readPlan says when a read may start and what it waits for.
type readPlan struct {
	// realm is empty for a read of all realms.
	realm       string
	isStale     bool
	minPosition api.Position
	foundingID  *api.FoundingID
	// checkGeneration, unless it is nil, ends the wait for a minPosition of a replaced history.
	checkGeneration func(*machine.View) error
	// A read with a non-zero interval is repeated until it is complete: after
	// each event that watchKey selects, and once per interval.
	watchKey watchKey
	interval time.Duration
}

// readAttempt reads from view. The parameter isOverdue is true once the interval of the plan has passed.
type readAttempt func(view *machine.View, isOverdue bool) (isComplete bool, err error)

// readOnce calls read with a view that is as current as isStale requires.
func (s *Store) readOnce(ctx context.Context, isStale bool, read func(*machine.View) error) error {
	return s.runRead(ctx, readPlan{isStale: isStale}, func(view *machine.View, _ bool) (bool, error) { return true, read(view) })
}

// runRead returns nil or an *api.Error.
func (s *Store) runRead(ctx context.Context, plan readPlan, attempt readAttempt) error {
	if plan.interval > 0 {
		readbudget.PaceLivePage(ctx)
	}
	err := s.admitRead(ctx, plan.isStale)
	if err == nil {
		err = s.checkFoundingID(plan.foundingID)
	}
	if err == nil && plan.minPosition > 0 {
		err = s.waitForPosition(ctx, plan)
	}
	if err == nil && plan.interval > 0 {
		err = s.repeatRead(ctx, plan, attempt)
	} else if err == nil {
		_, err = s.readView(ctx, s.machine.View(), attempt, false)
	}
	return s.convertError(ctx, err)
}

// convertError returns nil or an *api.Error.
func (s *Store) convertError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if machine.IsBlocked(err) || ctx.Err() != nil || s.lifetime.Err() != nil {
		return api.AsError(err, api.CodeUnavailable)
	}
	return api.AsError(err, api.CodeInternal)
}

// admitRead returns once the current view has every entry committed before the
// call or, with isStale, is a committed prefix. Watermarks are entries too, which
// is why reads of a mirror never move backwards between nodes.
func (s *Store) admitRead(ctx context.Context, isStale bool) error {
	if !isStale {
		return s.consensus.ReadBarrier(ctx)
	}
	if s.consensus.Status().Damaged {
		return s.newNoDataError()
	}
	return nil
}

// getFoundingID returns the ID of the consensus group, which never changes in a process once it is set.
func (s *Store) getFoundingID() api.FoundingID {
	if cached := s.foundingID.Load(); cached != nil {
		return *cached
	}
	id := api.FoundingID(s.consensus.Status().RealmID)
	if id != "" {
		s.foundingID.Store(&id)
	}
	return id
}

// checkFoundingID returns an error unless required is nil, empty, api.CurrentFounding or the ID of this realm.
func (s *Store) checkFoundingID(required *api.FoundingID) error {
	switch current := s.getFoundingID(); {
	case current == "":
		return s.newNoDataError()
	case required == nil || *required == "" || *required == current || *required == api.CurrentFounding:
		return nil
	default:
		return api.Errorf(api.CodeFailedPrecondition, "the realm of node %s was restored or founded again during this read (founding ID %q, expected %.80q); "+
			"events already read may be lost and their versions, positions and cursors reused, so read again from the start", s.config.Node, current, *required)
	}
}

func (s *Store) newNoDataError() error {
	return api.Errorf(api.CodeUnavailable, "node %s cannot answer: %s", s.config.Node, cmp.Or(s.consensus.Status().Detail, "it has no data yet"))
}

// readView keeps to one view while it waits for data, so its goal does not move under load.
func (s *Store) readView(ctx context.Context, view *machine.View, attempt readAttempt, isOverdue bool) (isComplete bool, err error) {
	if view.Position() == 0 {
		// The realm is not founded, or a snapshot is replacing logs that the read was admitted to.
		return false, s.newNoDataError()
	}
	err = s.retryWhileBlocked(ctx, s.config.ReadTimeout, func() (err error) {
		isComplete, err = attempt(view, isOverdue)
		return err
	})
	return isComplete, err
}

func (s *Store) waitForPosition(ctx context.Context, plan readPlan) error {
	plan.watchKey, plan.interval = watchKey{name: plan.realm + "/", isPrefix: true}, recheckInterval
	return s.repeatRead(ctx, plan, func(view *machine.View, _ bool) (bool, error) {
		position, err := view.ReadablePosition(plan.realm)
		if err == nil && plan.checkGeneration != nil {
			err = plan.checkGeneration(view)
		}
		return position >= plan.minPosition, err
	})
}

func (s *Store) repeatRead(ctx context.Context, plan readPlan, attempt readAttempt) error {
	watch := s.watchers.add(plan.watchKey)
	defer s.watchers.remove(watch)
	var ticker *time.Ticker
	for waited := time.Duration(0); ; {
		changed, view := watch.Changed(), s.machine.View()
		if isComplete, err := s.readView(ctx, view, attempt, waited > 0); isComplete || err != nil {
			return err
		}
		if ticker == nil {
			ticker = time.NewTicker(plan.interval)
			defer ticker.Stop()
		}
		select {
		case <-changed:
		case <-ticker.C:
			if waited += plan.interval; waited%recheckInterval != 0 {
				continue
			}
			if err := s.admitRead(ctx, plan.isStale); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-s.lifetime.Done():
			return api.Errorf(api.CodeUnavailable, "node %s is stopping", s.config.Node)
		}
	}
}
