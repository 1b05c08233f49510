package importer

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// splitRows converts each row after the header to a JSON object. It skips rows without a value.
func splitRows(input *bufio.Reader, options *Options, add func(document) error) error {
	skipByteOrderMark(input)
	rows := csv.NewReader(input)
	rows.Comma, rows.FieldsPerRecord = cmp.Or(options.Delimiter, ','), -1
	var header []string
	for {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if _, isSyntaxError := errors.AsType[*csv.ParseError](err); isSyntaxError {
			return newInputError("%v; the file must be UTF-8 with LF or CRLF line ends and --delimiter %q", err, rows.Comma)
		}
		if err != nil {
			return err
		}
		lineNumber, _ := rows.FieldPos(0)
		var text []byte
		switch joined := strings.Join(cells, " "); {
		case !utf8.ValidString(joined):
			err = errNotUTF8
		case strings.TrimSpace(joined) == "":
		case header == nil:
			header, err = parseHeader(cells, options)
		default:
			text, err = encodeRow(header, cells, options.NumberColumns)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if text != nil {
			if err := add(document{lineNumber, text}); err != nil {
				return err
			}
		}
	}
}

func parseHeader(cells []string, options *Options) ([]string, error) {
	names, isUsed := make([]string, len(cells)), map[string]bool{}
	for index, cell := range cells {
		name := strings.TrimSpace(cell)
		if strings.Contains(name, "\r") {
			return nil, newInputError("the lines end with CR alone; save the file with LF or CRLF")
		}
		if name != "" && isUsed[name] {
			return nil, newInputError("the header has column %.80q twice; the first row must name the columns", name)
		}
		names[index], isUsed[name] = name, true
	}
	if index := strings.IndexAny(strings.Join(names, ""), ";\t|"); index >= 0 && options.Delimiter == 0 {
		return nil, newInputError("the header contains %q; pass --delimiter with the character between the columns", strings.Join(names, "")[index])
	}
	for _, name := range options.NumberColumns {
		if !isUsed[name] {
			return nil, newInputError("--number-column %.80q is not in the header %.200q", name, names)
		}
	}
	return names, nil
}

func encodeRow(header, cells, numberColumns []string) ([]byte, error) {
	if len(cells) != len(header) {
		return nil, newInputError("the row has %d columns, but the header %.200q has %d; the first row must name the columns", len(cells), header, len(header))
	}
	text := []byte{'{'}
	for index, name := range header {
		cell, number := cells[index], jsontext.Value(strings.TrimSpace(cells[index]))
		if name == "" && len(number) > 0 {
			return nil, newInputError("column %d has the value %.80q, but no name in the first row", index+1, cell)
		}
		if name == "" {
			continue
		}
		if len(text) > 1 {
			text = append(text, ',')
		}
		// Quoting fails only for invalid UTF-8.
		text, _ = jsontext.AppendQuote(text, name)
		text = append(text, ':')
		switch {
		case !slices.Contains(numberColumns, name):
			text, _ = jsontext.AppendQuote(text, cell)
		case len(number) == 0:
			text = append(text, "null"...)
		case number.Kind() == '0' && number.IsValid():
			text = append(text, number...)
		default:
			return nil, newInputError("column %.80q has %.80q, which is not a number such as -1234.5", name, cell)
		}
	}
	return append(text, '}'), nil
}
