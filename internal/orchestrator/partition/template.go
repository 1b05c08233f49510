package partition

import (
	"regexp"
	"strings"
)

// variableMarker replaces the variables of a template. No valid path contains it, and regexp.QuoteMeta leaves it unchanged.
const variableMarker = "\x00"

// maxEnumeratedValues is the length up to which an interval without a variable is matched exactly.
const maxEnumeratedValues = 2000

// CompileTemplate returns an expression for the paths that the range template has for some values of its variables.
// A variable matches within one segment. An interval with a variable matches any number or time.
func CompileTemplate(template string) (*regexp.Regexp, error) {
	template, _, _ = strings.Cut(template, zoneSeparator)
	template = referenceSyntax.ReplaceAllLiteralString(template, variableMarker)
	literals := braceSyntax.Split(template, -1)
	parts := []string{"^", regexp.QuoteMeta(literals[0])}
	for index, braces := range braceSyntax.FindAllString(template, -1) {
		parts = append(parts, formatSequenceExpression(braces[1:len(braces)-1]), regexp.QuoteMeta(literals[index+1]))
	}
	replacer := strings.NewReplacer(variableMarker, `[^/]+`, OffsetVerb, `[-+]\d{4}`)
	return regexp.Compile(replacer.Replace(strings.Join(parts, "") + "$"))
}

func formatSequenceExpression(text string) string {
	parsed, err := parseSequence(text)
	if err != nil || parsed.count > maxEnumeratedValues {
		return `[-0-9T:]+`
	}
	values := make([]string, parsed.count)
	for index := range values {
		values[index] = regexp.QuoteMeta(parsed.format(index))
	}
	return "(?:" + strings.Join(values, "|") + ")"
}
