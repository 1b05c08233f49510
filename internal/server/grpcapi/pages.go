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
	"github.com/kolvana/realmlog/internal/format"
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

// holdChunks returns a message that counts against the read budget until gRPC frees it.
func holdChunks(ctx context.Context, chunks event.Chunks) mem.BufferSlice {
	return protoconv.NewTrackedBuffers(chunks, budget.HoldEncodedPage(ctx, chunks.CountBytes()))
}

// encodeEventPage clears the events of page, so that a stalled call does not retain their blocks.
func (s storeServer) encodeEventPage(page api.EventPage) event.Chunks {
	defer clear(page.Events)
	return s.addFoundingID(protoconv.EncodeEventPage(page), page.History)
}

func (s storeServer) encodeStreamPage(page api.StreamPage) event.Chunks {
	defer clear(page.Events)
	return s.addFoundingID(protoconv.EncodeStreamPage(page), page.History)
}

// addFoundingID lets the clients and workers of format version 1 carry the history. It waits for
// version 2, because until then they can reach a node that refuses every founding_id but its own.
func (s storeServer) addFoundingID(page event.Chunks, id api.HistoryID) event.Chunks {
	if s.readFormatVersion != nil && s.readFormatVersion() >= format.V2 {
		protoconv.AppendFoundingID(page, id)
	}
	return page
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
