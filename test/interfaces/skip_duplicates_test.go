package interfaces

import (
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/harness"
)

func newSkippingAppend(stream string, firstID, count int) api.StreamAppend {
	part := api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, SkipDuplicates: true}
	for index := range count {
		part.Events = append(part.Events, api.NewEvent{ID: strconv.Itoa(firstID + index), Type: "T"})
	}
	return part
}

func TestAppendSkipsDuplicatesThroughEveryInterface(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	local.WaitForMirror("site-01", "hq")
	hq, site := httpNode(local.Node("hq-1").HTTPAddress), httpNode(local.Node("site-01-1").HTTPAddress)
	const body = `{"expected_version": "any", "on_duplicate": "skip", "events": [{"id": "1", "type": "T"}, {"id": "0", "type": "T"}]}`
	hq.post(t, "/v1/streams/hq/a", `{"expected_version": "any", "events": [{"id": "0", "type": "T"}]}`)
	require.Contains(t, site.post(t, "/v1/streams/hq/a", body).text, `"duplicate":false,"events":[{"version":1,"duplicate":false},{"version":0,"duplicate":true}]`)
	require.Contains(t, hq.post(t, "/v1/streams/hq/a", body).text, `"duplicate":true,"events":[{"version":1,"duplicate":true},{"version":0,"duplicate":true}]`)
	hq.requireError(t, api.CodeEventIDConflict, http.MethodPost, "/v1/streams/hq/a", strings.Replace(body, `"T"`, `"U"`, 1))
	hq.requireError(t, api.CodeInvalidArgument, http.MethodPost, "/v1/streams/hq/a", strings.Replace(body, `"any"`, "1", 1))
	hq.requireError(t, api.CodeInvalidArgument, http.MethodPost, "/v1/streams/hq/a", strings.Replace(body, "skip", "ignore", 1))

	path := filepath.Join(t.TempDir(), "events.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"id": "1", "type": "T"}`+"\n"+`{"id": "2", "type": "T"}`), 0o600))
	imported := local.RunCommand("hq", "append", "hq/a", "--file", path, "--on-duplicate", "skip")
	require.Zero(t, imported.ExitCode, imported.Stderr)
	require.Regexp(t, `\b1\b.*\b1\b`, imported.Stdout)

	results, err := local.NewClient("site-01").Append(t.Context(), newSkippingAppend("hq/a", 0, api.MaxAppendEvents))
	require.NoError(t, err)
	require.Len(t, results[0].Events, api.MaxAppendEvents)
	for index, actual := range results[0].Events {
		require.Equal(t, api.EventResult{Version: api.Version(index), Duplicate: index < 3}, actual)
	}
}

func TestSkippingDuplicatesNeedsFormatVersion3(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}, Executable: harness.FindReleaseBinary(t, format.V2)})
	local.ReplaceBinary(harness.BuildBinary(t), "site-01-1", "hq-1")
	local.WaitForFormat("site-01", format.Newest)
	local.WaitForReady("hq-1")
	local.WaitForMirror("site-01", "hq")
	results, err := local.NewNodeClient("hq-2").Append(t.Context(), newSkippingAppend("hq/a", 0, 1))
	require.NoError(t, err)
	require.Equal(t, []api.EventResult{{}}, results[0].Events)
	for _, nodeName := range []string{"hq-1", "hq-2", "site-01-1"} {
		_, err := local.NewNodeClient(nodeName).Append(t.Context(), newSkippingAppend("hq/a", 0, 2))
		require.Equal(t, api.CodeFailedPrecondition, api.CodeOf(err), "%s: %v", nodeName, err)
		require.ErrorContains(t, err, "format version 3")
	}
}
