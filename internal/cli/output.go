package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// isJSONOutput reports whether --json is set.
func isJSONOutput(command *cobra.Command) bool {
	enabled, _ := command.Flags().GetBool("json")
	return enabled
}

// printResult writes value as one line of JSON if --json is set. Otherwise it
// calls writeText with a writer that aligns tab-separated columns.
func printResult(command *cobra.Command, value any, writeText func(output io.Writer)) error {
	if isJSONOutput(command) {
		return printJSON(command, value)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	writeText(table)
	return table.Flush()
}

// printJSON writes value as one line of JSON to standard output.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// writeRow writes one table row. An empty cell becomes "-", and a cell with
// control characters is quoted so that it cannot affect the table or the terminal.
func writeRow(output io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = fmt.Sprint(cell)
		if texts[index] == "" {
			texts[index] = "-"
		} else if strings.ContainsFunc(texts[index], unicode.IsControl) {
			texts[index] = strconv.Quote(texts[index])
		}
	}
	fmt.Fprintln(output, strings.Join(texts, "\t"))
}

const progressInterval = 100 * time.Millisecond

// progressLine rewrites one line on standard error, if that is a terminal. It
// is not safe for concurrent use.
type progressLine struct {
	terminal  io.Writer
	updatedAt time.Time
}

func newProgressLine(command *cobra.Command) *progressLine {
	if !isTerminal(command.ErrOrStderr()) {
		return &progressLine{terminal: io.Discard}
	}
	return &progressLine{terminal: command.ErrOrStderr()}
}

// update replaces the line, at most once per progressInterval.
func (p *progressLine) update(format string, arguments ...any) {
	if time.Since(p.updatedAt) >= progressInterval {
		p.updatedAt = time.Now()
		fmt.Fprintf(p.terminal, "\r\x1b[K"+format, arguments...)
	}
}

// clear erases the line.
func (p *progressLine) clear() { fmt.Fprint(p.terminal, "\r\x1b[K") }

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
