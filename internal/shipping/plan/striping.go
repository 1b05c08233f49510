package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// Striping gives the rest of a backlog to the nodes that would store it soonest. Each move starts a
// segment, so a backlog's ranges end up on whichever copysets were fastest. See journal/stragglers.md.
const (
	// A copyset keeps a backlog for minStripeTime, so that the speeds include the previous moves.
	minStripeTime = 4 * time.Second
	// moveSeconds is about the time for which a move interrupts a transfer.
	moveSeconds = 1
	// A saturated node gives up work that another ends minLoadGain times sooner.
	minLoadGain = 1.1
	// Plans are stripeInterval apart. One moves at most minMoveLimit backlogs, and one more for each originsPerMove origins.
	stripeInterval = 2 * time.Second
	minMoveLimit   = 16
	originsPerMove = 16
	// defaultBytesPerEvent is assumed until a node has stored a block of the backlog.
	defaultBytesPerEvent = 50
	// diskBytesFactor allows for the indexes.
	diskBytesFactor = 1.25
	// A node takes a backlog only if minSpareBytes remain above its reserve.
	minSpareBytes = 1 << 30
)

// backlog is the part of a mirror that awaits a watermark.
type backlog struct {
	origin Origin
	// heldEnds is parallel to the target copyset. highestEnd is its maximum, and end that of the backlog.
	heldEnds        [placement.CopyCount]api.Position
	highestEnd, end api.Position
	bytesPerEvent   float64
	isMovable       bool
}

// countMissingBytes returns the bytes that node would have to store.
func (b *backlog) countMissingBytes(node string) float64 {
	heldEnd := b.origin.Watermark.Position
	if index := slices.Index(b.origin.Placement.Target().Nodes, node); index >= 0 {
		heldEnd = b.heldEnds[index]
	}
	return float64(b.end-heldEnd) * b.bytesPerEvent
}

// computeWork returns the LoadTotals.WorkBytes that remain for node in a role.
func (b *backlog) computeWork(node string, isPrimary bool) float64 {
	workBytes := FollowerWeight * b.countMissingBytes(node)
	if isPrimary {
		workBytes += (1 - FollowerWeight) * float64(b.end-b.highestEnd) * b.bytesPerEvent
	}
	return workBytes
}

// backlogRole is the part of one node in a backlog.
type backlogRole struct {
	*backlog
	isPrimary bool
	workBytes float64
}

// nodeWorkload predicts when a node has stored its backlogs.
type nodeWorkload struct {
	*candidate
	// speed is in work bytes per core second.
	speed, allowedCores float64
	// spareBytes is the free disk space after the node's backlogs.
	workBytes, spareBytes float64
	// initialWorkBytes is workBytes before the moves of this plan.
	initialWorkBytes float64
	// roles has those that are yet to be examined, largest last.
	roles []backlogRole
	// isLeader nodes give up all backlogs, because every commit waits for them.
	isLeader    bool
	isSaturated bool
}

// predictSeconds returns the time that all cores need for the node's work and addedBytes. The earlier moves of
// this plan count twice, because a node's speed falls as its load rises. So a plan closes half of a gap.
func (n *nodeWorkload) predictSeconds(addedBytes float64) float64 {
	return (2*n.workBytes - n.initialWorkBytes + addedBytes) / n.speed / n.allowedCores
}

func (n *nodeWorkload) mustMoveBacklogs() bool { return n.isLeader || n.spareBytes < 0 }

// stripePlanner is the part of a copysetRound that moves backlogs.
type stripePlanner struct {
	round *copysetRound
	// workloads is parallel to the ring of the round.
	workloads []*nodeWorkload
	byName    map[string]*nodeWorkload
}

