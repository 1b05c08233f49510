package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/objectstore"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/test/harness"
	"github.com/kolvana/realmlog/test/s3test"
)

const benchmarkArchiveURL = "s3://" + s3test.Bucket + "/fleet"

var archivedEventCount = flag.Int("archived-events", 20_000_000, "events in the archive of the benchmarks")

// delayRequests adds the latency of a remote store, and counts the requests.
func delayRequests(server *s3test.Server) *atomic.Int64 {
	var requestCount atomic.Int64
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		requestCount.Add(1)
		time.Sleep(30 * time.Millisecond)
		forward.ServeHTTP(writer, request)
	})
	return &requestCount
}

func openBucket(b *testing.B, server *s3test.Server) objectstore.Store {
	for _, entry := range server.Environment {
		name, value, _ := strings.Cut(entry, "=")
		b.Setenv(name, value)
	}
	objects, err := objectstore.Open(benchmarkArchiveURL)
	require.NoError(b, err)
	return objects
}

// printBandwidth downloads all segments with 32 concurrent requests of 1 MiB.
func printBandwidth(b *testing.B, objects objectstore.Store) {
	var group errgroup.Group
	group.SetLimit(32)
	start, byteCount := time.Now(), int64(0)
	for object, err := range objects.List(b.Context(), "", "") {
		require.NoError(b, err)
		if !strings.Contains(object.Key, "/segments/") {
			continue
		}
		byteCount += object.Bytes
		for offset := int64(0); offset < object.Bytes; offset += 1 << 20 {
			group.Go(func() error {
				return objects.ReadRange(b.Context(), object.Key, make([]byte, min(1<<20, object.Bytes-offset)), offset)
			})
		}
	}
	require.NoError(b, group.Wait())
	fmt.Printf("store: %d bytes in %v\n", byteCount, time.Since(start))
}

// measureAppendLatency returns the p99 of 500 appends per second to headquarters while run runs, each from its scheduled time.
func measureAppendLatency(b *testing.B, store api.Store, run func()) time.Duration {
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var group errgroup.Group
	var mutex sync.Mutex
	var latencies []time.Duration
	group.Go(func() error {
		for scheduledAt := time.Now(); ctx.Err() == nil; scheduledAt = scheduledAt.Add(2 * time.Millisecond) {
			time.Sleep(time.Until(scheduledAt))
			group.Go(func() error {
				_, err := store.Append(b.Context(), api.StreamAppend{Stream: "hq/live", ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: api.NewID(), Type: "Tick"}}})
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(scheduledAt))
				return err
			})
		}
		return nil
	})
	run()
	cancel()
	require.NoError(b, group.Wait())
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100].Round(10 * time.Microsecond)
}

