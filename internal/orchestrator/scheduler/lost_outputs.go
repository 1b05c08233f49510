package scheduler

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxRebuildsPerTaint keeps the list of paths within the size of a partition range.
const maxRebuildsPerTaint = 24

var lostOutputKey = model.Key{Kind: model.KindScheduler, Name: "lost outputs"}

// OutputState is the result of Environment.CheckOutput.
type OutputState int

// The values of OutputState.
const (
	OutputUnverified OutputState = iota
	OutputStored
	OutputLost
)

// checkOutput returns the state of the output of the instance of the partition name, as of position required or later.
// A promotion or a restore can keep the record without its chunks. So with required 0, a run of an earlier history is checked once.
func (s *wantScheduler) checkOutput(name string, instance model.PartitionHead, required api.Position) (OutputState, error) {
	if s.environment.CheckOutput == nil || !instance.Output.IsChunked() {
		return OutputStored, nil
	}
	if required == 0 {
		start, err := s.lineage.ReadStart(name, instance)
		if err != nil {
			return OutputUnverified, err
		}
		var isInherited bool
		if required, isInherited = s.environment.Reader.FindHistoryAfter(s.state.Realm, start.Position); !isInherited {
			return OutputStored, nil
		}
	}
	input := model.Input{Instance: api.Instance{Partition: name, RunID: instance.RunID}, Output: instance.Output}
	return s.environment.CheckOutput(input, required, s.state.Position), nil
}

// verifyOutput reports whether the output of instance may satisfy want, and taints it if it is lost.
// Nodes can lose chunks at any time, so a want that needs a current instance has an earlier one checked again.
func (s *wantScheduler) verifyOutput(want *model.Want, instance model.PartitionHead) (isStored bool, _ error) {
	name, required := want.Partition, want.Position
	if !want.NeedsCurrentInstance() || want.Position < instance.Position {
		required = 0
	}
	state, err := s.checkOutput(name, instance, required)
	if err != nil || state == OutputStored {
		return err == nil, err
	}
	s.staleWaiters.push(newPartitionKey(name))
	if state == OutputLost && s.countOpen(model.KindTaint) < model.MaxOpenTaints/4 {
		s.taintLostOutputs(name, []string{strings.TrimPrefix(name, s.state.Realm+"/")})
	}
	return false, nil
}

// taintLostInputs reports whether one of inputs has lost its output.
func (s *wantScheduler) taintLostInputs(name string, target *model.Target, inputs []model.Input) (found bool) {
	var paths []string
	for _, input := range inputs {
		if slices.Contains(target.LostInputs, input.Instance) && len(paths) < maxRebuildsPerTaint {
			paths = append(paths, strings.TrimPrefix(input.Partition, s.state.Realm+"/"))
		}
	}
	if len(paths) > 0 {
		s.taintLostOutputs(name, paths)
	}
	return len(paths) > 0
}

// taintLostOutputs rebuilds the local partitions at paths, for which the partition name waits. The taint rebuilds their other consumers
// too, because the new output may differ. A round creates one such taint, so that the next one finds the partitions invalid.
func (s *wantScheduler) taintLostOutputs(name string, paths []string) {
	s.timers.put(name, s.environment.RealmTime)
	s.createLostOutputTaint(paths)
}

func (s *wantScheduler) createLostOutputTaint(paths []string) {
	if !s.decided[lostOutputKey] && !s.isDelayed(lostOutputKey) {
		s.addDecision(lostOutputKey).CreateTaint(model.GeneratedIDPrefix+"lost:"+s.generateID(), model.TaintCreated{
			Partition: s.state.Realm + "/" + formatList(paths), Reason: model.LostReason,
		})
	}
}

func formatList(paths []string) string {
	if len(paths) == 1 {
		return paths[0]
	}
	return "{" + strings.Join(paths, ",") + "}"
}
