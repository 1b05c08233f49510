package plan

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

func TestWatermarkIsTheHighestMarkThatAMajorityHoldsInOneHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		reports := makeReports(0, 0, 0, 0, 0)
		quorum := Quorum{Voters: voters[:rapid.IntRange(1, 5).Draw(t, "voter count")], Epochs: map[string]uint64{}}
		var countedEnds []api.Position
		for index, report := range reports {
			mirror := &report.Mirrors[0]
			mirror.Durable = makeMark(0, api.Position(rapid.IntRange(0, 6).Draw(t, "end")))
			switch fault := rapid.IntRange(0, 7).Draw(t, "fault"); {
			case fault == 5 && index > 0:
				mirror.Durable = makeMark(1, mirror.Durable.Position)
			case fault == 6:
				quorum.Epochs[report.Node] = 1
			case fault == 7:
				mirror.Generation = 1
			case index < len(quorum.Voters):
				countedEnds = append(countedEnds, mirror.Durable.Position)
			}
		}
		var expected event.Mark
		for position := api.Position(1); position <= 6; position++ {
			holders := 0
			for _, end := range countedEnds {
				if end >= position {
					holders++
				}
			}
			if 2*holders > len(quorum.Voters) {
				expected = makeMark(0, position)
			}
		}
		mark, found := makeView(reports, 0).ChooseWatermark(site, quorum, isInFirstHistory)
		require.Equal(t, expected, mark)
		require.Equal(t, expected.Position > 0, found)
	})
}

func TestWatermarkDoesNotDependOnAVoterThatIsBeingRemoved(t *testing.T) {
	view := makeView(makeReports(9, 9, 9, 4, 0), 0)
	mark, _ := view.ChooseWatermark(site, Quorum{Voters: voters}, isInFirstHistory)
	require.EqualValues(t, 9, mark.Position)
	mark, _ = view.ChooseWatermark(site, Quorum{Voters: voters, Excluded: []string{"c"}}, isInFirstHistory)
	require.EqualValues(t, 4, mark.Position)
}

func TestCopyThatDoesNotMatchTheWatermarkCannotExtendIt(t *testing.T) {
	origin := Origin{Realm: site.Realm, Watermark: makeMark(1, 5)}
	_, found := makeView(makeReports(9, 9, 9, 9, 9), 0).ChooseWatermark(origin, Quorum{Voters: voters}, isInFirstHistory)
	require.False(t, found)
}

func TestExactlyOneNodeProposes(t *testing.T) {
	reports := makeReports(3, 7, 7, 5, 0)
	listProposers := func() (names []string) {
		for index, report := range reports {
			if makeView(reports, index).IsProposer(site) {
				names = append(names, report.Node)
			}
		}
		return names
	}
	require.Equal(t, []string{"b"}, listProposers())
	reports[1].HasQuorum = false
	require.Equal(t, []string{"c"}, listProposers())
	reports[3].Mirrors[0].Receiving = true
	require.Equal(t, []string{"d"}, listProposers())
}

func TestRemovalNeedsIntactMirrorsOnAMajorityOfTheRest(t *testing.T) {
	reports := makeReports(5, 5, 5, 5, 0)
	for _, report := range reports {
		report.Mirrors[0].Verified = report.Mirrors[0].End
	}
	origins := []Origin{{Realm: site.Realm, Watermark: makeMark(0, 5)}}
	quorum := Quorum{Voters: voters, Excluded: []string{"a"}}
	require.True(t, makeView(reports, 0).MajorityHolds(origins, quorum))
	reports[3].Mirrors[0].Damaged = true
	require.False(t, makeView(reports, 0).MajorityHolds(origins, quorum))
}
