package importer

import (
	"slices"
	"strconv"
	"strings"
)

// LineRanges is a set of line numbers. Each item has the first and the last of a range.
type LineRanges [][2]int

// ParseLineRanges parses a list such as "2,57-59".
func ParseLineRanges(text string) (ranges LineRanges, err error) {
	for item := range strings.FieldsFuncSeq(text, func(character rune) bool { return character == ',' }) {
		firstText, lastText, isRange := strings.Cut(strings.TrimSpace(item), "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first < 1 || last < first {
			return nil, newInputError("--skip-lines %.80q must list line numbers from 1, such as 2,57-59", text)
		}
		ranges = append(ranges, [2]int{first, last})
	}
	return ranges, nil
}

func (r LineRanges) contains(lineNumber int) bool {
	return slices.ContainsFunc(r, func(bounds [2]int) bool { return bounds[0] <= lineNumber && lineNumber <= bounds[1] })
}