// stripeBacklogs returns moves for the backlogs of origins. The parameter choices has the other changes of the round.
func (r *copysetRound) stripeBacklogs(origins []Origin, choices []CopysetChoice) (moves []CopysetChoice) {
	if r.now.Sub(r.stripedAt).Abs() < stripeInterval {
		return nil
	}
	r.stripedAt = r.now
	chosen := make(map[string]placement.Copyset, len(choices))
	for _, choice := range choices {
		chosen[choice.Origin.Realm] = choice.Nodes
	}
	planner := newStripePlanner(r)
	for _, origin := range origins {
		if pending := r.describeBacklog(origin); pending != nil {
			planner.addBacklog(pending, chosen)
		}
	}
	for _, node := range planner.workloads {
		node.initialWorkBytes = node.workBytes
		slices.SortStableFunc(node.roles, func(a, b backlogRole) int { return cmp.Compare(a.workBytes, b.workBytes) })
	}
	for len(moves) < minMoveLimit+len(origins)/originsPerMove {
		source := planner.findLatestNode()
		if source == nil {
			break
		}
		role := source.roles[len(source.roles)-1]
		source.roles = source.roles[:len(source.roles)-1]
		if nodes := planner.chooseMove(source, role); nodes != nil {
			planner.assignWork(role.backlog, role.origin.Placement.Target().Nodes, -1)
			planner.assignWork(role.backlog, nodes, 1)
			role.isMovable = false
			moves = append(moves, CopysetChoice{Origin: role.origin, Nodes: nodes})
		}
	}
	return moves
}

// describeBacklog returns nil unless origin is placed and has a backlog.
func (r *copysetRound) describeBacklog(origin Origin) *backlog {
	nodes, pendingCount := origin.Placement.Target().Nodes, r.countPendingEvents(origin)
	if len(nodes) == 0 || pendingCount <= cmp.Or(r.MinStripedEvents, minBacklogEvents) {
		return nil
	}
	b := &backlog{origin: origin, end: origin.Watermark.Position + pendingCount}
	b.isMovable = origin.Placement.Next == nil && r.now.Sub(r.probes[origin.Realm].epochTime) >= minStripeTime
	for index, name := range nodes {
		mirror := emptyCopy
		if report := r.view.FindReport(name); report != nil {
			mirror = report.findCopy(origin)
		}
		b.heldEnds[index] = min(max(mirror.End, origin.Watermark.Position), b.end)
		b.highestEnd = max(b.highestEnd, b.heldEnds[index])
		b.bytesPerEvent = cmp.Or(b.bytesPerEvent, float64(mirror.BytesPerEvent))
	}
	b.bytesPerEvent = cmp.Or(b.bytesPerEvent, defaultBytesPerEvent)
	return b
}

// newStripePlanner assumes the median speed for a node that has measured none.
func newStripePlanner(r *copysetRound) *stripePlanner {
	planner := &stripePlanner{round: r, byName: make(map[string]*nodeWorkload, len(r.ring))}
	var speeds []float64
	for _, member := range r.ring {
		var load LoadReport
		if report := r.view.FindReport(member.name); report != nil {
			load = report.Load
		}
		node := &nodeWorkload{
			candidate: member, isLeader: member.name == r.view.Local.Node, speed: float64(load.BytesPerCoreSecond),
			allowedCores: float64(cmp.Or(load.AllowedMillicores, 1000)) / 1000, isSaturated: load.isSaturated(),
			spareBytes: cmp.Or(float64(load.FreeBytes), math.Inf(1)),
		}
		if node.speed > 0 {
			speeds = append(speeds, node.speed)
		}
		planner.workloads, planner.byName[member.name] = append(planner.workloads, node), node
	}
	medianSpeed := 1.0
	if slices.Sort(speeds); len(speeds) > 0 {
		medianSpeed = speeds[len(speeds)/2]
	}
	for _, node := range planner.workloads {
		node.speed = cmp.Or(node.speed, medianSpeed)
	}
	return planner
}

