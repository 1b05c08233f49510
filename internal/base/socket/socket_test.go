package socket

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
	"golang.org/x/sync/errgroup"
)

func connectPair(t *testing.T) (client, server *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err := WrapListener(listener).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed.(*Conn), accepted.(*Conn)
}

func TestConnFollowsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		client, server := connectPair(t)
		return client, server, func() { _, _ = client.Close(), server.Close() }, nil
	})
}

// writeUntilOverflow returns the bytes that it has written to conn, whose peer must not read.
func writeUntilOverflow(t *testing.T, conn *Conn) (written []byte) {
	conn.EnableOverflow()
	for chunk := make([]byte, 100_003); !conn.HasOverflow(); written = append(written, chunk...) {
		rand.Read(chunk)
		byteCount, err := conn.Write(chunk)
		require.NoError(t, err)
		require.Len(t, chunk, byteCount)
	}
	return written
}

func TestOverflowArrivesInOrderAfterFlush(t *testing.T) {
	client, server := connectPair(t)
	expected := append(writeUntilOverflow(t, client), "last"...)
	_, err := client.Write([]byte("last"))
	require.NoError(t, err)

	var flusher errgroup.Group
	flusher.Go(func() error {
		defer client.Close()
		return client.Flush()
	})
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.NoError(t, flusher.Wait())
	require.True(t, bytes.Equal(expected, received))
	require.False(t, client.HasOverflow())
}

func TestFlushEndsAtDeadlineAndAtClose(t *testing.T) {
	client, _ := connectPair(t)
	client.EnableOverflow()
	_, err := client.Write(make([]byte, 64<<20))
	require.NoError(t, err)
	require.NoError(t, client.SetWriteDeadline(time.Now().Add(time.Millisecond)))
	require.ErrorIs(t, client.Flush(), os.ErrDeadlineExceeded)

	require.NoError(t, client.SetWriteDeadline(time.Time{}))
	time.AfterFunc(time.Millisecond, func() { _ = client.Close() })
	require.ErrorIs(t, client.Flush(), net.ErrClosed)
}

func TestResetFailsReadsAndWrites(t *testing.T) {
	client, server := connectPair(t)
	require.NoError(t, server.Conn.(*net.TCPConn).SetLinger(0))
	require.NoError(t, server.Close())
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = client.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
	client.EnableOverflow()
	_, err = client.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
}
