package transport

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleConnectionsAreBoundedAndKeepNoNodeOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &Endpoint{Local: Identity{Realm: "hq", Node: "hq-1"}, MaxHandshakes: 4}
	server.Handle("echo", func(_ context.Context, conn *Conn) { _, _ = io.Copy(conn, conn) })
	served := make(chan error)
	go func() { served <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
	dialIdle := func(sourceHost string) net.Conn {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceHost)}}).Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	slowPeer := dialIdle("127.0.0.2")
	var idle []net.Conn
	for range 20 {
		idle = append(idle, dialIdle("127.0.0.3"))
	}
	deadline := time.Now().Add(handshakeTimeout * 2 / 3)
	for _, conn := range idle[:len(idle)-3] {
		require.NoError(t, conn.SetReadDeadline(deadline))
		_, err := conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}

	peer := &Endpoint{Local: Identity{Realm: "hq", Node: "hq-2"}}
	conn, err := peer.Dial(t.Context(), listener.Addr().String(), server.Local, "echo")
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	_, err = peer.runClientHandshake(t.Context(), slowPeer, server.Local, "echo")
	require.NoError(t, err, "the oldest connection is of another host")
}

// pipeFromHost is a connection whose remote address is 10.0.0.hostNumber.
type pipeFromHost struct {
	net.Conn
	hostNumber byte
	isClosed   bool
}

func (p *pipeFromHost) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(10, 0, 0, p.hostNumber)}
}

func (p *pipeFromHost) Close() error {
	p.isClosed = true
	return nil
}

func TestYoungHandshakesOfManyHostsFinishBeforeFurtherOnesStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxCount = 2 * hostShareDivisor
		pending, start := pendingHandshakes{byHost: map[string][]pendingSocket{}}, time.Now()
		var streams []*pipeFromHost
		addStream := func() (remove func()) {
			streams = append(streams, &pipeFromHost{hostNumber: byte(len(streams) / 2)})
			return pending.addSocket(t.Context(), streams[len(streams)-1], maxCount)
		}
		time.AfterFunc(time.Second, addStream())
		for range maxCount {
			addStream()
		}
		isClosed := func(stream *pipeFromHost) bool { return stream.isClosed }
		require.False(t, slices.ContainsFunc(streams, isClosed))
		require.GreaterOrEqual(t, time.Since(start), time.Second)

		addStream()
		require.True(t, slices.ContainsFunc(streams, isClosed), "an idle connection gives way")
		require.InDelta(t, protectedHandshakeAge, time.Since(start), float64(admissionInterval))
	})
}
