package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
)

// findRange returns the cursors (after, last] for which the page claims to have every match.
func (r *Replay) findRange() (after, last api.Cursor) {
	switch {
	case !r.Backward:
		return r.After, r.Cursor
	case len(r.Spans) == 0:
		return r.Cursor - 1, r.Cursor - 1
	}
	return r.Cursor - 1, r.Spans[len(r.Spans)-1].lastCursor()
}

// hasValidRange reports whether the page lies within its request and within an order that ends at end.
func (r *Replay) hasValidRange(end api.Cursor) bool {
	after, last := r.findRange()
	return after <= last && last <= end && (!r.Backward || r.After == 0 || last < r.After)
}

// findRequiredEnd returns the cursor up to which the page must have every match, if observed was visible before the call.
func (r *Replay) findRequiredEnd(observed api.Cursor) api.Cursor {
	switch {
	case r.Stale || !r.Backward && !r.End:
		return 0
	case r.Backward && r.After > 0:
		return min(observed, r.After-1)
	}
	return observed
}

// findExpectedRange is findRange, except that a backward page with End must reach the first event.
func (r *Replay) findExpectedRange() (after, last api.Cursor) {
	if after, last = r.findRange(); r.Backward && r.End {
		after = 0
	}
	return after, last
}

// showsHead reports whether the last cursor of the replay of o was the end of the order.
func (o *Operation) showsHead() bool {
	r := o.Replay
	after, last := r.findRange()
	isFiltered := o.IsRestricted || r.StreamPrefix != "" || r.Origins != nil || r.Types != nil || !r.Since.IsZero() || !r.Until.IsZero()
	return last > after && !isFiltered && (r.Backward && r.After == 0 || !r.Backward && r.End)
}

// selectsEvent reports whether the filters and the user of a replay select event.
func (h *historyCheck) selectsEvent(operation *Operation, event *eventAttributes) bool {
	if _, name := api.SplitStream(event.stream.Value()); operation.IsKafka && strings.HasPrefix(name, api.ConsumerStreamPrefix) {
		return false
	}
	r, commitTime := operation.Replay, time.UnixMicro(event.commitMicroseconds)
	return r.selectsStream(event.stream.Value()) && h.isGranted(operation, event.stream.Value()) && h.exported.hasStream(operation.Realm, event.stream.Value()) &&
		(r.Types == nil || slices.Contains(r.Types, event.eventType.Value())) &&
		!commitTime.Before(r.Since) && (r.Until.IsZero() || commitTime.Before(r.Until))
}

// AnyRealmPrefix starts a Replay.StreamPrefix that applies to every realm.
const AnyRealmPrefix = "*/"

func (r *Replay) selectsStream(stream string) bool {
	origin, name := api.SplitStream(stream)
	namePrefix, isPattern := strings.CutPrefix(r.StreamPrefix, AnyRealmPrefix)
	return (r.Origins == nil || slices.Contains(r.Origins, origin)) && (strings.HasPrefix(stream, r.StreamPrefix) || isPattern && strings.HasPrefix(name, namePrefix))
}
