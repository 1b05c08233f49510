package scheduler

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// optionalInputPollInterval is how often a partition is resolved whose edges do not tell when it can run.
const optionalInputPollInterval = 2 * time.Second

const (
	// lostInputTimeout is the minimum optional_after for an input in model.Resolution.Lost, within which its owner can report an instance.
	lostInputTimeout = 10 * time.Second
	// lostRecordMessage ends the want for an input whose owner has reported an instance in the lost prefix of its mirror.
	lostRecordMessage = "its record was lost with an archive; taint it to build it again"
)

// omitOptionalInputs moves the missing optional inputs to Omitted once the partition need not wait for them. It returns the
// inputs to request, which include omitted ones, so that their runs continue. One that has failed is not requested again.
//
// The deadline counts from the oldest want. A rebuild does not wait again for what the last instance lacked.
func (s *Scheduler) omitOptionalInputs(name string, target *model.Target, resolution *model.Resolution) (requested []string, _ error) {
	if resolution.Job == nil || len(resolution.Job.Info.OptionalInputs) == 0 {
		return resolution.Missing, nil
	}
	invalid, err := s.listInvalidOptionalInputs(name, resolution)
	resolution.ExcludeInputs(invalid)
	if err != nil || len(resolution.MissingOptional) == 0 {
		return resolution.Missing, err
	}
	previous, _, err := model.ReadLatest[model.PartitionRecord](s.environment.Reader, model.PartitionStream(name), model.TypePartitionBuilt)
	oldest := target.Wants[0]
	start := cmp.Or(oldest.OptionalStart, oldest.CreatedAt)
	now, deadline := s.environment.RealmTime, start.Add(time.Duration(resolution.Job.Info.OptionalAfter))
	isOverdue := !deadline.After(now) && !s.topology.Clock.Unconfirmed
	var awaited []string
	for _, input := range resolution.Missing {
		_, isOptional := slices.BinarySearch(resolution.MissingOptional, input)
		_, wasOmitted := slices.BinarySearch(previous.OmittedInputs, input)
		isLost, reportPosition := slices.Contains(resolution.Lost, input), api.Position(0)
		if isLost && err == nil {
			reportPosition, err = s.environment.Reader.FindLostInstanceReport(s.state.Realm, input)
		}
		isLost = isLost && (!wasOmitted || reportPosition > 0)
		isOptional = isOptional && (!isLost || !s.hasLostInstance(target, previous, input, reportPosition > 0))
		_, hasFailed := s.state.FindInputFailure(target, input)
		if !isOptional || !hasFailed && !slices.Contains(invalid, input) {
			requested = append(requested, input)
		}
		awaitsOwner := isLost && !hasFailed && now.Before(start.Add(lostInputTimeout))
		if isOptional && (isOverdue && !awaitsOwner || wasOmitted) {
			resolution.Omitted = append(resolution.Omitted, input)
		} else {
			awaited = append(awaited, input)
		}
	}
	if !deadline.After(now) || len(requested) < len(resolution.Missing) || len(resolution.Omitted) > 0 {
		deadline = now.Add(optionalInputPollInterval)
	}
	s.timers.putUnlessLater(name, deadline)
	resolution.Missing = awaited
	return requested, err
}

// hasLostInstance reports whether input, whose record is unreadable, is known to be built: its owner has
// reported an instance, or it has not answered and either wasReported is true or previous has used one. Such an input counts as required.
func (s *Scheduler) hasLostInstance(target *model.Target, previous model.PartitionRecord, input string, wasReported bool) bool {
	if failure, hasFailed := s.state.FindInputFailure(target, input); hasFailed {
		return failure.Outcome.FailedInput == input && strings.HasSuffix(failure.Outcome.Message, lostRecordMessage)
	}
	return wasReported || slices.ContainsFunc(previous.Inputs, func(used api.Instance) bool { return used.Partition == input })
}

// reportLostInstance records that instance exists, for the consumers that have omitted it while its owner did not answer.
func (s *Scheduler) reportLostInstance(batch *model.Batch, instance api.Instance) {
	if s.topology.FormatVersion >= format.V2 {
		batch.Add(model.NameLostInstanceStream(s.state.Realm, instance.Partition), api.AnyVersion, model.TypeLostInstanceReported, instance)
	}
}

// isLostInstanceReported reports whether the owner of the unreadable input has reported an instance since the run runID was planned.
// An earlier report does not count: the owner has failed the input since, and a rebuild would omit it again.
func (s *Scheduler) isLostInstanceReported(input, runID string) (bool, error) {
	position, err := s.environment.Reader.FindLostInstanceReport(s.state.Realm, input)
	if position == 0 {
		return false, err
	}
	first, _, err := s.environment.Reader.ReadEvent(model.KindRun.Stream(s.state.Realm, runID), 0)
	if err = model.IgnoreLost(model.IgnoreDeleted(err)); err != nil {
		return false, err
	}
	// A deleted run has neither position, and one with outdated inputs only the second.
	run, _ := model.Decode[model.RunScheduled](first)
	return position > cmp.Or(run.CheckedPosition, first.Position), nil
}

// listInvalidOptionalInputs returns the built optional inputs that a taint reaches, but that their owner, which may be cut off, has not tainted.
func (s *Scheduler) listInvalidOptionalInputs(name string, resolution *model.Resolution) (invalid []string, _ error) {
	for _, input := range resolution.Inputs {
		if _, isRequired := slices.BinarySearch(resolution.Required, input.Partition); isRequired || partition.Realm(input.Partition) == s.state.Realm {
			continue
		}
		isBlocked, isComplete, err := s.checkLineage(name, model.Resolution{Inputs: []model.Input{input}})
		if err != nil || !isComplete {
			return nil, err
		}
		if isBlocked {
			invalid = append(invalid, input.Partition)
		}
	}
	return invalid, nil
}

// requestOmittedInputs gives each input that run lacks a want that outlasts those of its partition.
func (s *Scheduler) requestOmittedInputs(batch *model.Batch, run *model.RunScheduled) {
	if len(run.OmittedInputs) == 0 {
		return
	}
	isRequested := make(map[string]bool)
	for _, want := range s.state.Wants {
		if want.Source == model.SourceOptional {
			isRequested[want.Partition] = true
		}
	}
	for _, input := range run.OmittedInputs {
		if _, hasFailed := s.state.FindInputFailure(s.state.Targets[run.Partition], input); !hasFailed && !isRequested[input] {
			batch.CreateWant(model.GeneratedIDPrefix+"input:"+s.generateID(), model.WantCreated{Partition: input, Source: model.SourceOptional})
		}
	}
}
