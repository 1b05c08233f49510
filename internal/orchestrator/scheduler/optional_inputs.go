package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// inputPollInterval is how often a partition is resolved whose edges do not tell when it can run.
const inputPollInterval = 2 * time.Second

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
func (s *wantScheduler) omitOptionalInputs(v *vertex, target *model.Target, status *model.Status, resolution *model.Resolution) (requested []string, _ error) {
	name := v.name
	v.optionalKeys = resolution.OptionalKeys
	if resolution.Job == nil || len(resolution.Job.Info.OptionalInputs) == 0 {
		return resolution.Missing, nil
	}
	unusable, err := s.listCyclicInputs(name, status, resolution)
	unusable = append(unusable, s.listUnfetchedInputs(resolution)...)
	resolution.ExcludeInputs(unusable)
	if err != nil || len(resolution.MissingOptional) == 0 {
		return resolution.Missing, err
	}
	previous, _, err := model.ReadLatest[model.PartitionRecord](s.environment.Reader, model.PartitionStream(name), model.TypePartitionBuilt)
	now, deadline := s.environment.RealmTime, computeOptionalDeadline(target, resolution.Job)
	start, isOverdue := deadline.Add(-time.Duration(resolution.Job.Info.OptionalAfter)), s.hasPassed(deadline)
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
		if !isOptional || !hasFailed && !s.isEndlessInput(v, resolution, input) && !slices.Contains(unusable, input) {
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
		deadline = now.Add(inputPollInterval)
	}
	s.timers.putUnlessLater(name, deadline)
	resolution.Missing = awaited
	return requested, err
}

// isEndlessInput reports whether a request for the optional input would build a predecessor that no want names.
// That would request its own predecessor, without an end. If a job on the way is unknown here, the demand of v shows it one predecessor later.
func (s *wantScheduler) isEndlessInput(v *vertex, resolution *model.Resolution, input string) bool {
	if slices.Contains(v.demand.optionalKeys, resolution.OptionalKeys[input]) {
		return true
	}
	predecessor, isMissing := resolution.MissingPredecessors[input]
	target := s.state.Targets[predecessor]
	return isMissing && (target == nil || !slices.ContainsFunc(target.Wants, func(want *model.Want) bool { return !isInputSource(want.Source) }))
}

func computeOptionalDeadline(target *model.Target, job *model.Job) time.Time {
	oldest := target.Wants[0]
	return cmp.Or(oldest.OptionalStart, oldest.CreatedAt).Add(time.Duration(job.Info.OptionalAfter))
}

func (s *schedulerCore) hasPassed(deadline time.Time) bool {
	return !deadline.After(s.environment.RealmTime) && !s.topology.Clock.Unconfirmed
}

// hasLostInstance reports whether input, whose record is unreadable, is known to be built: its owner has
// reported an instance, or it has not answered and either wasReported is true or previous has used one. Such an input counts as required.
func (s *wantScheduler) hasLostInstance(target *model.Target, previous model.PartitionRecord, input string, wasReported bool) bool {
	if failure, hasFailed := s.state.FindInputFailure(target, input); hasFailed {
		return failure.Outcome.FailedInput == input && failure.Outcome.FailureKind == model.FailureLostRecord
	}
	return wasReported || slices.ContainsFunc(previous.Inputs, func(used api.Instance) bool { return used.Partition == input })
}

// reportLostInstance records that instance exists, for the consumers that have omitted it while its owner did not answer.
func (s *importScheduler) reportLostInstance(batch *model.Batch, instance api.Instance) {
	if s.topology.FormatVersion >= format.V2 {
		batch.Add(model.NameLostInstanceStream(s.state.Realm, instance.Partition), api.AnyVersion, model.TypeLostInstanceReported, instance)
	}
}

// listCyclicInputs returns the optional inputs that the instance in status has not read, and that are built from its partition name.
func (s *wantScheduler) listCyclicInputs(name string, status *model.Status, resolution *model.Resolution) (cyclic []string, _ error) {
	if status.Instance.RunID == "" {
		return nil, nil
	}
	isRead := make(map[api.Instance]bool)
	for _, input := range status.Instance.Inputs {
		isRead[input] = true
	}
	for _, input := range resolution.Inputs {
		if _, isRequired := slices.BinarySearch(resolution.Required, input.Partition); isRequired || isRead[input.Instance] {
			continue
		}
		if isCyclic, err := s.lineage.DependsOn(input.Partition, name); err != nil {
			return nil, err
		} else if isCyclic {
			cyclic = append(cyclic, input.Partition)
		}
	}
	return cyclic, nil
}