// BenchmarkArchiveReplay alternates between two fleets, of which one has deleted all its segments. Each replay follows a restart.
func BenchmarkArchiveReplay(b *testing.B) {
	const siteCount = 4
	server, shape := s3test.Start(b), harness.Shape{Sites: siteCount, Nodes: 1, HQNodes: 1}
	fleets := map[string]*harness.Fleet{
		"local": harness.Start(b, harness.Options{Shape: shape}),
		"archive": harness.Start(b, harness.Options{Shape: shape, ArchiveURL: benchmarkArchiveURL, Environment: server.Environment, ConfigureNode: func(config *node.Config) {
			config.Retention.MaxAge = config.Archive.Interval
		}}),
	}
	writers := map[[2]string]*recordingWriter{}
	var appenders sync.WaitGroup
	for name, local := range fleets {
		for _, site := range local.Sites() {
			writer := newRecordingWriter(b, local, site.Name)
			writers[[2]string{name, site.Name}] = writer
			appenders.Go(func() { writer.appendEvents(*archivedEventCount / siteCount) })
		}
	}
	appenders.Wait()
	for name, local := range fleets {
		for _, site := range local.Sites() {
			end := local.WaitForMirror("hq", site.Name)
			local.Kill(site.Nodes[0].Name)
			local.WaitForStatus("hq-1", func(status api.Status) bool {
				return name == "local" || findStoredLog(status, site.Name).FirstLocalPosition+600_000 > end
			})
		}
	}
	requestCount := delayRequests(server)
	for b.Loop() {
		printBandwidth(b, openBucket(b, server))
		for _, origin := range []string{placedSite, ""} {
			for _, name := range []string{"local", "archive"} {
				fleets[name].Stop("hq-1")
				fleets[name].Restart("hq-1")
				fleets[name].WaitForReady("hq-1")
				live := fleets[name].NewClient("hq")
				idleLatency := measureAppendLatency(b, live, func() { time.Sleep(2 * time.Second) })
				requestCount.Store(0)
				start, eventCount := time.Now(), 0
				replayLatency := measureAppendLatency(b, live, func() {
					for page, err := range api.ReplayPages(b.Context(), fleets[name].NewClient("hq"), api.ReadEventsRequest{Realm: origin, ReuseBuffers: true}) {
						require.NoError(b, err)
						eventCount += len(page.Events)
						// A lookup for each event would be slower than either replay.
						for index := 0; index < len(page.Events); index += 256 {
							stored := &page.Events[index]
							if realm, _ := api.SplitStream(stored.Stream); realm != "hq" && stored.Position > 1 {
								require.Equal(b, writers[[2]string{name, realm}].digests[stored.Position], digestEvent(stored.Stream, &stored.NewEvent))
							}
						}
					}
				})
				require.Greater(b, eventCount, *archivedEventCount/siteCount)
				fmt.Printf("%-7s realm %-9q %d events, %.0f events/s, %d requests, append p99 %v, before %v\n",
					name, origin, eventCount, float64(eventCount)/time.Since(start).Seconds(), requestCount.Load(), replayLatency, idleLatency)
			}
		}
	}
}

// generatedSite writes directly to its mirror.
type generatedSite struct {
	name     string
	log      *indexedlog.Log
	streams  []string
	versions []api.Version
	random   *rand.Rand
}

func newGeneratedSite(b *testing.B, headquarters *machinetest.Node, number int) *generatedSite {
	site := &generatedSite{name: fleet.FormatSiteName(number), versions: make([]api.Version, 1000), random: rand.New(rand.NewPCG(1, uint64(number)))}
	headquarters.Mirror(machinetest.NewRealm(b, site.name, 0), 1)
	for index := range site.versions {
		site.streams = append(site.streams, site.name+"/"+workload.FormatSensorName(index))
	}
	var err error
	site.log, err = headquarters.MirrorLog(site.name)
	require.NoError(b, err)
	return site
}

// appendEvents returns a watermark command for each 500 events.
func (s *generatedSite) appendEvents(view *machine.View, count int, hasPayloads bool) (commands [][]byte, err error) {
	origin, _ := view.Origin(s.name)
	batch, watermark := make([]api.Event, 500), machine.Watermark{Origin: s.name, Epoch: origin.Placement.Epoch, Mark: origin.Watermark}
	for ; count > 0 && err == nil; count -= len(batch) {
		now := time.Now().UTC().Truncate(time.Microsecond)
		for index := range batch {
			sensor, position := s.random.IntN(len(s.streams)), watermark.Mark.Position+1+api.Position(index)
			batch[index] = api.Event{Stream: s.streams[sensor], Version: s.versions[sensor], Position: position, Time: now, EndsAppend: true}
			s.versions[sensor]++
			if hasPayloads {
				batch[index].NewEvent = workload.NewSensorEvent(s.random, sensor, now)
			} else {
				batch[index].NewEvent = api.NewEvent{ID: strconv.FormatUint(uint64(position), 10), Type: "Tick"}
			}
		}
		if err = s.log.Append(batch); err == nil {
			watermark.Previous = watermark.Mark
			watermark.Mark, err = s.log.MarkAt(s.log.End())
			commands = append(commands, machine.EncodeWatermarks([]machine.Watermark{watermark}))
		}
	}
	return commands, err
}

