package replica

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// historyChecks is what transfers have shown about the histories that this node's links offer for one mirror.
//
// Two realms can have one name, so a name proves nothing. A link whose log continues the mirror has its
// history ID committed as machine.Origin.SourceHistory, and only links with that ID are routes. A link
// whose log conflicts is avoided. It stops the mirror only if no other link reaches a running origin,
// and the mirror resumes when one does.
type historyChecks struct {
	// continuing is the running attempt, once its source has matched the mirror up to the watermark.
	continuing *Attempt
	// conflicts has the generation in which each link conflicted.
	conflicts map[plan.LinkID]uint64
}

// RecordProgress takes the arguments of transfer.FetchOptions.OnProgress. It returns true if ChooseAcceptance may have a new result.
func (m *Mirror) RecordProgress(attempt *Attempt, sinkEnd, sourceEnd api.Position) (changed bool) {
	if !attempt.Source.IsLink() || sourceEnd < sinkEnd || sinkEnd < attempt.Origin.Watermark.Position {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.checks.conflicts, attempt.Source.Link)
	changed, m.checks.continuing = m.checks.continuing == nil, attempt
	return changed
}

// endAttempt withdraws the result of RecordProgress.
func (m *Mirror) endAttempt() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.checks.continuing = nil
}

// recordConflict notes that the link of attempt conflicts, and forgets the links that view no longer has.
func (m *Mirror) recordConflict(view *plan.View, attempt Attempt) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	conflicts := map[plan.LinkID]uint64{}
	for link := range view.Links() {
		if generation, found := m.checks.conflicts[link.LinkID]; found {
			conflicts[link.LinkID] = generation
		}
	}
	conflicts[attempt.Source.Link] = attempt.Origin.Generation
	m.checks.conflicts = conflicts
}

// adoptPrimaryConflicts lets the node that carries a link know what its transfers have shown on the primary. It requires mutex.
func (m *Mirror) adoptPrimaryConflicts(view *plan.View) {
	node, primary := view.FindPrimary(m.Origin)
	if node == nil || node == view.Local {
		return
	}
	m.checks.conflicts = make(map[plan.LinkID]uint64, len(primary.Conflicts))
	for _, link := range primary.Conflicts {
		m.checks.conflicts[link] = primary.Generation
	}
}

func (m *Mirror) listConflicts(generation uint64) (links []plan.LinkID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for link, conflictGeneration := range m.checks.conflicts {
		if conflictGeneration == generation {
			links = append(links, link)
		}
	}
	slices.SortFunc(links, func(a, b plan.LinkID) int { return cmp.Compare(a.Serial, b.Serial) })
	return links
}

// HasConflict reports whether the log that link offers has conflicted with the mirror in generation.
func (m *Mirror) HasConflict(link plan.LinkID, generation uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	conflictGeneration, found := m.checks.conflicts[link]
	return found && conflictGeneration == generation
}

// ChooseAcceptance returns the acceptance of the current source that this node should propose, if any.
func (m *Mirror) ChooseAcceptance(view *plan.View) (acceptance machine.Acceptance, found bool) {
	m.mutex.Lock()
	attempt := m.checks.continuing
	m.mutex.Unlock()
	if attempt == nil {
		return acceptance, false
	}
	origin := ReadOrigin(m.store, m.Origin)
	acceptance = machine.Acceptance{Origin: m.Origin, Generation: attempt.Origin.Generation, History: origin.SourceHistory}
	for link := range view.LinksTo(m.Origin) {
		if link.LinkID == attempt.Source.Link && link.Open {
			acceptance.History = link.History
		}
	}
	isNew := origin.Fork == "" && acceptance.History != origin.SourceHistory || origin.CanResume()
	if !isNew || origin.Generation != acceptance.Generation || !view.HasWorkingOffer(m.Origin, plan.LinkID{}) {
		return acceptance, false
	}
	check := m.store.CheckMirror(m.Origin)
	return acceptance, !check.Contradicts && check.Readable >= attempt.Origin.Watermark.Position
}
