package shipping

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/shipping/replica"
)

// limitedSocket closes instead of writing more than limitBytes.
type limitedSocket struct {
	net.Conn
	limitBytes   int64
	writtenBytes atomic.Int64
	closeCount   *atomic.Int64
}

func (s *limitedSocket) Write(data []byte) (int, error) {
	if total := s.writtenBytes.Add(int64(len(data))); total > s.limitBytes {
		if total-int64(len(data)) <= s.limitBytes {
			s.closeCount.Add(1)
		}
		_ = s.Close()
	}
	return s.Conn.Write(data)
}

func TestInterruptedBlockContinuesOverTheNextLink(t *testing.T) {
	t.Parallel()
	const eventBytes, linkCount = 800 << 10, 5
	var closeCount atomic.Int64
	hq := startRealm(t, Config{Realm: "hq"}, nil)
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink()}}, func(conn net.Conn) net.Conn {
		return &limitedSocket{Conn: conn, limitBytes: eventBytes * 3 / 4, closeCount: &closeCount}
	})
	site.appendRandom(1, 100)
	hq.waitForMirror(site)

	site.appendRandom(1, eventBytes)
	isMirrored := func() bool {
		return replica.ReadOrigin(hq.store, "site").Watermark.Position == site.store.OwnLog().End()
	}
	waitUntil(t, func() bool { return isMirrored() || closeCount.Load() >= linkCount })
	require.True(t, isMirrored(), "links that each carry three quarters of a block must ship it")
}
