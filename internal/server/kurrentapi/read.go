package kurrentapi

import (
	"context"
	"math"
	"strconv"

	"github.com/google/uuid"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/shared"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kolvana/realmlog/api"
)

// readCall is one read or subscription.
type readCall struct {
	streamsServer
	ctx     context.Context
	call    streams.Streams_ReadServer
	options *streams.ReadReq_Options

	isSubscription, isBackward bool
	// remainingCount is how many more events the client has requested.
	remainingCount uint64
}

func (s streamsServer) Read(request *streams.ReadReq, call streams.Streams_ReadServer) error {
	options := request.GetOptions()
	r := &readCall{
		streamsServer: s, ctx: call.Context(), call: call, options: options, remainingCount: options.GetCount(),
		isSubscription: options.GetSubscription() != nil, isBackward: options.GetReadDirection() == streams.ReadReq_Options_Backwards,
	}
	if r.isSubscription {
		r.remainingCount = math.MaxUint64
	}
	return convertError(call, r.serveRequest())
}

func (r *readCall) serveRequest() error {
	switch {
	case r.options.GetCountOption() == nil || r.options.GetStreamOption() == nil:
		return api.Errorf(api.CodeInvalidArgument, "a read needs stream_option and count_option")
	case r.isSubscription && r.isBackward:
		return api.Errorf(api.CodeInvalidArgument, "read_direction must be forwards in a subscription")
	case r.options.GetAll() != nil:
		return r.serveAll()
	case r.options.GetFilter() != nil:
		return api.Errorf(api.CodeInvalidArgument, "a filter applies only to $all")
	default:
		return r.serveStream()
	}
}

// selectPageLimit is at least 1, so that a read of no events is still authorized and validated.
func (r *readCall) selectPageLimit() int {
	return int(max(1, min(r.remainingCount, api.DefaultPageEvents)))
}

// sendEvents sends up to remainingCount of events.
func (r *readCall) sendEvents(events []api.Event) error {
	events = events[:min(uint64(len(events)), r.remainingCount)]
	r.remainingCount -= uint64(len(events))
	for index := range events {
		if err := r.call.Send(r.toEventResponse(&events[index])); err != nil {
			return err
		}
	}
	return nil
}

func (r *readCall) toEventResponse(event *api.Event) *streams.ReadResp {
	contentType, cursor := jsonContentType, uint64(event.Cursor)
	if event.Binary {
		contentType = binaryContentType
	}
	return &streams.ReadResp{Content: &streams.ReadResp_Event{Event: &streams.ReadResp_ReadEvent{
		Position: &streams.ReadResp_ReadEvent_CommitPosition{CommitPosition: cursor},
		Event: &streams.ReadResp_ReadEvent_RecordedEvent{
			Id:               toUUID(event.ID, r.options.GetUuidOption().GetString_() != nil),
			StreamIdentifier: &shared.StreamIdentifier{StreamName: []byte(r.names.formatName(event.Stream))},
			StreamRevision:   uint64(event.Version), PreparePosition: cursor, CommitPosition: cursor,
			Metadata:       map[string]string{typeKey: formatType(event), contentTypeKey: contentType, createdKey: strconv.FormatInt(toTicks(event.Time), 10)},
			CustomMetadata: event.Metadata, Data: event.Data,
		},
	}}}
}

// formatType marks the events of a system stream, which is how clients recognize and exclude them.
func formatType(event *api.Event) string {
	if hasMarker(event.Stream, systemMarker) {
		return systemMarker + event.Type
	}
	return event.Type
}

func (r *readCall) sendConfirmation() error {
	confirmation := &streams.ReadResp_SubscriptionConfirmation{SubscriptionId: uuid.NewString()}
	return r.call.Send(&streams.ReadResp{Content: &streams.ReadResp_Confirmation{Confirmation: confirmation}})
}

func (r *readCall) sendCaughtUp(caughtUp *streams.ReadResp_CaughtUp) error {
	caughtUp.Timestamp = timestamppb.Now()
	return r.call.Send(&streams.ReadResp{Content: &streams.ReadResp_CaughtUp_{CaughtUp: caughtUp}})
}
