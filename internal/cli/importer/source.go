package importer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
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
	// expectedVersion is source.anchorVersion for the anchor of the last part, and otherwise nil.
	expectedVersion *api.Version
}

// source reads the records of an input.
type source struct {
	input   io.Reader
	codec   formatCodec
	options Options
	// parts supply derived IDs: the first part that includes the line. Without parts, lines need their own.
	parts []filePrefix
	// start is the offset of a seekable input before its first pass.
	start int64
	// anchorVersion, unless it is nil, is the version that the stream of the last part's anchor must still have.
	anchorVersion *api.Version
	// hasNewAnchor is true if no earlier import has stored that anchor, and a concurrent one would duplicate it.
	hasNewAnchor bool
	// newAnchor is that anchor if hasNewAnchor is true.
	newAnchor *filePrefix
	// file is the seekable input, and checksums are those of its first pass.
	file      io.Reader
	checksums *checksumWriter
	// hasStoredAnchor is true if an earlier import has started to store the whole file under derived IDs.
	hasStoredAnchor bool
	// hasUnfinishedLine is true if a finishedLineReader has withheld the last line.
	hasUnfinishedLine bool
}

// checkIfSeekable reads a seekable input, sets parts, rewinds and returns the count of events.
func (s *source) checkIfSeekable(ctx context.Context, store Appender) (int, error) {
	seeker, ok := s.input.(io.Seeker)
	if !ok {
		return 0, nil
	}
	var err error
	s.start, err = seeker.Seek(0, io.SeekCurrent)
	if isPipe := err != nil; isPipe {
		return 0, nil
	}
	whole := *s
	eventCount, err := s.checkFile(ctx, store, s.options.Overlap.isGrowing() || isOpenForWriting(s.input))
	if s.hasUnfinishedLine {
		// An earlier import may have included that line, and then derived other IDs for all lines.
		if _, err := seeker.Seek(s.start, io.SeekStart); err != nil {
			return 0, err
		}
		switch wholeCount, wholeErr := whole.checkFile(ctx, store, false); api.CodeOf(wholeErr) {
		case "":
			if whole.hasStoredAnchor {
				*s, eventCount, err = whole, wholeCount, nil
			}
		case api.CodeInvalidArgument, api.CodeFailedPrecondition, api.CodeStreamSealed, api.CodePermissionDenied, api.CodeUnknownRealm: // That line is refused.
		default:
			return 0, wholeErr
		}
	}
	if err != nil {
		return 0, err
	}
	_, err = seeker.Seek(s.start, io.SeekStart)
	return eventCount, err
}

// checkFile reads the input to its end, and replaces it with a reader of the same bytes that needs a rewind.
func (s *source) checkFile(ctx context.Context, store Appender, mayGrow bool) (_ int, err error) {
	var (
		digest     = sha256.New()
		search     = overlapSearch{store: store}
		preflight  = preflightCheck{indexes: map[string]int{}}
		file       = s.input
		checksums  checksumWriter
		buffer     []byte
		eventCount int
		derivesIDs bool
	)
	finishedLines := &finishedLineReader{input: file, format: s.options.Format}
	if mayGrow {
		s.input = finishedLines
	}
	s.input = search.newSearchReader(ctx, io.TeeReader(s.input, &checksums))
	s.parts = []filePrefix{{eventIndex: math.MaxInt, idPrefix: derivedIDPrefix}}
	err = s.readRecords(func(record record, _ bool) error {
		buffer = event.EncodeAppends(buffer[:0], []api.StreamAppend{{Stream: record.stream, Events: []api.NewEvent{record.event}}})
		digest.Write(buffer)
		preflight.addRecord(&record, eventCount)
		eventCount++
		if derivesIDs = derivesIDs || record.idPrefix != ""; !derivesIDs {
			return ctx.Err()
		}
		return cmp.Or(ctx.Err(), search.addPrefix(ctx, filePrefix{
			lineNumber: record.lineNumber, eventIndex: eventCount - 1, stream: record.stream, hasDerivedID: record.idPrefix != "",
			contentHash: hashContent(record.event.Type, record.event.Data, record.event.Metadata),
			idPrefix:    derivedIDPrefix + hex.EncodeToString(digest.Sum(buffer[:0])[:16]) + "-",
		}))
	})
	if err != nil {
		return 0, err
	}
	s.hasUnfinishedLine = finishedLines.hasUnfinishedLine()
	if s.parts, err = search.selectParts(ctx, s.options.Overlap); err != nil {
		return 0, err
	}
	if derivesIDs {
		if err := preflight.probeStreams(ctx, store, s.findIDPrefix); err != nil {
			return 0, err
		}
	}
	if s.options.Overlap != OverlapAppend {
		s.anchorVersion, s.hasNewAnchor, s.newAnchor = search.findAnchorVersion(), search.anchor != nil, search.anchor
	}
	// Lines that are added from now on are not in the digest, and belong to the next import.
	s.input, s.hasStoredAnchor = checksums.newVerifyingReader(file), derivesIDs && search.anchor == nil
	s.file, s.checksums = file, &checksums
	return eventCount, nil
}

