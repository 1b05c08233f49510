//go:build analytics

package analytics

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventtable"
	"github.com/kolvana/realmlog/test/harness"
)

type row struct {
	Stream, ID, Type, Data, Metadata string
	Version                          api.Version
	Position                         api.Position
	Cursor                           api.Cursor
	DataBase64                       []byte `json:"data_base64"`
	MetadataBase64                   []byte `json:"metadata_base64"`
	History                          api.HistoryID
	Seal                             bool
	Time                             int64
}

func readWithPython(t *testing.T, reader, source string) (rows []row, err error) {
	var stderr bytes.Buffer
	python := exec.CommandContext(t.Context(), findPython(), "read_table.py", reader, source)
	python.Env, python.Stderr = append(os.Environ(), "no_proxy=*"), &stderr
	output, err := python.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, &stderr)
	}
	for line := range bytes.Lines(output) {
		rows = append(rows, row{})
		require.NoError(t, json.Unmarshal(line, &rows[len(rows)-1]))
	}
	return rows, nil
}

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "table")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestPyarrowAndDuckDBReadEveryExportedEvent(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	binary := map[string]bool{"binary": true, "latin-1": true}
	appends := [][]api.NewEvent{nil, nil, nil, {
		{ID: "empty", Type: "Edge"},
		{ID: "text", Type: "Größe", Data: []byte("21 °C\x00\n"), Metadata: []byte(`{"trace":1}`)},
		{ID: "binary", Type: "Edge", Data: []byte("{}"), Binary: true},
		{ID: "latin-1", Type: "Edge", Data: []byte("21 \xb0C"), Metadata: []byte{0xff}},
		{ID: "largest", Type: "Edge", Data: bytes.Repeat([]byte("7"), api.MaxEventBytes), Seal: true},
	}}
	for index := range 3 * api.MaxAppendEvents {
		appends[index%3] = append(appends[index%3], api.NewEvent{ID: fmt.Sprint(index), Type: "Counted", Data: fmt.Appendf(nil, `{"count":%d}`, index)})
	}
	for _, events := range appends {
		_, err := local.NewClient("site-01").Append(t.Context(), api.StreamAppend{Stream: "site-01/inventory/a", ExpectedVersion: api.AnyVersion, Events: events})
		require.NoError(t, err)
	}
	local.WaitForMirror("hq", "site-01")

	for prefix, expectedCount := range map[string]int{"site-*/inventory/": 3*api.MaxAppendEvents + 5, "site-*/absent/": 0} {
		var expected []row
		for event, err := range api.ReplayEvents(t.Context(), local.NewClient("hq"), api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: prefix}}) {
			require.NoError(t, err)
			values := row{
				Stream: event.Stream, ID: event.ID, Type: event.Type, Version: event.Version, Position: event.Position,
				Cursor: event.Cursor, History: event.History, Seal: event.Seal, Time: event.Time.UnixMicro(),
			}
			if binary[event.ID] {
				values.DataBase64, values.MetadataBase64 = event.Data, event.Metadata
			} else {
				values.Data, values.Metadata = string(event.Data), string(event.Metadata)
			}
			expected = append(expected, values)
		}
		require.Len(t, expected, expectedCount)
		exportFile := func(format string) string {
			result := local.RunCommand("hq", "replay", "--stream-prefix", prefix, "--format", format)
			require.Zero(t, result.ExitCode, result.Stderr)
			return writeTemporaryFile(t, result.Stdout)
		}
		url, parquetPath := local.Node("hq-1").URL("/v1/events?stream_prefix="+prefix), exportFile("parquet")
		for reader, source := range map[string]string{"identity": url, "zstd": url, "gzip": url, "arrow": exportFile("arrow"), "parquet": parquetPath, "duckdb": parquetPath} {
			rows, err := readWithPython(t, reader, source)
			require.NoError(t, err, reader)
			require.Equal(t, len(expected), len(rows), reader)
			for index := range rows {
				require.Equal(t, expected[index], rows[index], reader)
			}
		}
	}
}

func TestTableOfAFailedReplayIsRefused(t *testing.T) {
	t.Parallel()
	for reader, newWriter := range map[string]func(io.Writer) eventtable.Writer{"arrow": eventtable.NewArrowWriter, "parquet": eventtable.NewParquetWriter} {
		var output bytes.Buffer
		table, failure := newWriter(&output), errors.New("the node failed")
		require.NoError(t, table.WriteEvents([]api.Event{{Stream: "hq/a"}}))
		require.ErrorIs(t, table.Finish(failure), failure)
		_, err := readWithPython(t, reader, writeTemporaryFile(t, output.String()))
		require.ErrorContains(t, err, "ArrowInvalid", reader)
	}
}
