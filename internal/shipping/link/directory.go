package link

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

// DirectoryExchange runs one end of the exchange of revocations, users and link settings until stream fails.
// It calls onSynchronized once the node enforces what remote had at the start.
type DirectoryExchange func(ctx context.Context, remote transport.Identity, stream *mux.Stream, onSynchronized func()) error

// directoryGate delays the other streams at the dialing end until the first exchange is complete. The
// accepting end answers the exchange when it sends its first advertisement, so the gate costs no round trip.
type directoryGate struct {
	opened   chan struct{}
	open     func()
	isServed atomic.Bool
}

// startDirectory requires l.control. The function fail ends the link.
func (l *Link) startDirectory(ctx context.Context, running *sync.WaitGroup, fail func(error)) *directoryGate {
	gate := &directoryGate{opened: make(chan struct{})}
	gate.open = sync.OnceFunc(func() { close(gate.opened) })
	if !l.ID.Dialed || l.ExchangeDirectory == nil || l.Format < format.V3 {
		gate.open()
		return gate
	}
	running.Go(func() {
		// The other end closes the stream at once if it has no directory.
		defer gate.open()
		if stream, err := l.control.Open(kindDirectory); err == nil {
			l.runExchange(ctx, stream, gate, fail)
		}
	})
	return gate
}

// runExchange fails the link if an exchange that has worked ends, because the link would then miss later revocations.
func (l *Link) runExchange(ctx context.Context, stream *mux.Stream, gate *directoryGate, fail func(error)) {
	l.directoryStreamCount.Store(1)
	defer l.directoryStreamCount.Store(0)
	isSynchronized := false
	err := l.ExchangeDirectory(ctx, l.Remote, stream, func() {
		isSynchronized = true
		gate.open()
	})
	if isSynchronized {
		fail(err)
	}
}

// newDirectoryServer serves one exchange per link.
func (l *Link) newDirectoryServer(gate *directoryGate, fail func(error)) mux.Handler {
	return func(ctx context.Context, stream *mux.Stream) {
		if !l.ID.Dialed && l.ExchangeDirectory != nil && !gate.isServed.Swap(true) {
			l.runExchange(ctx, stream, gate, fail)
		}
	}
}

// delayHandlers makes each of handlers wait for the gate, and returns them.
func (g *directoryGate) delayHandlers(handlers map[mux.Kind]mux.Handler) map[mux.Kind]mux.Handler {
	for kind, handle := range handlers {
		if handle != nil {
			handlers[kind] = func(ctx context.Context, stream *mux.Stream) {
				select {
				case <-g.opened:
					handle(ctx, stream)
				case <-ctx.Done():
				}
			}
		}
	}
	return handlers
}

// SetSendLimit replaces the configured cap on what this end sends over the bulk connection, or restores it unless isSet.
// The value 0 is no cap. It may be called before Run.
func (l *Link) SetSendLimit(mbitPerSecond float64, isSet bool) {
	if isSet {
		l.sendLimit.Set(mbitPerSecond * bytesPerMbit)
	} else {
		l.sendLimit.Set(l.bytesPerSecond)
	}
}
