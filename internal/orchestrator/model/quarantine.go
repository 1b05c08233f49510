package model

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// A failure does not say whether the job or the worker is at fault, so the State
// compares workers. A failure is attributed to its worker once another worker
// succeeds with the same partition, unless the worker itself has succeeded with
// that job meanwhile. Without a success nothing is attributed, so a job that
// fails everywhere quarantines no worker.
//
// A job with max_attempts 1 has no retry to compare with. See DeferredFailure.

// quarantineThreshold is the count of attributed failures at which a worker is quarantined.
const quarantineThreshold = 3

// FailureStreak describes a worker's failures of one job since its last success of that job.
type FailureStreak struct {
	// Since is the position of the first failure.
	Since api.Position
	// SingleAttemptCount counts the failures if the job has max_attempts 1. ComparedCount is its value
	// at the job's last success on another worker, if that was at least quarantineThreshold.
	SingleAttemptCount, ComparedCount int
	AttributedCount                   int
	// LastFailure describes the last failed run before a quarantine.
	LastFailure string
}

// WorkerFailures describes the failed runs of one partition on one worker.
type WorkerFailures struct {
	// AttemptCount of the RunCount runs count toward max_attempts.
	RunCount, AttemptCount int
	// Position and JobVersion are those of the last failure.
	Position   api.Position
	JobVersion api.Version
}

// FailureHistory has the failed runs of one partition, by worker name.
type FailureHistory map[string]WorkerFailures

// FormatKey returns a text that is equal for histories that restrict the choice of a worker equally.
func (h FailureHistory) FormatKey() string {
	var key strings.Builder
	for _, name := range slices.Sorted(maps.Keys(h)) {
		fmt.Fprintf(&key, "%s=%d ", name, h[name].RunCount)
	}
	return key.String()
}

// IsQuarantined reports whether jobs fail on the worker that succeed on others.
func (w *Worker) IsQuarantined() bool {
	attributedCount := 0
	for _, streak := range w.Streaks {
		attributedCount += streak.AttributedCount
	}
	return attributedCount >= quarantineThreshold
}

// isQuarantinedFor reports whether job is among the causes of the worker's quarantine.
func (w *Worker) isQuarantinedFor(job string) bool {
	return w.Streaks[job].AttributedCount > 0 && w.IsQuarantined()
}

// DescribeQuarantine returns the reason for the worker's quarantine, or "" if there is none.
func (w *Worker) DescribeQuarantine() string {
	var causes []string
	for _, job := range slices.Sorted(maps.Keys(w.Streaks)) {
		if w.isQuarantinedFor(job) {
			causes = append(causes, fmt.Sprintf("job %s succeeds on other workers and fails on this one (%s)", job, w.Streaks[job].LastFailure))
		}
	}
	return FormatMessage("%s", strings.Join(causes, "; "))
}

// recordFailure adds a failed run to the histories of its worker and target, and reports whether it uses an attempt.
func (s *State) recordFailure(target *Target, run *Run, outcome RunOutcome) (usesAttempt bool) {
	worker, job := s.Workers[run.Worker], run.Job.Name
	isWorkerFault := outcome.Reason == ReasonLaunchFailed || worker.IsQuarantined() || worker.Streaks[job].ComparedCount > 0
	// Without an untried worker, a program that is missing everywhere would be retried forever.
	isExempt := worker.isQuarantinedFor(job) || isWorkerFault && s.hasUntriedWorker(target, &run.Job, run.Worker)

	failures := target.Failures[worker.Name]
	failures.RunCount++
	failures.Position, failures.JobVersion = s.Position, run.Job.Version
	if !isExempt {
		failures.AttemptCount++
		target.FailedAttempts++
	}
	if target.Failures == nil {
		target.Failures = make(FailureHistory)
	}
	target.Failures[worker.Name] = failures

	s.updateStreak(worker, job, func(streak *FailureStreak) {
		if run.Job.MaxAttempts == 1 {
			streak.SingleAttemptCount++
		}
		// Each change of a quarantine's reason costs an event.
		if !worker.isQuarantinedFor(job) {
			streak.LastFailure = fmt.Sprintf("run %s: %.300s", run.ID, outcome.Message)
		}
	})
	return !isExempt
}

// hasUntriedWorker reports whether a healthy worker other than lastWorker accepts the job and has not failed with target.
func (s *State) hasUntriedWorker(target *Target, info *api.JobInfo, lastWorker string) bool {
	job := &Job{Info: *info}
	for name, worker := range s.Workers {
		if name != lastWorker && target.Failures[name].RunCount == 0 && worker.Accepts(job) && worker.classifyHealth(info.Name) == healthGood {
			return true
		}
	}
	return false
}

// recordSuccess ends the streak of the run's worker, attributes the failures of other workers, and resets the target's attempts.
func (s *State) recordSuccess(target *Target, run *Run) {
	delete(s.Workers[run.Worker].Streaks, run.Job.Name)
	// A partition that has also failed on the worker that built it shows no difference between workers.
	if target.Failures[run.Worker].RunCount == 0 {
		s.attributeFailures(target, run)
	}
	target.FailedAttempts, target.Failures = 0, nil
	s.retryDeferredFailures(run.Job.Name)
}

func (s *State) attributeFailures(target *Target, succeeded *Run) {
	for name, failures := range target.Failures {
		worker := s.Workers[name]
		if worker == nil || failures.JobVersion != succeeded.Job.Version {
			continue
		}
		if streak, found := worker.Streaks[succeeded.Job.Name]; found && streak.Since <= failures.Position {
			s.updateStreak(worker, succeeded.Job.Name, func(streak *FailureStreak) { streak.AttributedCount++ })
		}
	}
}

// updateStreak starts or changes a streak. If that quarantines the worker, open targets regain the attempts that failed on it.
func (s *State) updateStreak(worker *Worker, job string, update func(*FailureStreak)) {
	wasQuarantined := worker.IsQuarantined()
	streak, found := worker.Streaks[job]
	if !found {
		streak.Since = s.Position
	}
	update(&streak)
	if worker.Streaks == nil {
		worker.Streaks = make(map[string]FailureStreak)
	}
	worker.Streaks[job] = streak
	if wasQuarantined || !worker.IsQuarantined() {
		return
	}
	s.refundAttempts(worker.Name, func(*Target) bool { return true })
}

// refundAttempts stops counting the failures on worker toward the max_attempts of the selected targets.
func (s *State) refundAttempts(worker string, isSelected func(*Target) bool) {
	var resumed []string
	for name, target := range s.Targets {
		failures := target.Failures[worker]
		if failures.AttemptCount == 0 || !isSelected(target) {
			continue
		}
		target.FailedAttempts -= failures.AttemptCount
		failures.AttemptCount = 0
		target.Failures[worker] = failures
		if target.DeferredFailure != nil {
			target.DeferredFailure = nil
			resumed = append(resumed, name)
		}
	}
	// The order of notifications must be deterministic.
	slices.Sort(resumed)
	for _, name := range resumed {
		s.notifyObserver(KindPartition, name)
	}
}

// pruneStreaks deletes the streaks of jobs that the realm no longer runs, which no success could end.
func (s *State) pruneStreaks() {
	for _, worker := range s.Workers {
		maps.DeleteFunc(worker.Streaks, func(name string, _ FailureStreak) bool {
			return !slices.ContainsFunc(s.activeJobs, func(job *Job) bool { return job.Info.Name == name })
		})
	}
}
