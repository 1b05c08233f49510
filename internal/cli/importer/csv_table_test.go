package importer

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

const (
	tableHeader = "time,level\n"
	tableRows   = "09:00,21.4\n09:05,21.9\n"
	tableData   = `{"time":"09:00","level":"21.4"}` + "\n" + `{"time":"09:05","level":"21.9"}` + "\n"
)

func importData(t *testing.T, input io.Reader, options Options) (data string, err error) {
	f := newLogFixture(t)
	options.Stream, options.Type, options.ExpectedVersion = logStream, "T", api.AnyVersion
	_, err = Import(t.Context(), f.store, input, options)
	return f.readStream(), err
}

func TestRowWithoutDataIsRefusedWithTheFlagThatOmitsIt(t *testing.T) {
	skipRows := func(count int) Options { return Options{CSV: CSVOptions{SkipRows: count}} }
	skipLine := func(number int) Options { return Options{SkipLines: LineRanges{{number, number}}} }
	columns := Options{CSV: CSVOptions{Columns: []string{"time", "level"}}}
	for _, example := range []struct {
		text, refusal string
		options       Options
	}{
		{tableRows, "line 1: .*--columns", columns},
		{"Plot A\n" + tableHeader + tableRows, "line 1: .*--skip-rows 1 ", skipRows(1)},
		{"Plot A,\nNorth,\n,\n" + tableHeader + tableRows, "line 1: .*--skip-rows 3 ", skipRows(3)},
		{tableHeader + "-,°C\n" + tableRows, "line 2: .*--skip-rows 1 ", skipRows(1)},
		{tableHeader + "-,-\n" + tableRows + tableHeader + "-,-\n", "line 2: .*--skip-rows 1 ", skipRows(1)},
		{tableHeader + "UTC,m2\n" + tableRows, "line 2: .*--skip-lines 2", skipLine(2)},
		{tableHeader + ",mm\n,Avg\n" + tableRows, "line 3: .*--skip-rows 2 ", skipRows(2)},
		{tableHeader + tableRows + "Total,43.3\n", "line 4: .*--skip-lines 4", skipLine(4)},
		{tableHeader + tableRows + ",43.3\n", "line 4: .*--skip-lines 4", skipLine(4)},
		{tableHeader + tableRows + "2 rows\n", "line 4: .*--skip-lines 4", skipLine(4)},
		{tableHeader + tableRows + "level,time\n", "line 4: .*--skip-lines 4", skipLine(4)},
	} {
		data, err := importData(t, strings.NewReader(example.text), Options{Format: FormatCSV})
		require.Regexp(t, example.refusal, err, example.text)
		require.Empty(t, data)
		example.options.Format = FormatCSV
		data, err = importData(t, strings.NewReader(example.text), example.options)
		require.NoError(t, err, example.text)
		require.Equal(t, tableData, data, example.text)
	}
}

func TestSkipRowsNeitherGuessesTheHeaderNorDropsData(t *testing.T) {
	for text, refusal := range map[string]string{
		"site,north\n" + tableHeader + tableRows: "line 2: .*--skip-lines",
		tableHeader + tableRows:                  "line 2: .*--columns",
	} {
		_, err := importData(t, strings.NewReader(text), Options{Format: FormatCSV, CSV: CSVOptions{SkipRows: 1}})
		require.Regexp(t, refusal, err)
	}
}

func TestUnitsFromAPipeAreNotStored(t *testing.T) {
	data, err := importData(t, io.MultiReader(strings.NewReader(tableHeader+"-,°C\n"+tableRows)), Options{Format: FormatCSV})
	require.Error(t, err)
	require.Empty(t, data)
}

func TestCSVKeepsRowsAndSpacesThatAreData(t *testing.T) {
	for text, expected := range map[string]string{
		"a,b\nx, y\n":       `{"a":"x","b":" y"}`,
		"a,b\nx,n/a\ny,1\n": `{"a":"x","b":"n/a"} {"a":"y","b":"1"}`,
		",b\n0,x\n":         `{"column_1":"0","b":"x"}`,
	} {
		data, err := importData(t, strings.NewReader(text), Options{Format: FormatCSV})
		require.NoError(t, err)
		require.Equal(t, expected, strings.ReplaceAll(strings.TrimSpace(data), "\n", " "))
	}
	data, err := importData(t, strings.NewReader("name, 2026\nTotal, 3\n"), Options{Format: FormatCSV, Verbatim: true})
	require.NoError(t, err)
	require.Equal(t, `{"name":"Total","2026":" 3"}`+"\n", data)
}

func TestNumberColumnKeepsItsDigits(t *testing.T) {
	for text, expected := range map[string]string{"+21.40": "21.40", "-.5": "-0.5", "007": "7", "5.": "5", "+0": "0", "+1E3": "1E3"} {
		number, isNumber := formatNumber(text)
		require.True(t, isNumber, text)
		require.Equal(t, expected, number)
	}
	for _, text := range []string{"+", ".", "1,5", "1.2.3", "+-1", "0x10", "NaN"} {
		_, isNumber := formatNumber(text)
		require.False(t, isNumber, text)
	}
}

func TestElementsOfAJSONArrayAreEvents(t *testing.T) {
	for _, text := range []string{`[{"a":1}, {"a":2}]`, "\uFEFF\n[\r\n  {\"a\":1},\r\n  {\"a\":2}\r\n]\r\n"} {
		data, err := importData(t, strings.NewReader(text), Options{Format: FormatRaw})
		require.NoError(t, err)
		require.Equal(t, `{"a":1}`+"\n"+`{"a":2}`+"\n", data)
	}
	const arrayLines = `[{"a":1}]` + "\n" + `[{"a":2}]` + "\n"
	_, err := importData(t, strings.NewReader(arrayLines), Options{Format: FormatRaw})
	require.ErrorContains(t, err, "--verbatim")
	data, err := importData(t, strings.NewReader(arrayLines), Options{Format: FormatRaw, Verbatim: true})
	require.NoError(t, err)
	require.Equal(t, arrayLines, data)
}

func TestEmptyJSONArrayHasNoEvents(t *testing.T) {
	for text, expected := range map[string]string{"[]": "", "\n[ ]\r\n\n": "", "[]\n[1]\n": "[]\n[1]\n"} {
		data, err := importData(t, strings.NewReader(text), Options{Format: FormatRaw})
		require.NoError(t, err)
		require.Equal(t, expected, data)
	}
}

func TestRefusalOfAPossibleHeaderNamesTheFlagThatOmitsTheTitle(t *testing.T) {
	const text = "Station,North\n" + tableHeader + tableRows
	_, err := importData(t, strings.NewReader(text), Options{Format: FormatCSV})
	require.ErrorContains(t, err, "--skip-lines 1 if it is the header")
	data, err := importData(t, strings.NewReader(text), Options{Format: FormatCSV, SkipLines: LineRanges{{1, 1}}})
	require.NoError(t, err)
	require.Equal(t, tableData, data)
}
