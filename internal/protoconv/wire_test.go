package protoconv

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/event"
)

// populateValue gives every part of value a non-zero value, distinct unless it is a bool.
func populateValue(value reflect.Value, counter *int) {
	*counter++
	switch value.Kind() {
	case reflect.Struct:
		if value.Type() == reflect.TypeFor[time.Time]() {
			value.Set(reflect.ValueOf(time.UnixMicro(int64(*counter)).UTC()))
			return
		}
		for index := range value.NumField() {
			populateValue(value.Field(index), counter)
		}
		if info, isJobInfo := value.Addr().Interface().(*api.JobInfo); isJobInfo {
			info.Job.Version = "" // CodeVersion replaces it.
		}
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		populateValue(value.Elem(), counter)
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		populateValue(value.Index(0), counter)
		populateValue(value.Index(1), counter)
	case reflect.Map:
		value.Set(reflect.ValueOf(map[string]string{"key": "value"}))
	case reflect.String:
		value.SetString(fmt.Sprint("text-", *counter))
	case reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf(*counter).Convert(value.Type()))
	}
}

func newPopulated[Value any]() (value Value) {
	populateValue(reflect.ValueOf(&value).Elem(), new(int))
	return value
}

// transmitMessage passes message through Codec in both directions.
func transmitMessage[Message proto.Message](t *testing.T, message Message) Message {
	encoded, err := Codec{}.Marshal(message)
	require.NoError(t, err)
	decoded := message.ProtoReflect().New().Interface().(Message)
	require.NoError(t, Codec{}.Unmarshal(encoded, decoded))
	return decoded
}

func TestEveryFieldOfStatusAndBuildTypesHasAMessageField(t *testing.T) {
	types := []reflect.Type{reflect.TypeFor[api.Status]()}
	for method := range reflect.TypeFor[api.Builds]().Methods() {
		types = append(types, method.Type.In(1), method.Type.Out(0))
	}
	for _, valueType := range types {
		messageType, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("realmlog.v1." + valueType.Name()))
		require.NoError(t, err, valueType)
		original, decoded := reflect.New(valueType).Elem(), reflect.New(valueType).Elem()
		populateValue(original, new(int))
		copyFromMessage(transmitMessage(t, ToMessage(original.Interface(), messageType.New().Interface())).ProtoReflect(), decoded)
		require.Equal(t, original.Interface(), decoded.Interface())
	}
}

func requireRoundTrip[Value any, Message proto.Message](t *testing.T, encode func(Value) Message, decode func(Message) Value) {
	value := newPopulated[Value]()
	require.Equal(t, value, decode(transmitMessage(t, encode(value))))
}

func TestEveryFieldOfReadsAndErrorsIsTransmitted(t *testing.T) {
	requireRoundTrip(t, ToReadStreamRequest, func(message *pb.ReadStreamRequest) api.ReadStreamRequest {
		request := FromReadStreamRequest(message)
		require.False(t, request.OmitsPriority || request.ReadsEarlyResults, "only the node sets these fields")
		request.OmitsPriority = true
		request.ReadsEarlyResults = true
		return request
	})
	requireRoundTrip(t, ToReadEventsRequest, func(message *pb.ReadEventsRequest) api.ReadEventsRequest {
		request := FromReadEventsRequest(message)
		request.ReuseBuffers = true // This field concerns only the client.
		require.Nil(t, request.Filter.Grants, "only the node sets Grants")
		request.Filter.Grants = newPopulated[api.ReadEventsRequest]().Filter.Grants
		return request
	})
	requireRoundTrip(t, ToError, FromError)
	requireEncodedRoundTrip(t, newPopulated[api.StreamList](), EncodeStreamList, FromStreamList)
	requireEncodedRoundTrip(t, newPopulated[api.StreamPage](), EncodeStreamPage, FromStreamPage)
	requireEncodedRoundTrip(t, newPopulated[api.EventPage](), EncodeEventPage, FromEventPage)
}