// findIDPrefix returns the start of the derived ID of an event, or "" if it needs its own ID.
func (s *source) findIDPrefix(eventIndex int) string {
	index, _ := slices.BinarySearchFunc(s.parts, eventIndex, func(part filePrefix, target int) int { return cmp.Compare(part.eventIndex, target) })
	if index == len(s.parts) {
		return ""
	}
	return s.parts[index].idPrefix
}

func (s *source) sendBatches(ctx context.Context, batches chan<- []record) error {
	return s.splitBatches(func(batch []record) error {
		select {
		case batches <- batch:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// splitBatches also ends a batch before an anchor, and before a read that may block, so a slow pipe is appended promptly.
func (s *source) splitBatches(visit func(batch []record) error) error {
	var batch []record
	byteCount, idPrefix := 0, ""
	flush := func() error {
		complete := batch
		batch, byteCount = nil, 0
		return visit(complete)
	}
	err := s.readRecords(func(record record, mayBlock bool) error {
		if record.idPrefix != "" && record.idPrefix != idPrefix {
			record.isAnchor, idPrefix = true, record.idPrefix
			if idPrefix == s.parts[len(s.parts)-1].idPrefix {
				record.expectedVersion = s.anchorVersion
			}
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
	var lines []pendingLine
	var eventCount, lastLineNumber, unsplitBytes int
	visitPending := func() error {
		pending := lines
		lines = lines[:0]
		return s.visitLines(pending, visit)
	}
	var visitErr error
	input := readerFunc(func(buffer []byte) (int, error) {
		visitErr = cmp.Or(visitErr, visitPending())
		if visitErr == nil && unsplitBytes > maxLineBytes {
			visitErr = api.Errorf(api.CodeTooLarge, "the event after line %d has more than %d bytes", lastLineNumber, maxLineBytes)
		}
		if visitErr != nil {
			return 0, visitErr
		}
		count, err := s.input.Read(buffer)
		unsplitBytes += count
		return count, err
	})
	err := s.codec.split(bufio.NewReaderSize(input, maxLineBytes), &s.options, func(next document) error {
		lines = append(lines, pendingLine{record: record{lineNumber: next.lineNumber}, text: next.text, eventIndex: eventCount})
		eventCount++
		lastLineNumber, unsplitBytes = next.lineNumber, 0
		if len(lines) < maxPendingLines {
			return visitErr
		}
		return visitPending()
	})
	if visitErr != nil {
		return visitErr
	}
	// The pending lines precede the one that split has refused.
	return cmp.Or(visitPending(), err)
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
	parsed.stream, parsed.event, err = s.codec.decode(line)
	switch {
	case err != nil && !utf8.Valid(line):
		return errNotUTF8
	case err != nil && s.options.Format == FormatCloudEvents:
		return err
	case err != nil:
		return fmt.Errorf("%w; expected one complete event per line, or another --format", err)
	case parsed.stream != "" && s.options.Stream != "" && parsed.stream != s.options.Stream && s.options.Fields.Stream == "":
		return newInputError("stream %.255q differs from %q, the stream of this import", parsed.stream, s.options.Stream)
	}
	parsed.stream, parsed.event.Type = cmp.Or(parsed.stream, s.options.Stream), cmp.Or(parsed.event.Type, s.options.Type)
	if err := applyFields(line, &s.options, parsed); err != nil {
		return err
	}
	if parsed.event.ID == "" {
		parsed.idPrefix = s.findIDPrefix(eventIndex)
		if parsed.idPrefix == "" {
			return newInputError("an event from a pipe needs an id; add one, pass --id-field, or import a file, for which IDs are derived")
		}
		parsed.event.ID = parsed.idPrefix + strconv.Itoa(eventIndex)
	}
	return api.ValidateAppend([]api.StreamAppend{{Stream: parsed.stream, Events: []api.NewEvent{parsed.event}}})
}
