package machine

import (
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// abandonedRange is the events of an archive that a resolved fork has removed from their origin.
// They keep their indexes in the merged order, but no replay of that order returns them.
type abandonedRange struct {
	api.LostRange
	// archiveIndex and successorIndex are indexes of state.histories.
	archiveIndex, successorIndex int
}

// hasDiverged reports whether h has replaced the earlier logs of its origin. Until it has an event of
// its own, its Base can still rise, so it is unknown which events of the archive are abandoned.
func (h *History) hasDiverged() bool { return h.Number == 0 || h.Watermark != h.Base }

// HasReplacedArchive reports whether readers of origin see the history that its last resolved fork has admitted.
func (v *View) HasReplacedArchive(origin string) bool {
	index := v.state.findHistory(origin)
	return index >= 0 && v.state.histories[index].hasDiverged()
}

// listAbandonedRanges returns the ranges of all origins, in the order in which their forks were resolved.
func (v *View) listAbandonedRanges() (ranges []abandonedRange) {
	histories := v.state.histories
	for successorIndex := range histories {
		successor := histories[successorIndex]
		if successor.Number == 0 || !successor.hasDiverged() {
			continue
		}
		archiveIndex := successorIndex - 1
		for histories[archiveIndex].Realm != successor.Realm || !histories[archiveIndex].hasDiverged() {
			archiveIndex--
		}
		archive := histories[archiveIndex]
		lost := api.LostRange{Realm: archive.Realm, First: successor.Base.Position + 1, Last: archive.Watermark.Position, Archive: archive.Name}
		if lost.First <= lost.Last {
			ranges = append(ranges, abandonedRange{LostRange: lost, archiveIndex: archiveIndex, successorIndex: successorIndex})
		}
	}
	return ranges
}

// ListLostRanges returns the events of listAbandonedRanges.
func (v *View) ListLostRanges() (ranges []api.LostRange) {
	for _, abandoned := range v.listAbandonedRanges() {
		ranges = append(ranges, abandoned.LostRange)
	}
	return ranges
}

// listAbandonedRangesOf returns the ranges that found and its predecessors have replaced.
func (v *View) listAbandonedRangesOf(found *source) []abandonedRange {
	if found.number == 0 {
		return nil
	}
	return slices.DeleteFunc(v.listAbandonedRanges(), func(abandoned abandonedRange) bool {
		return abandoned.Realm != found.realm || v.state.histories[abandoned.successorIndex].Number > found.number
	})
}

// checkNoneReceived returns an error if the merged replay that led to request.After has
// returned an event of abandoned, of which it has passed those up to position last.
func (v *View) checkNoneReceived(request *api.ReadEventsRequest, abandoned abandonedRange, last api.Position) error {
	if !request.Filter.SelectsRealm(abandoned.Realm) {
		return nil
	}
	archive, err := v.openCaughtUpHistory(v.state.histories[abandoned.archiveIndex])
	// The times are omitted, because a relative one differs between the requests of a reader.
	selection := api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: request.Filter.StreamPrefix, Types: request.Filter.Types, Grants: request.Filter.Grants}}
	var matches []api.Event
	for input := (scan{view: v, source: archive, request: &selection, first: abandoned.First, last: last}); err == nil && len(matches) == 0 && !input.isDone(); {
		matches, err = input.read(1, 1)
	}
	if len(matches) == 0 {
		return err
	}
	return abandoned.newPassedError(request.After, last)
}

func (a abandonedRange) newPassedError(cursor api.Cursor, last api.Position) *api.Error {
	a.Last = last
	return newLostError(fmt.Sprintf("cursor %d follows abandoned events", cursor), a.LostRange)
}
