package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

// uplinkBenchmark is one five-node site with a five-node headquarters.
type uplinkBenchmark struct {
	*testing.B
	local    *harness.Fleet
	link     *linkproxy.Link
	settings linkproxy.Settings
	site     *recordingWriter
	hq       api.Store
}

// BenchmarkUplink measures one uplink under two conditions. Run it with -benchtime 1x.
func BenchmarkUplink(b *testing.B) {
	for _, settings := range []linkproxy.Settings{
		{UploadMbitPerSecond: 2, DownloadMbitPerSecond: 2, RTTMilliseconds: 600},
		{UploadMbitPerSecond: 50, DownloadMbitPerSecond: 50, RTTMilliseconds: 100},
	} {
		run := func(name string, measure func(*uplinkBenchmark)) {
			b.Run(fmt.Sprintf("%s/%gMbit-%gms", name, settings.UploadMbitPerSecond, settings.RTTMilliseconds), func(b *testing.B) {
				local := harness.Start(b, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 5, HQNodes: 5}})
				u := &uplinkBenchmark{b, local, local.Link("site-01"), settings, newRecordingWriter(b, local, "site-01"), local.NewClient("hq")}
				local.Cut("site-01")
				local.SetLink("site-01", settings)
				u.site.appendEvents(1)
				u.waitForPosition(2)
				measure(u)
				u.site.requireMirrored("hq")
			})
		}
		run("CatchUp", (*uplinkBenchmark).measureCatchUp)
		run("Live", (*uplinkBenchmark).measureLiveEvents)
		run("Incompressible", (*uplinkBenchmark).measureIncompressibleEvents)
		run("Resume", (*uplinkBenchmark).measureResume)
		run("Idle", (*uplinkBenchmark).measureIdleLink)
	}
}

// waitForPosition returns when headquarters could read position.
func (u *uplinkBenchmark) waitForPosition(position int) time.Time {
	ctx, cancel := context.WithTimeout(u.Context(), harness.Timeout)
	defer cancel()
	_, err := u.hq.ReadEvents(ctx, api.ReadEventsRequest{Realm: "site-01", After: api.Cursor(position - 1), Limit: 1, Wait: true})
	require.NoError(u, err)
	return time.Now()
}

// countUpload returns the bytes that the site sends during run and until they are readable.
func (u *uplinkBenchmark) countUpload(run func()) float64 {
	before := u.link.Status().UploadBytes
	run()
	u.waitForPosition(len(u.site.digests) + 1)
	return float64(u.link.Status().UploadBytes - before)
}

func (u *uplinkBenchmark) reportLatencies(name string, latencies []time.Duration) {
	slices.Sort(latencies)
	u.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, name+"-p50-ms")
	u.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, name+"-p99-ms")
}

// callAtIntervals starts count calls on schedule and returns their latencies from the scheduled times.
func callAtIntervals(count int, interval time.Duration, call func(index int) error) ([]time.Duration, error) {
	var group errgroup.Group
	latencies, start := make([]time.Duration, count), time.Now()
	for index := range count {
		scheduled := start.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(scheduled))
		group.Go(func() error {
			defer func() { latencies[index] = time.Since(scheduled) }()
			return call(index)
		})
	}
	return latencies, group.Wait()
}

func (u *uplinkBenchmark) measureCatchUp() {
	bytesPerSecond := u.settings.UploadMbitPerSecond * 125_000
	eventCount := int(20 * bytesPerSecond / 50)
	u.local.Cut("site-01")
	u.site.appendEvents(eventCount)
	var start time.Time
	var forwarding errgroup.Group
	var latencies []time.Duration
	byteCount := u.countUpload(func() {
		u.local.Heal("site-01")
		start = u.waitForPosition(3)
		forwarding.Go(func() (err error) {
			latencies, err = callAtIntervals(300, 40*time.Millisecond, func(index int) error {
				_, err := u.site.store.Append(u.Context(), newNumberedAppend("hq/inbox", index))
				return err
			})
			return err
		})
	})
	linkBytes := time.Since(start).Seconds() * bytesPerSecond
	require.NoError(u, forwarding.Wait())
	u.ReportMetric(byteCount/float64(eventCount), "B/event")
	u.ReportMetric(100*byteCount/linkBytes, "%-of-link")
	u.reportLatencies("forward", latencies)
}

func (u *uplinkBenchmark) measureLiveEvents() {
	const eventCount = 750 * 20
	var latencies []time.Duration
	var reading errgroup.Group
	reading.Go(func() error {
		for event, err := range api.SubscribeEvents(u.Context(), u.hq, api.ReadEventsRequest{Realm: "site-01", After: 2}) {
			if latencies = append(latencies, time.Since(event.Time)); err != nil || len(latencies) == eventCount {
				return err
			}
		}
		return nil
	})
	u.ReportMetric(u.countUpload(func() {
		_, err := callAtIntervals(eventCount, time.Second/750, func(int) error { return u.site.appendBatch(1) })
		require.NoError(u, err)
	})/eventCount, "B/event")
	require.NoError(u, reading.Wait())
	u.reportLatencies("readable", latencies)
}

func (u *uplinkBenchmark) measureIncompressibleEvents() {
	const eventCount, dataBytes = 10_000, 256
	u.site.newEvent = func(random *rand.Rand, _ int, _ time.Time) api.NewEvent {
		data := make([]byte, dataBytes)
		for index := range data {
			data[index] = byte(random.Uint32())
		}
		return api.NewEvent{ID: workload.NewEventID(random), Type: "Random", Data: data, Binary: true}
	}
	u.ReportMetric(u.countUpload(func() { u.site.appendEvents(eventCount) })/eventCount-dataBytes, "extra-B/event")
}

func (u *uplinkBenchmark) measureResume() {
	longest := map[string]time.Duration{}
	record := func(unit string, start time.Time) { longest[unit] = max(longest[unit], time.Since(start)) }
	resume := func(unit string) {
		start := time.Now()
		u.site.appendEvents(1)
		u.local.Heal("site-01")
		u.waitForPosition(len(u.site.digests) + 1)
		record(unit, start)
		time.Sleep(rand.N(3 * time.Second))
	}
	for range 3 {
		u.local.Cut("site-01")
		time.Sleep(5 * time.Second)
		resume("cut-max-s")

		start := time.Now()
		u.local.Blackhole("site-01")
		waitForLinkState(u.local, "site-01-1", "hq", false)
		waitForLinkState(u.local, "hq-1", "site-01", false)
		record("detection-max-s", start)
		time.Sleep(rand.N(5 * time.Second))
		resume("blackhole-max-s")

		u.link.ExpireConnections()
		resume("expiry-max-s")
	}
	for unit, duration := range longest {
		u.ReportMetric(duration.Seconds(), unit)
	}
}

func (u *uplinkBenchmark) measureIdleLink() {
	before := u.link.Status()
	time.Sleep(time.Minute)
	after := u.link.Status()
	u.ReportMetric(float64(after.UploadBytes+after.DownloadBytes-before.UploadBytes-before.DownloadBytes)*24*60/1e6, "payload-MB/day")
}
