package interfaces

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/bench/load"
)

// measureOperation returns the text of a cell, which is "-" if the interface lacks the operation.
func (r *benchmarkRealm) measureOperation(operation string, through driver) string {
	switch operation {
	case "replay":
		return r.measureRead(through, selection{realm: "hq", after: 1}, r.all)
	case "merged":
		return r.measureRead(through, selection{}, r.addRealmEvents(r.all))
	case "prefix":
		return r.measureRead(through, selection{prefix: selectedPrefix}, r.prefixed)
	case "type":
		return r.measureRead(through, selection{eventType: alarmType}, r.alarms)
	case "hot-stream":
		return r.measureRead(through, selection{stream: formatSensorStream("hq", 0)}, r.sensors[0])
	case "cold-streams":
		return r.measureColdStreams(through)
	case "append":
		return r.measureAppends(through, zipfStreamCount)
	case "append-hot":
		return r.measureAppends(through, 1)
	default:
		return r.measureSubscribers(through)
	}
}

// addRealmEvents adds the first event of each realm to expected.
func (r *benchmarkRealm) addRealmEvents(expected idSet) idSet {
	for _, realm := range r.local.Realms() {
		expected.addID(httpNode(r.leader.HTTPAddress).get(r.b, "/v1/streams/"+realm.Name+"/$realm").Events[0].ID)
	}
	return expected
}

// measureCell formats the rate and the CPU time of run.
func (r *benchmarkRealm) measureCell(run func(latencies *load.Recorder) (eventCount uint64)) string {
	var latencies load.Recorder
	var profiler sync.WaitGroup
	defer profiler.Wait()
	if *profileDirectory != "" {
		profiler.Go(r.saveProfile)
	}
	startedAt, initialCPU := time.Now(), r.readLeaderCPUSeconds()
	eventCount := float64(run(&latencies))
	cell := fmt.Sprintf("%s (%s)", formatFigure(eventCount/time.Since(startedAt).Seconds()), formatFigure((r.readLeaderCPUSeconds()-initialCPU)*1e6/eventCount))
	if summary := latencies.Summarize(); summary.P99 > 0 {
		cell += " " + formatFigure(summary.P99)
	}
	return cell
}

func formatFigure(value float64) string {
	for _, suffix := range []string{"", "k"} {
		if value < 999.5 {
			return fmt.Sprintf("%.3g%s", value, suffix)
		}
		value /= 1000
	}
	return fmt.Sprintf("%.3gM", value)
}

func (r *benchmarkRealm) readLeaderCPUSeconds() float64 {
	process, err := procfs.NewProc(r.leader.PID())
	require.NoError(r.b, err)
	usage, err := process.Stat()
	require.NoError(r.b, err)
	return usage.CPUTime()
}

func (r *benchmarkRealm) saveProfile() {
	profile := httpNode(r.leader.HTTPAddress).get(r.b, fmt.Sprint("/debug/pprof/profile?seconds=", max(1, int(cellDuration.Seconds()))))
	require.NoError(r.b, os.WriteFile(filepath.Join(*profileDirectory, time.Now().Format("150405")+".pprof"), []byte(profile.text), 0o600))
}

// repeatConcurrently repeats call on callerCount goroutines for cellDuration, and returns the count of calls.
func (r *benchmarkRealm) repeatConcurrently(callerCount int, latencies *load.Recorder, call func(*rand.Rand) error) uint64 {
	var group errgroup.Group
	var callCount atomic.Uint64
	deadline := time.Now().Add(*cellDuration)
	for range callerCount {
		group.Go(func() (err error) {
			for random := newRandom(); err == nil && time.Now().Before(deadline); callCount.Add(1) {
				startedAt := time.Now()
				err = call(random)
				latencies.Record(time.Since(startedAt), true)
			}
			return err
		})
	}
	require.NoError(r.b, group.Wait())
	return callCount.Load()
}

func (r *benchmarkRealm) verifyRead(through driver, selected selection, expected idSet) error {
	var received idSet
	err := through.readIDs(r.b.Context(), selected, func(id string) bool {
		received.addID(id)
		return received.count < expected.count
	})
	if err == nil && received != expected {
		err = fmt.Errorf("read %+v returned %+v, expected %+v", selected, received, expected)
	}
	return err
}

func (r *benchmarkRealm) measureRead(through driver, selected selection, expected idSet) string {
	return r.measureCell(func(*load.Recorder) uint64 {
		return expected.count * r.repeatConcurrently(1, &load.Recorder{}, func(*rand.Rand) error { return r.verifyRead(through, selected, expected) })
	})
}

func (r *benchmarkRealm) measureColdStreams(through driver) string {
	if through.appendEvent == nil {
		return "-"
	}
	var sensors []int
	for sensor, expected := range r.sensors {
		if expected.count > 0 && expected.count <= 10 {
			sensors = append(sensors, sensor)
		}
	}
	readStreams := func(latencies *load.Recorder) uint64 {
		return r.repeatConcurrently(64, latencies, func(random *rand.Rand) error {
			sensor := sensors[random.IntN(len(sensors))]
			return r.verifyRead(through, selection{stream: formatSensorStream("hq", sensor)}, r.sensors[sensor])
		})
	}
	// Otherwise the first interface would fill the index cache for the others.
	readStreams(&load.Recorder{})
	return r.measureCell(readStreams)
}

