package store

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"syscall"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// progressInterval is how long a waiting filtered replay holds back a page that only advances the cursor.
	progressInterval = time.Second
	// recheckInterval is how often a waiting read checks that this node can still
	// answer, so that a subscription leaves a node that is cut off.
	recheckInterval = 5 * time.Second
	// maxUplinkPageDuration ends a client's page of deleted events of a stream or a filter, each of which can cost the download of a block.
	maxUplinkPageDuration = 3 * time.Second
	// A read with a lower limit, or fewer remaining events, is live work.
	minBackgroundPageEvents = 500
	minBackgroundBacklog    = 2 * api.MaxPageEvents
)

// ReadStream implements api.Store, except that the page has no Mirror.
func (s *Store) ReadStream(ctx context.Context, request api.ReadStreamRequest) (page api.StreamPage, err error) {
	if err := machine.ResolveStreamRequest(&request); err != nil {
		return page, err
	}
	plan := readPlan{isStale: request.Stale, allowsRemoteMirrors: true, minPosition: request.MinPosition}
	plan.checkStart = func(view *machine.View) error { return view.CheckStreamStart(request) }
	plan.realm, _ = api.SplitStream(request.Stream)
	plan.streamPrefix = &request.Stream
	if request.Wait && !request.Backward {
		plan.watchKey, plan.interval = watchKey{name: request.Stream}, recheckInterval
	}
	err = s.runRead(ctx, plan, func(view *machine.View, _ bool) (isComplete bool, err error) {
		if budget.ClientFrom(ctx) != nil && view.ReadsThroughUplink() {
			pageContext, cancel := context.WithTimeout(ctx, maxUplinkPageDuration)
			defer cancel()
			view = view.WithStreamDeadline(pageContext.Done())
		}
		err = budget.ReadRepeatablePage(ctx, request.Limit, func(limit budget.PageLimit) (_ int, err error) {
			limited := request
			limited.Limit = limit.MaxItems
			page, err = s.readPriorityStream(ctx, view, limited, limit.MaxBytes)
			return budget.CountEventBytes(page.Events), err
		}, func() { page = api.StreamPage{} })
		if err == nil {
			err = view.CheckBareRead(&request, page.LastVersion)
		}
		if err != nil {
			page = api.StreamPage{LastVersion: api.NoStream}
			return false, err
		}
		request.History = page.History
		return len(page.Events) > 0 || page.Sealed, nil
	})
	request.Stale, request.Wait, request.Limit = false, false, 1
	return page, confirmLoss(ctx, err, s.ReadStream, request)
}

// ReadEvents implements api.Store, except that the page has no Mirror.
func (s *Store) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (page api.EventPage, err error) {
	if err := machine.ResolveEventsRequest(&request); err != nil {
		return page, err
	}
	if request.Priority {
		return s.readPriorityEvents(ctx, request)
	}
	plan := readPlan{realm: request.Realm, isStale: request.Stale, allowsRemoteMirrors: true, minPosition: request.MinPosition}
	plan.checkStart = func(view *machine.View) error { return view.CheckReplayStart(request) }
	if request.Realm != "" {
		plan.streamPrefix = new(request.Realm + "/")
	}
	if request.Wait && !request.Backward {
		plan.watchKey, plan.interval = watchKey{name: request.Filter.LiteralPrefix(), isPrefix: true}, recheckInterval
		if request.Realm != "" && !strings.HasPrefix(plan.watchKey.name, request.Realm+"/") {
			plan.watchKey.name = request.Realm + "/"
		}
		plan.watchKey.types = strings.Join(request.Filter.Types, typeSeparator)
		if !request.Filter.IsZero() {
			plan.interval = progressInterval
		}
	}
	after := request.After
	err = s.runRead(ctx, plan, func(view *machine.View, isOverdue bool) (isComplete bool, err error) {
		page, err = s.readEventPage(ctx, view, request)
		if err != nil {
			return false, err
		}
		request.Advance(page)
		return len(page.Events) > 0 || !page.End || isOverdue && page.Cursor != after, nil
	})
	request.Stale, request.Wait, request.Limit = false, false, 1
	return page, confirmLoss(ctx, err, s.ReadEvents, request)
}

