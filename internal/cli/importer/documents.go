package importer

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"regexp"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventjson"
)

// Format is the syntax of an input.
type Format string

// The formats. The empty one is FormatEvents.
const (
	// FormatEvents is JSON Lines with one event per line, and FormatRaw with one event's data per line.
	// Both also accept one array of those, and objects that span lines.
	FormatEvents Format = "events"
	FormatRaw    Format = "raw"
	// FormatCSV has a header. Each further row becomes a JSON object, which is an event's data.
	FormatCSV Format = "csv"
	// FormatCloudEvents is a sequence of CloudEvents 1.0 in their JSON format, or of arrays of them.
	FormatCloudEvents Format = "cloudevents"
)

// document is the JSON text of one event.
type document struct {
	lineNumber int
	text       []byte
}

// formatCodec reads one Format.
type formatCodec struct {
	// split passes each document to add, which keeps it.
	split func(input *bufio.Reader, options *Options, add func(document) error) error
	// decode returns an empty stream, ID or type if the text has none.
	decode func(text []byte) (stream string, event api.NewEvent, err error)
}

var formatCodecs = map[Format]formatCodec{
	FormatEvents:      {splitJSON, eventjson.DecodeLine},
	FormatRaw:         {splitJSON, decodeData},
	FormatCSV:         {splitRows, decodeData},
	FormatCloudEvents: {splitValues, decodeCloudEvent},
}

func newInputError(format string, arguments ...any) error {
	return api.Errorf(api.CodeInvalidArgument, format, arguments...)
}

var errNotUTF8 = newInputError("the text is not UTF-8; save the file as UTF-8")

func decodeData(text []byte) (stream string, event api.NewEvent, err error) {
	event.Data, err = eventjson.DecodeValue(text)
	return "", event, err
}

// spanningValue matches a first line that JSON Lines cannot have, or that starts an array of objects.
var spanningValue = regexp.MustCompile(`^\s*([\[{]\s*$|\[\s*\{)`)

var emptyArray = regexp.MustCompile(`^\s*\[\s*\]\s*$`)

// splitJSON splits JSON Lines, or JSON values if the first line shows that the input is not JSON Lines.
func splitJSON(input *bufio.Reader, options *Options, add func(document) error) error {
	skipByteOrderMark(input)
	if !options.Verbatim && isJSONDocument(input) {
		return splitValues(input, options, add)
	}
	return splitLines(input, options, add)
}

// isJSONDocument reports whether input starts with a spanningValue, or has only an empty array.
func isJSONDocument(input *bufio.Reader) bool {
	hasEmptyArray := false
	for _, line := range peekLines(input) {
		switch {
		case strings.TrimSpace(line) == "":
		case hasEmptyArray:
			return false
		case emptyArray.MatchString(line):
			hasEmptyArray = true
		default:
			return spanningValue.MatchString(line)
		}
	}
	return hasEmptyArray
}

// peekLines yields the next lines with their numbers, without consuming them. It waits only for a line that is requested.
func peekLines(input *bufio.Reader) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		var err error
		for lineNumber, start := 1, 0; ; {
			buffered, _ := input.Peek(input.Buffered())
			line, _, isComplete := bytes.Cut(buffered[start:], []byte{'\n'})
			if !isComplete && err == nil {
				_, err = input.Peek(len(buffered) + 1)
				continue
			}
			if !yield(lineNumber, string(line)) || !isComplete {
				return
			}
			lineNumber++
			start += len(line) + 1
		}
	}
}

// splitLines skips blank lines.
func splitLines(input *bufio.Reader, options *Options, add func(document) error) error {
	for lineNumber := 1; ; lineNumber++ {
		line, readError := input.ReadSlice('\n')
		if errors.Is(readError, bufio.ErrBufferFull) {
			return api.Errorf(api.CodeTooLarge, "line %d has more than %d bytes", lineNumber, maxLineBytes)
		}
		if readError != nil && !errors.Is(readError, io.EOF) {
			return readError
		}
		line = bytes.TrimSpace(eventjson.TrimByteOrderMark(line))
		if len(line) > 0 && !options.SkipLines.contains(lineNumber) {
			if err := add(document{lineNumber, bytes.Clone(line)}); err != nil {
				return err
			}
		}
		if readError != nil {
			return nil
		}
	}
}

func skipByteOrderMark(input *bufio.Reader) {
	// A first line of a pipe can be shorter than the mark.
	if first, _ := input.Peek(1); len(first) == 0 || first[0] != "\uFEFF"[0] {
		return
	}
	start, _ := input.Peek(len("\uFEFF"))
	_, _ = input.Discard(len(start) - len(eventjson.TrimByteOrderMark(start)))
}

// readerFunc adapts a function to io.Reader.
type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }
