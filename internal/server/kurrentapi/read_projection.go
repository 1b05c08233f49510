package kurrentapi

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/server/service"
)

const (
	categoryMarker    = "$ce-"
	eventTypeMarker   = "$et-"
	categorySeparator = "-"
)

// parseProjection returns the filter that selects the events of a $ce- or $et- stream.
func (n namespace) parseProjection(name string) (_ api.Filter, isProjection bool) {
	if category, isCategory := strings.CutPrefix(name, categoryMarker); isCategory {
		return api.Filter{StreamPrefix: n.parseName(category + categorySeparator)}, true
	}
	if eventType, isEventType := strings.CutPrefix(name, eventTypeMarker); isEventType {
		return api.Filter{Types: []string{eventType}}, true
	}
	return api.Filter{}, false
}

// serveProjection serves the stream name as links to the events of the merged order that match filter, which the
// store finds by its indexes. No link is stored. A link's revision is the position of its event in $all, so
// it is the same on every node and for every user, and a start revision is found without counting.
func (r *readCall) serveProjection(name string, filter api.Filter) error {
	r.linkStream = name
	revision := r.options.GetStream().GetRevision()
	startsAtEnd := r.options.GetStream().GetEnd() != nil || revision >= math.MaxInt64
	all := &allReader{readCall: r, matchEvent: matchLinkedEvent, request: api.ReadEventsRequest{
		After: r.base.toCursor(revision), Backward: r.isBackward, Filter: filter, TokenFormat: api.TokenAuto,
	}}
	if r.isSubscription {
		return all.serveSubscription(startsAtEnd)
	}
	// Unlike $all, a stream includes the start of a backward read.
	if r.isBackward && !startsAtEnd {
		all.request.After++
	}
	requestedCount := r.remainingCount
	if err := all.serveRead(startsAtEnd); err != nil || r.remainingCount < requestedCount && !r.needsLastPosition() {
		return err
	}
	return all.sendProjectionEnd()
}

func isLinkedEvent(event api.Event) bool { return !isSystemStream(event.Stream) }

func matchLinkedEvent(_ context.Context, event *api.Event) (bool, error) {
	return isLinkedEvent(*event), nil
}

// sendProjectionEnd reports that the projection has no link, or the revision of its last one if the client needs that.
func (a *allReader) sendProjectionEnd() error {
	last, err := a.findLastLink()
	switch {
	case err != nil:
		return err
	case last == 0:
		return a.sendNotFound()
	case a.needsLastPosition():
		return a.sendLastPosition(a.base.toPosition(last))
	}
	return nil
}

// findLastLink returns 0 if the projection has no link. If its last may be deleted, it returns a cursor that no link follows.
func (a *allReader) findLastLink() (api.Cursor, error) {
	request := api.ReadEventsRequest{Backward: true, Filter: a.request.Filter, Limit: lastLinkPageEvents}
	for page, err := range service.ReplayPages(a.ctx, a.backend, request) {
		if api.CodeOf(err) == api.CodeEventsDeleted {
			return api.FindHeadCursor(a.ctx, a.backend, request.Filter)
		}
		if err != nil {
			return 0, err
		}
		if index := slices.IndexFunc(page.Events, isLinkedEvent); index >= 0 {
			return page.Events[index].Cursor, nil
		}
	}
	return 0, nil
}

// lastLinkPageEvents is small, because only system events can precede the last link in a backward read.
const lastLinkPageEvents = 64
