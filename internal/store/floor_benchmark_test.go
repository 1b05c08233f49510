package store

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

var (
	retentionEvents = flag.Int("retention.events", 0, "count of events; 0 skips TestSiteKeepsToItsBudget")
	retentionBudget = flag.Int64("retention.budget", 10e9, "budget in bytes")
	eventsPerRun    = flag.Int("retention.events-per-run", 1000, "a multiple of 500")
	usesRandomIDs   = flag.Bool("retention.random-ids", false, "use random IDs instead of UUIDv7")
)

const (
	siteWriterCount   = 4
	streamsPerWriter  = 12_500
	sitePhaseCount    = 20
	siteAppendStreams = 500
)

// siteWriter appends to streams of its own, and checks every version.
type siteWriter struct {
	random    *rand.Rand
	index     int
	streams   []string
	versions  [streamsPerWriter]api.Version
	sentCount int
	// samples has the first append of each phase.
	samples [][]api.StreamAppend
}

func (w *siteWriter) appendReadings(node *testNode) ([]api.StreamAppend, error) {
	// The lowest streams are the busiest.
	first, now := w.random.IntN(1+w.random.IntN(streamsPerWriter-siteAppendStreams)), time.Now()
	appends, events := make([]api.StreamAppend, siteAppendStreams), make([]api.NewEvent, siteAppendStreams)
	for offset := range appends {
		events[offset] = workload.NewSensorEvent(w.random, w.index*streamsPerWriter+first+offset, now)
		var id uuid.UUID
		binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16|0x7000|w.random.Uint64N(0x1000))
		binary.BigEndian.PutUint64(id[8:], 1<<63|w.random.Uint64()>>2)
		events[offset].ID = id.String()
		if *usesRandomIDs {
			events[offset].ID = uuid.NewString()
		}
		appends[offset] = api.StreamAppend{Stream: w.streams[first+offset], ExpectedVersion: w.versions[first+offset] - 1, Events: events[offset : offset+1]}
		w.versions[first+offset]++
	}
	w.sentCount += siteAppendStreams
	_, err := node.appendWithRetries(appends)
	return appends, err
}

func formatBenchmarkRun(number int64) api.Instance {
	return api.Instance{Partition: fmt.Sprintf("hq/rollup/zone-%02d/%d", number%24, number/24), RunID: fmt.Sprint("hq.k3jd8sl2mc7q-", number)}
}

// appendRun writes the streams of a want and of its run, which builds a new partition from the previous one.
func appendRun(node *testNode, number int64) error {
	built, wantID := formatBenchmarkRun(number), fmt.Sprint("@input:k3jd8sl2mc7q-", number)
	run := &model.RunScheduled{Partition: built.Partition, WantIDs: []string{wantID}, Worker: fmt.Sprint("worker-", number%20), Inputs: []model.Input{{Instance: formatBenchmarkRun(number - 1), Version: api.AnyVersion}}}
	run.Job.Name = "rollup"
	scheduling, report := model.NewBatch(testRealmName, built.RunID), model.NewBatch(testRealmName, model.GenerateNonce())
	scheduling.CreateWant(wantID, model.WantCreated{Partition: built.Partition, Source: model.SourceInput})
	scheduling.ScheduleRun(built.RunID, run, api.NoStream)
	report.Add(model.KindLog.Stream(testRealmName, built.RunID), api.AnyVersion, model.TypeLogChunk, "done")
	report.Add(model.KindOutput.Stream(testRealmName, built.RunID), api.AnyVersion, model.TypeOutputChunk, number)
	report.EndRun(built.RunID, run, 0, model.RunOutcome{State: api.RunSucceeded, Output: &api.Output{SizeBytes: number % 9973, SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(wantID)))}})
	report.EndWant(wantID, model.WantOutcome{State: api.WantSatisfied, RunID: built.RunID})
	_, err := node.appendWithRetries(scheduling.Appends())
	if err == nil {
		_, err = node.appendWithRetries(report.Appends())
	}
	return err
}

