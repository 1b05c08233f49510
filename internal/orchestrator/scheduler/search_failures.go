package scheduler

import (
	"log/slog"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// A read that fails ends a pass of the search only for its prefix or job. The next pass repeats that part,
// and only the wants with a partition of such a job in their lineage wait for it.

// skipScan ends the current pass for scan. The next one starts at its recorded position.
func (s *staleSearcher) skipScan(scan *sourceScan, cause error) {
	search := &s.search
	*scan = sourceScan{scanKey: scan.scanKey}
	search.unreadScans = slices.DeleteFunc(search.unreadScans, func(unread *sourceScan) bool { return unread == scan })
	search.checks = slices.DeleteFunc(search.checks, func(check staleCheck) bool { return check.scan == scan })
	s.visitSources(scan, func(job *model.Job, _ *jobspec.Source) { s.skipJob(job, cause) })
}

func (s *staleSearcher) skipJob(job *model.Job, cause error) {
	position, isKnown := s.unsearchedJobs[job.Key]
	if !isKnown {
		position = s.searchedPosition
		slog.Warn("the search for the stale partitions of a job has failed, and is repeated", "realm", s.state.Realm, "job", job.Info.Name, "error", cause)
	}
	s.limitSearchedPosition(job, position)
}

// limitSearchedPosition notes that the current pass has searched the partitions of job only up to position.
func (s *staleSearcher) limitSearchedPosition(job *model.Job, position api.Position) {
	if limit, isLimited := s.search.limits[job.Key]; isLimited {
		position = min(position, limit)
	}
	s.search.limits[job.Key] = position
}

// releaseSearchedJobs is called at the end of a pass.
func (s *staleSearcher) releaseSearchedJobs() {
	s.unsearchedJobs = s.search.limits
}
