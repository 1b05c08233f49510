package compat_test

import (
	"io"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/test/harness"
)

// batchCall uses the generated stubs of the Go client, whose API has no BatchAppend.
type batchCall struct {
	streams.Streams_BatchAppendClient
	t testing.TB
}

func (c connection) startBatchCall(address string) batchCall {
	channel, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = channel.Close() })
	call, err := streams.NewStreamsClient(channel).BatchAppend(c.ctx)
	require.NoError(c.t, err)
	return batchCall{call, c.t}
}

// newBatches returns an append with one message for each of the space-separated types.
func newBatches(stream, types string, dataBytes int) (messages []*streams.BatchAppendReq) {
	newID := func() *shared.UUID { return &shared.UUID{Value: &shared.UUID_String_{String_: uuid.NewString()}} }
	correlationID := newID()
	for _, event := range newEvents(types) {
		proposed := &streams.BatchAppendReq_ProposedMessage{Id: newID(), Metadata: map[string]string{"type": event.EventType}, Data: make([]byte, dataBytes)}
		messages = append(messages, &streams.BatchAppendReq{CorrelationId: correlationID, ProposedMessages: []*streams.BatchAppendReq_ProposedMessage{proposed}})
	}
	messages[0].Options = &streams.BatchAppendReq_Options{
		StreamIdentifier: &shared.StreamIdentifier{StreamName: []byte(stream)}, ExpectedStreamPosition: &streams.BatchAppendReq_Options_Any{},
	}
	messages[len(messages)-1].IsFinal = true
	return messages
}

func (b batchCall) sendMessages(messages ...*streams.BatchAppendReq) {
	for _, message := range messages {
		require.NoError(b.t, b.Send(message))
	}
}

// exchangeMessages returns the response to the last of messages.
func (b batchCall) exchangeMessages(messages ...*streams.BatchAppendReq) *streams.BatchAppendResp {
	b.sendMessages(messages...)
	response, err := b.Recv()
	require.NoError(b.t, err)
	require.Equal(b.t, messages[len(messages)-1].CorrelationId.GetString_(), response.CorrelationId.GetString_())
	return response
}

func requireBatchError(t *testing.T, response *streams.BatchAppendResp, expected codes.Code, details proto.Message) {
	t.Helper()
	require.EqualValues(t, expected, response.GetError().GetCode(), response)
	require.Len(t, response.GetError().Details, 1)
	require.NoError(t, response.GetError().Details[0].UnmarshalTo(details))
}

func TestBatchAppendAnswersEachAppendSeparately(t *testing.T) {
	local, c := startSingleNode(t)
	call := c.startBatchCall(local.Node("hq-1").GRPCAddress)
	outer, inner := newBatches("s", "C D", 300_000), newBatches("s", "A B", 1)
	inner[0].Options.DeadlineOption = &streams.BatchAppendReq_Options_Deadline_21_10_0{Deadline_21_10_0: timestamppb.New(time.Now().Add(-time.Hour))}
	require.EqualValues(t, 1, call.exchangeMessages(inner[0], outer[0], inner[1]).GetSuccess().GetCurrentRevision())
	success := call.exchangeMessages(outer[1]).GetSuccess()
	events, err := c.readStream("s")
	require.NoError(t, err)
	require.Equal(t, events[3].Position.Commit, success.GetPosition().GetCommitPosition())
	require.True(t, proto.Equal(success, call.exchangeMessages(outer...).GetSuccess()), "a retry returns the original result")

	stale, conflict := newBatches("s", "E", 1), &shared.WrongExpectedVersion{}
	stale[0].Options.ExpectedStreamPosition = &streams.BatchAppendReq_Options_StreamPosition{StreamPosition: 1}
	requireBatchError(t, call.exchangeMessages(stale...), codes.Aborted, conflict)
	require.Equal(t, []uint64{1, 3}, []uint64{conflict.GetExpectedStreamPosition(), conflict.GetCurrentStreamRevision()})
	requireBatchError(t, call.exchangeMessages(newBatches("s", "E E E E E E E E E E E", api.MaxEventBytes)...), codes.InvalidArgument, &shared.MaximumAppendSizeExceeded{})
	requireBatchError(t, call.exchangeMessages(newBatches("s", "E $> E", 1)...), codes.Unimplemented, &shared.BadRequest{})
	requireBatchError(t, call.exchangeMessages(newBatches("$$s", "$metadata", 1)...), codes.InvalidArgument, &shared.BadRequest{})
	requireBatchError(t, call.exchangeMessages(outer[1]), codes.InvalidArgument, &shared.BadRequest{})

	call.sendMessages(newBatches("s", "Incomplete Unsent", 1)[0])
	require.NoError(t, call.CloseSend())
	require.ErrorIs(t, extractError(call.Recv()), io.EOF)
	require.Equal(t, "A B C D", c.readTypes("s", kurrentdb.Start{}, kurrentdb.Forwards))
}

