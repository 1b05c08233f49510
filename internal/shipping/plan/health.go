package plan

import (
	"maps"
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
	// spreadTimeout is how long the events that a node has received may reach no peer. It exceeds BacklogSyncInterval and ReportTimeout.
	spreadTimeout = 5 * time.Second
	// stallAvoidanceTime keeps links off a node after a stall, which only shows while it has work.
	stallAvoidanceTime = 10 * time.Second
)

// NodeState is the input of Health.
type NodeState struct {
	Confirmed, HasLeader bool
	// Writable is false while the node cannot write its mirrors.
	Writable bool
	// IsStalled is true while the node refuses proposals because of its disk, or a write to a mirror hangs.
	IsStalled bool
	// UnwritableOrigins lists the mirrors whose writes the disk refuses. The others may work.
	UnwritableOrigins []string
	// Origins has all until the node has caught up, and afterwards at least those whose state or reports have changed.
	Origins []Origin
	Members []api.Member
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
	// stalledAt is the last time at which the node's disk or its copies to its peers were stalled.
	stalledAt time.Time
	// unwritableAt has the last time at which each origin was in NodeState.UnwritableOrigins, for stallAvoidanceTime.
	unwritableAt map[string]time.Time
	// unspread has the origins of which the node has synced events that no peer has.
	unspread map[string]spreadProgress
}

// spreadProgress says since when the longest copy of a peer has ended at end.
type spreadProgress struct {
	end   api.Position
	since time.Time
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
	local.reachesMostVoters = len(local.Unreachable) > 0 && hasMajorityWithout(state.Members, local.Unreachable)
	// If no node has caught up, only a link can supply what is missing.
	isPeerCaughtUp := slices.ContainsFunc(peers, func(peer *Report) bool { return peer.CaughtUp })
	local.Eligible = local.HasQuorum && state.Writable && (h.isCaughtUp || !isPeerCaughtUp) && now.Sub(h.targetTime) < applyTimeout
	if h.detectUnspreadMirror(now, state, local, peers) || state.IsStalled {
		h.stalledAt = now
	}
	local.unwritableOrigins = h.updateUnwritableOrigins(now, state.UnwritableOrigins)
	// A receiver proposes its watermarks, for which a majority must copy from it and report back.
	disconnected := slices.Concat(local.Unreachable, listDeafPeers(local.Node, peers))
	canCarryLink := local.Eligible && now.Sub(h.stalledAt) >= stallAvoidanceTime
	local.servesWritableOrigins = canCarryLink && hasMajorityWithout(state.Members, disconnected)
	local.Eligible = local.servesWritableOrigins && len(local.unwritableOrigins) == 0
	local.canBeFallback = canCarryLink && !local.Eligible
}

// updateUnwritableOrigins returns those that were in current within stallAvoidanceTime.
func (h *Health) updateUnwritableOrigins(now time.Time, current []string) []string {
	if h.unwritableAt == nil {
		h.unwritableAt = map[string]time.Time{}
	}
	for _, origin := range current {
		h.unwritableAt[origin] = now
	}
	maps.DeleteFunc(h.unwritableAt, func(_ string, errorTime time.Time) bool { return now.Sub(errorTime) >= stallAvoidanceTime })
	return slices.Sorted(maps.Keys(h.unwritableAt))
}

func hasMajorityWithout(members []api.Member, excluded []string) bool {
	return len(excluded) == 0 || NewQuorum(members, nil, nil).hasMajorityOf(func(voter string) bool { return !slices.Contains(excluded, voter) })
}

// listDeafPeers returns the nodes of reports that lack the reports of node.
func listDeafPeers(node string, reports []*Report) (peers []string) {
	for _, report := range reports {
		if slices.Contains(report.Unreachable, node) {
			peers = append(peers, report.Node)
		}
	}
	return peers
}

// detectUnspreadMirror reports whether the peers that should copy an origin from this node have made no progress for spreadTimeout.
func (h *Health) detectUnspreadMirror(now time.Time, state NodeState, local *Report, peers []*Report) (isStalled bool) {
	if h.unspread == nil {
		h.unspread = map[string]spreadProgress{}
	}
	for _, origin := range state.Origins {
		if peerEnd, isUnspread := findUnspreadEnd(origin, local, peers); !isUnspread {
			delete(h.unspread, origin.Realm)
		} else if earlier, found := h.unspread[origin.Realm]; !found || earlier.end != peerEnd {
			h.unspread[origin.Realm] = spreadProgress{end: peerEnd, since: now}
		}
	}
	for _, progress := range h.unspread {
		isStalled = isStalled || now.Sub(progress.since) >= spreadTimeout
	}
	return isStalled
}

// findUnspreadEnd returns the end of the longest copy of a peer, and whether local has synced events after it that a peer should copy.
func findUnspreadEnd(origin Origin, local *Report, peers []*Report) (peerEnd api.Position, isUnspread bool) {
	received := local.findCopy(origin)
	if !received.Receiving || received.Durable.Position <= origin.Watermark.Position || origin.Placement.IsPlaced() {
		return 0, false
	}
	hasFollower := false
	for _, peer := range peers {
		peerEnd = max(peerEnd, peer.findCopy(origin).End)
		hasFollower = hasFollower || peer.Eligible
	}
	return peerEnd, hasFollower && peerEnd < received.Durable.Position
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
