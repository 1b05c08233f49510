package scheduler

import (
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxPollWatchReads bounds the inputs that one poll reads, apart from those of its last watch.
const maxPollWatchReads = 128

var inputWatchKey = model.Key{Kind: model.KindStale, Name: "inputs"}

// checkInputWatches continues a round-robin pass over State.InputWatches. It polls, because no event of this realm says that another's partition is built.
func (s *Scheduler) checkInputWatches() error {
	if len(s.uncheckedWatches) == 0 {
		s.uncheckedWatches = slices.Sorted(maps.Keys(s.state.InputWatches))
	}
	decision := s.newDecision(inputWatchKey)
	for readCount := 0; len(s.uncheckedWatches) > 0 && readCount < maxPollWatchReads; {
		name := s.uncheckedWatches[0]
		s.uncheckedWatches = s.uncheckedWatches[1:]
		if watch := s.state.InputWatches[name]; watch != nil && (watch.RunID != "" || s.state.Targets[name] == nil) {
			readCount += len(watch.Inputs)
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