// readEventPage schedules a client's long page as background work if it is far from the end of its replay.
// Each match of a filter can cost the decoding of a block, so a filtered subscription gets short pages.
func (s *Store) readEventPage(ctx context.Context, view *machine.View, request api.ReadEventsRequest) (page api.EventPage, err error) {
	if budget.ClientFrom(ctx) != nil && view.ReadsThroughUplink() && (request.Filter.StreamPrefix != "" || len(request.Filter.Types) > 0) {
		view = view.WithLoadTimeout(maxUplinkPageDuration)
	}
	readPage := func() (byteCount int, err error) {
		err = budget.ReadRepeatablePage(ctx, request.Limit, func(limit budget.PageLimit) (_ int, err error) {
			request.Limit = limit.MaxItems
			page, err = view.ReadEventsWithin(request, limit.MaxBytes)
			byteCount = budget.CountEventBytes(page.Events)
			return byteCount, err
		}, func() { page = api.EventPage{} })
		return byteCount, err
	}
	if budget.ClientFrom(ctx) != nil && request.Limit >= minBackgroundPageEvents && countRemainingEvents(view, &request) >= minBackgroundBacklog {
		if budget.IsSubscription(ctx) && !request.Filter.IsZero() {
			request.Limit = minBackgroundPageEvents
		}
		err = s.scheduler.Run(ctx, background.Replay, readPage)
	} else {
		_, err = readPage()
	}
	return page, err
}

// countRemainingEvents returns the count of events that a replay has yet to examine.
func countRemainingEvents(view *machine.View, request *api.ReadEventsRequest) api.Cursor {
	head := view.Cursor()
	if request.Realm != "" {
		// The read reports the error.
		position, _ := view.ReadablePosition(request.Realm)
		head = api.Cursor(position)
	}
	if request.Backward && request.After > 0 {
		return min(request.After, head)
	}
	return head - min(request.After, head)
}

// ListStreams implements api.Store.
func (s *Store) ListStreams(ctx context.Context, request api.ListStreamsRequest) (list api.StreamList, err error) {
	if err := machine.ResolveListRequest(&request); err != nil {
		return list, err
	}
	err = s.readStreams(ctx, request.Prefix, request.Stale, func(view *machine.View) error {
		return budget.ReadRepeatablePage(ctx, request.Limit, func(budget.PageLimit) (_ int, err error) {
			list, err = view.ListStreamsWithEarlyResults(request, s.loadPriorityChain)
			return len(list.Streams) * api.MaxStreamBytes, err
		}, func() { list = api.StreamList{} })
	})
	return list, err
}

