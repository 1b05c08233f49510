package importer

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
)

const logStream = "hq/log"

var logOptions = Options{Stream: logStream, Type: "T", Format: FormatRaw, ExpectedVersion: api.AnyVersion, Source: "log", Overlap: OverlapSkip}

// logFixture is a file whose lines are numbers, and the store into which it is imported.
type logFixture struct {
	t     *testing.T
	store *buildtest.Store
	path  string
}

func newLogFixture(t *testing.T) *logFixture {
	return &logFixture{t, buildtest.NewStore(t, "hq", time.Now), filepath.Join(t.TempDir(), "log")}
}

func formatNumbers(first, count int) string {
	var text strings.Builder
	for number := first; number < first+count; number++ {
		fmt.Fprintln(&text, number)
	}
	return text.String()
}

func (f *logFixture) writeFile(text string) {
	require.NoError(f.t, os.WriteFile(f.path, []byte(text), 0o600))
}

func (f *logFixture) importFile() (Summary, error) {
	file, err := os.Open(f.path)
	require.NoError(f.t, err)
	defer file.Close()
	return Import(f.t.Context(), f.store, file, logOptions)
}

func (f *logFixture) requireImport() Summary {
	summary, err := f.importFile()
	require.NoError(f.t, err)
	return summary
}

// readStream returns the data of the events of type T, one per line.
func (f *logFixture) readStream() string {
	var text strings.Builder
	for event, err := range api.ReadStreamEvents(f.t.Context(), f.store, api.ReadStreamRequest{Stream: logStream}) {
		if err == nil && event.Type == "T" {
			fmt.Fprintf(&text, "%s\n", event.Data)
		}
	}
	return text.String()
}

// rewrittenInput has other content after its first pass.
type rewrittenInput struct {
	io.ReadSeeker
	io.ReaderAt
}

func TestFileThatIsRewrittenDuringItsImportStoresNoLineUnderAnotherID(t *testing.T) {
	original := formatNumbers(1000, 100)
	for _, rewritten := range []string{"", original[:50], formatNumbers(2000, 10), formatNumbers(2000, 100), formatNumbers(2000, 300)} {
		f := newLogFixture(t)
		_, err := Import(t.Context(), f.store, rewrittenInput{strings.NewReader(original), strings.NewReader(rewritten)}, logOptions)
		require.ErrorContains(t, err, "the file was truncated or rewritten")
		require.Empty(t, f.readStream())
		f.writeFile(original)
		f.requireImport()
		require.Equal(t, original, f.readStream())
	}
}

// contendedStore appends another writer's event to logStream before each append.
type contendedStore struct{ *buildtest.Store }

func (s contendedStore) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	other := api.StreamAppend{Stream: logStream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: api.NewID(), Type: "Other"}}}
	if _, err := s.Store.Append(ctx, other); err != nil {
		return nil, err
	}
	return s.Store.Append(ctx, appends...)
}

func TestOtherWritersOfItsStreamDoNotStopAnImport(t *testing.T) {
	f := newLogFixture(t)
	text := `{"id":"own","data":0}` + "\n" + `{"data":1}`
	summary, err := Import(t.Context(), contendedStore{f.store}, strings.NewReader(text), Options{Stream: logStream, Type: "T", ExpectedVersion: api.AnyVersion})
	require.NoError(t, err)
	require.Equal(t, Summary{AppendedCount: 2, TotalCount: 2, HasSourceIDs: true}, summary)
	require.Equal(t, "0\n1\n", f.readStream())
}

func TestFileWithoutIDsAndWithARefusedLineAppendsNothing(t *testing.T) {
	for expected, lastLines := range map[string]string{
		`line 1501: .*"site-1`:       `{"stream":"site-1/log"}`,
		`line 1501: .*\$realm`:       `{"stream":"hq/$realm"}`,
		`line 1501: stream_sealed`:   `{"stream":"hq/sealed"}`,
		`line 1502: .*line 1501 sea`: `{"stream":"hq/a","seal":true}` + "\n" + `{"stream":"hq/a"}`,
	} {
		f, options := newLogFixture(t), Options{Type: "T", ExpectedVersion: api.AnyVersion, Source: "seal"}
		for range 2 {
			_, err := Import(t.Context(), f.store, strings.NewReader(`{"stream":"hq/sealed","seal":true}`), options)
			require.NoError(t, err)
		}
		options.Source = "log"
		_, err := Import(t.Context(), f.store, strings.NewReader(strings.Repeat(`{"stream":"hq/log","data":1}`+"\n", 1500)+lastLines), options)
		require.Regexp(t, expected, err)
		require.Zero(t, len(f.readStream()))
	}
}

func TestStoredLineDoesNotExcuseAWrongExpectedVersion(t *testing.T) {
	f := newLogFixture(t)
	importIDs := func(expectedVersion api.Version, ids ...int) error {
		var text strings.Builder
		for _, id := range ids {
			fmt.Fprintf(&text, `{"id":"%d","data":%[1]d}`+"\n", id)
		}
		_, err := Import(t.Context(), f.store, strings.NewReader(text.String()), Options{Stream: logStream, Type: "T", ExpectedVersion: expectedVersion})
		return err
	}
	require.NoError(t, importIDs(api.NoStream, 0))
	require.NoError(t, importIDs(0, 1, 2))
	require.Equal(t, api.CodeWrongExpectedVersion, api.CodeOf(importIDs(0, 2, 9)))
	require.Equal(t, api.CodeWrongExpectedVersion, api.CodeOf(importIDs(99)))
	require.NoError(t, importIDs(2))
	require.NoError(t, importIDs(0, 1, 2, 3))
	require.Equal(t, formatNumbers(0, 4), f.readStream())
}

