package jobspec

import (
	"regexp"
	"strings"
	"time"
)

var (
	// unitVerbs are ordered from the longest unit to the shortest. No unit follows the minute.
	unitVerbs = []string{"%Y", "%m", "%d", "%H", "%M", ""}
	// constantSyntax matches a brace expression, or a number outside one.
	constantSyntax = regexp.MustCompile(`\{[^{}]*\}|\d+`)
	// numberSyntax splits a text at the first two digits of its first number.
	numberSyntax = regexp.MustCompile(`^(\D*)(\d\d?)(.*)$`)
)

// constantUnit is a number in a schedule's path that may stand for a unit of time, as the hours in "%Y%m%d{06..18}" do.
type constantUnit struct {
	// prefix and suffix are the path's template before and after the number. verb is that of the unit.
	prefix, verb, suffix string
	isPadded             bool
}

// listConstantUnits takes each number in template for the unit below its shortest verb.
// A number with another meaning selects at most one needless rebuild.
func listConstantUnits(template string) (units []constantUnit) {
	verb := ""
	for index, candidate := range unitVerbs[:len(unitVerbs)-1] {
		if strings.Contains(template, candidate) {
			verb = unitVerbs[index+1]
		}
	}
	if verb == "" {
		return nil
	}
	for _, bounds := range constantSyntax.FindAllStringIndex(template, -1) {
		firstValue, _, _ := strings.Cut(strings.Trim(template[bounds[0]:bounds[1]], "{}"), ",")
		firstValue, _, _ = strings.Cut(firstValue, "..")
		if parts := numberSyntax.FindStringSubmatch(firstValue); parts != nil {
			units = append(units, constantUnit{
				prefix: template[:bounds[0]] + parts[1], verb: verb, suffix: parts[3] + template[bounds[1]:], isPadded: len(parts[2]) == 2,
			})
		}
	}
	return units
}

// formatUnitPath returns the schedule's path for eventTime, with the value that eventTime has in place of unit.
func (s *Source) formatUnitPath(unit constantUnit, eventTime time.Time) string {
	value := s.formatTemplate(unit.verb, eventTime)
	if !unit.isPadded {
		value = strings.TrimPrefix(value, "0")
	}
	return s.formatTemplate(unit.prefix+value+unit.suffix, eventTime)
}
