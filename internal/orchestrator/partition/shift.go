package partition

import (
	"fmt"
	"regexp"
	"strconv"
	"time"
)

// referenceSyntax matches a variable with an optional offset, such as {day} or {day-1}.
var referenceSyntax = regexp.MustCompile(`\{([A-Za-z][A-Za-z0-9_]*)([-+][0-9]{1,6})?\}`)

// HasOffset reports whether template has a variable with an offset, which needs format version 2.
func HasOffset(template string) bool {
	return referenceSyntax.MatchString(variableSyntax.ReplaceAllLiteralString(template, "0"))
}

// Substitute replaces the variables of template by their values. An offset counts in the unit of the value.
func Substitute(template string, values map[string]string) (result string, err error) {
	result = referenceSyntax.ReplaceAllStringFunc(template, func(reference string) string {
		groups := referenceSyntax.FindStringSubmatch(reference)
		value, found := values[groups[1]]
		if !found {
			err = fmt.Errorf("%.255q uses %s, which is not a variable of the partition pattern", template, reference)
		}
		if !found || groups[2] == "" {
			return value
		}
		offset, _ := strconv.Atoi(groups[2]) // referenceSyntax admits only numbers.
		shifted, isValid := shiftValue(value, offset)
		if !isValid {
			err = fmt.Errorf("%s has no value for %q, which must be a month, day, hour or minute, or a number that stays at or above 0", reference, value)
		}
		return shifted
	})
	return result, err
}

func shiftValue(value string, offset int) (shifted string, isValid bool) {
	if number, err := strconv.ParseUint(value, 10, 62); err == nil {
		width, sum := 0, int64(number)+int64(offset)
		if value[0] == '0' {
			width = len(value)
		}
		return fmt.Sprintf("%0*d", width, sum), sum >= 0
	}
	for _, unit := range timeUnits {
		switch start, err := time.Parse(unit.layout, value); {
		case err != nil:
		case unit.seconds == 0:
			return start.AddDate(0, offset, 0).Format(unit.layout), true
		default:
			return time.Unix(start.Unix()+int64(offset)*unit.seconds, 0).UTC().Format(unit.layout), true
		}
	}
	return "", false
}

// SplitTemplate returns the literal texts of template and the names of the variables between them.
func SplitTemplate(template string) (literals, variables []string) {
	for _, reference := range variableSyntax.FindAllString(template, -1) {
		variables = append(variables, reference[1:len(reference)-1])
	}
	return variableSyntax.Split(template, -1), variables
}