// requireEncodedRoundTrip decodes with the standard protobuf runtime, as a client in another language would.
func requireEncodedRoundTrip[Value, Message any](t *testing.T, value Value, encode func(Value) event.Chunks, decode func(*Message) Value) {
	freeCount := 0
	buffers, message := NewTrackedBuffers(encode(value), func() { freeCount++ }), new(Message)
	require.NoError(t, proto.Unmarshal(buffers.Materialize(), any(message).(proto.Message)))
	require.Zero(t, freeCount)
	buffers.Free()
	require.Equal(t, 1, freeCount)
	require.Equal(t, value, decode(message))
}

func TestPagesOfNoneToManyChunksKeepTheirEventsInOrder(t *testing.T) {
	for _, eventCount := range []int{3000, 1, 0} {
		page := api.EventPage{Events: slices.Repeat([]api.Event{newPopulated[api.Event]()}, eventCount), Cursor: api.Cursor(eventCount)}
		for index := range page.Events {
			page.Events[index].Data = slices.Repeat([]byte{byte(index)}, max(index, api.MaxEventBytes>>index))
		}
		requireEncodedRoundTrip(t, page, EncodeEventPage, FromEventPage)
	}
}

func TestReusedAppendMessagesKeepNothingOfEarlierRequests(t *testing.T) {
	var (
		batch   pb.AppendBatch
		scratch []api.StreamAppend
	)
	for _, version := range []api.Version{0, api.NoStream, api.AnyVersion, api.StreamExists} {
		for _, appends := range [][]api.StreamAppend{newPopulated[[]api.StreamAppend](), {{Stream: "a/b", ExpectedVersion: version, Events: []api.NewEvent{{ID: "1"}}}}} {
			encoded, err := EncodeAppend(nil, appends)
			require.NoError(t, err)
			require.NoError(t, DecodeAppendBatch(encoded, &batch))
			scratch, err = FromAppendRequest(batch.Requests[0], scratch)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(appends), fmt.Sprint(scratch))
		}
	}
}

func TestAmbiguousExpectationsAreRefused(t *testing.T) {
	for _, part := range []*pb.StreamAppend{
		{},
		{ExpectedVersion: 3},
		{Expectation: pb.Expectation_EXPECTATION_ANY, ExpectedVersion: 3},
		{Expectation: pb.Expectation_EXPECTATION_VERSION, ExpectedVersion: int64(api.AnyVersion)},
		{Expectation: 99},
	} {
		_, err := FromAppendRequest(&pb.AppendRequest{Appends: []*pb.StreamAppend{part}}, nil)
		require.Equal(t, api.CodeInvalidArgument, api.CodeOf(err), part)
	}
}

func TestBatchOfTooManyMessagesIsRefusedBeforeDecoding(t *testing.T) {
	var batch pb.AppendBatch
	err := DecodeAppendBatch(bytes.Repeat([]byte{0x0a, 0}, MaxNestedMessages+1), &batch)
	require.Equal(t, api.CodeTooLarge, api.CodeOf(err))
	require.Empty(t, batch.Requests)
}

func TestEncodedMessageHoldsAtMostTwiceItsSize(t *testing.T) {
	for _, size := range []int{100, 1025, 33 << 10, 1<<20 + 1} {
		require.LessOrEqual(t, cap(allocateBuffer(size).ReadOnlyData()), 2*size)
	}
}

func TestTimeBoundsRoundUpToMicroseconds(t *testing.T) {
	require.Equal(t, int64(2), *toTimeBound(time.Unix(0, 1001)))
}

func FuzzDecodeAppendBatch(f *testing.F) {
	seed, err := EncodeAppend(nil, newPopulated[[]api.StreamAppend]())
	require.NoError(f, err)
	f.Add([]byte(BatchTiming{QueueDelay: time.Second, Timeout: time.Minute}.Append(seed)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var batch pb.AppendBatch
		bound := countNestedMessages(data, nestingPath)
		count, timing := InspectBatch(data)
		if DecodeAppendBatch(data, &batch) != nil {
			return
		}
		if count > 0 {
			require.Len(t, batch.Requests, count)
			require.EqualValues(t, batch.QueueDelayMs, timing.QueueDelay.Milliseconds())
		}
		count = len(batch.Requests)
		for _, request := range batch.Requests {
			_, _ = FromAppendRequest(request, nil)
			for _, part := range request.Appends {
				count += 1 + len(part.Events)
			}
		}
		require.LessOrEqual(t, count, bound)
	})
}
