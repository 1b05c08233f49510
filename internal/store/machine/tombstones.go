package machine

import (
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// A filtered copy has an event.Tombstone for each selected event that its origin had lost before sending it. No reader gets
// one: a read that would return it fails as at a gap, and so does a replay by type, because the lost type is unknown.

// checkTombstones returns a gapError if events, which are of the log with name, has a tombstone, and its index.
func checkTombstones(name string, events []api.Event) (index int, _ error) {
	index, tombstone := event.FindTombstone(events)
	if index < 0 {
		return len(events), nil
	}
	err := newGapError(api.Gap{Log: name, First: tombstone.First, Last: tombstone.Last})
	err.refusal.Message += fmt.Sprintf("; they include version %d of stream %q, up to version %d", events[index].Version, events[index].Stream, tombstone.NextVersion-1)
	return index, err
}

// truncateAtTombstone ends page before its first tombstone, and fails if that leaves no event.
func truncateAtTombstone(stream string, page *api.StreamPage) error {
	name, _ := api.SplitStream(stream)
	index, err := checkTombstones(name, page.Events)
	if page.Events = page.Events[:index]; index > 0 {
		return nil
	}
	return err
}

// readRangeOrGap is indexedlog.Log.ReadRange that fails at a tombstone of any stream that request selects.
func (s *scan) readRangeOrGap(request indexedlog.RangeRequest) (_ indexedlog.RangePage, err error) {
	addsType := len(request.Filter.Types) > 0 && !slices.Contains(request.Filter.Types, event.TombstoneType)
	if addsType {
		if addsType, err = s.view.isFilteredUpTo(&s.source, request.Last); err != nil {
			return indexedlog.RangePage{}, err
		}
	}
	if addsType {
		request.Filter.Types = append(slices.Clip(request.Filter.Types), event.TombstoneType)
	}
	page, err := s.log.ReadRange(request)
	if err == nil && s.name != s.view.machine.realm {
		_, err = checkTombstones(s.name, page.Events)
	}
	if addsType {
		page.Events = slices.DeleteFunc(page.Events, func(stored api.Event) bool { return stored.Type == event.TombstoneType })
	}
	return page, err
}

// mayHaveTombstone reports whether a reader of the stored blocks of positions could get a tombstone.
func (v *View) mayHaveTombstone(found *source, positions eventlog.Range) (bool, error) {
	positions = found.log.AlignToBlocks(positions, found.readable)
	if isFiltered, err := v.isFilteredUpTo(found, positions.Last); !isFiltered {
		return false, err
	}
	page, err := found.log.ReadRange(indexedlog.RangeRequest{First: positions.First, Last: positions.Last, MaxEvents: 1, Filter: api.Filter{Types: []string{event.TombstoneType}}})
	return len(page.Events) > 0 || !page.Done, err
}
