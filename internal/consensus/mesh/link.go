package mesh

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	dialTimeout            = 3 * time.Second
	minBackoff, maxBackoff = 20 * time.Millisecond, 500 * time.Millisecond
	// maxQueuedBytes is the queue size from which messages are dropped.
	maxQueuedBytes = 32 << 20
	// maxInlineBytes is the largest queue that flush writes itself. Larger ones
	// are worth the wake-up of the links' goroutines, which write in parallel.
	maxInlineBytes = 32 << 10
)

// link is one outgoing connection with its queue.
type link struct {
	config              *Config
	name                string
	queued, peerStarted chan struct{}
	// established is nil while there is no connection.
	established atomic.Pointer[connection]

	mutex   sync.Mutex
	address string
	// cancelAttempt ends the current dial or connection.
	cancelAttempt context.CancelFunc
	queue         []wire.Message
	queuedBytes   int
}

func (l *link) enqueue(address string, message wire.Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if address != l.address {
		// Both links to a peer must reach the same process.
		l.address = address
		l.cancelAttempt()
	}
	if l.queuedBytes < maxQueuedBytes {
		l.queue, l.queuedBytes = append(l.queue, message), l.queuedBytes+message.EstimateBytes()
	}
}

// takeQueue returns the queued messages unless they exceed maxBytes. It reuses the array of spare.
func (l *link) takeQueue(spare []wire.Message, maxBytes int) (messages []wire.Message, isTaken bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queuedBytes > maxBytes {
		return spare[:0], false
	}
	messages, l.queue, l.queuedBytes = l.queue, spare[:0], 0
	return messages, true
}

// flush writes the queue, or leaves to run whatever would have to wait.
func (l *link) flush() {
	if !l.writeInline() {
		notify.Signal(l.queued)
	}
}

func (l *link) writeInline() (isComplete bool) {
	c := l.established.Load()
	if c == nil || !c.writeMutex.TryLock() {
		return false
	}
	defer c.writeMutex.Unlock()
	if !c.canWriteInline() {
		return false
	}
	c.messages, isComplete = l.takeQueue(c.messages, maxInlineBytes)
	defer clear(c.messages)
	for remaining := c.messages; len(remaining) > 0; {
		var chunk []byte
		chunk, remaining = c.encodeChunk(remaining)
		if _, err := c.Write(chunk); err != nil {
			_ = c.Close() // This ends sendUntilClosed.
			return false
		}
	}
	return isComplete && c.canWriteInline()
}

func (l *link) run(ctx context.Context) {
	for backoff := time.Duration(0); notify.WaitForSignal(ctx, l.queued); {
		attemptContext, address := l.startAttempt(ctx)
		if conn, refused := l.dial(attemptContext, address); conn != nil {
			connectedAt := time.Now()
			l.sendUntilClosed(attemptContext, newConnection(conn))
			if time.Since(connectedAt) > maxBackoff {
				backoff = 0
			}
			// Dialing again at once tells a dead process from a lost connection.
			notify.Signal(l.queued)
		} else {
			l.takeQueue(nil, math.MaxInt)
			if refused {
				l.config.OnRefusal(l.name)
			}
		}
		select {
		case <-ctx.Done():
		case <-l.peerStarted:
		case <-time.After(backoff):
		}
		backoff = min(max(2*backoff, minBackoff), maxBackoff)
	}
}

// startAttempt returns the address to dial, and a context that ends when it changes.
func (l *link) startAttempt(ctx context.Context) (_ context.Context, address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cancelAttempt()
	ctx, l.cancelAttempt = context.WithCancel(ctx)
	return ctx, l.address
}

func (l *link) dial(ctx context.Context, address string) (conn *transport.Conn, refused bool) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := l.config.Network.Dial(ctx, address, transport.Identity{Realm: l.config.Realm, Node: l.name}, Channel)
	if err != nil {
		slog.Debug("dialing a peer failed", "peer", l.name, "address", address, "error", err)
		return nil, ctx.Err() == nil
	}
	return conn, false
}

func (l *link) sendUntilClosed(ctx context.Context, c *connection) {
	ctx, cancel := context.WithCancel(ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { _ = c.Close() })
	monitor.Go(func() {
		defer cancel()
		c.receivePongs()
	})
	l.established.Store(c)
	defer l.established.Store(nil)
	for notify.Signal(l.queued); notify.WaitForSignal(ctx, l.queued); {
		if l.writeQueue(c) != nil {
			return
		}
	}
}

func (l *link) writeQueue(c *connection) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.messages, _ = l.takeQueue(c.messages, math.MaxInt)
	defer clear(c.messages)
	return c.writeAndFlush(c.messages)
}
