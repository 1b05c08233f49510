package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/placement"
)

// The rules of a CopysetPlanner for a large fleet, in which every node is in hundreds of copysets.
const (
	// A backlog keeps a failed node for backlogFaultDelay. In a reconnection storm, reports may be late for a moment.
	backlogFaultDelay = 2 * time.Second
	// An outlier gets no mirrors for outlierTime, and half of its share until maxSlowNodeTime has passed.
	outlierTime = 15 * time.Second
	// One plan evens out at most maxOptionalMoves mirrors without a backlog.
	maxOptionalMoves = 16
)

// avoidOutliers marks the slow nodes of a large fleet: those that delay most of their copysets, or stay ineligible, if they are few.
func (r *copysetRound) avoidOutliers(members []api.Member) {
	if !r.view.IsLargeFleet() {
		return
	}
	maxCount := 1 + len(members)/nodesPerOutlier
	var ineligible []string
	for _, report := range r.view.Reports {
		if report.Eligible || !report.HasQuorum || r.eligibleAt[report.Node].IsZero() {
			r.eligibleAt[report.Node] = r.now
		} else if r.now.Sub(r.eligibleAt[report.Node]) >= outlierInterval {
			ineligible = append(ineligible, report.Node)
		}
	}
	if len(ineligible) > maxCount {
		ineligible = nil
	}
	for _, node := range slices.Concat(ineligible, r.outliers.takeOutliers(r.now, maxCount)) {
		if len(r.slowAt) < maxCount || !r.slowAt[node].IsZero() {
			r.slowAt[node] = r.now
			r.outlierAt[node] = r.now
		}
	}
}

// weighCandidate makes the load of a recent outlier count twice, and keeps long backlogs on the other nodes.
func (r *copysetRound) weighCandidate(node *candidate) {
	node.weight = 1
	if outlierAt, found := r.outlierAt[node.name]; found && r.now.Sub(outlierAt) < maxSlowNodeTime {
		node.weight = 2
		node.backlogCount = 2
	}
}

// chooseInLargeFleet is chooseNodes for a placed mirror. It leaves a slow primary to the outlierDetector, which sees it as a follower of others.
func (r *copysetRound) chooseInLargeFleet(origin Origin, age time.Duration) placement.Copyset {
	current, pendingCount := origin.Placement.Target().Nodes, r.countPendingEvents(origin)
	nodes := r.choosePrimary(origin, r.replaceNodes(origin, false, pendingCount > 0 || origin.Placement.Next != nil))
	if probe := r.probes[origin.Realm]; slices.Equal(nodes, current) || pendingCount <= minBacklogEvents {
		probe.faultTime = time.Time{}
	} else if probe.faultTime = cmp.Or(probe.faultTime, r.now); r.now.Sub(probe.faultTime) < backlogFaultDelay {
		return current
	}
	if !slices.Equal(nodes, current) || slices.ContainsFunc(nodes, func(name string) bool { return r.nodes[name] == nil }) {
		return nodes
	}
	if pendingCount > minBacklogEvents || r.optionalMoveCount >= maxOptionalMoves || age < settleTime || !r.areAllHealthy || r.hasSaturatedNode {
		return nodes
	}
	if nodes = r.replaceNodes(origin, true, false); slices.Equal(nodes, current) {
		nodes = r.evenOut(nodes)
	}
	if !slices.Equal(nodes, current) {
		r.optionalMoveCount++
	}
	return nodes
}

// computeTolerance returns the difference between the counts of open segments of two nodes that is not worth a move of a link or a segment.
func (r *copysetRound) computeTolerance() int {
	if !r.view.IsLargeFleet() {
		return 0
	}
	return len(r.view.Local.Mirrors) / len(r.ring) / 2
}
