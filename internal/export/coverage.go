package export

import (
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Coverage says which streams a filtered copy has entirely, as of one position.
// The nil Coverage is that of a log that is not filtered.
type Coverage struct {
	log   *Log
	local string
	limit api.Position
	// current is nil until the copy has reached its first selection.
	current *selection
}

// ReadCoverage returns the coverage at position limit of the copy that the realm local holds.
func (l *Log) ReadCoverage(local string, limit api.Position) (*Coverage, error) {
	previous := l.coverage.Load()
	if previous != nil && previous.limit == limit {
		return previous, nil
	}
	if isFiltered, err := l.IsFiltered(limit); !isFiltered {
		return nil, err
	}
	if previous == nil || previous.limit > limit {
		previous = &Coverage{}
	}
	page, err := l.findLastSelectionEvent(local, previous.limit+1, limit)
	coverage := &Coverage{log: l, local: local, limit: limit, current: previous.current}
	if len(page.Events) > 0 {
		name := strings.Clone(strings.TrimPrefix(page.Events[0].Stream, l.realm+selectionsName))
		coverage.current, err = l.readSelection(subscriber(name), page.Events[0].Version, limit)
	}
	if err != nil {
		return nil, err
	}
	l.coverage.Store(coverage)
	return coverage, nil
}

// findLastSelectionEvent ignores the subscriber's ID, because a restored realm keeps the copy of its predecessor.
func (l *Log) findLastSelectionEvent(local string, first, last api.Position) (page indexedlog.RangePage, err error) {
	request := indexedlog.RangeRequest{First: first, Last: last, Backward: true, MaxEvents: 1, Filter: api.Filter{StreamPrefix: l.realm + selectionsName + local + "/"}}
	kept, floor, err := l.events.ReadKeptEvents(request.Filter.StreamPrefix, eventlog.Range{First: first, Last: last})
	request.First = max(first, floor+1)
	for ; err == nil && !page.Done && len(page.Events) == 0; request.Last = page.Next {
		page, err = l.events.ReadRange(request)
	}
	if err == nil && len(page.Events) == 0 {
		page.Events = kept[max(0, len(kept)-1):]
	}
	return page, err
}

// CheckStream returns an error unless the copy has all events of stream up to its position.
func (c *Coverage) CheckStream(stream string) error {
	if c == nil {
		return nil
	}
	// The reader of an output or of a job knows the hash or the version that it needs.
	if kind, _ := c.log.splitBuildStream(stream); c.current == nil || kind == model.KindOutput || kind == model.KindJob {
		if exists, err := c.log.hasStream(stream, c.limit); exists || err != nil {
			return err
		}
	}
	if c.current == nil {
		return api.Errorf(api.CodeUnavailable, "realm %q has yet to learn whether realm %q exports stream %q to it", c.local, c.log.realm, stream)
	}
	if isCovered, err := c.current.covers(stream); isCovered || err != nil {
		return err
	}
	isSelected, err := c.current.selects(stream)
	switch {
	case err != nil:
		return err
	case isSelected:
		return api.Errorf(c.selectIncompleteCode(stream), "realm %q has begun to export stream %q to realm %q, but its earlier events have yet to arrive; retry", c.log.realm, stream, c.local)
	}
	return c.newRefusal("stream", stream)
}

// selectIncompleteCode returns a transient code, so that a subscription outlasts the backfill that follows
// a restore of its realm. Builds must not wait for a link, and treat a refused stream as unknown.
func (c *Coverage) selectIncompleteCode(stream string) api.Code {
	if strings.HasPrefix(stream, model.StreamPrefix(c.log.realm)) {
		return api.CodePermissionDenied
	}
	return api.CodeUnavailable
}

// CheckPrefix returns an error if no exported stream can start with prefix.
func (c *Coverage) CheckPrefix(prefix string) error {
	if c == nil || c.current == nil || c.current.overlapsPrefix(prefix) || overlaps(prefix, model.StreamPrefix(c.log.realm)) {
		return nil
	}
	return c.newRefusal("prefix", prefix)
}

func (c *Coverage) newRefusal(noun, name string) error {
	return api.Errorf(api.CodePermissionDenied, "realm %q does not export %s %q to realm %q; read it at a node of realm %q, or add it to the exports there",
		c.log.realm, noun, name, c.local, c.log.realm)
}
