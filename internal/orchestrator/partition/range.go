package partition

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	maxRangeBytes = 4096
	// maxInputRangeBytes leaves room for the lists that replace the intervals of an input's template.
	maxInputRangeBytes = 32 * maxRangeBytes
	// maxListCombinations bounds the product of the lengths of a range's lists, because each combination is validated.
	maxListCombinations = 10_000
)

var braceSyntax = regexp.MustCompile(`\{[^{}]*\}`)

// Range is a sequence of names, written with brace expressions as described
// at api.Builds. It is never materialized: At computes one name.
type Range struct {
	// literals has one element more than sequences, and they alternate.
	literals  []string
	sequences []sequence
	count     int
	// listCombinations is the product of the lengths of the lists.
	listCombinations int
}

type sequence struct {
	count  int
	format func(index int) string
	isList bool
	// ascendsInTime is true for an interval of times, or of numbers that are one field of a time at most.
	ascendsInTime bool
	// times is set for local times, and has the value of OffsetVerb.
	times *localTimes
}

// ParseRange parses a range of at most maxCount REALM/PATH names, and validates them.
// The range is empty if its time zone skips all its local times.
func ParseRange(text string, maxCount int) (Range, error) {
	return parseRange(text, maxCount, maxRangeBytes)
}

// ParseInputRange is ParseRange for a result of SubstituteTimes.
func ParseInputRange(text string) (Range, error) {
	return parseRange(text, api.MaxRunInputs, maxInputRangeBytes)
}

func parseRange(text string, maxCount, maxBytes int) (result Range, err error) {
	names, local := SplitLocalTime(text)
	if byteCount := len(text) - min(len(local.Layout), api.MaxPartitionPathBytes); byteCount > maxBytes {
		return Range{}, api.Errorf(api.CodeInvalidArgument, "partition range has %d bytes; the limit is %d", byteCount, maxBytes)
	}
	switch {
	case local.Zone != "":
		result, err = splitZonedRange(names, local, maxCount)
	case strings.Contains(text, OffsetVerb):
		err = errors.New("has %z, but no schedule gives its partitions a time_zone; end it with one, such as @Europe/Amsterdam")
	default:
		result, err = splitRange(text, maxCount)
	}
	if err != nil {
		return Range{}, api.Errorf(api.CodeInvalidArgument, "partition range %.255q %v", text, err)
	}
	if result.count == 0 {
		return Range{}, nil
	}
	validated := result
	if local.Layout != "" {
		// The local times can contain lists, which only the plain range has as such.
		if validated, err = splitRange(names, math.MaxInt32); err != nil {
			return Range{}, api.Errorf(api.CodeInvalidArgument, "partition range %.255q %v", text, err)
		}
	}
	if err := validated.validateNames(); err != nil {
		return Range{}, err
	}
	return result, nil
}

// splitRange parses the brace expressions of text. Its error is a predicate whose subject is the range.
func splitRange(text string, maxCount int) (Range, error) {
	result := Range{literals: []string{""}, count: 1, listCombinations: 1}
	err := result.appendText(text, maxCount)
	return result, err
}

func (r *Range) appendText(text string, maxCount int) error {
	for _, braces := range braceSyntax.FindAllString(text, -1) {
		parsed, err := parseSequence(braces[1 : len(braces)-1])
		if err != nil {
			return fmt.Errorf("has %.255s, which %w", braces, err)
		}
		before, after, _ := strings.Cut(text, braces)
		r.literals[len(r.literals)-1] += before
		if err := r.appendSequence(parsed, maxCount); err != nil {
			return err
		}
		text = after
	}
	r.literals[len(r.literals)-1] += text
	return nil
}

func (r *Range) appendSequence(next sequence, maxCount int) error {
	if next.count > maxCount/r.count {
		return fmt.Errorf("names more than %d partitions", maxCount)
	}
	if next.isList {
		r.listCombinations *= next.count
	}
	if r.listCombinations > maxListCombinations {
		return fmt.Errorf("has lists with more than %d combinations", maxListCombinations)
	}
	r.literals = append(r.literals, "")
	r.sequences = append(r.sequences, next)
	r.count *= next.count
	return nil
}

// ParseRealmRange is ParseRange for a non-empty range within one realm, which Realm(text) then returns.
func ParseRealmRange(text string, maxCount int) (Range, error) {
	names, err := ParseRange(text, maxCount)
	if err == nil && strings.Contains(Realm(text), "{") {
		err = api.Errorf(api.CodeInvalidArgument, "partition range %.255q must start with one realm", text)
	}
	if err == nil && names.count == 0 {
		err = api.Errorf(api.CodeInvalidArgument, "partition range %.255q has only local times that its time zone skips", text)
	}
	return names, err
}

