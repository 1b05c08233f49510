package mesh

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	// A ping precedes a write at most once per pingInterval, and must be answered within pingTimeout.
	pingInterval = 2 * time.Second
	pingTimeout  = 3 * time.Second
	// No ping can follow a blocked write, so it must end within writeTimeout plus its duration at minBytesPerSecond.
	writeTimeout      = pingInterval + pingTimeout
	minBytesPerSecond = 256 << 10
	// writeChunkBytes is the size from which encoded messages are written without adding more.
	writeChunkBytes = 256 << 10
	// frameLengthBytes is the fixed width of the uvarint that precedes a message.
	frameLengthBytes = 4
	// frameChecksumBytes is the length of the checksum that follows a message.
	frameChecksumBytes = 4
)

// connection is the sending end of an established link.
type connection struct {
	*transport.Conn
	awaitsPong atomic.Bool

	// writeMutex is held from taking messages off the link's queue until they are
	// written, which keeps their order. It guards the fields below.
	writeMutex sync.Mutex
	messages   []wire.Message
	buffer     []byte
	lastPing   time.Time
}

func newConnection(conn *transport.Conn) *connection {
	if conn.Socket != nil {
		conn.Socket.EnableOverflow()
	}
	return &connection{Conn: conn}
}

// receivePongs returns when the connection has failed or a ping has timed out.
func (c *connection) receivePongs() {
	for pong := make([]byte, 1); ; c.awaitsPong.Store(false) {
		if _, err := c.Read(pong); err != nil {
			return
		}
		_ = c.SetReadDeadline(time.Time{})
	}
}

// canWriteInline reports whether Write returns without waiting, and the kernel has all earlier bytes.
func (c *connection) canWriteInline() bool { return c.Socket != nil && !c.Socket.HasOverflow() }

// encodeChunk encodes the leading messages for one write, which must follow at once.
func (c *connection) encodeChunk(messages []wire.Message) (chunk []byte, remaining []wire.Message) {
	buffer := c.buffer[:0]
	if time.Since(c.lastPing) >= pingInterval && c.awaitsPong.CompareAndSwap(false, true) {
		buffer, c.lastPing = append(buffer, 0), time.Now()
		_ = c.SetReadDeadline(c.lastPing.Add(pingTimeout))
	}
	for ; len(messages) > 0 && len(buffer) < writeChunkBytes; messages = messages[1:] {
		buffer = appendFrame(buffer, &messages[0])
	}
	if cap(buffer) <= 8*writeChunkBytes {
		c.buffer = buffer
	}
	return buffer, messages
}

// writeAndFlush waits until the kernel has accepted all earlier bytes and messages.
func (c *connection) writeAndFlush(messages []wire.Message) error {
	defer func() { _ = c.SetWriteDeadline(time.Time{}) }()
	err := c.flushChunk(nil)
	for err == nil && len(messages) > 0 {
		var chunk []byte
		chunk, messages = c.encodeChunk(messages)
		err = c.flushChunk(chunk)
	}
	return err
}

// flushChunk waits until the kernel has accepted all earlier bytes and chunk, which may be empty.
func (c *connection) flushChunk(chunk []byte) (err error) {
	_ = c.SetWriteDeadline(time.Now().Add(writeTimeout + time.Duration(len(chunk)/minBytesPerSecond)*time.Second))
	if len(chunk) > 0 {
		_, err = c.Write(chunk)
	}
	if err == nil && c.Socket != nil && c.Socket.HasOverflow() {
		err = c.Socket.Flush()
	}
	return err
}

// appendFrame pads the length to frameLengthBytes, so that message is encoded in place.
func appendFrame(buffer []byte, message *wire.Message) []byte {
	start := len(buffer)
	buffer = wire.AppendMessage(append(buffer, 0x80, 0x80, 0x80, 0), message)
	buffer = binary.LittleEndian.AppendUint32(buffer, bincodec.Checksum(buffer[start+frameLengthBytes:]))
	length := len(buffer) - start - frameLengthBytes
	for index := range frameLengthBytes {
		buffer[start+index] |= byte(length>>(7*index)) & 0x7f
	}
	return buffer
}

// decodeFrame reverses appendFrame, for a frame without its length.
func decodeFrame(frame []byte) (wire.Message, error) {
	end := len(frame) - frameChecksumBytes
	if end < 0 || binary.LittleEndian.Uint32(frame[end:]) != bincodec.Checksum(frame[:end]) {
		return wire.Message{}, fmt.Errorf("%w: a message of %d bytes does not match its checksum", bincodec.ErrCorrupt, len(frame))
	}
	return wire.DecodeMessage(frame[:end])
}
