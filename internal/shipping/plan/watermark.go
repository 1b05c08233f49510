package plan

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// Quorum says whose reports count toward a watermark.
type Quorum struct {
	Voters, Learners []string
	// Epochs has the highest known boot epoch of each node. An earlier boot's
	// report may describe a disk that no longer exists.
	Epochs map[string]uint64
	// Changing lists the voters that are being removed and the learners that are being
	// promoted. A majority is required whichever of these changes commit.
	Changing []string
}

// NewQuorum returns the Quorum of members.
func NewQuorum(members []api.Member, epochs map[string]uint64, changing []string) Quorum {
	quorum := Quorum{Epochs: epochs, Changing: changing}
	for _, member := range members {
		if member.Learner {
			quorum.Learners = append(quorum.Learners, member.Name)
		} else {
			quorum.Voters = append(quorum.Voters, member.Name)
		}
	}
	return quorum
}

// hasMajority reports whether enough reports of view satisfy condition. In the worst case, exactly
// the changing voters that satisfy it are removed, and the changing learners that do not are promoted.
func (q Quorum) hasMajority(view *View, condition func(*Report) bool) bool {
	return q.hasMajorityOf(func(member string) bool { return q.isSatisfied(view, member, condition) })
}

func (q Quorum) hasMajorityOf(isSatisfied func(member string) bool) bool {
	margin := 0
	for _, voter := range q.Voters {
		if !isSatisfied(voter) {
			margin--
		} else if !slices.Contains(q.Changing, voter) {
			margin++
		}
	}
	for _, learner := range q.Learners {
		if slices.Contains(q.Changing, learner) && !isSatisfied(learner) {
			margin--
		}
	}
	return margin > 0
}

func (q Quorum) isSatisfied(view *View, member string, condition func(*Report) bool) bool {
	report := view.FindReport(member)
	return report != nil && report.BootEpoch >= q.Epochs[member] && condition(report)
}

// hasCopies reports whether all nodes of the target copyset of origin satisfy condition, or a majority if it has none.
func (q Quorum) hasCopies(view *View, origin Origin, condition func(*MirrorReport) bool) bool {
	nodes, isHolder := origin.Placement.Target().Nodes, func(report *Report) bool { return condition(report.findTargetCopy(origin)) }
	if len(nodes) == 0 {
		return q.hasMajority(view, isHolder)
	}
	return !slices.ContainsFunc(nodes, func(node string) bool {
		isMember := slices.Contains(q.Voters, node) || slices.Contains(q.Learners, node)
		return !isMember || !q.isSatisfied(view, node, isHolder)
	})
}

// IsProposer reports whether this node proposes the watermarks of origin: it is
// the receiver, or else has the longest copy. Only such a node can check the
// marks of all its peers against its own log; the leader may be far behind.
// An eligible node does not defer to a peer that may lack the reports for a proposal.
func (v *View) IsProposer(origin Origin) bool {
	local, nodes := v.Local.findTargetCopy(origin), origin.Placement.Target().Nodes
	return v.Local.HasQuorum && nodes.Includes(v.Local.Node) && (local.Receiving || !slices.ContainsFunc(v.Reports, func(report *Report) bool {
		if !nodes.Includes(report.Node) {
			return false
		}
		mirror := report.findTargetCopy(origin)
		canPropose := report.HasQuorum && (report.Eligible || len(report.Unreachable) == 0 || !v.Local.Eligible)
		return canPropose && (mirror.Receiving || mirror.End > local.End || mirror.End == local.End && report.Node < v.Local.Node)
	}))
}

// ChooseWatermark returns the highest append boundary above the watermark of
// origin that its copyset holds durably in one history. The function contains
// reports whether a mark is in the local copy. Two marks in that copy are in one
// history, so the holder of the higher also holds the lower.
//
// The result is the present watermark if that is all that a new copyset holds.
func (v *View) ChooseWatermark(origin Origin, quorum Quorum, contains func(event.Mark) bool) (event.Mark, bool) {
	if mark, found := v.chooseHigherWatermark(origin, quorum, contains); found || origin.Placement.Next == nil {
		return mark, found
	}
	return origin.Watermark, quorum.hasCopies(v, origin, func(mirror *MirrorReport) bool {
		return mirror.Epoch > 0 && min(mirror.Durable.Position, mirror.Verified) >= origin.Watermark.Position
	})
}

func (v *View) chooseHigherWatermark(origin Origin, quorum Quorum, contains func(event.Mark) bool) (event.Mark, bool) {
	local := v.Local.findTargetCopy(origin)
	if local.Verified < origin.Watermark.Position {
		return event.Mark{}, false
	}
	var candidates []event.Mark
	for report := range v.selectTargetReports(origin) {
		if mark := report.findTargetCopy(origin).Durable; mark.Position > origin.Watermark.Position && !slices.Contains(candidates, mark) {
			candidates = append(candidates, mark)
		}
	}
	slices.SortStableFunc(candidates, func(a, b event.Mark) int { return cmp.Compare(b.Position, a.Position) })
	isHeld := func(candidate event.Mark) bool {
		return quorum.hasCopies(v, origin, func(mirror *MirrorReport) bool {
			return mirror.Durable.Position >= candidate.Position && slices.Contains(candidates, mirror.Durable)
		})
	}
	// Positions alone usually rule out a new watermark, which saves reading the log.
	if len(candidates) == 0 || !isHeld(candidates[len(candidates)-1]) {
		return event.Mark{}, false
	}
	candidates = slices.DeleteFunc(candidates, func(mark event.Mark) bool { return mark != local.Durable && !contains(mark) })
	if index := slices.IndexFunc(candidates, isHeld); index >= 0 {
		return candidates[index], true
	}
	return event.Mark{}, false
}

// ListAnnouncedChanges returns the members that any node is about to remove or promote, sorted.
func (v *View) ListAnnouncedChanges() []string {
	var names []string
	for _, report := range v.Reports {
		names = append(names, report.AnnouncedChanges...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IsChangeAdopted reports whether every reachable node proposes watermarks with member in Quorum.Changing.
// A node without a quorum proposes none, and may never receive the announcement.
func (v *View) IsChangeAdopted(member string) bool {
	return !slices.ContainsFunc(v.Reports, func(report *Report) bool { return report.HasQuorum && !slices.Contains(report.AdoptedChanges, member) })
}

// MajorityHolds reports whether a majority durably holds all origins up to their watermarks.
func (v *View) MajorityHolds(origins []Origin, quorum Quorum) bool {
	return quorum.hasMajority(v, func(report *Report) bool { return report.Holds(origins) })
}

// FindHighestDurable returns the highest mark of origin that a reachable node has synced, or its
// watermark if that is higher. While a majority is reachable, no node has chosen a higher watermark.
func (v *View) FindHighestDurable(origin Origin) event.Mark {
	highest := origin.Watermark
	for _, report := range v.Reports {
		if mark := report.findCopy(origin).Durable; mark.Position > highest.Position {
			highest = mark
		}
	}
	return highest
}

// SeesMajority reports whether the view has the reports of a majority of the voters.
func (v *View) SeesMajority(quorum Quorum) bool {
	return quorum.hasMajority(v, func(report *Report) bool { return report.HasQuorum })
}
