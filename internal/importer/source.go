package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/eventjson"
)

const (
	// maxLineBytes leaves room for the largest event as both JSON and base64.
	maxLineBytes = 4 << 20
	// A batch ends after either limit, which keeps other writers' appends from waiting behind it.
	maxBatchEvents = 1_000
	maxBatchBytes  = 512 << 10
	// parserCount goroutines share up to maxPendingLines.
	parserCount     = 8
	maxPendingLines = 4_000

	derivedIDPrefix = "import-"
)

type record struct {
	lineNumber int
	stream     string
	event      api.NewEvent
	// idPrefix starts a derived ID. It is empty if the line has its own.
	idPrefix string
	// isAnchor marks the first record with its idPrefix; see overlapSearch.
	isAnchor bool
}

// source reads the records of an input.
type source struct {
	input   io.Reader
	options Options
	// parts supply derived IDs: the first part that includes the line. Without parts, lines need their own.
	parts []filePrefix
}

// checkIfSeekable reads a seekable input, sets parts, rewinds and returns the count of events.
func (s *source) checkIfSeekable(ctx context.Context, store Appender) (int, error) {
	seeker, ok := s.input.(io.Seeker)
	if !ok {
		return 0, nil
	}
	start, err := seeker.Seek(0, io.SeekCurrent)
	if isPipe := err != nil; isPipe {
		return 0, nil
	}
	var (
		digest     = sha256.New()
		search     = overlapSearch{store: store}
		buffer     []byte
		eventCount int
		derivesIDs bool
	)
	s.parts = []filePrefix{{eventIndex: math.MaxInt, idPrefix: derivedIDPrefix}}
	err = s.readRecords(func(record record, _ bool) error {
		buffer = event.EncodeAppends(buffer[:0], []api.StreamAppend{{Stream: record.stream, Events: []api.NewEvent{record.event}}})
		digest.Write(buffer)
		eventCount++
		if derivesIDs = derivesIDs || record.idPrefix != ""; !derivesIDs {
			return ctx.Err()
		}
		return cmp.Or(ctx.Err(), search.addPrefix(ctx, filePrefix{
			lineNumber: record.lineNumber, eventIndex: eventCount - 1, stream: record.stream, hasDerivedID: record.idPrefix != "",
			idPrefix: derivedIDPrefix + hex.EncodeToString(digest.Sum(buffer[:0])[:16]) + "-",
		}))
	})
	if err != nil {
		return 0, err
	}
	if s.parts, err = search.selectParts(ctx, s.options.Overlap); err != nil {
		return 0, err
	}
	end, endErr := seeker.Seek(0, io.SeekCurrent)
	_, err = seeker.Seek(start, io.SeekStart)
	// Lines that are added from now on are not in the digest, and belong to the next import.
	s.input = io.LimitReader(s.input, end-start)
	return eventCount, cmp.Or(endErr, err)
}

// findIDPrefix returns the start of the derived ID of an event, or "" if it needs its own ID.
func (s *source) findIDPrefix(eventIndex int) string {
	index, _ := slices.BinarySearchFunc(s.parts, eventIndex, func(part filePrefix, target int) int { return cmp.Compare(part.eventIndex, target) })
	if index == len(s.parts) {
		return ""
	}
	return s.parts[index].idPrefix
}

