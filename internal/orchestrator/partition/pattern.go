package partition

import (
	"fmt"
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
	return pattern, nil
}

// Variables returns the names of the variables, which the caller must not modify.
func (p *Pattern) Variables() []string { return p.variables }

// Match returns the values of the variables in path. Each value is a valid
// segment by itself, so that a job can use it in a file name or an argument.
func (p *Pattern) Match(path string) (values map[string]string, matches bool) {
	groups := p.expression.FindStringSubmatch(path)
	if groups == nil {
		return nil, false
	}
	values = make(map[string]string, len(p.variables))
	for index, name := range p.variables {
		if validateSegment(groups[index+1]) != nil {
			return nil, false
		}
		values[name] = groups[index+1]
	}
	return values, true
}

// Overlaps reports whether some path matches both patterns.
func (p *Pattern) Overlaps(other *Pattern) bool {
	return GlobsOverlap(variableSyntax.ReplaceAllLiteralString(p.text, "?*"), variableSyntax.ReplaceAllLiteralString(other.text, "?*"))
}
