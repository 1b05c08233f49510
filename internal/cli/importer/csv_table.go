package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// table tells the rows of data in a CSV file from titles, headers, units and totals.
//
// It omits a row only if the user names it or it repeats the header. A row that merely
// looks wrong is refused, with the flag that omits it and the one that stores it.
type table struct {
	options *Options
	// header has the line number 0 if names are CSVOptions.Columns.
	header row
	names  []string
	// preamble has the header and the rows that were skipped around it. A logger repeats them at each start.
	preamble []row
	// rowCount counts the rows of data, and timeCount those that start with a date or time.
	rowCount, timeCount int
	// textRows has the rows of data so far, while none has a number and they could be units.
	textRows []row
}

// maxUnitRows bounds the rows between a header and the data. Data loggers write up to two.
const maxUnitRows = 2

var (
	numberOrTime = regexp.MustCompile(`^[-+]?\.?\d[-+\d\s.,:/TZeE]*([AP]M)?$`)
	dateOrTime   = regexp.MustCompile(`^\d+([-/.]\d+[-/.]|:)\d`)
	missingValue = regexp.MustCompile(`(?i)^(|\?|n/?a|#n/a|nan|null|none)$`)
	totalLabels  = []string{"total", "totals", "subtotal", "grand total", "sum", "average"}
)

func isValue(cell string) bool { return numberOrTime.MatchString(strings.TrimSpace(cell)) }

func trimCell(cell string) string { return strings.TrimSpace(strings.TrimPrefix(cell, "\uFEFF")) }

func (r row) countFilledCells() (count int) {
	for _, cell := range r.cells {
		if trimCell(cell) != "" {
			count++
		}
	}
	return count
}

func (r row) hasCellsOf(other row) bool {
	return slices.EqualFunc(r.cells, other.cells, func(first, second string) bool { return trimCell(first) == trimCell(second) })
}

// hasUnitSymbol reports whether a cell starts as "°C", "%", "[m]" or "-" do.
func (r row) hasUnitSymbol() bool {
	return slices.ContainsFunc(r.cells, func(cell string) bool { return strings.IndexAny(trimCell(cell), "°%[(-") == 0 })
}

// readHeader reads the rows up to the header, and those that CSVOptions.SkipRows counts after it.
func readHeader(rows rowReader) (*table, error) {
	t := &table{options: rows.options, header: row{cells: rows.options.CSV.Columns}}
	for len(t.header.cells) == 0 {
		next, err := rows.readRow()
		if err != nil {
			return nil, err
		}
		t.preamble = append(t.preamble, next)
		if next.lineNumber > t.options.CSV.SkipRows {
			if t.header, err = selectHeader(t.preamble); err != nil {
				return nil, err
			}
		}
	}
	return t, t.parseNames()
}

// selectHeader returns the last of rows, which follows titles, or an earlier one if the last has units.
func selectHeader(rows []row) (row, error) {
	last := rows[len(rows)-1]
	if slices.ContainsFunc(last.cells, isValue) {
		return last, nil
	}
	candidates := slices.DeleteFunc(slices.Clone(rows), func(other row) bool {
		return len(other.cells) != len(last.cells) || slices.ContainsFunc(other.cells, isValue)
	})
	widest := slices.MaxFunc(candidates, func(first, second row) int { return first.countFilledCells() - second.countFilledCells() })
	candidates = slices.DeleteFunc(candidates, func(other row) bool { return other.countFilledCells() < widest.countFilledCells() })
	if named := slices.DeleteFunc(slices.Clone(candidates), row.hasUnitSymbol); len(named) > 0 {
		candidates = named
	}
	// Rows with values follow a title, but also a header, as the heights of sensors do.
	isAboveValues := slices.ContainsFunc(rows, func(other row) bool {
		return other.lineNumber > candidates[0].lineNumber && slices.ContainsFunc(other.cells, isValue)
	})
	if len(candidates) > 1 || isAboveValues {
		return row{}, last.refuse("this row or line %d can be the header; "+
			"instead of --skip-rows, pass --skip-lines with the numbers of the lines to omit", candidates[0].lineNumber)
	}
	return candidates[0], nil
}

