package jobspec

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// This file selects the partitions that a job without a declared time may have built outside its schedule.
// A number in the schedule's path that is no unit of time causes a needless rebuild, and never a missing one.

var (
	// constantSyntax matches a brace expression, or a number outside one.
	constantSyntax = regexp.MustCompile(`\{[^{}]*\}|\d+`)
	// numberSyntax splits a text at the first two digits of its first number.
	numberSyntax = regexp.MustCompile(`^(\D*)(\d\d?)(.*)$`)
)

// constantUnit is a number in a schedule's path that may be a unit of time, as 06 is in "%Y%m%dT0600".
type constantUnit struct {
	// prefix and suffix are the path's template before and after the number.
	prefix, verb, suffix string
	isPadded             bool
}

// listConstantUnits takes each number in template for the unit that follows its shortest verb.
func listConstantUnits(template string) (units []constantUnit) {
	shortest := findUnit(template)
	if shortest < 0 || shortest >= findUnit("%M") {
		return nil
	}
	for _, bounds := range constantSyntax.FindAllStringIndex(template, -1) {
		firstValue, _, _ := strings.Cut(strings.Trim(template[bounds[0]:bounds[1]], "{}"), ",")
		firstValue, _, _ = strings.Cut(firstValue, "..")
		if groups := numberSyntax.FindStringSubmatch(firstValue); groups != nil {
			units = append(units, constantUnit{
				prefix: template[:bounds[0]] + groups[1], verb: timeUnits[shortest+1].verb,
				suffix: groups[3] + template[bounds[1]:], isPadded: len(groups[2]) == 2,
			})
		}
	}
	return units
}

// formatTemplate returns the path's template with the unit of local in place of the number.
func (u constantUnit) formatTemplate(local time.Time) string {
	value := replaceVerbs(u.verb, local, false)
	if !u.isPadded {
		value = strings.TrimPrefix(value, "0")
	}
	return u.prefix + value + u.suffix
}

// isUnscheduledPeriod reports whether values name a period of a constant unit, or of the variable that is named after a unit.
func (s *Spec) isUnscheduledPeriod(values map[string]string) bool {
	times := s.getTimes()
	var scales []*timeScale
	if named := times.namedUnitScale; named != nil && slices.Equal(named.variables, times.scales[0].variables) {
		scales = append(scales, named)
	}
	for _, unit := range times.constantUnits {
		if unit.isPadded {
			scales = append(scales, deriveScale(unit.prefix+unit.verb+unit.suffix, s.Pattern, s.clock))
		}
	}
	return slices.ContainsFunc(scales, func(scale *timeScale) bool {
		if scale == nil {
			return false
		}
		_, isPeriod := scale.findStart(values)
		return isPeriod
	})
}

// listConstantUnitAssignments returns the partitions of eventTime if a number in the schedule's path is a unit of time.
func (s *Spec) listConstantUnitAssignments(eventTime time.Time) (assignments []map[string]string) {
	times := s.getTimes()
	for _, unit := range times.constantUnits {
		formatter := *s.Ticks
		formatter.definition.Partition = unit.formatTemplate(eventTime.In(s.clock.location))
		expanded, _ := s.expandValues(formatter.formatPath(eventTime)) // No partition has an invalid name.
		assignments = append(assignments, expanded...)
	}
	if times.isAmbiguous {
		return assignments
	}
	for _, values := range assignments {
		maps.DeleteFunc(values, func(name, _ string) bool { return !slices.Contains(times.scales[0].variables, name) })
	}
	return slices.CompactFunc(assignments, maps.Equal)
}

// newNamedUnitScale returns the scale of the variable that is named after a unit for which the schedule's path has no verb, or nil.
func (s *Spec) newNamedUnitScale() *timeScale {
	name := s.findNamedVariable()
	if name == "" {
		return nil
	}
	format := namedFormats[name][0]
	if strings.Contains(s.Schedule.Partition, timeUnits[findUnit(format)].verb) {
		return nil
	}
	if strings.Contains(s.Schedule.Partition, partition.OffsetVerb) {
		format += partition.OffsetVerb
	}
	return newUnitScale([]string{name}, format, s.clock)
}

// listNamedUnitAssignments returns copies of assignments in which the variable of the namedUnitScale has eventTime.
func (s *Spec) listNamedUnitAssignments(assignments []map[string]string, eventTime time.Time) (copies []map[string]string) {
	scale := s.getTimes().namedUnitScale
	if scale == nil {
		return nil
	}
	for _, values := range assignments {
		if values[scale.variables[0]] != "" {
			values = maps.Clone(values)
			maps.Copy(values, scale.formatValues(eventTime))
			copies = append(copies, values)
		}
	}
	return copies
}
