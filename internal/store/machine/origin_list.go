package machine

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// cachedOrigins is the result of View.ListOrigins for view.
type cachedOrigins struct {
	view *View
	list *replay.OriginList
	// historyIndexes has, by index in list, the index in state.histories of the current history. The own log has -1.
	historyIndexes []int
	isComplete     bool
}

// ListOrigins returns the ends of the replays of all origins. Equal lists of consecutive views are the same pointer.
// It opens a mirror only if that has changed, and only after a restore or a resolved fork.
func (v *View) ListOrigins() (_ *replay.OriginList, err error) {
	defer v.startRead().finishRead(&err)
	cache, err := v.loadReadCache()
	if err != nil {
		return nil, err
	}
	previous := cache.origins.Load()
	if previous != nil && previous.view == v && previous.isComplete {
		return previous.list, nil
	}
	current := &cachedOrigins{view: v, historyIndexes: v.listCurrentHistories(), isComplete: true}
	origins := make([]replay.OriginEnd, len(current.historyIndexes))
	origins[0] = replay.OriginEnd{Realm: v.machine.realm, End: cache.own.encodeIndex(api.Cursor(v.state.ownEnd))}
	for index := 1; index < len(origins); index++ {
		historyIndex := current.historyIndexes[index]
		history := v.state.histories[historyIndex]
		switch {
		case history.Number == 0 && !v.hasReplacedMirrors(cache):
			origins[index] = replay.OriginEnd{Realm: history.Realm, End: api.Cursor(history.Watermark.Position)}
		case previous.hasEnd(index, history):
			origins[index] = previous.list.Origins[index]
		default:
			origins[index] = v.findOriginEnd(cache, historyIndex)
			current.isComplete = current.isComplete && !origins[index].IsEndUnknown
		}
	}
	if previous != nil && slices.Equal(previous.list.Origins, origins) {
		current.list = previous.list
	} else {
		current.list = &replay.OriginList{Origins: origins}
	}
	cache.origins.Store(current)
	return current.list, nil
}

// hasEnd reports whether the origin at index of c, which may be nil, is that of history as it is now.
func (c *cachedOrigins) hasEnd(index int, history *History) bool {
	if c == nil || index >= len(c.historyIndexes) || c.list.Origins[index].IsEndUnknown {
		return false
	}
	cached := c.view.state.histories[c.historyIndexes[index]]
	return cached.Number == history.Number && cached.Watermark == history.Watermark
}

// listCurrentHistories returns cachedOrigins.historyIndexes. A history replaces the archives of its realm at their index.
func (v *View) listCurrentHistories() []int {
	histories := v.state.histories
	indexes := append(make([]int, 0, len(histories)+1), -1)
	for historyIndex := range histories {
		history := histories[historyIndex]
		replaced := -1
		if history.Number > 0 {
			replaced = slices.IndexFunc(indexes, func(earlier int) bool { return earlier >= 0 && histories[earlier].Realm == history.Realm })
		}
		if replaced >= 0 {
			indexes[replaced] = historyIndex
		} else {
			indexes = append(indexes, historyIndex)
		}
	}
	return indexes
}

// findOriginEnd reports a failure as IsEndUnknown, because one mirror must not block the readers of the others.
func (v *View) findOriginEnd(cache *readCache, historyIndex int) replay.OriginEnd {
	history := v.state.histories[historyIndex]
	origin := replay.OriginEnd{Realm: history.Realm}
	for restoreIndex, counts := range cache.keptCounts {
		if !v.hasKeptEvents(historyIndex, counts) {
			origin.IndexEpoch = cache.own[restoreIndex+1].offset
		}
	}
	var cursors *cursorEncoding
	found, err := v.openHistory(history)
	if err == nil {
		cursors, err = v.loadRealmCursors(&found, &api.ReadEventsRequest{})
	}
	if err != nil {
		origin.IsEndUnknown = true
		return origin
	}
	origin.End = cursors.current().encodeIndex(api.Cursor(found.committed))
	return origin
}

// hasKeptEvents reports whether counts has an event of the history at historyIndex, or of one of its archives.
// The merge log names them by their indexes, so a restore that has kept such an event has kept all indexes up to its own.
func (v *View) hasKeptEvents(historyIndex int, counts mergelog.Counts) bool {
	realm := v.state.histories[historyIndex].Realm
	for index := historyIndex; index >= 0; index-- {
		history := v.state.histories[index]
		if history.Realm != realm {
			continue
		}
		if counts.Of(firstMirrorIndex+mergelog.Source(index)) > 0 {
			return true
		}
		if history.Number == 0 {
			break
		}
	}
	return false
}