func (t *table) parseNames() error {
	for _, cell := range t.header.cells {
		name := strings.TrimSpace(cell)
		switch {
		case t.header.lineNumber == 0 && name != "" && slices.Contains(t.names, name):
			return newInputError("--columns has %.80q twice", name)
		case t.header.lineNumber == 0:
		case isValue(name) && !t.options.Verbatim:
			return t.header.refuse("the header has the value %.80q; pass --columns A,B with the names if the file has no header, "+
				"--skip-rows N if it starts with titles, or --verbatim if this row is the header", name)
		case name != "" && slices.Contains(t.names, name):
			return t.header.refuse("the header has column %.80q twice; pass --columns with other names and --skip-rows %d",
				name, t.header.lineNumber)
		}
		t.names = append(t.names, name)
	}
	return nil
}

// visitDataRows returns io.EOF after the last row.
func (t *table) visitDataRows(rows rowReader, visit func(row) error) error {
	// A first row without a number waits for the next, so that units from a pipe are not stored.
	var withheld *row
	for {
		next, err := rows.readRow()
		if err == nil && t.isOmitted(next) {
			continue
		}
		if err == nil {
			if err := t.checkRow(next, rows); err != nil {
				return err
			}
		}
		if withheld != nil {
			if err := visit(*withheld); err != nil {
				return err
			}
			withheld = nil
		}
		if err != nil {
			return err
		}
		if t.rowCount == 1 && len(t.textRows) == 1 {
			withheld = &next
		} else if err := visit(next); err != nil {
			return err
		}
	}
}

func (t *table) isOmitted(next row) bool {
	if next.lineNumber <= t.options.CSV.SkipRows {
		if !slices.ContainsFunc(next.cells, isValue) {
			t.preamble = append(t.preamble, next)
		}
		return true
	}
	// Among rows without numbers, a skipped row may have been data.
	hasNumbers := t.rowCount > 0 && len(t.textRows) == 0
	return !t.options.Verbatim && (next.hasCellsOf(t.header) || hasNumbers && slices.ContainsFunc(t.preamble, next.hasCellsOf))
}

func (t *table) checkRow(next row, rows rowReader) error {
	if err := t.checkColumns(next); err != nil {
		return cmp.Or(t.findLaterHeader(next, rows), err)
	}
	err := checkMergedRows(next, rows.Comma)
	if err == nil && !t.options.Verbatim {
		err = t.checkUnits(next)
		if cause := t.findNonDataCause(next); err == nil && cause != "" {
			err = next.refuse("%s; pass --skip-lines %d to omit it, or --verbatim to store every row", cause, next.lineNumber)
		}
	}
	t.rowCount++
	return err
}

// checkMergedRows refuses a row with a quoted cell whose lines would each be a whole row if its quotes were text, such as ditto marks.
// Only files with tabs are commonly written without quoting.
func checkMergedRows(next row, delimiter rune) error {
	for _, cell := range next.cells {
		lineEndCount := strings.Count(cell, "\n")
		if delimiter == '\t' && lineEndCount > 0 && len(next.cells) > 1 && strings.Count(cell, string(delimiter)) == lineEndCount*(len(next.cells)-1) {
			return next.refuse(`a quote starts a cell that ends in line %d, although each of these lines has all columns; `+
				`write a cell that is one quote as """", or save the file with commas`, next.lineNumber+lineEndCount)
		}
	}
	return nil
}

// checkColumns refuses a row whose cells do not match the names.
func (t *table) checkColumns(next row) error {
	if len(next.cells) != len(t.names) {
		return next.refuse("the row has %d columns, but the header %.200q has %d; pass --skip-lines %d to omit it",
			len(next.cells), t.names, len(t.names), next.lineNumber)
	}
	for index, name := range t.names {
		isRowLabel := index == 0 && !slices.Contains(t.names, rowLabelColumn)
		if name == "" && !isRowLabel && strings.TrimSpace(next.cells[index]) != "" {
			return next.refuse("column %d has the value %.80q, but no name in the header; pass --columns with all names, and --skip-rows %d",
				index+1, next.cells[index], t.header.lineNumber)
		}
	}
	for _, name := range t.options.CSV.NumberColumns {
		if !slices.Contains(t.names, name) {
			return t.header.refuse("--number-column %.80q is not in the header %.200q", name, t.names)
		}
	}
	return nil
}