func (r *benchmarkRealm) readHead() api.Cursor { return httpNode(r.leader.HTTPAddress).readHead(r.b) }

func (n httpNode) readHead(t testing.TB) api.Cursor {
	return n.get(t, "/v1/events?direction=backward&limit=1").Events[0].Cursor
}

func (r *benchmarkRealm) measureAppends(through driver, streamCount int) (cell string) {
	head, eventCount := r.readHead(), uint64(0)
	newAppend := func(random *rand.Rand) (string, api.NewEvent) {
		sensor := random.IntN(streamCount)
		return "hq/live-" + strconv.Itoa(sensor), r.newEvent(random, sensor)
	}
	switch {
	case through.appendEvent != nil:
		appendEvents := func(latencies *load.Recorder) uint64 {
			count := r.repeatConcurrently(r.writerCount, latencies, func(random *rand.Rand) error { return through.appendEvent(newAppend(random)) })
			eventCount += count
			return count
		}
		// The first run opens the connections.
		appendEvents(&load.Recorder{})
		cell = r.measureCell(appendEvents)
	case through.importsFiles:
		eventCount = uint64(min(200_000, r.eventCount/4))
		path := r.writeLines(eventCount, newAppend)
		cell = r.measureCell(func(*load.Recorder) uint64 {
			require.Zero(r.b, r.local.RunCommand("hq", "append", "--file", path).ExitCode)
			return eventCount
		})
	}
	require.EqualValues(r.b, eventCount, r.readHead()-head)
	return cmp.Or(cell, "-")
}

func (r *benchmarkRealm) writeLines(eventCount uint64, newAppend func(*rand.Rand) (string, api.NewEvent)) (path string) {
	var lines []byte
	random := newRandom()
	for range eventCount {
		stream, event := newAppend(random)
		lines = append(appendEventFields(fmt.Appendf(lines, `{"stream":"%s",`, stream), event), "}\n"...)
	}
	path = filepath.Join(r.b.TempDir(), "events.jsonl")
	require.NoError(r.b, os.WriteFile(path, lines, 0o600))
	return path
}

const (
	liveEventCount = 1500
	liveInterval   = time.Second / 750
	// liveIDPrefix is followed by the 12 digits of an event's index.
	liveIDPrefix = "00000000-0000-4000-8000-"
)

// measureSubscribers counts latency from the scheduled time of each append. Event 0 shows that all have subscribed.
func (r *benchmarkRealm) measureSubscribers(through driver) string {
	if through.subscriberCount == 0 {
		return "-"
	}
	head, subscribed := r.readHead(), make(chan struct{}, through.subscriberCount)
	group, ctx := errgroup.WithContext(r.b.Context())
	startAppend := func(index int) {
		event := r.newEvent(newRandom(), 0)
		event.ID = fmt.Sprintf("%s%012d", liveIDPrefix, index)
		group.Go(func() error { return r.drivers["client"].appendEvent(fmt.Sprint("hq/followed-", head), event) })
	}
	var recordDelivery atomic.Pointer[func(index int)]
	for subscriber := range through.subscriberCount {
		group.Go(func() error {
			return followLiveEvents(ctx, through, head, func(index int) {
				if index == 0 {
					subscribed <- struct{}{}
				} else if subscriber%20 == 0 {
					(*recordDelivery.Load())(index)
				}
			})
		})
	}
	startAppend(0)
	for range through.subscriberCount {
		notify.WaitForSignal(ctx, subscribed)
	}
	return r.measureCell(func(latencies *load.Recorder) uint64 {
		startedAt := time.Now()
		recordDelivery.Store(new(func(index int) { latencies.Record(time.Since(startedAt)-time.Duration(index)*liveInterval, true) }))
		for index := 1; index <= liveEventCount; index++ {
			time.Sleep(time.Duration(index)*liveInterval - time.Since(startedAt))
			startAppend(index)
		}
		require.NoError(r.b, group.Wait())
		return uint64(through.subscriberCount) * liveEventCount
	})
}

// followLiveEvents requires each live event exactly once.
func followLiveEvents(ctx context.Context, through driver, head api.Cursor, visit func(index int)) error {
	var isReceived [liveEventCount + 1]bool
	receivedCount := 0
	err := through.readIDs(ctx, selection{after: head, follows: true}, func(id string) bool {
		index, _ := strconv.Atoi(id[len(liveIDPrefix):])
		visit(index)
		isReceived[index], receivedCount = true, receivedCount+1
		return receivedCount < len(isReceived)
	})
	if missing := slices.Index(isReceived[:], false); err == nil && missing >= 0 {
		err = fmt.Errorf("live event %d was not delivered", missing)
	}
	return err
}
