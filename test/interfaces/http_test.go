package interfaces

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestHTTPAppendOutcomes(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	node := httpNode(local.ListFollowers("hq")[0].HTTPAddress)
	const first = `{"expected_version": "no_stream", "events": [{"id": "r-1", "type": "SensorReading", "data": {"temperature_c": 21.4}}]}`
	require.Regexp(t, `^{"stream":"hq/a","first_version":0,"last_version":0,"position":2,"history":"\w{16}","duplicate":false}\s*$`, node.post(t, "/v1/streams/hq/a", first).text)
	require.True(t, node.post(t, "/v1/streams/hq/a", "\uFEFF"+first).Duplicate)
	node.requireError(t, api.CodeEventIDConflict, http.MethodPost, "/v1/streams/hq/a", strings.Replace(first, "21.4", "22", 1))
	refusal := node.requireError(t, api.CodeWrongExpectedVersion, http.MethodPost, "/v1/streams/hq/a", strings.Replace(first, "r-1", "r-2", 1))
	require.Equal(t, new(api.Version(0)), refusal.CurrentVersion)

	const atomic = `{"appends":[{"stream":"hq/b","expected_version":"any","events":[{"id":"1","type":"T","seal":true}]},{"stream":"hq/a","expected_version":%d}]}`
	node.requireError(t, api.CodeWrongExpectedVersion, http.MethodPost, "/v1/append", fmt.Sprintf(atomic, 1))
	node.requireError(t, api.CodeNotFound, http.MethodGet, "/v1/streams/hq/b", "")
	require.Len(t, node.post(t, "/v1/append", fmt.Sprintf(atomic, 0)).Results, 2)
	node.requireError(t, api.CodeStreamSealed, http.MethodPost, "/v1/streams/hq/b", formatAppend(2, 1, "0"))
}

func TestHTTPNamesAndPayloadsComeBackUnchanged(t *testing.T) {
	t.Parallel()
	_, node := startSingleNode(t)
	const data = "{ \"z\": 1.10,\r\n\t\"z\": 12345678901234567890123, \"a\": \"<&>\\u00e9\\/é\u2028\" }"
	for path, name := range map[string]string{
		"a/b": "a/b", "a//b": "a//b", "a/b/": "a/b/", "a/../c": "a/../c", "..": "..", ".": ".", "../../status": "../../status", "/d": "/d",
		"100%25": "100%", "%252F": "%2F", "e%2Ff": "e/f", "g%20h+i": "g h+i", "%3F%23": "?#", "温室/é": "温室/é", "%22%5C%3Cb%3E": `"\<b>`,
		strings.Repeat("n", 252): strings.Repeat("n", 252),
	} {
		require.Equal(t, "hq/"+name, node.post(t, "/v1/streams/hq/"+path, formatAppend(0, 1, data)).Stream)
		for _, spelling := range []string{path, url.PathEscape(name)} {
			event := node.get(t, "/v1/streams/hq/"+spelling).Events[0]
			require.Equal(t, []string{"hq/" + name, data}, []string{event.Stream, string(event.Data)})
		}
	}
	node.post(t, "/v1/streams/hq/binary", `{"expected_version":"any","events":[{"id":"1","type":"T","data_base64":"e30=","metadata":[1, 2]}]}`)
	event := node.get(t, "/v1/streams/hq/binary").Events[0]
	require.Equal(t, []string{"", "{}", "[1, 2]"}, []string{string(event.Data), string(event.DataBase64), string(event.Metadata)})
}

func formatString(byteCount int) string { return `"` + strings.Repeat("x", byteCount-2) + `"` }

