package jobspec

import (
	"slices"
	"strings"
	"time"
)

// A change of offset that is not from one full hour to another splits a local hour, as on Lord Howe Island.
// The minute of a schedule may then not occur in that hour, or only in the first of its two parts.

// adjustSplitHours returns instants, the result of listPartitionTimes for tick, changed so that
// the partition of a split hour is built by the first tick after both its end and its scheduled time.
func (t *Ticks) adjustSplitHours(instants []time.Time, tick time.Time) []time.Time {
	if !t.buildsPastHours() || strings.Contains(t.definition.Partition, "%M") {
		return instants
	}
	for _, hour := range t.listSplitHours(tick.Add(time.Duration(t.definition.Offset))) {
		scheduled, isScheduled := t.findScheduledTime(hour)
		if !isScheduled {
			continue
		}
		for _, lastSecond := range t.listLastSeconds(hour) {
			if t.FindNext(slices.MaxFunc([]time.Time{lastSecond, scheduled.Add(-time.Second)}, time.Time.Compare)).Equal(tick) {
				instants = append(instants, lastSecond)
			} else if !tick.After(lastSecond) {
				instants = slices.DeleteFunc(instants, func(instant time.Time) bool { return t.formatPath(instant) == t.formatPath(lastSecond) })
			}
		}
	}
	return instants
}

// listSplitHours returns the wall clock hours that are split by the changes of offset before and after instant.
func (t *Ticks) listSplitHours(instant time.Time) (hours []time.Time) {
	previous, next := instant.In(t.location).ZoneBounds()
	for _, change := range []time.Time{previous, next} {
		before, after := t.readWallClock(change.Add(-time.Second)).Add(time.Second), t.readWallClock(change)
		for _, wallClock := range []time.Time{before, after} {
			if !before.Equal(after) && wallClock.Minute() != 0 {
				hours = append(hours, wallClock.Truncate(time.Hour))
			}
		}
	}
	return hours
}

// findScheduledTime returns the first time for which the schedule names the wall clock hour.
func (t *Ticks) findScheduledTime(hour time.Time) (_ time.Time, found bool) {
	start := hour.Add(-time.Duration(t.definition.Offset))
	if t.fields == nil {
		return t.resolveWallClock(start), t.interval <= time.Hour
	}
	wallClock := t.fields.Next(start.Add(-time.Second))
	return t.resolveWallClock(wallClock), !wallClock.IsZero() && wallClock.Sub(start) < time.Hour
}

// listLastSeconds returns the last second of each partition that the wall clock hour has.
func (t *Ticks) listLastSeconds(hour time.Time) (instants []time.Time) {
	for _, offset := range slices.Backward(t.listNearbyOffsets(hour)) {
		lastSecond := hour.Add(time.Hour - time.Second - offset)
		if change, _ := lastSecond.In(t.location).ZoneBounds(); t.readOffset(lastSecond) != offset {
			lastSecond = change.Add(-time.Second)
		}
		if t.readWallClock(lastSecond).Truncate(time.Hour).Equal(hour) {
			instants = append(instants, lastSecond)
		}
	}
	return slices.CompactFunc(instants, func(first, second time.Time) bool { return t.formatPath(first) == t.formatPath(second) })
}
