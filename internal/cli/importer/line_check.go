package importer

import (
	"fmt"
	"hash/maphash"

	"github.com/kolvana/realmlog/api"
)

// lineCheck finds the lines of a file that contradict earlier ones.
type lineCheck struct {
	options    *Options
	eventCount int
	// idUses has the first use of each own ID, by a hash of it and its stream.
	// The seed is random, so a refusal from a collision does not recur.
	idUses map[uint64]idUse
	seed   maphash.Seed
	// sealLines has the line number that seals a stream.
	sealLines map[string]int
	// firstLines has the first line without an ID of each stream in hasFirstLine. Only firstLines[0] keeps its event.
	firstLines   []record
	hasFirstLine map[string]bool
}

// idUse is small, because a file can have many millions.
type idUse struct{ lineNumber, contentHash uint32 }

func newLineCheck(options *Options) *lineCheck {
	return &lineCheck{
		options: options, idUses: map[uint64]idUse{}, seed: maphash.MakeSeed(),
		sealLines: map[string]int{}, hasFirstLine: map[string]bool{},
	}
}

func (c *lineCheck) addRecord(line *record) error {
	c.eventCount++
	if line.event.ID == "" {
		c.addFirstLine(line)
	} else if isRepeated, err := c.addID(line); isRepeated {
		return err
	}
	if sealLine, isSealed := c.sealLines[line.stream]; isSealed {
		refusal := api.Errorf(api.CodeStreamSealed, "line %d seals stream %q", sealLine, line.stream)
		return fmt.Errorf("line %d: %w", line.lineNumber, refusal)
	}
	if line.event.Seal {
		c.sealLines[line.stream] = line.lineNumber
	}
	return nil
}

func (c *lineCheck) addFirstLine(line *record) {
	if c.hasFirstLine[line.stream] {
		return
	}
	first := *line
	if len(c.firstLines) > 0 {
		first.event = api.NewEvent{}
	}
	c.hasFirstLine[line.stream] = true
	c.firstLines = append(c.firstLines, first)
}

// addID refuses a repeated ID, unless the line is a retry: its own "id" with equal content.
// Equal rows with equal Fields.ID are refused, because they can be two events that those fields do not tell apart.
func (c *lineCheck) addID(line *record) (isRepeated bool, err error) {
	key := maphash.Comparable(c.seed, [2]string{line.stream, api.CanonicalEventID(line.event.ID)})
	contentHash := uint32(maphash.Bytes(c.seed, line.event.Data) + maphash.String(c.seed, line.event.Type))
	first, isRepeated := c.idUses[key]
	advice := "with another type or data"
	switch {
	case !isRepeated:
		c.idUses[key] = idUse{uint32(line.lineNumber), contentHash}
		return false, nil
	case len(c.options.Fields.ID) > 0:
		advice = "so --id-field does not identify a line; add another --id-field, or omit it to get IDs from --source"
	case first.contentHash == contentHash:
		return true, nil
	}
	refusal := newInputError("line %d also has the ID %q in stream %q, %s", first.lineNumber, line.event.ID, line.stream, advice)
	return true, fmt.Errorf("line %d: %w", line.lineNumber, refusal)
}
