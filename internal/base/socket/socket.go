// Package socket reads and writes TCP connections without waking other threads.
//
// An ordinary system call tells the Go scheduler that it may block. In a process
// that was idle, that wakes the runtime's monitor thread, which then polls every
// 20 µs until the process is idle again. This costs more than handling a small
// message. A read or write of a non-blocking socket cannot block, so Conn makes
// it as a raw system call. It still waits in the runtime's network poller.
//
// The monitor thread also polls the network and preempts goroutines, and it sleeps
// until the next timer or ordinary system call. So a goroutine that reads a Conn must
// pass long computations to another one. The server of net/http does not, and must not use it.
package socket

import (
	"context"
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCallBytes bounds one raw system call, because the garbage collector waits for its end.
const maxCallBytes = 256 << 10

// Conn is a net.TCPConn whose Read and Write make raw system calls.
type Conn struct {
	net.Conn
	raw            syscall.RawConn
	reader, writer transfer
	overflow       overflow
}

// Wrap returns a *Conn if conn is an open TCP connection, and otherwise conn.
func Wrap(conn net.Conn) net.Conn {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	c := &Conn{Conn: tcp, raw: raw}
	c.reader.attempt, c.writer.attempt = c.reader.attemptRead, c.writer.attemptWrite
	return c
}

// WrapListener returns a listener that applies Wrap to each connection of inner.
func WrapListener(inner net.Listener) net.Listener { return listener{inner} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return Wrap(conn), err
}

// Dial opens a TCP connection to address.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	return Wrap(conn), err
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	byteCount, err := c.reader.run(c.raw.Read, buffer)
	if byteCount == 0 && err == nil {
		return 0, io.EOF
	}
	return byteCount, err
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (int, error) {
	if c.overflow.isEnabled.Load() {
		return c.writeOrBuffer(data)
	}
	return c.writer.run(c.raw.Write, data)
}

// SyscallConn implements syscall.Conn.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

// transfer is the state of one Read or Write. It is reused, because a closure per call would allocate.
type transfer struct {
	attempt func(descriptor uintptr) (isDone bool)

	mutex     sync.Mutex
	data      []byte
	byteCount int
	err       error
}

// run transfers data. The parameter poll repeats an attempt whenever the socket becomes ready.
func (t *transfer) run(poll func(func(uintptr) bool) error, data []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.data, t.byteCount, t.err = data, 0, nil
	if err := poll(t.attempt); err != nil {
		t.err = err
	}
	t.data = nil
	return t.byteCount, t.err
}

func (t *transfer) attemptRead(descriptor uintptr) (isDone bool) {
	byteCount, errno := makeRawCall(unix.SYS_RECVFROM, descriptor, t.data, 0)
	if errno == 0 {
		t.byteCount = byteCount
	} else if errno != unix.EAGAIN {
		t.err = newCallError("read", errno)
	}
	return errno != unix.EAGAIN
}

func (t *transfer) attemptWrite(descriptor uintptr) (isDone bool) {
	byteCount, err := writeUntilFull(descriptor, t.data[t.byteCount:])
	t.byteCount, t.err = t.byteCount+byteCount, err
	return err != nil || t.byteCount == len(t.data)
}

// writeUntilFull writes the part of data that the kernel accepts without waiting.
func writeUntilFull(descriptor uintptr, data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) {
		byteCount, errno := makeRawCall(unix.SYS_SENDTO, descriptor, data[writtenBytes:], unix.MSG_NOSIGNAL)
		if errno == unix.EAGAIN {
			break
		} else if errno != 0 {
			return writtenBytes, newCallError("write", errno)
		}
		writtenBytes += byteCount
	}
	return writtenBytes, nil
}

// makeRawCall calls recvfrom or sendto with data, which must not be empty.
func makeRawCall(number, descriptor uintptr, data []byte, flags uintptr) (int, syscall.Errno) {
	for {
		byteCount, _, errno := unix.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(min(len(data), maxCallBytes)), flags, 0, 0)
		if errno != unix.EINTR {
			return int(byteCount), errno
		}
	}
}

// newCallError returns an error of the same type as net.TCPConn does.
func newCallError(operation string, errno syscall.Errno) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: errno}
}