// AssignCursors sets the Cursor of events of stream, which this node has already
// returned or acknowledged, to their cursor in the merged order.
func (s *Store) AssignCursors(ctx context.Context, stream string, events []api.Event) error {
	realm, _ := api.SplitStream(stream)
	return s.readCommitted(ctx, true, func(view *machine.View) error { return view.AssignCursors(realm, events) })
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
	// allowsRemoteMirrors lets a node with a full disk read through its peers. With usesRemoteMirrors it skips the local attempt.
	allowsRemoteMirrors, usesRemoteMirrors bool
	// streamPrefix, unless it is nil, selects the mirrors that must pass View.CheckRefilled.
	streamPrefix *string
	// checkStart, unless it is nil, ends the wait for a minPosition of a replaced history.
	checkStart func(*machine.View) error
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

// readCommitted is readOnce for a read that needs no local copy of a mirror.
func (s *Store) readCommitted(ctx context.Context, isStale bool, read func(*machine.View) error) error {
	return s.runRead(ctx, readPlan{isStale: isStale, allowsRemoteMirrors: true}, func(view *machine.View, _ bool) (bool, error) { return true, read(view) })
}

// readStreams is readCommitted for a read of the streams with prefix.
func (s *Store) readStreams(ctx context.Context, prefix string, isStale bool, read func(*machine.View) error) error {
	plan := readPlan{isStale: isStale, allowsRemoteMirrors: true, streamPrefix: &prefix}
	return s.runRead(ctx, plan, func(view *machine.View, _ bool) (bool, error) { return true, read(view) })
}

// runRead returns nil or an *api.Error.
func (s *Store) runRead(ctx context.Context, plan readPlan, attempt readAttempt) error {
	// The wait for minPosition and the read must use the same copy, even if space is freed between them.
	plan.usesRemoteMirrors = plan.allowsRemoteMirrors && plan.minPosition > 0 && s.DiskFull() && s.ReadablePosition(plan.realm) < plan.minPosition
	if plan.interval > 0 {
		budget.PaceLivePage(ctx)
	}
	err := s.admitRead(ctx, plan.isStale)
	if err == nil && plan.minPosition > 0 {
		err = s.waitForPosition(ctx, plan)
	}
	// The orchestrator keeps building from a shorter mirror, and a waiting read claims no end.
	if err == nil && plan.streamPrefix != nil && !plan.isStale && plan.interval == 0 && budget.ClientFrom(ctx) != nil {
		err = s.machine.View().CheckRefilled(*plan.streamPrefix, s.findPrimaryEnd)
	}
	if err == nil && plan.interval > 0 {
		err = s.repeatRead(ctx, plan, attempt)
	} else if err == nil {
		_, err = s.readView(ctx, plan, attempt, false)
	}
	return s.convertError(ctx, err)
}

// convertError returns nil or an *api.Error.
func (s *Store) convertError(ctx context.Context, err error) error {
	if err == nil {
		return nil
	}
	if machine.IsBlocked(err) || errors.Is(err, syscall.EIO) || ctx.Err() != nil || s.lifetime.Err() != nil {
		return api.AsError(err, api.CodeUnavailable)
	}
	return api.AsError(err, api.CodeInternal)
}

// admitRead returns once the current view has every entry committed before the
// call or, with isStale, is a committed prefix. Watermarks are entries too, which
// is why reads of a mirror never move backwards between nodes.
func (s *Store) admitRead(ctx context.Context, isStale bool) error {
	if !isStale {
		return s.awaitLinearizableView(ctx)
	}
	if s.consensus.Status().Damaged {
		return s.newNoDataError()
	}
	return nil
}

func (s *Store) newNoDataError() error {
	return api.Errorf(api.CodeUnavailable, "node %s cannot answer: %s", s.config.Node, cmp.Or(s.consensus.Status().Detail, "it has no data yet"))
}

// readView keeps to one view while it waits for data, so its goal does not move under load.
func (s *Store) readView(ctx context.Context, plan readPlan, attempt readAttempt, isOverdue bool) (isComplete bool, err error) {
	view := s.machine.View()
	if view.Position() == 0 {
		// The realm is not bootstrapped, or a snapshot is replacing logs that the read was admitted to.
		return false, s.newNoDataError()
	}
	if plan.usesRemoteMirrors {
		view = view.WithRemoteMirrors()
	}
	read := func(view *machine.View) (err error) {
		isComplete, err = attempt(view, isOverdue)
		return err
	}
	err = s.retryWhileBlocked(ctx, s.config.ReadTimeout, func() error {
		if plan.allowsRemoteMirrors {
			return s.reserve.ReadWithFallback(view, read)
		}
		return read(view)
	})
	return isComplete, err
}

func (s *Store) waitForPosition(ctx context.Context, plan readPlan) error {
	plan.watchKey, plan.interval = watchKey{name: plan.realm + "/", isPrefix: true}, recheckInterval
	return s.repeatRead(ctx, plan, func(view *machine.View, _ bool) (bool, error) {
		position, err := view.ReadablePosition(plan.realm)
		if err == nil && position < plan.minPosition && plan.checkStart != nil {
			err = selectFinalRefusal(plan.checkStart(view), s.config.Realm)
		}
		return position >= plan.minPosition, err
	})
}

// selectFinalRefusal returns err if no further event can end it. A history that a mirror does not know may still arrive.
func selectFinalRefusal(err error, ownRealm string) error {
	if api.CodeOf(err) != api.CodeFailedPrecondition {
		return nil
	}
	if lost := api.AsError(err, api.CodeInternal).Lost; lost != nil && lost.Realm != ownRealm && lost.First == 1 && lost.Archive == "" {
		return nil
	}
	return err
}

func (s *Store) repeatRead(ctx context.Context, plan readPlan, attempt readAttempt) error {
	watch := s.watchers.add(plan.watchKey)
	defer s.watchers.remove(watch)
	var ticker *time.Ticker
	for waited := time.Duration(0); ; {
		changed := watch.Changed()
		if isComplete, err := s.readView(ctx, plan, attempt, waited > 0); isComplete || err != nil {
			return err
		}
		if ticker == nil {
			ticker = time.NewTicker(plan.interval)
			defer ticker.Stop()
		}
		select {
		case <-changed:
		case <-ticker.C:
			waited += plan.interval
			if waited%recheckInterval != 0 {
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
