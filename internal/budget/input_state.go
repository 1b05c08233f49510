package budget

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadInputState returns the time since the kernel has received bytes for c, and whether the other end has closed
// or reset the connection. Unread bytes affect neither. Both are zero if c is nil, closed or not a TCP socket.
func (c *Client) ReadInputState() (idleTime time.Duration, isClosed bool) {
	if c == nil {
		return 0, false
	}
	c.controlSocket(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			idleTime = time.Duration(info.Last_data_recv) * time.Millisecond
			isClosed = info.State != unix.BPF_TCP_ESTABLISHED
		}
	})
	return idleTime, isClosed
}
