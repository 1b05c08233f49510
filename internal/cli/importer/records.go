package importer

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/kolvana/realmlog/api"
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
)

type record struct {
	lineNumber int
	stream     string
	event      api.NewEvent
	// hasSourceID is true if sourceIDs has named the event, by sourceIndex.
	hasSourceID bool
	sourceIndex int
	// isNamedBySource is false if that ID is a new one, because there is no source.
	isNamedBySource bool
}

// pass reads an input once, in batches.
type pass struct {
	input   io.Reader
	options *Options
	// isPipe ends a batch before each read that may block, so that a slow pipe is appended promptly.
	isPipe bool
	// selectRecord is called for each record in order. It gives an ID to each that it selects.
	selectRecord func(*record) bool
}

func (p pass) sendBatches(ctx context.Context, batches chan<- []record) error {
	return p.splitBatches(func(batch []record) error {
		select {
		case batches <- batch:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

func (p pass) splitBatches(visit func(batch []record) error) error {
	var batch []record
	byteCount := 0
	flush := func() error {
		complete := batch
		batch = nil
		byteCount = 0
		if len(complete) == 0 {
			return nil
		}
		return visit(complete)
	}
	err := readRecords(p.input, p.options, func(line *record, mayBlock bool) error {
		if p.selectRecord(line) {
			batch = append(batch, *line)
			byteCount += len(line.event.Data) + len(line.event.Metadata)
		}
		if mayBlock && p.isPipe || len(batch) == maxBatchEvents || byteCount >= maxBatchBytes {
			return flush()
		}
		return nil
	})
	return cmp.Or(err, flush())
}

// pendingLine is a document, and the result of parsing it.
type pendingLine struct {
	record
	text []byte
	err  error
}

// readRecords calls visit for each document, whose event has no ID unless the document supplies one.
// The parameter mayBlock is true if the next record may not have been received yet.
func readRecords(input io.Reader, options *Options, visit func(line *record, mayBlock bool) error) error {
	var lines []pendingLine
	var lastLineNumber, unsplitBytes int
	// stopErr is the first error of visit, input or a line, and inputErr is that error unless a line is its cause.
	var stopErr, inputErr error
	visitPending := func() {
		parseLines(lines, options)
		for index := 0; index < len(lines) && stopErr == nil; index++ {
			if line := &lines[index]; line.err != nil {
				stopErr = fmt.Errorf("line %d: %w", line.lineNumber, line.err)
			} else {
				inputErr = visit(&line.record, index == len(lines)-1)
				stopErr = inputErr
			}
		}
		lines = lines[:0]
	}
	visitingInput := readerFunc(func(buffer []byte) (int, error) {
		visitPending()
		if stopErr == nil && unsplitBytes > maxLineBytes {
			stopErr = api.Errorf(api.CodeTooLarge, "the event after line %d has more than %d bytes", lastLineNumber, maxLineBytes)
		}
		if stopErr != nil {
			return 0, stopErr
		}
		count, err := input.Read(buffer)
		unsplitBytes += count
		if err != nil && !errors.Is(err, io.EOF) {
			inputErr = err
			stopErr = err
		}
		return count, err
	})
	split := formatCodecs[options.Format].split
	splitErr := split(bufio.NewReaderSize(visitingInput, maxLineBytes), options, func(next document) error {
		lastLineNumber = next.lineNumber
		unsplitBytes = 0
		lines = append(lines, pendingLine{record: record{lineNumber: next.lineNumber}, text: next.text})
		if len(lines) == maxPendingLines {
			visitPending()
		}
		return stopErr
	})
	// The pending lines precede the one that split has refused.
	visitPending()
	if options.endsAtInvalidLine {
		return inputErr
	}
	return cmp.Or(stopErr, splitErr)
}

// parseLines parses lines in parallel.
func parseLines(lines []pendingLine, options *Options) {
	decode := formatCodecs[options.Format].decode
	var parsers sync.WaitGroup
	for part := range slices.Chunk(lines, len(lines)/parserCount+1) {
		parsers.Go(func() {
			for index := range part {
				line := &part[index]
				line.stream, line.event, line.err = decode(line.text)
				line.err = completeRecord(line, options)
			}
		})
	}
	parsers.Wait()
}

// completeRecord applies options to a decoded line, and validates it.
func completeRecord(line *pendingLine, options *Options) error {
	switch {
	case line.err != nil && !utf8.Valid(line.text):
		return errNotUTF8
	case line.err != nil && options.Format == FormatCloudEvents:
		return line.err
	case line.err != nil && options.Format == FormatEvents:
		return fmt.Errorf("%w; expected one complete event per line; pass --raw if a line is an event's data, or another --format", line.err)
	case line.err != nil:
		return fmt.Errorf("%w; expected one complete JSON value per line, or another --format", line.err)
	case line.stream != "" && options.Stream != "" && line.stream != options.Stream && options.Fields.Stream == "":
		return newInputError("stream %.255q differs from %q, the stream of this import; "+
			"pass --stream-field stream to use the latter as a prefix", line.stream, options.Stream)
	}
	line.stream = cmp.Or(line.stream, options.Stream)
	line.event.Type = cmp.Or(line.event.Type, options.Type)
	if err := applyFields(line.text, options, &line.record); err != nil {
		return err
	}
	named := line.event
	named.ID = cmp.Or(named.ID, "unassigned")
	return validateEvent(line.stream, named)
}

func validateEvent(stream string, event api.NewEvent) error {
	return api.ValidateAppend([]api.StreamAppend{{Stream: stream, Events: []api.NewEvent{event}}})
}
