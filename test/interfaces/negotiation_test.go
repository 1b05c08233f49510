package interfaces

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventtable"
)

// getDecoded returns the decompressed body and its Content-Encoding.
func (n httpNode) getDecoded(t *testing.T, path string, headers ...string) (text, encoding string) {
	response := n.send(t, http.MethodGet, path, nil, headers...)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	var body io.Reader = response.Body
	var err error
	encoding = response.Header.Get("Content-Encoding")
	switch encoding {
	case "gzip":
		body, err = gzip.NewReader(body)
	case "zstd":
		body, err = zstd.NewReader(body, zstd.WithDecoderConcurrency(1))
	}
	require.NoError(t, err)
	decoded, err := io.ReadAll(body)
	require.NoError(t, err)
	return string(decoded), encoding
}

func TestPagesAndArrowStreamsAreTheSameInEveryContentEncoding(t *testing.T) {
	t.Parallel()
	_, node := startSingleNode(t)
	const eventCount = api.MaxAppendEvents + 2000
	node.post(t, "/v1/streams/hq/a", formatAppend(0, api.MaxAppendEvents, "0"))
	node.post(t, "/v1/streams/hq/a", formatAppend(api.MaxAppendEvents, 2000, "0"))
	for _, request := range [][2]string{{"/v1/events", "application/json"}, {"/v1/streams/hq/a", "application/json"}, {"/v1/events", eventtable.ArrowMediaType}} {
		expected, _ := node.getDecoded(t, request[0], "Accept", request[1], "Accept-Encoding", "identity")
		preferred := map[string]string{"application/json": "zstd", eventtable.ArrowMediaType: "gzip"}[request[1]]
		for accepted, expectedEncoding := range map[string]string{"gzip, zstd": preferred, "zstd": "zstd", "gzip;q=0.5, zstd": "zstd", "GZIP": "gzip", "zstd;q=0.5, gzip": "gzip", "zstd;q=0, br": ""} {
			text, encoding := node.getDecoded(t, request[0], "Accept", request[1], "Accept-Encoding", accepted)
			require.Equal(t, expectedEncoding, encoding, accepted)
			require.True(t, text == expected, "%v differs with %q", request, accepted)
		}
	}

	for query, expectedCount := range map[string]int{"": eventCount, "&limit=3": 3, "&limit=10500": 10_500, "&limit=50000": eventCount} {
		text, _ := node.getDecoded(t, "/v1/events?stream_prefix=hq/a"+query, "Accept", eventtable.ArrowMediaType)
		batches, err := ipc.NewReader(strings.NewReader(text))
		require.NoError(t, err)
		rowCount := 0
		for batches.Next() {
			ids := batches.RecordBatch().Column(batches.Schema().FieldIndices("id")[0])
			for index := range ids.Len() {
				require.Equal(t, fmt.Sprint(rowCount), ids.ValueStr(index))
				rowCount++
			}
		}
		require.NoError(t, batches.Err())
		require.Equal(t, expectedCount, rowCount, query)
	}
	node.requireError(t, api.CodeUnknownRealm, http.MethodGet, "/v1/events?realm=other", "", "Accept", eventtable.ArrowMediaType)
	node.requireError(t, api.CodeInvalidArgument, http.MethodGet, "/v1/events?wait=true", "", "Accept", eventtable.ArrowMediaType)
	node.requireError(t, api.CodeInvalidArgument, http.MethodGet, "/v1/events?min_position=1", "", "Accept", eventtable.ArrowMediaType)
}

func TestArrowStreamIsRefusedIfItsClientStopsAfterAnyZstdFrameButTheLast(t *testing.T) {
	t.Parallel()
	const frameMagic = "\x28\xb5\x2f\xfd"
	_, node := startSingleNode(t)
	node.post(t, "/v1/streams/hq/a", formatAppend(0, api.MaxAppendEvents, "0"))
	node.post(t, "/v1/streams/hq/a", formatAppend(api.MaxAppendEvents, 2000, "0"))
	response := node.send(t, http.MethodGet, "/v1/events", nil, "Accept", eventtable.ArrowMediaType, "Accept-Encoding", "zstd")
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	prefixCount := 0
	for end := 1; end < len(body); end++ {
		if !bytes.HasPrefix(body[end:], []byte(frameMagic)) {
			continue
		}
		decoded, err := zstd.DecodeTo(nil, body[:end])
		if err != nil {
			continue // The magic number is within a frame.
		}
		batches, err := ipc.NewReader(bytes.NewReader(decoded))
		for err == nil && batches.Next() {
			require.NotZero(t, batches.RecordBatch().NumRows())
		}
		require.True(t, err != nil || batches.Err() != nil, "the first %d frames are a valid stream", prefixCount+1)
		prefixCount++
	}
	require.GreaterOrEqual(t, prefixCount, 3)
}
