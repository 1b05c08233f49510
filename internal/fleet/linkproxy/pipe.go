package linkproxy

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"github.com/kolvana/realmlog/internal/base/notify"
)

// Bounds of what one pipe has in flight, in the role of a TCP window.
const (
	maxInFlightBytes    = 32 << 20
	maxInFlightSegments = 1 << 16
)

// memorySegmentBytes is one full TLS record, which its receiver cannot use in part. Segments of one packet would
// cost a process with thousands of links ten times the timers and writes.
const memorySegmentBytes = 16<<10 + 22

var bufferPool = sync.Pool{New: func() any { return new([maxSegmentBytes]byte) }}

// segment is data, or the end of the source's byte stream.
type segment struct {
	data []byte
	// readError is io.EOF for an orderly close; any other error is passed on as a reset.
	readError error
	arrival   linkTime
}

// pipe carries one direction of one connection. While idle it has one blocked
// goroutine and no buffer. A second goroutine exists while segments are delayed.
type pipe struct {
	connection          *connection
	source, destination net.Conn
	forward, reverse    *shaper

	dequeued      notify.Broadcaster
	drainer       sync.WaitGroup
	mutex         sync.Mutex
	inFlight      []segment
	inFlightBytes int
}

// run returns when the source has ended and everything in flight has been delivered or dropped.
func (p *pipe) run() {
	defer p.drainer.Wait()
	if source, isTCP := p.source.(*net.TCPConn); isTCP {
		p.sendSegment(segment{readError: p.forwardSocket(source)})
	} else {
		p.sendSegment(segment{readError: p.forwardMemory()})
	}
}

// forwardSocket returns the error that ends source.
func (p *pipe) forwardSocket(source *net.TCPConn) error {
	socket, err := source.SyscallConn()
	for err == nil {
		err = p.forwardSegment(socket)
	}
	return err
}

// forwardMemory is forwardSocket for a connection from Link.Dial.
func (p *pipe) forwardMemory() error {
	buffer := make([]byte, memorySegmentBytes)
	for {
		byteCount, err := p.source.Read(buffer)
		if err != nil {
			return err
		}
		if byteCount > 0 {
			p.sendSegment(segment{data: buffer[:byteCount]})
		}
	}
}

// forwardSegment reads once from socket. It holds a buffer only while data is available.
func (p *pipe) forwardSegment(socket syscall.RawConn) error {
	var buffer *[maxSegmentBytes]byte
	var byteCount int
	var readError error
	err := socket.Read(func(descriptor uintptr) bool {
		buffer = bufferPool.Get().(*[maxSegmentBytes]byte)
		byteCount, readError = syscall.Read(int(descriptor), buffer[:p.forward.computeSegmentBytes()])
		if errors.Is(readError, syscall.EAGAIN) {
			bufferPool.Put(buffer)
			buffer = nil
			return false
		}
		return true
	})
	if err != nil {
		return err
	}
	defer bufferPool.Put(buffer)
	switch {
	case errors.Is(readError, syscall.EINTR):
		return nil
	case readError != nil:
		return readError
	case byteCount == 0:
		return io.EOF
	}
	p.sendSegment(segment{data: buffer[:byteCount]})
	return nil
}

// sendSegment delivers or queues next, or drops it if the connection has been reset or has expired.
func (p *pipe) sendSegment(next segment) {
	ctx := p.connection.delivering
	if ctx.Err() != nil {
		return
	}
	timing := p.forward.scheduleSegment(len(next.data))
	next.arrival = timing.arrival
	if segmentCount, _ := p.countInFlight(); segmentCount == 0 && !timing.isDelayed {
		p.deliverSegment(next)
		return
	}
	next.data = bytes.Clone(next.data)
	p.enqueueSegment(next)
	_ = p.forward.waitUntil(ctx, timing.admission, 0)
	_ = p.dequeued.WaitUntil(ctx, func() bool {
		segmentCount, byteCount := p.countInFlight()
		return segmentCount < maxInFlightSegments && byteCount < maxInFlightBytes
	})
}

func (p *pipe) countInFlight() (segmentCount, byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.inFlight), p.inFlightBytes
}

func (p *pipe) enqueueSegment(next segment) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inFlight = append(p.inFlight, next)
	p.inFlightBytes += len(next.data)
	if len(p.inFlight) > 1 {
		return
	}
	p.drainer.Go(func() {
		for hasNext := true; hasNext; next, hasNext = p.advanceQueue() {
			p.deliverSegment(next)
		}
	})
}

// advanceQueue removes the first segment and returns its successor.
func (p *pipe) advanceQueue() (next segment, hasNext bool) {
	defer p.dequeued.Broadcast()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.inFlightBytes -= len(p.inFlight[0].data)
	p.inFlight[0] = segment{}
	if p.inFlight = p.inFlight[1:]; len(p.inFlight) == 0 {
		return segment{}, false
	}
	return p.inFlight[0], true
}

func (p *pipe) deliverSegment(next segment) {
	ctx := p.connection.delivering
	if p.forward.waitUntil(ctx, next.arrival, len(next.data)) != nil {
		return
	}
	switch {
	case errors.Is(next.readError, io.EOF):
		_ = closeWrite(p.destination)
	case next.readError != nil:
		p.connection.reset()
	default:
		p.forward.deliveredBytes.Add(uint64(len(next.data)))
		if _, err := p.destination.Write(next.data); err != nil && p.reverse.waitForTransit(ctx) == nil {
			p.connection.reset()
		}
	}
}
