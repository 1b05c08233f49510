package plan

import (
	"slices"
	"time"
)

const (
	// leaderlessTimeout outlasts an ordinary election, which should not move any link.
	leaderlessTimeout = 2 * time.Second
	// applyTimeout is how far a node that carries links may be behind its realm's majority.
	applyTimeout = 2 * time.Second
)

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
	// targetIndex is what a majority had applied at targetTime.
	targetIndex uint64
	targetTime  time.Time
}

// Update sets HasQuorum, Whole and Eligible in local, whose other fields must be filled in.
func (h *Health) Update(now time.Time, state NodeState, local *Report, peers []*Report) {
	if state.Confirmed && !h.confirmed {
		h.confirmed, h.bootOrigins = true, state.Origins
	}
	if h.hadLeader && !state.HasLeader {
		h.leaderlessSince = now
	}
	h.hadLeader = state.HasLeader
	h.whole = h.whole || h.confirmed && local.Holds(RetainCurrent(h.bootOrigins, state.Origins))
	h.updateTarget(now, local, peers)

	local.HasQuorum = state.Confirmed && (state.HasLeader || now.Sub(h.leaderlessSince) < leaderlessTimeout)
	local.Whole = h.whole
	// If no node is whole, only a link can supply what is missing.
	peerIsWhole := slices.ContainsFunc(peers, func(peer *Report) bool { return peer.Whole })
	local.Eligible = local.HasQuorum && state.Writable && (h.whole || !peerIsWhole) && now.Sub(h.targetTime) < applyTimeout
}

func (h *Health) updateTarget(now time.Time, local *Report, peers []*Report) {
	if local.AppliedIndex < h.targetIndex {
		return
	}
	indexes := []uint64{local.AppliedIndex}
	for _, peer := range peers {
		indexes = append(indexes, peer.AppliedIndex)
	}
	slices.Sort(indexes)
	h.targetIndex, h.targetTime = indexes[len(indexes)/2], now
}

// RetainCurrent returns the origins of snapshot whose generation is still that in current.
func RetainCurrent(snapshot, current []Origin) []Origin {
	generations := make(map[string]uint64, len(current))
	for _, origin := range current {
		generations[origin.Realm] = origin.Generation
	}
	return slices.DeleteFunc(slices.Clone(snapshot), func(origin Origin) bool { return generations[origin.Realm] != origin.Generation })
}
