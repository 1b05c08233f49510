package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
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
