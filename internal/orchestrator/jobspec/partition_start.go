package jobspec

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// placeholderSyntax matches a verb, a variable or a brace expression.
var placeholderSyntax = regexp.MustCompile(`%[YmdHMSz]|\{[^{}]*\}`)

// findPartitionStart returns the start of the month, day or hour that the partition with values has in a format of the source.
// It returns the zero time if the partition has no such format, or can be read in several ways.
func (s *Source) findPartitionStart(values map[string]string) time.Time {
	path, _ := partition.Substitute(s.jobPattern, values) // values are those of the pattern.
	for _, template := range s.listPathTemplates() {
		fields := extractTimeFields(template, path, `[^/]*`)
		if len(fields) < 2 || !slices.Equal(fields, extractTimeFields(template, path, `[^/]*?`)) {
			continue
		}
		fields = append(fields, []int{1, 0}[len(fields)-2:]...)
		ticks := Ticks{location: s.location}
		return ticks.resolveWallClock(time.Date(fields[0], time.Month(fields[1]), fields[2], fields[3], 0, 0, 0, time.UTC))
	}
	return time.Time{}
}

// extractTimeFields returns the year, month, day and hour of path, up to the first that template lacks. Each brace expression matches wildcard.
func extractTimeFields(template, path, wildcard string) (fields []int) {
	literals, placeholders := placeholderSyntax.Split(template, -1), placeholderSyntax.FindAllString(template, -1)
	expression := "^" + regexp.QuoteMeta(literals[0])
	for index, placeholder := range placeholders {
		group := `\d\d`
		switch {
		case strings.HasPrefix(placeholder, "{"):
			group = wildcard
		case placeholder == partition.OffsetVerb:
			group = `[-+]\d{4}`
		case placeholder == "%Y":
			group = `\d{4}`
		}
		expression += "(" + group + ")" + regexp.QuoteMeta(literals[index+1])
	}
	groups := regexp.MustCompile(expression + "$").FindStringSubmatch(path)
	for _, verb := range []string{"%Y", "%m", "%d", "%H"} {
		index := slices.Index(placeholders, verb)
		if groups == nil || index < 0 {
			break
		}
		field, _ := strconv.Atoi(groups[index+1]) // The group has only digits.
		fields = append(fields, field)
	}
	return fields
}
