package scheduler

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Prefetcher is the part of an Environment whose reads can return model.ErrPending instead of waiting.
type Prefetcher interface {
	// TrackReads calls run, whose reads belong to the step key. Calls can nest.
	TrackReads(key model.Key, run func())
	// RequirePosition makes the later reads of the current step include what the mirrors had at a position of the own log.
	RequirePosition(position api.Position)
	// TakeResumedSteps returns the steps whose pending reads have ended since the last call.
	TakeResumedSteps() []model.Key
	// GetLatestMirror returns the progress of the mirror of origin in this round. It is zero for an empty mirror.
	GetLatestMirror(origin string) event.MirrorProgress
	// DescribeMirror returns the least that a read of that mirror sees, and the last position of the own log at which that was all.
	DescribeMirror(origin string) (visible event.MirrorProgress, currentUntil api.Position)
}

// trackReads is Prefetcher.TrackReads.
func (s *schedulerCore) trackReads(key model.Key, run func()) {
	if s.environment.Prefetcher == nil {
		run()
		return
	}
	s.environment.Prefetcher.TrackReads(key, run)
}

// resumeSteps selects the steps whose reads have arrived. Each of the others is repeated in every round or poll.
func (s *Scheduler) resumeSteps() {
	if s.environment.Prefetcher == nil {
		return
	}
	for _, key := range s.environment.Prefetcher.TakeResumedSteps() {
		switch key.Kind {
		case model.KindPartition, model.KindWant:
			s.dirty.push(key)
		case model.KindOutbox:
			s.imports.origins.due.push(key)
		case model.KindConsumer:
			s.rebuilds.arrivals.resumed.push(key)
		case model.KindStale:
			s.searcher.hasResumedRead = true
		}
	}
}

// describeMirror returns the visible and the latest progress of the mirror of origin.
func (s *schedulerCore) describeMirror(origin string) (visible, latest event.MirrorProgress) {
	if s.environment.Prefetcher == nil {
		position := s.topology.Statuses[origin].Position
		latest = event.MirrorProgress{MirrorVersion: event.MirrorVersion{WatchedEnd: position}, Position: position}
		return latest, latest
	}
	visible, _ = s.environment.Prefetcher.DescribeMirror(origin)
	return visible, s.environment.Prefetcher.GetLatestMirror(origin)
}
