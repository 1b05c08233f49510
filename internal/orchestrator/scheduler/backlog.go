package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// maxBacklogBounds limits the memory of a backlog. At the limit, new wants extend the last bound.
	maxBacklogBounds = 256
	// A message that is older than minStallAge has waited for the link. If that survived the stall, the origin's report
	// of its end can follow the message, because it has another connection. maxReportDelay is the wait for that report.
	minStallAge    = 2 * time.Second
	maxReportDelay = 3 * time.Second
	// firstImportTimeout is how long a new scheduler tries to read an origin's messages before it starts the wants whose backlog has arrived.
	firstImportTimeout = 10 * time.Second
)

// backlog keeps a want of another realm from starting a run while its cancel or expiry, which that realm has appended, is on the way.
// Every message is imported at once. The bound of each want is fixed, so an origin that keeps appending delays no want indefinitely.
type backlog struct {
	// bounds are those that have not been reached, oldest first. delayed has the partitions of the wants that wait for one.
	bounds  []backlogBound
	delayed keyQueue

	// sampled is an end that the origin has reported. imported is the last one up to which every message
	// is imported, so later messages are younger. lastGrowth is the last one that an event followed without a cut.
	sampled, imported, lastGrowth contactSample

	// createdAt is the realm time of the first poll. A node that has restarted has the time of an earlier contact, but not the end that it reported.
	createdAt time.Time
	// isUpdated is true once updateBacklog has been called.
	isUpdated bool
	// linkSerial is that of the last poll. followsCut is true from a change of the link, or a long time without contact, until the backlog is imported.
	// A new link starts with a current report; one that survives a stall does not.
	linkSerial uint64
	followsCut bool
}

// backlogBound applies to the wants that are imported after statePosition, and before that of the next bound.
type backlogBound struct {
	statePosition api.Position
	// sourcePosition is the end of the origin's log at statePosition. Once the mirror has
	// reached it, endVersion follows the last message, and the bound is reached when that is imported.
	sourcePosition api.Position
	endVersion     api.Version
	// isSourcePositionOutdated is true if a message arrived after the status had been read. The next poll's status includes it.
	isSourcePositionOutdated bool
	// reportDeadline is the monotonic time until which sourcePosition stays outdated. Those reports can have events that
	// follow the import, so without contact the bound returns to firstSourcePosition, which is the first of them that follows a cut, or 0.
	reportDeadline      time.Duration
	firstSourcePosition api.Position
	// isInherited marks the bound for the wants that an earlier scheduler has imported.
	isInherited bool
}

// getBacklogEnd returns the model.WantCreated.BacklogEnd for a request of origin that is imported now.
func (s *Scheduler) getBacklogEnd(origin string) api.Position {
	if mirror := s.topology.Statuses[origin]; mirror.Position < mirror.SourcePosition {
		return mirror.SourcePosition
	}
	return 0
}

// inheritBacklogs is called at each poll, before updateBacklog. A new scheduler has the bounds that the log records. It does not know which of them a later
// report has raised, so all imported wants also wait for a catch-up that is in progress. That ends with the contact, because a cut-off realm must keep building.
func (s *Scheduler) inheritBacklogs() {
	var recorded map[string][]backlogBound
	for _, origin := range s.topology.Mirrored {
		mirror, current := s.topology.Statuses[origin], s.backlogs[origin]
		isInContact := s.isInContact(mirror)
		if current == nil {
			current = &backlog{createdAt: s.environment.RealmTime}
			s.backlogs[origin] = current
			if isInContact && mirror.Position < mirror.SourcePosition {
				current.bounds = []backlogBound{{sourcePosition: mirror.SourcePosition, isInherited: true}}
			}
			if recorded == nil {
				recorded = s.listRecordedBounds()
			}
			for _, bound := range recorded[origin] {
				current.addBound(bound)
			}
		}
		switch {
		case s.topology.IsClosed(origin):
			current.bounds = nil
			s.releaseDelayedWants(current)
		case !isInContact && len(current.bounds) > 0 && current.bounds[0].isInherited:
			current.bounds = current.bounds[1:]
			s.releaseDelayedWants(current)
		}
		serial := s.topology.LinkSerials[origin]
		current.followsCut, current.linkSerial = current.followsCut || !isInContact || serial != current.linkSerial, serial
	}
}

// listRecordedBounds returns, by origin and oldest first, the bounds of the open wants and backfills.
func (s *Scheduler) listRecordedBounds() map[string][]backlogBound {
	bounds := make(map[string][]backlogBound)
	addRequest := func(request model.Header, backlogEnd api.Position) {
		if origin, _, isImported := model.SplitImportedID(request.ID); isImported && backlogEnd > 0 {
			bounds[origin] = append(bounds[origin], backlogBound{statePosition: request.Position - 1, sourcePosition: backlogEnd})
		}
	}
	for _, want := range s.state.Wants {
		addRequest(want.Header, want.BacklogEnd)
	}
	for _, backfill := range s.state.Backfills {
		addRequest(backfill.Header, backfill.BacklogEnd)
	}
	for _, originBounds := range bounds {
		slices.SortFunc(originBounds, func(first, second backlogBound) int { return cmp.Compare(first.statePosition, second.statePosition) })
	}
	return bounds
}

