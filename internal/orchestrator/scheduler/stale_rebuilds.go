package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// A stale partition is rebuilt after its job's rebuild_delay without an arrival, and at the latest after maxDelayFactor times that.
	defaultRebuildDelay = 30 * time.Second
	maxDelayFactor      = 10
	// sourceRetryDelay is the time between the checks of a partition's unreadable sources.
	sourceRetryDelay = 30 * time.Second
	// jobAbsenceTimeout is how long a partition without a job stays stale, in case that job is applied again or under another name.
	jobAbsenceTimeout = 7 * 24 * time.Hour
	// consumerGracePeriod lets the next consumer start after the run that has delayed a rebuild.
	consumerGracePeriod = 2 * time.Second
	// maxRebuildsPerTaint keeps the list of paths within the size of a partition range.
	maxRebuildsPerTaint = 24
)

var staleRebuildKey = model.Key{Kind: model.KindStale, Name: "rebuild"}

// rebuildTimer has monotonic times. A new scheduler starts them again, and model.Stale.Since then bounds the delay.
type rebuildTimer struct {
	firstArrival, lastArrival, nextSourceCheck time.Duration
	// delayedUntil is set by delayRebuildsForConsumers, and reservedUntil by reserveInputsOfWaitingConsumers.
	delayedUntil, reservedUntil time.Duration
	// checkPosition is that of the State at the start of the running check of the sources, and failedCheckPosition that of the last failed one.
	checkPosition, failedCheckPosition api.Position
	// isAwaited is true once a want waits for the rebuild.
	isAwaited bool
}

// planStaleInstances never marks and handles stale instances in one round, because its decisions commit in any order.
func (s *Scheduler) planStaleInstances(isPollDue bool) {
	if !s.hasEpoch || s.topology.FormatVersion < format.V2 {
		return
	}
	if isPollDue {
		s.releaseStaleWaiters()
	}
	s.isSearchDue = s.isSearchDue || isPollDue && len(s.state.SourcePositions)+len(s.state.UnscannedJobs) > 0
	if len(s.state.Taints) == 0 && (isPollDue || s.hasDueRebuilds) {
		if decisionCount, _ := s.attemptStep(staleRebuildKey, s.rebuildStaleInstances); decisionCount > 0 {
			return
		}
	}
	if (s.isSearchDue || s.search.hasBacklog()) && !s.isSearchSuspended() {
		s.isSearchDue = false
		s.attemptStep(staleSearchKey, s.searchStaleInstances)
	}
	if !s.retirementScan.isComplete && !s.isSearchSuspended() {
		s.attemptStep(retirementScanKey, s.advanceRetirementScan)
	}
	if isPollDue && len(s.state.InputWatches) > 0 {
		s.attemptStep(inputWatchKey, s.checkInputWatches)
	}
}

func (s *Scheduler) ensureRebuildTimer(name string) *rebuildTimer {
	if s.rebuildTimers[name] == nil {
		s.rebuildTimers[name] = &rebuildTimer{firstArrival: s.environment.Monotonic, lastArrival: s.environment.Monotonic}
	}
	return s.rebuildTimers[name]
}

// isRebuildDue is false during a run: canceling it would let continuous arrivals prevent every output.
func (s *Scheduler) isRebuildDue(name string, stale *model.Stale) bool {
	timer, now := s.ensureRebuildTimer(name), s.environment.Monotonic
	if target := s.state.Targets[name]; now < max(timer.nextSourceCheck, timer.delayedUntil) || target != nil && target.Run != nil {
		return false
	}
	job, _ := s.state.ActiveJobs().FindJob(name)
	if job == nil {
		// Such partitions must not fill model.MaxStalePartitions, which would stop the search.
		return s.environment.RealmTime.Sub(stale.Since) >= jobAbsenceTimeout || len(s.state.Stale) > model.MaxStalePartitions/2
	}
	if stale.Immediate || timer.isAwaited || s.isSearchSuspended() {
		return true
	}
	if now < timer.reservedUntil {
		return false
	}
	delay := defaultRebuildDelay
	if job.Info.RebuildDelay > 0 {
		delay = time.Duration(job.Info.RebuildDelay)
	}
	return now-timer.lastArrival >= delay || max(now-timer.firstArrival, s.environment.RealmTime.Sub(stale.Since))/maxDelayFactor >= delay
}

// delayRebuildsForConsumers delays the stale ancestors of each live run that repeats one which a taint has canceled.
// Otherwise continuous arrivals would cancel every run of a consumer that takes longer than the delay.
func (s *Scheduler) delayRebuildsForConsumers() error {
	var inputs []string
	for _, run := range s.state.Runs {
		for index := 0; s.state.Targets[run.Partition].HasTaintedRun && index < len(run.Inputs); index++ {
			inputs = append(inputs, run.Inputs[index].Partition)
		}
	}
	slices.Sort(inputs)
	return s.visitStaleInstances(inputs, func(name string, _ api.Position) {
		s.ensureRebuildTimer(name).delayedUntil = s.environment.Monotonic + consumerGracePeriod
	})
}

