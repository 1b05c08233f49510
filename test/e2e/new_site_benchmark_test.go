package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
	"github.com/kolvana/realmlog/test/s3test"
)

// appendHiddenEvents appends eventCount events to 1,000 streams of headquarters.
func appendHiddenEvents(b *testing.B, store api.Store, eventCount int) {
	const batchEvents, streamCount = 1000, 1000
	var group errgroup.Group
	group.SetLimit(8)
	for range eventCount / batchEvents {
		group.Go(func() error {
			random, sensor := rand.New(rand.NewPCG(rand.Uint64(), 0)), rand.IntN(streamCount)
			appended := api.StreamAppend{Stream: "hq/" + workload.FormatSensorName(sensor), ExpectedVersion: api.AnyVersion}
			for range batchEvents {
				appended.Events = append(appended.Events, workload.NewSensorEvent(random, sensor, time.Now()))
				appended.Events[len(appended.Events)-1].ID = api.NewID()
			}
			_, err := store.Append(b.Context(), appended)
			return err
		})
	}
	require.NoError(b, group.Wait())
}

// BenchmarkNewSite adds sites to a headquarters that has deleted many hidden events and 20 exported ones.
func BenchmarkNewSite(b *testing.B) {
	const exportedCount, stream = 20, "hq/prices/tomato"
	server := s3test.Start(b)
	local := harness.Start(b, harness.Options{
		Shape: harness.Shape{Nodes: 1, HQNodes: 1, Workers: 1}, NodeCores: 2, HQNodeCores: 8, HQExports: []string{"hq/prices/"},
		ArchiveURL: benchmarkArchiveURL, Environment: server.Environment, ConfigureNode: func(config *node.Config) {
			if config.Realm == "hq" {
				config.Retention.MaxBytes = 128 << 20
			}
		},
	})
	headquarters, job := local.NewClient("hq"), buildtest.NewShellJob("item/{name}", "true", b.TempDir())
	job.Realms = []string{"site-*"}
	_, err := headquarters.ApplyJobs(b.Context(), api.ApplyJobsRequest{Jobs: []api.Job{job}})
	require.NoError(b, err)
	for number := range exportedCount {
		_, err := headquarters.Append(b.Context(), newNumberedAppend(stream, number))
		require.NoError(b, err)
		appendHiddenEvents(b, headquarters, *archivedEventCount/exportedCount)
	}
	status := local.WaitForStatus("hq-1", func(status api.Status) bool { return status.Storage.UsedBytes < 112<<20 })
	fmt.Printf("headquarters: position %d, first local position %d\n", status.Position, findStoredLog(status, "hq").FirstLocalPosition)
	expected := requireAnswer(b, headquarters.ReadStream, api.ReadStreamRequest{Stream: stream}).Events
	var requestCount, archiveBytes atomic.Int64
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		forward.ServeHTTP(writer, request)
		if byteCount, err := strconv.ParseInt(writer.Header().Get("Content-Length"), 10, 64); err == nil && request.Method == http.MethodGet {
			requestCount.Add(1)
			archiveBytes.Add(byteCount)
		}
	})
	for b.Loop() {
		local.Stop("hq-1")
		local.Restart("hq-1")
		local.WaitForReady("hq-1")
		requestCount.Store(0)
		archiveBytes.Store(0)
		start := time.Now()
		site, err := local.AddSite(b.Context())
		require.NoError(b, err)
		store := local.NewClient(site.Name)
		ctx, cancel := context.WithTimeout(b.Context(), 10*time.Minute)
		require.NoError(b, fleet.Poll(ctx, func() error {
			_, err := store.GetJob(ctx, api.JobRequest{Name: job.Name})
			return err
		}))
		_, err = store.CreateWant(ctx, api.CreateWantRequest{ID: "first", Partition: site.Name + "/item/first"})
		require.NoError(b, err)
		want, err := store.GetWant(ctx, api.GetRequest{ID: "first", Wait: true})
		cancel()
		require.NoError(b, err)
		require.Equal(b, api.WantSatisfied, want.State, want.Message)
		buildTime := time.Since(start)
		local.WaitForMirror(site.Name, "hq")
		require.Equal(b, expected, requireAnswer(b, store.ReadStream, api.ReadStreamRequest{Stream: stream}).Events)
		fmt.Printf("first build after %v, whole copy after %v; %d bytes on the link, %d on the site's disk, %d from the archive in %d requests\n", buildTime, time.Since(start),
			site.Uplink().Status().DownloadBytes, sumFileBytes(b, filepath.Join(site.Nodes[0].DataDirectory, "store", "mirrors")), archiveBytes.Load(), requestCount.Load())
	}
}

func sumFileBytes(b *testing.B, directory string) (byteCount int64) {
	paths, err := harness.ListFiles(directory)
	require.NoError(b, err)
	for _, path := range paths {
		if info, err := os.Stat(filepath.Join(directory, path)); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}
