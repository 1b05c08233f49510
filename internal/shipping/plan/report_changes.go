package plan

import "slices"

// Change classifies the difference between two reports on a mirror or a link.
type Change int

const (
	// Unchanged items are equal.
	Unchanged Change = iota
	// LazyChange is an advance of positions that delays no watermark.
	LazyChange
	// ProgressChange is an advance of positions that the copyset and the leader act on.
	ProgressChange
	// StateChange is any other, such as a new link, a new epoch or a truncation.
	StateChange
)

// ClassifyMirrorChange accepts nil for a missing report.
func ClassifyMirrorChange(previous, current *MirrorReport) Change {
	switch {
	case previous == nil || current == nil || !current.hasStateOf(previous):
		return StateChange
	case current.End < previous.End || current.Durable.Position < previous.Durable.Position || current.Verified < previous.Verified:
		return StateChange
	case current.End != previous.End || current.Durable != previous.Durable:
		return ProgressChange
	case current.Verified != previous.Verified || current.IndexEnd != previous.IndexEnd:
		return LazyChange
	}
	return Unchanged
}

func (m *MirrorReport) hasStateOf(other *MirrorReport) bool {
	return m.Generation == other.Generation && m.Epoch == other.Epoch && m.Receiving == other.Receiving && m.Damaged == other.Damaged &&
		m.LacksSegments == other.LacksSegments && m.IsPrimary == other.IsPrimary && m.IsOutside == other.IsOutside &&
		m.PartialBytes == other.PartialBytes && m.PartialAfter == other.PartialAfter &&
		slices.Equal(m.Conflicts, other.Conflicts) && slices.Equal(m.Copyset, other.Copyset)
}

// ClassifyLinkChange accepts nil for a missing report.
func ClassifyLinkChange(previous, current *LinkReport) (change Change) {
	if previous == nil || current == nil || !current.hasStateOf(previous) || len(current.Offers) != len(previous.Offers) {
		return StateChange
	}
	for index, offer := range current.Offers {
		earlier := previous.Offers[index]
		if offer.Origin == current.Realm && offer.End > earlier.End {
			change = ProgressChange
			earlier.End = offer.End
		}
		if offer != earlier {
			return StateChange
		}
	}
	return change
}

func (l *LinkReport) hasStateOf(other *LinkReport) bool {
	return l.RemoteNode == other.RemoteNode && l.Format == other.Format && l.Open == other.Open && l.Fenced == other.Fenced &&
		l.Degraded == other.Degraded && l.Suspect == other.Suspect && l.History == other.History &&
		l.Unverified == other.Unverified && l.RejectsHistory == other.RejectsHistory
}

// HasStateOf compares the fields that describe the node itself, without AppliedIndex, OwnEnd, Pacing and Load, which follow every commit.
func (r *Report) HasStateOf(other *Report) bool {
	return r.Node == other.Node && r.BootEpoch == other.BootEpoch && r.HasQuorum == other.HasQuorum && r.CaughtUp == other.CaughtUp &&
		r.Eligible == other.Eligible && r.IsFull == other.IsFull && slices.Equal(r.Unreachable, other.Unreachable) &&
		slices.Equal(r.AnnouncedChanges, other.AnnouncedChanges) && slices.Equal(r.AdoptedChanges, other.AdoptedChanges) &&
		r.reachesMostVoters == other.reachesMostVoters && r.canBeFallback == other.canBeFallback &&
		r.servesWritableOrigins == other.servesWritableOrigins && slices.Equal(r.unwritableOrigins, other.unwritableOrigins)
}

// HasNodeStatesOf reports whether both views have the reports of the same nodes, in the same state.
func (v *View) HasNodeStatesOf(other *View) bool {
	return slices.EqualFunc(v.Reports, other.Reports, (*Report).HasStateOf)
}

// VisitChanges calls visit for each origin whose mirror, offers or links differ from those in the report earlier.
func (r *Report) VisitChanges(earlier *Report, visit func(origin string, change Change)) {
	visitDifferences(earlier.Mirrors, r.Mirrors, compareMirrorOrigins, func(previous, current *MirrorReport) {
		if change := ClassifyMirrorChange(previous, current); change != Unchanged && current != nil {
			visit(current.Origin, change)
		} else if change != Unchanged {
			visit(previous.Origin, change)
		}
	})
	visitDifferences(earlier.Links, r.Links, compareLinkIDs, func(previous, current *LinkReport) {
		if change := ClassifyLinkChange(previous, current); change != Unchanged {
			previous.visitOrigins(change, visit)
			current.visitOrigins(change, visit)
		}
	})
}

// visitOrigins accepts a nil link.
func (l *LinkReport) visitOrigins(change Change, visit func(origin string, change Change)) {
	if l == nil {
		return
	}
	visit(l.Realm, change)
	for _, offer := range l.Offers {
		if offer.Origin != l.Realm {
			visit(offer.Origin, change)
		}
	}
}
