package model

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

// DeferredFailure is the failed run of a job with max_attempts 1 whose wants stay open while other runs can show
// that its worker is at fault.
//
// The evidence is quarantineThreshold consecutive failures of the job on that worker, followed by a success on another.
// The attempt is then refunded. It quarantines no worker: only the success of the retry attributes the failure.
type DeferredFailure struct {
	Outcome WantOutcome
	Worker  string
	Job     api.JobInfo
}

// needsComparison reports whether a success of the job on another worker would refund failures of the streak.
func (f FailureStreak) needsComparison() bool {
	return f.SingleAttemptCount >= quarantineThreshold && f.SingleAttemptCount > f.ComparedCount
}

// retryDeferredFailures refunds the deferred failures of job on each worker with quarantineThreshold
// consecutive failures. It is called after a success of job on another worker.
func (s *State) retryDeferredFailures(job string) {
	var suspects []string
	for name, worker := range s.Workers {
		if worker.Streaks[job].needsComparison() {
			suspects = append(suspects, name)
		}
	}
	slices.Sort(suspects)
	for _, name := range suspects {
		streak := s.Workers[name].Streaks[job]
		streak.ComparedCount = streak.SingleAttemptCount
		s.Workers[name].Streaks[job] = streak
		s.refundAttempts(name, func(target *Target) bool {
			return target.DeferredFailure != nil && target.DeferredFailure.Job.Name == job
		})
	}
}

// applyDeferredFailure fails the wants of a partition with a deferred failure, so that a new want starts with the first attempt.
func (s *State) applyDeferredFailure(name string) {
	if target := s.Targets[name]; target != nil && target.DeferredFailure != nil {
		s.decideTarget(name, target.DeferredFailure.Outcome)
	}
}

// AwaitsEvidence reports whether a run in capacity, or a queued one if hasQueuedRuns, can refund the deferred failure of target.
func (s *State) AwaitsEvidence(target *Target, capacity *Capacity, hasQueuedRuns bool) bool {
	failure := target.DeferredFailure
	job, worker := failure.Job.Name, s.Workers[failure.Worker]
	if worker == nil || !s.hasUntriedWorker(target, &failure.Job, worker.Name) {
		return false
	}
	streak, found := worker.Streaks[job]
	switch {
	case !found || streak.Since > target.Failures[worker.Name].Position:
		return false
	case streak.SingleAttemptCount < quarantineThreshold:
		return capacity.loads[newJobOnWorkerKey(job, worker.Name)].Total > 0
	}
	return hasQueuedRuns || capacity.loads[Key{KindJob, job}].Total > 0
}
