package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// DefaultLostNodeTimeout is the duration of an absence or a stall after which other nodes take over a node's segments. It outlasts a restart.
const DefaultLostNodeTimeout = 30 * time.Second

const (
	// maxRelocatedEvents bounds one relocation, and so the copying that a conflict with another one wastes.
	maxRelocatedEvents = 1 << 22
	// A node takes events from one that holds defaultMinImbalanceEvents more than itself, and a fifth more.
	defaultMinImbalanceEvents = 1 << 15
)

// PlacedLog is a mirror or an archive, for a RelocationPlanner.
type PlacedLog struct {
	Origin
	IsArchive bool
}

// RelocationChoice gives Nodes to at most MaxEvents leading events of Segment.
type RelocationChoice struct {
	LogIndex  int
	Segment   placement.Segment
	MaxEvents api.Position
	Nodes     placement.Copyset
}

// RelocationPlanner chooses the segments that its node takes over: first those of nodes that
// are lost, drained or removed, and then, while all is well, a share of those of fuller nodes.
// Each node decides for itself. If several copy the same events, only one relocation commits.
type RelocationPlanner struct {
	// LostNodeTimeout and MinImbalanceEvents are 0 for their defaults.
	LostNodeTimeout    time.Duration
	MinImbalanceEvents api.Position

	now     time.Time
	view    *View
	members []api.Member
	seenAt  map[string]time.Time
}

// Choose returns the next relocation for this node. The parameter members excludes those that are being drained.
func (p *RelocationPlanner) Choose(now time.Time, view *View, members []api.Member, leader string, logs []PlacedLog) (_ RelocationChoice, found bool) {
	p.observe(now, view, members)
	if !view.Local.HasQuorum || p.isLeaving(view.Local.Node) {
		return RelocationChoice{}, false
	}
	var movable []RelocationChoice
	loads := map[string]api.Position{}
	for logIndex, log := range logs {
		for _, segment := range log.Placement.ListSegments(log.Watermark) {
			choice := RelocationChoice{LogIndex: logIndex, Segment: segment, MaxEvents: maxRelocatedEvents}
			isFinal := segment.IsSealed || log.IsArchive
			choice.Nodes, found = p.replaceLeavingNode(segment, log.Placement.Target().Nodes)
			if found && isFinal && p.hasReachableNode(segment) {
				return choice, true
			}
			for _, node := range segment.Nodes {
				loads[node] += segment.CountEvents()
			}
			if segment.IsSealed || len(segment.Nodes) > 0 && log.Placement.Next == nil {
				movable = append(movable, choice)
			}
		}
	}
	if !p.canRebalance(leader, logs) {
		return RelocationChoice{}, false
	}
	slices.SortFunc(movable, func(a, b RelocationChoice) int {
		return cmp.Compare(hashPair(view.Local.Node+logs[a.LogIndex].Realm, a.Segment), hashPair(view.Local.Node+logs[b.LogIndex].Realm, b.Segment))
	})
	for _, choice := range movable {
		if p.takeShare(&choice, loads) {
			return choice, true
		}
	}
	return RelocationChoice{}, false
}

func (p *RelocationPlanner) observe(now time.Time, view *View, members []api.Member) {
	seenAt := make(map[string]time.Time, len(members))
	for _, member := range members {
		previous, isKnown := p.seenAt[member.Name]
		if !isKnown || !view.Local.HasQuorum || !view.IsImpaired(member.Name) || view.isHeardOnlyByPeers(member.Name) ||
			hasAppliedEntries(p.view.FindReport(member.Name), view.FindReport(member.Name)) {
			previous = now
		}
		seenAt[member.Name] = previous
	}
	p.now, p.view, p.members, p.seenAt = now, view, members, seenAt
}

// IsImpaired reports whether the segments of node may be unreadable: it is unreachable, lacks a quorum, lags or has a stalled disk.
// A node that is ineligible because it is full or catching up still serves what it has.
func (v *View) IsImpaired(node string) bool {
	report := v.FindReport(node)
	return report == nil || !report.HasQuorum || !report.Eligible && report.CaughtUp && !report.IsFull
}

// isHeardOnlyByPeers reports whether this node lacks the reports of node, although a majority of the members has them.
// Two such nodes would otherwise take each other for lost, and copy the same segments back and forth.
func (v *View) isHeardOnlyByPeers(node string) bool {
	// The node itself is one of that majority.
	hearingCount := 1 + len(v.Reports) - len(listDeafPeers(node, v.Reports))
	return slices.Contains(v.Local.Unreachable, node) && 2*hearingCount > len(v.Reports)+len(v.Local.Unreachable)
}

// hasAppliedEntries distinguishes a slow node from a failed one by two of its reports, which may be nil.
func hasAppliedEntries(earlier, later *Report) bool {
	return earlier != nil && later != nil && later.HasQuorum && later.AppliedIndex > earlier.AppliedIndex
}

