package shipping

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/peercall"
)

func TestDeletedReadFailsPermanentlyOnlyAfterTheUplinkHadTimeToReopen(t *testing.T) {
	t.Parallel()
	hq := startRealm(t, Config{Realm: "hq"}, nil)
	// The cut also closes the sockets of dials that are still in their handshake, which would otherwise become links.
	var mutex sync.Mutex
	var sockets []net.Conn
	var isCut bool
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink("hq")}}, func(conn net.Conn) net.Conn {
		mutex.Lock()
		defer mutex.Unlock()
		sockets = append(sockets, conn)
		if isCut {
			_ = conn.Close()
		}
		return conn
	})
	waitUntil(t, func() bool { return len(site.links.list()) > 0 })
	mutex.Lock()
	cutTime := time.Now()
	isCut = true
	for _, conn := range sockets {
		_ = conn.Close()
	}
	mutex.Unlock()
	waitUntil(t, func() bool { return len(site.links.list()) == 0 })
	var err error
	waitUntil(t, func() bool {
		_, err = site.callUplink(context.Background(), []byte{0})
		return !errors.Is(err, peercall.ErrTransient)
	})
	require.ErrorIs(t, err, machine.ErrNoUplink)
	require.GreaterOrEqual(t, time.Since(cutTime), lostRouteTimeout)
}

func TestDeletedReadIsRetryableUntilADialHasFailed(t *testing.T) {
	t.Parallel()
	hq := startRealm(t, Config{Realm: "hq"}, nil)
	var isSlow, isCut atomic.Bool
	dialsReleased := make(chan struct{})
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink("hq")}}, func(conn net.Conn) net.Conn {
		if isSlow.Load() {
			select {
			case <-dialsReleased:
			case <-t.Context().Done():
			}
		}
		if isCut.Load() {
			_ = conn.Close()
		}
		return conn
	})
	callUplink := func() error {
		_, err := site.callUplink(t.Context(), []byte{0})
		return err
	}
	waitUntil(t, func() bool { return !site.view.Load().NeedsLink("hq") })
	isSlow.Store(true)
	// A dial that has started earlier can still replace the link.
	waitUntil(t, func() bool {
		for _, carried := range site.links.list() {
			carried.Retire()
		}
		site.links.mutex.Lock()
		defer site.links.mutex.Unlock()
		return len(site.links.links) == 0 && time.Since(site.links.uplinkClosedAt) > lostRouteTimeout
	})
	require.ErrorIs(t, callUplink(), peercall.ErrTransient)
	isCut.Store(true)
	close(dialsReleased)
	waitUntil(t, func() bool { return errors.Is(callUplink(), machine.ErrNoUplink) })
}
