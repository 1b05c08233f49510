package plan

import (
	"slices"
	"time"
)

// leaderlessTimeout outlasts an ordinary election, which should not move any link.
const leaderlessTimeout = 2 * time.Second

// NodeState is the input of Health.
type NodeState struct {
	Confirmed, HasLeader bool
	// Writable is false while the node cannot write its mirrors.
	Writable bool
	Origins  []Origin
}

// Health derives the flags of a node's Report. The zero value is that of a node at boot.
type Health struct {
	hadLeader       bool
	leaderlessSince time.Time
	// bootOrigins has the watermarks at the node's confirmation. The current
	// watermarks would not do: under load some mirror is always behind them.
	bootOrigins []Origin
	confirmed   bool
	whole       bool
}

// Update sets HasQuorum, Whole and Eligible in local, whose Mirrors must be filled in.
func (h *Health) Update(now time.Time, state NodeState, local *Report, peers []*Report) {
	if state.Confirmed && !h.confirmed {
		h.confirmed, h.bootOrigins = true, state.Origins
	}
	if h.hadLeader && !state.HasLeader {
		h.leaderlessSince = now
	}
	h.hadLeader = state.HasLeader
	h.whole = h.whole || h.confirmed && local.Holds(RetainCurrent(h.bootOrigins, state.Origins))

	local.HasQuorum = state.Confirmed && (state.HasLeader || now.Sub(h.leaderlessSince) < leaderlessTimeout)
	local.Whole = h.whole
	// If no node is whole, only a link can supply what is missing.
	peerIsWhole := slices.ContainsFunc(peers, func(peer *Report) bool { return peer.Whole })
	local.Eligible = local.HasQuorum && state.Writable && (h.whole || !peerIsWhole)
}

// RetainCurrent returns the origins of snapshot whose generation is still that in current.
func RetainCurrent(snapshot, current []Origin) []Origin {
	generations := make(map[string]uint64, len(current))
	for _, origin := range current {
		generations[origin.Realm] = origin.Generation
	}
	return slices.DeleteFunc(slices.Clone(snapshot), func(origin Origin) bool { return generations[origin.Realm] != origin.Generation })
}
