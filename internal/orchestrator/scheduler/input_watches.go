package scheduler

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const (
	// maxPollWatchReads bounds the partitions that one poll reads, apart from those of its last watch.
	maxPollWatchReads = 128
	// firstBuiltVersion is the version of a partition's stream after a successful first run.
	firstBuiltVersion = 1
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
	}
	decision := s.newDecision(inputWatchKey)
	for s.watchReadCount = 0; len(s.uncheckedWatches) > 0 && s.watchReadCount < maxPollWatchReads; {
		name := s.uncheckedWatches[0]
		s.uncheckedWatches = s.uncheckedWatches[1:]
		if watch := s.state.InputWatches[name]; watch != nil && (watch.RunID != "" || s.state.Targets[name] == nil) {
			s.watchReadCount += len(watch.Inputs)
			if err := s.checkInputWatch(decision.Batch, name, watch); err != nil {
				return err
			}
		}
	}
	s.addUnlessEmpty(decision)
	return nil
}

func (s *Scheduler) checkInputWatch(batch *model.Batch, name string, watch *model.InputWatch) error {
	var built []string
	for _, input := range watch.Inputs {
		head, err := s.readHead(input)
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
			if isBlocked, err = s.isBuiltFromConsumer(input, head, name); err != nil {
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
		reason := model.FormatMessage("the optional input %s has arrived after the start of run %s", built[0], watch.RunID)
		return s.markStale(batch, name, model.PartitionStale{RunID: watch.RunID, Reason: reason, Immediate: len(built) == len(watch.Inputs)})
	}
	return nil
}

// isBuiltFromConsumer reports whether the lineage of the optional input with head has read or omitted the partition consumer.
// A rebuild of consumer would then replace the input and omit it again, without end. A cycle rebuilds the input, so its first run is not searched.
func (s *Scheduler) isBuiltFromConsumer(input string, head model.PartitionHead, consumer string) (isCyclic bool, _ error) {
	key := cyclicInput{consumer, head.RunID}
	if head.Version <= firstBuiltVersion || s.cyclicInputs[key] {
		return s.cyclicInputs[key], nil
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