// addBacklog counts b for its nodes, which are those in chosen if the round has changed them already.
func (p *stripePlanner) addBacklog(b *backlog, chosen map[string]placement.Copyset) {
	nodes, isChanged := chosen[b.origin.Realm]
	if !isChanged {
		nodes = b.origin.Placement.Target().Nodes
	}
	p.assignWork(b, nodes, 1)
	if isChanged || !b.isMovable {
		return
	}
	for index, name := range nodes {
		if node := p.byName[name]; node != nil {
			node.roles = append(node.roles, backlogRole{backlog: b, isPrimary: index == 0, workBytes: b.computeWork(name, index == 0)})
		}
	}
}

// assignWork adds b to nodes if sign is 1, and removes it if sign is -1.
func (p *stripePlanner) assignWork(b *backlog, nodes placement.Copyset, sign int) {
	for index, name := range nodes {
		node := p.byName[name]
		if node == nil {
			continue
		}
		node.workBytes += float64(sign) * b.computeWork(name, index == 0)
		node.spareBytes -= float64(sign) * diskBytesFactor * b.countMissingBytes(name)
	}
}

// findLatestNode returns the saturated node with unexamined roles that ends last, or nil. One that must move its backlogs goes first.
func (p *stripePlanner) findLatestNode() (latest *nodeWorkload) {
	for _, node := range p.workloads {
		if len(node.roles) == 0 || !node.isSaturated && !node.mustMoveBacklogs() {
			continue
		}
		if latest == nil || cmp.Or(compareBools(node.mustMoveBacklogs(), latest.mustMoveBacklogs()), cmp.Compare(node.predictSeconds(0), latest.predictSeconds(0))) > 0 {
			latest = node
		}
	}
	return latest
}

// chooseMove returns the copyset in which the node that ends soonest has role instead of source, or nil if no move gains enough.
func (p *stripePlanner) chooseMove(source *nodeWorkload, role backlogRole) (best placement.Copyset) {
	// A new node starts at the watermark, so a role that is mostly done would be repeated.
	if !role.isMovable || !source.mustMoveBacklogs() && role.workBytes < role.computeWork("", role.isPrimary)/4 {
		return nil
	}
	current, bestSeconds := role.origin.Placement.Target().Nodes, source.predictSeconds(0)/minLoadGain
	if source.mustMoveBacklogs() {
		bestSeconds = math.Inf(1)
	}
	for _, target := range p.workloads {
		isInside := current.Includes(target.name)
		if target == source || target.rank > rankSpared || isInside && (!role.isPrimary || source.mustMoveBacklogs()) {
			continue
		}
		workBytes := role.computeWork(target.name, role.isPrimary)
		addedBytes, diskBytes := workBytes, diskBytesFactor*role.countMissingBytes(target.name)
		if isInside {
			addedBytes, diskBytes = workBytes-role.computeWork(target.name, false), 0
		}
		// A transfer is assumed to use one core there, so a single backlog does not follow every difference of the speeds.
		seconds := max(target.predictSeconds(addedBytes), workBytes/target.speed) + moveSeconds
		if seconds >= bestSeconds || diskBytes+minSpareBytes > target.spareBytes {
			continue
		}
		if nodes := handOverRole(current, source.name, target.name); p.canWorkIn(target.name, nodes, role.origin) {
			best, bestSeconds = nodes, seconds
		}
	}
	return best
}

// handOverRole returns nodes with target at the index of source. If target is one of nodes, the two change their roles.
func handOverRole(nodes placement.Copyset, source, target string) placement.Copyset {
	changed := slices.Clone(nodes)
	if index := slices.Index(nodes, target); index >= 0 {
		changed[index] = source
	}
	changed[slices.Index(nodes, source)] = target
	return changed
}

// canWorkIn reports whether node reaches the others of nodes, and as their primary the link of origin.
func (p *stripePlanner) canWorkIn(node string, nodes placement.Copyset, origin Origin) bool {
	r := p.round
	return r.rankBeside(node, nodes) < rankUnusable && (nodes[0] != node || r.canReach(node, r.view.findBestOffer(origin.Realm).link.Node))
}