func TestUnpairedSurrogateInDataIsImported(t *testing.T) {
	const data = `{"note":"\ud83c"}`
	events, err := importText(t, `{"key":"1","value":`+data+`}`, Options{Format: FormatRaw, Stream: "hq/a", Type: "T", ExpectedVersion: api.AnyVersion, Fields: Fields{ID: []string{"key"}}})
	require.NoError(t, err)
	require.Contains(t, events[0], data)
	events, err = importText(t, `{"specversion":"1.0","source":"/a","id":"1","type":"T","data":`+data+`}`, cloudOptions)
	require.NoError(t, err)
	require.Contains(t, events[0], data)
	_, err = importText(t, `{"specversion":"1.0","source":"/a","id":"\ud83c","type":"T"}`, cloudOptions)
	require.ErrorContains(t, err, "surrogate")
}

func TestPipeAppendsTheRowsBeforeAMalformedOne(t *testing.T) {
	for text, options := range map[string]Options{csvText + "9,10:00\n": csvOptions, cloudEventText + "\n" + cloudEventText[:9] + "]": cloudOptions} {
		summary, err := Import(t.Context(), make(recordingStore, 10), io.MultiReader(strings.NewReader(text)), options)
		require.Equal(t, api.CodeInvalidArgument, api.CodeOf(err))
		require.Equal(t, map[Format]int{FormatCSV: 2, FormatCloudEvents: 1}[options.Format], summary.AppendedCount)
	}
}

func TestUnfinishedLastLineOfAGrowingFileIsNotStored(t *testing.T) {
	for format, text := range map[Format]string{FormatRaw: "10\n21", FormatCSV: "zone,level\n1,10\n2,21"} {
		f, options := newLogFixture(t), logOptions
		options.Format = format
		_, err := Import(t.Context(), f.store, strings.NewReader(text), options)
		require.ErrorContains(t, err, "no line end")
		require.Equal(t, 1, strings.Count(f.readStream(), "\n"))
		require.NotContains(t, f.readStream(), "21")
		summary, err := Import(t.Context(), f.store, strings.NewReader(text+".5\r\n"), options)
		require.NoError(t, err)
		require.Equal(t, Summary{AppendedCount: 1, DuplicateCount: 1, TotalCount: 2, HasSourceIDs: true}, summary)
		require.Contains(t, f.readStream(), "21.5")
	}
	// The last byte of any other JSON value shows that it is complete.
	_, err := Import(t.Context(), newLogFixture(t).store, strings.NewReader(`{"level":21}`), logOptions)
	require.NoError(t, err)
}

func TestWithheldRowForASealedStreamRefusesNoOtherRow(t *testing.T) {
	f := newLogFixture(t)
	_, err := Import(t.Context(), f.store, strings.NewReader(`{"stream":"hq/sensor/1","seal":true}`), Options{Type: "T", ExpectedVersion: api.AnyVersion})
	require.NoError(t, err)
	options := Options{Stream: "hq/sensor/", Type: "T", Format: FormatCSV, Fields: Fields{Stream: "sensor"}, ExpectedVersion: api.AnyVersion, Overlap: OverlapSkip}
	summary, err := Import(t.Context(), f.store, strings.NewReader("level,sensor\n5,17\n6,1"), options)
	require.ErrorContains(t, err, "no line end")
	require.Equal(t, 1, summary.AppendedCount)
}

func TestLastLineWithoutALineEndIsStoredOnceItsWriterHasClosedTheFile(t *testing.T) {
	f, options := newLogFixture(t), logOptions
	options.Overlap, options.Fields.ID, options.Format = "", []string{"zone"}, FormatCSV
	importFile := func() error {
		file, err := os.Open(f.path)
		require.NoError(t, err)
		defer file.Close()
		_, err = Import(t.Context(), f.store, file, options)
		return err
	}
	writer, err := os.Create(f.path)
	require.NoError(t, err)
	_, err = writer.WriteString("zone,level\n1,10\n2,21")
	require.NoError(t, err)
	require.ErrorContains(t, importFile(), "no line end")
	_, err = writer.WriteString(".5")
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NoError(t, importFile())
	require.Equal(t, `{"zone":"1","level":"10"}`+"\n"+`{"zone":"2","level":"21.5"}`+"\n", f.readStream())
}

func TestGrownFileWithALineForASealedStreamAppendsNothing(t *testing.T) {
	f := newLogFixture(t)
	importText := func(text string) (Summary, error) {
		return Import(t.Context(), f.store, strings.NewReader(text), Options{Type: "T", ExpectedVersion: api.AnyVersion, Source: "log"})
	}
	const original = `{"stream":"hq/idle"}` + "\n" + `{"stream":"hq/closed"}` + "\n"
	for _, text := range []string{original, `{"stream":"hq/closed","id":"end","seal":true}`, original} {
		_, err := importText(text)
		require.NoError(t, err)
	}
	summary, err := importText(original + strings.Repeat(`{"stream":"hq/log"}`+"\n", 1500) + `{"stream":"hq/closed"}`)
	require.ErrorContains(t, err, "line 1503: stream_sealed")
	require.Zero(t, summary.AppendedCount)
}
