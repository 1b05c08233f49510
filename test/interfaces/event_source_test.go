package interfaces

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

// An EventSource reconnects only after a response with status 200 and this content type.
func TestSubscriptionWithoutAMajorityEndsInAWayThatBrowsersRetry(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	node := httpNode(local.Node("hq-1").HTTPAddress)
	node.post(t, "/v1/streams/hq/door", formatAppend(0, 2, "0"))
	lastEventID := receiveEvents(t, node.subscribe(t, "/v1/streams/hq/door", ""), 0, 1)

	local.Kill("hq-2", "hq-3")
	response := node.send(t, http.MethodGet, "/v1/streams/hq/door", nil, "Accept", "text/event-stream", "Last-Event-ID", lastEventID)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Equal(t, "text/event-stream", response.Header.Get("Content-Type"))
	require.Equal(t, "no", response.Header.Get("X-Accel-Buffering"))
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Regexp(t, `^event: error\ndata: .*"unavailable".*\n\n$`, string(text))

	local.Restart("hq-2", "hq-3")
	local.WaitForReady("hq-1", "hq-2", "hq-3")
	receiveEvents(t, node.subscribe(t, "/v1/streams/hq/door", lastEventID), 1, 1)
}
