package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	// maxDependencyDepth ends a chain of inputs that has no base case.
	maxDependencyDepth = 1000
	// maxRecordedWantIDs keeps RunScheduled within the size of an event.
	maxRecordedWantIDs = 500
)

// candidate is a partition that needs only a slot.
type candidate struct {
	model.Resolution
	rank model.Rank
}

// evaluateDirty evaluates a key at most once, because the State does not include the decisions of this round.
func (s *Scheduler) evaluateDirty() {
	if s.hasJobChange {
		s.hasJobChange, s.ready = false, readyQueues{}
		s.markAllDirty()
	}
	for s.timers.Len() > 0 && !s.timers.entries[0].priority.After(s.environment.RealmTime) {
		name := s.timers.entries[0].partition
		s.timers.remove(name)
		s.dirty.push(newPartitionKey(name))
	}
	for count := 0; s.dirty.Len() > 0 && count < maxRoundEvaluations && len(s.decisions) < maxRoundDecisions; count++ {
		switch key := s.dirty.pop(); key.Kind {
		case model.KindWant:
			if want := s.state.Wants[key.Name]; want != nil && want.Outcome != nil && !s.isDelayed(key) {
				s.addDecision(key).EndWant(want.ID, *want.Outcome)
			}
		default:
			if ready := s.evaluatePartition(key.Name); ready != nil {
				s.ready.add(key.Name, ready.Job, ready.rank)
			}
		}
	}
}

func newPartitionKey(name string) model.Key { return model.Key{Kind: model.KindPartition, Name: name} }

// evaluatePartition makes the decisions that a partition needs before it can run. It returns nil unless there are none.
func (s *Scheduler) evaluatePartition(name string) (ready *candidate) {
	s.ready.remove(name)
	s.timers.remove(name)
	decisionCount, succeeded := s.attemptStep(newPartitionKey(name), func() (err error) {
		target := s.state.Targets[name]
		if target == nil || len(target.Wants) == 0 {
			s.cancelUnneededWork(name, target)
		} else if overdue := s.checkDeadlines(name, target); len(overdue) > 0 {
			err = s.expireWants(name, overdue)
		} else if target.Run == nil {
			ready, err = s.resolveTarget(name, target)
		}
		return err
	})
	if decisionCount > 0 || !succeeded {
		return nil
	}
	return ready
}

func (s *Scheduler) cancelUnneededWork(name string, target *model.Target) {
	s.cancelInputWants(name, func(string) bool { return false })
	if target != nil && target.Run != nil {
		s.addDecision(newPartitionKey(name)).RevokeRun(target.Run.ID, &target.Run.RunScheduled, api.StreamExists,
			model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonNoWants, Message: "every want for the partition has ended"})
	}
}

// checkDeadlines returns the wants whose ttl has passed, and sets the partition's timer to its next deadline.
func (s *Scheduler) checkDeadlines(name string, target *model.Target) (overdue []*model.Want) {
	var deadlines []time.Time
	if target.RetryAt.After(s.environment.RealmTime) {
		deadlines = append(deadlines, target.RetryAt)
	}
	for _, want := range target.Wants {
		if want.ExpiresAt.After(s.environment.RealmTime) {
			deadlines = append(deadlines, want.ExpiresAt)
		} else if !want.ExpiresAt.IsZero() {
			overdue = append(overdue, want)
		}
	}
	if len(deadlines) > 0 {
		s.timers.put(name, slices.MinFunc(deadlines, time.Time.Compare))
	}
	return overdue
}

// expireWants satisfies instead a want that is examined late, but whose partition was built in time.
func (s *Scheduler) expireWants(name string, overdue []*model.Want) error {
	head, err := s.environment.Reader.ReadPartition(name)
	for _, want := range overdue {
		outcome := model.WantOutcome{State: api.WantExpired, Message: "the partition was not built within the want's ttl"}
		if head.State == api.PartitionBuilt && !head.Time.After(want.ExpiresAt) {
			outcome = model.WantOutcome{State: api.WantSatisfied, RunID: head.RunID}
		}
		s.addDecision(newPartitionKey(name)).EndWant(want.ID, outcome)
	}
	return err
}

func (s *Scheduler) resolveTarget(name string, target *model.Target) (*candidate, error) {
	resolution, err := s.state.ActiveJobs().Resolve(s.readPastInvalidations, name, target.DiscoveredInputs)
	switch {
	case err != nil || resolution.Head.Position > s.state.Position:
		// A record that the State does not include marks the partition dirty when it is applied.
	case resolution.Head.State == api.PartitionBuilt:
		s.endWants(name, model.WantOutcome{State: api.WantSatisfied, RunID: resolution.Head.RunID})
	case resolution.Failure != "":
		s.failWants(name, "%s", resolution.Failure)
	default:
		ready := &candidate{resolution, target.ComputeRank(resolution.Job.Info.Priority)}
		if err = s.requestInputs(name, ready); len(ready.Missing) == 0 && !target.RetryAt.After(s.environment.RealmTime) {
			return ready, err
		}
	}
	return nil, err
}

func (s *Scheduler) endWants(name string, outcome model.WantOutcome) {
	wants := s.state.Targets[name].Wants
	for _, want := range wants[:min(len(wants), maxRoundDecisions)] {
		s.addDecision(newPartitionKey(name)).EndWant(want.ID, outcome)
	}
}

