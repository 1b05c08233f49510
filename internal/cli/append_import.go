package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/cli/importer"
)

func (f appendFlags) selectFormat() importer.Format {
	switch {
	case f.raw:
		return importer.FormatRaw
	case f.format == "" && strings.EqualFold(filepath.Ext(f.file), ".csv"):
		return importer.FormatCSV
	}
	return importer.Format(f.format)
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
	delimiter, err := parseDelimiter(f.delimiter)
	if err != nil {
		return err
	}
	clients := &realmClients{command: command, clients: map[string]*client.Client{}, expectedVersion: expectedVersion, expectedHistory: f.expectedHistory}
	defer clients.close()
	progress := newProgressLine(command)
	return withInput(command, f.file, func(input io.Reader) error {
		summary, err := importer.Import(command.Context(), clients, input, importer.Options{
			Stream: stream, Type: f.eventType, Format: f.selectFormat(), Fields: f.fields, Delimiter: delimiter, NumberColumns: f.numberColumns,
			ExpectedVersion: expectedVersion, Overlap: importer.Overlap(f.overlap),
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
