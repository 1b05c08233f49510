package plan

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// Quorum says whose reports count toward a watermark.
type Quorum struct {
	Voters []string
	// Epochs has the highest known boot epoch of each node. An earlier boot's
	// report may describe a disk that no longer exists.
	Epochs map[string]uint64
	// Excluded lists voters that are being removed. A majority is then required
	// both with and without them.
	Excluded []string
}

// NewQuorum returns the Quorum of the voters among members.
func NewQuorum(members []api.Member, epochs map[string]uint64, excluded []string) Quorum {
	quorum := Quorum{Epochs: epochs, Excluded: excluded}
	for _, member := range members {
		if !member.Learner {
			quorum.Voters = append(quorum.Voters, member.Name)
		}
	}
	return quorum
}

// hasMajority reports whether enough reports of view satisfy condition.
func (q Quorum) hasMajority(view *View, condition func(*Report) bool) bool {
	var count, remainingCount, remainingVoters int
	for _, voter := range q.Voters {
		report := view.FindReport(voter)
		satisfied := report != nil && report.BootEpoch >= q.Epochs[voter] && condition(report)
		remains := !slices.Contains(q.Excluded, voter)
		if satisfied {
			count++
		}
		if remains {
			remainingVoters++
		}
		if satisfied && remains {
			remainingCount++
		}
	}
	return count > len(q.Voters)/2 && remainingCount > remainingVoters/2
}

// IsProposer reports whether this node proposes the watermarks of origin: it is
// the receiver, or else has the longest copy. Only such a node can check the
// marks of all its peers against its own log; the leader may be far behind.
func (v *View) IsProposer(origin Origin) bool {
	local := v.Local.findCopy(origin)
	return v.Local.HasQuorum && (local.Receiving || !slices.ContainsFunc(v.Reports, func(report *Report) bool {
		mirror := report.findCopy(origin)
		return report.HasQuorum && (mirror.Receiving || mirror.End > local.End || mirror.End == local.End && report.Node < v.Local.Node)
	}))
}

// ChooseWatermark returns the highest append boundary above the watermark of
// origin that a majority holds durably in one history. The function contains
// reports whether a mark is in the local copy. Two marks in that copy are in one
// history, so the holder of the higher also holds the lower.
func (v *View) ChooseWatermark(origin Origin, quorum Quorum, contains func(event.Mark) bool) (event.Mark, bool) {
	local := v.Local.findCopy(origin)
	if local.Verified < origin.Watermark.Position {
		return event.Mark{}, false
	}
	var candidates []event.Mark
	for _, report := range v.Reports {
		if mark := report.findCopy(origin).Durable; mark.Position > origin.Watermark.Position && !slices.Contains(candidates, mark) {
			candidates = append(candidates, mark)
		}
	}
	slices.SortStableFunc(candidates, func(a, b event.Mark) int { return cmp.Compare(b.Position, a.Position) })
	isHeld := func(candidate event.Mark) bool {
		return quorum.hasMajority(v, func(report *Report) bool {
			mark := report.findCopy(origin).Durable
			return mark.Position >= candidate.Position && slices.Contains(candidates, mark)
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

// ListRemovals returns the members that any node is about to remove, sorted.
func (v *View) ListRemovals() []string {
	var names []string
	for _, report := range v.Reports {
		names = append(names, report.Removing...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// IsExcluded reports whether no reachable node still proposes watermarks that depend on member.
func (v *View) IsExcluded(member string) bool {
	return !slices.ContainsFunc(v.Reports, func(report *Report) bool { return !slices.Contains(report.Excluded, member) })
}

// MajorityHolds reports whether a majority durably holds all origins up to their watermarks.
func (v *View) MajorityHolds(origins []Origin, quorum Quorum) bool {
	return quorum.hasMajority(v, func(report *Report) bool { return report.Holds(origins) })
}
