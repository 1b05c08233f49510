package scheduler

import (
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// maxPollWatchReads bounds the partitions that one poll reads, apart from those of its last watch.
	maxPollWatchReads = 128
	// arrivalReasonPrefix precedes the input in the reason of a partition that is stale because of its arrival.
	arrivalReasonPrefix = "the optional input "
	// maxCyclicInputs bounds the cached results of isBuiltFromConsumer.
	maxCyclicInputs = 16_384
)

// cyclicInput names the run of an optional input of consumer, which was built from consumer.
type cyclicInput struct{ consumer, runID string }

var inputWatchKey = model.Key{Kind: model.KindStale, Name: "inputs"}

// checkInputWatches continues a round-robin pass over State.InputWatches. It polls, because no event of this realm says that another's partition is built.
func (s *Scheduler) checkInputWatches() error {
	if len(s.uncheckedWatches) == 0 {
		s.uncheckedWatches = slices.Sorted(maps.Keys(s.state.InputWatches))
		maps.DeleteFunc(s.omittedInputs, func(watch *model.InputWatch, _ []string) bool { return s.state.InputWatches[watch.Inputs[0]] != watch })
	}
	decision := s.newDecision(inputWatchKey)
	for s.watchReadCount = 0; len(s.uncheckedWatches) > 0 && s.watchReadCount < maxPollWatchReads; {
		name := s.uncheckedWatches[0]
		s.uncheckedWatches = s.uncheckedWatches[1:]
		if watch := s.state.InputWatches[name]; watch != nil && (watch.RunID != "" || s.state.Targets[name] == nil) {
			if err := s.checkInputWatch(decision.Batch, name, watch); err != nil {
				return err
			}
		}
	}
	s.addUnlessEmpty(decision)
	return nil
}

func (s *Scheduler) checkInputWatch(batch *model.Batch, name string, watch *model.InputWatch) error {
	inputs, err := s.listWatchedInputs(name, watch)
	if err != nil {
		return err
	}
	s.watchReadCount += max(1, len(inputs))
	var built []string
	for _, input := range inputs {
		head, err := s.readHead(input)
		if model.IsLost(err) && watch.RunID != "" {
			var isReported bool
			if isReported, err = s.isLostInstanceReported(input, watch.RunID); isReported {
				built = append(built, input)
			}
		}
		if err != nil && !model.IsUnreadable(err) {
			return err
		}
		if head.State != api.PartitionBuilt {
			continue
		}
		isBlocked, _, err := s.checkLineage(input, model.Resolution{Head: head})
		if err != nil {
			return err
		}
		if !isBlocked && watch.RunID != "" && len(built) == 0 {
			if isBlocked, err = s.isBuiltFromConsumer(input, head, name, watch); err != nil {
				return err
			}
		}
		if !isBlocked {
			built = append(built, input)
		}
	}
	switch {
	case len(built) == 0:
	case watch.RunID == "":
		batch.CreateWant(model.GeneratedIDPrefix+"rebuild:"+s.generateID(), model.WantCreated{Partition: name, Source: model.SourceResume})
	default:
		reason := model.FormatMessage(arrivalReasonPrefix+"%s has arrived after the start of run %s", built[0], watch.RunID)
		return s.markStale(batch, name, model.PartitionStale{RunID: watch.RunID, Reason: reason, Immediate: len(built) == len(watch.Inputs)})
	}
	return nil
}

// isBuiltFromConsumer reports whether the lineage of the optional input with head has read or omitted the partition consumer.
// A rebuild of consumer would then replace the input and omit it again, without end. It searches only once such a rebuild has occurred.
func (s *Scheduler) isBuiltFromConsumer(input string, head model.PartitionHead, consumer string, watch *model.InputWatch) (isCyclic bool, _ error) {
	key := cyclicInput{consumer, head.RunID}
	if s.cyclicInputs[key] {
		return true, nil
	}
	if isOmittedAgain, err := s.hasOmittedArrival(consumer, watch); !isOmittedAgain {
		return false, err
	}
	err := s.visitLineage([]string{input}, func(_ string, ancestor model.PartitionHead) error {
		s.watchReadCount++
		isCyclic = isCyclic || slices.Contains(ancestor.OmittedInputs, consumer) ||
			slices.ContainsFunc(ancestor.Inputs, func(instance api.Instance) bool { return instance.Partition == consumer })
		return nil
	})
	if isCyclic {
		if len(s.cyclicInputs) >= maxCyclicInputs {
			clear(s.cyclicInputs)
		}
		s.cyclicInputs[key] = true
		slog.Warn("dependency cycle: an optional input stays omitted because it is built from its consumer", "partition", consumer, "input", input)
	}
	return isCyclic, err
}

// hasOmittedArrival reports whether the run of watch has omitted the input whose arrival last made the partition name stale.
func (s *Scheduler) hasOmittedArrival(name string, watch *model.InputWatch) (bool, error) {
	last, _, err := s.environment.Reader.ReadEvent(model.StaleStream(name), api.StreamEnd)
	if err != nil {
		return false, model.IgnoreLost(model.IgnoreDeleted(err))
	}
	stale, _ := model.Decode[model.PartitionStale](last) // A missing or malformed event has no reason.
	rest, isArrival := strings.CutPrefix(stale.Reason, arrivalReasonPrefix)
	input, _, _ := strings.Cut(rest, " ")
	return isArrival && slices.Contains(watch.Inputs, input), nil
}

// listWatchedInputs returns the inputs of watch, or those that it stands for after awaitOmittedInputs.
func (s *Scheduler) listWatchedInputs(name string, watch *model.InputWatch) (inputs []string, err error) {
	if watch.RunID != "" || !slices.Equal(watch.Inputs, []string{name}) {
		return watch.Inputs, nil
	}
	inputs, isCached := s.omittedInputs[watch]
	if !isCached {
		if _, inputs, err = s.readFailedRun(name); err == nil {
			s.omittedInputs[watch] = inputs
		}
	}
	return inputs, err
}

// awaitOmittedInputs makes outcome, if it is the failure of a run of the partition name, repeat its want once an input that the run
// has omitted is built. AwaitedInput has room for one name, so the partition's own stands for them. An earlier release waits for that partition.
func (s *Scheduler) awaitOmittedInputs(name string, outcome model.WantOutcome) (model.WantOutcome, error) {
	if outcome.State != api.WantFailed || outcome.FailedInput != "" || s.topology.FormatVersion < format.V2 {
		return outcome, nil
	}
	runID, omitted, err := s.readFailedRun(name)
	if runID == outcome.RunID && len(omitted) > 0 {
		outcome.AwaitedInput = name
	}
	return outcome, err
}

// readFailedRun returns the last run of the local partition name and its omitted inputs, if it has failed and its job has optional inputs.
func (s *Scheduler) readFailedRun(name string) (runID string, omitted []string, _ error) {
	if job, _ := s.state.ActiveJobs().FindJob(name); job == nil || len(job.Info.OptionalInputs) == 0 {
		return "", nil, nil
	}
	head, err := s.readHead(name)
	if err != nil || head.State != api.PartitionFailed {
		return "", nil, model.IgnoreLost(err)
	}
	run, err := s.environment.Reader.ReadScheduledRun(s.state.Realm, head.RunID)
	return head.RunID, run.OmittedInputs, err
}
