package interfaces

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/event/eventtable"
)

func TestDownloadWithoutALengthIsRefusedOverHTTP10(t *testing.T) {
	t.Parallel()
	_, node := startSingleNode(t)
	for _, path := range []string{"/v1/backup", "/v1/events"} {
		connection, err := net.Dial("tcp", string(node))
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "GET %s HTTP/1.0\r\nHost: %s\r\nAccept: %s\r\n\r\n", path, node, eventtable.ArrowMediaType)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		_, _ = response.Body.Close(), connection.Close()
		require.Equal(t, http.StatusBadRequest, response.StatusCode, path)
		require.Contains(t, string(body), "proxy_http_version")
	}
}

func TestReplayUntilTheZeroTimeIsEmpty(t *testing.T) {
	t.Parallel()
	_, node := startSingleNode(t)
	require.Empty(t, node.get(t, "/v1/events?until=0001-01-01T00:00:00Z").Events)
	require.NotEmpty(t, node.get(t, "/v1/events?since=0001-01-01T00:00:00Z").Events)
}
