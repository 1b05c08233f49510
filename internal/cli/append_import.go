package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/cli/importer"
)

// importFlags are the flags of append that describe an input with several events.
type importFlags struct {
	// options has the values that need no conversion.
	options                               importer.Options
	format, delimiter, overlap, skipLines string
	raw                                   bool
}

func (f *importFlags) addImportFlags(command *cobra.Command) {
	flags, options := pflag.NewFlagSet("import", pflag.ContinueOnError), &f.options
	flags.StringVar(&options.Source, "source", "", "`name` from which lines without an ID get theirs (default: the name of --file)")
	flags.BoolVar(&options.SkipExpired, "skip-expired", false, "skip lines that repeat events which retention has deleted, instead of failing")
	flags.StringVar(&f.overlap, "overlap", "", "`action` for first lines that equal an import by a version without --source: skip or append")
	flags.BoolVar(&f.raw, "raw", false, "import each line as the data of an event of --type")
	flags.StringVar(&f.format, "format", "", "events (JSON), raw, csv or cloudevents (default: csv for a .csv or .tsv file, else events)")
	flags.StringArrayVar(&options.Fields.ID, "id-field", nil, "`field` or column with the event ID, or a JSON Pointer; repeat it to combine several")
	flags.StringVar(&options.Fields.Type, "type-field", "", "`field` with the event type")
	flags.StringVar(&options.Fields.Stream, "stream-field", "", "`field` whose value follows STREAM in the name of each event's stream")
	flags.StringVar(&f.delimiter, "delimiter", "", "`character` between CSV columns, or tab (default: the one in the first row, or tab for a .tsv file)")
	flags.StringArrayVar(&options.CSV.NumberColumns, "number-column", nil, "CSV `column` to store as a JSON number instead of a string; repeatable")
	flags.StringSliceVar(&options.CSV.Columns, "columns", nil, "`names` of the columns of a CSV file without a header, such as A,B")
	flags.IntVar(&options.CSV.SkipRows, "skip-rows", 0, "`count` of CSV lines with titles or units before the data")
	flags.StringVar(&f.skipLines, "skip-lines", "", "`numbers` of lines to omit, such as 2,57-59")
	flags.BoolVar(&options.Verbatim, "verbatim", false, "store each JSON line, or each CSV row after the first, exactly as it is")
	command.Flags().AddFlagSet(flags)
	command.MarkFlagsMutuallyExclusive("raw", "format")
	flags.VisitAll(func(flag *pflag.Flag) { command.MarkFlagsMutuallyExclusive("data", "data-file", flag.Name) })
}

func (f appendFlags) buildImportOptions(stream string, expectedVersion api.Version) (options importer.Options, err error) {
	options = f.options
	options.Stream = stream
	options.Type = f.eventType
	options.ExpectedVersion = expectedVersion
	options.Overlap = importer.Overlap(f.overlap)
	options.Format = importer.Format(f.format)
	extension := strings.ToLower(filepath.Ext(f.file))
	switch {
	case f.raw:
		options.Format = importer.FormatRaw
	case f.format == "" && (extension == ".csv" || extension == ".tsv"):
		options.Format = importer.FormatCSV
	}
	if options.Format == importer.FormatCSV && extension == ".tsv" {
		f.delimiter = cmp.Or(f.delimiter, "tab")
	}
	// The name of a pipe, such as /dev/fd/63, does not identify its content.
	if options.Source == "" && f.file != "-" && f.file != "/dev/stdin" && isRegularPath(f.file) {
		options.Source = filepath.Base(f.file)
		options.IsSourceFileName = true
	}
	if options.CSV.Delimiter, err = parseDelimiter(f.delimiter); err != nil {
		return options, err
	}
	options.SkipLines, err = importer.ParseLineRanges(f.skipLines)
	return options, err
}

