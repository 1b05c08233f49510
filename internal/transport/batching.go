package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
)

const (
	// maxRecordBytes is the most plaintext in one TLS record.
	maxRecordBytes = 16 << 10
	// batchBytes is the most plaintext in one write of the socket.
	batchBytes = 256 << 10
)

// batchBuffer has room for the headers and tags of the records of one batch.
type batchBuffer [batchBytes + 4<<10]byte

var batchBuffers = sync.Pool{New: func() any { return new(batchBuffer) }}

// secureSocket runs handshake on socket and returns the result as a batchingConn.
func secureSocket(ctx context.Context, socket net.Conn, handshake func(context.Context, net.Conn) (net.Conn, Identity, error)) (net.Conn, Identity, error) {
	records := &recordSocket{Conn: socket}
	secured, proven, err := handshake(ctx, records)
	return &batchingConn{Conn: secured, socket: records}, proven, err
}

// batchingConn is a TLS connection on which a large Read or Write covers many records.
//
// By itself, crypto/tls writes each record with its own system call and returns one
// record from each Read. A log transfer would then also wake its receiver, write
// to the file and report progress for every 16 KiB. Calls of at most one record
// pass through and use no buffer.
type batchingConn struct {
	net.Conn
	socket                *recordSocket
	readMutex, writeMutex sync.Mutex
	// writeErr is permanent, because TLS has counted the records of a failed batch as sent.
	writeErr error
}

// Read waits for one record, and adds the others that the same read of the socket returned.
func (c *batchingConn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.socket.readsAhead, c.socket.mayWait = len(buffer) > maxRecordBytes, true
	totalBytes, err := c.Conn.Read(buffer)
	for c.socket.mayWait = false; c.socket.readsAhead && err == nil && totalBytes < len(buffer); {
		var byteCount int
		byteCount, err = c.Conn.Read(buffer[totalBytes:])
		if totalBytes += byteCount; errors.Is(err, os.ErrDeadlineExceeded) {
			return totalBytes, nil
		}
	}
	return totalBytes, err
}

func (c *batchingConn) Write(data []byte) (writtenBytes int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeErr != nil {
		return 0, c.writeErr
	}
	if len(data) <= maxRecordBytes {
		return c.Conn.Write(data)
	}
	for batch := range slices.Chunk(data, batchBytes) {
		c.socket.startBatch()
		_, err := c.Conn.Write(batch)
		if c.writeErr = cmp.Or(err, c.socket.flushBatch()); c.writeErr != nil {
			return writtenBytes, c.writeErr
		}
		writtenBytes += len(batch)
	}
	return writtenBytes, nil
}

// recordSocket is the socket below a batchingConn.
type recordSocket struct {
	net.Conn
	// The readMutex of the batchingConn guards these fields. The slice unread is part of readBuffer.
	readsAhead, mayWait bool
	readBuffer          *batchBuffer
	unread              []byte

	// writeMutex is needed because TLS also writes alerts and key updates during a Read.
	writeMutex  sync.Mutex
	writeBuffer *batchBuffer
	unwritten   []byte
}

func (s *recordSocket) Read(buffer []byte) (byteCount int, err error) {
	if len(s.unread) == 0 {
		if !s.readsAhead {
			return s.Conn.Read(buffer)
		}
		if !s.mayWait {
			// After a read timeout, TLS keeps a partial record and remains usable.
			return 0, os.ErrDeadlineExceeded
		}
		s.readBuffer = batchBuffers.Get().(*batchBuffer)
		byteCount, err = s.Conn.Read(s.readBuffer[:])
		s.unread = s.readBuffer[:byteCount]
	}
	byteCount = copy(buffer, s.unread)
	if s.unread = s.unread[byteCount:]; len(s.unread) == 0 {
		batchBuffers.Put(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
	return byteCount, err
}

func (s *recordSocket) Write(record []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.writeBuffer == nil {
		return s.Conn.Write(record)
	}
	s.unwritten = append(s.unwritten, record...)
	return len(record), nil
}

func (s *recordSocket) startBatch() {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.writeBuffer = batchBuffers.Get().(*batchBuffer)
	s.unwritten = s.writeBuffer[:0]
}

func (s *recordSocket) flushBatch() error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	_, err := s.Conn.Write(s.unwritten)
	batchBuffers.Put(s.writeBuffer)
	s.writeBuffer, s.unwritten = nil, nil
	return err
}
