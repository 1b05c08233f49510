package bench

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/bench/load"
)

func newPassingMeasurement() CatchupPart {
	newRealm := func(name string, p99Before, p99During float64, backlogEvents uint64) RealmCatchup {
		return RealmCatchup{
			Realm: name, LiveBefore: load.Latency{P99: p99Before}, LiveDuring: load.Latency{P99: p99During},
			Series: []CatchupSample{{Second: 0, BacklogEvents: backlogEvents, LiveP99: p99Before}, {Second: 1, LiveP99: p99During}},
		}
	}
	return CatchupPart{
		Sites: []SiteCatchup{
			{RealmCatchup: newRealm("site-01", 30, 50, 100), BacklogEvents: 100, ShippedEvents: 100, UploadBytes: 2000, CatchupSeconds: 4},
			{RealmCatchup: newRealm("site-02", 2, 4, 300), BacklogEvents: 300, ShippedEvents: 300, UploadBytes: 18_000, CatchupSeconds: 2},
		},
		HQ: new(newRealm("hq", 1, 2, 0)),
	}
}

func TestSummaryUsesTheSlowestSiteAndAllBytes(t *testing.T) {
	result := newPassingMeasurement().Summarize()
	require.True(t, result.GateHolds, result.GateViolations)
	require.EqualValues(t, 4, result.CatchupSeconds)
	require.EqualValues(t, 100, result.EventsPerSecond)
	require.EqualValues(t, 50, result.UplinkBytesPerEvent)
}

func TestEachConditionOfTheGateCanFail(t *testing.T) {
	for expected, violate := range map[string]func(CatchupPart){
		"worst_site: p99 above 50 ms":   func(part CatchupPart) { part.Sites[0].LiveDuring.P99 = 51 },
		"worst_site: p99 ratio above 2": func(part CatchupPart) { part.Sites[1].LiveDuring.P99 = 4.1 },
		"hq: p99 ratio above 2":         func(part CatchupPart) { part.HQ.LiveDuring.P99 = 2.1 },
		"hq: no live latency measured":  func(part CatchupPart) { part.HQ.LiveBefore = load.Latency{} },
		"1 elections":                   func(part CatchupPart) { part.HQ.Elections = 1 },
		"2 lost leases":                 func(part CatchupPart) { part.Sites[1].LostLeases = 2 },
	} {
		part := newPassingMeasurement()
		violate(part)
		require.Equal(t, []string{expected}, part.Summarize().GateViolations)
		require.False(t, part.Summarize().GateHolds)
	}
}

func TestSeriesSumsBacklogsAndKeepsTheWorstLatency(t *testing.T) {
	var output strings.Builder
	require.NoError(t, newPassingMeasurement().WriteSeries(&output))
	require.Equal(t, "second,backlog_events,worst_site_p99_ms,hq_p99_ms\n0,400,30,1\n1,0,50,2\n", output.String())
}
