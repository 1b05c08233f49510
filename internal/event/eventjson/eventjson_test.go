package eventjson_test

import (
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventjson"
	"github.com/kolvana/realmlog/internal/event/workload"
)

func TestInvalidAppendsNameTheirCause(t *testing.T) {
	const start = `{"expected_version":"any","events":[`
	for document, cause := range map[string]string{
		``:                                      "malformed JSON",
		`null`:                                  "must be an object",
		`{"events":[]}`:                         "expected_version is required",
		`{"expected_version":null}`:             "expected_version null",
		`{"expected_version":-2}`:               "expected_version -2",
		`{"expected_version":1.5}`:              "expected_version 1.5",
		`{"expected_version":"3"}`:              `expected_version "3"`,
		`{"Expected_Version":0}`:                `unknown field "Expected_Version"`,
		`{"events":[],"events":[]}`:             `"events" appears twice`,
		`{"expected_version":0} x`:              "text follows",
		`{"expected_version":0,"seal":true}`:    "seal needs",
		`{"expected_version":0,"stream":"b"}`:   "differs",
		start + `{"id":7}]}`:                    `"events/0/id" must be a string`,
		start + `{"id":"` + "\xff" + `"}]}`:     "invalid UTF-8",
		start + `{"seal":"yes"}]}`:              "must be true or false",
		start + `{"payload":1}]}`:               `unknown field "payload"`,
		start + `{"data":{"a":}}]}`:             "malformed JSON",
		start + `{"data_base64":"!"}]}`:         "standard base64",
		start + `{"data":1,"data_base64":""}]}`: "both data and data_base64",
		start + `{}`:                            "malformed JSON",
	} {
		_, err := eventjson.DecodeStreamAppend([]byte(document), "a/b")
		require.Equal(t, api.CodeInvalidArgument, api.CodeOf(err), document)
		require.ErrorContains(t, err, cause, document)
	}
}

func TestLineWithOwnTimeIsRefusedInsteadOfLosingIt(t *testing.T) {
	_, _, err := eventjson.DecodeLine([]byte(`{"id":"1","type":"T","time":"2020-01-01T00:00:00Z"}`))
	require.ErrorContains(t, err, `"time" is assigned by the store`)
}

func FuzzPayloadsSurviveExportAndImport(f *testing.F) {
	for _, payload := range []string{``, `{"b": 1.0, "b":"<\u00e9>"}`, "{\r\n \"a\": 1\r\n}", " 1\n", `null`, "\xff\x00", `1,"id":"x"`, `"\ud800"`} {
		f.Add([]byte(payload), []byte(`{"trace": 1}`), false)
		f.Add([]byte(`{}`), []byte(payload), true)
	}
	f.Fuzz(func(t *testing.T, data, metadata []byte, isBinary bool) {
		event := api.Event{Stream: "a/b", NewEvent: api.NewEvent{ID: `"\`, Type: "T", Data: data, Metadata: metadata, Binary: isBinary}}
		line := eventjson.AppendEventLine(nil, &event)
		require.NotRegexp(t, "[\r\n]", string(line))
		for _, encoded := range [][]byte{line, eventjson.AppendEvent(nil, &event)} {
			require.True(t, json.Valid(encoded), "%s", encoded)
			stream, decoded, err := eventjson.DecodeLine(encoded)
			require.NoError(t, err)
			require.Equal(t, []string{"a/b", event.ID, string(data), string(metadata)}, []string{stream, decoded.ID, string(decoded.Data), string(decoded.Metadata)})
		}
	})
}

func FuzzDecodeAppends(f *testing.F) {
	f.Add([]byte(`{"appends":[{"stream":"a/b","expected_version":3,"seal":true,"events":[{"id":"1","type":"T","data":[1, 2],"metadata_base64":"AA=="}]}]}`))
	f.Fuzz(func(t *testing.T, document []byte) {
		if _, err := eventjson.DecodeAppends(document); err == nil {
			require.True(t, json.Valid(eventjson.TrimByteOrderMark(document)))
		} else {
			require.Contains(t, []api.Code{api.CodeInvalidArgument, api.CodeTooLarge}, api.CodeOf(err))
		}
	})
}

func BenchmarkAppendEventLine(b *testing.B) {
	event := api.Event{NewEvent: workload.NewSensorEvent(rand.New(rand.NewPCG(1, 1)), 1, time.Now()), Stream: "site-01/sensor-000001", Time: time.Now().UTC()}
	var buffer []byte
	b.ReportAllocs()
	for b.Loop() {
		buffer = eventjson.AppendEventLine(buffer[:0], &event)
	}
}

func TestOnlyAnExportedLineMayHaveFieldsThatTheStoreAssigns(t *testing.T) {
	for _, line := range []string{
		`{"time":"2025-06-02T09:00:00Z","position":40}`,
		`{"stream":"a/b","version":1,"time":"2025-06-02T09:00:00Z","position":40}`,
		`{"stream":"a/b","time":"2025-06-02T09:00:00Z","position":40,"data":1}`,
		`{"stream":"a/b","version":1,"time":"2025-06-02T09:00:00Z","position":"row 3","data":1}`,
		`{"stream":"a/b","version":1,"time":"noon","position":40,"data":1}`,
		`{"version":1,"time":"2025-06-02T09:00:00Z","position":40,"data":1}`,
	} {
		_, _, err := eventjson.DecodeLine([]byte(line))
		require.ErrorContains(t, err, "is assigned by the store", line)
	}
}

func TestExportedLineWithAnEditedPayloadIsRefused(t *testing.T) {
	event := api.Event{Stream: "a/b", NewEvent: api.NewEvent{Data: []byte("{\"b\": 25.0,\n\"a\": 9007199254740993}"), Metadata: []byte("[\"é\"]\n")}}
	decodeEdited := func(replacements ...string) (api.NewEvent, error) {
		_, decoded, err := eventjson.DecodeLine([]byte(strings.NewReplacer(replacements...).Replace(string(eventjson.AppendEventLine(nil, &event)))))
		return decoded, err
	}
	reformatted, err := decodeEdited(`"b": 25.0, "a": 9007199254740993`, `"a":9007199254740993,"b":25`, "é", `\u00e9`, `"stream":"a/b",`, "")
	require.NoError(t, err)
	require.Equal(t, event.NewEvent, reformatted)
	for _, edit := range [][]string{{"25.0", "21"}, {"993", "992"}, {`"b": 25.0,`, ""}, {"é", "e"}, {`["é"]`, "null"}} {
		_, err := decodeEdited(edit...)
		require.ErrorContains(t, err, "_base64 differ", edit)
	}
}

func TestUnpairedSurrogateIsValidInAPayloadButNotInAnID(t *testing.T) {
	_, event, err := eventjson.DecodeLine([]byte(`{"id":"\ufffd","data":["\ud83c"]}`))
	require.NoError(t, err)
	require.Contains(t, string(eventjson.AppendEvent(nil, &api.Event{NewEvent: event})), `"data":["\ud83c"]`)
	for line, cause := range map[string]string{`{"id": "\ud83c"}`: "surrogate", "{\"data\":\"\xff\"}": "invalid UTF-8"} {
		_, _, err := eventjson.DecodeLine([]byte(line))
		require.ErrorContains(t, err, cause)
	}
	require.False(t, eventjson.IsJSON([]byte("\"\xff\"")))
}
