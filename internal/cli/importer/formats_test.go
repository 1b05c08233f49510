package importer

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// recordingStore describes each appended event as "STREAM ID TYPE DATA METADATA".
type recordingStore chan string

func (recordingStore) ReadStream(context.Context, api.ReadStreamRequest) (api.StreamPage, error) {
	return api.StreamPage{}, api.Errorf(api.CodeNotFound, "the store only records appends")
}

func (s recordingStore) Append(_ context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	if appends[len(appends)-1].ExpectedVersion == impossibleVersion {
		return nil, api.Errorf(api.CodeWrongExpectedVersion, "the store only records appends")
	}
	for _, part := range appends {
		for _, event := range part.Events {
			s <- strings.TrimSpace(fmt.Sprintf("%s %s %s %s %s", part.Stream, event.ID, event.Type, event.Data, event.Metadata))
		}
	}
	return make([]api.AppendResult, len(appends)), nil
}

func importText(t *testing.T, text string, options Options) (events []string, err error) {
	store := make(recordingStore, 10)
	_, err = Import(t.Context(), store, strings.NewReader(text), options)
	close(store)
	for event := range store {
		events = append(events, event)
	}
	return events, err
}

var (
	csvOptions = Options{
		Format: FormatCSV, Stream: "hq/sensor/", ExpectedVersion: api.AnyVersion, CSV: CSVOptions{NumberColumns: []string{"value"}},
		Fields: Fields{ID: []string{"kind", "time"}, Type: "kind", Stream: "sensor"},
	}
	cloudOptions = Options{Format: FormatCloudEvents, Stream: "hq/a", ExpectedVersion: api.AnyVersion}
)

const (
	csvText        = "sensor,time,kind,value\n007,09:00,Größe,21.50\n8,\"a|b,\"\"\",Rain,\n"
	cloudEventText = `{"specversion":"1.0","source":"/door","id":"1","type":"Opened","data":{"b": 1.0,"a":2}}`
)

// formatCSV returns csvText with another delimiter.
func formatCSV(delimiter string) string {
	return strings.ReplaceAll(strings.ReplaceAll(csvText, ",", delimiter), "a|b"+delimiter, "a|b,")
}

func TestCSVGivesTheSameEventsHoweverItWasSaved(t *testing.T) {
	for _, text := range []string{
		csvText, "\uFEFF" + csvText, strings.ReplaceAll(csvText, "\n", "\r\n"), strings.TrimSuffix(csvText, "\n"),
		"\n,,,\n" + csvText + ",,,\n", strings.ReplaceAll(csvText, "\n", ",,\n"), strings.Replace(csvText, ",time,", `," time ",`, 1),
		strings.Replace(csvText, "\n8,", "\n\uFEFFsensor,time,kind,value\n8,", 1), strings.Replace(csvText, "21.50", "+021.50", 1),
		formatCSV(", "), formatCSV(";"), formatCSV("\t"), formatCSV("; "),
	} {
		events, err := importText(t, text, csvOptions)
		require.NoError(t, err, text)
		require.Equal(t, []string{
			`hq/sensor/007 Größe|09:00 Größe {"sensor":"007","time":"09:00","kind":"Größe","value":21.50}`,
			`hq/sensor/8 Rain|a\|b," Rain {"sensor":"8","time":"a|b,\"","kind":"Rain","value":null}`,
		}, events, text)
	}
}

func TestCloudEventsKeepTheirDataAndAreIdentifiedBySourceAndID(t *testing.T) {
	second := `{"specversion":"1.0","source":"/gate","id":"1",` + "\n" + `"type":"Seen","zone":4,"data_base64":"aGk="}`
	for _, text := range []string{cloudEventText + "\n" + second, "\uFEFF[\n" + cloudEventText + ",\r\n" + second + "]\n"} {
		events, err := importText(t, text, cloudOptions)
		require.NoError(t, err)
		require.Equal(t, []string{
			`hq/a /door|1 Opened {"b": 1.0,"a":2} {"id":"1","source":"/door","specversion":"1.0","type":"Opened"}`,
			`hq/a /gate|1 Seen hi {"id":"1","source":"/gate","specversion":"1.0","type":"Seen","zone":4}`,
		}, events)
	}
}

func TestNestedFieldsAndLongValuesSupplyTheID(t *testing.T) {
	events, err := importText(t, `{"order":{"number":9007199254740993}}`+"\n"+`{"order":{"number":"`+strings.Repeat("7", 129)+`"}}`,
		Options{Format: FormatRaw, Stream: "hq/a", Type: "T", ExpectedVersion: api.AnyVersion, Fields: Fields{ID: []string{"/order/number"}}})
	require.NoError(t, err)
	require.Regexp(t, `^hq/a 9007199254740993 T .*hq/a sha256-[0-9a-f]{64} T`, strings.Join(events, ""))
}

func TestInvalidFileNamesItsLineAndAppendsNothing(t *testing.T) {
	for expected, text := range map[string]string{
		`each of.*--delimiter`:                         "sensor;time, UTC\n",
		`line 1: .*"value" is not in`:                  strings.Replace(csvText, "value", "level", 1),
		`CR alone`:                                     strings.ReplaceAll(csvText, "\n", "\r"),
		`line 4: .*ends inside a quoted cell`:          csvText + `9,10:00,Rain,"21`,
		`line 4: .*line 2 also has the ID.*--id-field`: csvText + "007,09:00,Größe,21.50",
		`line 1: .*"time" twice`:                       "time," + csvText,
		`line 4: .*"21,5", which is not`:               csvText + `9,10:00,Rain,"21,5"`,
		`line 4: .*has 5 columns`:                      csvText + "9,10:00,Rain,21,5",
		`line 4: .*not UTF-8`:                          csvText + "9,10:00,Gr\xf6\xdfe,1",
		`line 4: .*field "time" is ""`:                 csvText + "9,,Rain,1",
		`line 4: .*bare "`:                             csvText + `9,10"00,Rain,1`,
		`after line 3 has more than \d+ `:              csvText + `"` + strings.Repeat("x\n", 2*maxLineBytes),
	} {
		events, err := importText(t, text, csvOptions)
		require.Regexp(t, expected, err)
		require.Empty(t, events)
	}
	for expected, text := range map[string]string{`line 3: .*specversion`: cloudEventText + "\n\n{\n}", `after line 2`: "[\n" + cloudEventText} {
		events, err := importText(t, text, cloudOptions)
		require.Regexp(t, expected, err)
		require.Empty(t, events)
	}
}

func TestEventOfAnOpenPipeIsAppendedAtOnce(t *testing.T) {
	for text, options := range map[string]Options{csvText: csvOptions, cloudEventText + "\n": cloudOptions} {
		store := make(recordingStore, 10)
		reader, writer := io.Pipe()
		go func() {
			_, _ = io.WriteString(writer, text)
			<-store
			_ = writer.Close()
		}()
		summary, err := Import(t.Context(), store, reader, options)
		require.NoError(t, err)
		require.Positive(t, summary.AppendedCount)
	}
}
