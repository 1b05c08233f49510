package importer

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// hookedFile calls beforeRead before each sequential read.
type hookedFile struct {
	*os.File
	beforeRead func()
}

func (f hookedFile) Read(buffer []byte) (int, error) {
	f.beforeRead()
	return f.File.Read(buffer)
}

func TestRowOfAWriterThatOpensTheFileDuringTheImportIsNotTruncated(t *testing.T) {
	f, options := newLogFixture(t), logOptions
	options.Overlap, options.Format = "", FormatCSV
	require.NoError(t, os.WriteFile(f.path, []byte("zone,level\n1,10\n"), 0o600))
	file, err := os.Open(f.path)
	require.NoError(t, err)
	defer file.Close()
	var writer *os.File
	_, err = Import(t.Context(), f.store, hookedFile{file, func() {
		if writer == nil {
			writer, _ = os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
			_, _ = writer.WriteString("2,2")
		}
	}}, options)
	require.NoError(t, writer.Close())
	require.ErrorContains(t, err, "no line end")
	require.Equal(t, `{"zone":"1","level":"10"}`+"\n", f.readStream())
}

// The kernel grants no lease on a directory, as on a file of another user.
func TestFileMayGrowUnlessTheKernelDeniesIt(t *testing.T) {
	directory, err := os.Open(t.TempDir())
	require.NoError(t, err)
	defer directory.Close()
	require.True(t, mayGrow(directory))
}

func TestFinishedJSONLinesBeforeAnIncompleteOneAreStored(t *testing.T) {
	for _, unfinished := range []string{`{"level":2`, `{"zone":"S` + "\xc3", `tr`} {
		f := newLogFixture(t)
		_, err := Import(t.Context(), f.store, strings.NewReader(`{"level":1}`+"\n"+unfinished), logOptions)
		require.ErrorContains(t, err, "no line end")
		require.Equal(t, `{"level":1}`+"\n", f.readStream())
	}
}

func TestSkipRowsDoesNotGuessAHeaderAcrossRowsWithValues(t *testing.T) {
	for _, example := range []struct {
		preamble, expected string
		skipped            LineRanges
	}{
		{"Name,North\nSerial,10442\nTime,°C\n", `{"Time":"09:00","°C":"21.4"}`, LineRanges{{1, 2}}},
		{"Name,North\nSerial,10442\n,level\n", `{"column_1":"09:00","level":"21.4"}`, LineRanges{{1, 2}}},
		{"time,level\nheight,2\n-,°C\n", `{"time":"09:00","level":"21.4"}`, LineRanges{{2, 3}}},
	} {
		text := example.preamble + "09:00,21.4\n"
		_, err := importData(t, strings.NewReader(text), Options{Format: FormatCSV, CSV: CSVOptions{SkipRows: 2}})
		require.ErrorContains(t, err, "--skip-lines")
		data, err := importData(t, strings.NewReader(text), Options{Format: FormatCSV, SkipLines: example.skipped})
		require.NoError(t, err)
		require.Equal(t, example.expected+"\n", data)
	}
}

func TestQuotesThatWouldMergeRowsAreRefused(t *testing.T) {
	const text = "zone\tcrop\tcount\n1\ttomato\t5\n2\t\"\t6\n3\t\"\t7\n"
	data, err := importData(t, strings.NewReader(text), Options{Format: FormatCSV})
	require.ErrorContains(t, err, "line 3: ")
	require.ErrorContains(t, err, "quote")
	require.Empty(t, data)

	data, err = importData(t, strings.NewReader("zone,note\n1,\"dry\nand hot\"\n"), Options{Format: FormatCSV})
	require.NoError(t, err)
	require.Equal(t, `{"zone":"1","note":"dry\nand hot"}`+"\n", data)
}
