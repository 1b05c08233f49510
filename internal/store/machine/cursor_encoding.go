package machine

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

const (
	// maxCursorLead bounds how far a cursor can be ahead of a lagging node or mirror.
	maxCursorLead = 1 << 31
	// minEndCursor and larger numbers start a backward replay at the head.
	minEndCursor = 1<<53 - 1
	positionHint = `; if the number is a position, pass its history or history "current"`
)

// cursorEncoding is the integer form of a point in one replay, for the protocols that have no room
// for a token. Like a restore, each resolved fork adds an offset to the cursors from its first abandoned
// event on. So a cursor tells whether its reader passed those events before or after they were abandoned.
type cursorEncoding struct {
	abandoned []abandonedRange
	// ranges[count] were in use while the first count items of abandoned were known.
	ranges []cursorRanges
	// hasAmbiguousPositions is true if a position and its history may be of another copy, which a restore of this realm has replaced.
	hasAmbiguousPositions bool
}

// addAbandoned adds abandoned, whose first event has firstIndex in the replay.
func (c *cursorEncoding) addAbandoned(v *View, abandoned abandonedRange, firstIndex api.Cursor) {
	offset := deriveOffset(xxh3.Hash(v.state.histories[abandoned.archiveIndex].Watermark.Hash[:]))
	c.abandoned, c.ranges = append(c.abandoned, abandoned), append(c.ranges, c.current().shiftFrom(firstIndex, offset))
}

func (c *cursorEncoding) current() cursorRanges { return c.ranges[len(c.ranges)-1] }

// decodeAfter returns the index of request.After, and the ranges that were not abandoned yet when its reader got it.
// The replay ends at index head, which is final if no node can have returned a later one.
func (c *cursorEncoding) decodeAfter(v *View, request *api.ReadEventsRequest, token *history.Token, head api.Cursor, isHeadFinal bool) (api.Cursor, []abandonedRange, error) {
	if request.Backward && request.After >= minEndCursor {
		return request.After, nil, nil
	}
	if !isHeadFinal || request.Backward {
		head += maxCursorLead
	}
	for count, ranges := range slices.Backward(c.ranges) {
		if index, isValid := ranges.decodeCursor(request.After, head); isValid && token.AllowsIndex(index) {
			return index, c.abandoned[count:], nil
		}
	}
	hasOpenFork := func(h *History) bool { return !h.IsArchive() && (h.Fork != "" || !h.hasDiverged()) }
	if request.Stale && (v.canBePromoted(request.Realm) || slices.ContainsFunc(v.state.histories, hasOpenFork)) {
		return 0, nil, api.Errorf(api.CodeUnavailable, "cursor %d may follow a resolved fork or a promotion that this node has not applied yet%s", request.After, undecidedHint)
	}
	refusal := api.Errorf(api.CodeFailedPrecondition, "cursor %d belongs to another history, or is past the end of this one: realm %q may have been restored or founded again; "+
		"resume with the token of its page, or discard the events read after cursor %d and read again from there",
		request.After, cmp.Or(request.Realm, v.machine.realm), c.current().findRestartCursor(request.After))
	if request.Realm != "" && request.After < minOffsetStep {
		refusal.Message += positionHint
	}
	return 0, nil, refusal
}

// loadMergedCursors returns the encoding of the merged order, which must not be modified.
func (v *View) loadMergedCursors() (*cursorEncoding, error) {
	cache, err := v.loadReadCache()
	if err != nil {
		return nil, err
	}
	ranges := v.listAbandonedRanges()
	if cached := cache.mergedCursors.Load(); cached != nil && slices.Equal(cached.abandoned, ranges) {
		return cached, nil
	}
	merged, err := v.shiftStandbyCursors(cache.merged)
	if err != nil {
		return nil, err
	}
	encoding, order := &cursorEncoding{ranges: []cursorRanges{merged}}, v.newOrder()
	for _, abandoned := range ranges {
		firstIndex, err := v.findMergedIndex(order, abandoned.Archive, abandoned.First)
		if err != nil {
			return nil, err
		}
		encoding.addAbandoned(v, abandoned, firstIndex)
	}
	// The offset of a standby depends on its first event.
	if v.state.ownEnd > 0 {
		cache.mergedCursors.Store(encoding)
	}
	return encoding, nil
}

