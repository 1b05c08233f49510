package mux

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	kindEcho Kind = 1
	// frameHeaderBytes is from the yamux specification.
	frameHeaderBytes = 12
)

// hookedConn replaces Write and delays SetDeadline, which is the first step of closing a session.
type hookedConn struct {
	net.Conn
	write       func(conn net.Conn, data []byte) (int, error)
	beforeClose func()
}

func (c *hookedConn) Write(data []byte) (int, error) {
	if c.write == nil {
		return c.Conn.Write(data)
	}
	return c.write(c.Conn, data)
}

func (c *hookedConn) SetDeadline(deadline time.Time) error {
	if c.beforeClose != nil {
		c.beforeClose()
	}
	return c.Conn.SetDeadline(deadline)
}

// connectToEchoServer joins clientConn and serverConn, and returns the client's session.
func connectToEchoServer(t *testing.T, clientConn, serverConn *hookedConn) *Session {
	clientConn.Conn, serverConn.Conn = net.Pipe()
	echoStream := func(_ context.Context, stream *Stream) { _, _ = io.Copy(stream, stream) }
	go func() {
		_ = NewSession(serverConn, Options{}).Serve(t.Context(), map[Kind]Handler{kindEcho: echoStream})
	}()
	client := NewSession(clientConn, Options{Dialed: true})
	t.Cleanup(client.Close)
	return client
}

func requireEcho(t *testing.T, stream *Stream, body []byte) {
	_, err := stream.Write(body)
	require.NoError(t, err)
	echoed := make([]byte, len(body))
	_, err = io.ReadFull(stream, echoed)
	require.NoError(t, err)
	require.Equal(t, body, echoed)
}

func openEchoStream(t *testing.T, client *Session) *Stream {
	stream, err := client.Open(kindEcho)
	require.NoError(t, err)
	return stream
}

func TestEachFrameIsOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lastWriteBytes atomic.Int64
		stream := openEchoStream(t, connectToEchoServer(t, &hookedConn{write: func(conn net.Conn, data []byte) (int, error) {
			lastWriteBytes.Store(int64(len(data)))
			return conn.Write(data)
		}}, &hookedConn{}))
		synctest.Wait()
		for _, body := range [][]byte{{frameHeaderBytes - 1: 5}, bytes.Repeat([]byte("x"), minFrameBytes)} {
			requireEcho(t, stream, body)
			require.EqualValues(t, frameHeaderBytes+len(body), lastWriteBytes.Load())
		}
	})
}

// A reader that polls instead of blocking keeps synctest.Wait from returning.
func TestReadersBlockWhileTheSessionCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mayClose := make(chan struct{})
		client := connectToEchoServer(t, &hookedConn{beforeClose: func() { <-mayClose }}, &hookedConn{})
		var readers sync.WaitGroup
		var failedCount atomic.Int64
		const readerCount = 4
		for range readerCount {
			stream := openEchoStream(t, client)
			readers.Go(func() {
				if _, err := stream.Read(make([]byte, 1)); err != nil {
					failedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		go client.Close()
		synctest.Wait()
		close(mayClose)
		readers.Wait()
		require.EqualValues(t, readerCount, failedCount.Load())
	})
}

func TestClosingAStreamWithinAStalledFrameKeepsTheSession(t *testing.T) {
	body := bytes.Repeat([]byte("x"), 100)
	stalled, resume := make(chan struct{}), make(chan struct{})
	client := connectToEchoServer(t, &hookedConn{}, &hookedConn{write: func(conn net.Conn, data []byte) (int, error) {
		if !bytes.HasSuffix(data, body) {
			return conn.Write(data)
		}
		// The second write returns once the receiver is reading the body.
		for _, part := range [][]byte{data[:len(data)-2], data[len(data)-2:][:1]} {
			_, _ = conn.Write(part)
		}
		close(stalled)
		<-resume
		_, err := conn.Write(data[len(data)-1:])
		return len(data), err
	}})
	closed, other := openEchoStream(t, client), openEchoStream(t, client)
	_, err := closed.Write(body)
	require.NoError(t, err)
	<-stalled
	// The result must be the same if Close comes before Read.
	time.AfterFunc(50*time.Millisecond, func() { _ = closed.Close() })
	_, err = closed.Read(make([]byte, 1))
	close(resume)
	require.Error(t, err)
	requireEcho(t, other, []byte("still open"))
}
