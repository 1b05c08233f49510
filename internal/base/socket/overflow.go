package socket

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// overflow holds the written bytes that the kernel has not accepted yet.
type overflow struct {
	isEnabled atomic.Bool
	// mutex is never held while waiting for the socket.
	mutex sync.Mutex
	data  []byte
}

// EnableOverflow makes every later Write return without waiting, also through
// TLS, which cannot resume a partial write. Bytes that the kernel does not accept
// are kept until Flush. The caller bounds them: it does not write while HasOverflow is true.
func (c *Conn) EnableOverflow() { c.overflow.isEnabled.Store(true) }

// HasOverflow reports whether written bytes wait for Flush.
func (c *Conn) HasOverflow() bool {
	c.overflow.mutex.Lock()
	defer c.overflow.mutex.Unlock()
	return len(c.overflow.data) > 0
}

func (c *Conn) writeOrBuffer(data []byte) (writtenBytes int, err error) {
	o := &c.overflow
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.data) == 0 {
		closedErr := c.raw.Control(func(descriptor uintptr) { writtenBytes, err = writeUntilFull(descriptor, data) })
		if err := cmp.Or(closedErr, err); err != nil {
			return writtenBytes, err
		}
	}
	o.data = append(o.data, data[writtenBytes:]...)
	return len(data), nil
}

// Flush waits until the kernel has accepted all written bytes.
func (c *Conn) Flush() (err error) {
	o := &c.overflow
	pollErr := c.raw.Write(func(descriptor uintptr) (isDone bool) {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		var writtenBytes int
		writtenBytes, err = writeUntilFull(descriptor, o.data)
		if o.data = o.data[writtenBytes:]; len(o.data) == 0 {
			o.data = nil
		}
		return err != nil || o.data == nil
	})
	return cmp.Or(pollErr, err)
}
