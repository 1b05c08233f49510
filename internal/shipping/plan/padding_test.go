package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/log/placement"
)

func TestReportsFillAJumboFrameOnlyForPartOfAStallOfAPlacedMirror(t *testing.T) {
	placed := placement.Placement{}.Announce(placement.Start{Nodes: voters[:3]}).OpenNext()
	countJumboSeconds := func(makeOrigin func(second api.Position) Origin) (count int) {
		var padder Padder
		for second := range api.Position(120) {
			now := startTime.Add(time.Duration(second) * time.Second)
			if padder.ChoosePaddedBytes(now, makeView(makeReports(200, 0, 0), 1), []Origin{makeOrigin(second)}) == jumboPaddedBytes {
				count++
			}
		}
		return count
	}
	require.Equal(t, 30, countJumboSeconds(func(api.Position) Origin { return Origin{Realm: "site", Placement: placed} }))
	require.Zero(t, countJumboSeconds(func(api.Position) Origin { return site }), "not placed")
	require.Zero(t, countJumboSeconds(func(api.Position) Origin {
		return Origin{Realm: "site", Placement: placed, Watermark: makeMark(0, 200)}
	}), "complete")
	require.Zero(t, countJumboSeconds(func(second api.Position) Origin {
		return Origin{Realm: "site", Placement: placed, Watermark: makeMark(0, second/4)}
	}), "advancing")
}

// A path that loses only packets above minPaddedBytes counts as down only while reports have jumboPaddedBytes.
func TestKnownIssuePathThatLosesOnlyJumboFramesDelaysNoPlacedMirror(t *testing.T) {
	placed := placement.Placement{}.Announce(placement.Start{Nodes: voters[:3]}).OpenNext()
	var padder Padder
	now, view := startTime, makeView(makeReports(200, 0, 0), 1)
	// The result is how long the mirror stays at watermark until a report exceeds the MTU of that path.
	measureDetectionDelay := func(watermark api.Position) time.Duration {
		start, origins := now, []Origin{{Realm: "site", Placement: placed, Watermark: makeMark(0, watermark)}}
		for padder.ChoosePaddedBytes(now, view, origins) < jumboPaddedBytes {
			now = now.Add(ReportInterval)
			require.LessOrEqual(t, now.Sub(start), 2*placedStallTimeout)
		}
		return now.Sub(start)
	}
	firstDelay := measureDetectionDelay(1)
	// The node counts as healthy again after the padding, and can regain its role.
	now = now.Add(jumboPaddingDuration)
	knownissue.ExpectFailure(t, max(firstDelay, measureDetectionDelay(2)) <= ReportInterval, "each stall lasts for placedStallTimeout before a report reveals the path")
}