// isLeaving reports whether node is removed, drained or lost.
func (p *RelocationPlanner) isLeaving(node string) bool {
	seenAt, isMember := p.seenAt[node]
	return !isMember || p.now.Sub(seenAt) > cmp.Or(p.LostNodeTimeout, DefaultLostNodeTimeout)
}

func (p *RelocationPlanner) hasReachableNode(segment placement.Segment) bool {
	return slices.ContainsFunc(segment.Nodes, func(node string) bool { return p.view.FindReport(node) != nil })
}

func hashPair(name string, segment placement.Segment) uint64 {
	return xxh3.HashStringSeed(name, xxh3.Hash(segment.After.Hash[:]))
}

// replaceLeavingNode returns the next nodes of segment, if all nodes rank this one first as a replacement.
// They prefer the nodes of target, the newest segment of the mirror, so that a read asks few nodes.
func (p *RelocationPlanner) replaceLeavingNode(segment placement.Segment, target placement.Copyset) (nodes placement.Copyset, found bool) {
	local, leavingIndex := p.view.Local.Node, slices.IndexFunc(segment.Nodes, p.isLeaving)
	if leavingIndex < 0 {
		return nil, false
	}
	if !slices.ContainsFunc(p.members, func(member api.Member) bool { return !segment.Nodes.Includes(member.Name) }) {
		return nil, len(p.members) < placement.CopyCount
	}
	var candidates []string
	for _, member := range p.members {
		if report := p.view.FindReport(member.Name); report != nil && report.HasQuorum && !report.IsFull && !p.isLeaving(member.Name) && !segment.Nodes.Includes(member.Name) {
			candidates = append(candidates, member.Name)
		}
	}
	found = len(candidates) > 0 && local == slices.MaxFunc(candidates, func(a, b string) int {
		return cmp.Or(compareBools(target.Includes(a), target.Includes(b)), cmp.Compare(hashPair(a, segment), hashPair(b, segment)))
	})
	return segment.Nodes.Replace(segment.Nodes[leavingIndex], local), found
}

func (p *RelocationPlanner) listVoters() (voters []string) {
	for _, member := range p.members {
		if !member.Storage {
			voters = append(voters, member.Name)
		}
	}
	return voters
}

// isSpared reports whether node is a voter of a realm with enough storage nodes.
func (p *RelocationPlanner) isSpared(node string) bool {
	voters := p.listVoters()
	return len(p.members)-len(voters) >= max(len(voters), placement.CopyCount) && slices.Contains(voters, node)
}

// canRebalance is false on a node that should get no segments, and while the realm lacks a node or receives a backlog.
func (p *RelocationPlanner) canRebalance(leader string, logs []PlacedLog) bool {
	local := p.view.Local
	return local.Eligible && local.Node != leader && !p.isSpared(local.Node) && len(p.members) > placement.CopyCount && len(local.Unreachable) == 0 && p.hasSpace() &&
		!slices.ContainsFunc(logs, func(log PlacedLog) bool {
			return !log.IsArchive && p.view.FindOfferedEnd(log.Realm) > log.Watermark.Position+minBacklogEvents
		})
}

// hasSpace is false if this node has less than half the free disk space of the median node that takes segments.
func (p *RelocationPlanner) hasSpace() bool {
	var freeBytes []uint64
	for _, report := range p.view.Reports {
		if !p.isSpared(report.Node) {
			freeBytes = append(freeBytes, report.Load.FreeBytes)
		}
	}
	slices.Sort(freeBytes)
	return p.view.Local.Load.FreeBytes >= freeBytes[len(freeBytes)/2]/2
}

// takeShare completes choice, and reports whether it makes loads more even.
func (p *RelocationPlanner) takeShare(choice *RelocationChoice, loads map[string]api.Position) bool {
	local, segment := p.view.Local.Node, choice.Segment
	compareLoads := func(a, b string) int { return cmp.Compare(loads[a], loads[b]) }
	minImbalance := cmp.Or(p.MinImbalanceEvents, defaultMinImbalanceEvents)
	if slices.Contains(segment.Nodes, local) || !segment.IsSealed && segment.CountEvents() < minImbalance/2 {
		return false
	}
	if len(segment.Nodes) == 0 {
		voters := slices.DeleteFunc(p.listVoters(), func(node string) bool { return node == local })
		slices.SortStableFunc(voters, compareLoads)
		choice.Nodes = append(placement.Copyset{local}, voters[:min(len(voters), placement.CopyCount-1)]...)
		return len(choice.Nodes) == placement.CopyCount
	}
	donor := slices.MaxFunc(segment.Nodes, func(a, b string) int { return cmp.Or(compareBools(p.isSpared(a), p.isSpared(b)), compareLoads(a, b)) })
	choice.Nodes = segment.Nodes.Replace(donor, local)
	if p.isSpared(donor) {
		return true
	}
	imbalance := loads[donor] - min(loads[donor], loads[local])
	choice.MaxEvents = min(choice.MaxEvents, imbalance/2)
	return imbalance >= max(minImbalance, loads[local]/5)
}
