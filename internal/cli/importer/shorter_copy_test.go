package importer

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
)

func (f *logFixture) requireImports(texts ...string) {
	for _, text := range texts {
		f.writeFile(text)
		f.requireImport()
	}
}

func (f *logFixture) requireRefusal(text, expected string) {
	f.t.Helper()
	before := f.readStream()
	f.writeFile(text)
	_, err := f.importFile()
	require.ErrorContains(f.t, err, expected)
	require.Equal(f.t, before, f.readStream())
}

func TestOlderCopyOfAnImportedFileStoresNoLineTwice(t *testing.T) {
	f, rotated := newLogFixture(t), formatNumbers(9000, 300)
	f.requireImports(formatNumbers(0, 100), formatNumbers(0, 200), formatNumbers(0, 2500), rotated)
	for _, lineCount := range []int{1, 50, 101, 150, 2499} {
		f.requireRefusal(formatNumbers(0, lineCount), "older copy")
	}
	f.requireImports(formatNumbers(0, 200), formatNumbers(0, 2600))
	require.Equal(t, formatNumbers(0, 2500)+rotated+formatNumbers(2500, 100), f.readStream())
}

func TestOlderCopyOfAnImportThatExceedsTheSearchIsRefused(t *testing.T) {
	f, line := newLogFixture(t), `"`+strings.Repeat("x", 512<<10)+`"`+"\n"
	f.requireImports("1\n2\n" + strings.Repeat(line, maxSearchBytes/len(line)+20))
	f.writeFile("1\n2\n")
	_, err := f.importFile()
	require.ErrorContains(t, err, "older copy")
}

func TestOlderCopyIsRefusedIfTheLongerImportRunsConcurrently(t *testing.T) {
	f := newLogFixture(t)
	f.runBeforeAppend("T", func() { f.requireImports(formatNumbers(0, 200)) })
	_, err := Import(t.Context(), f.store, strings.NewReader(formatNumbers(0, 150)), logOptions)
	require.ErrorContains(t, err, "older copy")
	require.Equal(t, formatNumbers(0, 200), f.readStream())
}

func TestOlderCopyOfAnInterruptedImportIsRefused(t *testing.T) {
	f := newLogFixture(t)
	f.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
		if buildtest.HasEventType(appends, "T") && string(appends[0].Events[0].Data) != "0" {
			return nil, api.Errorf(api.CodeUnavailable, "the majority is lost")
		}
		return commit()
	})
	f.writeFile(formatNumbers(0, 3000))
	_, err := f.importFile()
	require.Error(t, err)
	f.store.Intercept(nil)
	f.requireRefusal(formatNumbers(0, 2000), "before line 1001")
	f.requireImports(formatNumbers(1000, 1000))
	require.Equal(t, formatNumbers(0, 2000), f.readStream())
}

func TestOtherFileThatStartsLikeAnImportedOneIsStored(t *testing.T) {
	f := newLogFixture(t)
	texts := []string{formatNumbers(0, 1500), "0\n7\n", formatNumbers(0, 1200) + "7\n"}
	f.requireImports(texts...)
	options := logOptions
	options.Overlap = OverlapAppend
	_, err := Import(t.Context(), f.store, strings.NewReader("0\n1\n"), options)
	require.NoError(t, err)
	f.requireImports("0\n1\n5\n")
	require.Equal(t, strings.Join(texts, "")+"0\n1\n5\n", f.readStream())
}

func TestOlderCopyIsComparedInAllItsStreams(t *testing.T) {
	f, options := newLogFixture(t), Options{Type: "T", ExpectedVersion: api.AnyVersion, Overlap: OverlapSkip}
	importLines := func(lines ...string) error {
		_, err := Import(t.Context(), f.store, strings.NewReader(strings.Join(lines, "\n")), options)
		return err
	}
	const first, second = `{"stream":"hq/a","data":1}`, `{"stream":"hq/b","data":2}`
	require.NoError(t, importLines(first, second, first))
	require.ErrorContains(t, importLines(first, second), "older copy")
	require.NoError(t, importLines(first, `{"stream":"hq/c","data":2}`))
	require.NoError(t, importLines(`{"stream":"hq/a","data":1,"metadata":{"host":2}}`, second))
}

