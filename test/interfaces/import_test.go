package interfaces

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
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
	options := importer.Options{ExpectedVersion: api.AnyVersion}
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
	partial, err := importer.Import(ctx, store, strings.NewReader(withoutIDs), importer.Options{ExpectedVersion: api.AnyVersion, OnProgress: func(importer.Summary) { cancel() }})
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

func TestGrownFileWithoutIDsIsNeitherDuplicatedNorSkippedSilently(t *testing.T) {
	t.Parallel()
	local, node := startSingleNode(t)
	path := filepath.Join(t.TempDir(), "events.jsonl")
	for _, step := range []struct {
		lineCount         int
		overlap, expected string
	}{
		{2, "", "3 events appended, 0 already stored"},
		{6000, "", "lines 1 to 3 equal a file that was imported earlier"},
		{6000, "yes", `"yes" must be skip or append`},
		{6000, "skip", "5998 events appended, 3 already stored"},
		{6000, "", "^0 events appended, 6001 already stored"},
		{6003, "", "lines 1 to 6001 equal"},
		{6003, "skip", "^3 events appended, 6001 already stored"},
		{9, "append", "^9 events appended, 1 already stored"},
		{9, "", "^0 events appended, 10 already stored"},
		{12, "skip", "^3 events appended, 10 already stored"},
	} {
		require.NoError(t, os.WriteFile(path, []byte(formatLines("hq/own-id-", 1, true)+formatLines("hq/a", step.lineCount, false)), 0o600))
		result := local.RunCommand("hq", "append", "--file", path, "--overlap", step.overlap)
		require.Regexp(t, step.expected, result.Stdout+result.Stderr, "%+v", step)
	}
	require.EqualValues(t, (6003+12)/3-1, node.get(t, "/v1/streams/hq/a1").LastVersion)
}

func TestLinesAddedDuringAnImportBelongToTheNextOne(t *testing.T) {
	t.Parallel()
	local, _ := startSingleNode(t)
	input := &growingInput{strings.NewReader(formatLines("hq/a", 3, false)), formatLines("hq/a", 5, false)}
	for _, expectedCount := range []int{3, 2} {
		summary, err := importer.Import(t.Context(), local.NewClient("hq"), input, importer.Options{ExpectedVersion: api.AnyVersion, Overlap: importer.OverlapSkip})
		require.NoError(t, err)
		require.Equal(t, expectedCount, summary.AppendedCount)
		input.Reset(input.grownText)
	}
}

// growingInput has grownText once it has been rewound.
type growingInput struct {
	*strings.Reader
	grownText string
}

func (g *growingInput) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekStart {
		g.Reset(g.grownText)
	}
	return g.Reader.Seek(offset, whence)
}
