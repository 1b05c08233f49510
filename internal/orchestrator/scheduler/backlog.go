package scheduler

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// backlog keeps a want of another realm from starting a run while its cancel or expiry, which that realm has appended, is on the way.
// Both bounds are fixed when a message is first seen, so an origin that keeps appending delays no want indefinitely.
type backlog struct {
	// sourcePosition is the end of the origin's log. Wants are imported once the mirror has reached it.
	sourcePosition api.Position
	// endVersion follows the last message in the mirror. Wants are resolved once the messages before it are imported.
	endVersion api.Version
	// isImporting is true in a round that imports such messages, and delayed has the partitions that wait for it.
	isImporting bool
	delayed     keyQueue
}

func (s *Scheduler) ensureBacklog(origin string) *backlog {
	if s.backlogs[origin] == nil {
		s.backlogs[origin] = &backlog{}
	}
	return s.backlogs[origin]
}

// selectCaughtUpMessages returns the messages before the first request whose cancel may not be in the mirror yet.
func (s *Scheduler) selectCaughtUpMessages(origin string, messages []api.Event) []api.Event {
	mirror, current := s.topology.Statuses[origin], s.ensureBacklog(origin)
	if len(messages) == 0 || mirror.Position >= mirror.SourcePosition {
		return messages
	}
	// The log of the origin is shorter after its restore.
	if current.sourcePosition < messages[0].Position || current.sourcePosition > mirror.SourcePosition {
		current.sourcePosition = mirror.SourcePosition
	}
	index := slices.IndexFunc(messages, func(event api.Event) bool {
		if event.Position <= current.sourcePosition && current.sourcePosition <= mirror.Position {
			return false
		}
		message, _ := model.Decode[model.Message](event) // importMessage reports a malformed one.
		return message.Want != nil || message.Backfill != nil
	})
	if index < 0 {
		return messages
	}
	return messages[:index]
}

// recordMessageImport is called in each round that imports a prefix of the events of messages.
func (s *Scheduler) recordMessageImport(origin string, messages api.StreamPage) {
	current := s.ensureBacklog(origin)
	current.isImporting = messages.Events[0].Version < current.endVersion
	if !current.isImporting || current.endVersion > messages.LastVersion {
		current.endVersion = messages.LastVersion + 1
	}
}

// delayForBacklog reports whether each want of a partition is from a realm whose later messages this round imports.
func (s *Scheduler) delayForBacklog(name string, target *model.Target) (isDelayed bool) {
	var current *backlog
	for _, want := range target.Wants {
		origin, _, isImported := model.SplitImportedID(cmp.Or(want.BackfillID, want.ID))
		current = s.backlogs[origin]
		if !isImported || current == nil || !current.isImporting {
			return false
		}
	}
	current.delayed.push(newPartitionKey(name))
	return true
}

// endBacklogRound lets the next round examine the partitions that no import has delayed in this one.
func (s *Scheduler) endBacklogRound() {
	for _, origin := range slices.Sorted(maps.Keys(s.backlogs)) {
		current := s.backlogs[origin]
		for !current.isImporting && current.delayed.Len() > 0 {
			s.markDirty(current.delayed.pop())
			s.hasBacklog = true
		}
		current.isImporting = false
	}
}
