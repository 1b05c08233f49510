package shipping

import (
	"cmp"
	"context"
	"crypto/rand"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/socket"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/transport"
)

// testRealm is a realm of one node in the test's process.
type testRealm struct {
	*Shipper
	t           *testing.T
	linkAddress string
}

const waitTimeout = 2 * time.Minute

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, waitTimeout, 2*time.Millisecond)
}

// startRealm completes config and bootstraps the realm. The function wrapSocket, if not nil, wraps each dialed socket.
func startRealm(t *testing.T, config Config, wrapSocket func(net.Conn) net.Conn) *testRealm {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	identity := transport.Identity{Realm: config.Realm, Node: config.Realm + "-1"}
	links := &transport.Endpoint{Local: identity, AcceptsOtherRealms: true, AnyRealmChannel: link.ClaimChannel}
	links.DialSocket = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := socket.Dial(ctx, address)
		if err == nil && wrapSocket != nil {
			conn = wrapSocket(conn)
		}
		return conn, err
	}
	config.Node, config.Peers, config.Links, config.AcceptsLinks = identity.Node, &transport.Endpoint{Local: identity}, links, true
	config.FS, config.Directory = cmp.Or[vfs.FS](config.FS, vfs.NewMemory()), "/data"
	config.Store, err = store.Open(store.Config{
		RetentionPolicy: model.RetentionPolicy{},
		FS:              config.FS, Directory: config.Directory, Realm: config.Realm, Node: config.Node, Network: config.Peers,
		Members: []api.Member{{Name: config.Node, PeerAddress: listener.Addr().String()}},
	})
	require.NoError(t, err)
	config.Exports = api.NewOpenRules(config.Realm)
	shipper, err := New(config)
	require.NoError(t, err)

	var group errgroup.Group
	group.Go(func() error { return config.Store.Run(t.Context()) })
	group.Go(func() error { return shipper.Run(t.Context()) })
	group.Go(func() error { return links.Serve(t.Context(), listener) })
	t.Cleanup(func() { require.NoError(t, group.Wait()) })
	require.NoError(t, config.Store.Init(t.Context()))
	waitUntil(t, func() bool { return shipper.view.Load().Local.Eligible })
	return &testRealm{Shipper: shipper, t: t, linkAddress: listener.Addr().String()}
}

func (r *testRealm) makeUplink(mirrors ...string) Uplink {
	return Uplink{Realm: r.config.Realm, Addresses: []string{r.linkAddress}, Mirrors: mirrors}
}

func makeAppend(stream string, eventCount, dataBytes int) []api.StreamAppend {
	events := make([]api.NewEvent, eventCount)
	for index := range events {
		events[index] = api.NewEvent{ID: rand.Text(), Type: "Random", Data: make([]byte, dataBytes), Binary: true}
		_, _ = rand.Read(events[index].Data)
	}
	return []api.StreamAppend{{Stream: stream, ExpectedVersion: api.AnyVersion, Events: events}}
}

// appendRandom commits one append of incompressible events.
func (r *testRealm) appendRandom(eventCount, dataBytes int) {
	done := make(chan error, 1)
	r.store.Append(makeAppend(r.config.Realm+"/random", eventCount, dataBytes), func(_ []api.AppendResult, err error) { done <- err })
	require.NoError(r.t, <-done)
}

// forwardWithRetries repeats appends, as a client does, after their link has failed. A stall of the host for a few seconds ends a link.
func (r *testRealm) forwardWithRetries(appends []api.StreamAppend) ([]api.AppendResult, error) {
	for deadline := time.Now().Add(waitTimeout); ; {
		results, err := r.Forward(r.t.Context(), appends)
		isLinkFailure := slices.Contains([]api.Code{api.CodeOwnerUnreachable, api.CodeOutcomeUnknown, api.CodeUnavailable}, api.CodeOf(err))
		if !isLinkFailure || time.Now().After(deadline) || notify.Sleep(r.t.Context(), 50*time.Millisecond) != nil {
			return results, err
		}
	}
}

// useLink calls use with the links of the realm, until it reports that its link has not failed.
func (r *testRealm) useLink(use func(*link.Link) bool) {
	r.t.Helper()
	waitUntil(r.t, func() bool { return slices.ContainsFunc(r.links.list(), use) })
}

// waitForMirror waits until the watermark of origin has the position and chain hash of its end.
func (r *testRealm) waitForMirror(origin *testRealm) {
	r.t.Helper()
	expected, err := origin.store.OwnLog().MarkAt(origin.store.OwnLog().End())
	require.NoError(r.t, err)
	waitUntil(r.t, func() bool { return replica.ReadOrigin(r.store, origin.config.Realm).Watermark == expected })
	r.waitForLinks()
}

// waitForLinks waits until the history of every linked realm is verified, which makes its link a route.
func (r *testRealm) waitForLinks() {
	r.t.Helper()
	waitUntil(r.t, func() bool {
		return !slices.ContainsFunc(r.Links(), func(link api.LinkStatus) bool { return !link.Connected })
	})
}
