package readbudget

import (
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// slotTimeout is how long a full Listener waits for a connection to end before it refuses new ones.
const slotTimeout = 250 * time.Millisecond

// WrapListener returns a listener whose connections charge their reads to b.
func (b *Budget) WrapListener(inner net.Listener, maxConnections int) *Listener {
	return &Listener{Listener: inner, budget: b, slots: make(chan struct{}, maxConnections), warnings: rate.Sometimes{Interval: time.Minute}}
}

// Listener has a limit of open connections. Further ones wait in the kernel's backlog while
// others keep ending, as in a burst of HTTP requests. Otherwise they are closed unread.
type Listener struct {
	net.Listener
	budget *Budget
	// slots has an item for each open connection.
	slots    chan struct{}
	warnings rate.Sometimes
}

// IsNearlyFull reports whether seven eighths of the limit are in use.
func (l *Listener) IsNearlyFull() bool { return len(l.slots)*8 >= cap(l.slots)*7 }

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	for timeout := slotTimeout; ; timeout = 0 {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.acquireSlot(timeout) {
			if tcp, isTCP := accepted.(syscall.Conn); isTCP {
				limitUnsentBytes(tcp)
			}
			return &connection{Conn: accepted, budget: l.budget, releaseSlot: sync.OnceFunc(func() { <-l.slots })}, nil
		}
		_ = accepted.Close()
		l.warnings.Do(func() {
			slog.Warn("refusing new client connections, because the port has reached its limit", "address", l.Addr().String(), "limit", cap(l.slots))
		})
	}
}

func (l *Listener) acquireSlot(timeout time.Duration) bool {
	// A select with an expired timer would ignore a free slot half of the time.
	var expired <-chan time.Time
	if len(l.slots) == cap(l.slots) {
		expired = time.After(timeout)
	}
	select {
	case l.slots <- struct{}{}:
		return true
	case <-expired:
		return false
	}
}

// limitUnsentBytes keeps the kernel from buffering several MiB for a stalled client.
// It does not limit the bytes in flight. It fails only for a socket that is already closed.
func limitUnsentBytes(tcp syscall.Conn) {
	const maxUnsentBytes = 128 << 10
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}

type connection struct {
	net.Conn
	budget      *Budget
	releaseSlot func()
	// The mutex of budget guards these.
	heldBytes int
	isClosed  bool
}

func (c *connection) Close() error {
	defer c.releaseSlot()
	defer c.budget.releaseConnection(c)
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *connection) CloseWrite() error {
	if tcp, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return tcp.CloseWrite()
	}
	return nil
}

// connectionAddress leads from a call to its connection. An address is all that
// both gRPC and net/http pass from a connection to a handler.
type connectionAddress struct {
	net.Addr
	connection *connection
}

func (c *connection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }
