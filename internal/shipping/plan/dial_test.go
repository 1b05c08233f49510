package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestNodesDialOnlyForABetterLink(t *testing.T) {
	reports := makeReports(0, 0, 0)
	reports[2].HasQuorum, reports[2].Eligible = false, false
	listNeeds := func() (needs []bool) {
		for index := range reports {
			needs = append(needs, makeView(reports, index).NeedsLink("hq"))
		}
		return needs
	}
	require.Equal(t, []bool{true, true, true}, listNeeds())
	link := addLink(reports[0], LinkID{Realm: "hq", Dialed: true, Serial: 1})
	require.Equal(t, []bool{false, false, false}, listNeeds())
	link.Suspect = true
	require.Equal(t, []bool{true, true, false}, listNeeds())
	link.Suspect, reports[0].Eligible = false, false
	require.Equal(t, []bool{false, true, false}, listNeeds())
}

func TestOldLinkClosesOnceItsReplacementIsOpen(t *testing.T) {
	reports, old := makeReports(0, 0), LinkID{Realm: "hq", Dialed: true, Serial: 1 << 62}
	addLink(reports[0], old)
	replacement := addLink(reports[1], LinkID{Realm: "hq", Dialed: true, Serial: makeView(reports, 1).NextSerial("hq", startTime)})
	replacement.Open = false
	require.False(t, makeView(reports, 0).ShouldClose(old))
	replacement.Open = true
	require.True(t, makeView(reports, 0).ShouldClose(old))
	require.False(t, makeView(reports, 1).ShouldClose(replacement.LinkID))
}

func TestDialerRotatesAddressesAndBacksOffAlsoWhenLinksFailAtOnce(t *testing.T) {
	dialer, counts := NewDialer([]string{"x", "y", "z"}, rand.New(rand.NewPCG(1, 2))), map[string]int{}
	for now := startTime; now.Before(startTime.Add(time.Minute)); {
		address, next := dialer.Step(now, true)
		counts[address]++
		require.LessOrEqual(t, next.Sub(now), maxDialDelay)
		dialer.Step(now, false)
		now = next
	}
	for _, address := range []string{"x", "y", "z"} {
		require.InDelta(t, 17, counts[address], 4)
	}
}

func TestBalancerSpreadsLinksWithTheFewestMoves(t *testing.T) {
	reports, balancers, moves := makeReports(0, 0, 0, 0, 0), make([]Balancer, 5), 0
	reports[4].Eligible = false
	for serial := range uint64(40) {
		addLink(reports[2], LinkID{Realm: "site", Serial: serial + 1})
	}
	for step := range 1000 {
		index := step % len(reports)
		view := makeView(reports, index)
		if move, found := balancers[index].Step(startTime, view); found {
			_, repeated := balancers[index].Step(startTime, view)
			require.False(t, repeated, "one move at a time")
			moves++
			reports[index].Links = slices.DeleteFunc(reports[index].Links, func(link *LinkReport) bool { return link.LinkID == move.Link })
			addLink(view.FindReport(move.Node), move.Link)
		}
	}
	require.Equal(t, 30, moves)
	for _, report := range reports[:4] {
		require.Len(t, report.Links, 10)
	}
}

func TestEligibilityOutlastsAnElectionButNotIsolationOrAStalledApply(t *testing.T) {
	var health Health
	reports := makeReports(0, 0, 0)
	isEligibleAt := func(seconds time.Duration, hasLeader bool) bool {
		health.Update(startTime.Add(seconds*time.Second), NodeState{Confirmed: true, HasLeader: hasLeader, Writable: true}, reports[0], reports[1:])
		return reports[0].Eligible
	}
	require.True(t, isEligibleAt(0, true))
	require.True(t, isEligibleAt(10, false))
	require.True(t, isEligibleAt(11, false))
	require.False(t, isEligibleAt(13, false))
	reports[1].AppliedIndex, reports[2].AppliedIndex = 7, 7
	require.True(t, isEligibleAt(14, true))
	require.False(t, isEligibleAt(20, true))
	reports[0].AppliedIndex = 7
	require.True(t, isEligibleAt(21, true))
}

func TestRebuildingNodeTakesLinksOnlyIfNoPeerIsCaughtUp(t *testing.T) {
	var health Health
	reports := makeReports(0, 5)
	state := NodeState{Confirmed: true, HasLeader: true, Writable: true, Origins: []Origin{{Realm: "site", Watermark: makeMark(0, 5)}}}
	for _, isPeerCaughtUp := range []bool{true, false} {
		reports[1].CaughtUp = isPeerCaughtUp
		health.Update(startTime, state, reports[0], reports[1:])
		require.False(t, reports[0].CaughtUp)
		require.Equal(t, !isPeerCaughtUp, makeView(reports, 0).AcceptsLinks())
	}
}

// A node reports the next generation only once it has the archive of a resolved fork.
func TestRebuildingNodeIsNotCaughtUpMerelyBecauseAForkWasResolved(t *testing.T) {
	for _, sharedEnd := range []api.Position{0, 2} {
		var health Health
		reports := makeReports(0)
		state := NodeState{Confirmed: true, HasLeader: true, Writable: true, Origins: []Origin{{Realm: "site", Watermark: makeMark(0, 5)}}}
		health.Update(startTime, state, reports[0], nil)
		state.Origins = []Origin{{Realm: "site", Generation: 1, Watermark: makeMark(0, sharedEnd)}}
		health.Update(startTime, state, reports[0], nil)
		require.False(t, reports[0].CaughtUp)
		reports[0].Mirrors = []*MirrorReport{{Origin: "site", Generation: 1, Durable: makeMark(0, sharedEnd), Verified: sharedEnd}}
		health.Update(startTime, state, reports[0], nil)
		require.True(t, reports[0].CaughtUp)
	}
}
