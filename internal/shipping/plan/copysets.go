package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/placement"
)

const (
	// DefaultMinPlacedEvents is the length from which a mirror is placed in a small fleet without storage nodes.
	// A shorter one costs little, and on all nodes it stays readable on any survivor.
	DefaultMinPlacedEvents = 1 << 18
	// BacklogSyncInterval separates the syncs of a mirror with a backlog. Each also decodes and hashes a block.
	BacklogSyncInterval = 2 * time.Second
	// A node is slow if it takes syncLagTimeout longer than another of its copyset to sync a position. It is then avoided for slowNodeTime.
	syncLagTimeout = 1500 * time.Millisecond
	slowNodeTime   = 30 * time.Second
	// While backlogs arrive, it is avoided for maxSlowNodeTime. It would return as a primary, whose sync lag is always zero.
	maxSlowNodeTime = 5 * time.Minute
	// A backlog of minMovedEvents is worth a move of its link.
	minMovedEvents = 500_000
	// settleTime is the age from which a copyset without a backlog moves to less loaded nodes, such as new ones.
	settleTime = 30 * time.Second
)

// nodeRank orders the candidates for a copyset, best first.
type nodeRank int

const (
	rankPreferred nodeRank = iota
	// rankSpared is that of a voter if there are as many storage nodes. It takes only the backlogs that those would delay.
	rankSpared
	// rankReserved is that of the leader, and of an ineligible node of a large fleet.
	rankReserved
	rankSlow
	rankUnusable
)

// RealmState is the input of a CopysetPlanner besides the View.
type RealmState struct {
	Members []api.Member
	// Epochs is as in Quorum.
	Epochs map[string]uint64
	// Origins has the mirrors that may be placed.
	Origins []Origin
}

// CopysetChoice gives the next segment of Origin to Nodes.
type CopysetChoice struct {
	Origin Origin
	Nodes  placement.Copyset
}

// CopysetPlanner chooses, on the leader, the nodes of the open segments. Safety does not depend on it.
//
// A first copyset is three neighbors in the ring of members, so there are few distinct ones. Afterwards it
// changes only for a reason: a node delays the watermark, or another node has less to receive.
type CopysetPlanner struct {
	// MinPlacedEvents is 0 for DefaultMinPlacedEvents.
	MinPlacedEvents api.Position
	// MinStripedEvents, unless it is 0, replaces the count of pending events above which a mirror is striped.
	MinStripedEvents api.Position

	probes    map[string]*syncProbe
	lagProbes map[string]lagProbe
	// slowAt has the last time at which each avoided node was slow, and usableAt at which each node was usable and not impaired.
	slowAt, usableAt map[string]time.Time
	outliers         outlierDetector
	// eligibleAt has the last time at which each node was eligible, and outlierAt at which it was an outlier.
	eligibleAt, outlierAt map[string]time.Time
	stripedAt             time.Time
}

// syncProbe times the nodes of one copyset.
type syncProbe struct {
	epoch     uint64
	epochTime time.Time
	// position had been synced by some node at positionTime.
	position     api.Position
	positionTime time.Time
	hadBacklog   bool
	// isActive is true if position exceeds that of the previous probe.
	isActive bool
	// faultTime is since when a node of a backlog in a large fleet has been due for replacement, or zero.
	faultTime time.Time
}

// copysetRound is one call of CopysetPlanner.Step.
type copysetRound struct {
	*CopysetPlanner
	now  time.Time
	view *View
	// ring has the members by name.
	ring  []*candidate
	nodes map[string]*candidate
	// areAllHealthy is true if no member is unusable or slow.
	areAllHealthy    bool
	hasSaturatedNode bool
	pendingCounts    map[string]api.Position
	// optionalMoveCount counts the choices that only even out the live load.
	optionalMoveCount int
}

type candidate struct {
	name string
	rank nodeRank
	// copyCount counts the node's open segments, primaryCount those of which it is the primary, and backlogCount those of them with a backlog.
	copyCount, primaryCount, backlogCount int
	// weight is what a segment adds to copyCount and primaryCount.
	weight int
}