func (w *siteWriter) runPhase(node *testNode, runCount *atomic.Int64) error {
	for count := range *retentionEvents / (sitePhaseCount * siteWriterCount * siteAppendStreams) {
		appends, err := w.appendReadings(node)
		if count == 0 {
			w.samples = append(w.samples, appends)
		}
		if err == nil && w.sentCount%*eventsPerRun == 0 {
			err = appendRun(node, runCount.Add(1))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// permitEverything replaces headquarters, which is not part of the measurement.
func (n *testNode) permitEverything() {
	n.SetUplink(Uplink{IsCarrier: func(string) bool { return false }, Call: func(_ context.Context, encoded []byte) ([]byte, error) {
		var request machine.PermitRequest
		if !machine.IsPermitRequest(encoded) || json.Unmarshal(encoded[1:], &request) != nil {
			return nil, machine.ErrNoUplink
		}
		end, err := n.OwnLog().MarkAt(request.Limit)
		if err != nil {
			return nil, err
		}
		return json.Marshal(machine.Permit{End: end, Time: time.Now()})
	}})
}

func readProcessorTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readResidentBytes returns the resident memory after a garbage collection, and its peak so far.
func readResidentBytes(t *testing.T) (current, peak uint64) {
	runtime.GC()
	debug.FreeOSMemory()
	self, err := procfs.Self()
	require.NoError(t, err)
	status, err := self.NewStatus()
	require.NoError(t, err)
	return status.VmRSS, status.VmHWM
}

// TestSiteKeepsToItsBudget is a benchmark of one store on the disk of TMPDIR. See journal/release-figures.md.
func TestSiteKeepsToItsBudget(t *testing.T) {
	if *retentionEvents == 0 {
		t.Skip("requires -retention.events")
	}
	directory := t.TempDir()
	node := &testNode{name: "hq-1", realm: &testRealm{t: t, members: []api.Member{{Name: "hq-1", PeerAddress: "hq-1"}}, configure: func(config *Config) {
		config.FS, config.Directory, config.Retention.MaxBytes = &vfs.OS{}, directory, *retentionBudget
	}}}
	node.start()
	node.permitEverything()
	defer func() { require.NoError(t, node.shutDown()) }()
	require.NoError(t, node.Init(t.Context()))
	var runCount atomic.Int64
	writers := make([]siteWriter, siteWriterCount)
	for index := range writers {
		writers[index] = siteWriter{random: rand.New(rand.NewPCG(uint64(index), 1)), index: index}
		for offset := range streamsPerWriter {
			writers[index].streams = append(writers[index].streams, "hq/"+workload.FormatSensorName(index*streamsPerWriter+offset))
		}
	}
	fmt.Println("position floor runs events/s cpu_ns/event disk_MB checkpoint_kB resident_MB peak_MB restart_ms")
	for range sitePhaseCount {
		var group errgroup.Group
		start, startTime := time.Now(), readProcessorTime(t)
		for index := range writers {
			group.Go(func() error { return writers[index].runPhase(node, &runCount) })
		}
		require.NoError(t, group.Wait())
		// A phase includes the deletion that it has made due.
		require.Eventually(t, func() bool { return node.config.Retention.computeExcessBytes(node.measureLogs()) <= 0 }, 10*time.Minute, 100*time.Millisecond)
		elapsed, processorTime, eventCount := time.Since(start), readProcessorTime(t)-startTime, *retentionEvents/sitePhaseCount
		residentBytes, peakBytes := readResidentBytes(t)
		node.restart(func() { start = time.Now() })
		node.appendEvent("hq/restarts", api.NewID())
		restartTime, view := time.Since(start), node.View()
		fmt.Println(view.Position(), view.Floor().Position, runCount.Load(), int(float64(eventCount)/elapsed.Seconds()), processorTime.Nanoseconds()/int64(eventCount),
			node.measureLogs()/1e6, view.CheckpointBytes()/1e3, residentBytes/1e6, peakBytes/1e6, restartTime.Milliseconds())
	}
	requireNothingForgotten(t, node, writers, runCount.Load())
}

func requireNothingForgotten(t *testing.T, node *testNode, writers []siteWriter, runCount int64) {
	for index := range writers {
		for phase, sample := range writers[index].samples {
			sample[0].ExpectedVersion = api.AnyVersion
			results, err := node.appendWithRetries(sample[:1])
			require.True(t, api.CodeOf(err) == api.CodeEventIDExpired || phase > 0 && err == nil && results[0].Duplicate, err)
		}
	}
	for number := range runCount {
		built := formatBenchmarkRun(number + 1)
		head, err := model.Reader(node.View().ReadStream).ReadPartition(built.Partition)
		require.True(t, err == nil && head.IsInstance(built.RunID), err)
	}
}
