package mux

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/notify"
)

func TestPingSendsBytesWhileItsAnswerIsQueuedBehindData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The socket buffer takes everything at once, and passes 8 KiB per second.
		buffered := make(chan []byte, 1024)
		slowConn := &hookedConn{write: func(_ net.Conn, data []byte) (int, error) {
			for chunk := range slices.Chunk(slices.Clone(data), 1<<10) {
				buffered <- chunk
			}
			return len(data), nil
		}}
		client := connectToEchoServer(t, &hookedConn{}, slowConn)
		go func() {
			for notify.Sleep(t.Context(), time.Second/8) == nil {
				if len(buffered) > 0 {
					_, _ = slowConn.Conn.Write(<-buffered)
				}
			}
		}()
		time.Sleep(time.Second) // The ping with which the session starts is answered.
		stream, err := client.Open(kindEcho)
		require.NoError(t, err)
		body := make([]byte, 100<<10)
		_, err = stream.Write(body)
		require.NoError(t, err)
		time.Sleep(time.Second)
		for second := range 8 {
			sentBefore, _ := client.Traffic()
			client.Ping()
			time.Sleep(time.Second)
			sent, _ := client.Traffic()
			require.Greater(t, sent, sentBefore, "second %d", second)
		}
		_, err = io.ReadFull(stream, body)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Equal(t, 1, client.StreamCount())
	})
}

func TestPingSendsBytesWhileTheFirstPingOfTheSessionIsUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer remote.Close()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		client := NewSession(local, Options{Dialed: true})
		defer client.Close()
		time.Sleep(time.Second)
		// The first byte of a frame arrives, but no answer.
		_, err := remote.Write([]byte{0})
		require.NoError(t, err)
		time.Sleep(time.Second)
		sentBefore, _ := client.Traffic()
		client.Ping()
		time.Sleep(time.Second)
		sent, _ := client.Traffic()
		require.Greater(t, sent, sentBefore)
	})
}

func TestPingIsNotRepeatedWhileNothingArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := connectToEchoServer(t, &hookedConn{}, &hookedConn{write: func(_ net.Conn, data []byte) (int, error) { return len(data), nil }})
		client.Ping()
		time.Sleep(time.Second)
		sentBefore, _ := client.Traffic()
		client.Ping()
		time.Sleep(time.Second)
		sent, _ := client.Traffic()
		require.Equal(t, sentBefore, sent)
	})
}

func TestPingAcknowledgesTheBytesOfAnotherSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := connectToEchoServer(t, &hookedConn{}, &hookedConn{write: func(_ net.Conn, data []byte) (int, error) { return len(data), nil }})
		client.Ping()
		time.Sleep(time.Second)
		sentBefore, _ := client.Traffic()
		client.PingAcknowledging(1)
		time.Sleep(time.Second)
		sent, _ := client.Traffic()
		require.Greater(t, sent, sentBefore)
	})
}
