package importer

import (
	"crypto/sha256"
	"fmt"
	"math"
	"strconv"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventjson"
)

// sourceIDs names the lines without an ID in one pass: SOURCE|INDEX, where INDEX counts such lines of the same stream.
// Imports keep the order of a stream, so the stored indexes of a source always run from 0 without a gap.
// Stored IDs depend on this form, so it can never change.
type sourceIDs struct {
	// prefix is empty without a source.
	prefix      string
	nextIndexes map[string]int
}

// newSourceIDs returns the IDs of the lines after lastDigestLine, which is 0 unless the file starts with digestParts.
func newSourceIDs(source string, lastDigestLine int) *sourceIDs {
	if source == "" {
		return &sourceIDs{}
	}
	suffix := "|"
	if lastDigestLine > 0 {
		suffix = fmt.Sprintf("|%d|", lastDigestLine)
	}
	prefix := eventjson.IDEscaper.Replace(source) + suffix
	longest := api.NewEvent{ID: prefix + strconv.FormatInt(math.MaxInt64, 10), Type: probeEventType}
	if validateEvent("realm/stream", longest) != nil {
		prefix = fmt.Sprintf("sha256-%x%s", sha256.Sum256([]byte(source)), suffix)
	}
	return &sourceIDs{prefix: prefix, nextIndexes: map[string]int{}}
}

func (s *sourceIDs) formatID(index int) string {
	if s.prefix == "" {
		return api.NewID()
	}
	return s.prefix + strconv.Itoa(index)
}

// assignID is a pass.selectRecord that selects every record.
func (s *sourceIDs) assignID(line *record) bool {
	if line.event.ID != "" {
		return true
	}
	line.hasSourceID = true
	if s.prefix != "" {
		line.isNamedBySource = true
		line.sourceIndex = s.nextIndexes[line.stream]
		s.nextIndexes[line.stream]++
	}
	line.event.ID = s.formatID(line.sourceIndex)
	return true
}
