package machine

import (
	"math"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

const (
	// Each restore or resolved fork raises the offset by less than two steps,
	// so cursors stay below 2^53, exact in JavaScript, for 255 of them.
	minOffsetStep = history.MinOffsetStep
	// unboundedIndex ends the range of the current incarnation.
	unboundedIndex = math.MaxUint64
)

// cursorRange gives the events with an index above after, up to last, the cursor offset+index.
type cursorRange struct {
	offset api.Cursor
	window
}

// cursorRanges translates between the cursor of an event and its index: its
// position in the replay of a realm, or the count of events so far in the merged order.
//
// A restore uses the indexes of lost events again, and most protocols resume
// from one integer. So each incarnation adds an offset to the indexes of its events:
// 0 in the first one, and then a larger one that is derived from its random ID.
// An event that a restore keeps at its index keeps its cursor. The cursor of a lost
// event is in no range, and neither is one of another restore of the same backup.
//
// Applications store cursors, so the derivation of offsets must never change.
type cursorRanges []cursorRange

// newCursorRanges returns the ranges for the positions of a log: one for its first incarnation, and one for each restore.
func newCursorRanges(restores history.Lineage) cursorRanges {
	ranges := cursorRanges{{window: window{last: unboundedIndex}}}
	for index, restore := range restores {
		parent := api.Cursor(restore.First - 1)
		offset := ranges[index].offset + deriveOffset(history.ExtractHash(restore.ID))
		ranges[index].last = parent
		ranges = append(ranges, cursorRange{offset, window{after: parent, last: unboundedIndex}})
	}
	return ranges
}

func deriveOffset(hash uint64) api.Cursor { return minOffsetStep + api.Cursor(hash%minOffsetStep) }

// shiftFrom returns a copy of c in which the cursors from firstIndex on are higher by offset.
func (c cursorRanges) shiftFrom(firstIndex, offset api.Cursor) (shifted cursorRanges) {
	for _, part := range c {
		if part.after < firstIndex {
			shifted = append(shifted, cursorRange{part.offset, window{after: part.after, last: min(part.last, firstIndex-1)}})
		}
		if part.last >= firstIndex {
			shifted = append(shifted, cursorRange{part.offset + offset, window{after: max(part.after, firstIndex-1), last: part.last}})
		}
	}
	return shifted
}

// encodeIndex returns the cursor of index. Where ranges overlap, the first one applies.
func (c cursorRanges) encodeIndex(index api.Cursor) api.Cursor {
	for _, candidate := range c {
		if index <= candidate.last {
			return candidate.offset + index
		}
	}
	return index
}

// encodePage replaces the indexes in page with cursors.
func (c cursorRanges) encodePage(page *api.EventPage) {
	if len(c) == 1 {
		return
	}
	page.Cursor = c.encodeIndex(page.Cursor)
	for index := range page.Events {
		page.Events[index].Cursor = c.encodeIndex(page.Events[index].Cursor)
	}
}

// decodeCursor returns the index of cursor, if that is at most maxIndex. It
// accepts the predecessor of each cursor, with which a replay includes that cursor's event.
func (c cursorRanges) decodeCursor(cursor, maxIndex api.Cursor) (index api.Cursor, isValid bool) {
	for _, candidate := range c {
		index = cursor - candidate.offset
		if !candidate.isEmpty() && cursor >= candidate.offset+candidate.after && index <= min(candidate.last, maxIndex) {
			return index, true
		}
	}
	return 0, cursor == 0
}

// findRestartCursor returns the end of the prefix that a reader at the invalid cursor is known to share.
func (c cursorRanges) findRestartCursor(cursor api.Cursor) api.Cursor {
	for _, candidate := range c {
		if !candidate.isEmpty() && candidate.last != unboundedIndex && cursor-(candidate.offset+candidate.last) <= maxCursorLead {
			return candidate.offset + candidate.last
		}
	}
	return 0
}