// validateNames validates each combination of the lists. The values of an
// interval differ only in digits, so its last and longest value stands for all.
func (r Range) validateNames() error {
	var lists []sequence
	literals := []string{r.literals[0]}
	for index, current := range r.sequences {
		if current.isList {
			lists, literals = append(lists, current), append(literals, "")
		} else {
			literals[len(lists)] += current.format(current.count - 1)
		}
		literals[len(lists)] += r.literals[index+1]
	}
	return validateCombinations(literals[0], lists, literals[1:])
}

// validateCombinations validates the names in which lists and literals alternate after prefix.
func validateCombinations(prefix string, lists []sequence, literals []string) (err error) {
	if len(lists) == 0 {
		return Validate(strings.ReplaceAll(prefix, OffsetVerb, "-0000"))
	}
	for index := 0; err == nil && index < lists[0].count; index++ {
		err = validateCombinations(prefix+lists[0].format(index)+literals[0], lists[1:], literals[1:])
	}
	return err
}

// Len returns the count of names.
func (r Range) Len() int { return r.count }

// At returns the name at index. The last brace expression varies fastest.
func (r Range) At(index int) string {
	name, offset := r.literals[len(r.sequences)], ""
	for depth := len(r.sequences) - 1; depth >= 0; depth-- {
		current := r.sequences[depth]
		name = r.literals[depth] + current.format(index%current.count) + name
		if current.times != nil {
			offset = current.times.formatOffset(index % current.count)
		}
		index /= current.count
	}
	return strings.ReplaceAll(name, OffsetVerb, offset)
}

// listParts returns the literals and the values of the name at index, which alternate. They keep OffsetVerb.
func (r Range) listParts(index int) []string {
	parts := make([]string, 2*len(r.sequences)+1)
	parts[0] = r.literals[0]
	for depth, current := range slices.Backward(r.sequences) {
		parts[2*depth+1], parts[2*depth+2] = current.format(index%current.count), r.literals[depth+1]
		index /= current.count
	}
	return parts
}

// All returns the names in order.
func (r Range) All() iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := range r.count {
			if !yield(r.At(index)) {
				return
			}
		}
	}
}

func parseSequence(text string) (sequence, error) {
	if strings.Contains(text, ",") {
		values := strings.Split(text, ",")
		return sequence{count: len(values), format: func(index int) string { return values[index] }, isList: true}, nil
	}
	first, last, _ := strings.Cut(text, "..")
	interval, valid := parseIntegerInterval(first, last)
	if !valid {
		interval, valid = parseTimeInterval(first, last, timeUnits)
	}
	if !valid {
		interval, valid = parseCompactInterval(first, last)
	}
	if !valid {
		return sequence{}, errors.New("must be a list such as {a,b}, or an interval of numbers, months, days or hours such as {00..23} or {2027-01-01T00..2027-01-07T23}")
	}
	if interval.count < 1 {
		return sequence{}, errors.New("ends before it starts")
	}
	return interval, nil
}

// parseIntegerInterval pads values with zeros to the width of firstText.
func parseIntegerInterval(firstText, lastText string) (sequence, bool) {
	first, firstErr := strconv.ParseUint(firstText, 10, 62)
	last, lastErr := strconv.ParseUint(lastText, 10, 62)
	return sequence{
		count: int(last) - int(first) + 1, ascendsInTime: len(firstText) <= 2 && len(lastText) == len(firstText),
		format: func(index int) string { return fmt.Sprintf("%0*d", len(firstText), int(first)+index) },
	}, firstErr == nil && lastErr == nil
}

// timeUnit is the unit of a time interval. A month has no fixed count of seconds.
type timeUnit struct {
	layout  string
	seconds int64
}

var timeUnits = []timeUnit{{"2006-01", 0}, {time.DateOnly, 86400}, {"2006-01-02T15", 3600}, {"2006-01-02T15:04", 60}}

func parseTimeInterval(firstText, lastText string, units []timeUnit) (sequence, bool) {
	for _, unit := range units {
		first, firstErr := time.Parse(unit.layout, firstText)
		last, lastErr := time.Parse(unit.layout, lastText)
		if firstErr != nil || lastErr != nil {
			continue
		}
		if unit.seconds == 0 {
			return sequence{
				count: 12*(last.Year()-first.Year()) + int(last.Month()-first.Month()) + 1, ascendsInTime: true,
				format: func(index int) string { return first.AddDate(0, index, 0).Format(unit.layout) },
			}, true
		}
		return sequence{
			count: int((last.Unix()-first.Unix())/unit.seconds) + 1, ascendsInTime: true,
			format: func(index int) string {
				return time.Unix(first.Unix()+int64(index)*unit.seconds, 0).UTC().Format(unit.layout)
			},
		}, true
	}
	return sequence{}, false
}
