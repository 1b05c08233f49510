package plan

import (
	"cmp"
	"math"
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
	// minKeptBytes is the space above its reserve that no relocation takes from a node. It exceeds the largest file of a segment.
	minKeptBytes = 64 << 20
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
	// IsOutOfSpace limits the relocation to the leading events that the node has already copied.
	IsOutOfSpace bool
}

// RelocationPlanner chooses the segments that its node takes over: first those of nodes that
// are lost, drained, removed or out of disk space, and then, while all is well, a share of those of fuller nodes.
// Each node decides for itself. If several copy the same events, only one relocation commits.
//
// Invariant: no relocation fills a disk. While segments have to leave their nodes, a node keeps a quarter of the
// space that it had at the start for new events. A segment that fits nowhere keeps its remaining copies.
type RelocationPlanner struct {
	// LostNodeTimeout and MinImbalanceEvents are 0 for their defaults.
	LostNodeTimeout    time.Duration
	MinImbalanceEvents api.Position
	// MeasureSpareBytes returns the current free space of this node above its reserve. If it is nil, the space is unlimited.
	MeasureSpareBytes func() uint64

	// keptBytes is the space that this node keeps, or 0 while no segment has to leave a node.
	keptBytes uint64
	// started is the segment that this node is taking over, or nil. It finishes that one even if another node has since more space.
	started *RelocationChoice
	// fullSince has the time from which each node with a full disk has been so.
	fullSince map[string]time.Time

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
	loads, spareBytes, hasDonor := map[string]api.Position{}, uint64(math.MaxUint64), false
	if p.MeasureSpareBytes != nil {
		spareBytes = p.MeasureSpareBytes()
	}
	for logIndex, log := range logs {
		hasBacklog := p.hasBacklog(log)
		for _, segment := range log.Placement.ListSegments(log.Watermark) {
			choice := RelocationChoice{LogIndex: logIndex, Segment: segment, MaxEvents: maxRelocatedEvents}
			isFinal := segment.IsSealed || log.IsArchive
			if donor, isDue := p.findDonor(segment); isDue && isFinal && p.hasReachableNode(segment) {
				hasDonor, p.keptBytes = true, cmp.Or(p.keptBytes, max(minKeptBytes, spareBytes/4))
				if choice.Nodes, found = p.replaceDonor(&choice, donor, log.Placement.Target().Nodes); found && p.admitTakeover(&choice, spareBytes) {
					return choice, true
				}
			}
			for _, node := range segment.Nodes {
				loads[node] += segment.CountEvents()
			}
			if !hasBacklog && (segment.IsSealed || len(segment.Nodes) > 0 && log.Placement.Next == nil) {
				movable = append(movable, choice)
			}
		}
	}
	if p.started = nil; !hasDonor {
		p.keptBytes = 0
	}
	if spareBytes <= max(minKeptBytes, p.keptBytes) || !p.canRebalance(leader, logs) {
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

// admitTakeover reports whether this node has the space to continue choice, or must commit what it has copied of it.
func (p *RelocationPlanner) admitTakeover(choice *RelocationChoice, spareBytes uint64) bool {
	if spareBytes > p.keptBytes {
		p.started = new(*choice)
		return true
	}
	if choice.IsOutOfSpace = p.hasStarted(choice); choice.IsOutOfSpace {
		p.started = nil
	}
	return choice.IsOutOfSpace
}

func (p *RelocationPlanner) hasStarted(choice *RelocationChoice) bool {
	return p.started != nil && p.started.LogIndex == choice.LogIndex && p.started.Segment.After == choice.Segment.After
}

func (p *RelocationPlanner) observe(now time.Time, view *View, members []api.Member) {
	seenAt, fullSince := make(map[string]time.Time, len(members)), map[string]time.Time{}
	for _, member := range members {
		if report := view.FindReport(member.Name); report != nil && report.IsFull {
			fullSince[member.Name] = cmp.Or(p.fullSince[member.Name], now)
		}
		previous, isKnown := p.seenAt[member.Name]
		if !isKnown || !view.Local.HasQuorum || !view.IsImpaired(member.Name) || view.isHeardOnlyByPeers(member.Name) ||
			hasAppliedEntries(p.view.FindReport(member.Name), view.FindReport(member.Name)) {
			previous = now
		}
		seenAt[member.Name] = previous
	}
	p.now, p.view, p.members, p.seenAt, p.fullSince = now, view, members, seenAt, fullSince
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

// findDonor returns the node that segment has to leave: one that is leaving, or else one whose disk has stayed full.
func (p *RelocationPlanner) findDonor(segment placement.Segment) (donor string, isDue bool) {
	index := slices.IndexFunc(segment.Nodes, p.isLeaving)
	if index < 0 && len(p.members) > placement.CopyCount {
		index = slices.IndexFunc(segment.Nodes, func(node string) bool {
			since, isFull := p.fullSince[node]
			return isFull && p.now.Sub(since) > cmp.Or(p.LostNodeTimeout, DefaultLostNodeTimeout)
		})
	}
	if index < 0 {
		return "", false
	}
	return segment.Nodes[index], true
}

// replaceDonor returns the next nodes of the segment of choice, if all nodes rank this one first as a replacement. They consider the nodes with at least
// half of the most free space. Of those they prefer the nodes of target, the newest segment of the mirror, so that a read asks few nodes.
func (p *RelocationPlanner) replaceDonor(choice *RelocationChoice, donor string, target placement.Copyset) (nodes placement.Copyset, found bool) {
	local, segment := p.view.Local.Node, choice.Segment
	if !slices.ContainsFunc(p.members, func(member api.Member) bool { return !segment.Nodes.Includes(member.Name) }) {
		return nil, len(p.members) < placement.CopyCount
	}
	var candidates []*Report
	var maxFreeBytes uint64
	for _, member := range p.members {
		if report := p.view.FindReport(member.Name); report != nil && report.HasQuorum && !report.IsFull && !p.isLeaving(member.Name) && !segment.Nodes.Includes(member.Name) {
			candidates, maxFreeBytes = append(candidates, report), max(maxFreeBytes, report.Load.FreeBytes)
		}
	}
	// The copies of a full node are intact, so they move only to a node that has clearly more room.
	if len(candidates) == 0 || !p.isLeaving(donor) && maxFreeBytes <= 2*minKeptBytes {
		return nil, false
	}
	best := slices.MaxFunc(candidates, func(a, b *Report) int {
		return cmp.Or(compareBools(a.Load.FreeBytes >= maxFreeBytes/2, b.Load.FreeBytes >= maxFreeBytes/2),
			compareBools(target.Includes(a.Node), target.Includes(b.Node)), cmp.Compare(hashPair(a.Node, segment), hashPair(b.Node, segment)))
	})
	return segment.Nodes.Replace(donor, local), best.Node == local || p.hasStarted(choice) && !segment.Nodes.Includes(local)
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

// canRebalance is false on a node that should get no segments, and while the realm lacks a node or a backlog keeps one busy.
func (p *RelocationPlanner) canRebalance(leader string, logs []PlacedLog) bool {
	local := p.view.Local
	isBusy := func(report *Report) bool { return report.Load.UsedMillicores >= 1000*minMeasuredCores }
	return local.Eligible && local.Node != leader && !p.isSpared(local.Node) && len(p.members) > placement.CopyCount && len(local.Unreachable) == 0 && p.hasSpace() &&
		(!slices.ContainsFunc(p.view.Reports, isBusy) || !slices.ContainsFunc(logs, p.hasBacklog))
}

func (p *RelocationPlanner) hasBacklog(log PlacedLog) bool {
	return !log.IsArchive && p.view.FindOfferedEnd(log.Realm) > log.Watermark.Position+minBacklogEvents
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
