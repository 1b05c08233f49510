package protoconv

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
)

// DecodeAppendBatch decodes data into batch, reusing its nested messages.
func DecodeAppendBatch(data Encoded, batch *pb.AppendBatch) error {
	return decodeBounded(data, nestingPath, batch)
}

// resizeMessages returns count non-nil messages, reusing those within the capacity of messages.
func resizeMessages[T any](messages []*T, count int) []*T {
	if count > cap(messages) {
		messages = slices.Grow(messages[:cap(messages)], count-cap(messages))
	}
	messages = messages[:count]
	if first := slices.Index(messages, nil); first >= 0 {
		storage := make([]T, count-first)
		for index := range storage {
			messages[first+index] = &storage[index]
		}
	}
	return messages
}

// EncodeAppend returns an AppendBatch with one request, reusing the memory of
// buffer. Concatenated batches are a valid batch.
func EncodeAppend(buffer Encoded, appends []api.StreamAppend) (Encoded, error) {
	batch := pb.AppendBatchFromVTPool()
	defer batch.ReturnToVTPool()
	batch.Requests = resizeMessages(batch.Requests, 1)
	request := batch.Requests[0]
	request.Appends = resizeMessages(request.Appends, len(appends))
	for partIndex, part := range request.Appends {
		source := &appends[partIndex]
		part.Stream, part.ExpectedHistory = source.Stream, uint64(source.ExpectedHistory)
		part.Expectation, part.ExpectedVersion = toExpectation(source.ExpectedVersion)
		part.OnDuplicate = pb.OnDuplicate_ON_DUPLICATE_UNSPECIFIED
		if source.SkipDuplicates {
			part.OnDuplicate = pb.OnDuplicate_ON_DUPLICATE_SKIP
		}
		part.Events = resizeMessages(part.Events, len(source.Events))
		for index, message := range part.Events {
			event := &source.Events[index]
			message.Id, message.Type, message.Data, message.Metadata = event.ID, event.Type, event.Data, event.Metadata
			message.Binary, message.Seal = event.Binary, event.Seal
		}
	}
	size := batch.SizeVT()
	buffer = slices.Grow(buffer[:0], size)[:size]
	_, err := batch.MarshalToSizedBufferVT(buffer)
	return buffer, err
}

func toExpectation(version api.Version) (pb.Expectation, int64) {
	switch version {
	case api.NoStream:
		return pb.Expectation_EXPECTATION_NO_STREAM, 0
	case api.AnyVersion:
		return pb.Expectation_EXPECTATION_ANY, 0
	case api.StreamExists:
		return pb.Expectation_EXPECTATION_STREAM_EXISTS, 0
	default:
		return pb.Expectation_EXPECTATION_VERSION, int64(version)
	}
}

func fromExpectation(part *pb.StreamAppend) (api.Version, error) {
	for _, version := range [...]api.Version{api.Version(max(part.ExpectedVersion, 0)), api.NoStream, api.AnyVersion, api.StreamExists} {
		if expectation, number := toExpectation(version); expectation == part.Expectation && number == part.ExpectedVersion {
			return version, nil
		}
	}
	return 0, api.Errorf(api.CodeInvalidArgument, "expectation %v with expected_version %d is invalid for stream %.255q", part.Expectation, part.ExpectedVersion, part.Stream)
}

// FromAppendRequest converts request, reusing the memory of scratch, which may be nil.
func FromAppendRequest(request *pb.AppendRequest, scratch []api.StreamAppend) ([]api.StreamAppend, error) {
	appends := slices.Grow(scratch[:0], len(request.Appends))[:len(request.Appends)]
	for index, part := range request.Appends {
		expectedVersion, err := fromExpectation(part)
		if err != nil {
			return nil, err
		}
		skipsDuplicates := part.OnDuplicate == pb.OnDuplicate_ON_DUPLICATE_SKIP
		if !skipsDuplicates && part.OnDuplicate != pb.OnDuplicate_ON_DUPLICATE_UNSPECIFIED {
			return nil, api.Errorf(api.CodeInvalidArgument, "on_duplicate %v is invalid for stream %.255q", part.OnDuplicate, part.Stream)
		}
		events := slices.Grow(appends[index].Events[:0], len(part.Events))
		for _, event := range part.Events {
			events = append(events, api.NewEvent{ID: event.Id, Type: event.Type, Data: event.Data, Metadata: event.Metadata, Binary: event.Binary, Seal: event.Seal})
		}
		appends[index] = api.StreamAppend{
			Stream: part.Stream, ExpectedVersion: expectedVersion, ExpectedHistory: api.HistoryID(part.ExpectedHistory),
			SkipDuplicates: skipsDuplicates, Events: events,
		}
	}
	return appends, nil
}

// ToAppendResults converts results, reusing the messages of scratch, which may be nil.
func ToAppendResults(results []api.AppendResult, scratch []*pb.AppendResult) []*pb.AppendResult {
	messages := resizeMessages(scratch, len(results))
	for index, message := range messages {
		result := &results[index]
		message.FirstVersion, message.LastVersion = int64(result.FirstVersion), int64(result.LastVersion)
		message.Position, message.History, message.Duplicate = uint64(result.Position), uint64(result.History), result.Duplicate
		message.Events = resizeMessages[pb.EventResult](nil, len(result.Events))
		for eventIndex, item := range message.Events {
			item.Version = int64(result.Events[eventIndex].Version)
			item.Duplicate = result.Events[eventIndex].Duplicate
		}
	}
	return messages
}

// OutcomeEncoder encodes the outcomes of appends without allocating. It is not safe for concurrent use.
type OutcomeEncoder struct{ outcome pb.AppendOutcome }

// AppendOutcome extends the AppendOutcomeBatch in batch by the outcome of request
// number sequence. An unclassified err is an unknown outcome.
func (e *OutcomeEncoder) AppendOutcome(batch Encoded, sequence uint64, results []api.AppendResult, err error) Encoded {
	const outcomesField = 1
	outcome := &e.outcome
	outcome.Sequence, outcome.Results, outcome.Error = sequence, ToAppendResults(results, outcome.Results), nil
	if err != nil {
		outcome.Error = ToError(api.AsError(err, api.CodeOutcomeUnknown))
	}
	size := outcome.SizeVT()
	batch = protowire.AppendVarint(protowire.AppendTag(batch, outcomesField, protowire.BytesType), uint64(size))
	return appendMessage(batch, size, outcome.MarshalToSizedBufferVT)
}

// FromOutcome converts outcome. The caller sets Stream in each result.
func FromOutcome(outcome *pb.AppendOutcome) ([]api.AppendResult, error) {
	if outcome.Error != nil {
		return nil, FromError(outcome.Error)
	}
	results := make([]api.AppendResult, len(outcome.Results))
	for index, message := range outcome.Results {
		results[index] = api.AppendResult{
			FirstVersion: api.Version(message.FirstVersion), LastVersion: api.Version(message.LastVersion),
			Position: api.Position(message.Position), History: api.HistoryID(message.History), Duplicate: message.Duplicate,
		}
		for _, item := range message.Events {
			results[index].Events = append(results[index].Events, api.EventResult{Version: api.Version(item.Version), Duplicate: item.Duplicate})
		}
	}
	return results, nil
}
