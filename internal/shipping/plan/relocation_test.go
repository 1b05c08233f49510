package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// listRelocations runs the planners of all nodes until DefaultLostNodeTimeout has passed. The only sealed segment is on a, b and c.
func listRelocations(editReports func(reports []*Report, elapsedSeconds uint64)) (copysets []placement.Copyset) {
	origin := Origin{Realm: site.Realm, Watermark: makeMark(0, 20)}
	origin.Placement = origin.Placement.Announce(placement.Start{Nodes: voters[:3]}).OpenNext()
	origin.Placement = origin.Placement.Announce(placement.Start{After: makeMark(0, 10), Nodes: voters[1:4]}).OpenNext()
	var members []api.Member
	for _, name := range voters {
		members = append(members, api.Member{Name: name})
	}
	planners := make([]RelocationPlanner, len(voters))
	for second := range uint64(DefaultLostNodeTimeout/time.Second) + 3 {
		reports := makeReports(20, 20, 20, 20, 20)
		editReports(reports, second)
		copysets = nil
		for index := range planners {
			now := startTime.Add(time.Duration(second) * time.Second)
			if choice, found := planners[index].Choose(now, makeView(reports, index), members, "b", []PlacedLog{{Origin: origin}}); found {
				copysets = append(copysets, choice.Nodes)
			}
		}
	}
	return copysets
}

func TestSegmentLeavesAFailedNodeThatStillSendsReports(t *testing.T) {
	for name, test := range map[string]struct {
		editReports func(reports []*Report, elapsedSeconds uint64)
		expected    []placement.Copyset
	}{
		"no quorum": {
			func(reports []*Report, _ uint64) { reports[0].HasQuorum, reports[0].Eligible = false, false },
			[]placement.Copyset{{"b", "c", "d"}},
		},
		"stalled disk": {func(reports []*Report, _ uint64) { reports[0].Eligible = false }, []placement.Copyset{{"b", "c", "d"}}},
		"stalled disk on the preferred replacement too": {
			func(reports []*Report, _ uint64) { reports[0].Eligible, reports[3].Eligible = false, false },
			[]placement.Copyset{{"b", "c", "e"}},
		},
		"slow progress": {func(reports []*Report, second uint64) {
			reports[0].Eligible, reports[0].AppliedIndex = false, second/20
		}, nil},
		"full disk":   {func(reports []*Report, _ uint64) { reports[0].Eligible, reports[0].IsFull = false, true }, nil},
		"catching up": {func(reports []*Report, _ uint64) { reports[0].Eligible, reports[0].CaughtUp = false, false }, nil},
	} {
		require.Equal(t, test.expected, listRelocations(test.editReports), name)
	}
}

func TestTwoNodesThatDoNotReachEachOtherMoveNoSegmentBackAndForth(t *testing.T) {
	var members []api.Member
	for _, name := range voters {
		members = append(members, api.Member{Name: name})
	}
	for _, outsideIndex := range []int{3, 4} {
		nodes, planners, moveCount := placement.Copyset(voters[:3]), make([]RelocationPlanner, len(voters)), 0
		for second := range 3 * DefaultLostNodeTimeout / time.Second {
			for _, pair := range [][2]int{{0, outsideIndex}, {outsideIndex, 0}} {
				index, unreachable := pair[0], pair[1]
				origin := Origin{Realm: site.Realm, Watermark: makeMark(0, 20)}
				origin.Placement = origin.Placement.Announce(placement.Start{Nodes: nodes}).OpenNext()
				origin.Placement = origin.Placement.Announce(placement.Start{After: makeMark(0, 10), Nodes: []string{"a", "b", voters[outsideIndex]}}).OpenNext()
				reports := makeReports(20, 20, 20, 20, 20)
				reports[index].Unreachable = []string{voters[unreachable]}
				view := NewView(reports[index], slices.DeleteFunc(slices.Clone(reports), func(report *Report) bool { return report == reports[index] || report == reports[unreachable] }))
				if choice, found := planners[index].Choose(startTime.Add(second*time.Second), view, members, "b", []PlacedLog{{Origin: origin}}); found {
					nodes = choice.Nodes
					moveCount++
				}
			}
		}
		require.Zero(t, moveCount, "node %s does not reach a", voters[outsideIndex])
	}
}

func TestNodeWithLittleFreeSpaceTakesNoSegmentForBalance(t *testing.T) {
	var members []api.Member
	for _, name := range voters {
		members = append(members, api.Member{Name: name})
	}
	origin := Origin{Realm: site.Realm, Watermark: makeMark(0, 1e6)}
	origin.Placement = origin.Placement.Announce(placement.Start{Nodes: voters[:3]}).OpenNext()
	for freeBytes, expected := range map[uint64]bool{49: false, 50: true} {
		reports := makeReports(1e6, 1e6, 1e6, 1e6, 1e6)
		for _, report := range reports {
			report.Load.FreeBytes = 100
		}
		reports[4].Load.FreeBytes = freeBytes
		_, found := new(RelocationPlanner).Choose(startTime, makeView(reports, 4), members, "b", []PlacedLog{{Origin: origin}})
		require.Equal(t, expected, found, freeBytes)
	}
}
