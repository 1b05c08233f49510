package index

import (
	"slices"
	"sort"

	"github.com/kolvana/realmlog/api"
)

func findEnd(spans []span) api.Position {
	if len(spans) == 0 {
		return 0
	}
	return spans[len(spans)-1].bounds().last
}

// appendGap extends spans to last, if they end before it.
func appendGap(spans []span, last api.Position) []span {
	if end := findEnd(spans); end < last {
		return append(spans, &gap{extent: extent{first: end + 1, last: last}})
	}
	return spans
}

func visitRuns(spans []span, visit func(*run)) {
	for _, candidate := range spans {
		if r, isRun := candidate.(*run); isRun {
			visit(r)
		}
	}
}

// findSpan returns the index of the span that has position, or len(x.spans). It requires mutex.
func (x *Index) findSpan(position api.Position) int {
	return sort.Search(len(x.spans), func(spanIndex int) bool { return x.spans[spanIndex].bounds().last >= position })
}

// findActiveMemtable returns the memtable that takes events, or nil. It requires mutex.
func (x *Index) findActiveMemtable() *memtable {
	if len(x.spans) > 0 {
		if last, isMemtable := x.spans[len(x.spans)-1].(*memtable); isMemtable && !last.frozen {
			return last
		}
	}
	return nil
}

// invalidateHeads requires mutex.
func (x *Index) invalidateHeads() {
	x.heads.clear()
	x.revision++
}

// setActiveBytes requires mutex.
func (x *Index) setActiveBytes(byteCount int64) {
	if previous := x.activeBytes.Load(); byteCount != previous {
		x.activeBytes.Store(byteCount)
		x.resources.activeBytes.Add(byteCount - previous)
	}
}

// setSpans installs spans, freezes all memtables but one at the end, updates
// what is derived from the list and wakes maintenance. It requires mutex.
func (x *Index) setSpans(spans []span) {
	var activeBytes, frozenBytes, frozenCount int64
	for spanIndex, candidate := range spans {
		table, isMemtable := candidate.(*memtable)
		if !isMemtable {
			continue
		}
		table.frozen = table.frozen || spanIndex < len(spans)-1
		if table.frozen {
			frozenBytes, frozenCount = frozenBytes+table.countBytes(), frozenCount+1
		} else {
			activeBytes = table.countBytes()
		}
	}
	x.resources.frozenBytes.Add(frozenBytes - x.frozenBytes)
	x.spans, x.frozenBytes = spans, frozenBytes
	x.end.Store(uint64(findEnd(spans)))
	x.frozenCount.Store(frozenCount)
	x.setActiveBytes(activeBytes)
	x.resources.requestMaintenance(x)
}

func (x *Index) freezeActiveMemtable() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if active := x.findActiveMemtable(); active != nil {
		active.frozen = true
		x.setSpans(x.spans)
	}
}

func (x *Index) snapshotSpans() []span {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.spans
}

func (x *Index) hasSpan(candidate span) bool { return slices.Contains(x.snapshotSpans(), candidate) }

// replaceSpans substitutes replacements for the adjacent spans previous, which
// cover the same positions, unless one of those has been removed meanwhile. It
// deletes the runs of the side that is not in the index afterwards, and evicts the filters that then exceed the budget.
func (x *Index) replaceSpans(previous []span, replacements ...span) {
	unused := replacements
	x.mutex.Lock()
	start := slices.Index(x.spans, previous[0])
	if end := start + len(previous); start >= 0 && end <= len(x.spans) && slices.Equal(x.spans[start:end], previous) {
		x.setSpans(slices.Concat(x.spans[:start], replacements, x.spans[end:]))
		unused = previous
	}
	x.mutex.Unlock()
	visitRuns(unused, (*run).remove)
	x.evictFilters()
}
