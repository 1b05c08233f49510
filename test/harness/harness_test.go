package harness_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

// failureCounter counts failures instead of failing the test.
type failureCounter struct {
	testing.TB
	failureCount int
}

func (c *failureCounter) Errorf(string, ...any) { c.failureCount++ }

func TestCheckLogsFindsRacesAndPanics(t *testing.T) {
	for line, expectedCount := range map[string]int{
		`{"msg":"job printed panic: text"}`:         0,
		"WARNING: DATA RACE":                        1,
		"panic: runtime error":                      1,
		"fatal error: concurrent map writes":        1,
		`{"msg":"http: panic serving 127.0.0.1:1"}`: 1,
	} {
		directory, counter := t.TempDir(), &failureCounter{TB: t}
		require.NoError(t, os.Mkdir(filepath.Join(directory, "logs"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "logs", "hq-1.log"), []byte("started\n"+line+"\n"), 0o600))
		harness.CheckLogs(counter, directory)
		require.Equal(t, expectedCount, counter.failureCount, line)
	}
}

func TestCutWorkerCannotBypassItsLink(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{
		Shape: harness.Shape{HQNodes: 1, Workers: 1}, ProxyPeers: true, HeartbeatInterval: 500 * time.Millisecond, LeaseTimeout: 5 * time.Second,
	})
	hq := local.NewClient("hq")
	_, err := hq.ApplyJobs(t.Context(), api.ApplyJobsRequest{Jobs: []api.Job{{Name: "long", Partition: "long", Command: []string{"sleep", "1000"}}}})
	require.NoError(t, err)
	_, err = hq.CreateWant(t.Context(), api.CreateWantRequest{ID: "long", Partition: "hq/long"})
	require.NoError(t, err)
	waitForRunningCount := func(expected int) {
		harness.WaitUntil(t, func(ctx context.Context) error {
			list, err := hq.ListRuns(ctx, api.BuildListRequest{State: string(api.RunRunning)})
			if err == nil && len(list.Runs) != expected {
				return fmt.Errorf("%d runs are running, expected %d", len(list.Runs), expected)
			}
			return err
		})
	}
	waitForRunningCount(1)
	local.Cut("hq-worker-1")
	waitForRunningCount(0)
	local.Heal("hq-worker-1")
	waitForRunningCount(1)
}

func TestSpareNodeJoinsAndCarriesTheUplinkAlone(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 2, HQNodes: 1}, SpareNodes: 1, ProxyPeers: true})
	site, spare := local.NewClient("site-01"), local.Realm("site-01").SpareNodes[0]
	local.Restart(spare.Name)
	require.NoError(t, site.AddMember(t.Context(), spare.Member()))
	local.WaitForReady(spare.Name)
	local.SetLink("site-01", linkproxy.Settings{Nodes: []string{spare.Name}})
	results, err := site.Append(t.Context(), api.StreamAppend{Stream: "site-01/shipped", ExpectedVersion: api.NoStream, Events: []api.NewEvent{{ID: "first", Type: "Tested"}}})
	require.NoError(t, err)
	require.GreaterOrEqual(t, local.WaitForMirror("hq", "site-01"), results[0].Position)
}
