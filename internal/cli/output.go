package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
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
	output := bufio.NewWriter(command.OutOrStdout())
	table := newTable(output)
	writeText(table)
	return cmp.Or(table.Flush(), output.Flush())
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// printJSON writes value as one line of JSON to standard output.
func printJSON(command *cobra.Command, value any) error {
	return newJSONEncoder(command.OutOrStdout()).Encode(value)
}

func newJSONEncoder(output io.Writer) *json.Encoder {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder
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

func isRegularFile(stream any) bool { return hasFileType(stream, 0) }

func isCharacterDevice(stream any) bool { return hasFileType(stream, fs.ModeDevice|fs.ModeCharDevice) }

func hasFileType(stream any, fileType fs.FileMode) bool {
	file, ok := stream.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().Type() == fileType
}

func formatLastContact(lastContact *time.Time) string {
	if lastContact == nil {
		return "never"
	}
	return max(time.Since(*lastContact), 0).Round(time.Second).String() + " ago"
}

// formatTime returns "" for the zero time.
func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(time.RFC3339)
}
