package link

import (
	"errors"
	"log/slog"
	"net"
	"sync"

	"github.com/kolvana/realmlog/internal/shipping/plan"
)

var congestionControlWarning sync.Once

func (l *Link) selectCongestionControl() {
	for _, conn := range l.conns {
		if conn.Socket == nil {
			continue
		}
		if err := conn.Socket.SelectBBR(); err != nil && !errors.Is(err, net.ErrClosed) {
			congestionControlWarning.Do(func() {
				slog.Warn("links cannot use BBR, so packet loss will slow them; run `modprobe tcp_bbr`, and check that the sysctl net.ipv4.tcp_allowed_congestion_control then lists bbr", "error", err)
			})
		}
	}
}

// CountOutOfOrderPackets is transfer.FetchOptions.CountOutOfOrderPackets for the transfers of l.
func (l *Link) CountOutOfOrderPackets() uint32 {
	if bulk := l.conns[plan.BulkConnection].Socket; bulk != nil {
		return bulk.CountOutOfOrderPackets()
	}
	return 0
}
