package httpapi

import (
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// appendCursor appends a cursor or version as NUMBER in generation 0, and otherwise as GENERATION:NUMBER.
func appendCursor(buffer []byte, generation api.Generation, number uint64) []byte {
	if generation > 0 {
		buffer = append(strconv.AppendUint(buffer, uint64(generation), 10), ':')
	}
	return strconv.AppendUint(buffer, number, 10)
}

// formatPageCursor returns the JSON value of the cursor of page.
func formatPageCursor(page api.EventPage) any {
	if page.Generation == 0 {
		return page.Cursor
	}
	return string(appendCursor(nil, page.Generation, uint64(page.Cursor)))
}

// parseCursor parses what appendCursor wrote. A plain number has defaultGeneration.
func (q *query) parseCursor(name, text string, defaultGeneration *api.Generation) (*api.Generation, int64) {
	generationText, numberText, _ := strings.Cut(text, ":")
	if generationText == "" || numberText == "" {
		return defaultGeneration, q.parseNumber(name, text, 0)
	}
	return new(api.Generation(q.parseNumber("the generation in "+name, generationText, 0))), q.parseNumber(name, numberText, 0)
}

// takeGeneration returns nil if there is no generation parameter.
func (q *query) takeGeneration() *api.Generation {
	if number := q.takeNumber("generation", -1); number >= 0 {
		return new(api.Generation(number))
	}
	return nil
}

// takeAfter consumes the parameters after and generation. A plain cursor without
// a generation is of generation 0, because only those pages return one.
func (q *query) takeAfter() (*api.Generation, api.Cursor) {
	generation, after := q.parseCursor("after", q.takeText("after"), q.takeGeneration())
	if generation == nil && after > 0 {
		generation = new(api.Generation)
	}
	return generation, api.Cursor(after)
}