func TestHTTPRefusesMalformedAndOversizedRequestsAndChangesNothing(t *testing.T) {
	t.Parallel()
	_, node := startSingleNode(t)
	valid := formatAppend(0, 1, "0")
	for _, body := range []string{
		``, `{`, `[]`, valid + valid, `{"events":[{"id":"1","type":"T"}]}`,
		strings.Replace(valid, `"id":"0",`, ``, 1), strings.Replace(valid, `"type":"T",`, ``, 1), strings.Replace(valid, `"data"`, `"date"`, 1),
		strings.Replace(valid, `"0"`, formatString(api.MaxEventIDBytes+3), 1), formatAppend(0, 1, strings.Repeat("[", 100_000)),
	} {
		node.requireError(t, api.CodeInvalidArgument, http.MethodPost, "/v1/streams/hq/a", body)
	}
	for _, stream := range []string{"", "hq", "hq/", "HQ/a", "hq/a%00", "hq/a%0A", "hq/%FF", "hq/$realm", "hq/a?b", "hq/" + strings.Repeat("n", 253)} {
		node.requireError(t, api.CodeInvalidArgument, http.MethodPost, "/v1/streams/"+stream, valid)
	}
	for _, contentType := range []string{"", "text/plain", "application/x-www-form-urlencoded", "application/json; charset=utf-16"} {
		node.requireError(t, api.CodeInvalidArgument, http.MethodPost, "/v1/streams/hq/a", valid, "Content-Type", contentType)
	}
	for _, body := range []string{`{}`, `{"appends":[{"stream":"hq/a","expected_version":"any"},{"stream":"other/a","expected_version":"any"}]}`} {
		node.requireError(t, api.CodeInvalidArgument, http.MethodPost, "/v1/append", body)
	}
	oversized := formatAppend(0, 1, formatString(30<<20))
	for _, body := range []string{formatAppend(0, 1, formatString(api.MaxEventBytes+1)), formatAppend(0, api.MaxAppendEvents+1, "0"), formatAppend(0, 9, formatString(api.MaxEventBytes)), oversized} {
		node.requireError(t, api.CodeTooLarge, http.MethodPost, "/v1/streams/hq/a", body)
	}
	chunked := io.MultiReader(strings.NewReader(oversized))
	require.Equal(t, api.CodeTooLarge, node.call(t, http.MethodPost, "/v1/streams/hq/a", chunked).Error.Code)
	for _, path := range []string{
		"events?limit=0", "events?limit=10001", "events?after=-1", "events?since=yesterday", "events?stream-prefix=a", "events?realm=a&realm=b", "events?%zz",
		"streams/hq/a?from=x", "streams/hq/a?direction=up", "streams/hq/a?consistency=eventual", "streams/hq/a?limit=10001",
	} {
		node.requireError(t, api.CodeInvalidArgument, http.MethodGet, "/v1/"+path, "")
		node.requireError(t, api.CodeInvalidArgument, http.MethodGet, "/v1/"+path, "", "Accept", "text/event-stream")
	}
	node.requireError(t, api.CodeUnknownRealm, http.MethodPost, "/v1/streams/other/a", valid)
	node.requireError(t, api.CodeUnknownRealm, http.MethodGet, "/v1/events?realm=other", "", "Accept", "text/event-stream")
	node.requireError(t, api.CodeNotFound, http.MethodGet, "/v1/unknown", "")
	require.Equal(t, http.StatusMethodNotAllowed, node.call(t, http.MethodDelete, "/v1/streams/hq/a", nil).status)
	require.Len(t, node.get(t, "/v1/events").Events, 1)
}

func TestRequestsAtTheLimitsAreAccepted(t *testing.T) {
	t.Parallel()
	local, node := startSingleNode(t)
	largest := `"` + base64.StdEncoding.EncodeToString(make([]byte, api.MaxEventBytes)) + `"`
	require.EqualValues(t, 7, node.post(t, "/v1/streams/hq/large", strings.ReplaceAll(formatAppend(0, 8, largest), `"data"`, `"data_base64"`)).LastVersion)
	require.Len(t, node.get(t, "/v1/streams/hq/large?from=7").Events[0].DataBase64, api.MaxEventBytes)
	node.post(t, "/v1/streams/hq/many", formatAppend(0, api.MaxAppendEvents, "0"))
	require.Len(t, node.get(t, "/v1/streams/hq/many?limit=10000").Events, api.MaxPageEvents)

	appends := make([]api.StreamAppend, api.MaxAppendEvents)
	for index := range appends {
		event := api.NewEvent{ID: strings.Repeat("i", api.MaxEventIDBytes), Type: strings.Repeat("t", api.MaxEventTypeBytes), Data: make([]byte, api.MaxAppendBytes/len(appends))}
		appends[index] = api.StreamAppend{Stream: fmt.Sprintf("hq/%0252d", index), ExpectedVersion: api.NoStream, Events: []api.NewEvent{event}}
	}
	results, err := local.NewClient("hq").Append(t.Context(), appends...)
	require.NoError(t, err)
	require.Len(t, results, len(appends))
}

func TestHTTPReadsPageAndFilter(t *testing.T) {
	t.Parallel()
	_, node := startSingleNode(t)
	node.post(t, "/v1/streams/hq/sensor-1", formatAppend(0, 4, "0"))
	node.post(t, "/v1/streams/hq/valve", strings.ReplaceAll(formatAppend(4, 1, "0"), `"T"`, `"Opened"`))
	node.post(t, "/v1/streams/hq/sensor-2", formatAppend(5, 1, "0"))
	firstTime := node.get(t, "/v1/streams/hq/sensor-1").Events[0].Time
	for path, expected := range map[string]string{
		"streams/hq/sensor-1?from=1&limit=2":                  "1 2",
		"streams/hq/sensor-1?from=&limit=&direction=backward": "3 2 1 0",
		"streams/hq/sensor-1?from=0&direction=backward":       "0",
		"streams/hq/sensor-1?from=4&consistency=stale":        "",
		"events?realm=hq&after=5":                             "4 5",
		"events?type=Opened&type=Closed":                      "4",
		"events?direction=backward&limit=2":                   "5 4",
		"events?stream_prefix=hq/sensor-&since=" + firstTime:  "0 1 2 3 5",
		"events?stream_prefix=hq/sensor-&until=" + firstTime:  "",
	} {
		require.Equal(t, expected, joinIDs(node.get(t, "/v1/"+path).Events), path)
	}
	var replayed []storedEvent
	for page := (httpAnswer{}); !page.End; replayed = append(replayed, page.Events...) {
		page = node.get(t, fmt.Sprint("/v1/events?type=T&limit=2&after=", page.Cursor))
	}
	require.Equal(t, "0 1 2 3 5", joinIDs(replayed))
	require.Equal(t, []api.StreamInfo{{Stream: "hq/sensor-1", LastVersion: 3}}, node.get(t, "/v1/streams?prefix=hq/s&limit=1").Streams)
	require.JSONEq(t, `{"streams":[],"end":true}`, node.get(t, "/v1/streams?prefix=hq/s&after=hq/sensor-2").text)
}