func TestGrownFileWhoseNewLinesEqualThoseOfAnotherIsStored(t *testing.T) {
	first, second, grown := formatNumbers(100, 5), formatNumbers(200, 5), "7\n"
	for _, texts := range [][]string{
		{first, second, first + grown},
		{first, second, first + grown + "8\n"},
		{second, first, first + grown + "8\n"},
		{second, first + grown + "8\n"},
	} {
		f := newLogFixture(t)
		f.requireImports(texts...)
		before := f.readStream()
		f.requireImports(second + grown)
		require.Equal(t, before+grown, f.readStream())
	}
}

func TestOlderCopyIsRefusedAfterAnotherFileWithImportsOfEqualLengths(t *testing.T) {
	f, options := newLogFixture(t), logOptions
	f.requireImports(formatNumbers(900, 10), formatNumbers(900, 20), formatNumbers(0, 10), formatNumbers(0, 20))
	f.requireRefusal(formatNumbers(0, 15), "--overlap extend")
	options.Overlap = OverlapExtend
	summary, err := Import(t.Context(), f.store, strings.NewReader(formatNumbers(0, 15)), options)
	require.NoError(t, err)
	require.Equal(t, Summary{AppendedCount: 5, DuplicateCount: 10, TotalCount: 15}, summary)
}

func TestOlderCopyIsRefusedIfTheFurtherLinesAreInOtherStreams(t *testing.T) {
	f := newLogFixture(t)
	options := Options{Stream: "hq/sensor/", Type: "T", Format: FormatCSV, Fields: Fields{Stream: "sensor"}, ExpectedVersion: api.AnyVersion, Overlap: OverlapSkip}
	importRows := func(rowCount int) error {
		text := "sensor\n" + strings.Repeat(formatNumbers(0, 10), rowCount/10) + formatNumbers(0, rowCount%10)
		_, err := Import(t.Context(), f.store, strings.NewReader(text), options)
		return err
	}
	require.NoError(t, importRows(10))
	require.NoError(t, importRows(20))
	require.ErrorContains(t, importRows(15), "older copy")
}

// archivedStore answers a stored ID as if retention had deleted its event, which is still readable.
type archivedStore struct{ *buildtest.Store }

func (s archivedStore) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	results, err := s.Store.Append(ctx, appends...)
	if api.CodeOf(err) == api.CodeEventIDConflict || err == nil && results[0].Duplicate {
		return nil, api.Errorf(api.CodeEventIDExpired, "retention has deleted the events")
	}
	return results, err
}

func TestOlderCopyIsComparedWithTheContentOfAnArchivedImport(t *testing.T) {
	f := newLogFixture(t)
	f.requireImports(formatNumbers(0, 200))
	_, err := Import(t.Context(), archivedStore{f.store}, strings.NewReader(formatNumbers(0, 150)), logOptions)
	require.ErrorContains(t, err, "older copy")
	_, err = Import(t.Context(), archivedStore{f.store}, strings.NewReader("0\n7\n"), logOptions)
	require.NoError(t, err)
	require.Equal(t, formatNumbers(0, 200)+"0\n7\n", f.readStream())
}

func TestKnownIssueOlderCopyWithoutAReadGrantStoresNoLineTwice(t *testing.T) {
	f := newLogFixture(t)
	f.requireImports(formatNumbers(0, 200))
	_, _ = Import(t.Context(), writeOnlyStore{f.store}, strings.NewReader(formatNumbers(0, 150)), logOptions) // A refusal would be correct too.
	knownissue.ExpectFailure(t, f.readStream() == formatNumbers(0, 200), "only a read reveals the IDs of an import that ends beyond the copy")
}
