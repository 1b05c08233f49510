package mesh

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	dialTimeout            = 3 * time.Second
	minBackoff, maxBackoff = 20 * time.Millisecond, 500 * time.Millisecond
	// A ping precedes a write at most once per pingInterval, and must be answered within pingTimeout.
	pingInterval = 2 * time.Second
	pingTimeout  = 3 * time.Second
	// maxQueuedBytes is the queue size from which messages are dropped.
	maxQueuedBytes = 32 << 20
	// writeChunkBytes is the size from which encoded messages are written without adding more.
	writeChunkBytes = 256 << 10
	// frameLengthBytes is the fixed width of the uvarint that precedes a message.
	frameLengthBytes = 4
)

// link is one outgoing connection with its queue.
type link struct {
	config              *Config
	name                string
	queued, peerStarted chan struct{}

	mutex       sync.Mutex
	address     string
	queue       []wire.Message
	queuedBytes int
}

func (l *link) enqueue(address string, message wire.Message) {
	l.mutex.Lock()
	if l.queuedBytes < maxQueuedBytes {
		l.address, l.queue, l.queuedBytes = address, append(l.queue, message), l.queuedBytes+message.EstimateBytes()
	}
	l.mutex.Unlock()
	notify.Signal(l.queued)
}

// takeQueue returns the queued messages, and reuses the array of spare.
func (l *link) takeQueue(spare []wire.Message) []wire.Message {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	messages := l.queue
	l.queue, l.queuedBytes = spare[:0], 0
	return messages
}

func (l *link) run(ctx context.Context) {
	for backoff := time.Duration(0); notify.WaitForSignal(ctx, l.queued); {
		if conn, refused := l.dial(ctx); conn != nil {
			connectedAt := time.Now()
			l.sendUntilClosed(ctx, conn)
			if time.Since(connectedAt) > maxBackoff {
				backoff = 0
			}
			// Dialing again at once tells a dead process from a lost connection.
			notify.Signal(l.queued)
		} else {
			l.takeQueue(nil)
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

func (l *link) dial(ctx context.Context) (conn *transport.Conn, refused bool) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	l.mutex.Lock()
	address := l.address
	l.mutex.Unlock()
	conn, err := l.config.Network.Dial(ctx, address, transport.Identity{Realm: l.config.Realm, Node: l.name}, Channel)
	if err != nil {
		slog.Debug("dialing a peer failed", "peer", l.name, "address", address, "error", err)
		return nil, ctx.Err() == nil
	}
	return conn, false
}

func (l *link) sendUntilClosed(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })

	var awaitsPong atomic.Bool
	monitor.Go(func() {
		defer cancel()
		for pong := make([]byte, 1); ; awaitsPong.Store(false) {
			if _, err := conn.Read(pong); err != nil {
				return
			}
			_ = conn.SetReadDeadline(time.Time{})
		}
	})

	var messages []wire.Message
	var buffer []byte
	var lastPing time.Time
	for notify.Signal(l.queued); notify.WaitForSignal(ctx, l.queued); clear(messages) {
		if time.Since(lastPing) >= pingInterval && awaitsPong.CompareAndSwap(false, true) {
			buffer, lastPing = append(buffer, 0), time.Now()
			_ = conn.SetReadDeadline(lastPing.Add(pingTimeout))
		}
		messages = l.takeQueue(messages)
		var err error
		if buffer, err = writeMessages(conn, buffer, messages); err != nil {
			return
		}
	}
}

// writeMessages writes buffer and then messages, and returns an empty buffer for reuse.
func writeMessages(conn net.Conn, buffer []byte, messages []wire.Message) ([]byte, error) {
	for len(buffer) > 0 || len(messages) > 0 {
		for ; len(messages) > 0 && len(buffer) < writeChunkBytes; messages = messages[1:] {
			buffer = appendFrame(buffer, &messages[0])
		}
		if _, err := conn.Write(buffer); err != nil {
			return nil, err
		}
		if buffer = buffer[:0]; cap(buffer) > 8*writeChunkBytes {
			buffer = nil
		}
	}
	return buffer, nil
}

// appendFrame pads the length to frameLengthBytes, so that message is encoded in place.
func appendFrame(buffer []byte, message *wire.Message) []byte {
	start := len(buffer)
	buffer = wire.AppendMessage(append(buffer, 0x80, 0x80, 0x80, 0), message)
	length := len(buffer) - start - frameLengthBytes
	for index := range frameLengthBytes {
		buffer[start+index] |= byte(length>>(7*index)) & 0x7f
	}
	return buffer
}