func TestHTTPRemoteReadWaitsForAPositionAndShowsStaleness(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	site, headquarters := httpNode(local.Node("site-01-1").HTTPAddress), httpNode(local.Node("hq-1").HTTPAddress)
	position := headquarters.post(t, "/v1/streams/site-01/a", formatAppend(0, 1, "0")).Position
	require.Nil(t, site.get(t, "/v1/streams/site-01/a").Mirror)
	page := headquarters.get(t, fmt.Sprint("/v1/streams/site-01/a?min_position=", position))
	require.Equal(t, "0", joinIDs(page.Events))
	require.Equal(t, position, page.Mirror.Position)
	require.NotNil(t, page.Mirror.LastContact)

	local.Cut("site-01")
	local.WaitForStatus("hq-1", func(status api.Status) bool { return !status.Links[0].Connected })
	headquarters.requireError(t, api.CodeOwnerUnreachable, http.MethodPost, "/v1/streams/site-01/a", formatAppend(9, 1, "0"))
	site.get(t, "/readyz")
	path := fmt.Sprint("/v1/events?realm=site-01&type=T&min_position=", site.post(t, "/v1/streams/site-01/a", formatAppend(1, 1, "0")).Position)
	headquarters.requireError(t, api.CodeUnavailable, http.MethodGet, path+"&timeout=50ms", "")
	local.Heal("site-01")
	require.Equal(t, "0 1", joinIDs(headquarters.get(t, path+"&timeout=2m").Events))
}

func TestHTTPBuilds(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 1}, WorkerSlots: 2})
	node := httpNode(local.Node("hq-1").HTTPAddress)
	const job = `{"partition":"report/{day}","timeout":"30m","command":["sh","-c","echo log; printf \"<b>$REALMLOG_PARAM_DAY\" > $REALMLOG_OUTPUT"]`
	node.requireError(t, api.CodeInvalidArgument, http.MethodPut, "/v1/jobs/report", job+`,"retries":1}`)
	node.requireError(t, api.CodeInvalidArgument, http.MethodPut, "/v1/jobs/report", job+`,"name":"other"}`)
	node.requireSuccess(t, http.MethodPut, "/v1/jobs/report", job+`}`)
	node.requireSuccess(t, http.MethodPut, "/v1/jobs/blocked", `{"partition":"blocked","command":["true"],"labels":["gpu"]}`)

	node.post(t, "/v1/wants", `{"id":"w1","partition":"hq/report/monday"}`)
	want := node.get(t, "/v1/wants/w1?wait=true&timeout=2m")
	require.EqualValues(t, api.WantSatisfied, want.State)
	require.Equal(t, "<b>monday", node.get(t, "/v1/outputs/hq/report/monday").text)
	require.EqualValues(t, api.PartitionBuilt, node.get(t, "/v1/partitions/hq/report/monday").State)
	require.EqualValues(t, api.RunSucceeded, node.get(t, "/v1/runs/"+want.RunID).State)
	require.Contains(t, node.get(t, "/v1/runs/"+want.RunID+"/logs").text, base64.StdEncoding.EncodeToString([]byte("log\n")))

	node.post(t, "/v1/wants", `{"id":"w2","partition":"hq/blocked"}`)
	require.Contains(t, node.get(t, "/v1/wants/hq%2Fw2/why").text, `"blockers"`)
	node.post(t, "/v1/wants/w2/cancel", "")
	require.EqualValues(t, api.WantCanceled, node.get(t, "/v1/wants/hq/w2?wait=true&timeout=2m").State)
	node.requireError(t, api.CodeNotFound, http.MethodGet, "/v1/wants/w3", "")

	const taint = `{"partition":"hq/report/monday","reason":"test","no_rebuild":true}`
	node.requireError(t, api.CodeInvalidArgument, http.MethodPost, "/v1/taints?dry_run=true", taint)
	require.Contains(t, node.post(t, "/v1/taints", taint).text, `"partitions":["hq/report/monday"]`)
	node.post(t, "/v1/backfills", `{"id":"b1","partition":"hq/report/{1..3}"}`)
	require.EqualValues(t, api.BackfillSucceeded, node.get(t, "/v1/backfills/b1?wait=true&timeout=2m").State)
	for list, expected := range map[string]string{"jobs": "blocked", "wants?state=canceled": "w2", "runs?job=report": want.RunID, "partitions": "report/3", "taints": "monday", "backfills": "b1", "workers": "hq-worker-1"} {
		require.Contains(t, node.get(t, "/v1/"+list).text, expected)
	}
}
