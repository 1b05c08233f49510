package cli

import (
	"errors"
	"io"
	"os"

	"golang.org/x/term"

	"github.com/kolvana/realmlog/internal/event/eventtable"
)

var tableFormats = map[string]func(io.Writer) eventtable.Writer{"parquet": eventtable.NewParquetWriter, "arrow": eventtable.NewArrowWriter}

// openTable makes the printer write a table in format, unless that is empty.
func (p *eventPrinter) openTable(format string) error {
	if format == "" {
		return nil
	}
	output := p.command.OutOrStdout()
	file, isFile := output.(*os.File)
	switch {
	case tableFormats[format] == nil:
		return errors.New("--format must be parquet or arrow; use --json for JSON Lines")
	case isJSONOutput(p.command):
		return errors.New("--format and --json exclude each other")
	case isFile && term.IsTerminal(int(file.Fd())):
		return errors.New("--format writes binary data; redirect standard output to a file or a pipe")
	}
	newWriter := tableFormats[format]
	if p.follow && format == "arrow" {
		newWriter = eventtable.NewLiveArrowWriter
	}
	p.table = newWriter(output)
	return nil
}
