package importer

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// CSVOptions describe the rows of FormatCSV.
type CSVOptions struct {
	// Delimiter separates the columns; 0 takes it from the first row.
	Delimiter rune
	// NumberColumns become JSON numbers, and all others strings.
	NumberColumns []string
	// Columns names the columns of a file without a header.
	Columns []string
	// SkipRows counts the first lines of the file, apart from a header, that have no data.
	SkipRows int
}

func (o CSVOptions) isZero() bool {
	return o.Delimiter == 0 && len(o.NumberColumns) == 0 && len(o.Columns) == 0 && o.SkipRows == 0
}

type row struct {
	lineNumber int
	cells      []string
}

func (r row) refuse(format string, arguments ...any) error {
	return fmt.Errorf("line %d: %w", r.lineNumber, newInputError(format, arguments...))
}

// rowReader omits the rows without a value, and Options.SkipLines.
type rowReader struct {
	*csv.Reader
	options *Options
}

// readRow returns io.EOF after the last row.
func (r rowReader) readRow() (row, error) {
	for {
		cells, err := r.Read()
		if syntaxError, isSyntaxError := errors.AsType[*csv.ParseError](err); isSyntaxError {
			// An error in a later line would hide the rows between the two.
			isOneLine := syntaxError.StartLine == syntaxError.Line
			if isOneLine && (syntaxError.Line <= r.options.CSV.SkipRows || r.options.SkipLines.contains(syntaxError.Line)) {
				continue
			}
			return row{}, r.explainSyntaxError(syntaxError)
		}
		if err != nil {
			return row{}, err
		}
		next := row{cells: cells}
		next.lineNumber, _ = r.FieldPos(0)
		switch joined := strings.Join(cells, " "); {
		case strings.TrimSpace(joined) == "" || r.options.SkipLines.contains(next.lineNumber):
		case !utf8.ValidString(joined):
			return row{}, fmt.Errorf("line %d: %w", next.lineNumber, errNotUTF8)
		default:
			return next, nil
		}
	}
}

func (r rowReader) explainSyntaxError(syntaxError *csv.ParseError) error {
	start := row{lineNumber: syntaxError.StartLine}
	if errors.Is(syntaxError.Err, csv.ErrQuote) {
		return start.refuse("the file ends inside a quoted cell, or text other than --delimiter %q follows its closing quote in line %d",
			r.Comma, syntaxError.Line)
	}
	return start.refuse("%v; the file must be UTF-8 with LF or CRLF line ends and --delimiter %q", syntaxError.Err, r.Comma)
}

// splitRows converts each row of data to a JSON object.
func splitRows(input *bufio.Reader, options *Options, add func(document) error) error {
	skipByteOrderMark(input)
	rows := rowReader{csv.NewReader(input), options}
	rows.FieldsPerRecord = -1
	if err := rows.selectSyntax(peekFirstRow(input, options)); err != nil {
		return err
	}
	table, err := readHeader(rows)
	if err == nil {
		err = table.visitDataRows(rows, func(next row) error {
			text, err := encodeRow(table.names, next, options.CSV.NumberColumns)
			if err != nil {
				return err
			}
			return add(document{next.lineNumber, text})
		})
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// peekFirstRow returns the first line that is not skipped, without the content of its quoted cells.
func peekFirstRow(input *bufio.Reader, options *Options) string {
	for lineNumber, line := range peekLines(input) {
		if lineNumber > options.CSV.SkipRows && !options.SkipLines.contains(lineNumber) && strings.TrimSpace(line) != "" {
			return quotedText.ReplaceAllString(strings.TrimRight(line, "\r"), `""`)
		}
	}
	return ""
}

// selectSyntax takes the delimiter from the options, or from firstRow if that has only one of the usual ones.
// A space at the start of a cell is data unless firstRow has the form "a, b, c".
func (r rowReader) selectSyntax(firstRow string) error {
	if strings.Contains(firstRow, "\r") {
		return newInputError("the lines end with CR alone; save the file with LF or CRLF")
	}
	delimiters := slices.DeleteFunc([]rune(",;\t|"), func(other rune) bool { return !strings.ContainsRune(firstRow, other) })
	switch {
	case r.options.CSV.Delimiter != 0:
		r.Comma = r.options.CSV.Delimiter
	case len(delimiters) == 1:
		r.Comma = delimiters[0]
	case len(delimiters) > 1:
		return newInputError("the first row contains each of %q; pass --delimiter with the character between the columns", delimiters)
	}
	count := strings.Count(firstRow, string(r.Comma))
	// With a delimiter that is white space, trimming would remove empty cells.
	r.TrimLeadingSpace = !r.options.Verbatim && !unicode.IsSpace(r.Comma) &&
		count > 0 && count == strings.Count(firstRow, string(r.Comma)+" ")
	return nil
}

var quotedText = regexp.MustCompile(`"[^"]*"`)

// rowLabelColumn names a first column without a name, as pandas and R write it.
const rowLabelColumn = "column_1"

func encodeRow(names []string, next row, numberColumns []string) ([]byte, error) {
	text := []byte{'{'}
	for index, name := range names {
		cell := next.cells[index]
		trimmed := strings.TrimSpace(cell)
		if index == 0 && name == "" && trimmed != "" {
			name = rowLabelColumn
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
		if !slices.Contains(numberColumns, name) {
			text, _ = jsontext.AppendQuote(text, cell)
			continue
		}
		number, isNumber := formatNumber(trimmed)
		if !isNumber {
			return nil, next.refuse("column %.80q has %.80q, which is not a number such as -1234.5; "+
				"omit --number-column to store the text, or pass --skip-lines %d", name, cell, next.lineNumber)
		}
		text = append(text, number...)
	}
	return append(text, '}'), nil
}

// decimalNumber captures the minus sign, the integer without leading zeros, the fraction and the exponent.
var decimalNumber = regexp.MustCompile(`^(?:\+|(-))?(?:0*(\d+)\.?|0*(\d*)(\.\d+))([eE][-+]?\d+)?$`)

// formatNumber returns text in the notation of JSON, with all its significant digits. An empty text is null.
func formatNumber(text string) (number string, isNumber bool) {
	if value := jsontext.Value(text); value.Kind() == '0' && value.IsValid() {
		return text, true
	}
	parts := decimalNumber.FindStringSubmatch(text)
	if parts == nil {
		return "null", text == ""
	}
	return parts[1] + cmp.Or(parts[2], parts[3], "0") + parts[4] + parts[5], true
}
