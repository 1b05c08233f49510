package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/placement"
)

func listVoterMembers() (members []api.Member) {
	for _, name := range voters {
		members = append(members, api.Member{Name: name})
	}
	return members
}

func TestSegmentOfALostNodeGoesToTheNodeWithSpace(t *testing.T) {
	require.Equal(t, []placement.Copyset{{"b", "c", "e"}}, listRelocations(func(reports []*Report, _ uint64) {
		reports[0].Eligible, reports[3].Load.FreeBytes, reports[4].Load.FreeBytes = false, 1<<27, 1<<30
	}))
}

func TestSegmentLeavesADiskThatStaysFullForANodeWithSpace(t *testing.T) {
	for fullFromSecond, expected := range map[uint64][]placement.Copyset{0: {{"b", "c", "e"}}, 10: nil} {
		require.Equal(t, expected, listRelocations(func(reports []*Report, second uint64) {
			reports[0].IsFull, reports[4].Load.FreeBytes = second >= fullFromSecond, 1<<30
		}))
	}
}

func TestTakeoverKeepsAQuarterOfTheSpaceAndCommitsWhatItHasCopied(t *testing.T) {
	origin := Origin{Realm: site.Realm, Watermark: makeMark(0, 20)}
	origin.Placement = origin.Placement.Announce(placement.Start{Nodes: voters[:3]}).OpenNext()
	origin.Placement = origin.Placement.Announce(placement.Start{After: makeMark(0, 10), Nodes: voters[1:4]}).OpenNext()
	reports, spareBytes := makeReports(20, 20, 20, 20, 20), uint64(4<<30)
	planner := RelocationPlanner{MeasureSpareBytes: func() uint64 { return spareBytes }}
	chooseWithoutFirstNode := func() (RelocationChoice, bool) {
		return planner.Choose(startTime.Add(time.Minute), makeView(reports, 3), listVoterMembers()[1:], "b", []PlacedLog{{Origin: origin}})
	}
	choice, found := chooseWithoutFirstNode()
	require.True(t, found && !choice.IsOutOfSpace)

	spareBytes, reports[4].Load.FreeBytes = 1<<30+1, 8<<30
	choice, found = chooseWithoutFirstNode()
	require.True(t, found && !choice.IsOutOfSpace, "the node finishes its segment although another has more space")

	spareBytes, reports[4].Load.FreeBytes = 1<<30, 0
	choice, found = chooseWithoutFirstNode()
	require.True(t, found && choice.IsOutOfSpace)
	_, found = chooseWithoutFirstNode()
	require.False(t, found)
}

func TestOnlyABacklogThatKeepsANodeBusyDelaysRebalancing(t *testing.T) {
	stored, draining := Origin{Realm: "stored", Watermark: makeMark(0, 1e6)}, Origin{Realm: site.Realm}
	stored.Placement = stored.Placement.Announce(placement.Start{Nodes: voters[:3]}).OpenNext()
	for usedMillicores, expected := range map[uint64]bool{5: true, 500: false} {
		reports := makeReports(0, 0, 0, 0, 0)
		reports[0].Load.UsedMillicores = usedMillicores
		addLink(reports[0], LinkID{Realm: site.Realm}).Offers[0].End = 2 * minBacklogEvents
		_, found := new(RelocationPlanner).Choose(startTime, makeView(reports, 4), listVoterMembers(), "b", []PlacedLog{{Origin: stored}, {Origin: draining}})
		require.Equal(t, expected, found, usedMillicores)
	}
}

func TestNodeFinishesOnlyTheSegmentOfTheMirrorThatItHasStarted(t *testing.T) {
	var logs []PlacedLog
	for _, realm := range []string{"first", "second"} {
		origin := Origin{Realm: realm, Watermark: makeMark(0, 20)}
		origin.Placement = origin.Placement.Announce(placement.Start{Nodes: voters[:3]}).OpenNext()
		origin.Placement = origin.Placement.Announce(placement.Start{After: makeMark(0, 10), Nodes: voters[1:4]}).OpenNext()
		logs = append(logs, PlacedLog{Origin: origin})
	}
	reports, planner := makeReports(20, 20, 20, 20, 20), new(RelocationPlanner)
	_, found := planner.Choose(startTime, makeView(reports, 3), listVoterMembers()[1:], "b", logs)
	require.True(t, found)

	logs[0].Placement, reports[4].Load.FreeBytes = placement.Placement{}, 8<<30
	_, found = planner.Choose(startTime, makeView(reports, 3), listVoterMembers()[1:], "b", logs)
	require.False(t, found)
}
