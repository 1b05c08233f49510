package kurrentapi

import (
	"context"
	"math"
	"strings"

	"github.com/google/uuid"
	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/protoconv"
)

// readCall is one read or subscription.
type readCall struct {
	streamsServer
	ctx     context.Context
	call    streams.Streams_ReadServer
	options *streams.ReadReq_Options
	base    positionBase
	// linkStream is the name of the $ce- or $et- stream that is read, or empty.
	linkStream string

	isSubscription, isBackward bool
	// remainingCount is how many more events the client has requested.
	remainingCount uint64
	// ageLimit is zero unless the stream has $maxAge.
	ageLimit ageLimit
	// lastVersion is that of the stream in the latest page, or nil.
	lastVersion *api.Version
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

func (r *readCall) serveRequest() (err error) {
	if r.base, err = r.readPositionBase(r.ctx); err != nil {
		return err
	}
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

// sendEvents sends up to remainingCount of the events of page, and clears page.
func (r *readCall) sendEvents(page []api.Event) error {
	count := min(uint64(len(page)), r.remainingCount)
	r.remainingCount -= count
	data, ends := r.encodeEvents(page[:count])
	clear(page)
	responses := protoconv.NewTrackedBuffers(event.Chunks{data}, budget.HoldEncodedPage(r.ctx, cap(*data)))
	defer responses.Free()
	start := 0
	for _, end := range ends {
		if err := r.call.SendMsg(mem.BufferSlice{responses[0].Slice(start, end)}); err != nil {
			return err
		}
		start = end
	}
	return nil
}

// encodeEvents returns one response for each event, and the offsets at which they end.
func (r *readCall) encodeEvents(events []api.Event) (data *[]byte, ends []int) {
	byteCount := 0
	for index := range events {
		byteCount += responseOverheadBytes + event.CountBytes(&events[index])
		if r.linkStream != "" {
			byteCount += linkOverheadBytes + len(r.linkStream) + len(events[index].Stream)
		}
	}
	data, ends = bufferpool.Get(byteCount), make([]int, len(events))
	*data = (*data)[:0]
	encoder := eventEncoder{
		names: r.names, base: r.base, usesStringIDs: r.options.GetUuidOption().GetString_() != nil,
		linkStream: r.linkStream, resolvesLinks: r.options.GetResolveLinks(),
	}
	for index := range events {
		*data = encoder.appendResponse(*data, &events[index])
		ends[index] = len(*data)
	}
	return data, ends
}

// formatType marks the events of a system stream, which is how clients recognize and exclude them.
func formatType(event *api.Event) string {
	if isSystemStream(event.Stream) && !strings.HasPrefix(event.Type, systemMarker) {
		return systemMarker + event.Type
	}
	return event.Type
}

// needsLastPosition reports whether the client waits for the last_stream_position after the events of a stream.
func (r *readCall) needsLastPosition() bool {
	return r.options.GetControlOption().GetCompatibility() >= 1
}

func (r *readCall) sendLastPosition(revision uint64) error {
	return r.call.Send(&streams.ReadResp{Content: &streams.ReadResp_LastStreamPosition{LastStreamPosition: revision}})
}

func (r *readCall) sendConfirmation() error {
	confirmation := &streams.ReadResp_SubscriptionConfirmation{SubscriptionId: uuid.NewString()}
	return r.call.Send(&streams.ReadResp{Content: &streams.ReadResp_Confirmation{Confirmation: confirmation}})
}

func (r *readCall) sendCaughtUp(caughtUp *streams.ReadResp_CaughtUp) error {
	caughtUp.Timestamp = timestamppb.Now()
	return r.call.Send(&streams.ReadResp{Content: &streams.ReadResp_CaughtUp_{CaughtUp: caughtUp}})
}
