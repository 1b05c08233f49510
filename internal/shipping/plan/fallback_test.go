package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// makeHalfConnectedReports returns the reports of a and of b, which reaches no other node of five.
func makeHalfConnectedReports(state NodeState) []*Report {
	for _, name := range voters {
		state.Members = append(state.Members, api.Member{Name: name})
	}
	reports := makeReports(0, 0)
	new(Health).Update(startTime, state, reports[1], reports[:1])
	return reports
}

var healthyState = NodeState{Confirmed: true, HasLeader: true, Writable: true}

func isAdmittedAfterRefusal(view *View, delay time.Duration) bool {
	var admitter Admitter
	return !admitter.AdmitDial(startTime, view, "site") && admitter.AdmitDial(startTime.Add(delay), view, "site")
}

func TestHalfConnectedNodeAcceptsTheOnlyLinkOfASite(t *testing.T) {
	reports := makeHalfConnectedReports(healthyState)
	require.True(t, isAdmittedAfterRefusal(makeView(reports, 1), fallbackDelay))
	require.False(t, isAdmittedAfterRefusal(makeView(reports, 1), fallbackDelay-1), "the site has not tried its other addresses")
	require.False(t, isAdmittedAfterRefusal(makeView(reports, 1), fallbackMoveInterval), "the dials belong to two outages")
	addLink(reports[0], LinkID{Realm: "site", Serial: 1})
	require.False(t, isAdmittedAfterRefusal(makeView(reports, 1), fallbackDelay), "the site has a link")
}

func TestHalfConnectedNodeCarriesNoLinkThatWouldNotWork(t *testing.T) {
	fullState, stalledState := healthyState, healthyState
	fullState.Writable, stalledState.IsStalled = false, true
	unheard, withIneligiblePeer := makeHalfConnectedReports(healthyState), makeHalfConnectedReports(healthyState)
	unheard[0].Unreachable, withIneligiblePeer[0].Eligible = []string{"b"}, false
	for name, reports := range map[string][]*Report{
		"full": makeHalfConnectedReports(fullState), "stalled": makeHalfConnectedReports(stalledState), "unheard": unheard, "ineligible peer": withIneligiblePeer,
	} {
		require.False(t, isAdmittedAfterRefusal(makeView(reports, 1), fallbackDelay), name)
		admitter := Admitter{fallbackRealms: map[string]bool{"site": true}}
		require.True(t, admitter.ShouldClose(makeView(reports, 1), LinkID{Realm: "site", Serial: 1}), name)
	}
}

func TestHalfConnectedNodeKeepsOnlyAnAdmittedLinkAndRepeatsAMoveToAnyNode(t *testing.T) {
	var balancer Balancer
	reports, id := makeHalfConnectedReports(healthyState), LinkID{Realm: "site", Serial: 1}
	var admitter Admitter
	require.False(t, admitter.AdmitDial(startTime, makeView(reports, 1), "site"))
	require.True(t, admitter.ShouldClose(makeView(reports, 1), id))
	require.True(t, admitter.AdmitDial(startTime.Add(fallbackDelay), makeView(reports, 1), "site"))
	addLink(reports[1], id)
	view := makeView(reports, 1)
	require.False(t, admitter.AdmitDial(startTime.Add(fallbackDelay), view, "site"), "the move must reach another node")
	require.False(t, admitter.ShouldClose(view, id))
	for _, now := range []time.Time{startTime, startTime.Add(fallbackMoveInterval)} {
		move, _ := balancer.Step(now, view)
		require.Equal(t, Move{Link: id}, move)
		_, isRepeated := balancer.Step(now.Add(maxDialGap), view)
		require.False(t, isRepeated)
	}
}

func TestPeerProposesTheWatermarksOfAHalfConnectedReceiver(t *testing.T) {
	reports := makeReports(5, 9, 5, 5, 5)
	reports[1].Mirrors[0].Receiving = true
	require.False(t, makeView(reports, 0).IsProposer(site))
	reports[1].Eligible, reports[1].Unreachable = false, voters[2:]
	require.True(t, makeView(reports, 0).IsProposer(site))
}

func TestNodeWithOneUnwritableMirrorAcceptsTheOnlyLinkOfASite(t *testing.T) {
	state, reports := healthyState, makeReports(0, 0, 0)
	state.UnwritableOrigins = []string{"other-site"}
	new(Health).Update(startTime, state, reports[0], reports[1:])
	require.False(t, reports[0].Eligible)
	require.True(t, isAdmittedAfterRefusal(makeView(reports, 0), fallbackDelay))
}

func TestNodeGivesUpOnlyTheLinkOfItsUnwritableMirror(t *testing.T) {
	var health Health
	state, reports := healthyState, makeReports(0, 0, 0)
	affected, unaffected := LinkID{Realm: "site", Serial: 1}, LinkID{Realm: "other-site", Serial: 1}
	addLink(reports[0], unaffected)
	state.UnwritableOrigins = []string{affected.Realm}
	health.Update(startTime, state, reports[0], reports[1:])
	view, admitter := makeView(reports, 0), Admitter{fallbackRealms: map[string]bool{affected.Realm: true}}
	require.True(t, admitter.ShouldClose(view, affected))
	require.False(t, isAdmittedAfterRefusal(view, fallbackDelay))
	require.False(t, admitter.ShouldClose(view, unaffected))
	_, isMoved := new(Balancer).Step(startTime, view)
	require.False(t, isMoved)

	state.IsStalled = true
	health.Update(startTime, state, reports[0], reports[1:])
	require.True(t, admitter.ShouldClose(makeView(reports, 0), unaffected))

	health.Update(startTime.Add(stallAvoidanceTime), healthyState, reports[0], reports[1:])
	require.True(t, admitter.AdmitDial(startTime.Add(stallAvoidanceTime), makeView(reports, 0), affected.Realm))
}
