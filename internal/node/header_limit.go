package node

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// httpMaxHeaderLines complements httpMaxHeaderBytes. net/http keeps about 100 bytes
// for each field, so 64 KiB of short fields would take 1 MiB before any authentication.
const httpMaxHeaderLines = 200

var errTooManyHeaderLines = fmt.Errorf("the request has more than %d header lines", httpMaxHeaderLines)

// headerListener enforces httpMaxHeaderLines for a server whose ConnState is trackHeaderState. With tlsConfig it also serves TLS.
type headerListener struct {
	net.Listener
	tlsConfig *tls.Config
}

func (l headerListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if l.tlsConfig == nil {
		return &headerConn{Conn: accepted}, nil
	}
	secured := tls.Server(accepted, l.tlsConfig)
	return secureHeaderConn{&headerConn{Conn: secured}, secured}, nil
}

// headerConn counts the lines of a request until net/http has parsed its headers.
type headerConn struct {
	net.Conn
	lineCount  atomic.Int64
	hasHeaders atomic.Bool
}

func trackHeaderState(conn net.Conn, state http.ConnState) {
	conn.(interface{ setState(http.ConnState) }).setState(state)
}

func (c *headerConn) setState(state http.ConnState) {
	c.hasHeaders.Store(state == http.StateActive)
	c.lineCount.Store(0)
}

// Read checks the earlier reads only, because the one that completes the headers may also have lines of the body.
func (c *headerConn) Read(buffer []byte) (int, error) {
	if c.hasHeaders.Load() {
		return c.Conn.Read(buffer)
	}
	if c.lineCount.Load() > httpMaxHeaderLines {
		return 0, errTooManyHeaderLines
	}
	byteCount, err := c.Conn.Read(buffer)
	c.lineCount.Add(int64(bytes.Count(buffer[:byteCount], []byte{'\n'})))
	return byteCount, err
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *headerConn) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }

type secureHeaderConn struct {
	*headerConn
	secured *tls.Conn
}

// ConnectionState completes the handshake. net/http calls it once, before it reads. If the handshake has failed, so does that read.
func (c secureHeaderConn) ConnectionState() tls.ConnectionState {
	_ = c.SetDeadline(time.Now().Add(httpHeaderTimeout))
	if plain, isPlain := errors.AsType[tls.RecordHeaderError](c.secured.Handshake()); isPlain && plain.Conn != nil {
		_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port expects HTTPS.\n")
	}
	_ = c.SetDeadline(time.Time{})
	return c.secured.ConnectionState()
}
