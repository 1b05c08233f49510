package grpcapi

import (
	"context"
	"iter"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/bufferpool"
	"github.com/kolvana/realmlog/internal/readbudget"
	"github.com/kolvana/realmlog/internal/wire"
)

func startReadCall(ctx context.Context) (_ context.Context, endCall func()) {
	client, _ := peer.FromContext(ctx)
	return readbudget.StartCall(ctx, client.LocalAddr)
}

// chargeUnaryRead encodes a page itself, because gRPC keeps the response after the handler has returned.
func chargeUnaryRead(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	switch info.FullMethod {
	case pb.Store_ReadStream_FullMethodName, pb.Store_ReadEvents_FullMethodName, pb.Store_ListStreams_FullMethodName:
	default:
		return handle(ctx, request)
	}
	ctx, endCall := startReadCall(ctx)
	defer endCall()
	response, err := handle(ctx, request)
	if err != nil {
		return nil, err
	}
	return encodePage(ctx, response.(wire.FastMarshaler))
}

// chargeStreamingRead applies to the server-streaming calls of every service.
func chargeStreamingRead(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if info.IsClientStream {
		return handle(server, stream)
	}
	ctx, endCall := startReadCall(stream.Context())
	defer endCall()
	return handle(server, chargedStream{stream, ctx})
}

type chargedStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s chargedStream) Context() context.Context { return s.ctx }

// encodePage returns message in a buffer that counts against the read budget until it is freed.
func encodePage(ctx context.Context, message wire.FastMarshaler) (mem.Buffer, error) {
	data := bufferpool.Get(message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(*data); err != nil {
		return nil, err
	}
	return wire.NewTrackedBuffer(data, readbudget.HoldEncodedPage(ctx, cap(*data))), nil
}

// Messages are pooled, so that an idle subscription has none.
var (
	eventPages  = sync.Pool{New: func() any { return new(pb.EventPage) }}
	streamPages = sync.Pool{New: func() any { return new(pb.StreamPage) }}
)

func encodeEventPage(ctx context.Context, page api.EventPage) (mem.Buffer, error) {
	message := wire.ToEventPage(page, eventPages.Get().(*pb.EventPage))
	defer eventPages.Put(message)
	defer releaseEvents(page.Events, message.Events)
	return encodePage(ctx, message)
}

func encodeStreamPage(ctx context.Context, page api.StreamPage) (mem.Buffer, error) {
	message := wire.ToStreamPage(page, streamPages.Get().(*pb.StreamPage))
	defer streamPages.Put(message)
	defer releaseEvents(page.Events, message.Events)
	return encodePage(ctx, message)
}

// releaseEvents removes the references to the blocks from which events were read.
func releaseEvents(events []api.Event, messages []*pb.Event) {
	clear(events)
	for _, message := range messages {
		message.Stream, message.Id, message.Type, message.Data, message.Metadata = "", "", "", nil, nil
	}
}

// sendPages blocks while the client does not read. gRPC queues messages until they exceed 64 KiB.
func sendPages[Page any](stream grpc.ServerStream, pages iter.Seq2[Page, error], encode func(context.Context, Page) (mem.Buffer, error)) error {
	for page, err := range pages {
		if err != nil {
			return wire.ToStatusError(api.AsError(err, api.CodeUnavailable))
		}
		encoded, err := encode(stream.Context(), page)
		if err != nil {
			return err
		}
		if err := stream.SendMsg(encoded); err != nil {
			return err
		}
	}
	return nil
}
