package linkproxy

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// hangupPollInterval is how often a connection attempt in a blackhole checks whether its dialer has closed it.
const hangupPollInterval = time.Second

// connection is one proxied TCP connection.
type connection struct {
	node string
	// delivering is canceled when the connection is reset or expires.
	delivering   context.Context
	stopDelivery context.CancelFunc

	mutex   sync.Mutex
	sockets []net.Conn
	isReset bool
}

func newConnection(node string, client net.Conn) *connection {
	ctx, cancel := context.WithCancel(context.Background())
	return &connection{node: node, delivering: ctx, stopDelivery: cancel, sockets: []net.Conn{client}}
}

// serve connects client to target and returns when both have closed or the connection is reset.
func (c *connection) serve(client net.Conn, target string, upload, download *shaper) {
	defer c.stopDelivery()
	if !c.waitForHandshake(client, upload) || !c.waitForHandshake(client, download) {
		c.reset()
		return
	}
	server, err := new(net.Dialer).DialContext(c.delivering, "tcp", target)
	if err != nil {
		c.reset()
		return
	}
	c.addSocket(server)
	var downloader sync.WaitGroup
	downloader.Go((&pipe{connection: c, source: server, destination: client, forward: download, reverse: upload}).run)
	(&pipe{connection: c, source: client, destination: server, forward: upload, reverse: download}).run()
	downloader.Wait()
	_ = client.Close()
	_ = server.Close()
}

// waitForHandshake delays the connection by one leg of the TCP handshake. It
// returns false if the dialer closed its socket during a blackhole.
func (c *connection) waitForHandshake(client net.Conn, direction *shaper) bool {
	arrival := direction.scheduleSegment(0).arrival
	for {
		ctx, cancel := context.WithTimeout(c.delivering, hangupPollInterval)
		err := direction.waitUntil(ctx, arrival, 0)
		cancel()
		if err == nil || c.delivering.Err() != nil || isClosedByPeer(client) {
			return err == nil
		}
	}
}

func isClosedByPeer(conn net.Conn) bool {
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		// A net.Pipe reports that its other end is closed even if the deadline is unchanged.
		return conn.SetDeadline(time.Time{}) != nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	readyCount := 0
	err = raw.Control(func(descriptor uintptr) {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	})
	return err != nil || readyCount > 0
}

func (c *connection) addSocket(socket net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sockets = append(c.sockets, socket)
	if c.isReset {
		resetSocket(socket)
	}
}

// reset sends a TCP reset to both ends.
func (c *connection) reset() {
	c.stopDelivery()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReset = true
	for _, socket := range c.sockets {
		resetSocket(socket)
	}
}

// expire drops all further traffic of an established connection and leaves its sockets open.
func (c *connection) expire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isEstablished := len(c.sockets) == 2; !isEstablished {
		return
	}
	c.stopDelivery()
	for _, socket := range c.sockets {
		_ = socket.SetWriteDeadline(time.Now())
	}
}

func resetSocket(conn net.Conn) {
	if socket, isTCP := conn.(*net.TCPConn); isTCP {
		_ = socket.SetLinger(0)
	}
	_ = conn.Close()
}

// closeWrite passes on the end of a byte stream. A net.Pipe has no half-close.
func closeWrite(conn net.Conn) error {
	if socket, isTCP := conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return conn.Close()
}
