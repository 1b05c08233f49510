package budget

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSocketBuffersBeyondTheLimitCloseTheLongestStalledConnections(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer inner.Close()
	b := New(DefaultCapacity)
	listener := b.WrapListener(inner, 10)
	connectClient := func() (remote net.Conn, _ *Client) {
		remote, err := net.Dial("tcp", inner.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = remote.Close(), accepted.Close() })
		return remote, accepted.(*Client)
	}
	connectWithUnreadBytes := func() *Client {
		remote, client := connectClient()
		_, err := remote.Write(make([]byte, 1000))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return client.measureSocketBytes() >= 1000 }, time.Minute, time.Millisecond)
		return client
	}
	_, idle := connectClient()
	_, withUnsentBytes := connectClient()
	for withUnsentBytes.measureSocketBytes() < 64<<10 {
		require.NoError(t, withUnsentBytes.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
		_, err = withUnsentBytes.Write(make([]byte, 16<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	withUnreadBytes, active := connectWithUnreadBytes(), connectWithUnreadBytes()
	require.Zero(t, b.evictSockets(16<<20))

	_, err = active.Read(make([]byte, 1))
	require.NoError(t, err)
	require.Equal(t, 2, b.evictSockets(active.measureSocketBytes()))
	require.True(t, withUnsentBytes.isClosed && withUnreadBytes.isClosed)
	require.False(t, idle.isClosed || active.isClosed)
}