// maxTitleRows bounds the search for the header that a refusal suggests.
const maxTitleRows = 50

// findLaterHeader returns a refusal of the header as a title, if a row from next on has more names. It consumes rows.
func (t *table) findLaterHeader(next row, rows rowReader) error {
	header := t.header
	for count := t.rowCount; count < maxTitleRows && t.header.lineNumber > 0; count++ {
		if next.countFilledCells() > header.countFilledCells() && !slices.ContainsFunc(next.cells, isValue) {
			header = next
		}
		next, _ = rows.readRow() // After an error, the row is empty.
	}
	if header.lineNumber == t.header.lineNumber {
		return nil
	}
	return t.header.refuse("the row %.200q seems to be a title; pass --skip-rows %d if line %d is the header",
		t.names, header.lineNumber-1, header.lineNumber)
}

// checkUnits refuses the first rows if they have text where next, the first row with numbers, has one.
func (t *table) checkUnits(next row) error {
	if len(t.textRows) < t.rowCount || t.rowCount > maxUnitRows {
		return nil
	}
	if !slices.ContainsFunc(next.cells, isValue) {
		t.textRows = append(t.textRows, next)
		return nil
	}
	for _, units := range slices.Backward(t.textRows) {
		for index, cell := range units.cells {
			if !isValue(next.cells[index]) || missingValue.MatchString(trimCell(cell)) {
				continue
			}
			return units.refuse("the row has %.80q above the value %.80q, as a row of units or names does; "+
				"pass %s, or --verbatim to store every row", cell, next.cells[index], t.suggestUnitsFlags(units))
		}
	}
	return nil
}

// suggestUnitsFlags returns the flag that omits the rows between the header and the data, which end with last.
// If last can be the header instead, it also returns the flag for that case.
func (t *table) suggestUnitsFlags(last row) string {
	if t.header.lineNumber == 0 {
		return fmt.Sprintf("--skip-rows %d to omit it", last.lineNumber)
	}
	if header, _ := selectHeader(slices.Concat(t.preamble, t.textRows)); header.lineNumber == t.header.lineNumber {
		return fmt.Sprintf("--skip-rows %d to omit it", t.textRows[len(t.textRows)-1].lineNumber-1)
	}
	return fmt.Sprintf("--skip-lines %s to omit it, --skip-lines %s if it is the header",
		formatLineRange(t.header.lineNumber+1, last.lineNumber), formatLineRange(t.header.lineNumber, last.lineNumber-1))
}

func formatLineRange(first, last int) string {
	if first == last {
		return fmt.Sprint(first)
	}
	return fmt.Sprintf("%d-%d", first, last)
}

// findNonDataCause says why next seems to be a total or another header, or returns "".
func (t *table) findNonDataCause(next row) string {
	first := trimCell(next.cells[0])
	hasOnlyTimes := t.rowCount > 0 && t.timeCount == t.rowCount
	// After the first row, any digit counts as a time, which is much faster.
	if hasOnlyTimes && strings.ContainsFunc(first, unicode.IsDigit) || t.rowCount == 0 && dateOrTime.MatchString(first) {
		t.timeCount++
	}
	label := next.cells[slices.IndexFunc(next.cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })]
	label = strings.TrimSuffix(trimCell(label), ":")
	switch {
	case slices.ContainsFunc(totalLabels, func(total string) bool { return strings.EqualFold(label, total) }):
		return "the row seems to be a total"
	case hasOnlyTimes && t.timeCount == t.rowCount:
		return "the row does not start with a date or time, as all earlier ones do"
	case t.hasColumnName(next):
		return "the row repeats a name of the header, so it is another header, or the file has none and needs --columns A,B"
	}
	return ""
}

// hasColumnName reports whether next has no value, and a cell that equals the name of a column.
func (t *table) hasColumnName(next row) bool {
	isName := func(cell string) bool { return cell != "" && slices.Contains(t.names, cell) }
	return slices.ContainsFunc(next.cells, isName) && !slices.ContainsFunc(next.cells, isValue)
}