// Step returns the changes that are due. The caller commits them before the next call.
func (p *CopysetPlanner) Step(now time.Time, view *View, realm RealmState) (choices []CopysetChoice) {
	if p.probes == nil {
		p.probes, p.slowAt, p.usableAt = map[string]*syncProbe{}, map[string]time.Time{}, map[string]time.Time{}
		p.lagProbes = map[string]lagProbe{}
		p.eligibleAt = map[string]time.Time{}
		p.outlierAt = map[string]time.Time{}
	}
	r := &copysetRound{CopysetPlanner: p, now: now, view: view, nodes: map[string]*candidate{}, pendingCounts: make(map[string]api.Position, len(realm.Origins))}
	r.expireSlowNodes(realm.Origins)
	for _, origin := range realm.Origins {
		r.detectSlowNodes(origin)
	}
	r.avoidOutliers(realm.Members)
	r.rankMembers(realm)
	for _, origin := range realm.Origins {
		r.countLoad(origin, origin.Placement.Target().Nodes, 1)
	}
	hasStorageNodes := slices.ContainsFunc(realm.Members, func(member api.Member) bool { return member.Storage })
	for _, origin := range realm.Origins {
		current := origin.Placement.Target().Nodes
		if nodes := r.chooseNodes(origin, hasStorageNodes); !slices.Equal(nodes, current) {
			r.countLoad(origin, current, -1)
			r.countLoad(origin, nodes, 1)
			choices = append(choices, CopysetChoice{Origin: origin, Nodes: nodes})
		}
	}
	if len(r.ring) <= placement.CopyCount {
		return choices
	}
	return append(choices, r.stripeBacklogs(realm.Origins, choices)...)
}

func (r *copysetRound) detectSlowNodes(origin Origin) {
	probe := r.probes[origin.Realm]
	if probe == nil || probe.epoch != origin.Placement.Epoch {
		probe = &syncProbe{epoch: origin.Placement.Epoch, epochTime: r.now}
		r.probes[origin.Realm] = probe
	}
	if len(origin.Placement.Target().Nodes) == 0 {
		return
	}
	timeout := syncLagTimeout
	if probe.hadBacklog || r.countPendingEvents(origin) > minBacklogEvents {
		timeout += BacklogSyncInterval
		// The remaining nodes are busier for each one that is avoided, and the leader would be the next replacement.
		timeout *= time.Duration(1 + 2*len(r.slowAt))
	}
	if r.view.IsLargeFleet() {
		// The leader hears of progress only with each flush.
		timeout += ReportInterval
	}
	var highest api.Position
	var lateNodes []string
	for report := range r.view.selectTargetReports(origin) {
		durable := report.findTargetCopy(origin).Durable.Position
		highest = max(highest, durable)
		if durable < probe.position {
			lateNodes = append(lateNodes, report.Node)
		}
	}
	if len(lateNodes) > 0 && r.now.Sub(probe.positionTime) <= timeout {
		return
	}
	// The primary is never late, because its followers copy from it.
	for index, node := range origin.Placement.Target().Nodes {
		switch isLate := slices.Contains(lateNodes, node); {
		case !r.view.IsLargeFleet() && isLate:
			r.slowAt[node] = r.now
		case r.view.IsLargeFleet() && index > 0 && (isLate || probe.isActive):
			r.outliers.recordProbe(node, isLate)
		}
	}
	probe.isActive = highest > probe.position
	probe.position, probe.positionTime, probe.hadBacklog = highest, r.now, r.countPendingEvents(origin) > minBacklogEvents
}

func (r *copysetRound) expireSlowNodes(origins []Origin) {
	duration := slowNodeTime
	if r.view.IsLargeFleet() {
		duration = outlierTime
	} else if slices.ContainsFunc(origins, func(origin Origin) bool { return r.countPendingEvents(origin) >= minMovedEvents }) {
		duration = maxSlowNodeTime
	}
	maps.DeleteFunc(r.slowAt, func(_ string, slowAt time.Time) bool { return r.now.Sub(slowAt) >= duration })
}

func (r *copysetRound) rankMembers(realm RealmState) {
	storageSurplus := 0
	for _, member := range realm.Members {
		node := &candidate{name: member.Name, rank: r.rankHealth(member.Name, realm.Epochs[member.Name])}
		r.weighCandidate(node)
		r.nodes[member.Name], r.ring = node, append(r.ring, node)
		if !member.Storage {
			storageSurplus--
		} else if node.rank == rankPreferred {
			storageSurplus++
		}
	}
	for _, member := range realm.Members {
		if node := r.nodes[member.Name]; member.Name == r.view.Local.Node {
			node.rank = max(node.rank, rankReserved)
		} else if !member.Storage && storageSurplus >= 0 {
			node.rank = max(node.rank, rankSpared)
		}
	}
	r.hasSaturatedNode = slices.ContainsFunc(r.view.Reports, func(report *Report) bool { return report.Load.isSaturated() })
	r.areAllHealthy = !slices.ContainsFunc(r.ring, func(node *candidate) bool { return node.rank >= rankSlow })
	slices.SortFunc(r.ring, func(a, b *candidate) int { return cmp.Compare(a.name, b.name) })
}

// IsUsable reports whether node, whose highest known boot epoch is bootEpoch, can store a segment.
func (v *View) IsUsable(node string, bootEpoch uint64) bool {
	report := v.FindReport(node)
	return report != nil && report.HasQuorum && !report.IsFull && report.BootEpoch >= bootEpoch
}

