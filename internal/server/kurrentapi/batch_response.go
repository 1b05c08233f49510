package kurrentapi

import (
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/kolvana/realmlog/api"
)

var (
	errBatchTimeout  = status.Error(codes.DeadlineExceeded, "the deadline of the append has passed; it may still commit")
	errBatchCanceled = status.Error(codes.Unavailable, "the call was canceled or its credentials have changed")
)

func (b *batchCall) newResponse(finished *batchedAppend) *streams.BatchAppendResp {
	response := &streams.BatchAppendResp{
		CorrelationId:    &shared.UUID{Value: &shared.UUID_String_{String_: finished.correlationID}},
		StreamIdentifier: &shared.StreamIdentifier{StreamName: []byte(finished.streamName)},
	}
	switch expected := finished.request.ExpectedVersion; expected {
	case api.AnyVersion:
		response.ExpectedStreamPosition = &streams.BatchAppendResp_Any{Any: &emptypb.Empty{}}
	case api.NoStream:
		response.ExpectedStreamPosition = &streams.BatchAppendResp_NoStream{NoStream: &emptypb.Empty{}}
	case api.StreamExists:
		response.ExpectedStreamPosition = &streams.BatchAppendResp_StreamExists{StreamExists: &emptypb.Empty{}}
	default:
		response.ExpectedStreamPosition = &streams.BatchAppendResp_StreamPosition{StreamPosition: uint64(expected)}
	}
	if finished.err == nil {
		response.Result = &streams.BatchAppendResp_Success_{Success: b.toBatchSuccess(finished.result)}
		return response
	}
	failure := status.Convert(convertStatus(finished.err))
	encoded := failure.Proto()
	// The clients' definition of the status has a single detail.
	if details, err := anypb.New(selectErrorDetails(finished, failure)); err == nil {
		encoded.Details = []*anypb.Any{details}
	}
	response.Result = &streams.BatchAppendResp_Error{Error: encoded}
	return response
}

func (b *batchCall) toBatchSuccess(result api.AppendResult) *streams.BatchAppendResp_Success {
	success := &streams.BatchAppendResp_Success{
		CurrentRevisionOption: &streams.BatchAppendResp_Success_CurrentRevision{CurrentRevision: uint64(result.LastVersion)},
		PositionOption:        &streams.BatchAppendResp_Success_NoPosition{NoPosition: &emptypb.Empty{}},
	}
	if result.LastVersion == api.NoStream {
		success.CurrentRevisionOption = &streams.BatchAppendResp_Success_NoStream{NoStream: &emptypb.Empty{}}
	}
	if position, isMerged := b.findPosition(b.call.Context(), result); isMerged {
		success.PositionOption = &streams.BatchAppendResp_Success_Position{Position: &shared.AllStreamPosition{CommitPosition: position, PreparePosition: position}}
	}
	return success
}

// selectErrorDetails returns the message by whose type clients classify failure.
func selectErrorDetails(failed *batchedAppend, failure *status.Status) proto.Message {
	switch {
	case api.CodeOf(failed.err) == api.CodeWrongExpectedVersion:
		return toBatchConflict(failed.request.ExpectedVersion, findCurrentVersion(failed.err))
	case api.CodeOf(failed.err) == api.CodeTooLarge:
		return &shared.MaximumAppendSizeExceeded{MaxAppendSize: api.MaxAppendBytes}
	case failure.Code() == codes.PermissionDenied:
		return &shared.AccessDenied{}
	case failure.Code() == codes.DeadlineExceeded:
		return &shared.Timeout{}
	default:
		// With shared.Unknown, the Node client would drop the message.
		return &shared.BadRequest{Message: failure.Message()}
	}
}

func toBatchConflict(expected, current api.Version) *shared.WrongExpectedVersion {
	conflict := &shared.WrongExpectedVersion{
		CurrentStreamRevisionOption: &shared.WrongExpectedVersion_CurrentStreamRevision{CurrentStreamRevision: uint64(current)},
	}
	if current == api.NoStream {
		conflict.CurrentStreamRevisionOption = &shared.WrongExpectedVersion_CurrentNoStream{CurrentNoStream: &emptypb.Empty{}}
	}
	switch expected {
	case api.NoStream:
		conflict.ExpectedStreamPositionOption = &shared.WrongExpectedVersion_ExpectedNoStream{ExpectedNoStream: &emptypb.Empty{}}
	case api.StreamExists:
		conflict.ExpectedStreamPositionOption = &shared.WrongExpectedVersion_ExpectedStreamExists{ExpectedStreamExists: &emptypb.Empty{}}
	default:
		conflict.ExpectedStreamPositionOption = &shared.WrongExpectedVersion_ExpectedStreamPosition{ExpectedStreamPosition: uint64(expected)}
	}
	return conflict
}
