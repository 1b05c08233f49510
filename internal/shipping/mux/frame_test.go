package mux

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingConn struct {
	net.Conn
	writeSizes chan int
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.writeSizes <- len(data)
	return c.Conn.Write(data)
}

func TestEachFrameIsOneWriteEvenIfItsBodyResemblesAHeader(t *testing.T) {
	clientConn, serverConn := net.Pipe()
	recorded := &recordingConn{Conn: clientConn, writeSizes: make(chan int, 100)}
	client := NewSession(recorded, Options{Dialed: true})
	defer client.Close()
	echoStream := func(_ context.Context, stream *Stream) { _, _ = io.Copy(stream, stream) }
	go func() { _ = NewSession(serverConn, Options{}).Serve(t.Context(), map[Kind]Handler{1: echoStream}) }()

	stream, err := client.Open(1)
	require.NoError(t, err)
	require.Equal(t, []int{frameHeaderBytes, frameHeaderBytes + 1}, []int{<-recorded.writeSizes, <-recorded.writeSizes})
	for _, body := range [][]byte{{frameHeaderBytes - 1: 5}, bytes.Repeat([]byte("x"), minFrameBytes)} {
		_, err := stream.Write(body)
		require.NoError(t, err)
		require.Equal(t, frameHeaderBytes+len(body), <-recorded.writeSizes)
		echoed := make([]byte, len(body))
		_, err = io.ReadFull(stream, echoed)
		require.NoError(t, err)
		require.Equal(t, body, echoed)
	}
}
