//go:build linux

package socket

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// SelectBBR selects the congestion control that does not take every lost packet for congestion.
// Without CAP_NET_ADMIN it fails unless net.ipv4.tcp_allowed_congestion_control lists bbr, as it does once the module is loaded.
func (c *Conn) SelectBBR() (err error) {
	closedErr := c.raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
	})
	return cmp.Or(closedErr, err)
}

// CountOutOfOrderPackets returns how many packets have arrived after a gap, as they do
// after each loss. It returns 0 if c is closed or Linux is older than 5.4.
func (c *Conn) CountOutOfOrderPackets() (packetCount uint32) {
	_ = c.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			packetCount = info.Rcv_ooopack
		}
	})
	return packetCount
}
