package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

func TestSlowAppendStaysOnItsConnection(t *testing.T) {
	t.Parallel()
	for name, otherIndex := range map[string]int{"another address of the leader": 0, "a follower": 1} {
		t.Run(name, func(t *testing.T) { testSlowAppend(t, otherIndex) })
	}
}

func testSlowAppend(t *testing.T, otherIndex int) {
	t.Parallel()
	realm, link := startFakeRealm(t, "site", echoAppend), linkproxy.New()
	t.Cleanup(link.Close)
	var endpoints []string
	for _, index := range []int{0, otherIndex} {
		address, err := link.AddRoute("", realm.members[index].GRPCAddress)
		require.NoError(t, err)
		endpoints = append(endpoints, address)
	}
	connection := openClient(t, client.Config{Endpoints: endpoints, DisableDiscovery: true, RetryTimeout: time.Hour})
	waitForNode(t, connection, "node-0")
	require.NoError(t, link.SetSettings(linkproxy.Settings{UploadMbitPerSecond: 1.2}))
	large := newAppend(api.AnyVersion, "1")
	large.Events[0].Data = make([]byte, api.MaxEventBytes)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	stallCount := startCountingStalls(ctx)
	_, err := connection.Append(ctx, large)
	require.NoError(t, err)
	cancel()
	// The node is silent during a stall, which justifies one repetition.
	require.Less(t, int(link.Status().UploadBytes), api.MaxEventBytes*5/4+<-stallCount*api.MaxEventBytes)
}

// startCountingStalls returns a channel that receives, once ctx has ended, how often this process has not run for a second.
func startCountingStalls(ctx context.Context) <-chan int {
	result := make(chan int, 1)
	go func() {
		stallCount := 0
		for previous := time.Now(); ctx.Err() == nil; {
			time.Sleep(50 * time.Millisecond)
			now := time.Now()
			if now.Sub(previous) > time.Second {
				stallCount++
			}
			previous = now
		}
		result <- stallCount
	}()
	return result
}
