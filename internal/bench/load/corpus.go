package load

import (
	"bytes"
	"fmt"
	"os"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventjson"
)

// Corpus is recorded events that replace the generated ones. It is immutable.
type Corpus struct {
	rows        []corpusRow
	streamCount int
	// maxPayloadBytes covers data and metadata.
	maxPayloadBytes int
}

type corpusRow struct {
	// event.ID is empty if the line has none, or the ID of an earlier line.
	event api.NewEvent
	// Streams are numbered by their first line.
	streamIndex int
}

// ReadCorpus reads JSON Lines in the format of `realmlog append` or `realmlog replay`.
func ReadCorpus(path string) (*Corpus, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	corpus, streamIndexes, usedIDs := new(Corpus), map[string]int{}, map[string]bool{}
	var lineNumber int
	for line := range bytes.Lines(eventjson.TrimByteOrderMark(content)) {
		lineNumber++
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		stream, event, err := eventjson.DecodeLine(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if event.Type == "" {
			return nil, fmt.Errorf("line %d has no type", lineNumber)
		}
		isSystemStream := strings.Contains(stream, "/$")
		if isSystemStream {
			continue
		}
		if _, found := streamIndexes[stream]; !found {
			streamIndexes[stream] = len(streamIndexes)
		}
		if usedIDs[event.ID] {
			event.ID = ""
		}
		usedIDs[event.ID], event.Seal = true, false
		corpus.rows = append(corpus.rows, corpusRow{event, streamIndexes[stream]})
		corpus.maxPayloadBytes = max(corpus.maxPayloadBytes, len(event.Data)+len(event.Metadata))
	}
	if corpus.Len() < minCorpusEvents {
		return nil, fmt.Errorf("the file has %d events; at least %d are needed", corpus.Len(), minCorpusEvents)
	}
	corpus.streamCount = len(streamIndexes)
	return corpus, nil
}

// minCorpusEvents exceeds a stored block, so that no block has two copies of a line.
const minCorpusEvents = 1000

// Len returns the count of events.
func (c *Corpus) Len() int64 { return int64(len(c.rows)) }

// selectNextEvent returns the stream for the next call of addEvent, and takes the next row of a corpus.
func (s *session) selectNextEvent() (streamIndex int) {
	if s.Corpus != nil {
		number := s.writer.usedRowCount.Add(1) - 1
		s.recorded = new(s.Corpus.rows[number%s.Corpus.Len()])
		if number >= s.Corpus.Len() {
			s.recorded.event.ID = ""
		}
	}
	if s.keepsCorpusStreams() {
		return s.recorded.streamIndex
	}
	return s.drawStreamIndex()
}

// CountRepeatedRows returns by how many events w has exceeded its corpus, if it has one.
func (w *Writer) CountRepeatedRows() int64 {
	if w.workload.Corpus == nil {
		return 0
	}
	return max(w.usedRowCount.Load()-w.workload.Corpus.Len(), 0)
}
