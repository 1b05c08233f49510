package scheduler

import (
	"cmp"
	"time"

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

	// sampledEnd is an end that the origin reported at sampledContact. importedContact is
	// the last such time up to which every message is imported, so later messages are younger.
	sampledEnd                      api.Position
	sampledContact, importedContact time.Time
}

// updateBacklog is called at each poll with the next unimported messages of origin.
func (s *Scheduler) updateBacklog(origin string, messages api.StreamPage) {
	if s.backlogs[origin] == nil {
		s.backlogs[origin] = &backlog{}
	}
	mirror, current := s.topology.Statuses[origin], s.backlogs[origin]
	// The log of the origin is shorter after its restore.
	current.sourcePosition, current.sampledEnd = min(current.sourcePosition, mirror.SourcePosition), min(current.sampledEnd, mirror.SourcePosition)
	if len(messages.Events) == 0 && mirror.Position >= current.sampledEnd && mirror.LastContact != nil {
		current.importedContact = current.sampledContact
		current.sampledEnd, current.sampledContact = mirror.SourcePosition, *mirror.LastContact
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
	}
}

// estimateAge returns the time since origin committed an unimported message at its own commitTime.
// The clock of origin may be behind, so the result is at most the time since a contact that preceded the message.
func (s *Scheduler) estimateAge(origin string, commitTime time.Time) time.Duration {
	now := s.environment.RealmTime
	return max(0, min(now.Sub(commitTime), now.Sub(s.backlogs[origin].importedContact)))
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