func (s *Scheduler) failWants(name, format string, arguments ...any) {
	s.endWants(name, model.WantOutcome{State: api.WantFailed, Message: model.FormatMessage(format, arguments...)})
}

// requestInputs makes each missing input have one want with the parent's rank.
func (s *Scheduler) requestInputs(name string, parent *candidate) error {
	for _, input := range parent.Missing {
		if failure, err := s.checkInput(input, parent.rank.Ancestors); failure != "" || err != nil {
			s.failWants(name, "%s", failure)
			return err
		}
	}
	for _, input := range parent.Missing {
		current := s.state.InputWants(name)[input]
		if current != nil && (current.Outcome != nil || current.InheritedRank.Compare(parent.rank) == 0) {
			continue
		}
		// The new want comes first, so that the input keeps its run and its count of attempts.
		batch := s.addDecision(newPartitionKey(name))
		batch.CreateWant(model.GeneratedIDPrefix+"input:"+s.generateID(),
			model.WantCreated{Partition: input, Source: model.SourceInput, Priority: parent.rank.Priority, InheritedRank: &parent.rank})
		if current != nil {
			batch.CancelWant(current.ID, input, model.WantOutcome{Superseded: true, Message: "replaced by a want with another rank"})
		}
	}
	s.cancelInputWants(name, func(input string) bool {
		_, isMissing := slices.BinarySearch(parent.Missing, input)
		return isMissing || parent.HasInput(input)
	})
	return nil
}

// checkInput returns why a missing input can never be built, if that is so.
func (s *Scheduler) checkInput(input string, ancestors []string) (failure string, err error) {
	if start := slices.Index(ancestors, input); start >= 0 {
		return model.FormatMessage("dependency cycle: %s -> %s", strings.Join(ancestors[start:], " -> "), input), nil
	}
	if len(ancestors) >= maxDependencyDepth {
		return model.FormatMessage("the chain of missing inputs from %s to %s is longer than %d", ancestors[0], input, maxDependencyDepth), nil
	}
	_, err = s.topology.CheckDelivery(s.environment.Reader, s.state.Realm, partition.Realm(input))
	if api.CodeOf(err) == api.CodeFailedPrecondition {
		return model.FormatMessage("input %s is not built, and %s", input, api.AsError(err, api.CodeInternal).Message), nil
	}
	return "", err
}

func (s *Scheduler) cancelInputWants(name string, isNeeded func(input string) bool) {
	wants := s.state.InputWants(name)
	for _, input := range slices.Sorted(maps.Keys(wants)) {
		if wants[input].Outcome == nil && !isNeeded(input) {
			s.addDecision(newPartitionKey(name)).CancelWant(wants[input].ID, input,
				model.WantOutcome{Superseded: true, Message: model.FormatMessage("%s no longer needs this input", name)})
		}
	}
}

func (s *Scheduler) assignRuns() {
	if len(s.ready.heaps) == 0 {
		return
	}
	capacity := s.state.NewCapacity()
	capacity.Excluded = s.leases.silentWorkers
	fullClasses := make(map[runClass]bool)
	for range maxRoundDecisions + len(s.ready.heaps) {
		name, class, found := s.ready.findBest(fullClasses)
		if !found {
			return
		}
		// The target is gone if its last want has ended and its key is still dirty.
		target := cmp.Or(s.state.Targets[name], &model.Target{})
		// Inputs are read again, because one may have been tainted while the partition was queued.
		if worker, _ := capacity.SelectWorker(class.job, class.background, target.FailedWorker); worker == nil {
			fullClasses[class] = true
		} else if ready := s.evaluatePartition(name); ready != nil {
			s.scheduleRun(name, ready, worker, capacity)
		}
	}
}

func (s *Scheduler) scheduleRun(name string, ready *candidate, worker *model.Worker, capacity *model.Capacity) {
	target := s.state.Targets[name]
	run := &model.RunScheduled{
		Partition: name, Worker: worker.Name, Attempt: target.FailedAttempts + 1,
		Job: ready.Job.Info, Parameters: ready.Parameters, Inputs: ready.Inputs, DiscoveredInputs: target.DiscoveredInputs,
		Background: ready.rank.Background, WantIDsTruncated: len(target.Wants) > maxRecordedWantIDs,
		HeartbeatInterval: api.Duration(s.config.HeartbeatInterval), LeaseTimeout: api.Duration(s.config.LeaseTimeout),
	}
	for _, want := range target.Wants[:min(len(target.Wants), maxRecordedWantIDs)] {
		run.WantIDs = append(run.WantIDs, want.ID)
	}
	if len(run.Inputs) > 0 && len(model.Encode(run)) > api.MaxEventBytes {
		s.failWants(name, "the description of %d inputs exceeds %d bytes", len(run.Inputs), api.MaxEventBytes)
		return
	}
	batch := s.addDecision(newPartitionKey(name))
	batch.ScheduleRun(model.NewRunID(s.state.Realm, s.generateID()), run, ready.Head.Version)
	// No run starts for wants that have all been canceled.
	batch.Require(model.KindWant.Stream(s.state.Realm, target.Wants[0].ID), target.Wants[0].Version)
	capacity.Reserve(run)
}
