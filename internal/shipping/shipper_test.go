package shipping

import (
	"encoding/json"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/mirroring"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// failingConn delivers a prefix of what is written to it, and then closes.
type failingConn struct {
	net.Conn
	remainingBytes int
}

func (c *failingConn) Write(data []byte) (int, error) {
	count, err := c.Conn.Write(data[:min(len(data), c.remainingBytes)])
	c.remainingBytes -= count
	if count < len(data) {
		return count, errors.Join(net.ErrClosed, c.Close())
	}
	return count, err
}

func TestTransferResumesAfterCutsAtArbitraryByteOffsets(t *testing.T) {
	t.Parallel()
	hq := startRealm(t, Config{Realm: "hq"}, nil)
	var sites []*testRealm
	for index := range 16 {
		// The limits grow, so the cuts fall in the handshake, in the request and then in blocks.
		var connCount atomic.Int64
		site := startRealm(t, Config{Realm: string(rune('a' + index)), Uplinks: []Uplink{hq.makeUplink()}}, func(conn net.Conn) net.Conn {
			return &failingConn{Conn: conn, remainingBytes: (40 + 7*index) << min(2*((connCount.Add(1)-1)/2), 10)}
		})
		for range 20 {
			site.appendRandom(190, 40)
		}
		sites = append(sites, site)
	}
	for _, site := range sites {
		hq.waitForMirror(site)
	}
}

func TestLinkedRealmReachesThirdRealmsOnlyAsTheRelaysAllow(t *testing.T) {
	t.Parallel()
	hq := startRealm(t, Config{Realm: "hq", Relays: []Relay{{Realms: []string{"site-*"}, Read: []string{"lab"}, Append: []string{"lab"}}}}, nil)
	var deniedRealm atomic.Value
	lab := startRealm(t, Config{Realm: "lab", Uplinks: []Uplink{hq.makeUplink()}, AuthorizeForwarded: func(realm string, _ []api.StreamAppend) error {
		if realm == deniedRealm.Load() {
			return errors.New("denied")
		}
		return nil
	}}, nil)
	site := startRealm(t, Config{Realm: "site-1", Uplinks: []Uplink{hq.makeUplink("lab")}}, nil)
	guest := startRealm(t, Config{Realm: "guest", Uplinks: []Uplink{hq.makeUplink("lab")}}, nil)
	site.waitForMirror(lab)
	guest.waitForMirror(hq)

	for _, realm := range []string{"site-1", "hq"} {
		deniedRealm.Store(realm)
		_, err := site.forwardWithRetries(makeAppend("lab/inbox", 1, 1))
		require.Equal(t, api.CodePermissionDenied, api.CodeOf(err), "the owner denies %s: %v", realm, err)
	}
	deniedRealm.Store("")
	_, err := guest.forwardWithRetries(makeAppend("lab/inbox", 1, 1))
	require.Equal(t, api.CodePermissionDenied, api.CodeOf(err))
	results, err := site.forwardWithRetries(makeAppend("lab/inbox", 1, 1))
	require.NoError(t, err)
	require.Zero(t, results[0].FirstVersion)
	site.waitForMirror(lab)

	// The log was not offered to guest, and asking for it anyway is refused.
	log, err := guest.store.MirrorLog("lab")
	require.NoError(t, err)
	var conn *mirroring.LineageConn
	guest.useLink(func(carried *link.Link) bool {
		stream, openErr := carried.OpenTransfer()
		if openErr != nil {
			return false
		}
		conn = &mirroring.LineageConn{ReadWriteCloser: stream}
		err = transfer.Fetch(t.Context(), conn, "lab", log, transfer.FetchOptions{VerifyChain: true})
		return errors.Is(err, transfer.ErrSourceFailed)
	})
	require.ErrorContains(t, err, "do not allow realm")
	require.Empty(t, conn.Lineage)
	require.Zero(t, log.End())
}

func TestOwnerValidatesAForwardedAppendAgain(t *testing.T) {
	t.Parallel()
	hq := startRealm(t, Config{Realm: "hq", AuthorizeForwarded: func(realm string, _ []api.StreamAppend) error {
		if realm != "trusted" {
			return errors.New("denied")
		}
		return nil
	}}, nil)
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink()}}, nil)
	site.waitForMirror(hq)
	for expected, request := range map[api.Code]plan.ForwardRequest{
		api.CodeInvalidArgument:  {Appends: makeAppend("hq/$realm", 1, 1)},
		api.CodeTooLarge:         {Appends: makeAppend("hq/inbox", 1, api.MaxEventBytes+1)},
		api.CodePermissionDenied: {Appends: makeAppend("hq/inbox", 1, 1), Path: []string{"trusted"}},
	} {
		var message []byte
		site.useLink(func(carried *link.Link) bool {
			var err error
			message, err = carried.Forward(t.Context(), request.Encode(format.Newest), maxForwardMessageBytes)
			return err == nil
		})
		var response forwardResponse
		require.NoError(t, json.Unmarshal(message, &response))
		require.Equal(t, expected, response.Error.Code)
	}
	require.EqualValues(t, 1, hq.store.OwnLog().End())
}