func (r *copysetRound) rankHealth(node string, bootEpoch uint64) nodeRank {
	isUsable := r.view.IsUsable(node, bootEpoch)
	if isUsable && !r.view.IsImpaired(node) || r.usableAt[node].IsZero() {
		r.usableAt[node] = r.now
	}
	switch {
	case !isUsable:
		return rankUnusable
	case !r.slowAt[node].IsZero() || !r.view.FindReport(node).Eligible && !r.view.IsLargeFleet():
		return rankSlow
	case !r.view.FindReport(node).Eligible:
		return rankReserved
	}
	return rankPreferred
}

// countPendingEvents is that of the view, computed once.
func (r *copysetRound) countPendingEvents(origin Origin) api.Position {
	count, isKnown := r.pendingCounts[origin.Realm]
	if !isKnown {
		count = r.view.countPendingEvents(origin)
		r.pendingCounts[origin.Realm] = count
	}
	return count
}

// hasCountedBacklog is false for the short backlogs of a large fleet, which even out by their number.
func (r *copysetRound) hasCountedBacklog(origin Origin) bool {
	if r.view.IsLargeFleet() {
		return r.countPendingEvents(origin) >= minMovedEvents
	}
	return r.countPendingEvents(origin) > minBacklogEvents
}

func (r *copysetRound) countLoad(origin Origin, nodes placement.Copyset, increment int) {
	for index, name := range nodes {
		node := r.nodes[name]
		if node == nil {
			continue
		}
		node.copyCount += increment * node.weight
		if index == 0 {
			node.primaryCount += increment * node.weight
		}
		if index == 0 && r.hasCountedBacklog(origin) {
			node.backlogCount += increment
		}
	}
}

func (r *copysetRound) chooseNodes(origin Origin, hasStorageNodes bool) placement.Copyset {
	current, pendingCount := origin.Placement.Target().Nodes, r.countPendingEvents(origin)
	age := r.now.Sub(r.probes[origin.Realm].epochTime)
	switch {
	case len(r.ring) <= placement.CopyCount:
		// A copyset would wait for every member.
		return nil
	case len(current) > 0 && r.view.IsLargeFleet():
		return r.chooseInLargeFleet(origin, age)
	case len(current) > 0:
		isSettled := pendingCount <= minBacklogEvents && age >= settleTime && r.areAllHealthy
		nodes := r.replaceNodes(origin, isSettled, pendingCount > 0 || origin.Placement.Next != nil)
		if isSettled && slices.Equal(nodes, current) && !slices.ContainsFunc(nodes, func(name string) bool { return r.nodes[name] == nil }) {
			nodes = r.evenOut(nodes)
		}
		probe := r.lagProbes[origin.Realm]
		isLagging := probe.detectGrowingLag(r.now, origin.Watermark.Position, pendingCount)
		r.lagProbes[origin.Realm] = probe
		if nodes = r.choosePrimary(origin, nodes); isLagging && nodes[0] == current[0] {
			return r.demotePrimary(origin, nodes)
		}
		return nodes
	case (hasStorageNodes || r.view.IsLargeFleet()) && (r.areAllHealthy || age >= settleTime) || origin.Watermark.Position+pendingCount >= cmp.Or(r.MinPlacedEvents, DefaultMinPlacedEvents):
		return r.chooseFirstCopyset(origin)
	}
	return nil
}

// canReach is false if either node has reported that it does not hear the other.
func (r *copysetRound) canReach(first, second string) bool {
	misses := func(node, other string) bool {
		report := r.view.FindReport(node)
		return report != nil && r.view.FindReport(other) != nil && slices.Contains(report.Unreachable, other)
	}
	return !misses(first, second) && !misses(second, first)
}

// rankBeside returns the rank of node in a copyset with others.
func (r *copysetRound) rankBeside(node string, others []string) nodeRank {
	if r.nodes[node] == nil || slices.ContainsFunc(others, func(other string) bool { return !r.canReach(node, other) }) {
		return rankUnusable
	}
	return r.nodes[node].rank
}

// findBestNode returns the least node by compare of those that are not in excluded and can work with others, or nil.
func (r *copysetRound) findBestNode(excluded, others []string, compare func(a, b *candidate) int) (best *candidate) {
	for _, node := range r.ring {
		isCandidate := !slices.Contains(excluded, node.name) && r.rankBeside(node.name, others) < rankUnusable
		if isCandidate && (best == nil || cmp.Or(cmp.Compare(node.rank, best.rank), compare(node, best)) < 0) {
			best = node
		}
	}
	return best
}

func comparePrimaryLoads(a, b *candidate) int {
	return cmp.Or(a.backlogCount-b.backlogCount, a.primaryCount-b.primaryCount)
}

