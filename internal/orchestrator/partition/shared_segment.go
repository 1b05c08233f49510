package partition

import (
	"math/bits"
	"regexp"
	"slices"
	"strings"
)

// timeSyntax has the ISO and the compact form of the variables that name a period.
var timeSyntax = map[string]string{
	"month": `\d{4}-\d\d|\d{6}`, "day": `\d{4}-\d\d-\d\d|\d{8}`, "hour": `\d{4}-\d\d-\d\dT\d\d|\d{10}`, "minute": `\d{4}-\d\d-\d\dT\d\d:\d\d|\d{12}`,
}

// otherTimeSyntax is any further form of such a variable, such as an hour of two digits.
const otherTimeSyntax = `\d[-\dT:._]*`

// sharedSegment splits the segment of a path at index between several variables.
type sharedSegment struct {
	index     int
	variables []string
	// The first of splitters that matches gives the values. They are ordered by falling count of variables with timeSyntax.
	splitters []splitter
}

// splitter has the expressions that give the earlier variables their longest and their shortest values.
type splitter struct{ greedy, lazy *regexp.Regexp }

func newSharedSegment(index int, literals, variables []string) sharedSegment {
	compile := func(selectSyntax func(name string) string) splitter {
		expression := regexp.QuoteMeta(literals[0])
		for index, name := range variables {
			expression += "(" + selectSyntax(name) + ")" + regexp.QuoteMeta(literals[index+1])
		}
		greedy := "^" + expression + "$"
		return splitter{regexp.MustCompile(greedy), regexp.MustCompile("(?U)" + greedy)}
	}
	timeNames := slices.DeleteFunc(slices.Clone(variables), func(name string) bool { return timeSyntax[name] == "" })
	segment := sharedSegment{index: index, variables: variables}
	for count := len(timeNames); count >= 0 && len(timeNames) > 0; count-- {
		for subset := range uint(1) << len(timeNames) {
			if bits.OnesCount(subset) != count {
				continue
			}
			segment.splitters = append(segment.splitters, compile(func(name string) string {
				switch bit := slices.Index(timeNames, name); {
				case bit < 0:
					return ".+"
				case subset>>bit&1 == 1:
					return timeSyntax[name]
				}
				return otherTimeSyntax
			}))
		}
	}
	segment.splitters = append(segment.splitters, compile(func(string) string { return ".+" }))
	return segment
}

// splitValues returns the greedy and the lazy split of the first splitter that matches the segment of path. Either can be nil.
func (s sharedSegment) splitValues(path string) (greedy, lazy map[string]string) {
	text := strings.Split(path, "/")[s.index]
	for _, candidate := range s.splitters {
		if greedy = extractValues(candidate.greedy, s.variables, text); greedy != nil {
			return greedy, extractValues(candidate.lazy, s.variables, text)
		}
	}
	return nil, nil
}
