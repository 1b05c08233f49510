package kurrentapi

import (
	"context"
	"errors"
	"io"
	"math"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
)

// Keys and values of an event's system metadata.
const (
	typeKey           = "type"
	contentTypeKey    = "content-type"
	createdKey        = "created"
	jsonContentType   = "application/json"
	binaryContentType = "application/octet-stream"
	linkEventType     = "$>"
)

func (s streamsServer) Append(call streams.Streams_AppendServer) error {
	request, err := s.receiveAppend(call)
	if err != nil {
		return convertError(call, err)
	}
	results, err := s.backend.Append(call.Context(), request)
	switch api.CodeOf(err) {
	case "":
		return call.SendAndClose(s.toSuccess(call.Context(), results[0]))
	case api.CodeWrongExpectedVersion:
		return call.SendAndClose(toConflict(request.ExpectedVersion, api.AsError(err, api.CodeInternal).CurrentVersion))
	default:
		return convertError(call, err)
	}
}

func (s streamsServer) receiveAppend(call streams.Streams_AppendServer) (request api.StreamAppend, err error) {
	first, err := call.Recv()
	if err != nil && !errors.Is(err, io.EOF) {
		return request, err
	}
	if request.ExpectedVersion, err = fromExpectedRevision(first.GetOptions()); err != nil {
		return request, err
	}
	request.Stream = s.names.parseName(string(first.GetOptions().GetStreamIdentifier().GetStreamName()))
	if hasMarker(request.Stream, systemMarker) {
		return request, newSystemStreamError(request.Stream)
	}
	request.Events, err = receiveEvents(call)
	return request, err
}

func receiveEvents(call streams.Streams_AppendServer) (events []api.NewEvent, _ error) {
	for byteCount := 0; byteCount <= api.MaxAppendBytes && len(events) <= api.MaxAppendEvents; {
		message, err := call.Recv()
		if errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		event, err := fromProposedMessage(message.GetProposedMessage())
		if err != nil {
			return nil, err
		}
		events, byteCount = append(events, event), byteCount+len(event.Data)+len(event.Metadata)
	}
	return nil, api.Errorf(api.CodeTooLarge, "the append exceeds the limit of %d events or %d bytes", api.MaxAppendEvents, api.MaxAppendBytes)
}

func fromProposedMessage(message *streams.AppendReq_ProposedMessage) (api.NewEvent, error) {
	event := api.NewEvent{
		ID: fromUUID(message.GetId()), Type: message.GetMetadata()[typeKey],
		Data: message.GetData(), Metadata: message.GetCustomMetadata(),
		Binary: message.GetMetadata()[contentTypeKey] != jsonContentType,
	}
	if event.Type == linkEventType {
		return event, status.Errorf(codes.Unimplemented, "event type %q is reserved: realmlog does not resolve links", linkEventType)
	}
	// Checking these now bounds the memory of an append that is still being received.
	return event, errors.Join(api.ValidateText("event id", event.ID, api.MaxEventIDBytes), api.ValidateText("event type", event.Type, api.MaxEventTypeBytes))
}

func fromExpectedRevision(options *streams.AppendReq_Options) (api.Version, error) {
	switch expected := options.GetExpectedStreamRevision().(type) {
	case *streams.AppendReq_Options_Any:
		return api.AnyVersion, nil
	case *streams.AppendReq_Options_NoStream:
		return api.NoStream, nil
	case *streams.AppendReq_Options_StreamExists:
		return api.StreamExists, nil
	case *streams.AppendReq_Options_Revision:
		return fromRevision(expected.Revision), nil
	default:
		return 0, api.Errorf(api.CodeInvalidArgument, "the first message of an append must have options with an expected revision")
	}
}

// fromRevision saturates, so that neither the result nor its successor is one of the negative special versions.
func fromRevision(revision uint64) api.Version {
	return api.Version(min(revision, uint64(api.StreamEnd-1)))
}

// toSuccess omits the position of a forwarded append that is not yet in the local merged order.
func (s streamsServer) toSuccess(ctx context.Context, result api.AppendResult) *streams.AppendResp {
	success := &streams.AppendResp_Success{
		CurrentRevisionOption: &streams.AppendResp_Success_CurrentRevision{CurrentRevision: uint64(result.LastVersion)},
		PositionOption:        &streams.AppendResp_Success_NoPosition{NoPosition: &shared.Empty{}},
	}
	if result.LastVersion == api.NoStream {
		success.CurrentRevisionOption = &streams.AppendResp_Success_NoStream{NoStream: &shared.Empty{}}
	}
	last := []api.Event{{Position: result.Position}}
	// The append has committed, so an error here must not fail it.
	if base, err := s.readPositionBase(ctx); err == nil && s.backend.AssignCursors(ctx, result.Stream, last) == nil && last[0].Cursor > 0 {
		position := base.toPosition(last[0].Cursor)
		success.PositionOption = &streams.AppendResp_Success_Position{Position: &streams.AppendResp_Position{CommitPosition: position, PreparePosition: position}}
	}
	return &streams.AppendResp{Result: &streams.AppendResp_Success_{Success: success}}
}

// toConflict reports the largest revision if current is nil, which it is for a client without a read grant.
func toConflict(expected api.Version, current *api.Version) *streams.AppendResp {
	conflict := &streams.AppendResp_WrongExpectedVersion{}
	switch {
	case current == nil:
		conflict.CurrentRevisionOption = &streams.AppendResp_WrongExpectedVersion_CurrentRevision{CurrentRevision: math.MaxInt64}
	case *current == api.NoStream:
		conflict.CurrentRevisionOption = &streams.AppendResp_WrongExpectedVersion_CurrentNoStream{CurrentNoStream: &shared.Empty{}}
	default:
		conflict.CurrentRevisionOption = &streams.AppendResp_WrongExpectedVersion_CurrentRevision{CurrentRevision: uint64(*current)}
	}
	switch expected {
	case api.NoStream:
		conflict.ExpectedRevisionOption = &streams.AppendResp_WrongExpectedVersion_ExpectedNoStream{ExpectedNoStream: &shared.Empty{}}
	case api.StreamExists:
		conflict.ExpectedRevisionOption = &streams.AppendResp_WrongExpectedVersion_ExpectedStreamExists{ExpectedStreamExists: &shared.Empty{}}
	default:
		conflict.ExpectedRevisionOption = &streams.AppendResp_WrongExpectedVersion_ExpectedRevision{ExpectedRevision: uint64(expected)}
	}
	return &streams.AppendResp{Result: &streams.AppendResp_WrongExpectedVersion_{WrongExpectedVersion: conflict}}
}
