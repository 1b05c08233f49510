package scheduler

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// failureHistory is what the log says about a model.InputFailure.
type failureHistory struct {
	// isRepaired is true if the partition that failed has been built since.
	isRepaired bool
	// runPosition is the start of the local run that failed, or 0.
	runPosition api.Position
}

// findInputFailure is model.State.FindInputFailure for a failure that ends a want of target: those before the Position of the result.
// It ends none once it has been repaired, and none that must reflect the source events since the start of the failed run.
func (s *wantScheduler) findInputFailure(target *model.Target, input string) (failure model.InputFailure, found bool, _ error) {
	failure, found = s.state.FindInputFailure(target, input)
	if !found {
		return failure, false, nil
	}
	history, err := s.loadFailureHistory(input, failure)
	if err != nil {
		return failure, false, err
	}
	if history.runPosition > 0 {
		index := slices.IndexFunc(target.Wants, func(want *model.Want) bool { return want.Position > history.runPosition && want.NeedsCurrentInstance() })
		if index >= 0 {
			failure.Position = min(failure.Position, target.Wants[index].Position)
		}
	}
	// The job reports its inputs again for the rebuild, once the earlier wants have ended. Those must not wait for it, because taints can follow without end.
	if rebuild := target.FindNewRebuildWant(); rebuild != nil && rebuild != target.Wants[0] && target.LastRunEnd > 0 && slices.Contains(target.DiscoveredInputs, input) {
		failure.Position = min(failure.Position, rebuild.Position)
	}
	return failure, !history.isRepaired && target.Wants[0].Position < failure.Position, nil
}

// loadFailureHistory is readFailureHistory with the cache of the round.
func (s *wantScheduler) loadFailureHistory(input string, failure model.InputFailure) (history failureHistory, err error) {
	history, isCached := s.failureHistories[input]
	if !isCached {
		if history, err = s.readFailureHistory(failure); err == nil {
			s.failureHistories[input] = history
		}
	}
	return history, err
}

func (s *wantScheduler) readFailureHistory(failure model.InputFailure) (history failureHistory, err error) {
	reader, name, runID := s.environment.Reader, failure.Outcome.FailedInput, failure.Outcome.RunID
	s.budget -= readCost
	if partition.Validate(name) != nil {
		return history, nil
	}
	if partition.Realm(name) != s.state.Realm {
		history.isRepaired, err = reader.IsBuiltSince(name, runID, 0)
		return history, err
	}
	history.isRepaired, err = reader.IsBuiltSince(name, runID, failure.Position)
	if err != nil || history.isRepaired || model.RunRealm(runID) != s.state.Realm {
		return history, err
	}
	if len(s.state.SourcePositions) == 0 && !s.state.HasRemoteInputs {
		// Only a change of its job can make the failed run too old for a want.
		run, err := reader.ReadScheduledRun(s.state.Realm, runID)
		if job, _ := s.state.ActiveJobs().FindJob(name); err != nil || job == nil || job.MatchesVersion(run.Job.CodeVersion) {
			return history, err
		}
	}
	stream := model.KindRun.Stream(s.state.Realm, runID)
	event, _, err := reader.ReadEvent(stream, api.StreamEnd)
	if event.Type == model.TypeRunFailed {
		event, _, err = reader.ReadEvent(stream, 0)
		history.runPosition = event.Position
	}
	if model.IsUnreadable(err) {
		err = nil
	}
	return history, model.IgnoreDeleted(err)
}

// resumeFailedWant repeats the failed want of a partition whose run is in batch. That run ends the
// model.Resumption or hides the stale failure, and would otherwise be canceled when its other wants expire or are canceled.
func (s *wantScheduler) resumeFailedWant(batch *model.Batch, name string, hasStaleFailure bool, tick *model.TickTrace) {
	hasRebuildWant := slices.ContainsFunc(s.state.Targets[name].Wants, (*model.Want).IsRepetition)
	if resumption := s.state.Resumptions[name]; resumption != nil {
		createRebuildWant(batch, s.generateID(), resumption.NewWant(name, tick))
	} else if hasStaleFailure && !hasRebuildWant && s.topology.FormatVersion >= format.V3 {
		createRebuildWant(batch, s.generateID(), model.WantCreated{Partition: name, Source: model.SourceResume, Tick: tick})
	}
}
