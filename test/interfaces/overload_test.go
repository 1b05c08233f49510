package interfaces

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestOverloadedNodeRefusesAppendsAndStoresOnlyAcknowledgedOnes(t *testing.T) {
	t.Parallel()
	local, node := startSingleNode(t)
	store, err := client.New(client.Config{Endpoints: []string{local.Node("hq-1").GRPCAddress}, RetryTimeout: -1})
	require.NoError(t, err)
	defer store.Close()
	head, payload := node.readHead(t), make([]byte, 64<<10)
	require.NoError(t, local.Node("hq-1").SetDisk(t.Context(), fleet.DiskSettings{SyncDelayMilliseconds: 1000}))

	var acknowledgedCount, grpcRefusalCount, httpRefusalCount atomic.Int64
	var isStopped atomic.Bool
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Timeout)
	defer cancel()
	writers, ctx := errgroup.WithContext(ctx)
	// The writers have 62 MiB in flight: more than a node admits, and less than the client queues.
	for writer := range 1000 {
		writers.Go(func() error {
			// An append with an unknown outcome is retried until it is acknowledged. No other may be a duplicate.
			// A refused one gets a new ID, so its retry has the wrong version if it was stored.
			for version, refusalCount, isUnknown := api.NoStream, 0, false; ctx.Err() == nil && (isUnknown || !isStopped.Load()); {
				events := []api.NewEvent{{ID: fmt.Sprint(version, "/", refusalCount), Type: "T", Data: payload, Binary: true}}
				switch results, err := store.Append(ctx, api.StreamAppend{Stream: fmt.Sprint("hq/", writer), ExpectedVersion: version, Events: events}); {
				case err == nil && (isUnknown || !results[0].Duplicate):
					version, isUnknown = version+1, false
					acknowledgedCount.Add(1)
				case api.CodeOf(err) == api.CodeOutcomeUnknown && strings.Contains(err.Error(), "not applied within"):
					isUnknown = true
				case api.CodeOf(err) == api.CodeOverloaded && !client.IsQueueFull(err):
					if grpcRefusalCount.Add(1); !isUnknown {
						refusalCount++
					}
					time.Sleep(100 * time.Millisecond)
				case api.CodeOf(err) != api.CodeUnavailable:
					return fmt.Errorf("results %v, error %w", results, err)
				}
			}
			return ctx.Err()
		})
	}
	// HTTP appends do not wait for each other. Each would otherwise arrive just as its predecessor's batch has freed capacity.
	var unknownBodies sync.Map
	deadline := time.Now().Add(harness.Timeout)
	for index := 0; min(httpRefusalCount.Load(), grpcRefusalCount.Load()) == 0 && ctx.Err() == nil; index++ {
		require.True(t, time.Now().Before(deadline), "%d refusals through HTTP and %d through gRPC", httpRefusalCount.Load(), grpcRefusalCount.Load())
		writers.Go(func() error {
			body := formatAppend(index, 1, "0")
			response, err := node.roundTrip(ctx, http.MethodPost, "/v1/streams/hq/http", strings.NewReader(body))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			switch response.StatusCode {
			case http.StatusOK:
				acknowledgedCount.Add(1)
			case http.StatusTooManyRequests:
				httpRefusalCount.Add(1)
			case http.StatusGatewayTimeout:
				unknownBodies.Store(body, nil)
			case http.StatusServiceUnavailable:
			default:
				return fmt.Errorf("HTTP append %d returned %s", index, response.Status)
			}
			return nil
		})
		time.Sleep(100 * time.Millisecond)
	}
	isStopped.Store(true)
	require.NoError(t, local.Node("hq-1").SetDisk(t.Context(), fleet.DiskSettings{}))
	require.NoError(t, writers.Wait())
	for body := range unknownBodies.Range {
		node.post(t, "/v1/streams/hq/http", body.(string))
		acknowledgedCount.Add(1)
	}
	require.EqualValues(t, acknowledgedCount.Load(), node.readHead(t)-head)
	node.post(t, "/v1/streams/hq/afterwards", formatAppend(0, 1, "0"))
}

func TestMoreClientsThanFileDescriptorsAreAllServed(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 300
	launcher := filepath.Join(t.TempDir(), "launch-node")
	script := fmt.Appendf(nil, "#!/bin/sh -e\nulimit -n %d\nexec %q \"$@\"\n", descriptorLimit, harness.BuildBinary(t))
	// A process that a parallel test forks meanwhile would keep the file open for writing, and exec would fail.
	syscall.ForkLock.RLock()
	err := os.WriteFile(launcher, script, 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	node := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}, Executable: launcher}).Node("hq-1")
	for index := range 2 * descriptorLimit {
		// Each client keeps its connection unless the node closes it.
		through := connections{node: node, http: &http.Client{Transport: &http.Transport{}, Timeout: harness.Timeout}}
		defer through.http.CloseIdleConnections()
		require.NoError(t, through.appendWithHTTP("hq/a", api.NewEvent{ID: fmt.Sprint(index), Type: "T", Data: []byte("0")}))
	}
}
