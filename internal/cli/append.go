package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/eventjson"
	"github.com/kolvana/realmlog/internal/importer"
)

type appendFlags struct {
	id, eventType, data, dataFile, metadata string
	expectedVersion, file, overlap          string
	seal, raw                               bool
}

func newAppendCommand() *cobra.Command {
	var options appendFlags
	command := &cobra.Command{
		Use:   "append [STREAM]",
		Short: "Append one event, or import JSON Lines",
		Long: `With --data or --data-file, append one event to STREAM.

Otherwise import JSON Lines from --file or standard input. A line is an object
with "id", "type", "data" and, without STREAM, "stream". An interrupted import
can be run again: stored events are skipped.`,
		Example: `  realmlog append site-01/sensor-17 --type SensorReading --data '{"temperature_c": 21.4}'
  realmlog append --file events.jsonl`,
		Args: allowArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			expectedVersion, err := eventjson.ParseExpectedVersion(options.expectedVersion)
			if err != nil {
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
	flags.StringVar(&options.id, "id", "", "event ID (default: a new UUID)")
	flags.BoolVar(&options.seal, "seal", false, "make this the stream's last event, permanently")
	flags.StringVar(&options.expectedVersion, "expected-version", "any", "last version of STREAM, or no_stream, stream_exists or any")
	flags.StringVarP(&options.file, "file", "f", "-", "JSON Lines `file` to import; - is standard input")
	flags.StringVar(&options.overlap, "overlap", "", "`action` for first lines without IDs that equal an earlier import: skip if the file has grown, or append (default: refuse)")
	flags.BoolVar(&options.raw, "raw", false, "import each line as the data of an event of --type")
	command.MarkFlagsMutuallyExclusive("data", "data-file", "file")
	command.MarkFlagsMutuallyExclusive("data", "data-file", "raw")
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
		f.id = uuid.NewString()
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
		results, err := store.Append(ctx, api.StreamAppend{Stream: stream, ExpectedVersion: expectedVersion, Events: []api.NewEvent{event}})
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
	clients := &realmClients{command: command, clients: map[string]*client.Client{}}
	defer clients.close()
	progress := newProgressLine(command)
	return withInput(command, f.file, func(input io.Reader) error {
		summary, err := importer.Import(command.Context(), clients, input, importer.Options{
			Stream: stream, Type: f.eventType, Raw: f.raw, ExpectedVersion: expectedVersion, Overlap: importer.Overlap(f.overlap),
			OnProgress: func(summary importer.Summary) { progress.update("%v", summary) },
		})
		progress.clear()
		if err != nil {
			return fmt.Errorf("%w (%v)", err, summary)
		}
		return printResult(command, summary, func(output io.Writer) { fmt.Fprintln(output, summary) })
	})
}

// realmClients sends each append through connectClient for its realm.
type realmClients struct {
	command *cobra.Command
	mutex   sync.Mutex
	clients map[string]*client.Client
}

func (r *realmClients) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	realm := ""
	if !isRealmSelected(r.command) {
		realm = extractRealm(appends[0].Stream)
	}
	connection, err := r.connectRealm(realm)
	if err != nil {
		return nil, err
	}
	return connection.Append(ctx, appends...)
}

func (r *realmClients) connectRealm(realm string) (*client.Client, error) {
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
