package importer

import (
	"bufio"
	"bytes"
	"errors"
	"io"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventjson"
)

// Format is the syntax of an input.
type Format string

// The formats. The empty one is FormatEvents.
const (
	// FormatEvents is JSON Lines with one event per line, and FormatRaw with one event's data per line.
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
	FormatEvents:      {splitLines, eventjson.DecodeLine},
	FormatRaw:         {splitLines, decodeData},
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

// splitLines skips blank lines.
func splitLines(input *bufio.Reader, _ *Options, add func(document) error) error {
	for lineNumber := 1; ; lineNumber++ {
		line, readError := input.ReadSlice('\n')
		if errors.Is(readError, bufio.ErrBufferFull) {
			return api.Errorf(api.CodeTooLarge, "line %d has more than %d bytes", lineNumber, maxLineBytes)
		}
		if readError != nil && !errors.Is(readError, io.EOF) {
			return readError
		}
		line = bytes.TrimSpace(eventjson.TrimByteOrderMark(line))
		if len(line) > 0 {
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
	start, _ := input.Peek(len("\uFEFF"))
	_, _ = input.Discard(len(start) - len(eventjson.TrimByteOrderMark(start)))
}

// readerFunc adapts a function to io.Reader.
type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }
