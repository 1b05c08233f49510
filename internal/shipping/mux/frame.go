package mux

import (
	"encoding/binary"
	"net"
	"sync"
)

// The layout of a frame header in the yamux specification.
const (
	frameHeaderBytes  = 12
	frameTypeOffset   = 1
	frameLengthOffset = 8
	dataFrameType     = 0
)

var frameBuffers = sync.Pool{New: func() any { return new([]byte) }}

// frameConn joins the header and the body of a data frame, which yamux writes
// separately, so that they share a packet and a TLS record.
type frameConn struct {
	net.Conn
	// header is empty unless a body follows.
	header []byte
}

func (c *frameConn) Write(data []byte) (int, error) {
	if len(c.header) > 0 {
		return c.writeFrame(data)
	}
	if len(data) == frameHeaderBytes && data[frameTypeOffset] == dataFrameType && binary.BigEndian.Uint32(data[frameLengthOffset:]) > 0 {
		c.header = append(c.header, data...)
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *frameConn) writeFrame(body []byte) (int, error) {
	frame := frameBuffers.Get().(*[]byte)
	defer frameBuffers.Put(frame)
	*frame, c.header = append(append((*frame)[:0], c.header...), body...), c.header[:0]
	count, err := c.Conn.Write(*frame)
	return max(count-frameHeaderBytes, 0), err
}