// loadRealmCursors returns the encoding for a replay of found.
func (v *View) loadRealmCursors(found *source, request *api.ReadEventsRequest) (*cursorEncoding, error) {
	ranges, hasAmbiguousPositions, err := v.loadRestoreRanges(found, request)
	if err != nil {
		return nil, err
	}
	encoding := &cursorEncoding{ranges: []cursorRanges{ranges}, hasAmbiguousPositions: hasAmbiguousPositions}
	for _, abandoned := range v.listAbandonedRangesOf(found) {
		encoding.addAbandoned(v, abandoned, api.Cursor(abandoned.First))
	}
	return encoding, nil
}

// loadRestoreRanges returns the ranges for the restores of the origin of found.
//
// A mirror accepts the cursors of its origin. It returns them only for events that arrived after a restore
// of this realm, or a demotion that has dropped its logs: until then only a resolved fork can give a position to another event.
func (v *View) loadRestoreRanges(found *source, request *api.ReadEventsRequest) (_ cursorRanges, hasAmbiguousPositions bool, _ error) {
	cache, err := v.loadReadCache()
	if err != nil {
		return nil, false, err
	}
	if found.name == v.machine.realm || !v.hasReplacedMirrors(cache) && request.After < minOffsetStep {
		return cache.own, false, nil
	}
	limit, err := found.resolveLimit(request.Stale && request.After < minOffsetStep)
	if err != nil {
		return nil, false, err
	}
	if cache.isRestored() {
		if canDiffer, err := v.canDifferFromEarlierCopy(found); canDiffer || err != nil {
			return v.buildFilteredRanges(found, cache), true, err
		}
	}
	lineage, err := v.loadRecordedLineage(found, limit)
	ranges := newCursorRanges(lineage[min(1, len(lineage)):])
	if !v.hasReplacedMirrors(cache) {
		ranges[0].last = unboundedIndex
	} else if len(ranges) > 1 && cache.isRestored() {
		if count := cache.keptCounts[0].Of(firstMirrorIndex + mergelog.Source(v.state.findHistory(found.name))); count > 0 {
			ranges[0].last = max(ranges[0].last, api.Cursor(found.base)+api.Cursor(count))
		}
	}
	return ranges, false, err
}

// buildFilteredRanges returns the ranges of a filtered copy. Each restore of this realm adds its offset to the positions
// that it has not kept, because the origin filters them again and may send other events there.
func (v *View) buildFilteredRanges(found *source, cache *readCache) cursorRanges {
	ranges := newCursorRanges(nil)
	for index, counts := range cache.keptCounts {
		ranges = ranges.shiftFrom(api.Cursor(v.findKeptEnd(found, counts))+1, cache.own[index+1].offset-cache.own[index].offset)
	}
	return ranges
}

// findKeptEnd returns the last position of found within the prefix of the merged order that has counts events of each source.
func (v *View) findKeptEnd(found *source, counts mergelog.Counts) api.Position {
	sharedEnd := history.Unbounded
	for index := v.state.findHistory(found.name); index >= 0; index-- {
		mirrored := v.state.histories[index]
		if mirrored.Realm != found.realm || !mirrored.hasDiverged() {
			continue
		}
		if count := counts.Of(firstMirrorIndex + mergelog.Source(index)); count > 0 {
			return min(sharedEnd, mirrored.Base.Position+api.Position(count))
		}
		sharedEnd = min(sharedEnd, mirrored.Base.Position)
	}
	return 0
}
