package grpcapi

import (
	"context"
	"iter"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/protoconv"
)

func startReadCall(ctx context.Context) (_ context.Context, endCall func()) {
	client, _ := peer.FromContext(ctx)
	return budget.StartCall(ctx, client.LocalAddr)
}

func newReadHandler[Message, Request, Page any](
	convert func(*Message) Request, read func(context.Context, Request) (Page, error), encode func(Page) event.Chunks,
) grpc.MethodHandler {
	handle := func(ctx context.Context, message any) (any, error) {
		if err := refuseFoundingID(message); err != nil {
			return nil, err
		}
		ctx, endCall := startReadCall(ctx)
		defer endCall()
		page, err := read(ctx, convert(message.(*Message)))
		if err != nil {
			return nil, protoconv.ToStatusError(err)
		}
		return holdChunks(ctx, encode(page)), nil
	}
	return func(server any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
		message := new(Message)
		if err := decode(message); err != nil {
			return nil, err
		}
		if intercept == nil {
			return handle(ctx, message)
		}
		method, _ := grpc.Method(ctx)
		return intercept(ctx, message, &grpc.UnaryServerInfo{Server: server, FullMethod: method}, handle)
	}
}

// chargeStreamingRead applies to the server-streaming and bidirectional calls of every service.
func chargeStreamingRead(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if !info.IsServerStream {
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

func (s chargedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return refuseFoundingID(message)
}

// refuseFoundingID returns an error for a read that names its history only in the way of format version 1, whose check would be omitted.
func refuseFoundingID(message any) error {
	request, isRead := message.(interface {
		GetFoundingId() string
		GetHistory() uint64
	})
	if !isRead || request.GetFoundingId() == "" || request.GetHistory() != 0 {
		return nil
	}
	return protoconv.ToStatusError(api.Errorf(api.CodeInvalidArgument, "founding_id is no longer supported; upgrade the client, or pass history"))
}

// holdChunks returns a message that counts against the read budget until gRPC frees it.
func holdChunks(ctx context.Context, chunks event.Chunks) mem.BufferSlice {
	return protoconv.NewTrackedBuffers(chunks, budget.HoldEncodedPage(ctx, chunks.CountBytes()))
}

// encodeEventPage clears the events of page, so that a stalled call does not retain their blocks.
func encodeEventPage(page api.EventPage) event.Chunks {
	defer clear(page.Events)
	return protoconv.EncodeEventPage(page)
}

func encodeStreamPage(page api.StreamPage) event.Chunks {
	defer clear(page.Events)
	return protoconv.EncodeStreamPage(page)
}

// sendPages blocks while the client does not read. gRPC queues messages until they exceed 64 KiB.
func sendPages[Page any](stream grpc.ServerStream, pages iter.Seq2[Page, error], encode func(Page) event.Chunks) error {
	for page, err := range pages {
		if err != nil {
			return protoconv.ToStatusError(api.AsError(err, api.CodeUnavailable))
		}
		if err := stream.SendMsg(holdChunks(stream.Context(), encode(page))); err != nil {
			return err
		}
	}
	return nil
}
