package kurrentapi

import (
	"math"
	"slices"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/service"
)

// allReader serves $all, which is the merged order.
type allReader struct {
	*readCall
	filter eventFilter
	// request.After advances with each page.
	request        api.ReadEventsRequest
	lastCheckpoint api.Cursor
}

func (r *readCall) serveAll() error {
	filter, err := parseFilter(r.options.GetFilter(), r.names)
	if err != nil {
		return err
	}
	start := r.options.GetAll().GetPosition().GetCommitPosition()
	// Some clients represent the end as position -1.
	startsAtEnd := r.options.GetAll().GetEnd() != nil || start >= math.MaxInt64
	all := &allReader{readCall: r, filter: filter, request: api.ReadEventsRequest{
		After: r.base.toCursor(start), Backward: r.isBackward, Filter: api.Filter{StreamPrefix: filter.findStreamPrefix()},
	}}
	if !filter.isSet() {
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
	position := &streams.ReadResp_Position{CommitPosition: a.base.toPosition(a.request.After), PreparePosition: a.base.toPosition(a.request.After)}
	if err := a.sendCaughtUp(&streams.ReadResp_CaughtUp{Position: position}); err != nil {
		return err
	}
	a.request.Wait = true
	return a.sendPages()
}

// findEnd returns a cursor after which the client cannot yet read any event.
func (a *allReader) findEnd() (api.Cursor, error) {
	page, err := a.backend.ReadEvents(a.ctx, api.ReadEventsRequest{Backward: true, Limit: 1, Filter: a.request.Filter})
	if len(page.Events) > 0 {
		return page.Events[0].Cursor, err
	}
	return max(page.Cursor, 1) - 1, err
}

func (a *allReader) sendPages() error {
	for page, err := range service.ReplayPages(a.ctx, a.backend, a.request) {
		if err == nil {
			err = a.sendEvents(slices.DeleteFunc(page.Events, a.filter.excludesEvent))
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

func (a *allReader) sendCheckpointIfDue() error {
	if !a.isSubscription || !a.filter.isSet() || a.request.After-a.lastCheckpoint < a.filter.checkpointInterval {
		return nil
	}
	a.lastCheckpoint = a.request.After
	checkpoint := &streams.ReadResp_Checkpoint{CommitPosition: a.base.toPosition(a.lastCheckpoint), PreparePosition: a.base.toPosition(a.lastCheckpoint), Timestamp: timestamppb.Now()}
	return a.call.Send(&streams.ReadResp{Content: &streams.ReadResp_Checkpoint_{Checkpoint: checkpoint}})
}
