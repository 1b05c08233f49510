package client

import (
	"context"
	"errors"
	"io"
	"iter"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
)

type pageMessage interface {
	ResetVT()
	UnmarshalVTUnsafe(encoded []byte) error
}

// pageStream is a server-streaming read. The node sends pages ahead within the flow control
// window. After a failure another node continues behind the last page, in that page's history.
type pageStream[Request, Page any, Message pageMessage] struct {
	open       func(context.Context, pb.StoreClient, Request) (grpc.ClientStream, error)
	prepare    func(context.Context, *Request) error
	newMessage func() Message
	convert    func(Message) Page
	advance    func(*Request, Page) (hasMore bool)
	// mayEndEarly is true if the node may end the call without an error before the last page.
	mayEndEarly bool
}

func (p pageStream[Request, Page, Message]) readPages(ctx context.Context, c *Client, request Request) iter.Seq2[Page, error] {
	return prefetchItems(ctx, func(ctx context.Context) iter.Seq2[Page, error] {
		return func(yield func(Page, error) bool) {
			if err := p.deliverWithRetries(ctx, c, request, func(page Page) bool { return yield(page, nil) }); err != nil {
				c.histories.recordError(err)
				var noPage Page
				yield(noPage, err)
			}
		}
	})
}

func (p pageStream[Request, Page, Message]) deliverWithRetries(ctx context.Context, c *Client, request Request, deliver func(Page) bool) error {
	if err := p.prepare(ctx, &request); err != nil {
		return err
	}
	retry := retrier{client: c, kind: readCall}
	for {
		session, err := retry.acquireSession(ctx)
		if err == nil {
			err = p.deliverPages(ctx, session, request, func(page Page) bool {
				hasMore := p.advance(&request, page)
				retry = retrier{client: c, kind: readCall}
				c.router.reportActivity()
				return deliver(page) && hasMore
			})
		}
		if err == nil {
			return nil
		}
		if !retry.awaitRetry(ctx, session, err) {
			return retry.finish(ctx, err)
		}
	}
}

// deliverPages returns nil once deliver has returned false.
func (p pageStream[Request, Page, Message]) deliverPages(ctx context.Context, s *session, request Request, deliver func(Page) bool) error {
	ctx, cancel := s.bindContext(ctx)
	defer cancel()
	message := p.newMessage()
	// Receiving, decoding and consuming pages are three pipeline stages.
	for encoded, err := range prefetchItems(ctx, func(ctx context.Context) iter.Seq2[protoconv.Encoded, error] { return p.receivePages(ctx, s, request) }) {
		if p.mayEndEarly && errors.Is(err, io.EOF) {
			break
		}
		if message.ResetVT(); err == nil {
			err = message.UnmarshalVTUnsafe(encoded)
		}
		if status.Code(err) == codes.ResourceExhausted && protoconv.FromStatusError(err) == nil {
			// gRPC itself has refused the size of the request.
			return api.Errorf(api.CodeTooLarge, "%s", status.Convert(err).Message())
		}
		if err != nil {
			return s.classifyError(err, readCall)
		}
		if !deliver(p.convert(message)) {
			break
		}
	}
	return nil
}

// receivePages always ends with an error.
func (p pageStream[Request, Page, Message]) receivePages(ctx context.Context, s *session, request Request) iter.Seq2[protoconv.Encoded, error] {
	return func(yield func(protoconv.Encoded, error) bool) {
		stream, err := p.open(ctx, pb.NewStoreClient(s.node.connection), request)
		for err == nil {
			var encoded protoconv.Encoded
			err = stream.RecvMsg(&encoded)
			if err == nil && !yield(encoded, nil) {
				return
			}
		}
		yield(nil, err)
	}
}
