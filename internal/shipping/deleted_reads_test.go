package shipping

import (
	"context"
	"errors"
	"net"
	"sync"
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