// sendBatches also ends a batch before an anchor, and before a read that may block, so a slow pipe is appended promptly.
func (s *source) sendBatches(ctx context.Context, batches chan<- []record) error {
	var batch []record
	byteCount, idPrefix := 0, ""
	flush := func() error {
		select {
		case batches <- batch:
			batch, byteCount = nil, 0
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := s.readRecords(func(record record, mayBlock bool) error {
		if record.idPrefix != "" && record.idPrefix != idPrefix {
			record.isAnchor, idPrefix = true, record.idPrefix
			if err := flush(); err != nil {
				return err
			}
		}
		batch, byteCount = append(batch, record), byteCount+len(record.event.Data)+len(record.event.Metadata)
		if mayBlock && s.parts == nil || len(batch) == maxBatchEvents || byteCount >= maxBatchBytes {
			return flush()
		}
		return nil
	})
	return cmp.Or(err, flush())
}

// pendingLine is a line that is not blank, and the result of parsing it.
type pendingLine struct {
	record
	text       []byte
	eventIndex int
	err        error
}

// readRecords calls visit for each line that is not blank. The parameter mayBlock
// is true if the next record may not have been received yet.
func (s *source) readRecords(visit func(record record, mayBlock bool) error) error {
	reader := bufio.NewReaderSize(s.input, maxLineBytes)
	var lines []pendingLine
	for lineNumber, eventIndex := 1, 0; ; lineNumber++ {
		line, readError := reader.ReadSlice('\n')
		if errors.Is(readError, bufio.ErrBufferFull) {
			return api.Errorf(api.CodeTooLarge, "line %d has more than %d bytes", lineNumber, maxLineBytes)
		}
		if readError != nil && !errors.Is(readError, io.EOF) {
			return readError
		}
		if line = bytes.TrimSpace(eventjson.TrimByteOrderMark(line)); len(line) > 0 {
			lines = append(lines, pendingLine{record: record{lineNumber: lineNumber}, text: bytes.Clone(line), eventIndex: eventIndex})
			eventIndex++
		}
		// Only a read without a buffered line can block or fail.
		if buffered, _ := reader.Peek(reader.Buffered()); len(lines) == maxPendingLines || bytes.IndexByte(buffered, '\n') < 0 {
			if err := s.visitLines(lines, visit); err != nil {
				return err
			}
			lines = lines[:0]
		}
		if readError != nil {
			return nil
		}
	}
}

// visitLines parses lines in parallel, and visits them in order up to the first invalid one.
func (s *source) visitLines(lines []pendingLine, visit func(record record, mayBlock bool) error) error {
	var parsers sync.WaitGroup
	for part := range slices.Chunk(lines, len(lines)/parserCount+1) {
		parsers.Go(func() {
			for index := range part {
				line := &part[index]
				line.err = s.parseLine(line.text, line.eventIndex, &line.record)
			}
		})
	}
	parsers.Wait()
	for index, line := range lines {
		if line.err != nil {
			return fmt.Errorf("line %d: %w", line.lineNumber, line.err)
		}
		if err := visit(line.record, index == len(lines)-1); err != nil {
			return err
		}
	}
	return nil
}

func (s *source) parseLine(line []byte, eventIndex int, parsed *record) (err error) {
	var stream string
	var event api.NewEvent
	if s.options.Raw {
		event.Data, err = eventjson.DecodeValue(line)
	} else {
		stream, event, err = eventjson.DecodeLine(line)
	}
	switch {
	case err != nil && !utf8.Valid(line):
		return api.Errorf(api.CodeInvalidArgument, "the text is not UTF-8; save the file as UTF-8")
	case err != nil:
		return fmt.Errorf("%w; expected one complete event per line", err)
	case stream != "" && s.options.Stream != "" && stream != s.options.Stream:
		return api.Errorf(api.CodeInvalidArgument, "stream %.255q differs from %q, the stream of this import", stream, s.options.Stream)
	case event.ID == "":
		if parsed.idPrefix = s.findIDPrefix(eventIndex); parsed.idPrefix == "" {
			return api.Errorf(api.CodeInvalidArgument, "an event from a pipe needs an id; add one, or import a file, for which IDs are derived")
		}
		event.ID = parsed.idPrefix + strconv.Itoa(eventIndex)
	}
	stream, event.Type = cmp.Or(stream, s.options.Stream), cmp.Or(event.Type, s.options.Type)
	parsed.stream, parsed.event = stream, event
	return api.ValidateAppend([]api.StreamAppend{{Stream: stream, Events: []api.NewEvent{event}}})
}