func TestBatchAppendCommitsPipelinedAppendsInOrder(t *testing.T) {
	const appendCount = 400
	local, c := startSingleNode(t)
	call := c.startBatchCall(local.Node("hq-1").GRPCAddress)
	expected, received := map[string]uint64{}, map[string]uint64{}
	for index := range appendCount {
		messages := newBatches("s", strconv.Itoa(index), 1)
		expected[messages[0].CorrelationId.GetString_()] = uint64(index)
		call.sendMessages(messages...)
	}
	require.NoError(t, call.CloseSend())
	for range appendCount {
		response, err := call.Recv()
		require.NoError(t, err)
		require.Nil(t, response.GetError())
		received[response.CorrelationId.GetString_()] = response.GetSuccess().GetCurrentRevision()
	}
	require.Equal(t, expected, received)
	require.ErrorIs(t, extractError(call.Recv()), io.EOF)
}

func TestBatchAppendBoundsItsMemory(t *testing.T) {
	local, c := startSingleNode(t)
	stalled, nested := c.startBatchCall(local.Node("hq-1").GRPCAddress), c.startBatchCall(local.Node("hq-1").GRPCAddress)
	// Only the sum of these messages needs a reservation, and with it comes the timeout.
	stalled.sendMessages(newBatches("s", "A B C Unsent", 2000)[:3]...)
	nested.sendMessages(&streams.BatchAppendReq{ProposedMessages: slices.Repeat([]*streams.BatchAppendReq_ProposedMessage{{}}, protoconv.MaxNestedMessages+1)})
	require.ErrorContains(t, extractError(nested.Recv()), "nested messages")
	require.ErrorContains(t, extractError(stalled.Recv()), "stalled")
}

func TestBatchAppendWithoutMajorityTimesOutAndThenEnds(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	leader, followers := local.WaitForLeader("hq"), local.ListFollowers("hq")
	call := connectClient(t, local, "hq", "").startBatchCall(leader.GRPCAddress)
	require.NotNil(t, call.exchangeMessages(newBatches("s", "A", 1)...).GetSuccess())
	local.Kill(followers[0].Name, followers[1].Name)
	limited := newBatches("s", "B", 1)
	limited[0].Options.DeadlineOption = &streams.BatchAppendReq_Options_Deadline{Deadline: durationpb.New(time.Nanosecond)}
	requireBatchError(t, call.exchangeMessages(limited...), codes.DeadlineExceeded, &shared.Timeout{})
	limited[0].Options.DeadlineOption = &streams.BatchAppendReq_Options_Deadline{Deadline: durationpb.New(harness.Timeout)}
	for {
		call.sendMessages(limited...)
		response, err := call.Recv()
		if err != nil {
			require.Equal(t, codes.Unavailable, status.Code(err), "this code makes a client select another node")
			return
		}
		requireBatchError(t, response, codes.DeadlineExceeded, &shared.Timeout{})
	}
}
