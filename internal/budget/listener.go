package budget

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// slotTimeout is how long a full Listener waits for a connection to end before it refuses new ones.
const slotTimeout = 250 * time.Millisecond

// connectionBytes is the reservation of the class Connection.
const connectionBytes = 40 << 10

// WrapListener returns a listener whose connections are clients of b.
func (b *Budget) WrapListener(inner net.Listener, maxConnections int) *Listener {
	maxConnections = int(min(int64(maxConnections), b.classes[Connection].maxBytes/connectionBytes))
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
	// largeWindowCount counts the open connections with LargeWindowBytes.
	largeWindowCount atomic.Int64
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
		if client := l.admitClient(accepted, timeout); client != nil {
			return client, nil
		}
		_ = accepted.Close()
		l.warnings.Do(func() {
			slog.Warn("refusing new client connections, because the port has reached its limit or the memory budget is full", "address", l.Addr().String(), "limit", cap(l.slots))
		})
	}
}

// admitClient returns nil if there is no room for accepted.
func (l *Listener) admitClient(accepted net.Conn, timeout time.Duration) *Client {
	if !l.acquireSlot(timeout) {
		return nil
	}
	client := &Client{Conn: accepted, budget: l.budget, acceptedAt: time.Now(), unsent: map[*Reservation]struct{}{}}
	client.hasLargeWindow = l.largeWindowCount.Load() < largeWindowClientCount
	if client.hasLargeWindow {
		l.largeWindowCount.Add(1)
	}
	reservation := client.NewReservation(Connection)
	client.release = sync.OnceFunc(func() {
		reservation.Release()
		l.budget.clients.Delete(client)
		if client.hasLargeWindow {
			l.largeWindowCount.Add(-1)
		}
		<-l.slots
	})
	if reservation.TryReserve(connectionBytes) != nil {
		client.release()
		return nil
	}
	client.limitUnsentBytes()
	l.budget.clients.Store(client, nil)
	return client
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

// Client is a connection from a Listener, and the owner of its reservations.
type Client struct {
	net.Conn
	budget         *Budget
	release        func()
	hasLargeWindow bool
	// lastReceipt and lastSend are the times of the last read and write, as durations since acceptedAt.
	acceptedAt            time.Time
	lastReceipt, lastSend atomic.Int64
	// The mutex of budget guards these.
	unsent   map[*Reservation]struct{}
	isClosed bool
}

// FindClient returns the Client whose LocalAddr is localAddress, or nil for any other address.
func FindClient(localAddress net.Addr) *Client {
	address, _ := localAddress.(clientAddress)
	return address.client
}

// NewReservation returns an empty Reservation, or nil if c is nil.
func (c *Client) NewReservation(class Class) *Reservation {
	if c == nil {
		return nil
	}
	return c.budget.NewReservation(class, c)
}

// WindowBytes returns the window of each call of c, which may be nil.
func (c *Client) WindowBytes() int {
	if c == nil || c.hasLargeWindow {
		return LargeWindowBytes
	}
	return SmallWindowBytes
}

// Read implements net.Conn.
func (c *Client) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.lastReceipt.Store(int64(time.Since(c.acceptedAt)))
	return byteCount, err
}

// Write implements net.Conn.
func (c *Client) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.lastSend.Store(int64(time.Since(c.acceptedAt)))
	return byteCount, err
}

// MeasureSilence returns the time since the client last sent anything.
func (c *Client) MeasureSilence() time.Duration {
	return time.Since(c.acceptedAt) - time.Duration(c.lastReceipt.Load())
}

// Close also releases the unsent reservations, because gRPC does not free the queued messages of a closed connection.
func (c *Client) Close() error {
	defer c.release()
	err := c.Conn.Close()
	c.budget.mutex.Lock()
	defer c.budget.mutex.Unlock()
	c.isClosed = true
	for reservation := range c.unsent {
		reservation.releaseLocked()
	}
	c.budget.grantWaiters()
	return err
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *Client) CloseWrite() error {
	if tcp, isTCP := c.Conn.(*net.TCPConn); isTCP {
		return tcp.CloseWrite()
	}
	return nil
}

// clientAddress leads from a call to its connection. An address is all that
// both gRPC and net/http pass from a connection to a handler.
type clientAddress struct {
	net.Addr
	client *Client
}

// LocalAddr returns the address for FindClient.
func (c *Client) LocalAddr() net.Addr { return clientAddress{c.Conn.LocalAddr(), c} }
