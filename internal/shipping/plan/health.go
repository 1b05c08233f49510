package plan

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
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
	Members  []api.Member
}

// Health derives the flags of a node's Report. The zero value is that of a node at boot.
type Health struct {
	hadLeader       bool
	leaderlessSince time.Time
	// bootOrigins has the watermarks at the node's confirmation. The current
	// watermarks would not do: under load some mirror is always behind them.
	bootOrigins []Origin
	confirmed   bool
	isCaughtUp  bool
	// targetIndex is what a majority had applied at targetTime.
	targetIndex uint64
	targetTime  time.Time
}

// Update sets HasQuorum, CaughtUp, Eligible, IsFull and Unreachable in local, whose other fields must be filled in.
func (h *Health) Update(now time.Time, state NodeState, local *Report, peers []*Report) {
	if state.Confirmed && !h.confirmed {
		h.confirmed, h.bootOrigins = true, state.Origins
	}
	if h.hadLeader && !state.HasLeader {
		h.leaderlessSince = now
	}
	h.hadLeader = state.HasLeader
	h.isCaughtUp = h.isCaughtUp || h.confirmed && local.Holds(AdoptGenerations(h.bootOrigins, state.Origins))
	h.updateTarget(now, local, peers)

	local.HasQuorum = state.Confirmed && (state.HasLeader || now.Sub(h.leaderlessSince) < leaderlessTimeout)
	local.CaughtUp, local.IsFull = h.isCaughtUp, !state.Writable
	for _, member := range state.Members {
		if member.Name != local.Node && !slices.ContainsFunc(peers, func(peer *Report) bool { return peer.Node == member.Name }) {
			local.Unreachable = append(local.Unreachable, member.Name)
		}
	}
	// If no node has caught up, only a link can supply what is missing.
	isPeerCaughtUp := slices.ContainsFunc(peers, func(peer *Report) bool { return peer.CaughtUp })
	local.Eligible = local.HasQuorum && state.Writable && (h.isCaughtUp || !isPeerCaughtUp) && now.Sub(h.targetTime) < applyTimeout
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

// AdoptGenerations returns snapshot with the origin from current wherever a fence or a resolved fork has started another
// generation. Its watermark is the lower of the two. A node that holds it also has the archive of the earlier generation.
func AdoptGenerations(snapshot, current []Origin) []Origin {
	origins := make(map[string]Origin, len(current))
	for _, origin := range current {
		origins[origin.Realm] = origin
	}
	adopted := slices.Clone(snapshot)
	for index, earlier := range snapshot {
		if later, exists := origins[earlier.Realm]; exists && later.Generation != earlier.Generation {
			later.Watermark = event.Mark{Position: min(later.Watermark.Position, earlier.Watermark.Position)}
			adopted[index] = later
		}
	}
	return adopted
}
