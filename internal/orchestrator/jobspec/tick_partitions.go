package jobspec

import (
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// ExpandPartitions returns the partitions of realm that tick builds.
func (t *Ticks) ExpandPartitions(realm string, tick time.Time) ([]string, error) {
	var paths, names []string
	for _, instant := range t.adjustSplitHours(t.listPartitionTimes(tick), tick) {
		if path := t.formatPath(instant); !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	for _, path := range paths {
		expanded, err := t.job.parseOwnRange(realm + "/" + path)
		if err != nil {
			return nil, err
		}
		names = slices.AppendSeq(names, expanded.All())
	}
	return names, nil
}

func (t *Ticks) formatPath(instant time.Time) string {
	template, local := t.definition.Partition, instant.In(t.location)
	// Unless the hour is that of instant, the range gives each hour its own offset.
	if strings.Contains(template, partition.OffsetVerb) && !strings.Contains(braceSyntax.ReplaceAllString(template, ""), "%H") {
		path := replaceVerbs(template, local, false)
		if _, localTime := partition.SplitLocalTime(t.job.localizeOwnRange("realm/" + path)); localTime.Layout != "" {
			return path
		}
	}
	return replaceVerbs(template, local, true)
}

// listPeriodPaths returns the path that instant has in the schedule's format. If no adjacent tick
// builds that path, as for 09:07 with a tick every 15 minutes, it adds the path whose period has instant.
func (t *Ticks) listPeriodPaths(instant time.Time) []string {
	path, offset := t.formatPath(instant), time.Duration(t.definition.Offset)
	// The offset counts in elapsed or in wall clock time, which differ around a daylight saving change.
	tickTimes := slices.CompactFunc([]time.Time{instant.Add(-offset), t.resolveWallClock(t.readWallClock(instant).Add(-offset))}, time.Time.Equal)
	var starts []time.Time
	for _, tickTime := range tickTimes {
		starts = append(starts, t.listPeriodStarts(t.FindNext(tickTime))...)
	}
	if slices.ContainsFunc(starts, func(start time.Time) bool { return t.formatPath(start) == path }) {
		return []string{path}
	}
	for _, tickTime := range tickTimes {
		starts = append(starts, t.listPeriodStarts(t.findPrevious(tickTime))...)
	}
	starts = slices.DeleteFunc(starts, func(start time.Time) bool { return start.After(instant) })
	if len(starts) == 0 {
		return []string{path}
	}
	return slices.Compact([]string{path, t.formatPath(slices.MaxFunc(starts, time.Time.Compare))})
}

// listPeriodStarts is listPartitionTimes, but also has a time for a tick that leaves its partition to a later one. tick may be the zero time.
func (t *Ticks) listPeriodStarts(tick time.Time) []time.Time {
	if tick.IsZero() {
		return nil
	}
	if starts := t.listPartitionTimes(tick); len(starts) > 0 {
		return starts
	}
	return []time.Time{tick.Add(time.Duration(t.definition.Offset))}
}

// listPartitionTimes returns the time of tick plus the schedule's offset. Around a
// daylight saving change there can be none or two.
func (t *Ticks) listPartitionTimes(tick time.Time) (instants []time.Time) {
	offset := time.Duration(t.definition.Offset)
	if t.followsElapsedTime(t.readWallClock(tick)) {
		if offset <= -24*time.Hour && !strings.Contains(t.definition.Partition, "%H") {
			// 24 elapsed hours before the last tick of a day of 25 hours are still that day.
			return t.resolvePartitionTime(t.readWallClock(tick).Add(offset), tick)
		}
		if t.isRepeatedLater(tick) {
			return nil
		}
		return []time.Time{tick.Add(offset)}
	}
	for _, wallClock := range t.listScheduledWallClocks(tick) {
		// An offset of -24h is the previous day, also after a day of 23 or 25 hours.
		instants = append(instants, t.resolvePartitionTime(wallClock.Add(offset), tick)...)
	}
	return instants
}

// buildsPastHours reports whether the partitions are hours, or parts of hours, that precede their ticks.
func (t *Ticks) buildsPastHours() bool {
	return t.definition.Offset < 0 && strings.Contains(t.definition.Partition, "%H") && !t.hasLongPeriods
}

// isRepeatedLater reports whether tick names the first occurrence of a repeated hour,
// and a later tick gives the second occurrence the same name. The partition is incomplete until then.
func (t *Ticks) isRepeatedLater(tick time.Time) bool {
	instant := tick.Add(time.Duration(t.definition.Offset))
	occurrences := t.listInstants(t.readWallClock(instant))
	if !t.buildsPastHours() || len(occurrences) < 2 || !occurrences[0].Equal(instant) {
		return false
	}
	laterTick := tick.Add(occurrences[1].Sub(instant))
	return t.formatPath(occurrences[1]) == t.formatPath(instant) && t.FindNext(laterTick.Add(-time.Second)).Equal(laterTick)
}

// listScheduledWallClocks returns the readings for which tick fires: one that the clock skipped, the one at tick, or both.
func (t *Ticks) listScheduledWallClocks(tick time.Time) (readings []time.Time) {
	for _, offset := range t.listNearbyOffsets(tick) {
		wallClock := tick.UTC().Add(offset)
		if t.fields.Next(wallClock.Add(-time.Second)).Equal(wallClock) && t.resolveWallClock(wallClock).Equal(tick) {
			readings = append(readings, wallClock)
		}
	}
	return readings
}

// resolvePartitionTime returns the instants that stand for wallClock in the partitions of tick.
func (t *Ticks) resolvePartitionTime(wallClock, tick time.Time) []time.Time {
	occurrences := t.listInstants(wallClock)
	resolved, offset := t.resolveWallClock(wallClock), time.Duration(t.definition.Offset)
	switch reading := t.readWallClock(resolved); {
	case t.buildsPastHours() && len(occurrences) == 2 && occurrences[1].Before(tick):
		return occurrences
	case t.buildsPastHours() && len(occurrences) == 0 && offset > -24*time.Hour:
		// The time after the gap is closer to tick than the offset, so its period may not have ended.
		return []time.Time{tick.Add(offset)}
	case reading.Day() != wallClock.Day():
		// The gap ends the day, and the time before it has the date of wallClock.
		return []time.Time{resolved.Add(-reading.Sub(wallClock))}
	}
	return []time.Time{resolved}
}
