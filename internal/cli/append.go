package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/event/eventjson"
)

type appendFlags struct {
	id, eventType, data, dataFile, metadata string
	expectedVersion, file                   string
	expectedHistory                         api.HistoryID
	seal                                    bool
	onDuplicate                             string
	importFlags
}

func newAppendCommand() *cobra.Command {
	var options appendFlags
	command := &cobra.Command{
		Use:   "append [STREAM]",
		Short: "Append one event, or import JSON Lines, CSV or CloudEvents",
		Long: `With --data or --data-file, append one event to STREAM.

Otherwise import JSON Lines, a JSON array or CSV from --file or standard input.
A JSON line is an object with "id", "type", "data" and, without STREAM, "stream".
A line without an ID gets one from --source and its index. So an interrupted
import, or one of a file that has grown, can be run again: stored events are skipped.`,
		Example: `  realmlog append site-01/sensor-17 --type SensorReading --data '{"temperature_c": 21.4}'
  realmlog append --file events.jsonl
  realmlog append site-01/sensor/ --file readings.csv --type Reading --stream-field sensor --id-field time`,
		Args: allowArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			expectedVersion, err := eventjson.ParseExpectedVersion(options.expectedVersion)
			if err != nil {
				return err
			}
			if options.options.SkipDuplicates, err = api.ParseOnDuplicate(options.onDuplicate); err != nil {
				return err
			}
			if command.Flags().Changed("data") || command.Flags().Changed("data-file") {
				return options.appendEvent(command, getOptionalArgument(arguments), expectedVersion)
			}
			return options.importLines(command, getOptionalArgument(arguments), expectedVersion)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.eventType, "type", "", "event type; in an import, for lines without one")
	flags.StringVar(&options.data, "data", "", "event data as `JSON`")
	flags.StringVar(&options.dataFile, "data-file", "", "`file` whose bytes are the event data; - is standard input")
	flags.StringVar(&options.metadata, "metadata", "", "event metadata as `JSON`")
	flags.StringVar(&options.id, "id", "", "event ID (default: a new UUIDv7)")
	flags.BoolVar(&options.seal, "seal", false, "make this the stream's last event, permanently")
	flags.StringVar(&options.expectedVersion, "expected-version", "any", "last version of STREAM, or no_stream, stream_exists or any")
	flags.TextVar(&options.expectedHistory, "expected-history", options.expectedHistory, "history `ID` in which --expected-version was read; fails if that event is lost")
	flags.StringVar(&options.onDuplicate, "on-duplicate", "refuse", "`action` for an append of which some events are stored: refuse or skip; an import splits a refused append, which is slower")
	flags.StringVarP(&options.file, "file", "f", "-", "`file` to import; - is standard input")
	command.MarkFlagsMutuallyExclusive("data", "data-file", "file")
	options.addImportFlags(command)
	return command
}

// withInput calls use with the file at path, or with standard input for "-".
func withInput(command *cobra.Command, path string, use func(io.Reader) error) error {
	if path == "-" {
		return use(command.InOrStdin())
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return use(file)
}

// readInput returns the content of path, as in withInput, if it has at most maxBytes.
func readInput(command *cobra.Command, path string, maxBytes int) (content []byte, err error) {
	err = withInput(command, path, func(input io.Reader) error {
		if content, err = io.ReadAll(io.LimitReader(input, int64(maxBytes)+1)); len(content) > maxBytes {
			return api.Errorf(api.CodeTooLarge, "file %q has more than %d bytes", path, maxBytes)
		}
		return err
	})
	return content, err
}

func (f appendFlags) buildEvent(command *cobra.Command) (event api.NewEvent, err error) {
	// An empty --id, as from an unset variable, is refused: with a new ID, a retry would store the event again.
	if !command.Flags().Changed("id") {
		f.id = api.NewID()
	}
	event = api.NewEvent{ID: f.id, Type: f.eventType, Data: []byte(f.data), Metadata: []byte(f.metadata), Seal: f.seal}
	if f.dataFile != "" {
		event.Data, err = readInput(command, f.dataFile, api.MaxEventBytes)
	} else if !eventjson.IsJSON(event.Data) {
		err = fmt.Errorf("--data %.80q is not JSON; use --data-file for other bytes", f.data)
	}
	if f.metadata != "" && !eventjson.IsJSON(event.Metadata) {
		err = fmt.Errorf("--metadata %.80q is not JSON", f.metadata)
	}
	return event, err
}

func (f appendFlags) appendEvent(command *cobra.Command, stream string, expectedVersion api.Version) error {
	if stream == "" || f.eventType == "" {
		return newUsageError(command, "--data and --data-file need a STREAM argument and --type")
	}
	event, err := f.buildEvent(command)
	if err != nil {
		return err
	}
	return withClient(command, extractRealm(stream), func(ctx context.Context, store *client.Client) error {
		results, err := store.Append(ctx, api.StreamAppend{
			Stream: stream, ExpectedVersion: expectedVersion, ExpectedHistory: f.expectedHistory,
			SkipDuplicates: f.options.SkipDuplicates, Events: []api.NewEvent{event},
		})
		if err != nil {
			return suggestRetryWithID(err, event.ID)
		}
		return printResult(command, results[0], func(output io.Writer) {
			writeRow(output, "STREAM", "VERSION", "POSITION", "ID", "DUPLICATE")
			writeRow(output, stream, results[0].LastVersion, results[0].Position, event.ID, results[0].Duplicate)
		})
	})
}

func suggestRetryWithID(err error, id string) error {
	if api.CodeOf(err) == api.CodeOutcomeUnknown {
		return fmt.Errorf("%w; repeat the command with --id %q", err, id)
	}
	return err
}
