package partition

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// No valid path contains a marker, and regexp.QuoteMeta leaves it unchanged.
const (
	// timeMarker surrounds the index of a time variable in a template, and realmMarker replaces any other variable.
	timeMarker  = "\x00"
	realmMarker = "\x01"
)

var timeMarkerSyntax = regexp.MustCompile(timeMarker + `\d+` + timeMarker)

// TimeVariable describes the values that a variable of a Template can have.
type TimeVariable struct {
	Name string
	// Expression is a regular expression for a superset of the values for which IsValid is true.
	Expression string
	IsValid    func(value string) bool
}

// Template matches the paths that a range template has for one realm at any time.
type Template struct {
	expression *regexp.Regexp
	// timeVariables is indexed by the name of a group of expression.
	timeVariables []TimeVariable
}

// CompileTemplate returns the Template in which each of timeVariables has any valid value, as has
// an interval that ends at one, and each other variable has the name of the realm.
func CompileTemplate(template string, timeVariables []TimeVariable) (Template, error) {
	template, _, _ = strings.Cut(template, zoneSeparator)
	template = referenceSyntax.ReplaceAllStringFunc(template, func(reference string) string {
		name := referenceSyntax.FindStringSubmatch(reference)[1]
		if index := slices.IndexFunc(timeVariables, func(variable TimeVariable) bool { return variable.Name == name }); index >= 0 {
			return timeMarker + strconv.Itoa(index) + timeMarker
		}
		return realmMarker
	})
	literals := braceSyntax.Split(template, -1)
	parts := []string{"^", regexp.QuoteMeta(literals[0])}
	for index, braces := range braceSyntax.FindAllString(template, -1) {
		sequenceExpression, err := formatSequenceExpression(braces[1 : len(braces)-1])
		if err != nil {
			return Template{}, err
		}
		parts = append(parts, sequenceExpression, regexp.QuoteMeta(literals[index+1]))
	}
	text := strings.ReplaceAll(strings.Join(parts, "")+"$", OffsetVerb, `[-+]\d{4}`)
	expression, err := regexp.Compile(timeMarkerSyntax.ReplaceAllStringFunc(text, func(marker string) string {
		groupName := strings.Trim(marker, timeMarker)
		index, _ := strconv.Atoi(groupName) // timeMarkerSyntax admits only numbers.
		return "(?P<" + groupName + ">" + timeVariables[index].Expression + ")"
	}))
	return Template{expression, timeVariables}, err
}

// Matches reports whether the template has path for realm.
func (t Template) Matches(realm, path string) bool {
	return t.matchesPath(path) || t.matchesPath(strings.ReplaceAll(path, realm, realmMarker))
}

func (t Template) matchesPath(path string) bool {
	groups := t.expression.FindStringSubmatch(path)
	for groupIndex, value := range groups {
		index, err := strconv.Atoi(t.expression.SubexpNames()[groupIndex])
		if err == nil && value != "" && !t.timeVariables[index].IsValid(value) {
			return false
		}
	}
	return groups != nil
}

func formatSequenceExpression(text string) (string, error) {
	parsed, err := parseSequence(text)
	switch {
	case err != nil && strings.Contains(text, realmMarker):
		return realmMarker, nil
	case err != nil && strings.Contains(text, timeMarker):
		return timeMarkerSyntax.FindString(text), nil
	case err != nil:
		return "", err
	case parsed.count > api.MaxRunInputs:
		return "", api.Errorf(api.CodeInvalidArgument, "{%s} has more than %d values", text, api.MaxRunInputs)
	}
	values := make([]string, parsed.count)
	for index := range values {
		values[index] = regexp.QuoteMeta(parsed.format(index))
	}
	return "(?:" + strings.Join(values, "|") + ")", nil
}

// ListReferences returns the distinct variables that template uses, with or without an offset.
func ListReferences(template string) (names []string) {
	for _, groups := range referenceSyntax.FindAllStringSubmatch(template, -1) {
		if !slices.Contains(names, groups[1]) {
			names = append(names, groups[1])
		}
	}
	return names
}
