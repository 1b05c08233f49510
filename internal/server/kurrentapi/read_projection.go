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
		After: r.base.toCursor(revision), Backward: r.isBackward, Filter: filter,
	}}
	if r.isSubscription {
		return all.serveSubscription(startsAtEnd)
	}
	// Unlike $all, a stream includes the start of a backward read.
	if r.isBackward && !startsAtEnd {
		all.request.After++
	}
	requestedCount := r.remainingCount
	if err := all.serveRead(startsAtEnd); err != nil || r.remainingCount < requestedCount {
		return err
	}
	return r.sendNotFoundIfEmpty(filter)
}

func isLinkedEvent(event api.Event) bool { return !isSystemStream(event.Stream) }

func matchLinkedEvent(_ context.Context, event *api.Event) (bool, error) {
	return isLinkedEvent(*event), nil
}

func (r *readCall) sendNotFoundIfEmpty(filter api.Filter) error {
	for page, err := range service.ReplayPages(r.ctx, r.backend, api.ReadEventsRequest{Backward: true, Filter: filter}) {
		if api.CodeOf(err) == api.CodeEventsDeleted {
			return nil // The stream may have one of those events.
		}
		if err != nil || slices.ContainsFunc(page.Events, isLinkedEvent) {
			return err
		}
	}
	return r.sendNotFound()
}
