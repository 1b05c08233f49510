package kurrentapi

import (
	"context"
	"math"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/server/service"
)

// allReader serves the merged order: all of it for $all, or the part in a projection.
type allReader struct {
	*readCall
	// matchEvent, unless it is nil, selects among the events that request.Filter matches.
	matchEvent func(context.Context, *api.Event) (bool, error)
	// checkpointInterval is 0 if no checkpoints are sent.
	checkpointInterval api.Cursor
	// request.After advances with each page.
	request        api.ReadEventsRequest
	lastCheckpoint api.Cursor
}

func (r *readCall) serveAll() error {
	reservation := budget.ClientFrom(r.ctx).NewReservation(budget.Call)
	defer reservation.Release()
	filter, err := parseFilter(r.options.GetFilter(), r.names, reservation)
	if err != nil {
		return err
	}
	start := r.options.GetAll().GetPosition().GetCommitPosition()
	// Some clients represent the end as position -1.
	startsAtEnd := r.options.GetAll().GetEnd() != nil || start >= math.MaxInt64
	all := &allReader{readCall: r, checkpointInterval: filter.checkpointInterval, request: api.ReadEventsRequest{
		After: r.base.toCursor(start), Backward: r.isBackward, Filter: api.Filter{StreamPrefix: filter.findStreamPrefix()}, TokenFormat: api.TokenAuto,
	}}
	if filter.isSet() {
		all.matchEvent = filter.matchEvent
	} else {
		all.request.Limit = r.selectPageLimit()
	}
	if r.isSubscription {
		return all.serveSubscription(startsAtEnd)
	}
	return all.serveRead(startsAtEnd)
}

// serveRead includes the start position in a forward read and excludes it in a backward read.
func (a *allReader) serveRead(startsAtEnd bool) error {
	switch {
	case a.isBackward && startsAtEnd:
		a.request.After = 0
	case startsAtEnd, a.isBackward && a.request.After == 0:
		a.request.After, a.request.Limit, a.remainingCount = 0, 1, 0
	case !a.isBackward && a.request.After > 0:
		if err := a.includeStart(); err != nil {
			return err
		}
	}
	return a.sendPages()
}

// includeStart moves the request before its start. It checks the start itself first, because the
// predecessor of the first event that a restore lost is a valid cursor. A backward read accepts a start past the end.
func (a *allReader) includeStart() error {
	_, err := a.backend.ReadEvents(a.ctx, api.ReadEventsRequest{After: a.request.After, Backward: true, Limit: 1})
	a.request.After--
	return err
}

func (a *allReader) serveSubscription(startsAtEnd bool) error {
	// This also authorizes the subscription before it is confirmed.
	end, err := a.findEnd()
	if err != nil {
		return err
	}
	if startsAtEnd {
		a.request.After = end
	}
	a.lastCheckpoint = a.request.After
	if err := a.sendConfirmation(); err != nil {
		return err
	}
	if err := a.sendPages(); err != nil {
		return err
	}
	if err := a.sendCaughtUp(a.newCaughtUp()); err != nil {
		return err
	}
	a.request.Wait = true
	return a.sendPages()
}

func (a *allReader) newCaughtUp() *streams.ReadResp_CaughtUp {
	position := a.base.toPosition(a.request.After)
	if a.linkStream != "" {
		return &streams.ReadResp_CaughtUp{StreamRevision: new(int64(position))}
	}
	return &streams.ReadResp_CaughtUp{Position: &streams.ReadResp_Position{CommitPosition: position, PreparePosition: position}}
}

// findEnd returns a cursor after which the client cannot yet read any event.
func (a *allReader) findEnd() (api.Cursor, error) {
	page, err := a.backend.ReadEvents(a.ctx, api.ReadEventsRequest{Backward: true, Limit: 1, Filter: a.request.Filter})
	if len(page.Events) > 0 {
		return page.Events[0].Cursor, err
	}
	if api.CodeOf(err) == api.CodeEventsDeleted {
		return api.FindHeadCursor(a.ctx, a.backend, a.request.Filter)
	}
	return max(page.Cursor, 1) - 1, err
}

func (a *allReader) sendPages() error {
	for page, err := range service.ReplayPages(a.ctx, a.backend, a.request) {
		if err == nil {
			err = a.sendMatchingEvents(page.Events)
		}
		if err != nil || a.remainingCount == 0 {
			return err
		}
		a.request.After = page.Cursor
		if err := a.sendCheckpointIfDue(); err != nil {
			return err
		}
	}
	return nil
}

func (a *allReader) sendMatchingEvents(page []api.Event) error {
	if a.matchEvent == nil {
		return a.sendEvents(page)
	}
	matching := page[:0]
	for index := range page {
		isMatch, err := a.matchEvent(a.ctx, &page[index])
		if err != nil {
			return err
		}
		if isMatch {
			matching = append(matching, page[index])
		}
	}
	clear(page[len(matching):])
	return a.sendEvents(matching)
}

func (a *allReader) sendCheckpointIfDue() error {
	if !a.isSubscription || a.checkpointInterval == 0 || a.request.After-a.lastCheckpoint < a.checkpointInterval {
		return nil
	}
	// The remainder counts toward the next checkpoint, so that long pages do not lower the rate.
	a.lastCheckpoint = a.request.After - (a.request.After-a.lastCheckpoint)%a.checkpointInterval
	position := a.base.toPosition(a.request.After)
	checkpoint := &streams.ReadResp_Checkpoint{CommitPosition: position, PreparePosition: position, Timestamp: timestamppb.Now()}
	return a.call.Send(&streams.ReadResp{Content: &streams.ReadResp_Checkpoint_{Checkpoint: checkpoint}})
}
