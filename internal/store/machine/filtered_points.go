package machine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// Two filtered copies of one history differ in the positions at which a stream starts to appear, or is sent
// late. A reader that changed from one to another would get gaps and repeats. So a point in a
// filtered copy names its holder, and is valid only there, or in the part that its restores have kept.

// markFilteredPoints sets the holder of each point of token that events have advanced in a filtered copy.
func (v *View) markFilteredPoints(token *history.Token, events []api.Event) (err error) {
	for run := range history.SplitRuns(events) {
		if last := history.NewPoint(&run[len(run)-1]); token.FindPoint(last.Realm).Position == last.Position {
			err = cmp.Or(err, v.markIfFiltered(token, last.Realm))
		}
	}
	return err
}

// markIfFiltered also examines the archives of origin, from which the merged order reads the prefix before a fork.
func (v *View) markIfFiltered(token *history.Token, origin string) error {
	point := token.FindPoint(origin)
	if origin == v.machine.realm || point.Holder != 0 {
		return nil
	}
	for _, index := range v.listHistoryIndexes(origin) {
		mirrored := v.state.histories[index]
		found, err := v.openHistory(mirrored)
		if err != nil {
			return err
		}
		if isFiltered, err := v.isFilteredUpTo(&found, min(point.Position, found.readable)); err != nil {
			return err
		} else if isFiltered {
			holder, err := v.ReadOwnHistory()
			token.SetHolder(origin, holder)
			return err
		}
	}
	return nil
}

// checkUnfilteredPoint refuses a point without a holder if found lacks an event up to it, which a backfill would repeat.
func (v *View) checkUnfilteredPoint(found *source, point history.Point) error {
	if point.Holder != 0 || !history.IsSpecific(point.History) {
		return nil
	}
	end := min(point.Position, found.readable)
	if isFiltered, err := v.isFilteredUpTo(found, end); !isFiltered {
		return err
	}
	// Only the index tells whether the first placeholder is after end.
	if isFiltered, err := v.machine.wrapLog(found).IsFiltered(end); !isFiltered {
		return err
	}
	return newOtherCopyError(point, fmt.Sprintf("the token is of the whole log of realm %q, and realm %q has a filtered copy", point.Realm, v.machine.realm))
}

// canDifferFromEarlierCopy reports whether found, or the copy that this realm had before a restore, may be filtered.
func (v *View) canDifferFromEarlierCopy(found *source) (bool, error) {
	isFiltered, err := v.isFilteredUpTo(found, found.readable)
	if isFiltered || err != nil || found.readable == 0 || v.machine.config.HasNoUplink {
		return isFiltered, err
	}
	return v.machine.wrapLog(found).HasEverRestricted(v.machine.realm, found.readable)
}

// adoptFilteredPoints refuses a point of another filtered copy. If it accepts one of an
// earlier history of this realm, it clears the cursor of a full token in request, which may be beyond the kept part.
func (v *View) adoptFilteredPoints(token *history.Token, request *api.ReadEventsRequest) error {
	for index, point := range token.Points {
		if point.Holder == 0 || request.Realm != "" && request.Realm != point.Realm {
			continue
		}
		own, _ := v.openSource(v.machine.realm) // The own log is always open.
		lineage, err := v.loadRecordedLineage(&own, own.readable)
		if err != nil {
			return err
		}
		if point.Holder == lineage.Latest() {
			continue
		}
		if err := v.checkPointKept(point, lineage); err != nil {
			return err
		}
		token.Points[index].Holder = lineage.Latest()
		if !token.IsCompact {
			request.After, request.History = 0, 0
		}
	}
	return nil
}

// checkPointKept returns an error unless point is in the part of the merged order that this realm shares with its holder.
func (v *View) checkPointKept(point history.Point, ownLineage history.Lineage) error {
	if point.Position == 0 {
		return nil
	}
	cache, err := v.loadReadCache()
	if err != nil {
		return err
	}
	holderIndex := slices.IndexFunc(ownLineage, func(start history.Start) bool { return start.ID == point.Holder })
	if _, _, isMerged := v.findOrdinal(point.Realm, point.Position); isMerged && holderIndex >= 0 {
		if index, err := v.findMergedIndex(v.newOrder(), point.Realm, point.Position); err != nil || index <= cache.merged[holderIndex].last {
			return err
		}
	}
	return newOtherCopyError(point, fmt.Sprintf("the token is of a filtered copy of realm %q in another realm or another history of realm %q", point.Realm, v.machine.realm))
}

func newOtherCopyError(point history.Point, cause string) error {
	return &api.Error{
		Code: api.CodeFailedPrecondition, Lost: &api.LostRange{Realm: point.Realm, First: 1, Last: point.Position},
		Message: cause + ", where the exported events have another order; discard what was derived from them, and read again from an earlier token or from the start",
	}
}

// listHistoryIndexes returns the indexes of the archives of origin and of its mirror, in rising order.
func (v *View) listHistoryIndexes(origin string) (indexes []int) {
	if index := v.state.findHistory(origin); index >= 0 && v.state.histories[index].Number == 0 {
		return []int{index}
	}
	for index := range v.state.histories {
		if v.state.histories[index].Realm == origin {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
