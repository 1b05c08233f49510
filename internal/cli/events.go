package cli

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/event/eventjson"
	"github.com/kolvana/realmlog/internal/event/eventtable"
)

// eventPrinter has the flags and the output that read and replay share.
type eventPrinter struct {
	command     *cobra.Command
	limit       uint64
	minPosition uint64
	follow      bool
	backward    bool
	stale       bool
	history     api.HistoryID

	// table is nil for text and JSON.
	table        eventtable.Writer
	printedCount uint64
	progress     *progressLine
	mirror       *api.MirrorStatus
}

func (p *eventPrinter) addFlags(command *cobra.Command) {
	p.command = command
	flags := command.Flags()
	flags.Uint64Var(&p.limit, "limit", 0, "stop after this many events (default: all)")
	flags.Uint64Var(&p.minPosition, "min-position", 0, "wait until the realm is readable up to this position")
	flags.BoolVarP(&p.follow, "follow", "f", false, "continue with live events until interrupted")
	flags.BoolVar(&p.backward, "backward", false, "newest first")
	flags.TextVar(&p.history, "history", p.history, "history `ID` in which the start was read, or \"current\"; fails if its event is lost")
	addConsistencyFlag(command, &p.stale)
	command.MarkFlagsMutuallyExclusive("follow", "backward")
}

func addConsistencyFlag(command *cobra.Command, stale *bool) {
	command.Flags().Func("consistency", "`mode` of the read: linearizable (default), or stale, which works without a majority", func(text string) error {
		if *stale = text == "stale"; !*stale && text != "linearizable" {
			return errors.New("must be linearizable or stale")
		}
		return nil
	})
}

// selectPageLimit returns the Limit of the read request.
func (p *eventPrinter) selectPageLimit() int { return int(min(p.limit, api.DefaultPageEvents)) }

// printPage prints the events that are within the limit and returns them.
func (p *eventPrinter) printPage(events []api.Event, mirror *api.MirrorStatus) ([]api.Event, error) {
	if p.limit > 0 {
		events = events[:min(uint64(len(events)), p.limit-p.printedCount)]
	}
	p.printedCount, p.mirror = p.printedCount+uint64(len(events)), mirror
	if p.progress == nil && (p.table != nil || isRegularFile(p.command.OutOrStdout())) {
		p.progress = newProgressLine(p.command)
	}
	if p.progress != nil {
		p.progress.update("%d events", p.printedCount)
	}
	if p.table != nil {
		return events, p.table.WriteEvents(events)
	}
	encode := appendEventText
	if isJSONOutput(p.command) {
		encode = func(buffer []byte, event *api.Event) []byte {
			return append(eventjson.AppendEventLine(buffer, event), '\n')
		}
	}
	return events, event.StartEncoding(events, encode, false).WriteAndRelease(p.command.OutOrStdout())
}

func (p *eventPrinter) hasReachedLimit() bool { return p.limit > 0 && p.printedCount == p.limit }

// finish says how current a mirror was, and returns the command's error.
// An interrupt is the normal end of --follow.
func (p *eventPrinter) finish(err error) error {
	if p.progress != nil {
		p.progress.clear()
	}
	if p.mirror != nil {
		fmt.Fprintf(p.command.ErrOrStderr(), "mirror of %s: position %d of %d, last contact %s\n",
			p.mirror.Realm, p.mirror.Position, p.mirror.SourcePosition, formatLastContact(p.mirror.LastContact))
	}
	if p.follow && p.command.Context().Err() != nil {
		err = nil
	}
	if p.table != nil {
		return p.table.Finish(err)
	}
	return err
}

// appendEventText appends a line with the cursor, if any, time, STREAM@VERSION, type, ID and data.
func appendEventText(buffer []byte, event *api.Event) []byte {
	if event.Cursor != 0 {
		buffer = append(strconv.AppendUint(buffer, uint64(event.Cursor), 10), "  "...)
	}
	buffer = append(append(event.Time.AppendFormat(buffer, time.RFC3339), "  "...), event.Stream...)
	buffer = strconv.AppendInt(append(buffer, '@'), int64(event.Version), 10)
	buffer = append(append(append(append(buffer, "  "...), event.Type...), "  "...), event.ID...)
	switch buffer = append(buffer, "  "...); {
	case event.Binary || !utf8.Valid(event.Data):
		buffer = fmt.Appendf(buffer, "(%d bytes)", len(event.Data))
	case containsControl(event.Data):
		buffer = strconv.AppendQuote(buffer, string(event.Data))
	default:
		buffer = append(buffer, event.Data...)
	}
	return append(buffer, '\n')
}

func containsControl(text []byte) bool {
	for index, character := range text {
		if character < ' ' || character > '~' {
			return bytes.ContainsFunc(text[index:], unicode.IsControl)
		}
	}
	return false
}