func TestForwardingCarriesTheLargestAppendAndRefusesOverload(t *testing.T) {
	t.Parallel()
	var waitingCount, distinctCount, refusedCount atomic.Int64
	var admittedIDs sync.Map
	release := make(chan struct{})
	hq := startRealm(t, Config{Realm: "hq", AuthorizeForwarded: func(_ string, appends []api.StreamAppend) error {
		if _, isRepeated := admittedIDs.LoadOrStore(appends[0].Events[0].ID, true); !isRepeated {
			distinctCount.Add(1)
		}
		waitingCount.Add(1)
		select {
		case <-release:
		case <-t.Context().Done():
		}
		return nil
	}}, nil)
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink()}}, nil)
	site.waitForMirror(hq)

	const capacity, excess = 1024, 100
	var group errgroup.Group
	for range capacity + excess {
		group.Go(func() error {
			_, err := site.forwardWithRetries(makeAppend("hq/inbox", 1, 1))
			if api.CodeOf(err) == api.CodeOverloaded {
				refusedCount.Add(1)
				return nil
			}
			return err
		})
	}
	// After the failure of a link, the retries of waiting appends are refused too.
	waitUntil(t, func() bool { return waitingCount.Load() == capacity && refusedCount.Load() >= excess })
	close(release)
	require.NoError(t, group.Wait())
	admittedCount := distinctCount.Load()
	waitUntil(t, func() bool { return int64(hq.store.OwnLog().End()) == 1+admittedCount })

	results, err := site.forwardWithRetries(makeAppend("hq/inbox", api.MaxAppendEvents, api.MaxAppendBytes/api.MaxAppendEvents))
	require.NoError(t, err)
	require.EqualValues(t, admittedCount, results[0].FirstVersion)
}

func TestBandwidthCapsLimitEachDirection(t *testing.T) {
	t.Parallel()
	hq := startRealm(t, Config{Realm: "hq"}, nil)
	uplink := hq.makeUplink()
	uplink.UploadMbitPerSecond, uplink.DownloadMbitPerSecond = 1, 1
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{uplink}}, nil)
	for origin, mirror := range map[*testRealm]*testRealm{site: hq, hq: site} {
		mirror.waitForMirror(origin)
		start := time.Now()
		origin.appendRandom(255, 1000)
		mirror.waitForMirror(origin)
		require.Greater(t, time.Since(start), 2*time.Second)
	}
}

func TestLogsAndAppendsCrossAChainOfRelays(t *testing.T) {
	t.Parallel()
	relays := []Relay{{Realms: []string{"*"}, Read: []string{"*"}, Append: []string{"*"}}}
	hq := startRealm(t, Config{Realm: "hq"}, nil)
	region := startRealm(t, Config{Realm: "region", Uplinks: []Uplink{hq.makeUplink()}, Relays: relays}, nil)
	district := startRealm(t, Config{Realm: "district", Uplinks: []Uplink{region.makeUplink("hq")}, Relays: relays}, nil)
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{district.makeUplink("hq")}}, nil)
	site.waitForMirror(hq)
	region.waitForLinks()
	district.waitForLinks()
	_, err := site.forwardWithRetries(makeAppend("hq/inbox", 300, 10))
	require.NoError(t, err)
	site.waitForMirror(hq)
	waitUntil(t, func() bool {
		status, _ := site.Mirror("hq")
		return status.Position == 301 && status.SourcePosition == 301 && status.LastContact != nil
	})
}

func TestDamagedMirrorWithoutPeersIsRepairedFromItsOrigin(t *testing.T) {
	t.Parallel()
	hq := startRealm(t, Config{Realm: "hq"}, nil)
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink()}}, nil)
	site.appendRandom(2000, 100)
	hq.waitForMirror(site)
	log, err := hq.store.MirrorLog("site")
	require.NoError(t, err)
	directory := filepath.Join(hq.config.Directory, "store", machine.MirrorsDirectory, "site.0")
	names, err := hq.config.FS.List(directory)
	require.NoError(t, err)
	segment := names[slices.IndexFunc(names, func(name string) bool { return filepath.Ext(name) == ".seg" })]
	eventlogtest.FlipBit(t, hq.config.FS, filepath.Join(directory, segment), 50_000)
	require.NotEmpty(t, eventlogtest.FindDamage(t, log.EventLog()))
	waitUntil(t, func() bool { return len(log.Damaged()) == 0 })
	require.Empty(t, eventlogtest.FindDamage(t, log.EventLog()))
}
