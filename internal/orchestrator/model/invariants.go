package model

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// CheckInvariants returns an error if the State, at the end of an append, contradicts the documentation of its types.
// It does not panic, because every node folds the same events and a fault in builds must not stop the store.
func (s *State) CheckInvariants() error {
	err := s.checkRuns()
	for name, target := range s.Targets {
		err = errors.Join(err, s.checkTarget(name, target))
	}
	undecidedCount := 0
	for _, want := range s.Wants {
		if want.Outcome == nil && partition.Realm(want.Partition) == s.Realm {
			undecidedCount++
		}
	}
	for _, target := range s.Targets {
		undecidedCount -= len(target.Wants)
	}
	if undecidedCount != 0 {
		err = errors.Join(err, fmt.Errorf("%d undecided wants have no target", undecidedCount))
	}
	return err
}

func (s *State) checkRuns() error {
	expected := NewState(s.Realm)
	for _, run := range s.Runs {
		expected.addLoad(run, 1)
		if target := s.Targets[run.Partition]; target == nil || target.Run != run {
			return fmt.Errorf("run %q is not the only live run of partition %q", run.ID, run.Partition)
		}
		if s.Workers[run.Worker] == nil {
			return fmt.Errorf("run %q has the unknown worker %q", run.ID, run.Worker)
		}
	}
	for _, run := range s.RevokedRuns {
		expected.addLoad(run, 1)
		if target := s.Targets[run.Partition]; s.FindRevokedRun(run.Partition) != run || target != nil && target.Run != nil {
			return fmt.Errorf("partition %q has another run beside the revoked run %q", run.Partition, run.ID)
		}
	}
	if !maps.Equal(expected.loads, s.loads) {
		return fmt.Errorf("the loads are %v, but the runs add up to %v", s.loads, expected.loads)
	}
	return nil
}

func (s *State) checkTarget(name string, target *Target) error {
	attemptCount := 0
	for _, failures := range target.Failures {
		attemptCount += failures.AttemptCount
	}
	switch {
	case target.Run == nil && len(target.Wants) == 0:
		return fmt.Errorf("target %q has neither a run nor a want", name)
	case slices.ContainsFunc(target.Wants, func(want *Want) bool { return s.Wants[want.ID] != want || want.Outcome != nil }):
		return fmt.Errorf("target %q has a want that has ended or has an outcome", name)
	case attemptCount != target.FailedAttempts:
		return fmt.Errorf("target %q has %d failed attempts, but those of its workers add up to %d", name, target.FailedAttempts, attemptCount)
	}
	return nil
}
