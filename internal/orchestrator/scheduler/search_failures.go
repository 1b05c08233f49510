package scheduler

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A read that fails ends a pass of the search only for its prefix or job. The next pass repeats that part,
// and only the wants with a partition of such a job in their lineage wait for it.

// skipPrefix ends the current pass for a literal prefix. The next one starts at its recorded position.
func (s *Scheduler) skipPrefix(prefix string, cause error) {
	search := &s.search
	delete(search.positions, prefix)
	delete(search.cursors, prefix)
	search.unreadPrefixes = slices.DeleteFunc(search.unreadPrefixes, func(unread string) bool { return unread == prefix })
	search.checks = slices.DeleteFunc(search.checks, func(check staleCheck) bool { return check.prefix == prefix })
	for _, job := range s.state.ActiveJobs() {
		if slices.ContainsFunc(job.Spec.Sources, func(source *jobspec.Source) bool { return source.LiteralPrefix() == prefix }) {
			s.skipJob(job, cause)
		}
	}
}

func (s *Scheduler) skipJob(job *model.Job, cause error) {
	if _, isKnown := s.unsearchedJobs[job.Key]; !isKnown {
		s.unsearchedJobs[job.Key] = s.searchedPosition
		slog.Warn("the search for the stale partitions of a job has failed, and is repeated", "realm", s.state.Realm, "job", job.Info.Name, "error", cause)
	}
	s.search.skippedJobs = append(s.search.skippedJobs, job.Key)
}

// releaseSearchedJobs is called at the end of a pass.
func (s *Scheduler) releaseSearchedJobs() {
	maps.DeleteFunc(s.unsearchedJobs, func(key string, _ api.Position) bool { return !slices.Contains(s.search.skippedJobs, key) })
	s.search.skippedJobs = nil
}

// visitUnsearchedJobs calls visit with the searched position of each job in unsearchedJobs that builds a local partition in the lineage of names.
// While the search is suspended, it does so for each job with sources too.
func (s *Scheduler) visitUnsearchedJobs(names []string, visit func(searchedPosition api.Position)) error {
	if len(s.unsearchedJobs) == 0 && !s.isSearchSuspended() {
		return nil
	}
	return s.visitLineage(names, func(name string, _ model.PartitionHead) error {
		if job, _ := s.state.ActiveJobs().FindJob(name); job != nil && partition.Realm(name) == s.state.Realm {
			if position, found := s.unsearchedJobs[job.Key]; found {
				visit(position)
			} else if s.isSearchSuspended() && len(job.Spec.Sources) > 0 {
				visit(s.searchedPosition)
			}
		}
		return nil
	})
}
