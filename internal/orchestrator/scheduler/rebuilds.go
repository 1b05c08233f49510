package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// A stale partition is rebuilt after its job's rebuild_delay without an arrival, and at the latest after maxDelayFactor times that.
	defaultRebuildDelay = 30 * time.Second
	maxDelayFactor      = 10
)

var (
	staleRebuildKey = model.Key{Kind: model.KindStale, Name: "rebuild"}
	replacementKey  = model.Key{Kind: model.KindStale, Name: "replacements"}
)

// rebuildScheduler selects the partitions that may be stale, and requests them. It decides no want.
type rebuildScheduler struct {
	*schedulerCore
	lineage       *lineageTracker
	searcher      *staleSearcher
	rebuildTimers rebuildTimers
	arrivals      arrivalWatcher
	// hasDueRebuilds is true if the last round may have left some.
	hasDueRebuilds bool
}

// rebuildTimers delays the rebuilds of the partitions in model.State.Stale, by which it is keyed.
type rebuildTimers map[string]*rebuildTimer

// rebuildTimer has monotonic times. A new scheduler starts them again, and model.Stale.Since then bounds the delay.
type rebuildTimer struct{ firstArrival, lastArrival time.Duration }

func (t rebuildTimers) ensureTimer(name string, now time.Duration) *rebuildTimer {
	if t[name] == nil {
		t[name] = &rebuildTimer{firstArrival: now, lastArrival: now}
	}
	return t[name]
}

// listDue returns the partitions to rebuild now, in name order. With isUrgent, no delay applies.
func (t rebuildTimers) listDue(state *model.State, environment *Environment, isUrgent bool) (due []string) {
	maps.DeleteFunc(t, func(name string, _ *rebuildTimer) bool { return state.Stale[name] == nil })
	for name, stale := range state.Stale {
		timer, age := t.ensureTimer(name, environment.Monotonic), environment.RealmTime.Sub(stale.Since)
		var isDue bool
		switch job, _ := state.ActiveJobs().FindJob(name); {
		case state.Targets[name] != nil && state.Targets[name].Run != nil:
		case job == nil:
			// Such partitions must not fill model.MaxStalePartitions, which would stop the search.
			isDue = age >= model.JobAbsenceTimeout || len(state.Stale) > model.MaxStalePartitions/2
		default:
			delay := cmp.Or(time.Duration(job.Info.RebuildDelay), defaultRebuildDelay)
			isQuiet := environment.Monotonic-timer.lastArrival >= delay
			isDue = stale.Immediate || isUrgent || isQuiet || max(environment.Monotonic-timer.firstArrival, age)/maxDelayFactor >= delay
		}
		if isDue {
			due = append(due, name)
		}
	}
	slices.Sort(due)
	return due
}

// planStaleInstances finds stale instances and requests their rebuilds. That only selects what the wants evaluate next.
// It never marks and handles stale instances in one round, because its decisions commit in any order.
func (s *rebuildScheduler) planStaleInstances(isPollDue bool) {
	if !s.hasEpoch {
		return
	}
	s.announceReplacements()
	if isPollDue {
		s.releaseStaleWaiters()
		s.searcher.notePoll()
		s.arrivals.isPollDue = true
	}
	if s.topology.FormatVersion >= format.V3 && (isPollDue || s.hasDueRebuilds) {
		if decisionCount, _ := s.attemptStep(staleRebuildKey, s.requestDueRebuilds); decisionCount > 0 {
			return
		}
	}
	if s.searcher.isSearchSuspended() {
		return
	}
	s.searcher.continueSearch()
	s.attemptStep(arrivalKey, s.watchArrivals)
}

// requestDueRebuilds replaces each due entry of State.Stale by a want, which is the obligation from then on.
func (s *rebuildScheduler) requestDueRebuilds() error {
	// While the search is suspended, model.MaxOpenWants wants of clients can be waiting for it.
	wantLimit := model.MaxOpenWants / 2
	if s.searcher.isSearchSuspended() {
		wantLimit = model.MaxOpenWants + model.MaxStalePartitions
	}
	s.hasDueRebuilds = false
	due := s.rebuildTimers.listDue(s.state, &s.environment, s.searcher.isSearchSuspended())
	decision := s.newDecision(staleRebuildKey)
	for _, name := range due[:max(0, min(len(due), maxRoundDecisions, wantLimit-s.countOpen(model.KindWant)))] {
		mark := s.state.Stale[name].PartitionStale
		if needsWant, err := s.needsRebuildWant(name, mark); err != nil {
			return err
		} else if needsWant {
			createRebuildWant(decision.Batch, s.generateID(), model.WantCreated{Partition: name, Source: model.SourceStale})
		}
		if mark.RunID == "" {
			// The last event of the stream is the partition's mark, so this one repeats it.
			var err error
			if mark, err = s.environment.Reader.ReadStaleMark(name); err != nil {
				return err
			}
		}
		decision.Add(model.StaleStream(name), api.AnyVersion, model.TypeStaleHandled, mark)
	}
	s.hasDueRebuilds = s.addUnlessEmpty(decision)
	return nil
}

// needsRebuildWant reports whether no run has replaced what mark has found stale, and no taint has taken over its rebuild.
func (s *rebuildScheduler) needsRebuildWant(name string, mark model.PartitionStale) (bool, error) {
	head, err := s.lineage.ReadHead(name)
	if job, _ := s.state.ActiveJobs().FindJob(name); err != nil || job == nil || !isReplaceable(head) {
		return false, err
	}
	if head.State == api.PartitionBuilt || head.IsFinalFailure() {
		return mark.RunID == head.RunID || mark.RunID == "" && head.State == api.PartitionBuilt, nil
	}
	record, err := s.environment.Reader.FindTaintedRecord(api.Instance{Partition: name}, head, true)
	if record != nil || err != nil {
		return record != nil, err
	}
	// A canceled run does not end the obligation that an earlier failure has left.
	failed, _, err := model.ReadLatest[model.PartitionRecord](s.environment.Reader, model.PartitionStream(name), model.TypePartitionFailed)
	return failed.EndsWants, err
}

func createRebuildWant(batch *model.Batch, uniqueID string, created model.WantCreated) {
	batch.CreateWant(model.GeneratedIDPrefix+"rebuild:"+uniqueID, created)
}

// announceReplacements tells this realm and all others that the consumers of State.Replaced are due for a rebuild.
func (s *rebuildScheduler) announceReplacements() {
	if len(s.state.Replaced) == 0 || s.isDelayed(replacementKey) || s.countOpen(model.KindTaint) >= model.MaxOpenTaints/4 {
		return
	}
	announced := model.TaintCreated{
		Instances: s.state.Replaced[:min(len(s.state.Replaced), maxTaintStepInstances)], Reason: model.ReplacedReason, Cause: model.CauseReplaced,
	}
	batch := s.addDecision(replacementKey)
	batch.CreateTaint(model.GeneratedIDPrefix+"stale:"+s.generateID(), announced)
	batch.Add(model.InvalidationStream(s.state.Realm), api.AnyVersion, model.TypeInstancesTainted, announced)
}

// isReplaceable reports whether a partition has had a run since its last taint.
func isReplaceable(head model.PartitionHead) bool {
	return !head.IsSealed && head.RunID != "" && head.State != api.PartitionTainted
}
