package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/socket"
	"github.com/kolvana/realmlog/internal/format"
)

const (
	handshakeTimeout = 15 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// ErrOtherProtocol is the result of Security.SecureServer if it has itself served the connection, whose client is not a node.
var ErrOtherProtocol = errors.New("the connection has been served by another protocol")

// Security encrypts a connection and proves the identity of its other end.
type Security interface {
	SecureClient(ctx context.Context, conn net.Conn) (net.Conn, Identity, error)
	SecureServer(ctx context.Context, conn net.Conn) (net.Conn, Identity, error)
	// RevocationDigest is equal at two ends that have the same revocations, and is not empty.
	RevocationDigest() string
	// MergeRevocations applies the result of EncodeRevocations at the other end, or refuses it.
	EncodeRevocations() []byte
	MergeRevocations(encoded []byte) error
}

// Endpoint implements Network for one listener. Set its exported fields before first use.
type Endpoint struct {
	Local Identity
	// OtherName, unless it is empty, is the realm name of the peers that have yet to follow a promotion or a demotion, or have preceded this node.
	OtherName string
	// AcceptsOtherRealms selects the callers: nodes of other realms, or else only peers.
	AcceptsOtherRealms bool
	// AnyRealmChannel, unless empty, is exempt from that selection.
	AnyRealmChannel Channel
	// Security is nil for plain connections, on which identities are unproven.
	Security Security
	// DialSocket opens a socket; nil selects TCP.
	DialSocket func(ctx context.Context, address string) (net.Conn, error)
	// MinFormat returns the version that the other end must support; nil selects format.Oldest.
	MinFormat func() format.Version
	// MaxHandshakes bounds the accepted connections that have not completed their handshake.
	MaxHandshakes int

	handlers sync.Map
}

// isSameRealm reports whether two names are equal, or are both those of the local realm.
func (e *Endpoint) isSameRealm(first, second string) bool {
	isLocal := func(realm string) bool { return realm == e.Local.Realm || realm != "" && realm == e.OtherName }
	return first == second || isLocal(first) && isLocal(second)
}

// Handle implements Network.
func (e *Endpoint) Handle(channel Channel, handler Handler) { e.handlers.Store(channel, handler) }

// Dial implements Network.
func (e *Endpoint) Dial(ctx context.Context, address string, expected Identity, channel Channel) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dialSocket := e.DialSocket
	if dialSocket == nil {
		dialSocket = socket.Dial
	}
	stream, err := dialSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	stopCancellation := context.AfterFunc(ctx, func() { _ = stream.Close() })
	conn, err := e.runClientHandshake(ctx, stream, expected, channel)
	if !stopCancellation() {
		if err == nil {
			_ = conn.Close()
		}
		err = ctx.Err()
	}
	if err != nil {
		_ = stream.Close()
		logHandshakeFailure("outbound", address, err)
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	conn.Socket, _ = stream.(*socket.Conn)
	return conn, nil
}

// Serve accepts connections until ctx is done, then closes listener and waits for the handlers.
func (e *Endpoint) Serve(ctx context.Context, listener net.Listener) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	pending := pendingHandshakes{byHost: map[string][]pendingSocket{}}
	for {
		stream, err := listener.Accept()
		switch {
		case err == nil:
			stream = socket.Wrap(stream)
			endHandshake := pending.addSocket(ctx, stream, cmp.Or(e.MaxHandshakes, DefaultMaxHandshakes))
			handlers.Go(func() { e.serveSocket(ctx, stream, endHandshake) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			slog.Warn("accept failed", "address", listener.Addr().String(), "error", err)
			_ = notify.Sleep(ctx, acceptRetryDelay)
		}
	}
}

func (e *Endpoint) serveSocket(ctx context.Context, stream net.Conn, endHandshake func()) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	_ = stream.SetDeadline(time.Now().Add(handshakeTimeout))
	conn, handler, err := e.runServerHandshake(ctx, stream)
	endHandshake()
	if conn != nil {
		defer conn.Close()
	}
	if errors.Is(err, ErrOtherProtocol) {
		return
	}
	if err != nil {
		logHandshakeFailure("inbound", stream.RemoteAddr().String(), err)
		return
	}
	_ = stream.SetDeadline(time.Time{})
	conn.Socket, _ = stream.(*socket.Conn)
	handler(ctx, conn)
}