// isReplaceable reports whether the last run of a partition is live, or has left an instance or a failure.
func isReplaceable(head model.PartitionHead) bool {
	return !head.IsSealed && head.State != api.PartitionMissing && head.State != api.PartitionTainted
}

// rebuildStaleInstances hands due partitions to a taint, which rebuilds them with their consumers in all realms.
func (s *Scheduler) rebuildStaleInstances() error {
	maps.DeleteFunc(s.rebuildTimers, func(name string, _ *rebuildTimer) bool { return s.state.Stale[name] == nil })
	if len(s.state.Stale) > 0 {
		if err := s.delayRebuildsForConsumers(); err != nil {
			return err
		}
	}
	var due, paths []string
	for name, stale := range s.state.Stale {
		if s.isRebuildDue(name, stale) {
			due = append(due, name)
		}
	}
	if len(due) > 0 {
		if err := cmp.Or(s.reserveInputsOfWaitingConsumers(), s.reserveInputsOfRemoteConsumers()); err != nil {
			return err
		}
		due = slices.DeleteFunc(due, func(name string) bool { return !s.isRebuildDue(name, s.state.Stale[name]) })
	}
	s.hasDueRebuilds = false
	// The open wants may all wait for a rebuild, so their count does not delay one that is awaited.
	if awaited := slices.DeleteFunc(slices.Clone(due), func(name string) bool { return !s.rebuildTimers[name].isAwaited }); len(awaited) > 0 {
		due = awaited
	} else if len(due) == 0 || s.countOpen(model.KindWant) >= s.getRebuildWantLimit() {
		return nil
	}
	slices.Sort(due)
	decision := s.newDecision(staleRebuildKey)
	for _, name := range due[:min(len(due), maxRebuildsPerTaint)] {
		needsTaint, err := s.handleStaleInstance(decision.Batch, name)
		if err != nil {
			return err
		}
		if needsTaint {
			paths = append(paths, strings.TrimPrefix(name, s.state.Realm+"/"))
		}
	}
	if len(paths) > 0 {
		decision.CreateTaint(model.GeneratedIDPrefix+"stale:"+s.generateID(), model.TaintCreated{Partition: s.state.Realm + "/" + formatList(paths), Reason: model.StaleReason})
	}
	s.hasDueRebuilds = s.addUnlessEmpty(decision)
	return nil
}

// getRebuildWantLimit returns the count of open wants at which a rebuild that no want awaits is delayed.
// While the search is suspended it exceeds model.MaxOpenWants, because that many wants of clients can wait for the search.
func (s *Scheduler) getRebuildWantLimit() int {
	if s.isSearchSuspended() {
		return model.MaxOpenWants + model.MaxStalePartitions
	}
	return model.MaxOpenWants / 2
}

func formatList(paths []string) string {
	if len(paths) == 1 {
		return paths[0]
	}
	return "{" + strings.Join(paths, ",") + "}"
}

// unreadableSourcesNote follows the reason of a partition that waits for its sources.
const unreadableSourcesNote = "; the rebuild waits until its sources are readable: "

func (s *Scheduler) handleStaleInstance(batch *model.Batch, name string) (needsTaint bool, _ error) {
	stale, stream := s.state.Stale[name].PartitionStale, model.StaleStream(name)
	head, err := s.environment.Reader.ReadPartition(name)
	if err != nil {
		return false, err
	}
	job, values := s.state.ActiveJobs().FindJob(name)
	needsTaint = job != nil && head.RunID == stale.RunID && isReplaceable(head)
	if needsTaint && len(job.Spec.Sources) > 0 && s.environment.CheckSources != nil {
		var filters []api.Filter
		for _, source := range job.Spec.Sources {
			filters = append(filters, source.NewFilter(s.state.Realm, values))
		}
		timer := s.rebuildTimers[name]
		timer.checkPosition = cmp.Or(timer.checkPosition, s.state.Position)
		switch isComplete, err := s.environment.CheckSources(name, slices.DeleteFunc(filters, isUnmatchable)); {
		case !isComplete:
			return false, nil
		case err != nil:
			timer.nextSourceCheck, timer.isAwaited = s.environment.Monotonic+sourceRetryDelay, false
			timer.failedCheckPosition, timer.checkPosition = timer.checkPosition, 0
			if !strings.Contains(stale.Reason, unreadableSourcesNote) {
				stale.Reason = model.FormatMessage("%s%s%v", stale.Reason, unreadableSourcesNote, err)
				batch.Add(stream, api.AnyVersion, model.TypePartitionStale, stale)
			}
			return false, nil
		}
	}
	batch.Add(stream, api.AnyVersion, model.TypeStaleHandled, stale)
	return needsTaint, nil
}
