package partition

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

var variableSyntax = regexp.MustCompile(`\{[A-Za-z][A-Za-z0-9_]*\}`)

// Pattern is a path with variables such as {day}. A variable matches one or
// more characters within a segment.
type Pattern struct {
	text       string
	variables  []string
	expression *regexp.Regexp
	// sharedSegments are those with several variables.
	sharedSegments []sharedSegment
}

// ParsePattern parses text.
func ParsePattern(text string) (*Pattern, error) {
	if err := ValidatePath(variableSyntax.ReplaceAllLiteralString(text, "x")); err != nil {
		return nil, fmt.Errorf("pattern %.255q: %w", text, err)
	}
	if strings.Contains(text, "}{") {
		return nil, fmt.Errorf("pattern %.255q has adjacent variables", text)
	}
	pattern := &Pattern{text: text}
	for _, reference := range variableSyntax.FindAllString(text, -1) {
		name := strings.Trim(reference, "{}")
		// Variables become environment variables in upper case.
		if slices.ContainsFunc(pattern.variables, func(other string) bool { return strings.EqualFold(name, other) }) {
			return nil, fmt.Errorf("pattern %.255q has the variable %s twice", text, reference)
		}
		pattern.variables = append(pattern.variables, name)
	}
	literals := variableSyntax.Split(text, -1)
	for index, literal := range literals {
		literals[index] = regexp.QuoteMeta(literal)
	}
	pattern.expression = regexp.MustCompile("^" + strings.Join(literals, "([^/]+)") + "$")
	for index, segment := range strings.Split(text, "/") {
		if literals, variables := SplitTemplate(segment); len(variables) > 1 {
			pattern.sharedSegments = append(pattern.sharedSegments, newSharedSegment(index, literals, variables))
		}
	}
	return pattern, nil
}

// Variables returns the names of the variables, which the caller must not modify.
func (p *Pattern) Variables() []string { return p.variables }

// Format returns the path in which the variables have values.
func (p *Pattern) Format(values map[string]string) string {
	return variableSyntax.ReplaceAllStringFunc(p.text, func(reference string) string { return values[strings.Trim(reference, "{}")] })
}

// Match returns the values of the variables in path. Each value is a valid
// segment by itself, so that a job can use it in a file name or an argument.
func (p *Pattern) Match(path string) (values map[string]string, matches bool) {
	if values = extractValues(p.expression, p.variables, path); values == nil {
		return nil, false
	}
	for _, segment := range p.sharedSegments {
		preferred, _ := segment.splitValues(path)
		maps.Copy(values, preferred)
	}
	return values, true
}

// CheckUniqueMatch returns an error if a segment of path, which must match, can be split between its variables in several ways.
func (p *Pattern) CheckUniqueMatch(path string) error {
	for _, segment := range p.sharedSegments {
		if preferred, other := segment.splitValues(path); other != nil && !maps.Equal(preferred, other) {
			format := func(values map[string]string) string { return strings.TrimPrefix(fmt.Sprint(values), "map") }
			return fmt.Errorf("pattern %q is ambiguous for %q: %s or %s; separate the variables with a character that their values lack", p.text, path, format(preferred), format(other))
		}
	}
	return nil
}

// Overlaps reports whether some path matches both patterns.
func (p *Pattern) Overlaps(other *Pattern) bool {
	return GlobsOverlap(variableSyntax.ReplaceAllLiteralString(p.text, "?*"), variableSyntax.ReplaceAllLiteralString(other.text, "?*"))
}

// extractValues returns nil unless expression matches text with a valid value for each of variables.
func extractValues(expression *regexp.Regexp, variables []string, text string) map[string]string {
	groups := expression.FindStringSubmatch(text)
	if groups == nil {
		return nil
	}
	values := make(map[string]string, len(variables))
	for index, name := range variables {
		if validateSegment(groups[index+1]) != nil {
			return nil
		}
		values[name] = groups[index+1]
	}
	return values
}
