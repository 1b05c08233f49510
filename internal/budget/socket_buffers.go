package budget

import (
	"context"
	"log/slog"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/internal/base/notify"
)

// LimitSocketBuffers keeps the kernel's memory for all clients to maxBytes, until ctx is done. It measures that memory
// once per stallTimeout, because a fixed size per socket would be either too much for thousands or too little for one replay.
func (b *Budget) LimitSocketBuffers(ctx context.Context, maxBytes int64) {
	for notify.SleepUntilTick(ctx, stallTimeout) == nil {
		if closedCount := b.evictSockets(maxBytes); closedCount > 0 {
			slog.Warn("closed the longest stalled client connections, because socket buffers exceeded their memory budget", "count", closedCount, "limit_bytes", maxBytes)
		}
	}
}

// evictSockets closes connections with buffered bytes, the longest idle first, until the others have at most maxBytes.
func (b *Budget) evictSockets(maxBytes int64) (closedCount int) {
	type socketUse struct {
		client        *Client
		byteCount     int64
		transferredAt time.Time
	}
	var uses []socketUse
	var totalBytes int64
	for key := range b.clients.Range {
		client := key.(*Client)
		if byteCount := client.measureSocketBytes(); byteCount > 0 {
			lastTransfer := max(client.lastReceipt.Load(), client.lastSend.Load())
			uses = append(uses, socketUse{client, byteCount, client.acceptedAt.Add(time.Duration(lastTransfer))})
			totalBytes += byteCount
		}
	}
	slices.SortFunc(uses, func(a, b socketUse) int { return a.transferredAt.Compare(b.transferredAt) })
	for ; totalBytes > maxBytes; closedCount++ {
		evicted := uses[closedCount]
		// After an ordinary close, the kernel would keep the unsent bytes.
		evicted.client.controlSocket(func(descriptor uintptr) {
			_ = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		})
		_ = evicted.client.Close()
		totalBytes -= evicted.byteCount
	}
	return closedCount
}

// measureSocketBytes returns the memory of the unread, unsent and unacknowledged bytes of c.
func (c *Client) measureSocketBytes() int64 {
	var counters [unix.SK_MEMINFO_VARS]uint32
	c.controlSocket(func(descriptor uintptr) {
		size := uint32(unsafe.Sizeof(counters))
		// The call cannot block. After a failure, counters stays zero.
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return int64(counters[unix.SK_MEMINFO_RMEM_ALLOC]) + int64(counters[unix.SK_MEMINFO_WMEM_QUEUED])
}

// isDraining reports whether c takes bytes as fast as its link delivers them. Closing it would only make its client request them again.
// It is false for a closed receive window, for a silent link, and for a gRPC call whose flow control leaves the socket idle.
func (c *Client) isDraining() (isDraining bool) {
	c.controlSocket(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		// On a congested link, repeated retransmission timeouts pause a healthy connection.
		const maxTimeoutCount = 8
		maxPause := max(stallTimeout, maxTimeoutCount*time.Duration(info.Rtt+4*info.Rttvar)*time.Microsecond)
		isDraining = info.Notsent_bytes > 0 && time.Duration(max(info.Last_data_sent, info.Last_ack_recv))*time.Millisecond < maxPause
	})
	return isDraining
}

// limitUnsentBytes keeps the kernel from buffering several MiB for a stalled client. It does not limit the bytes in flight.
func (c *Client) limitUnsentBytes() {
	const maxUnsentBytes = 128 << 10
	c.controlSocket(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}

// controlSocket calls control unless c is closed or not a socket.
func (c *Client) controlSocket(control func(descriptor uintptr)) {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(control)
		}
	}
}
