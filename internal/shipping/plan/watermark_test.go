package plan

import (
	"slices"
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
			mirror := report.Mirrors[0]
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
	mark, _ = view.ChooseWatermark(site, Quorum{Voters: voters, Changing: []string{"c"}}, isInFirstHistory)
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
	quorum := Quorum{Voters: voters, Changing: []string{"a"}}
	require.True(t, makeView(reports, 0).MajorityHolds(origins, quorum))
	reports[3].Mirrors[0].Damaged = true
	require.False(t, makeView(reports, 0).MajorityHolds(origins, quorum))
}

func TestWatermarkHasAMajorityWhicheverChangesOfVotersCommit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ends := rapid.SliceOfN(rapid.SampledFrom([]api.Position{0, 1, 2, 3}), 5, 5).Draw(t, "ends")
		voterCount := rapid.IntRange(1, 5).Draw(t, "voter count")
		changingBits := rapid.IntRange(0, 31).Draw(t, "changing members")
		quorum := Quorum{Voters: voters[:voterCount], Learners: voters[voterCount:]}
		for index, name := range voters {
			if changingBits>>index&1 == 1 {
				quorum.Changing = append(quorum.Changing, name)
			}
		}
		expected := api.Position(3)
		for committedBits := range 32 {
			// The extra 0 makes the element at half the length the highest position that a majority holds.
			voterEnds := []api.Position{0}
			for index, end := range ends {
				if index < voterCount != (committedBits&changingBits>>index&1 == 1) {
					voterEnds = append(voterEnds, end)
				}
			}
			slices.Sort(voterEnds)
			expected = min(expected, voterEnds[len(voterEnds)/2])
		}
		mark, _ := makeView(makeReports(ends...), 0).ChooseWatermark(site, quorum, isInFirstHistory)
		require.Equal(t, expected, mark.Position)
	})
}

func TestPromotionNeedsTheMirrorsOnAMajorityThatCountsTheLearner(t *testing.T) {
	reports := makeReports(5, 5, 4, 4)
	for _, report := range reports {
		report.Mirrors[0].Verified = 5
	}
	origins := []Origin{{Realm: site.Realm, Watermark: makeMark(0, 5)}}
	quorum := NewQuorum([]api.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d", Learner: true}}, nil, []string{"d"})
	require.False(t, makeView(reports, 0).MajorityHolds(origins, quorum))
	reports[3].Mirrors[0].Durable = makeMark(0, 5)
	require.True(t, makeView(reports, 0).MajorityHolds(origins, quorum))
}

func TestHighestDurableMarkCoversTheChoiceOfAnUnreachableNode(t *testing.T) {
	reports := makeReports(9, 7, 4)
	chosen, _ := makeView(reports, 0).ChooseWatermark(site, Quorum{Voters: voters[:3]}, isInFirstHistory)
	require.Equal(t, makeMark(0, 7), chosen)
	require.Equal(t, chosen, makeView(reports[1:], 1).FindHighestDurable(site))
}

func TestChangeOfVotersDoesNotWaitForANodeWithoutAQuorum(t *testing.T) {
	reports := makeReports(9, 9, 9, 9, 9)
	for _, report := range reports[:4] {
		report.AdoptedChanges = []string{"e"}
	}
	require.False(t, makeView(reports, 0).IsChangeAdopted("e"))
	reports[4].HasQuorum = false
	require.True(t, makeView(reports, 0).IsChangeAdopted("e"))
}
