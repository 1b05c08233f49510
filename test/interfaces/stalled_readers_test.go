package interfaces

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/budget"
)

func dialWithSmallWindow(t testing.TB, address string) *grpc.ClientConn {
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// startStalledCalls makes callCount calls on a new connection, and waits until each is answered or aborted. It reads no message.
func startStalledCalls(t *testing.T, address, method string, request any, callCount int) {
	connection := dialWithSmallWindow(t, address)
	for range callCount {
		// A call fails if the node has evicted the connection.
		if stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, method); err == nil && stream.SendMsg(request) == nil {
			_, _ = stream.Header()
		}
	}
}

func (n httpNode) measureLiveHeap(t *testing.T) (byteCount int) {
	_, statistics, _ := strings.Cut(n.get(t, "/debug/pprof/heap?gc=1&debug=1").text, "# HeapAlloc = ")
	_, err := fmt.Sscan(statistics, &byteCount)
	require.NoError(t, err)
	return byteCount
}

func TestStalledReadersUseBoundedMemoryAndBlockNoOthers(t *testing.T) {
	t.Parallel()
	const eventCount = 24
	local, node := startSingleNode(t)
	store, payload := local.NewClient("hq"), bytes.Repeat([]byte("x"), api.MaxEventBytes)
	for version := range api.Version(eventCount) {
		_, err := store.Append(t.Context(), api.StreamAppend{Stream: "hq/a", ExpectedVersion: version - 1, Events: []api.NewEvent{{ID: fmt.Sprint(version), Type: "T", Data: payload}}})
		require.NoError(t, err)
	}
	requireReplay := func(reader api.Store, onFirstEvent func()) {
		var expected api.Version
		for event, err := range api.ReplayEvents(t.Context(), reader, api.ReadEventsRequest{After: 1}) {
			require.NoError(t, err)
			require.True(t, event.Version == expected && bytes.Equal(payload, event.Data), "version %d", expected)
			if expected++; expected == 1 {
				onFirstEvent()
			}
		}
		require.EqualValues(t, eventCount, expected)
	}
	requireReplay(local.NewClient("hq"), func() {
		// Without a bound, each of these 360 reads would hold at least 8 MiB.
		for range 20 {
			startStalledCalls(t, local.Node("hq-1").GRPCAddress, pb.Store_ReadStream_FullMethodName, &pb.ReadStreamRequest{Stream: "hq/a"}, 8)
			startStalledCalls(t, local.Node("hq-1").GRPCAddress, pb.Store_SubscribeEvents_FullMethodName, &pb.ReadEventsRequest{Wait: true}, 8)
			node.subscribe(t, "/v1/events", "")
			response := node.send(t, http.MethodGet, "/v1/streams/hq/a", nil)
			t.Cleanup(func() { _ = response.Body.Close() })
		}
		heapBytes := node.measureLiveHeap(t)
		t.Logf("live heap: %d MiB", heapBytes>>20)
		require.Less(t, heapBytes, budget.DefaultCapacity)
		requireReplay(store, func() {})
	})
}
