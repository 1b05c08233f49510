package fleet

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

var testShape = Shape{Sites: 2, Nodes: 3, HQNodes: 3, Workers: 1}

// newUnstartedFleet returns a fleet that has ports, proxies and configurations, but no processes.
func newUnstartedFleet(t *testing.T, options Options) *Fleet {
	fleet, err := New(options)
	require.NoError(t, err)
	t.Cleanup(func() { fleet.Close(0) })
	return fleet
}

func TestReservedPortIsFreeForItsNodeOnly(t *testing.T) {
	owner, other := newPortReserver(), newPortReserver()
	defer owner.releasePorts()
	port, err := owner.reserveFreePort()
	require.NoError(t, err)
	for range 2 {
		require.ErrorIs(t, other.reservePort(port, false), syscall.EADDRINUSE)
		listener, err := net.Listen("tcp", formatLoopbackAddress(port))
		require.NoError(t, err)
		require.NoError(t, listener.Close())
	}
}

func TestConcurrentFleetsNeverShareAPort(t *testing.T) {
	var ports sync.Map
	var group sync.WaitGroup
	sharedOffset := newPortReserver().nextOffset
	for range 16 {
		reserver := &portReserver{nextOffset: sharedOffset}
		t.Cleanup(reserver.releasePorts)
		group.Go(func() {
			for range 10 {
				port, err := reserver.reserveFreePort()
				assert.NoError(t, err)
				_, isShared := ports.LoadOrStore(port, true)
				assert.False(t, isShared, "port %d", port)
			}
		})
	}
	group.Wait()
}

func TestDirectoryResumesWithTheSameAddresses(t *testing.T) {
	options := Options{Shape: testShape, Directory: t.TempDir()}
	first := newUnstartedFleet(t, options)
	_, err := New(options)
	require.ErrorContains(t, err, "another fleet")
	first.Close(0)

	options.Nodes++
	_, err = New(options)
	require.ErrorContains(t, err, "--sites 2 --nodes 3 --hq-nodes 3")

	options.Nodes--
	options.Sites++
	realms := newUnstartedFleet(t, options).Describe().Realms
	require.Equal(t, first.Describe().Realms, realms[:3])
	require.Equal(t, "site-03", realms[3].Name)
}

func TestNewerLayoutIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, layoutFileName), []byte(`{"version": 2, "ports": []}`), 0o600))
	_, err := New(Options{Shape: testShape, Directory: directory})
	require.ErrorIs(t, err, bincodec.ErrNewerFormat)
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, options := range map[string]Options{
		"sites -1":                    {Shape: Shape{Sites: -1}},
		"nodes 0":                     {Shape: Shape{Sites: 1}},
		"hq-nodes 0":                  {},
		"lease-timeout 1s":            {Shape: testShape, HeartbeatInterval: time.Second, LeaseTimeout: time.Second},
		"mirror site-01:site-09":      {Shape: testShape, Mirrors: map[string][]string{"site-01": {"site-09"}}},
		"direct link site-01:site-01": {Shape: testShape, DirectLinks: []DirectLink{{From: "site-01", To: "site-01"}}},
	} {
		options.Directory = t.TempDir()
		_, err := New(options)
		require.ErrorContains(t, err, expected)
	}
}

func TestStartReportsANodeThatExits(t *testing.T) {
	fleet := newUnstartedFleet(t, Options{Shape: Shape{HQNodes: 1}, Directory: t.TempDir(), Executable: "false"})
	require.ErrorContains(t, fleet.Start(t.Context()), "hq-1 exited by itself (exit status 1)")
	require.False(t, fleet.Describe().Ready)
}

func TestBlockedPairAffectsConnectionsOfBothDialers(t *testing.T) {
	hq := newUnstartedFleet(t, Options{Shape: testShape, Directory: t.TempDir(), ProxyPeers: true}).Realms()[0]
	listBlackholes := func() map[NodePair]linkproxy.Direction {
		directions := map[NodePair]linkproxy.Direction{}
		for pair, link := range hq.peerLinks {
			if status := link.Status(); status.State != linkproxy.StateUp {
				directions[pair] = status.Direction
			}
		}
		return directions
	}
	require.NoError(t, hq.SetBlockedPeers([]NodePair{{"hq-1", "hq-2"}}))
	require.Equal(t, map[NodePair]linkproxy.Direction{{"hq-1", "hq-2"}: linkproxy.DirectionUpload, {"hq-2", "hq-1"}: linkproxy.DirectionDownload}, listBlackholes())
	require.NoError(t, hq.SetBlockedPeers(nil))
	require.Empty(t, listBlackholes())
}

func TestControlAPIRefusesInvalidRequests(t *testing.T) {
	fleet := newUnstartedFleet(t, Options{Shape: testShape, Directory: t.TempDir()})
	const cut = `{"state": "cut"}`
	for _, testCase := range []struct {
		method, url, body, origin string
		expectedStatus            int
		expectedText              string
	}{
		{"PUT", "localhost/v1/links/site-09", cut, "", 404, "site-09"},
		{"PUT", "localhost/v1/links/site-01", `{"state": "cut", "rtt": 5}`, "", 400, "rtt"},
		{"PUT", "localhost/v1/links/site-01", `{"state": "cut", "rtt_ms": -5}`, "", 400, "rtt_ms -5"},
		{"PUT", "localhost/v1/links/site-01", cut + cut, "", 400, "after its JSON object"},
		{"PUT", "localhost/v1/links/site-01", strings.Repeat(" ", maxControlBodyBytes) + cut, "", 413, "too_large"},
		{"PUT", "localhost/v1/links/site-01", cut, "http://other.example", 403, "cross-origin"},
		{"PUT", "other.example/v1/links/site-01", cut, "", 403, "Host header"},
		{"PUT", "localhost/v1/peers/hq", `{"blocked": [["hq-1", "hq-2"]]}`, "", 400, "--proxy-peers"},
		{"PUT", "localhost/v1/peers/hq", `{"blocked": [["hq-1"]]}`, "", 400, "expected 2"},
		{"PUT", "localhost/v1/disks/hq-1", `{"sync_delay_ms": -1}`, "", 400, "sync_delay_ms -1"},
		{"PUT", "localhost/v1/disks/hq-worker-1", `{}`, "", 404, "no node"},
		{"PUT", "localhost/v1/clocks/hq-1", `{"offset_ms": 9000000000000000}`, "", 400, "offset_ms"},
		{"POST", "localhost/v1/processes/hq-1/reboot", "", "", 400, "reboot"},
		{"POST", "localhost/v1/processes/hq-1/pause", "", "", http.StatusConflict, "not running"},
	} {
		request := httptest.NewRequest(testCase.method, "http://"+testCase.url, strings.NewReader(testCase.body))
		request.Header.Set("Origin", testCase.origin)
		response := httptest.NewRecorder()
		NewControlHandler(fleet).ServeHTTP(response, request)
		require.Equal(t, testCase.expectedStatus, response.Code, response.Body.String())
		require.Contains(t, response.Body.String(), testCase.expectedText)
		require.Equal(t, linkproxy.StateUp, fleet.Sites()[0].Uplink().Status().State)
	}
}

func TestControlAPIListensOnLoopbackOnly(t *testing.T) {
	_, err := ListenControl(":0")
	require.ErrorContains(t, err, "must be a loopback address")
}
