package jobspec

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// unitStep has the layout of a constantUnit's value, and the steps that visit each of its values in a period.
type unitStep struct {
	layout   string
	duration time.Duration
	count    int
}

// unitSteps is keyed by the verb of a constantUnit.
var unitSteps = map[string]unitStep{"%m": {"01", 24 * time.Hour, 366}, "%d": {"02", 24 * time.Hour, 31}, "%H": {"15", time.Hour, 24}, "%M": {"04", time.Minute, 60}}

// listExplicitPaths returns the path of eventTime in template, which is the source's Partition with its variables substituted.
// If eventTime is between two partitions of the schedule, it adds the path of the earlier one.
func (s *Source) listExplicitPaths(template string, eventTime time.Time) []string {
	ticks := *s.periodJob.Ticks
	scheduledPaths := ticks.listPeriodPaths(eventTime)
	paths := []string{s.formatTemplate(template, eventTime)}
	if len(scheduledPaths) > 1 {
		ticks.definition.Partition = template
		paths = ticks.listPeriodPaths(eventTime)
	}
	step, isScheduled := s.getScheduledUnits()
	for index := range step.count {
		earlier := eventTime.Add(-time.Duration(index) * step.duration).In(s.location)
		if !isScheduled[earlier.Format(step.layout)] {
			continue
		}
		if index > 0 && s.periodJob.Ticks.formatPath(earlier) == scheduledPaths[len(scheduledPaths)-1] {
			paths = append(paths, s.formatTemplate(template, earlier))
		}
		break
	}
	return paths
}

// listScheduledUnits returns the values of the schedule's constant unit for which the source names a scheduled partition.
// They are the same in each period, so it expands one. The step is zero if the schedule has no such unit.
func (s *Source) listScheduledUnits() (step unitStep, isScheduled map[string]bool) {
	units := listConstantUnits(s.periodJob.Schedule.Partition)
	if len(units) == 0 {
		return step, nil
	}
	sample, start := make(map[string]string), time.Date(2027, time.January, 1, 0, 0, 0, 0, s.location)
	for _, name := range s.variables {
		sample[name] = "0"
	}
	isScheduledName := make(map[string]bool)
	for _, name := range s.expandPath(s.periodJob.Ticks.formatPath(start)) {
		isScheduledName[s.periodJob.replaceValues(name, sample)] = true
	}
	template, _ := partition.Substitute(s.pathTemplate, sample) // Compile has checked the variables.
	step, isScheduled = unitSteps[units[0].verb], make(map[string]bool)
	for index := range step.count {
		instant := start.Add(time.Duration(index) * step.duration)
		if slices.ContainsFunc(s.expandPath(s.formatTemplate(template, instant)), func(name string) bool { return isScheduledName[name] }) {
			isScheduled[instant.Format(step.layout)] = true
		}
	}
	return step, isScheduled
}

// expandPath returns the partitions of path in a placeholder realm, or none if it is invalid.
func (s *Source) expandPath(path string) []string {
	names, _ := partition.ParseRange(partition.WithZone("realm/"+path, s.timeZone), maxTickPartitions)
	return slices.Collect(names.All())
}