// generateArchive gives only the last roundEvents of each site a payload, which makes a billion events affordable.
func generateArchive(b *testing.B, objects objectstore.Store, siteCount, siteEvents int) {
	const roundEvents, concurrency = 1_000_000, 4
	resources := indexedlog.NewResources(indexedlog.ResourceOptions{})
	reader := archive.NewReader(b.Context(), archive.ReaderConfig{Store: objects, Resources: resources, CacheBytes: 64 << 20})
	headquarters := machinetest.Open(b, machine.Config{FS: new(vfs.OS), Directory: b.TempDir(), Realm: "hq", Resources: resources, Archive: reader})
	headquarters.Commit()
	var sites []*generatedSite
	for index := range siteCount {
		sites = append(sites, newGeneratedSite(b, headquarters, index+1))
	}
	history, err := headquarters.View().ReadOwnHistory()
	require.NoError(b, err)
	writer := archive.NewWriter(archive.WriterConfig{
		Reader: reader, Realm: "hq", History: history, SegmentBytes: 16 << 20, Concurrency: concurrency,
		RunStep: func(_ context.Context, step func() error) error { return step() }, Pace: func(context.Context, int) error { return nil },
	})
	for remaining := siteEvents; remaining > 0; remaining -= roundEvents {
		var group errgroup.Group
		group.SetLimit(concurrency)
		commands := make([][][]byte, siteCount)
		for index, site := range sites {
			group.Go(func() (err error) {
				commands[index], err = site.appendEvents(headquarters.View(), min(remaining, roundEvents), remaining <= roundEvents)
				return err
			})
		}
		require.NoError(b, group.Wait())
		for _, siteCommands := range commands {
			headquarters.Commit(siteCommands...)
		}
		command, err := headquarters.View().UploadToArchive(b.Context(), writer, 0)
		require.NoError(b, err)
		headquarters.Commit(command)
		for _, origin := range headquarters.View().Origins() {
			headquarters.Commit(machine.EncodeRelease(origin.LogName(), headquarters.View().ArchivedLog(origin.LogName()).Catalog.End))
		}
		require.NoError(b, headquarters.DropReleased())
		require.NoError(b, writer.Clean(b.Context()))
	}
	require.NoError(b, headquarters.Close())
}

// BenchmarkArchiveRestore times a restore of five nodes up to an append and a read of each site, and then a restart of one node.
func BenchmarkArchiveRestore(b *testing.B) {
	const siteCount = 40
	server := s3test.Start(b)
	local := harness.Start(b, harness.Options{Shape: harness.Shape{HQNodes: 5}, HQNodeCores: 4, Environment: server.Environment})
	names := local.ListNodeNames("hq")
	local.Wipe(names...)
	generateArchive(b, openBucket(b, server), siteCount, *archivedEventCount/siteCount)
	local.EditConfig(func(config *node.Config) { config.Archive.URL = benchmarkArchiveURL }, names...)
	requestCount := delayRequests(server)
	for b.Loop() {
		local.Wipe(names...)
		local.Restart(names...)
		for _, name := range names {
			local.FetchStatus(name)
		}
		requestCount.Store(0)
		start := time.Now()
		result := local.RunCommand("hq", "restore", "--from-archive", benchmarkArchiveURL, "--ignore-copies", "*", "--yes")
		require.Zero(b, result.ExitCode, result.Stderr)
		store := local.NewClient("hq")
		_, err := store.Append(b.Context(), newNumberedAppend("hq/orders", start.Nanosecond()))
		require.NoError(b, err)
		for index := range siteCount {
			stream := fleet.FormatSiteName(index+1) + "/" + workload.FormatSensorName(index)
			require.Len(b, requireAnswer(b, store.ReadStream, api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1}).Events, 1)
		}
		require.EqualValues(b, 1, requireAnswer(b, store.ReadEvents, api.ReadEventsRequest{Realm: placedSite}).Events[0].Position)
		status := local.FetchStatus(names[0])
		require.EqualValues(b, *archivedEventCount/siteCount+1, status.Mirrors[siteCount-1].Position)
		fmt.Printf("restore: %v, %d requests\n", time.Since(start), requestCount.Load())

		follower := local.ListFollowers("hq")[0]
		local.Kill(follower.Name)
		start = time.Now()
		local.Restart(follower.Name)
		local.WaitForReady(follower.Name)
		elapsed := time.Since(start)
		usage, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", follower.PID()))
		require.NoError(b, err)
		fmt.Printf("restart: %v, %s\n", elapsed, regexp.MustCompile(`VmHWM.*`).Find(usage))
	}
}
