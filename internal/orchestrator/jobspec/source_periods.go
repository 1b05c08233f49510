package jobspec

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// constantUnitSteps has, by the verb of a constantUnit, the steps that visit each of its earlier values in a period.
var constantUnitSteps = map[string]struct {
	duration time.Duration
	count    int
}{"%m": {24 * time.Hour, 366}, "%d": {24 * time.Hour, 31}, "%H": {time.Hour, 24}, "%M": {time.Minute, 60}}

// listExplicitPaths returns the path of eventTime in template, which is the source's Partition with values substituted.
// If eventTime is between two partitions of the schedule, it adds the path of the earlier one.
func (s *Source) listExplicitPaths(template string, values map[string]string, eventTime time.Time) []string {
	ticks := *s.periodJob.Ticks
	scheduledPaths := ticks.listPeriodPaths(eventTime)
	paths := []string{s.formatTemplate(template, eventTime)}
	if len(scheduledPaths) > 1 {
		ticks.definition.Partition = template
		paths = ticks.listPeriodPaths(eventTime)
	}
	units := listConstantUnits(s.periodJob.Schedule.Partition)
	if len(units) == 0 {
		return paths
	}
	isScheduled := make(map[string]bool)
	for _, name := range s.expandPath(scheduledPaths[len(scheduledPaths)-1]) {
		isScheduled[s.periodJob.replaceValues(name, values)] = true
	}
	step := constantUnitSteps[units[0].verb]
	for index := range step.count {
		path := s.formatTemplate(template, eventTime.Add(-time.Duration(index)*step.duration))
		if slices.ContainsFunc(s.expandPath(path), func(name string) bool { return isScheduled[name] }) {
			return append(paths, path)
		}
	}
	return paths
}

// expandPath returns the partitions of path in a placeholder realm, or none if it is invalid.
func (s *Source) expandPath(path string) []string {
	names, _ := partition.ParseRange(partition.WithZone("realm/"+path, s.timeZone), maxTickPartitions)
	return slices.Collect(names.All())
}
