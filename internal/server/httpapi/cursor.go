package httpapi

import (
	"fmt"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// formatPageCursor returns the JSON value of the cursor of page: NUMBER in generation 0, and otherwise GENERATION:NUMBER.
func formatPageCursor(page api.EventPage) any {
	if page.Generation == 0 {
		return page.Cursor
	}
	return fmt.Sprintf("%d:%d", page.Generation, page.Cursor)
}

// parseCursor parses what formatPageCursor returned. A plain number has defaultGeneration.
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

// takeFoundingID returns nil if there is no founding_id parameter.
func (q *query) takeFoundingID() *api.FoundingID {
	if text := q.takeText("founding_id"); text != "" {
		return new(api.FoundingID(text))
	}
	return nil
}

// takeAfter consumes the parameters after and generation. A plain cursor without
// a generation is of generation 0, because only those pages return one.
func (q *query) takeAfter(foundingID *api.FoundingID) (*api.Generation, api.Cursor) {
	generation, after := q.parseCursor("after", q.takeText("after"), q.takeGeneration())
	if generation == nil && after > 0 && (foundingID == nil || *foundingID != api.CurrentFounding) {
		generation = new(api.Generation)
	}
	return generation, api.Cursor(after)
}
