package partition

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

var (
	variableSyntax = regexp.MustCompile(`\{[A-Za-z][A-Za-z0-9_]*\}`)
	// sharedSegmentSyntax finds two variables in one segment.
	sharedSegmentSyntax = regexp.MustCompile(`\}[^/]*\{`)
)

// timeSyntax has the form of the variables that name a period.
var timeSyntax = map[string]string{
	"month": `\d{4}-\d\d`, "day": `\d{4}-\d\d-\d\d`, "hour": `\d{4}-\d\d-\d\dT\d\d`, "minute": `\d{4}-\d\d-\d\dT\d\d:\d\d`,
}

// Pattern is a path with variables such as {day}. A variable matches one or
// more characters within a segment.
type Pattern struct {
	text      string
	variables []string
	// The first of splitters that matches a path gives the values.
	splitters []splitter
}

// splitter has the expressions that give the earlier variables of a segment their longest and their shortest values.
type splitter struct{ greedy, lazy *regexp.Regexp }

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
	compile := func(syntax map[string]string, defaultSyntax string) *regexp.Regexp {
		expression := literals[0]
		for index, name := range pattern.variables {
			expression += "(" + cmp.Or(syntax[name], defaultSyntax) + ")" + literals[index+1]
		}
		return regexp.MustCompile("^" + expression + "$")
	}
	if !sharedSegmentSyntax.MatchString(text) {
		pattern.splitters = []splitter{{greedy: compile(nil, "[^/]+")}}
		return pattern, nil
	}
	for _, syntax := range []map[string]string{timeSyntax, nil} {
		pattern.splitters = append(pattern.splitters, splitter{compile(syntax, "[^/]+"), compile(syntax, "[^/]+?")})
	}
	return pattern, nil
}

// Variables returns the names of the variables, which the caller must not modify.
func (p *Pattern) Variables() []string { return p.variables }

// Match returns the values of the variables in path. Each value is a valid
// segment by itself, so that a job can use it in a file name or an argument.
func (p *Pattern) Match(path string) (values map[string]string, matches bool) {
	values, _ = p.splitPath(path)
	return values, values != nil
}

// CheckUniqueMatch returns an error if a segment of path can be split between its variables in several ways.
func (p *Pattern) CheckUniqueMatch(path string) error {
	values, matching := p.splitPath(path)
	if matching.lazy == nil {
		return nil
	}
	if other := p.extractValues(matching.lazy, path); other != nil && !maps.Equal(values, other) {
		format := func(values map[string]string) string { return strings.TrimPrefix(fmt.Sprint(values), "map") }
		return fmt.Errorf("pattern %q is ambiguous for %q: %s or %s; separate the variables with a character that their values lack", p.text, path, format(values), format(other))
	}
	return nil
}

func (p *Pattern) splitPath(path string) (values map[string]string, matching splitter) {
	for _, candidate := range p.splitters {
		if values := p.extractValues(candidate.greedy, path); values != nil {
			return values, candidate
		}
	}
	return nil, splitter{}
}

// extractValues returns nil unless expression matches path with valid values.
func (p *Pattern) extractValues(expression *regexp.Regexp, path string) map[string]string {
	groups := expression.FindStringSubmatch(path)
	if groups == nil {
		return nil
	}
	values := make(map[string]string, len(p.variables))
	for index, name := range p.variables {
		if validateSegment(groups[index+1]) != nil {
			return nil
		}
		values[name] = groups[index+1]
	}
	return values
}

// Overlaps reports whether some path matches both patterns.
func (p *Pattern) Overlaps(other *Pattern) bool {
	return GlobsOverlap(variableSyntax.ReplaceAllLiteralString(p.text, "?*"), variableSyntax.ReplaceAllLiteralString(other.text, "?*"))
}
