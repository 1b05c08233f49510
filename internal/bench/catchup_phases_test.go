package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPhasesAndTailNameTheLastSitesAndTheirLargestDelay(t *testing.T) {
	var sites []SiteTimeline
	for number := 1; number <= 19; number++ {
		seconds := float64(number)
		sites = append(sites, SiteTimeline{HQNode: "hq-1", LinkMbitPerSecond: 8, UploadBytes: uint64(number) * 1e6, ReconnectSeconds: 1, SentSeconds: seconds + 1, CatchupSeconds: seconds + 2})
	}
	sites = append(sites, SiteTimeline{Realm: "site-20", HQNode: "hq-2", LinkMbitPerSecond: 8, UploadBytes: 2e6, ReconnectSeconds: 1, SentSeconds: 40, CatchupSeconds: 43})

	phases := CatchupPart{}.summarizePhases(sites)
	require.Equal(t, Completion{SiteCount: 20, P50: 12, P90: 20, Last: 43}, phases.Committed)
	require.Zero(t, phases.Indexed)
	tail := summarizeTail(sites)
	require.Equal(t, map[string]int{"credit": 1, "link": 1}, tail.Causes)
	require.Equal(t, map[string]int{"hq-1": 1, "hq-2": 1}, tail.HQNodes)
	require.Equal(t, "site-20", tail.Slowest[0].Realm)
	require.Equal(t, SiteDelays{Reconnect: 1, Link: 2, Credit: 37, Commit: 3}, tail.Slowest[0].Delays)
}

func TestDeadlineCountsLiveEventsAndIgnoresUncappedLinks(t *testing.T) {
	var result CatchupResult
	// Half of the 250,000 bytes per second are left for a backlog of 1,250,000 bytes.
	capped := SiteTimeline{LinkMbitPerSecond: 2, Rate: 5000, BacklogEvents: 50_000, CatchupSeconds: 28}
	result.addTimelines([]SiteTimeline{capped, {BacklogEvents: 1, CatchupSeconds: 100}}, 25)
	require.EqualValues(t, 10, result.LinkSeconds)
	require.EqualValues(t, 2, result.DeadlineRatio)
}

func TestLoadUsesOnlyTheSamplesOfItsInterval(t *testing.T) {
	start := time.Unix(1000, 0)
	newHistory := func(name string, cores float64) NodeHistory {
		history := NodeHistory{Node: name}
		for second, cpuSeconds := range []float64{0, 50, 50 + cores, 50 + 2*cores, 200} {
			history.Samples = append(history.Samples, NodeSample{At: start.Add(time.Duration(second) * time.Second), NodeRates: NodeRates{Computing: cpuSeconds}})
		}
		return history
	}
	histories := []NodeHistory{newHistory("hq-1", 1), newHistory("hq-2", 3), {Node: "killed"}}
	result := summarizeLoad(histories, Interval{start.Add(time.Second), start.Add(3 * time.Second)})
	require.Equal(t, []float64{4, 2, 3}, []float64{result.Cores, result.Mean.Computing, result.Max.Computing})
	require.Nil(t, summarizeLoad(histories, Interval{}))
}

func TestGoroutineProfileIsCountedByTransferState(t *testing.T) {
	const profile = `goroutine profile: total 12
7 @ 0x1 0x2
#	0x1	example/internal/background.(*Scheduler).acquireSlot+0x1	scheduler.go:1
#	0x2	example/internal/log/transfer.(*Receiver).Receive+0x1	receiver.go:1
#	0x3	example/internal/log/transfer.Fetch+0x1	driver.go:1
#	0x4	example/internal/shipping/mirroring.(*writer).fetchFromLink+0x1	writer.go:1

3 @ 0x1
#	0x1	net.(*conn).Read+0x1	net.go:1
#	0x3	example/internal/log/transfer.Fetch+0x1	driver.go:1

2 @ 0x1
#	0x1	net.(*conn).Read+0x1	net.go:1
`
	require.Equal(t, map[string]int{"link_background_scheduler": 7, "peer_input": 3}, countTransferStates(profile))
}
