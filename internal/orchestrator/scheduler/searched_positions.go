package scheduler

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// isSearchSuspended is true while State.Stale is full. Only the wants that depend on a job with sources then wait for the search.
func (s *staleSearcher) isSearchSuspended() bool {
	return len(s.state.Stale) >= model.MaxStalePartitions
}

// findSearchedPosition returns the position up to which the late events of every job have their marks.
func (s *staleSearcher) findSearchedPosition() api.Position {
	if len(s.state.SourcePositions) == 0 {
		return s.state.Position
	}
	position := s.searchedPosition
	for _, unsearched := range s.unsearchedJobs {
		position = min(position, unsearched)
	}
	return position
}

// awaitsSearch reports whether the next pass of the search for late events can extend the coverage of verdict to position.
func (s *staleSearcher) awaitsSearch(verdict *model.Verdict, position api.Position) bool {
	hasSources := len(verdict.SourceJobs)+len(verdict.HiddenRealms) > 0 && len(s.state.SourcePositions) > 0
	return hasSources && s.searchedPosition < position && !s.isSearchSuspended()
}

// findJobPosition is findSearchedPosition for the job with key.
func (s *staleSearcher) findJobPosition(key string) api.Position {
	if position, isBehind := s.unsearchedJobs[key]; isBehind {
		return position
	}
	return s.searchedPosition
}

// requestPass makes the next round start a pass of the search.
func (s *staleSearcher) requestPass() {
	s.hasBacklog = s.hasBacklog || !s.isSearchDue
	s.isSearchDue = true
}

// continueSearch advances the current pass, or starts one that is due.
func (s *staleSearcher) continueSearch() {
	if s.isSearchDue || s.hasResumedRead || s.search.hasBacklog() {
		isResumption := !s.isSearchDue
		s.isSearchDue = false
		s.hasResumedRead = false
		s.attemptStep(staleSearchKey, func() error { return s.searchStaleInstances(isResumption) })
	}
}

// notePoll makes a pass due if a job needs one.
func (s *staleSearcher) notePoll() {
	s.isSearchDue = s.isSearchDue || len(s.state.SourcePositions)+len(s.state.UnscannedJobs) > 0
}
