package partition

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

const (
	// OffsetVerb in a range stands for the offset from UTC of the range's local time, such as +0100.
	OffsetVerb = "%z"
	// sampleOffset replaces OffsetVerb in a Sample.
	sampleOffset = "+0000"
	// zoneSeparator precedes each field of a LocalTime at the end of a range.
	zoneSeparator  = "@"
	longPeriodsTag = "periods"
)

// LocalTime says how to read the times in the names of a range. It is written as @ZONE[@LAYOUT[@periods]] after them.
type LocalTime struct {
	Zone string
	// Layout is the PATH of the first name, with %Y, %m, %d, %H and optionally %M in place of its time.
	// Without it, the time is the first match of localTimeSyntax. A realm needs format version 4 to read it.
	Layout string
	// HasLongPeriods is true if the times start periods of over an hour. Each then stands for one instant:
	// a skipped time moves forward as far as the clock has jumped, and a repeated one is its first occurrence.
	HasLongPeriods bool
}

// SplitLocalTime splits the range text into its names and their LocalTime, which may be the zero value.
func SplitLocalTime(text string) (names string, local LocalTime) {
	names, suffix, _ := strings.Cut(text, zoneSeparator)
	local.Zone, local.Layout, _ = strings.Cut(suffix, zoneSeparator)
	local.Layout, local.HasLongPeriods = strings.CutSuffix(local.Layout, zoneSeparator+longPeriodsTag)
	return names, local
}

// AppendTo is the inverse of SplitLocalTime.
func (l LocalTime) AppendTo(names string) string {
	switch {
	case l.Zone == "":
		return names
	case l.Layout == "":
		return names + zoneSeparator + l.Zone
	case l.HasLongPeriods:
		return strings.Join([]string{names, l.Zone, l.Layout, longPeriodsTag}, zoneSeparator)
	}
	return strings.Join([]string{names, l.Zone, l.Layout}, zoneSeparator)
}

// SimplifyRange returns the range text without those fields of its LocalTime that change none of its up to maxCount names.
func SimplifyRange(text string, maxCount int) string {
	names, local := SplitLocalTime(text)
	expected, err := ParseRange(text, maxCount)
	for _, candidate := range []string{names, LocalTime{Zone: local.Zone}.AppendTo(names)} {
		if actual, candidateErr := ParseRange(candidate, maxCount); err == nil && candidateErr == nil && actual.hasSameNames(expected) {
			return candidate
		}
	}
	return text
}

// hasSameNames compares r with another reading of its text. Between the bounds of their offset spans, neither omits a name or changes its offset.
func (r Range) hasSameNames(other Range) bool {
	return r.count == other.count && !slices.ContainsFunc(slices.Concat(r.listSpanBounds(), other.listSpanBounds()), func(index int) bool {
		return r.At(index) != other.At(index)
	})
}

// listSpanBounds returns the indexes of the first and the last name of each offsetSpan.
func (r Range) listSpanBounds() (indexes []int) {
	stride := r.count
	for _, current := range r.sequences {
		if stride /= current.count; current.times != nil {
			for _, span := range current.times.spans {
				indexes = append(indexes, span.start*stride, (span.start*stride+r.count-1)%r.count)
			}
		}
	}
	return indexes
}

// Sample is the first name of a range.
type Sample struct {
	// Name has sampleOffset for OffsetVerb.
	Name  string
	names Range
	// parts is the result of listParts for the name.
	parts []string
}

// NewSample returns the Sample of the range text, which has no LocalTime.
func NewSample(text string) (_ Sample, isValid bool) {
	sample, err := parseSample(text)
	return sample, err == nil
}

// parseSample has the error of splitRange.
func parseSample(text string) (Sample, error) {
	names, err := splitRange(text, math.MaxInt32)
	if err != nil {
		return Sample{}, err
	}
	parts := names.listParts(0)
	return Sample{Name: strings.ReplaceAll(strings.Join(parts, ""), OffsetVerb, sampleOffset), names: names, parts: parts}, nil
}

// ListsHours reports whether the hour of layout is in a list such as {06,14,22}.
func (s Sample) ListsHours(layout string) bool {
	digits, err := s.locateDigits(layout)
	return err == nil && digits[hourDigitCount-1].part%2 == 1 && s.names.sequences[digits[hourDigitCount-1].part/2].isList
}

// digitPosition locates a byte in a result of listParts.
type digitPosition struct{ part, offset int }

// hourDigitCount is the count of digits from the year to the hour.
const hourDigitCount = len("2006010215")

var layoutVerbSyntax = regexp.MustCompile(`%[YmdHMSz]`)

// locateDigits returns the positions of the digits from the year to the hour or minute. Its error is a predicate whose subject is the range.
func (s Sample) locateDigits(layout string) (digits []digitPosition, _ error) {
	var positions []digitPosition
	for index, part := range s.parts {
		for offset := range len(part) {
			if positions = append(positions, digitPosition{index, offset}); strings.HasPrefix(part[offset:], OffsetVerb) {
				positions = append(positions, make([]digitPosition, len(sampleOffset)-len(OffsetVerb))...)
			}
		}
	}
	// In mask, each verb has the length of its value.
	mask := layoutVerbSyntax.ReplaceAllStringFunc(layout, func(verb string) string {
		return verb + map[string]string{"%Y": "..", OffsetVerb: "..."}[verb]
	})
	realm, path := api.SplitStream(s.Name)
	for _, verb := range []string{"%Y..", "%m", "%d", "%H", "%M"} {
		start := strings.Index(mask, verb)
		if start < 0 && verb == "%M" {
			break
		}
		if start < 0 || len(mask) != len(path) || len(positions) != len(s.Name) || strings.Trim(path[start:start+len(verb)], "0123456789") != "" {
			return nil, fmt.Errorf("has the layout %.255q, which must be its first path with %%Y, %%m, %%d and %%H in place of the time", layout)
		}
		digits = append(digits, positions[len(realm)+1+start:][:len(verb)]...)
	}
	return digits, nil
}

// findTextBounds returns the bounds of the shortest part of the range's text that gives digits, and their positions in a range of that part.
func findTextBounds(text string, digits []digitPosition) (bounds [2]int, relative []digitPosition) {
	// partStarts has the index in text of each literal and brace expression.
	partStarts := []int{0}
	for _, braces := range braceSyntax.FindAllStringIndex(text, -1) {
		partStarts = append(partStarts, braces...)
	}
	bounds = [2]int{len(text), 0}
	firstPart := len(partStarts)
	for _, digit := range digits {
		start, end := partStarts[digit.part]+digit.offset, partStarts[digit.part]+digit.offset+1
		if digit.part%2 == 1 {
			start, end = partStarts[digit.part], partStarts[digit.part+1]
		}
		bounds, firstPart = [2]int{min(bounds[0], start), max(bounds[1], end)}, min(firstPart, digit.part-digit.part%2)
	}
	for _, digit := range digits {
		if digit.part == firstPart {
			digit.offset -= bounds[0] - partStarts[firstPart]
		}
		relative = append(relative, digitPosition{digit.part - firstPart, digit.offset})
	}
	return bounds, relative
}
