// Package mux runs typed streams and request-response calls over one connection.
package mux

import (
	"cmp"
	"context"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-yamux/v5"
)

const (
	// MaxStreams bounds the concurrent streams that the other end may open.
	MaxStreams = 4096
	// acceptBacklog bounds the streams that are opened and not yet accepted. Both ends must have the same value.
	acceptBacklog = 2048
	// writeTimeout only has to exceed the owner's own detection of a silent connection.
	writeTimeout = 10 * time.Minute
)

// Options configures a Session.
type Options struct {
	// Dialed must be true at exactly one end.
	Dialed bool
	// WindowBytes bounds the unread bytes of each stream; 0 selects 256 KiB.
	WindowBytes uint32
	// SendLimit, unless nil, caps what this end sends.
	SendLimit *SendLimit
}

// Kind tells the other end what a stream is for.
type Kind byte

// kindKeepalive has no Handler.
const kindKeepalive Kind = math.MaxUint8

// Handler serves one stream, which is closed when it returns. Its ctx ends with the session.
type Handler func(ctx context.Context, stream *Stream)

// Session is one end of a multiplexed connection. Methods are safe for concurrent use.
type Session struct {
	conn                          *meteredConn
	session                       *yamux.Session
	isPinging, isSendingKeepalive atomic.Bool
	// receivedAtPing is the count of received bytes at the last call of Ping.
	receivedAtPing atomic.Uint64
	roundTrip      atomic.Int64
}

// NewSession takes ownership of conn.
func NewSession(conn net.Conn, options Options) *Session {
	metered := &meteredConn{Conn: conn, limit: cmp.Or(options.SendLimit, new(SendLimit))}
	metered.ctx, metered.cancel = context.WithCancel(context.Background())
	config := yamux.DefaultConfig()
	config.AcceptBacklog, config.MaxIncomingStreams = acceptBacklog, MaxStreams
	config.ConnectionWriteTimeout, config.LogOutput = writeTimeout, io.Discard
	// The owner sends the keepalives, and a fixed window needs no round trip time.
	config.EnableKeepAlive, config.MeasureRTTInterval = false, math.MaxInt64
	config.InitialStreamWindowSize = max(config.InitialStreamWindowSize, options.WindowBytes)
	config.MaxStreamWindowSize = config.InitialStreamWindowSize
	start := yamux.Server
	if options.Dialed {
		start = yamux.Client
	}
	session, err := start(metered, config, nil)
	if err != nil {
		panic(err) // Only an invalid config fails.
	}
	started := &Session{conn: metered, session: session}
	started.Ping() // This joins the ping with which yamux starts, so that later calls know it is unanswered.
	return started
}

// Open starts a stream. The other end's handler does not run if Open fails.
func (s *Session) Open(kind Kind) (*Stream, error) {
	raw, err := s.session.OpenStream(context.Background())
	if err != nil {
		return nil, err
	}
	stream := &Stream{raw: raw}
	if _, err := stream.Write([]byte{byte(kind)}); err != nil {
		_ = stream.Close()
		return nil, err
	}
	return stream, nil
}

// Serve runs the handlers of incoming streams until the connection fails or ctx
// is done. It then closes the session, waits for them and returns the cause.
func (s *Session) Serve(ctx context.Context, handlers map[Kind]Handler) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, s.Close)
	slots := make(chan struct{}, MaxStreams)
	for {
		raw, err := s.session.AcceptStream()
		if err != nil {
			return err
		}
		stream := &Stream{raw: raw}
		select {
		case slots <- struct{}{}:
		case <-s.session.CloseChan():
			return yamux.ErrSessionShutdown
		}
		running.Go(func() {
			defer func() { <-slots }()
			defer stream.Close()
			var kind [1]byte
			if _, err := io.ReadFull(stream, kind[:]); err == nil && handlers[Kind(kind[0])] != nil {
				handlers[Kind(kind[0])](ctx, stream)
			}
		})
	}
}

// Ping makes the other end send a few bytes, and does not wait for them. While an earlier one is unanswered,
// it only acknowledges the bytes received since the last call, behind which that answer may be queued.
func (s *Session) Ping() { s.PingAcknowledging(0) }

// PingAcknowledging is Ping for a session that shares its path with others, which have received otherBytes in total.
func (s *Session) PingAcknowledging(otherBytes uint64) {
	received := s.conn.received.Load() + otherBytes
	hasReceived := s.receivedAtPing.Swap(received) != received
	if s.isPinging.Swap(true) {
		if hasReceived {
			s.sendKeepalive()
		}
		return
	}
	go func() {
		defer s.isPinging.Store(false)
		if elapsed, err := s.session.Ping(); err == nil && (s.RoundTrip() == 0 || elapsed < s.RoundTrip()) {
			s.roundTrip.Store(int64(elapsed))
		}
	}()
}

// sendKeepalive opens and closes a stream, because yamux sends only one ping at a time.
func (s *Session) sendKeepalive() {
	if s.isSendingKeepalive.Swap(true) {
		return
	}
	go func() {
		defer s.isSendingKeepalive.Store(false)
		if stream, err := s.Open(kindKeepalive); err == nil {
			_ = stream.Close()
		}
	}()
}

// RoundTrip returns about the shortest time that a Ping has taken, or 0 before the first answer.
func (s *Session) RoundTrip() time.Duration { return time.Duration(s.roundTrip.Load()) }

// Traffic returns the cumulative byte counts of the connection.
func (s *Session) Traffic() (sent, received uint64) {
	return s.conn.sent.Load(), s.conn.received.Load()
}

// WaitForBandwidth counts byteCount bytes that another connection sends against Options.SendLimit.
func (s *Session) WaitForBandwidth(ctx context.Context, byteCount int) error {
	for limiter := s.conn.limit.limiter.Load(); limiter != nil && byteCount > 0; byteCount -= limiter.Burst() {
		if err := limiter.WaitN(ctx, min(byteCount, limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}

// StreamCount returns the count of streams that this end has not closed.
func (s *Session) StreamCount() int { return s.session.NumStreams() }

// IsClosed reports whether the session has failed or been closed.
func (s *Session) IsClosed() bool { return s.session.IsClosed() }

// Close closes the connection, which fails every stream and discards the frames that are still queued.
func (s *Session) Close() { _ = s.session.Close() }

// meteredConn counts bytes and applies the bandwidth cap.
type meteredConn struct {
	net.Conn
	sent, received atomic.Uint64
	limit          *SendLimit
	ctx            context.Context
	cancel         context.CancelFunc
}

func (c *meteredConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.received.Add(uint64(count))
	return count, err
}

func (c *meteredConn) Write(data []byte) (int, error) {
	limiter := c.limit.limiter.Load()
	if limiter == nil {
		return c.writeCounted(data)
	}
	return writeChunks(data, limiter.Burst(), func(chunk []byte) (int, error) {
		if err := limiter.WaitN(c.ctx, len(chunk)); err != nil {
			return 0, err
		}
		return c.writeCounted(chunk)
	})
}

func (c *meteredConn) writeCounted(data []byte) (int, error) {
	c.sent.Add(uint64(len(data)))
	return c.Conn.Write(data)
}

func (c *meteredConn) Close() error {
	c.cancel()
	// Closing a TLS connection writes to it, which must not keep a reader waiting.
	_ = c.SetDeadline(time.Unix(1, 0))
	return c.Conn.Close()
}