func isRegularPath(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

// describeAssignedIDs says how lines without IDs were identified, unless the user has chosen that or it had no effect.
func describeAssignedIDs(options importer.Options, summary importer.Summary) string {
	switch {
	case summary.HasSourceIDs && options.Source == "":
		return "lines without an ID got new ones, so another run would store them again; pass --source NAME to make an import repeatable"
	case summary.HasDigestIDs && options.Overlap != importer.OverlapSkip:
		return "an earlier version has imported a file with these lines; if they are new events, pass --overlap append and --source NAME"
	case summary.HasSourceIDs && options.IsSourceFileName && summary.DuplicateCount > 0:
		return fmt.Sprintf("the stored lines are from an earlier import of %q; "+
			"if that was another file with the same name and lines, pass a new name as --source", options.Source)
	}
	return ""
}

// parseDelimiter returns 0 for an empty text.
func parseDelimiter(text string) (rune, error) {
	switch characters := []rune(text); {
	case text == "":
		return 0, nil
	case text == "tab" || text == `\t`:
		return '\t', nil
	case len(characters) == 1:
		return characters[0], nil
	}
	return 0, fmt.Errorf("--delimiter %.20q must be one character, or tab", text)
}

func (f appendFlags) importLines(command *cobra.Command, stream string, expectedVersion api.Version) error {
	if f.id != "" || f.metadata != "" || f.seal {
		return errors.New("--id, --metadata and --seal describe one event and need --data or --data-file")
	}
	// A terminal and /dev/null are character devices.
	if !command.Flags().Changed("file") && isCharacterDevice(command.InOrStdin()) {
		return errors.New("nothing to append: pass --data, --data-file or --file, or pipe JSON Lines to standard input")
	}
	if stream != "" && extractRealm(stream) == "" {
		return newUsageError(command, "stream %q must have the form REALM/NAME; pass a file as --file", stream)
	}
	// An empty --source, as from an unset variable, would name the lines differently than the user intends.
	if command.Flags().Changed("source") && f.options.Source == "" {
		return errors.New("--source must not be empty")
	}
	options, err := f.buildImportOptions(stream, expectedVersion)
	if err != nil {
		return err
	}
	clients := &realmClients{command: command, clients: map[string]*client.Client{}, expectedVersion: expectedVersion, expectedHistory: f.expectedHistory}
	defer clients.close()
	progress := newProgressLine(command)
	options.OnProgress = func(summary importer.Summary) { progress.update("%v", summary) }
	return withInput(command, f.file, func(input io.Reader) error {
		summary, err := importer.Import(command.Context(), clients, input, options)
		progress.clear()
		if note := describeAssignedIDs(options, summary); note != "" && (err == nil || options.Source == "") {
			fmt.Fprintln(command.ErrOrStderr(), "Note:", note)
		}
		if err != nil {
			return fmt.Errorf("%w (%v)", err, summary)
		}
		return printResult(command, summary, func(output io.Writer) { fmt.Fprintln(output, summary) })
	})
}

// realmClients sends each request through connectClient for its realm.
type realmClients struct {
	command *cobra.Command
	// expectedHistory applies to the append that expects expectedVersion.
	expectedVersion api.Version
	expectedHistory api.HistoryID

	mutex   sync.Mutex
	clients map[string]*client.Client
}

func (r *realmClients) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	connection, err := r.connectRealm(extractRealm(appends[0].Stream))
	if err != nil {
		return nil, err
	}
	if appends[0].ExpectedVersion == r.expectedVersion {
		appends[0].ExpectedHistory = r.expectedHistory
	}
	return connection.Append(ctx, appends...)
}

func (r *realmClients) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	connection, err := r.connectRealm(extractRealm(request.Stream))
	if err != nil {
		return api.StreamPage{}, err
	}
	return connection.ReadStream(ctx, request)
}

func (r *realmClients) connectRealm(realm string) (*client.Client, error) {
	if isRealmSelected(r.command) {
		realm = ""
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.clients[realm] == nil {
		connection, err := connectClient(r.command, realm)
		if err != nil {
			return nil, err
		}
		r.clients[realm] = connection
	}
	return r.clients[realm], nil
}

func (r *realmClients) close() {
	for _, connection := range r.clients {
		_ = connection.Close()
	}
}
