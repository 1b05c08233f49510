package jobspec

import (
	"maps"
	"slices"
	"time"
)

// FindStartAfter returns the time after which t fires, if it succeeds replaced at changeTime, and that has fired up to lastTick.
// The result is changeTime, unless only an earlier tick of t builds a partition of the next tick of replaced.
func (t *Ticks) FindStartAfter(replaced *Ticks, lastTick, changeTime time.Time) time.Time {
	pendingTick := replaced.FindNext(lastTick)
	pending := replaced.indexPartitions(pendingTick)
	for name := range t.indexPartitions(t.FindNext(changeTime)) {
		delete(pending, name)
	}
	if len(pending) == 0 {
		return changeTime
	}
	// After an outage, pendingTick precedes changeTime.
	pivot := selectEarlier(pendingTick, changeTime)
	for _, tick := range []time.Time{t.findPrevious(pivot), t.FindNext(pivot)} {
		names := slices.Collect(maps.Keys(t.indexPartitions(tick)))
		if tick.After(lastTick) && !tick.After(changeTime) && slices.ContainsFunc(names, func(name string) bool { return pending[name] }) {
			return tick.Add(-time.Second)
		}
	}
	return changeTime
}

// indexPartitions returns the set of the partitions of tick, which may be the zero time.
func (t *Ticks) indexPartitions(tick time.Time) map[string]bool {
	isBuilt := make(map[string]bool)
	if !tick.IsZero() {
		names, _ := t.ExpandPartitions("realm", tick) // A tick may have no valid partitions.
		for _, name := range names {
			isBuilt[name] = true
		}
	}
	return isBuilt
}
