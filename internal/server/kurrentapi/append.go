package kurrentapi

import (
	"context"
	"errors"
	"io"
	"math"
	"strings"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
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

var errMissingOptions = api.Errorf(api.CodeInvalidArgument, "the first message of an append must have options with an expected revision")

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
		return call.SendAndClose(toConflict(request.ExpectedVersion, findCurrentVersion(err)))
	default:
		return convertError(call, s.redirectDiskFull(call.Context(), request.Stream, err))
	}
}

// redirectDiskFull turns the disk_full of a follower for a stream of its realm into unavailable, after
// which clients select a node again. A full leader hands its role over, unless no majority has space and no node would help.
func (s streamsServer) redirectDiskFull(ctx context.Context, stream string, err error) error {
	if api.CodeOf(err) != api.CodeDiskFull || !s.names.isLocal(stream) {
		return err
	}
	if node, statusErr := s.backend.BriefStatus(ctx); statusErr != nil || node.State == api.StateLeader {
		return err
	}
	return api.Errorf(api.CodeUnavailable, "%v", err)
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
	for builder := (appendBuilder{request: request}); ; {
		message, err := call.Recv()
		if errors.Is(err, io.EOF) {
			return builder.request, s.validateAppend(builder.request)
		}
		if err == nil {
			err = builder.addEvent(message.GetProposedMessage())
		}
		if err != nil {
			return request, err
		}
	}
}

// validateAppend has the rules that the protocol adds to those of the store.
func (s streamsServer) validateAppend(request api.StreamAppend) error {
	described, isMetadata := strings.CutSuffix(request.Stream, api.MetadataStreamSuffix)
	if isReservedStream(request.Stream) || isMetadata && isSystemStream(described) {
		return s.names.newReservedStreamError(request.Stream)
	}
	if !isMetadata {
		return nil
	}
	for _, event := range request.Events {
		if err := validateMetadata(event.Data); err != nil {
			return err
		}
	}
	return nil
}

// proposedMessage is an event of Append or of BatchAppend.
type proposedMessage interface {
	GetId() *shared.UUID
	GetMetadata() map[string]string
	GetCustomMetadata() []byte
	GetData() []byte
}

// appendBuilder collects the events of an append that arrives in several messages.
type appendBuilder struct {
	request                   api.StreamAppend
	payloadBytes, memoryBytes int
}

func (b *appendBuilder) addEvent(message proposedMessage) error {
	event, err := fromProposedMessage(message)
	if err != nil {
		return err
	}
	b.request.Events = append(b.request.Events, event)
	b.payloadBytes += len(event.Data) + len(event.Metadata)
	b.memoryBytes += budget.CountEventBytes([]api.Event{{NewEvent: event}})
	if b.payloadBytes > api.MaxAppendBytes || len(b.request.Events) > api.MaxAppendEvents {
		return api.Errorf(api.CodeTooLarge, "the append exceeds the limit of %d events or %d bytes", api.MaxAppendEvents, api.MaxAppendBytes)
	}
	return nil
}

func fromProposedMessage(message proposedMessage) (api.NewEvent, error) {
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
		return 0, errMissingOptions
	}
}

// fromRevision saturates, so that neither the result nor its successor is one of the negative special versions.
func fromRevision(revision uint64) api.Version {
	return api.Version(min(revision, uint64(api.StreamEnd-1)))
}

// findPosition finds none for a forwarded append that is not yet in the local merged order.
// It returns no error, because the append has committed.
func (s streamsServer) findPosition(ctx context.Context, result api.AppendResult) (position uint64, isMerged bool) {
	last := []api.Event{{Position: result.Position}}
	base, err := s.readPositionBase(ctx)
	if err == nil {
		err = s.backend.AssignCursors(ctx, result.Stream, last)
	}
	return base.toPosition(last[0].Cursor), err == nil && last[0].Cursor > 0
}

func (s streamsServer) toSuccess(ctx context.Context, result api.AppendResult) *streams.AppendResp {
	success := &streams.AppendResp_Success{
		CurrentRevisionOption: &streams.AppendResp_Success_CurrentRevision{CurrentRevision: uint64(result.LastVersion)},
		PositionOption:        &streams.AppendResp_Success_NoPosition{NoPosition: &shared.Empty{}},
	}
	if result.LastVersion == api.NoStream {
		success.CurrentRevisionOption = &streams.AppendResp_Success_NoStream{NoStream: &shared.Empty{}}
	}
	if position, isMerged := s.findPosition(ctx, result); isMerged {
		success.PositionOption = &streams.AppendResp_Success_Position{Position: &streams.AppendResp_Position{CommitPosition: position, PreparePosition: position}}
	}
	return &streams.AppendResp{Result: &streams.AppendResp_Success_{Success: success}}
}

// findCurrentVersion returns the largest revision if conflict has none, as for a client without a read grant.
func findCurrentVersion(conflict error) api.Version {
	if current := api.AsError(conflict, api.CodeInternal).CurrentVersion; current != nil {
		return *current
	}
	return math.MaxInt64
}

func toConflict(expected, current api.Version) *streams.AppendResp {
	conflict := &streams.AppendResp_WrongExpectedVersion{
		CurrentRevisionOption: &streams.AppendResp_WrongExpectedVersion_CurrentRevision{CurrentRevision: uint64(current)},
	}
	if current == api.NoStream {
		conflict.CurrentRevisionOption = &streams.AppendResp_WrongExpectedVersion_CurrentNoStream{CurrentNoStream: &shared.Empty{}}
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
