package security_test

import (
	"strings"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/test/harness"
)

func TestBlocksOfALongReplayHaveOnlyGrantedEvents(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}})
	admin := f.NewClient("hq")
	for range 150 {
		var appends []api.StreamAppend
		for _, stream := range []string{"hq/orders/1", "hq/payroll/1", "hq/stock/1"} {
			part := api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion}
			for range 100 {
				part.Events = append(part.Events, api.NewEvent{ID: uuid.NewString(), Type: "Changed"})
			}
			appends = append(appends, part)
		}
		_, err := admin.Append(t.Context(), appends...)
		require.NoError(t, err)
	}
	f.WaitForMirror("hq", "site-01")
	credentials := f.addUser("reader", "read:hq/orders/", "read:hq/stock/")
	requireGranted := func(event api.Event) {
		require.True(t, strings.HasPrefix(event.Stream, "hq/orders/") || strings.HasPrefix(event.Stream, "hq/stock/"), event.Stream)
	}
	eventCount := 0
	for event, err := range api.ReplayEvents(t.Context(), f.connectClient(credentials, "hq"), api.ReadEventsRequest{}) {
		require.NoError(t, err)
		requireGranted(event)
		eventCount++
	}
	require.Equal(t, 30_000, eventCount)

	connection, err := credentials.DialGRPC(f.Node("hq-1").GRPCAddress)
	require.NoError(t, err)
	defer connection.Close()
	service := pb.NewReplayClient(connection)
	first, err := admin.ReadEvents(t.Context(), api.ReadEventsRequest{Limit: 1})
	require.NoError(t, err)
	plan, err := service.PlanReplay(t.Context(), protoconv.ToPlanRequest(replay.PlanRequest{Replay: api.ReadEventsRequest{Token: first.Token}}))
	require.NoError(t, err)
	require.Len(t, plan.Logs, 1, "the plan omits the site")

	request := replay.FetchRequest{Log: "hq", First: 1, Last: 40_000, History: first.History, Encodings: []replay.Encoding{replay.EncodingBlocks, replay.EncodingSelection}}
	large, err := service.FetchGroup(t.Context(), protoconv.ToFetchRequest(request))
	require.NoError(t, err)
	// A further range is answered only if it fits whole.
	batch, further := request, request
	further.First, further.Last = 1001, 2000
	batch.Last, batch.Further = 1000, []replay.FetchRequest{further}
	message, err := service.FetchGroup(t.Context(), protoconv.ToFetchRequest(batch))
	require.NoError(t, err)
	require.Len(t, message.Further, 1)
	for _, group := range []*pb.BlockGroup{large, message, message.Further[0]} {
		events, err := protoconv.FromGroup(group).DecodeEvents()
		require.NoError(t, err)
		require.NotEmpty(t, events)
		for _, event := range events {
			requireGranted(event)
		}
	}
	for log, prefix := range map[string]string{"hq": "hq/payroll/", "site-01": ""} {
		request.Log, request.Filter.StreamPrefix = log, prefix
		_, err = service.FetchGroup(t.Context(), protoconv.ToFetchRequest(request))
		require.Equal(t, api.CodePermissionDenied, protoconv.FromStatusError(err).Code)

		granted := replay.FetchRequest{Log: "hq", First: 1, Last: 1, History: first.History, Encodings: request.Encodings, Further: []replay.FetchRequest{request}}
		_, err = service.FetchGroup(t.Context(), protoconv.ToFetchRequest(granted))
		require.Equal(t, api.CodePermissionDenied, protoconv.FromStatusError(err).Code)
	}
}
