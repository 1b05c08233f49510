package scheduler

import (
	"cmp"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// backlog keeps a want of another realm from starting a run while its cancel or expiry, which that realm has appended, is on the way.
// Every message is imported at once. The bounds are fixed, so an origin that keeps appending delays no want indefinitely.
type backlog struct {
	// While isOpen, the wants that are imported after statePosition wait, and delayed has their partitions.
	isOpen        bool
	statePosition api.Position
	delayed       keyQueue
	// sourcePosition is the end of the origin's log at statePosition. Once the mirror has
	// reached it, endVersion follows the last message, and the backlog ends when that is imported.
	sourcePosition api.Position
	endVersion     api.Version
	// isSourcePositionOutdated is true if a message arrived after the status had been read. The next poll's status includes it.
	isSourcePositionOutdated bool

	// sampled is an end that the origin has reported. imported is the last one up to which every message
	// is imported, so later messages are younger. lastGrowth is the last one that an event followed without a cut.
	sampled, imported, lastGrowth contactSample
}

// updateBacklog is called at each poll with the next unimported messages of origin.
func (s *Scheduler) updateBacklog(origin string, messages api.StreamPage) {
	if s.backlogs[origin] == nil {
		s.backlogs[origin] = &backlog{}
	}
	mirror, current := s.topology.Statuses[origin], s.backlogs[origin]
	if current.isSourcePositionOutdated {
		current.sourcePosition, current.isSourcePositionOutdated = mirror.SourcePosition, false
	}
	// The log of the origin is shorter after its restore.
	current.sourcePosition = min(current.sourcePosition, mirror.SourcePosition)
	if mirror.SourcePosition < current.sampled.end {
		current.sampled.end, current.lastGrowth = mirror.SourcePosition, contactSample{}
		current.imported = contactSample{end: mirror.SourcePosition, contactTime: current.imported.contactTime, isUnreadable: true}
	}
	if len(messages.Events) == 0 && mirror.Position >= current.sampled.end && mirror.LastContact != nil {
		s.recordImportedContact(origin, current.sampled)
		current.sampled = contactSample{end: mirror.SourcePosition, contactTime: *mirror.LastContact}
	}
	if current.isOpen && mirror.Position >= current.sourcePosition {
		current.endVersion = cmp.Or(current.endVersion, messages.LastVersion+1)
		current.isOpen = len(messages.Events) > 0 && messages.Events[0].Version < current.endVersion
	}
	for !current.isOpen && current.delayed.Len() > 0 {
		s.markDirty(current.delayed.pop())
	}
	if !current.isOpen && len(messages.Events) > 0 {
		current.isOpen, current.statePosition, current.sourcePosition, current.endVersion = true, s.state.Position, mirror.SourcePosition, 0
		current.isSourcePositionOutdated = mirror.SourcePosition < messages.Events[len(messages.Events)-1].Position
	}
}

// delayForBacklog reports whether each want of a partition waits for the backlog of its realm.
func (s *Scheduler) delayForBacklog(name string, target *model.Target) (isDelayed bool) {
	var current *backlog
	for _, want := range target.Wants {
		request := want.Header
		if backfill := s.state.Backfills[want.BackfillID]; backfill != nil {
			request = backfill.Header
		}
		origin, _, isImported := model.SplitImportedID(request.ID)
		current = s.backlogs[origin]
		if !isImported || current == nil || !current.isOpen || request.Position <= current.statePosition {
			return false
		}
	}
	current.delayed.push(newPartitionKey(name))
	return true
}