func (r *copysetRound) chooseFirstCopyset(origin Origin) (nodes placement.Copyset) {
	carrier := r.view.findBestOffer(origin.Realm).link.Node
	compare := func(a, b *candidate) int {
		isCarrier := compareBools(b.name == carrier, a.name == carrier)
		if r.view.IsLargeFleet() && !r.hasCountedBacklog(origin) {
			// A link on another node than the primary costs a further hop, or a move.
			countLoad := func(node *candidate) int {
				if node.name == carrier {
					return node.primaryCount - r.computeTolerance()
				}
				return node.primaryCount
			}
			return cmp.Or(countLoad(a)-countLoad(b), isCarrier)
		}
		return cmp.Or(comparePrimaryLoads(a, b), isCarrier)
	}
	for range placement.CopyCount {
		node := r.findBestNode(nodes, nodes, compare)
		if node == nil {
			return nil
		}
		nodes = append(nodes, node.name)
		compare = func(a, b *candidate) int { return compareBools(a.name < node.name, b.name < node.name) }
	}
	return nodes
}

// replaceNodes returns the target copyset with a better node for each that delays or endangers it.
func (r *copysetRound) replaceNodes(origin Origin, isMovable, isActive bool) placement.Copyset {
	nodes := origin.Placement.Target().Nodes
	byRank := slices.SortedStableFunc(slices.Values(nodes), func(a, b string) int { return cmp.Compare(r.rankBeside(b, nil), r.rankBeside(a, nil)) })
	for _, name := range byRank {
		// An unusable node leaves too, so it does not matter whom it can reach.
		others := slices.DeleteFunc(slices.Clone(nodes), func(other string) bool { return other == name || r.rankBeside(other, nil) == rankUnusable })
		rank := r.rankBeside(name, others)
		isDue := isMovable || rank >= rankSlow && isActive || r.nodes[name] == nil || r.now.Sub(r.usableAt[name]) > DefaultLostNodeTimeout
		if !isDue {
			continue
		}
		best := r.findBestNode(nodes, others, compareCopyCounts)
		if best != nil && best.rank < rank {
			nodes = nodes.Replace(name, best.name)
		}
	}
	return nodes
}

// evenOut replaces the one of nodes with the most open segments if another has at least two fewer, beyond the tolerance.
func (r *copysetRound) evenOut(nodes placement.Copyset) placement.Copyset {
	busiest := r.nodes[slices.MaxFunc(nodes, func(a, b string) int { return compareCopyCounts(r.nodes[a], r.nodes[b]) })]
	best := r.findBestNode(nodes, nodes, compareCopyCounts)
	if best == nil || best.rank > busiest.rank || best.copyCount+2+r.computeTolerance() > busiest.copyCount {
		return nodes
	}
	return nodes.Replace(busiest.name, best.name)
}

func compareCopyCounts(a, b *candidate) int { return a.copyCount - b.copyCount }

// choosePrimary keeps the primary unless it has left nodes or cannot reach the link.
func (r *copysetRound) choosePrimary(origin Origin, nodes placement.Copyset) placement.Copyset {
	previous, carrier := origin.Placement.Target().Nodes[0], r.view.findBestOffer(origin.Realm).link.Node
	if nodes[0] == previous && r.nodes[previous] != nil && r.canReach(previous, carrier) {
		return nodes
	}
	reachesCarrier := slices.ContainsFunc(nodes, func(name string) bool { return r.canReach(name, carrier) })
	var excluded []string
	for _, node := range r.ring {
		if reachesCarrier && !slices.Contains(nodes, node.name) && node.name != carrier {
			excluded = append(excluded, node.name)
		}
	}
	best := r.findBestNode(excluded, append([]string{carrier}, nodes...), func(a, b *candidate) int {
		return cmp.Or(compareBools(!nodes.Includes(a.name), !nodes.Includes(b.name)), comparePrimaryLoads(a, b))
	})
	if best == nil {
		return nodes
	}
	followers := slices.Clone(nodes)
	index := max(0, slices.Index(nodes, best.name))
	return append(placement.Copyset{best.name}, slices.Delete(followers, index, index+1)...)
}

// demotePrimary returns nodes with a healthy follower as the primary. A slow primary sets
// the rate of its whole copyset, so detectSlowNodes can only detect it as a follower.
func (r *copysetRound) demotePrimary(origin Origin, nodes placement.Copyset) placement.Copyset {
	others := append([]string{r.view.findBestOffer(origin.Realm).link.Node}, nodes...)
	for index := 1; index < len(nodes); index++ {
		if r.rankBeside(nodes[index], others) < rankSlow {
			return slices.Concat(nodes[index:], nodes[:index])
		}
	}
	return nodes
}
