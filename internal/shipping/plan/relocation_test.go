package plan

import (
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
