package partition

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// referenceSyntax matches a variable with an optional offset, such as {day} or {day-1}.
var referenceSyntax = regexp.MustCompile(`\{([A-Za-z][A-Za-z0-9_]*)([-+][0-9]{1,6})?\}`)

// Substitute replaces the variables of template by their values. An offset counts in the unit of the value, in UTC.
func Substitute(template string, values map[string]string) (string, error) {
	return SubstituteTimes(template, values, nil)
}

// Reference is a variable with an offset. Without a Name, it is the constant Value.
type Reference struct {
	Name, Value string
	Offset      int
}

// Calendar counts in the values whose format it knows.
type Calendar interface {
	// ShiftValue returns the value that is reference.Offset units from reference.Value. It is "" if that needs a carry.
	ShiftValue(reference Reference) (shifted string, isKnown bool)
	// FormatInterval returns the brace expression, or the one value, for the times from first to last.
	FormatInterval(first, last Reference) (text string, isKnown bool)
}

// SubstituteTimes is Substitute with calendar, which may be nil, for the values that it knows.
func SubstituteTimes(template string, values map[string]string, calendar Calendar) (string, error) {
	template = intervalSyntax.ReplaceAllStringFunc(template, func(interval string) string {
		if bounds := intervalSyntax.FindStringSubmatch(interval); calendar != nil {
			if text, isKnown := calendar.FormatInterval(parseReference(bounds[1], values), parseReference(bounds[2], values)); isKnown {
				return text
			}
		}
		return listCompactTimes(interval, values, calendar)
	})
	return substituteReferences(template, values, calendar)
}

// parseReference returns the variable that text is, or else a constant.
func parseReference(text string, values map[string]string) Reference {
	groups := referenceSyntax.FindStringSubmatch(text)
	if groups == nil || groups[0] != text {
		return Reference{Value: text}
	}
	offset, _ := strconv.Atoi(groups[2]) // referenceSyntax admits only numbers.
	return Reference{Name: groups[1], Value: values[groups[1]], Offset: offset}
}

// ListShiftedVariables returns the variables that template uses with an offset.
func ListShiftedVariables(template string) (names []string) {
	for _, groups := range referenceSyntax.FindAllStringSubmatch(template, -1) {
		if groups[2] != "" {
			names = append(names, groups[1])
		}
	}
	return names
}

// intervalSyntax matches an interval whose ends are constants or variables.
var intervalSyntax = regexp.MustCompile(`\{([^{},]+?|\{[^{}]+\})\.\.([^{},]+|\{[^{}]+\})\}`)

// listCompactTimes replaces an interval of a compact time by a list if it has a carry, at which a range would count on as a number.
func listCompactTimes(interval string, values map[string]string, calendar Calendar) string {
	reference := referenceSyntax.FindStringSubmatch(interval)
	text, err := substituteReferences(interval, values, calendar)
	if reference == nil || err != nil {
		return interval
	}
	unit, isTimeName := numericTimeUnits[reference[1]]
	first, last, _ := strings.Cut(strings.Trim(text, "{}"), "..")
	if _, err := time.Parse(unit.layout, last); err != nil || !isTimeName || len(last) < 2 || first >= last || first[:max(len(first)-2, 0)] == last[:len(last)-2] {
		return interval
	}
	// A longer list is refused as a whole.
	times := []string{first}
	for times[len(times)-1] != last && len(times) <= maxListCombinations {
		next, isTime := shiftTime(first, unit.layout, unit.seconds, len(times))
		if !isTime {
			return interval
		}
		times = append(times, next)
	}
	return "{" + strings.Join(times, ",") + "}"
}

func substituteReferences(template string, values map[string]string, calendar Calendar) (result string, err error) {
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
		shifted, isValid := shiftValue(groups[1], value, offset)
		if calendar != nil {
			if counted, isKnown := calendar.ShiftValue(Reference{groups[1], value, offset}); isKnown {
				shifted, isValid = counted, counted != ""
			}
		}
		if !isValid {
			err = fmt.Errorf("%s has no value for %q, which must be a month, day, hour or minute such as 2027-01-08T09, "+
				"a part of one that needs no carry, or a number that stays at or above 0", reference, value)
		}
		return shifted
	})
	return result, err
}

// numericTimeUnits has, by variable name, the forms of a time that look like a number: any compact layout,
// and two digits from first to last. Above safeLast, it depends on the month or year whether such a part exists.
var numericTimeUnits = map[string]struct {
	layout                string
	seconds               int64
	first, last, safeLast int64
}{
	"month":  {"200601", 0, 1, 12, 12},
	"week":   {"", 0, 1, 53, 52},
	"day":    {"20060102", 86400, 1, 31, 28},
	"hour":   {"2006010215", 3600, 0, 23, 23},
	"minute": {"200601021504", 60, 0, 59, 59},
}

func shiftValue(name, value string, offset int) (shifted string, isValid bool) {
	if number, err := strconv.ParseUint(value, 10, 62); err == nil {
		return shiftNumber(name, value, int64(number), offset)
	}
	for _, unit := range timeUnits {
		if shifted, isTime := shiftTime(value, unit.layout, unit.seconds, offset); isTime {
			return shifted, true
		}
	}
	return "", false
}

// shiftNumber refuses a result that would be another one if value were a time.
func shiftNumber(name, value string, number int64, offset int) (shifted string, isValid bool) {
	width, sum := 0, number+int64(offset)
	if unit, isTimeName := numericTimeUnits[name]; isTimeName {
		if len(value) == 2 && unit.first <= number && number <= unit.last {
			return fmt.Sprintf("%02d", sum), unit.first <= sum && sum <= max(number, unit.safeLast)
		}
		if shifted, isTime := shiftTime(value, unit.layout, unit.seconds, offset); isTime {
			return shifted, true
		}
	}
	if value[0] == '0' {
		width = len(value)
	}
	shifted = fmt.Sprintf("%0*d", width, sum)
	day := numericTimeUnits["day"]
	date, isDate := shiftTime(value, day.layout, day.seconds, offset)
	return shifted, sum >= 0 && (!isDate || value[:2] != "20" || date == shifted)
}

// shiftTime counts offset in units of seconds, or in months if that is 0.
func shiftTime(value, layout string, seconds int64, offset int) (shifted string, isTime bool) {
	switch start, err := time.Parse(layout, value); {
	case err != nil:
		return "", false
	case seconds == 0:
		return start.AddDate(0, offset, 0).Format(layout), true
	default:
		return time.Unix(start.Unix()+int64(offset)*seconds, 0).UTC().Format(layout), true
	}
}

// SplitTemplate returns the literal texts of template and the names of the variables between them.
func SplitTemplate(template string) (literals, variables []string) {
	for _, reference := range variableSyntax.FindAllString(template, -1) {
		variables = append(variables, reference[1:len(reference)-1])
	}
	return variableSyntax.Split(template, -1), variables
}
