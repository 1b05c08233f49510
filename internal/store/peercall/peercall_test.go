package peercall

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/transport"
)

const maxTestMessageBytes = 1024

var testPeers = []api.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}

// newTestClient returns a client of peers that answer pings at once, and a call with their name after their delay. A peer without a delay fails.
func newTestClient(t *testing.T, delays map[string]time.Duration) *Client {
	return NewClient(t.Context(), maxTestMessageBytes, func(ctx context.Context, peer api.Member) (*transport.Conn, error) {
		local, remote := net.Pipe()
		go Serve(ctx, &transport.Conn{Conn: remote}, maxTestMessageBytes, func([]byte) ([]byte, error) {
			delay, found := delays[peer.Name]
			if !found {
				return nil, errors.New("no copy")
			}
			return []byte(peer.Name), notify.Sleep(ctx, delay)
		})
		return &transport.Conn{Conn: local}, nil
	})
}

func requireResponse(t *testing.T, client *Client, relayName, expectedName string, expectedDuration time.Duration) {
	t.Helper()
	start := time.Now()
	response, err := client.CallRelays(testPeers, nil, func(name string) bool { return name == relayName })
	require.NoError(t, err)
	require.Equal(t, expectedName, string(response))
	require.Equal(t, expectedDuration, time.Since(start))
}

func TestPeerWithAStalledDiskDelaysOneCallBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newTestClient(t, map[string]time.Duration{"a": time.Hour, "c": 0})
		requireResponse(t, client, "", "c", time.Second)
		requireResponse(t, client, "", "c", 0)
	})
}

func TestSlowPeerAnswersIfNoOtherIsFaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newTestClient(t, map[string]time.Duration{"a": 8 * time.Second, "b": 8 * time.Second})
		requireResponse(t, client, "", "a", 8*time.Second)
	})
}

func TestCallToARelayIsNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newTestClient(t, map[string]time.Duration{"a": time.Minute, "b": 0})
		requireResponse(t, client, "a", "a", time.Minute)
	})
}

func TestCallFailsWithTheErrorsOfAllPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newTestClient(t, map[string]time.Duration{"a": time.Hour})
		_, err := client.CallAny(testPeers, nil)
		require.ErrorIs(t, err, errUnresponsive)
		require.ErrorContains(t, err, "b: no copy; c: no copy")
		_, err = client.CallAny(nil, nil)
		require.ErrorContains(t, err, "none of 0 peers")
	})
}
