package interfaces

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventtable"
	"github.com/kolvana/realmlog/test/harness"
)

// A token of the site covers events that follow the first own event in the merged order of headquarters.
func TestResumptionAtACursorKeepsTheLaterPointsOfItsToken(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	hq, site := httpNode(local.Node("hq-1").HTTPAddress), httpNode(local.Node("site-01-1").HTTPAddress)
	hq.post(t, "/v1/streams/hq/data", formatAppend(0, 1, "0"))
	site.post(t, "/v1/streams/site-01/data", formatAppend(100, 5, "0"))
	received, err := local.NewClient("site-01").ReadEvents(t.Context(), api.ReadEventsRequest{Realm: "site-01"})
	require.NoError(t, err)
	local.WaitForMirror("hq", "site-01")
	hq.post(t, "/v1/streams/hq/data", formatAppend(1, 1, "0"))
	path := "/v1/events?stream_prefix=*/data&token=" + string(received.Token)

	lastEventID := receiveEvents(t, hq.subscribe(t, path, ""), 0, 1)
	receiveEvents(t, hq.subscribe(t, path, lastEventID), 1, 1)

	first, err := local.NewClient("hq").ReadEvents(t.Context(), api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "hq/data"}})
	require.NoError(t, err)
	response := hq.send(t, http.MethodGet, fmt.Sprintf("%s&after=%d&history=%s", path, first.Events[0].Cursor, first.History), nil, "Accept", eventtable.ArrowMediaType)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	reader, err := ipc.NewReader(response.Body)
	require.NoError(t, err)
	defer reader.Release()
	var rowCount int64
	for reader.Next() {
		rowCount += reader.RecordBatch().NumRows()
	}
	require.NoError(t, reader.Err())
	require.EqualValues(t, 1, rowCount)
}
