package link

import (
	"context"

	"github.com/kolvana/realmlog/internal/transport/mux"
)

// PriorityHandler is a Handler that serves the other end's OpenPriority.
type PriorityHandler interface {
	ServePriority(ctx context.Context, link *Link, stream *mux.Stream)
}

// OpenPriority returns a stream to the other end's ServePriority. It needs format.V3. The stream is on the control
// connection, because the send buffer of the bulk connection can hold many seconds of a slow or lossy link.
func (l *Link) OpenPriority() (*mux.Stream, error) {
	if err := l.checkOpen(); err != nil {
		return nil, err
	}
	return l.control.Open(kindPriority)
}

// CountBulkBytes returns what the bulk connection of a running link has sent in total.
func (l *Link) CountBulkBytes() uint64 {
	sent, _ := l.bulk.Traffic()
	return sent
}

// WaitForBandwidth counts byteCount bytes of a priority stream against the bandwidth cap of the bulk connection.
func (l *Link) WaitForBandwidth(ctx context.Context, byteCount int) error {
	return l.bulk.WaitForBandwidth(ctx, byteCount)
}

// WithLifetime returns a context that also ends when the link is retired.
func (l *Link) WithLifetime(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		select {
		case <-l.retired:
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

func (l *Link) newPriorityServer(handler Handler) mux.Handler {
	server, servesPriority := handler.(PriorityHandler)
	if !servesPriority {
		return nil
	}
	return func(ctx context.Context, stream *mux.Stream) {
		ctx, cancel := l.WithLifetime(ctx)
		defer cancel()
		context.AfterFunc(ctx, func() { _ = stream.Close() })
		server.ServePriority(ctx, l, stream)
	}
}
