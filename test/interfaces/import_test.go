package interfaces

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/cli/importer"
)

// formatLines returns lineCount lines, whose data is their index, over three streams with prefix.
func formatLines(prefix string, lineCount int, hasIDs bool) string {
	var text strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&text, `{"stream":"%s%d","type":"T","data":%d`, prefix, index%3, index)
		if hasIDs {
			fmt.Fprintf(&text, `,"id":"%d"`, index)
		}
		text.WriteString("}\n")
	}
	return text.String()
}

func TestInterruptedImportIsCompletedWithoutDuplicates(t *testing.T) {
	t.Parallel()
	local, _ := startSingleNode(t)
	store := local.NewClient("hq")
	options := importer.Options{ExpectedVersion: api.AnyVersion, Source: "first"}
	requireImport := func(input io.Reader, appendedCount, duplicateCount int) {
		t.Helper()
		summary, err := importer.Import(t.Context(), store, input, options)
		require.NoError(t, err)
		require.Equal(t, []int{appendedCount, duplicateCount}, []int{summary.AppendedCount, summary.DuplicateCount})
	}
	// The first import ends in the middle of a batch of the second.
	requireImport(io.MultiReader(strings.NewReader(formatLines("hq/piped-", 1234, true))), 1234, 0)
	requireImport(io.MultiReader(strings.NewReader(formatLines("hq/piped-", 3000, true))), 1766, 1234)

	withoutIDs := formatLines("hq/file-", 3000, false)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	partial, err := importer.Import(ctx, store, strings.NewReader(withoutIDs), importer.Options{
		ExpectedVersion: api.AnyVersion, Source: "first", OnProgress: func(importer.Summary) { cancel() },
	})
	require.ErrorIs(t, err, context.Canceled)
	requireImport(strings.NewReader("\uFEFF"+strings.ReplaceAll(withoutIDs, "\n", "\r\n\r\n")), 3000-partial.AppendedCount, partial.AppendedCount)

	for _, stream := range []string{"hq/piped-1", "hq/file-1"} {
		page, err := store.ReadStream(t.Context(), api.ReadStreamRequest{Stream: stream, Limit: 2000})
		require.NoError(t, err)
		require.Len(t, page.Events, 1000)
		for index, event := range page.Events {
			require.Equal(t, fmt.Sprint(3*index+1), string(event.Data))
		}
	}
	// Another file without IDs has other events, although it starts alike.
	options.Source = "second"
	requireImport(strings.NewReader(formatLines("hq/file-", 2, false)), 2, 0)
}

func TestImportAppendsFromAPipeBeforeItEnds(t *testing.T) {
	t.Parallel()
	local, _ := startSingleNode(t)
	reader, writer := io.Pipe()
	go func() { _, _ = io.WriteString(writer, formatLines("hq/a", 2, true)+"\n") }()
	summary, err := importer.Import(t.Context(), local.NewClient("hq"), reader, importer.Options{
		ExpectedVersion: api.AnyVersion,
		OnProgress:      func(importer.Summary) { _ = writer.Close() },
	})
	require.NoError(t, err)
	require.Equal(t, 2, summary.AppendedCount)
}

func TestCommandNamesLinesByTheirFile(t *testing.T) {
	t.Parallel()
	local, node := startSingleNode(t)
	directory := t.TempDir()
	for _, step := range []struct {
		name, text, flag, expected string
	}{
		{"a.log", "1\n2\n", "--raw", "^2 events appended, 0 already stored\n$"},
		{"a.log", "1\n2\n3\n", "--raw", `^1 events appended, 2 already stored\n.*earlier import of "a.log".*--source`},
		{"a.log.1", "1\n2\n3\n4\n", "--raw", `pass --source "a.log" if this is that file.*\(0 events appended`},
		{"a.log.1", "1\n2\n3\n4\n", "--source=a.log", "^1 events appended, 3 already stored\n$"},
		{"a.log", "1\n5\n", "--raw", `line 2: event_id_conflict.*rotation.*--source.*\(0 events appended`},
		{"a.log", "1\n5\n", "--source=second", "^2 events appended"},
		{"b.log", "1\n5\n", "--raw", "^2 events appended"},
		{"b.log", "1\n5\n", "--source=", "--source must not be empty"},
	} {
		path := filepath.Join(directory, step.name)
		require.NoError(t, os.WriteFile(path, []byte(step.text), 0o600))
		arguments := slices.Compact([]string{"append", "hq/log", "--type", "T", "--file", path, "--raw", step.flag})
		result := local.RunCommand("hq", arguments...)
		require.Regexp(t, step.expected, result.Stdout+result.Stderr, "%+v", step)
	}
	require.EqualValues(t, 7, node.get(t, "/v1/streams/hq/log").LastVersion)
}

func TestCommandSaysThatLinesOfAPipeGetNewIDs(t *testing.T) {
	t.Parallel()
	local, node := startSingleNode(t)
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	for range 2 {
		go func() { _ = os.WriteFile(path, []byte("1\n"), 0o600) }()
		result := local.RunCommand("hq", "append", "hq/log", "--type", "T", "--raw", "--file", path)
		require.Zero(t, result.ExitCode)
		require.Regexp(t, "got new ones.*--source", result.Stderr)
	}
	require.EqualValues(t, 1, node.get(t, "/v1/streams/hq/log").LastVersion)
}