func (s *Scheduler) releaseDelayedWants(current *backlog) {
	for current.delayed.Len() > 0 {
		s.markDirty(current.delayed.pop())
	}
}

// removeArrivedBounds is called after an import from origin has failed, as during an outage of the archive. The log does not say
// which bounds an earlier scheduler had reached, so those that the mirror has passed would otherwise last for the whole outage.
func (s *Scheduler) removeArrivedBounds(origin string) {
	current := s.backlogs[origin]
	if current.isUpdated || s.environment.RealmTime.Sub(current.createdAt).Abs() < firstImportTimeout {
		return
	}
	for len(current.bounds) > 0 && s.topology.Statuses[origin].Position >= current.bounds[0].sourcePosition {
		current.bounds = current.bounds[1:]
		s.releaseDelayedWants(current)
	}
}

// updateBacklog is called at each poll with the next unimported messages of origin.
func (s *Scheduler) updateBacklog(origin string, messages api.StreamPage) {
	mirror, current := s.topology.Statuses[origin], s.backlogs[origin]
	current.isUpdated = true
	// The log of the origin is shorter after its restore.
	if mirror.SourcePosition < current.sampled.end {
		current.sampled.end, current.lastGrowth = mirror.SourcePosition, contactSample{}
		current.imported = contactSample{end: mirror.SourcePosition, contactTime: current.imported.contactTime, isUnreadable: true}
	}
	if len(messages.Events) == 0 && mirror.Position >= current.sampled.end && mirror.LastContact != nil {
		s.recordImportedContact(origin, current.sampled)
		current.sampled = contactSample{end: mirror.SourcePosition, contactTime: *mirror.LastContact}
	}
	if current.removeReachedBounds(mirror, messages, s.environment.Monotonic, s.isInContact(mirror)) {
		s.releaseDelayedWants(current)
	}
	if len(messages.Events) == 0 && mirror.Position >= mirror.SourcePosition && s.isInContact(mirror) {
		current.followsCut = false
	}
	if len(messages.Events) > 0 {
		bound := backlogBound{statePosition: s.state.Position, sourcePosition: mirror.SourcePosition}
		bound.isSourcePositionOutdated = mirror.SourcePosition < messages.Events[len(messages.Events)-1].Position
		if mirror.LastContact != nil && s.estimateAge(origin, messages.Events[0].Time) > minStallAge {
			bound.isSourcePositionOutdated, bound.reportDeadline = true, s.environment.Monotonic+maxReportDelay
		}
		current.addBound(bound)
	}
}

// removeReachedBounds reports whether it has removed one.
func (b *backlog) removeReachedBounds(mirror api.MirrorStatus, messages api.StreamPage, now time.Duration, isInContact bool) (found bool) {
	for index := range b.bounds {
		bound := &b.bounds[index]
		// The log of the origin is shorter after its restore.
		if bound.isSourcePositionOutdated || isInContact && mirror.LastContact.After(b.createdAt) && mirror.SourcePosition < bound.sourcePosition {
			bound.sourcePosition, bound.isSourcePositionOutdated = mirror.SourcePosition, now < bound.reportDeadline
		}
		if b.followsCut && isInContact && now < bound.reportDeadline {
			bound.firstSourcePosition = cmp.Or(bound.firstSourcePosition, bound.sourcePosition)
		}
		if bound.firstSourcePosition > 0 && !isInContact {
			bound.sourcePosition = min(bound.sourcePosition, bound.firstSourcePosition)
		}
		if !bound.isSourcePositionOutdated && mirror.Position >= bound.sourcePosition {
			bound.endVersion = cmp.Or(bound.endVersion, messages.LastVersion+1)
		}
	}
	for len(b.bounds) > 0 && b.bounds[0].isReached(mirror, messages) {
		b.bounds, found = b.bounds[1:], true
	}
	return found
}

func (b *backlogBound) isReached(mirror api.MirrorStatus, messages api.StreamPage) bool {
	return !b.isSourcePositionOutdated && mirror.Position >= b.sourcePosition && (len(messages.Events) == 0 || messages.Events[0].Version >= b.endVersion)
}

func (b *backlog) addBound(bound backlogBound) {
	if lastIndex := len(b.bounds) - 1; lastIndex >= 0 && !b.bounds[lastIndex].isInherited {
		last := b.bounds[lastIndex]
		if last.sourcePosition == bound.sourcePosition && !bound.isSourcePositionOutdated {
			return
		}
		// No want has been imported under a bound with the same statePosition.
		if last.statePosition == bound.statePosition || len(b.bounds) == maxBacklogBounds {
			b.bounds, bound.statePosition = b.bounds[:lastIndex], last.statePosition
		}
	}
	b.bounds = append(b.bounds, bound)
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
		if !isImported || current == nil || len(current.bounds) == 0 || request.Position <= current.bounds[0].statePosition {
			return false
		}
	}
	current.delayed.push(newPartitionKey(name))
	return true
}
